"""A seeded load of requests that share references, sent through all interfaces at once.

A *family* is a payment and its variants. Each variant is a *batch*: one message, file or JSON
request, whose transactions vary the payments of that family in the same way.
"""

import itertools
import json
import random
import tempfile
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from identity_requests import (
    BANK_TRANSFER,
    CUSTOMER_TRANSFER,
    ID_ELEMENTS,
    PENDING,
    RETURN,
    REUSING_MEMBER,
    TRANSFER,
    UNKNOWN_MEMBER,
    Answer,
    Reply,
    Request,
    encode_csv,
    encode_element,
    encode_message,
    encode_status_request,
    parse_lookup,
    parse_outcomes,
    parse_report,
    parse_result,
)
from processes import CLIENT_TIMEOUT_S, Cluster, Connector, raise_task_errors, wait_until
from reader import UNAVAILABLE_STATUSES
from record import Record

Batch = list[Request]

FAMILY_INTERVAL_S = 0.2
MAX_PENDING_FAMILIES = 8
MAX_DEADLINE_OFFSET_MS = 8000
# In minor units, more than any member has.
OVERDRAFT_AMOUNT = 10**17
ROUTES = [0, 0, 1, 1, None]


def get_unix_time_ms() -> int:
    return time.time_ns() // 10**6


def create_uetr(generator: random.Random) -> str:
    return str(uuid.UUID(int=generator.getrandbits(128), version=4))


def convert_to_transfer(request: Request, reference: str) -> Request:
    return replace(
        request, message_type=TRANSFER, end_to_end_id=reference, transaction_id="", uetr=""
    )


def create_family(generator: random.Random, name: str) -> list[Batch]:
    debtor, creditor, other_creditor = generator.sample(range(len(ID_ELEMENTS)), 3)
    offset_ms = generator.randint(-MAX_DEADLINE_OFFSET_MS, MAX_DEADLINE_OFFSET_MS)
    deadline_ms = get_unix_time_ms() + offset_ms // generator.choice([1, 8])
    template = Request(CUSTOMER_TRANSFER, debtor, creditor, 1000, "rent", name)
    template = replace(template, deadline_ms=generator.choice([None, None, None, deadline_ms]))
    payments = [
        replace(
            template,
            end_to_end_id=f"{name}-{index}-E",
            transaction_id=f"{name}-{index}-T",
            uetr=create_uetr(generator),
        )
        for index in range(generator.choice([1, 1, 2, 12]))
    ]
    other_uetrs = {item.uetr: create_uetr(generator) for item in payments}
    changes: list[Callable[[Request], Request]] = [
        lambda item: item,
        lambda item: replace(item, message_id=f"{name}-COPY"),
        lambda item: replace(item, uetr=other_uetrs.get(item.uetr, "")),
        lambda item: replace(item, transaction_id=f"{item.end_to_end_id}-T"),
        lambda item: replace(item, end_to_end_id=f"{item.end_to_end_id}-E"),
        lambda item: replace(item, end_to_end_id=item.transaction_id or item.end_to_end_id),
        lambda item: replace(item, uetr=""),
        lambda item: replace(item, transaction_id=""),
        lambda item: replace(item, amount=item.amount + 1),
        lambda item: replace(item, amount=OVERDRAFT_AMOUNT),
        lambda item: replace(item, creditor=other_creditor),
        lambda item: replace(item, text="interest"),
        lambda item: replace(item, message_type=BANK_TRANSFER),
    ]
    last_changes: list[Callable[[Request], Request]] = [
        lambda item: item,
        lambda item: replace(item, is_postdated=True),
        lambda item: replace(item, creditor=UNKNOWN_MEMBER),
        lambda item: convert_to_transfer(item, item.transaction_id or item.end_to_end_id),
        lambda item: convert_to_transfer(item, item.uetr or item.end_to_end_id),
    ]
    family = []
    for _ in range(generator.randint(2, 5)):
        batch = payments
        for change in generator.choices(changes, k=generator.randint(0, 2)):
            batch = list(map(change, batch))
        family.append(list(map(generator.choices(last_changes, [12, 1, 1, 3, 1])[0], batch)))
    return family


def create_return(answer: Answer, *, has_location: bool) -> Request:
    """Returns two fifths of the settled payment of `answer`, without a `RtrId`."""
    original, reply = answer.request, answer.reply
    assert reply.cursor and reply.transfer_id
    element = original.id_element
    if original.message_type == TRANSFER:
        element = "UETR" if original.id_reference == reply.transfer_id else "TxId"
    selector = encode_element(f"Orgnl{element}", original.id_reference)
    if has_location:
        selector = encode_element("OrgnlClrSysRef", "{}-{}".format(*reply.cursor))
    request = Request(RETURN, original.creditor, original.debtor, 400, "refund", "RETURN")
    return replace(request, original_id=reply.transfer_id, selector=selector)


def create_returns(generator: random.Random, name: str, answers: list[Answer]) -> list[Batch]:
    """Some share a `RtrId`, with another amount or another original. Some have none."""
    family = []
    for _ in range(generator.randint(2, 6)):
        number, amount = generator.randrange(6), generator.choice([400, 400, 400, 200, 1000])
        batch = [create_return(answer, has_location=number % 2 == 1) for answer in answers]
        if generator.random() < 0.2:
            batch = batch[1:] + batch[:1]
        family.append(
            [
                replace(item, amount=amount, return_id=f"{name}-{index}-R{number}")
                if number
                else replace(item, amount=amount, message_id=f"{name}-{amount}")
                for index, item in enumerate(batch)
            ]
        )
    return family


def can_query(request: Request) -> bool:
    if request.message_type == RETURN:
        return bool(request.return_id)
    return bool(request.id_reference) and request.creditor != UNKNOWN_MEMBER


class IdentityLoad:
    def __init__(self, cluster: Cluster, record: Record) -> None:
        self.cluster = cluster
        self.record = record
        # The run adds two for each member.
        self.connectors: list[Connector] = []
        self.phase = "unregistered"
        self.answers: list[Answer] = []
        self.batches: list[Batch] = []
        path = cluster.get_member_directory(REUSING_MEMBER) / "client.toml"
        path.write_text(f"unique_transaction_id = false\n{path.read_text()}")

    def register_members(self, seed: int) -> None:
        """Sends each member's first message before and after its registration."""
        generator = random.Random(seed)
        requests = [
            Request(CUSTOMER_TRANSFER, member, member ^ 1, 1, "first", "FIRST", "E-1", "T-1", uetr)
            for member, uetr in enumerate(create_uetr(generator) for _ in ID_ELEMENTS)
        ]
        for request in requests:
            for action in ("pay", "resolve"):
                self.repeat_batch([request], action, 0, action)
            element = ID_ELEMENTS[request.debtor]
            self.cluster.run_client_command(request.debtor, "register", element).check_returncode()
        self.phase, self.record.is_registered = "load", True
        for request in requests:
            self.batches.append([request])
            self.repeat_batch([request], "pay", 0, "pay")

    def run_load(self, seed: int, stop_event: threading.Event) -> None:
        """Returns when `stop_event` is set and every request has its final answers."""
        futures: list[Future[None]] = []
        with ThreadPoolExecutor(MAX_PENDING_FAMILIES) as pool:
            for number in itertools.count():
                if stop_event.wait(FAMILY_INTERVAL_S):
                    break
                raise_task_errors(futures)
                if len(futures := [x for x in futures if not x.done()]) < MAX_PENDING_FAMILIES:
                    futures.append(pool.submit(self.send_with_returns, f"{seed} {number}", number))
        for future in futures:
            future.result()

    def send_with_returns(self, seed: str, number: int) -> None:
        generator, name = random.Random(seed), f"F-{number}"
        family = create_family(generator, name)
        settled = {
            answer.reply.cursor: answer
            for answer in self.send_family(generator, family)
            if (answer.action, answer.reply.code) == ("pay", "ACSC")
            and answer.request.creditor == family[0][0].creditor
        }
        if settled:
            self.send_family(generator, create_returns(generator, name, list(settled.values())))

    def send_family(self, generator: random.Random, family: list[Batch]) -> list[Answer]:
        self.batches += family
        with ThreadPoolExecutor(4 * len(family)) as pool:
            tasks = []
            for batch in generator.sample(family * 3, 2 * len(family)):
                time.sleep(generator.choice([0, 0, 0.01, 0.1]))
                action, retry_action = generator.choices(["pay", "resolve"], [7, 1], k=2)
                route = generator.choice(ROUTES)
                tasks.append(pool.submit(self.repeat_batch, batch, action, route, retry_action))
                if can_query(batch[0]):
                    tasks.append(pool.submit(self.send_batch, batch, "query", len(tasks) % 2))
        return [answer for task in tasks for answer in task.result()]

    def repeat_everything(self) -> None:
        """Pays each batch that was only resolved or never sent. Then repeats and queries all."""
        with ThreadPoolExecutor(2 * MAX_PENDING_FAMILIES) as pool:
            list(pool.map(lambda batch: self.repeat_batch(batch, "pay", 0, "pay"), self.batches))
            self.phase = "final"
            for action in ("pay", "query"):
                tasks = [
                    pool.submit(self.send_batch, batch, action, 0)
                    for batch in self.batches
                    if action == "pay" or can_query(batch[0])
                ]
                for task in tasks:
                    task.result()

    def repeat_batch(
        self, batch: Batch, action: str, route: int | None, retry_action: str
    ) -> list[Answer]:
        """Returns the answers of the first attempt that leaves no transaction pending."""
        actions, answers = itertools.chain([action], itertools.repeat(retry_action)), list[Answer]()

        def has_final_answers() -> bool:
            answers[:] = self.send_batch(batch, next(actions), route)
            return all(answer.reply.code != PENDING.code for answer in answers)

        wait_until(has_final_answers, f"{batch[0]} has a final answer")
        return answers

    def send_batch(self, batch: Batch, action: str, route: int | None) -> list[Answer]:
        """Makes one attempt through the member's connector `route`, or through a command."""
        connectors = [item for item in self.connectors if item.member == batch[0].debtor]
        connector, started_ms = connectors[route or 0], get_unix_time_ms()
        pid: int | None = connector.process.pid
        if route is None:
            replies = self.run_command(batch, action)
        elif batch[0].message_type == TRANSFER:
            replies = post_transfers(connector, batch, action)
        else:
            replies = post_message(connector, batch, action)
        pid = pid if route is not None and pid == connector.process.pid else None
        context = (action, "command" if route is None else "connector", self.phase, pid)
        answers = [
            Answer(request, *context, started_ms, get_unix_time_ms(), reply)
            for request, reply in zip(batch, replies or [PENDING] * len(batch), strict=True)
        ]
        self.answers += answers
        return answers

    def run_command(self, batch: Batch, action: str) -> list[Reply] | None:
        is_transfer, member = batch[0].message_type == TRANSFER, batch[0].debtor
        if is_transfer and action == "resolve":
            return [self.run_resolve_command(request) for request in batch]
        with tempfile.TemporaryDirectory(dir=self.cluster.directory) as directory:
            path = Path(directory, "a.csv" if is_transfer else "a.xml")
            path.write_bytes(encode_csv(batch) if is_transfer else encode_message(batch))
            command = ("submit",) if action == "pay" else ("resolve", "--message")
            result = self.cluster.run_client_command(
                member, *command, path, "--timeout", CLIENT_TIMEOUT_S
            )
            output = Path(directory, "a.outcomes.csv" if is_transfer else "a.pacs002.xml")
            parse_output = parse_outcomes if is_transfer else parse_report
            replies = parse_output(output.read_bytes()) if output.exists() else None
        check_exit_code(result.returncode, replies or [PENDING], result)
        return replies

    def run_resolve_command(self, request: Request) -> Reply:
        options = ("--transfer-id", "--timeout", CLIENT_TIMEOUT_S)
        result = self.cluster.run_client_command(
            request.debtor, "resolve", request.id_reference, *options
        )
        value, reply = json.loads(result.stdout or '{"outcome": "unknown"}'), PENDING
        if value["outcome"] != "unknown":
            transfer = value.get("original", value)
            reply = parse_result(value | {"transfer": transfer, "already_settled": True})
        check_exit_code(result.returncode, [reply], result)
        return reply


def check_exit_code(exit_code: int, replies: list[Reply], context: object) -> None:
    codes = {reply.code for reply in replies}
    if exit_code != (3 if "PDNG" in codes else 0 if codes == {"ACSC"} else 1):
        raise ValueError(f"the exit code does not match {codes}: {context}")


def fetch_answer(
    connector: Connector, path: str, body: dict[str, object] | bytes | None, *refusals: int
) -> bytes | None:
    status, response = connector.send_request(path, body)
    if status in UNAVAILABLE_STATUSES:
        return None
    if status not in (200, *refusals):
        raise ValueError(f"{path} with {body!r} got status {status} with {response!r}")
    return response


def post_message(connector: Connector, batch: Batch, action: str) -> list[Reply] | None:
    path = "/v1/iso20022/resolve" if action == "resolve" else "/v1/iso20022"
    document = encode_status_request(batch) if action == "query" else encode_message(batch)
    report = fetch_answer(connector, path, document)
    return parse_report(report) if report else None


def post_transfers(connector: Connector, batch: Batch, action: str) -> list[Reply] | None:
    if action == "pay":
        body = fetch_answer(connector, "/v1/batches", {"transfers": [x.to_json() for x in batch]})
        return list(map(parse_result, json.loads(body)["results"])) if body else None
    replies = []
    for request in batch:
        path = f"/v1/transfers/{request.id_reference}"
        if action == "query":
            body = fetch_answer(connector, path, None, 404)
            replies.append(parse_lookup(json.loads(body)) if body else PENDING)
        else:
            body = fetch_answer(connector, f"{path}/resolve?transfer_id=true", {}, 409)
            replies.append(parse_result(json.loads(body)) if body else PENDING)
    return replies
