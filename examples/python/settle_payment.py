"""Settles one payment through a connector, using only the standard library's HTTP client."""

import argparse
import base64
import json
import sys
import time
import urllib.error
import urllib.request
from http.client import HTTPException
from pathlib import Path
from typing import Any

ATTEMPT_COUNT = 10
REQUEST_TIMEOUT_S = 90
# These have the payment's outcome: a rejection, a conflict, or a creditor without a key.
OUTCOME_STATUSES = {409, 422, 423}
# These refuse the request before it is sent. They say nothing about an earlier attempt.
REFUSAL_STATUSES = {400, 401, 403, 404, 405, 413, 415}
EXIT_CODES = {"settled": 0, "refused": 2, "unknown": 3, "reserved": 4, "queued": 4}


def settle_payment(url: str, token: str, payment: dict[str, str]) -> dict[str, Any]:
    """Returns the connector's answer, whose outcome is `unknown` if the payment may settle."""
    request = urllib.request.Request(
        f"{url}/v1/transfers?receipt=true",
        data=json.dumps(payment).encode(),
        headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
    )
    may_be_sent, message = False, "run again with the same --id"
    for _ in range(ATTEMPT_COUNT):
        delay_s = 1
        try:
            try:
                with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
                    return dict(json.load(response))
            except urllib.error.HTTPError as error:
                if error.code in OUTCOME_STATUSES:
                    return dict(json.load(error))
                if error.code in REFUSAL_STATUSES and may_be_sent:
                    return {"outcome": "unknown", "message": f"HTTP {error.code}; {message}"}
                if error.code in REFUSAL_STATUSES:
                    return {**json.load(error), "outcome": "refused"}
                delay_s = int(error.headers.get("Retry-After", "1"))
        except (OSError, HTTPException, ValueError) as error:
            print(f"retrying after an error: {error}", file=sys.stderr)
        may_be_sent = True
        time.sleep(delay_s)
    return {"outcome": "unknown", "message": message}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:8020")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--id", required=True, help="a reference that is unique to the payment")
    parser.add_argument("--to", required=True, help="a BIC, clearing id or member index")
    parser.add_argument("--amount", required=True, help="a decimal amount, such as 125.50")
    parser.add_argument("--currency", required=True)
    parser.add_argument("--payload", type=Path, help="a file for the creditor")
    parser.add_argument("--receipt", type=Path, help="the file to save the receipt in")
    arguments = parser.parse_args()

    payment = {
        "id": arguments.id,
        "creditor": arguments.to,
        "amount": arguments.amount,
        "currency": arguments.currency,
    }
    try:
        token = arguments.token_file.read_text().strip()
        if arguments.payload:
            payment["payload_base64"] = base64.b64encode(arguments.payload.read_bytes()).decode()
    except OSError as error:
        parser.error(str(error))
    result = settle_payment(arguments.url, token, payment)
    receipt = result.pop("receipt", None)
    try:
        print(json.dumps(result, indent=2), flush=True)
        # The receipt of a conflict is that of another transfer.
        if receipt and arguments.receipt and result["outcome"] != "conflict":
            arguments.receipt.write_text(json.dumps(receipt, indent=2))
    except OSError as error:
        print(f"cannot report the outcome {result['outcome']}: {error}", file=sys.stderr)
        return EXIT_CODES["unknown"]
    return EXIT_CODES.get(result["outcome"], 1)


if __name__ == "__main__":
    sys.exit(main())
