"""Runs both examples against a local cluster. PELHAM_PROGRAM is the path of `pelham`."""

import copy
import io
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from email.message import Message
from pathlib import Path
from typing import Any, ClassVar
from unittest import mock
from urllib.error import HTTPError

from settle_payment import settle_payment
from verify_receipt import (
    JsonObject,
    compute_network_id,
    encode_entry,
    explain_missing_payment,
    verify_payload,
    verify_receipt,
)

PELHAM_PROGRAM = os.environ.get("PELHAM_PROGRAM", "pelham")
EXAMPLES_DIRECTORY = Path(__file__).parent
TIMEOUT_S = 180


def run_command(*arguments: str | Path, expected_exit_code: int = 0) -> str:
    result = subprocess.run(
        arguments, capture_output=True, text=True, timeout=TIMEOUT_S, check=False
    )
    if result.returncode != expected_exit_code:
        raise AssertionError(f"expected exit code {expected_exit_code}: {result}")
    return result.stdout


def replace_value(document: JsonObject, path: str, value: object) -> JsonObject:
    """Returns a copy of `document` with `value` at the dot-separated `path`."""
    result = copy.deepcopy(document)
    *parent_keys, last_key = path.split(".")
    parent: Any = result
    for key in parent_keys:
        parent = parent[key]
    parent[last_key] = value
    return result


class ExamplesTest(unittest.TestCase):
    directory: ClassVar[Path]
    listening: ClassVar[JsonObject]

    @classmethod
    def setUpClass(cls) -> None:
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "cluster"
        location = ("--directory", cls.directory)
        run_command(PELHAM_PROGRAM, "cluster", "start", *location, "--validators", "6")
        cls.addClassCleanup(run_command, PELHAM_PROGRAM, "cluster", "stop", *location)
        config = cls.directory / "members/0/client.toml"
        command = [PELHAM_PROGRAM, "connector", "--config", str(config), "--json"]
        connector = subprocess.Popen([*command, "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE)
        cls.enterClassContext(connector)
        cls.addClassCleanup(connector.terminate)
        assert connector.stdout is not None
        cls.listening = json.loads(connector.stdout.readline())

    def settle_payment(
        self, reference: str, amount: str, *options: str | Path, exit_code: int = 0
    ) -> JsonObject:
        output = run_command(
            *(sys.executable, EXAMPLES_DIRECTORY / "settle_payment.py"),
            *("--url", self.listening["url"], "--token-file", self.listening["token_file"]),
            *("--id", reference, "--to", "BKABZZ00", "--amount", amount, "--currency", "EUR"),
            *("--receipt", self.directory / f"{reference}.json"),
            *options,
            expected_exit_code=exit_code,
        )
        return dict(json.loads(output))

    def load_json(self, name: str) -> JsonObject:
        return dict(json.loads((self.directory / name).read_bytes()))

    def test_a_payment_settles_once_and_its_receipt_verifies(self) -> None:
        result = self.settle_payment("first", "125.50")
        self.assertEqual((result["outcome"], result["transfer"]["amount"]), ("settled", "125.50"))
        repeat = self.settle_payment("first", "125.50")
        self.assertIs(result.pop("already_settled"), False)
        self.assertIs(repeat.pop("already_settled"), True)
        self.assertIn(result["transfer"]["time"], repeat.pop("message"))
        self.assertEqual(repeat, result)
        self.assertEqual(self.settle_payment("first", "1", exit_code=1)["outcome"], "conflict")
        output = run_command(
            *(sys.executable, EXAMPLES_DIRECTORY / "verify_receipt.py"),
            *(self.directory / "first.json", "--genesis", self.directory / "genesis.json"),
        )
        self.assertIn('"amount_minor_units": "12550"', output)

    def test_a_receipt_proves_its_encrypted_payload(self) -> None:
        payload = self.directory / "payload"
        payload.write_bytes(b"pay Alice")
        self.settle_payment("private", "3", "--payload", payload)
        run_command(
            *(sys.executable, EXAMPLES_DIRECTORY / "verify_receipt.py", "--payload", payload),
            *(self.directory / "private.json", "--genesis", self.directory / "genesis.json"),
        )
        receipt = self.load_json("private.json")
        with self.assertRaisesRegex(ValueError, "payload_hash"):
            verify_payload(receipt, b"pay Carol")
        with self.assertRaisesRegex(ValueError, "payload_hash"):
            verify_payload(replace_value(receipt, "payload_opening", None), b"pay Alice")

    def test_every_position_of_an_unbalanced_tree_verifies(self) -> None:
        references = [f"ROW-{index}" for index in range(5)]
        payments = self.directory / "payments.csv"
        rows = "".join(f"{reference},1,1,EUR\n" for reference in references)
        payments.write_text("id,creditor,amount,currency\n" + rows)
        config = self.directory / "members/0/client.toml"
        run_command(PELHAM_PROGRAM, "submit", "--config", config, payments)
        for reference in references:
            self.settle_payment(reference, "1")
            verify_receipt(self.load_json("genesis.json"), self.load_json(f"{reference}.json"))

    def test_an_altered_receipt_or_genesis_is_refused(self) -> None:
        self.settle_payment("altered", "2")
        genesis, receipt = self.load_json("genesis.json"), self.load_json("altered.json")
        for path, value, message in [
            ("entry.instruction.amount_minor_units", "201", "outcomes_root"),
            ("entry.outcome", "expired", "outcomes_root"),
            ("entry.instruction.kind", "notice", "outcomes_root"),
            ("entry.instruction.nonce", "7", "outcomes_root"),
            ("entry.instruction.fingerprint", {"key_index": 0, "mac": "00" * 14}, "outcomes_root"),
            ("position", 1000, "position"),
            ("proof.header.time_ms", 0, "certificate|chain"),
            ("proof.later_headers", [receipt["proof"]["header"]], "chain"),
            ("proof.certificate", genesis["election_seed"], "certificate"),
        ]:
            with self.subTest(path), self.assertRaisesRegex(ValueError, message):
                verify_receipt(genesis, replace_value(receipt, path, value))
        with self.assertRaisesRegex(ValueError, "certificate|chain"):
            verify_receipt(replace_value(genesis, "name", "another network"), receipt)

    def test_a_receipt_with_unverified_text_is_refused(self) -> None:
        self.settle_payment("forged", "1")
        receipt = self.load_json("forged.json")
        receipt.pop("payload_opening", None)
        text, path = json.dumps(receipt), self.directory / "copy.json"
        amount = '"amount_minor_units": "100"'
        opening = json.dumps({"salt": "invoice 7 is paid", "body_hash": "00" * 32})
        for original, replacement, exit_code in [
            (amount, amount, 0),
            (text, json.dumps([("entry", "forged"), *receipt.items()]), 1),
            (amount, f'{amount}, "amount": "1000000.00"', 1),
            (amount, f'"amount_minor_units": "100000000", {amount}', 1),
            (amount, '"amount_minor_units": 100.99', 1),
            (amount, '"amount_minor_units": "1_00"', 1),
            ('"position"', f'"payload_opening": {opening}, "position"', 1),
            ('"creditor": 1', '"creditor": true', 1),
            ('"kind": "transfer"', '"kind": "legacy"', 1),
            ('"kind": "transfer"', '"kind": {"transfer": null}', 1),
            ('"kind": "transfer"', '"kind": "later_kind"', 2),
            ('"format_version": 3', '"format_version": 4', 2),
            ('"format_version": 3', '"format_version": 3, "operation": {"set_timing": 1}', 1),
        ]:
            with self.subTest(replacement):
                self.assertIn(original, text)
                path.write_text(text.replace(original, replacement))
                run_command(
                    *(sys.executable, EXAMPLES_DIRECTORY / "verify_receipt.py", path),
                    *("--genesis", self.directory / "genesis.json"),
                    expected_exit_code=exit_code,
                )

    def test_an_operation_and_a_malformed_genesis_are_unverifiable(self) -> None:
        path, genesis = self.directory / "change.json", self.directory / "genesis.json"
        config = self.directory / "operator/client.toml"
        run_command(PELHAM_PROGRAM, "currency", "add", "CHF", "--config", config, "--receipt", path)
        verify = (sys.executable, EXAMPLES_DIRECTORY / "verify_receipt.py", path, "--genesis")
        self.assertEqual(run_command(*verify, genesis, expected_exit_code=2), "")
        path.write_text(json.dumps(replace_value(self.load_json("change.json"), "operation", None)))
        self.assertIn("valid: ", run_command(*verify, genesis))
        for malformed_genesis in [path, config]:
            run_command(*verify, malformed_genesis, expected_exit_code=2)
        changed_genesis = self.directory / "changed-genesis.json"
        for name, value in [("format_version", 4), ("members", []), ("committee_key", "00" * 96)]:
            changed_genesis.write_text(json.dumps({**self.load_json("genesis.json"), name: value}))
            run_command(*verify, changed_genesis, expected_exit_code=2)

    def test_neither_verifier_takes_a_close_for_a_payment(self) -> None:
        path, config = self.directory / "close.json", self.directory / "members/0/client.toml"
        resolve = (PELHAM_PROGRAM, "resolve", "UNSENT-1", "--transfer-id", "--config", config)
        run_command(*resolve, "--receipt", path, expected_exit_code=1)
        arguments = (path, "--genesis", self.directory / "genesis.json")
        script = EXAMPLES_DIRECTORY / "verify_receipt.py"
        for verifier in [(PELHAM_PROGRAM, "verify"), (sys.executable, str(script))]:
            output = run_command(*verifier, *arguments, expected_exit_code=4)
            self.assertTrue(output.startswith("no payment: "), output)

    def test_only_a_rejection_exits_with_1(self) -> None:
        result = self.settle_payment("unsaved", "1", "--receipt", "/dev/full", exit_code=3)
        self.assertEqual(result["outcome"], "settled")
        self.assertEqual(self.settle_payment("unsaved", "2", exit_code=1)["outcome"], "conflict")
        self.assertFalse((self.directory / "unsaved.json").exists())
        self.assertEqual(self.settle_payment("invalid", "x", exit_code=2)["outcome"], "refused")

    def test_a_refusal_after_an_unknown_attempt_is_unknown(self) -> None:
        refusal = HTTPError("", 401, "", Message(), io.BytesIO(b'{"error": "unauthorized"}'))
        with mock.patch("urllib.request.urlopen", side_effect=[ConnectionResetError(), refusal]):
            result = settle_payment(self.listening["url"], "token", {})
        self.assertEqual(result.get("outcome"), "unknown")


class FormatTest(unittest.TestCase):
    def test_each_kind_has_the_documented_leaf_and_verdict(self) -> None:
        """The tests of `pelham verify` read the same file."""
        for line in (EXAMPLES_DIRECTORY / "leaf_vectors.jsonl").read_text().splitlines():
            vector = json.loads(line)
            self.assertEqual(encode_entry(vector["entry"]).hex(), vector["leaf"], line)
            reason = explain_missing_payment(vector["entry"])
            self.assertEqual(reason is not None, vector["is_no_payment"], line)

    def test_the_receipts_of_earlier_releases_verify(self) -> None:
        archives = sorted(EXAMPLES_DIRECTORY.glob("../../testing/golden/files/*/network.tar.*"))
        self.assertGreaterEqual(len(archives), 7)
        for path in archives:
            directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
            with tarfile.open(path) as archive:
                archive.extractall(directory, filter="data")
            genesis = json.loads((directory / "genesis.json").read_bytes())
            receipt = json.loads((directory / "receipts/first.json").read_bytes())
            for version in (1, 2):
                verify_receipt(genesis, {**receipt, "format_version": version})
            # Only the instructions of 0.7.0 and later have a kind.
            has_kind = receipt["entry"]["instruction"].get("kind") == "transfer"
            other_kind = "legacy" if has_kind else "transfer"
            with self.assertRaisesRegex(ValueError, "outcomes_root"):
                verify_receipt(
                    genesis, replace_value(receipt, "entry.instruction.kind", other_kind)
                )


class CeremonyTest(unittest.TestCase):
    def test_the_network_id_covers_several_operators(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        ceremony, exchange = (PELHAM_PROGRAM, "ceremony"), ("--exchange", directory / "exchange")
        banks = [directory / f"bank-{index}" for index in range(6)]
        plan: list[str | Path] = ["--name", "Test", "--currency", "EUR:2", "--round-trip-ms", "1"]
        for index, bank in enumerate(banks):
            run_command(
                *(*ceremony, "keygen", "--directory", bank, "--name", bank.name),
                *("--mesh-address", f"127.0.0.1:{7400 + index}"),
                *("--service-address", f"127.0.0.1:{7500 + index}"),
            )
            plan.append(bank / "member.json")
        for operator in (directory / f"operator-{index}" for index in range(3)):
            run_command(*ceremony, "operator-keygen", "--directory", operator)
            plan += ["--operator", operator / "operator.json"]
        report = json.loads(run_command(*ceremony, "plan", *exchange, *plan, "--json"))
        options = (*exchange, "--plan-hash", report["plan_hash"], "--wait-seconds", str(TIMEOUT_S))
        with ThreadPoolExecutor(len(banks)) as executor:
            outputs = executor.map(
                lambda bank: run_command(*ceremony, "run", "--directory", bank, *options), banks
            )
        genesis = json.loads((banks[0] / "genesis.json").read_bytes())
        self.assertEqual(genesis["operator_policy"]["threshold"], 2)
        self.assertIn(compute_network_id(genesis).hex(), next(outputs))
