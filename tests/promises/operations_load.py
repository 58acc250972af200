"""The load of a full scheme run only: controls, the directory, funding and partitioned streams."""

import json
import threading
import time
import uuid
from collections.abc import Callable

import scheme_messages as messages
from ledger_model import OPERATOR
from messages import get_bic
from processes import CLIENT_TIMEOUT_S
from reader import UNAVAILABLE_STATUSES
from record import JsonObject, format_amount
from scheme_load import ACTION_INTERVAL_S, RECENT_ORDER_COUNT, Banks, build_request
from scheme_record import (
    ACCEPTING_MEMBER,
    INDIRECT_CREDITOR,
    INDIRECT_CURRENCY,
    INDIRECT_DEBTOR,
    INDIRECT_DEBTOR_MEMBER,
    INDIRECT_LIMIT,
    SETTLING_MEMBERS,
    Order,
    Partition,
    PartitionStream,
    Report,
    parse_cursor,
    parse_row,
)

CONTROL_INTERVAL_S = 0.5
DIRECTORY_INTERVAL_S = 2
BATCH_INTERVAL_S = 5
# A block counts the entries of each partition only for an account with at least 128.
BATCH_SIZE = 200
BATCH_DEBTOR, BATCH_CREDITOR = 0, 1
# The stream 1/2 continues as 1/4 and 3/4 after this many rows.
SPLIT_ROW_COUNT = 1_000


class Operations:
    def __init__(self, banks: Banks) -> None:
        self.banks = banks
        self.cluster = banks.cluster
        self.record = banks.record
        self.random = banks.random
        self.key_file = self.cluster.directory / "administrator.key"
        self.indirect_orders: list[Order] = []
        self.funding_orders: list[Order] = []

    def run_command(self, member: int, *arguments: object) -> JsonObject | None:
        result = self.cluster.run_client_command(member, *arguments, "--timeout", CLIENT_TIMEOUT_S)
        return dict(json.loads(result.stdout)) if result.returncode == 0 else None

    def configure_network(self) -> None:
        keygen = self.cluster.run_command("administrator", "keygen", "--key-file", self.key_file)
        options = ("--member", ACCEPTING_MEMBER, "--key", json.loads(keygen.stdout)["key"])
        self.cluster.run_client_command(
            OPERATOR, "administrator", "set", *options, "--threshold", 1
        ).check_returncode()
        limit = f"{INDIRECT_CURRENCY} {format_amount(INDIRECT_LIMIT, INDIRECT_CURRENCY)}"
        entry = self.write_directory_entry(INDIRECT_DEBTOR, INDIRECT_DEBTOR_MEMBER, limit)
        self.cluster.run_client_command(OPERATOR, "directory", "change", *entry).check_returncode()

    def list_loads(self) -> list[Callable[[threading.Event], None]]:
        def repeat_action(
            action: Callable[[], None], interval_s: float
        ) -> Callable[[threading.Event], None]:
            def run_load(stop_event: threading.Event) -> None:
                while not stop_event.wait(interval_s):
                    action()

            return run_load

        return [
            repeat_action(self.change_control, CONTROL_INTERVAL_S),
            repeat_action(self.change_directory, DIRECTORY_INTERVAL_S),
            repeat_action(self.pay_indirectly, ACTION_INTERVAL_S),
            repeat_action(self.fund_member, CONTROL_INTERVAL_S),
            repeat_action(self.submit_batch, BATCH_INTERVAL_S),
        ]

    def change_control(self) -> None:
        """Freezes `ACCEPTING_MEMBER` or signs it off for about a quarter of the time each."""
        control = self.random.choice(["freeze", "sign_off"])
        is_off = self.random.random() < 0.75
        self.banks.send_request(
            ACCEPTING_MEMBER, "/v1/controls", {"control": control, "off": is_off}
        )
        if control == "freeze" and is_off:
            path = self.cluster.directory / f"unfreeze-{uuid.uuid4()}.json"
            arguments = ("control", "freeze", "--off", "--proposal", path)
            if proposal := self.run_command(ACCEPTING_MEMBER, *arguments):
                self.record.approved_ids.add(proposal["id"])
                options = ("--administrator-key", self.key_file)
                self.run_command(ACCEPTING_MEMBER, "approve", path, *options)

    def write_directory_entry(self, identifier: str, member: int, limit: str) -> tuple[object, ...]:
        path = self.cluster.directory / "directory.csv"
        row = f"{identifier},Indirect Bank,{get_bic(member)},{limit}"
        path.write_text(f"identifier,name,member,payment_limits\n{row}\n")
        return ("--add", path)

    def change_directory(self) -> None:
        """Moves `INDIRECT_CREDITOR`, which is absent from the directory in between."""
        self.run_command(OPERATOR, "directory", "change", "--remove", INDIRECT_CREDITOR)
        member = self.random.choice(SETTLING_MEMBERS)
        options = self.write_directory_entry(INDIRECT_CREDITOR, member, "")
        self.run_command(OPERATOR, "directory", "change", *options)

    def choose_order(self, orders: list[Order], create_order: Callable[[], Order]) -> Order:
        """Returns a new order, or one of the recent `orders` again."""
        if not orders or self.random.random() < 0.3:
            orders.append(create_order())
            return orders[-1]
        return self.random.choice(orders[-RECENT_ORDER_COUNT:])

    def create_indirect_order(self) -> Order:
        amount = self.random.randint(1, INDIRECT_LIMIT * 5 // 4)
        order_id = str(uuid.UUID(int=self.random.getrandbits(128), version=4))
        values = (SETTLING_MEMBERS[0], INDIRECT_CURRENCY, amount)
        order = Order(INDIRECT_DEBTOR_MEMBER, order_id, *values, transaction_id=order_id[:23])
        self.record.indirect_orders[order.key] = order
        return order

    def pay_indirectly(self) -> None:
        order = self.choose_order(self.indirect_orders, self.create_indirect_order)
        message, started_s = messages.encode_indirect_payment(order), time.monotonic()
        status, body = self.banks.send_request(order.debtor, "/v1/iso20022", message)
        if status not in UNAVAILABLE_STATUSES and (outcome := messages.parse_outcome(body)):
            report = Report(order.key, "a pacs.008", *outcome, None, started_s, time.monotonic())
            self.record.indirect_reports.append(report)

    def fund_member(self) -> None:
        def create_order() -> Order:
            amount = self.random.choice([-1, 1]) * self.random.randint(1, 1_000)
            return self.banks.create_order(OPERATOR, BATCH_CREDITOR, "immediate", amount=amount)

        order = self.choose_order(self.funding_orders, create_order)
        body = {"id": order.id, "member": str(order.creditor), "currency": order.currency}
        body["amount"] = format_amount(abs(order.amount), order.currency)
        body["direction"] = "fund" if order.amount > 0 else "defund"
        self.banks.request_outcomes(OPERATOR, [order.key], "/v1/funding", body)

    def submit_batch(self) -> None:
        orders = [
            self.banks.create_order(BATCH_DEBTOR, BATCH_CREDITOR, "immediate", currency="USD")
            for _ in range(BATCH_SIZE)
        ]
        body = {"transfers": list(map(build_request, orders))}
        self.banks.request_outcomes(BATCH_DEBTOR, [x.key for x in orders], "/v1/batches", body)

    def follow_partitions(self, member: int, stop_event: threading.Event) -> None:
        """Polls the partitions of `member` in turn, each page from any of its connectors."""
        streams = {(index, 2): PartitionStream(member, (index, 2)) for index in range(2)}
        cursors = dict.fromkeys(streams, "1")
        self.record.partition_streams += streams.values()
        while not stop_event.wait(ACTION_INTERVAL_S):
            for partition, cursor in cursors.items():
                cursors[partition] = self.poll_partition(streams[partition], cursor)
            if (1, 2) in cursors and len(streams[1, 2].rows) >= SPLIT_ROW_COUNT:
                cursor, parent = cursors.pop((1, 2)), streams[1, 2]
                parent.end = parse_cursor(cursor)
                children: list[Partition] = [(1, 4), (3, 4)]
                for partition in children:
                    streams[partition] = PartitionStream(member, partition, start=parent.end)
                    cursors[partition] = cursor
                    self.record.partition_streams.append(streams[partition])

    def poll_partition(self, stream: PartitionStream, cursor: str) -> str:
        """Returns the next cursor."""
        index, count = stream.partition
        options = f"open=true&rejected=true&payloads=true&wait_ms=100&partition={index}/{count}"
        status, body = self.banks.send_request(
            stream.member, f"/v1/transfers?{options}&cursor={cursor}"
        )
        if status in UNAVAILABLE_STATUSES:
            return cursor
        page = json.loads(body)
        for value in page["transfers"]:
            stream.rows.append(row := parse_row(value))
            self.banks.record_payload(row, value, is_complete=True)
        return str(page["next_cursor"])
