"""A seeded, open-loop load that repeats each transfer until it has a certified answer."""

import base64
import itertools
import json
import random
import tempfile
import threading
import time
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

from blake3 import blake3

from ledger_model import MAX_BALANCE, NO_CURRENCY, OPERATOR, Instruction
from processes import (
    CLIENT_TIMEOUT_S,
    FAKETIME_LIBRARY,
    Cluster,
    Connector,
    build_clock_environment,
    wait_until,
)
from record import (
    CURRENCY_EXPONENTS,
    ConnectorAnswer,
    JsonObject,
    Record,
    Submission,
    format_amount,
    parse_entry,
)

REQUEST_INTERVAL_S = 0.04
COMMAND_INTERVAL_REQUESTS = 10
MAX_PENDING_REQUESTS = 512
OPENING_BALANCE_MAJOR_UNITS = 10**9
# More than a transfer's lifetime of 10 minutes.
SLOW_CLOCK_OFFSET = "-660"
RESOLVE_PROBABILITY = 0.15
HTTP_STATUSES = {"settled": 200, "conflict": 409, "unknown": 504}
EXIT_CODES = {"settled": 0, "unknown": 3}


@dataclass(frozen=True)
class Transfer:
    debtor: int
    id: str
    creditor: int
    currency: str
    amount: int
    payload: bytes

    def to_instruction(self) -> Instruction:
        fields = (self.debtor, self.id, self.creditor, self.currency, self.amount)
        return Instruction(*fields, len(self.payload), blake3(self.payload).hexdigest())

    def to_request(self) -> JsonObject:
        return {
            "id": self.id,
            "creditor": str(self.creditor),
            "amount": format_amount(self.amount, self.currency),
            "currency": self.currency,
            "payload_base64": base64.b64encode(self.payload).decode(),
        }


class Workload:
    """Transfers among `member_count` members. Large amounts make outcomes depend on the order."""

    def __init__(self, seed: int, member_count: int) -> None:
        self.random = random.Random(seed)
        self.members = range(member_count)
        self.history: dict[int, list[Transfer]] = {member: [] for member in self.members}

    def create_transfer(self, debtor: int) -> Transfer:
        currency = self.random.choice(list(CURRENCY_EXPONENTS))
        balance = OPENING_BALANCE_MAJOR_UNITS * 10 ** CURRENCY_EXPONENTS[currency]
        limit = self.random.choices([1000, balance, MAX_BALANCE - 1], [10, 9, 1])[0]
        payload_length = self.random.choices([0, 1, 300, 2048, 65536], [20, 5, 30, 44, 1])[0]
        return Transfer(
            debtor=debtor,
            id=str(uuid.UUID(int=self.random.getrandbits(128))),
            creditor=self.random.choice([member for member in self.members if member != debtor]),
            currency=currency,
            amount=self.random.randint(1, limit),
            payload=self.random.randbytes(payload_length),
        )

    def choose_transfer(self, debtor: int) -> Transfer:
        """Returns a new transfer, a retry, a conflict, or a new one with another debtor's id."""
        transfer, history = self.create_transfer(debtor), self.history[debtor]
        if history:
            # A recent original is usually still in flight.
            original = self.random.choice(self.random.choice([history, history[-3:]]))
            other_history = self.history[transfer.creditor] or history
            variants = [
                original,
                replace(original, amount=original.amount + 1),
                replace(original, payload=transfer.payload),
                replace(original, creditor=transfer.creditor),
                replace(original, currency=transfer.currency),
                replace(transfer, id=self.random.choice(other_history).id),
            ]
            transfer = self.random.choices([transfer, *variants], [75, 13, 2, 2, 2, 2, 4])[0]
        history.append(transfer)
        return transfer

    def choose_batch(self, debtor: int) -> list[Transfer]:
        count = self.random.choice([1, 1, 5, 30])
        transfers = [self.choose_transfer(debtor) for _ in range(count)]
        # The connector refuses a batch that repeats an id.
        return list({transfer.id: transfer for transfer in transfers}.values())

    def choose_placeholder(self, transfer: Transfer) -> Transfer:
        """Returns the close that resolving creates for the id of `transfer`, or of an older one."""
        original = self.random.choice([transfer, self.random.choice(self.history[transfer.debtor])])
        return Transfer(original.debtor, original.id, OPERATOR, NO_CURRENCY, 0, b"")

    def create_funding(self) -> Transfer:
        """Returns a funding or defunding. The last member's JPY balance nears the maximum."""
        transfer = self.create_transfer(OPERATOR)
        if self.random.random() < 0.3:
            amount = MAX_BALANCE - 8 * OPENING_BALANCE_MAJOR_UNITS
            return replace(transfer, creditor=self.members[-1], currency="JPY", amount=amount)
        return replace(transfer, amount=self.random.choice([-1, 1]) * (transfer.amount % 10**9 + 1))


class Submitter:
    def __init__(self, cluster: Cluster, connectors: list[Connector], record: Record) -> None:
        self.cluster = cluster
        self.connectors = connectors
        self.record = record

    def run_load(self, workload: Workload, stop_event: threading.Event) -> None:
        """Returns when `stop_event` is set and every request has its answer."""
        futures: list[Future[None]] = []
        request_numbers = itertools.count()
        with ThreadPoolExecutor(MAX_PENDING_REQUESTS) as pool:
            while not stop_event.wait(REQUEST_INTERVAL_S):
                debtor = workload.random.choice(workload.members)
                if next(request_numbers) % COMMAND_INTERVAL_REQUESTS:
                    batch = workload.choose_batch(debtor)
                    placeholder = workload.choose_placeholder(batch[0])
                    tasks = [partial(self.send_transfers, batch)]
                    if workload.random.random() < RESOLVE_PROBABILITY:
                        tasks.insert(
                            workload.random.randrange(2), partial(self.resolve_id, placeholder)
                        )
                    futures += [
                        pool.submit(wait_until, task, "a request has certified answers")
                        for task in tasks
                    ]
                elif workload.random.random() < 0.4:
                    futures.append(pool.submit(self.settle_command, workload.create_funding()))
                else:
                    has_slow_clock = workload.random.random() < 0.6 and bool(FAKETIME_LIBRARY)
                    transfer = workload.choose_transfer(debtor)
                    futures.append(pool.submit(self.settle_command, transfer, has_slow_clock))
        for future in futures:
            future.result()

    def settle_command(self, transfer: Transfer, has_slow_clock: bool = False) -> None:
        description = f"the command for {transfer.to_instruction()} has an answer"
        wait_until(lambda: self.run_transfer(transfer, has_slow_clock), description)

    def send_transfers(self, transfers: list[Transfer]) -> bool:
        """Makes one attempt through the connector, and returns whether all were answered."""
        connector, started_s = self.connectors[transfers[0].debtor], time.monotonic()
        with connector.record_answers(self.record, is_read=False) as answers:
            results = self.post_transfers(connector, transfers)
            answers += {item["transfer"]["height"] for item in results if item.get("transfer")}
        for transfer, result in zip(transfers, results, strict=True):
            self.record_answer(
                transfer, False, started_s, result["outcome"], result.get("transfer")
            )
            if result.get("receipt"):
                self.record.receipts.append(result["receipt"])
        return all(result["outcome"] != "unknown" for result in results)

    def post_transfers(self, connector: Connector, transfers: list[Transfer]) -> list[JsonObject]:
        requests = [transfer.to_request() for transfer in transfers]
        if len(requests) == 1:
            status, body = connector.send_request("/v1/transfers?receipt=true", requests[0])
        else:
            status, body = connector.send_request("/v1/batches", {"transfers": requests})
        if status in (None, 429):
            results: list[JsonObject] = [{"outcome": "unknown"}] * len(requests)
        else:
            response = json.loads(body)
            results = response.get("results", [response])
            outcome = response.get("outcome")
            expected_status = 200 if len(requests) > 1 else HTTP_STATUSES.get(outcome, 422)
            if status != expected_status:
                raise ValueError(f"a submission got status {status} with {body!r}")
        return results

    def resolve_id(self, placeholder: Transfer) -> bool:
        """Makes one attempt to get the id's final outcome, and returns whether it was answered."""
        connector, started_s = self.connectors[placeholder.debtor], time.monotonic()
        path, pid = f"/v1/transfers/{placeholder.id}/resolve", connector.process.pid
        status, body = connector.send_request(path, {})
        if status == 200:
            self.record.unqualified_outcomes.append(json.loads(body)["outcome"])
        elif status == 409 and json.loads(body).get("error") == "ambiguous_id":
            key, record = placeholder.to_instruction().key, self.record
            refusals = record.uetr_refusals if b"a UETR of" in body else record.ambiguity_refusals
            refusals.append(
                ConnectorAnswer(pid, started_s, time.monotonic(), is_read=True, absent_key=key)
            )
            status, body = connector.send_request(f"{path}?transfer_id=true", {})
        if status in (None, 429, 504):
            self.record_answer(placeholder, True, started_s, "unknown", None)
            return False
        result = json.loads(body)
        if status != 200:
            raise ValueError(f"a resolve request got status {status} with {body!r}")
        self.record_answer(placeholder, True, started_s, result["outcome"], result["transfer"])
        return True

    def run_transfer(self, transfer: Transfer, has_slow_clock: bool) -> bool:
        """Makes one attempt with the command line, and returns whether it was answered."""
        if transfer.debtor == OPERATOR:
            command = ("fund" if transfer.amount > 0 else "defund", "--member", transfer.creditor)
        else:
            command = ("transfer", "--to", transfer.creditor)
        with tempfile.NamedTemporaryFile(dir=self.cluster.directory) as payload_file:
            payload_file.write(transfer.payload)
            payload_file.flush()
            started_s = time.monotonic()
            result = self.cluster.run_client_command(
                transfer.debtor,
                *command,
                *("--amount", format_amount(abs(transfer.amount), transfer.currency)),
                *("--currency", transfer.currency, "--id", transfer.id),
                *("--payload", payload_file.name, "--timeout", CLIENT_TIMEOUT_S),
                environment=build_clock_environment(SLOW_CLOCK_OFFSET) if has_slow_clock else None,
            )
        answer = json.loads(result.stdout or "{}")
        outcome = answer.get("outcome")
        if outcome is None or result.returncode != EXIT_CODES.get(outcome, 1):
            raise ValueError(f"the exit code does not match the outcome: {result}")
        entry = None if outcome == "unknown" else answer.get("original", answer)
        self.record_answer(transfer, False, started_s, outcome, entry)
        return entry is not None

    def record_answer(
        self,
        transfer: Transfer,
        is_expired: bool,
        started_s: float,
        outcome: str,
        entry: JsonObject | None,
    ) -> None:
        self.record.submissions.append(
            Submission(
                transfer.to_instruction(),
                is_expired,
                started_s,
                time.monotonic(),
                outcome,
                parse_entry(entry) if entry else None,
            )
        )
