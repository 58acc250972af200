"""A seeded load of payments and returns, each sent through several interfaces at once."""

import itertools
import random
import tempfile
import threading
import uuid
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from messages import CREATION_TIMES, PENDING, Answer, Payment, Status, parse_status
from processes import WAIT_TIMEOUT_S, Cluster, Connector, raise_task_errors, wait_until

PAYMENT_INTERVAL_S = 0.2
MAX_PENDING_PAYMENTS = 12
# In minor units, more than any member has.
OVERDRAFT_AMOUNT = 10**15
OVERDRAFT_INTERVAL_PAYMENTS = 7
RETURN_INTERVAL_PAYMENTS = 3
# Each return has about 40% of its original's amount, so only two can settle.
RETURN_COUNT = 3
EXIT_CODES = {"ACSC": 0, "PDNG": 3}


def repeat_attempt(attempt: Callable[[], bool]) -> None:
    wait_until(attempt, f"{attempt} has a final answer")


class MessageSender:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        # The run adds funded members, each with two connectors, and funded currencies.
        self.connectors: dict[int, list[Connector]] = {}
        self.currencies = ["EUR"]
        self.answers: list[Answer] = []

    def run_load(self, seed: int, stop_event: threading.Event) -> None:
        """Returns when `stop_event` is set and every payment has its final answers."""
        generator, futures = random.Random(seed), list[Future[None]]()
        with ThreadPoolExecutor(MAX_PENDING_PAYMENTS) as pool:
            for number in itertools.count(1):
                if stop_event.wait(PAYMENT_INTERVAL_S):
                    break
                raise_task_errors(futures)
                if sum(not future.done() for future in futures) < MAX_PENDING_PAYMENTS:
                    futures.append(
                        pool.submit(
                            self.send_with_returns, self.create_payment(generator, number), number
                        )
                    )
        for future in futures:
            future.result()

    def create_payment(self, generator: random.Random, number: int) -> Payment:
        debtor, creditor = generator.sample(list(self.connectors), 2)
        amount = 100 * number + (0 if number % OVERDRAFT_INTERVAL_PAYMENTS else OVERDRAFT_AMOUNT)
        uetr = str(uuid.UUID(int=generator.getrandbits(128), version=4))
        return Payment(debtor, creditor, generator.choice(self.currencies), amount, uetr)

    def send_with_returns(self, payment: Payment, number: int) -> None:
        self.send_payments([payment])
        if payment.amount < OVERDRAFT_AMOUNT and number % RETURN_INTERVAL_PAYMENTS == 0:
            parties = (payment.creditor, payment.debtor, payment.currency)
            amounts = [payment.amount * 2 // 5 + 1 + index for index in range(RETURN_COUNT)]
            self.send_payments([Payment(*parties, item, payment.uetr, payment) for item in amounts])

    def send_payments(self, payments: list[Payment]) -> None:
        """Sends each through both connectors and a command at once, and then once more."""
        attempts: list[Callable[[], bool]] = []
        for payment in payments:
            attempts += [partial(self.post_message, payment, index) for index in range(2)]
            attempts.append(partial(self.submit_file, payment))
        with ThreadPoolExecutor(len(attempts)) as pool:
            tasks = [pool.submit(repeat_attempt, attempt) for attempt in attempts]
            for payment in payments:
                self.request_status(payment)
        for task in tasks:
            task.result()
        for payment in payments:
            self.request_status(payment)
            repeat_attempt(partial(self.post_message, payment, 0))

    def post_document(self, member: int, index: int, document: bytes) -> bytes | None:
        """Returns the status report, or None if the connector is down or overloaded."""
        status, body = self.connectors[member][index].send_request("/v1/iso20022", document)
        if status not in (None, 200, 429):
            raise ValueError(f"{document!r} got status {status} with {body!r}")
        return body if status == 200 else None

    def post_message(self, payment: Payment, index: int) -> bool:
        message = payment.encode_message(CREATION_TIMES[index])
        report = self.post_document(payment.debtor, index, message)
        return self.record_submission(payment, f"connector {index}", report) != PENDING

    def submit_file(self, payment: Payment, timeout_s: int = WAIT_TIMEOUT_S) -> bool:
        with tempfile.TemporaryDirectory(dir=self.cluster.directory) as directory:
            path, report_path = Path(directory, "a.xml"), Path(directory, "a.pacs002.xml")
            path.write_bytes(payment.encode_message(CREATION_TIMES[0]))
            options = ("--output-directory", directory, "--timeout", timeout_s)
            result = self.cluster.run_client_command(payment.debtor, "submit", path, *options)
            report = report_path.read_bytes() if report_path.exists() else None
        status = self.record_submission(payment, "command", report)
        if result.returncode != EXIT_CODES.get(status.code, 1):
            raise ValueError(f"the exit code does not match {status} of {payment}: {result}")
        return status != PENDING

    def request_status(self, payment: Payment) -> None:
        if report := self.post_document(payment.debtor, 1, payment.encode_status_request()):
            self.answers.append(Answer(payment, "status request", parse_status(report)))

    def record_submission(self, payment: Payment, interface: str, report: bytes | None) -> Status:
        status = parse_status(report) if report else PENDING
        is_new = status.code == "ACSC" and b"already settled" not in (report or b"")
        self.answers.append(Answer(payment, interface, status, is_new))
        return status
