"""Banks that make, repeat, answer, cancel, return and resolve payments through any interface."""

import base64
import json
import random
import threading
import time
import uuid
from collections.abc import Callable
from dataclasses import replace
from urllib.parse import urlencode

import scheme_messages as messages
from ledger_model import OPERATOR
from processes import CLIENT_TIMEOUT_S, Body, Cluster, Connector
from reader import UNAVAILABLE_STATUSES
from record import JsonObject, format_amount, parse_amount
from scheme_record import (
    ACCEPTING_MEMBER,
    CURRENCY,
    LIMITED_MEMBER,
    MEMBERS,
    AccountRead,
    Order,
    PaymentKey,
    Report,
    Row,
    SchemeRecord,
    parse_row,
)

ACTION_INTERVAL_S = 0.05
MAX_AMOUNT = 25_000
RECENT_ORDER_COUNT = 30
TIMEOUTS_MS = (1, 300, 2_000, 6_000)
ANSWER_DELAYS_S = (0, 0, 0, 0.3)
LOOSENINGS: list[JsonObject] = [
    {"control": "payment_limit", "currency": CURRENCY, "off": True},
    {"control": "balance_floor", "currency": CURRENCY, "amount": "1"},
    {"control": "outflow_limit", "currency": CURRENCY, "amount": "1", "window_ms": 1},
    {"control": "bilateral_limit", "currency": CURRENCY, "creditor": "0", "off": True},
]


def encode_payload(order: Order) -> bytes:
    """Returns the payload of an order that has been sent as a message or as JSON."""
    return messages.encode_payment(order) if order.transaction_id else order.id.encode()


def build_request(order: Order) -> JsonObject:
    return {
        "id": order.id,
        "creditor": str(order.creditor),
        "amount": format_amount(order.amount, order.currency),
        "currency": order.currency,
        "payload_base64": base64.b64encode(encode_payload(order)).decode(),
    }


class Banks:
    """Each method may be called by any thread, and records every outcome that it is told."""

    def __init__(self, cluster: Cluster, record: SchemeRecord, seed: int) -> None:
        self.cluster = cluster
        self.record = record
        self.random = random.Random(seed)
        self.connectors: dict[int, list[Connector]] = {}
        # The orders of the random load, which only that load ends.
        self.recent_orders: list[Order] = []
        self.manual_keys: set[PaymentKey] = set()

    def send_request(self, member: int, path: str, body: Body = None) -> tuple[int | None, bytes]:
        return self.random.choice(self.connectors[member]).send_request(path, body)

    def request_outcomes(self, member: int, keys: list[PaymentKey], path: str, body: Body) -> None:
        """Sends a request whose response has the outcome of each of `keys`, if that is known."""
        connector = self.random.choice(self.connectors[member])
        pid, started_s = connector.process.pid, time.monotonic()
        status, response = connector.send_request(path, body)
        if status in (*UNAVAILABLE_STATUSES, 404):
            return
        if response.startswith(b"<"):
            outcomes = [messages.parse_outcome(response)]
        elif status in (200, 202, 409, 422) and "error" not in (value := json.loads(response)):
            entries = [item.get("transfer", item) for item in value.get("results", [value])]
            outcomes = [
                (item["outcome"], (item["height"], item["position"])) if "height" in item else None
                for item in entries
            ]
        else:
            raise ValueError(f"{path} of member {member} got status {status} with {response!r}")
        timing = (pid if connector.process.pid == pid else None, started_s, time.monotonic())
        for key, outcome in zip(keys, outcomes, strict=True):
            if outcome:
                self.record.reports.append(Report(key, path, outcome[0], outcome[1], *timing))

    def run_command(self, member: int, order: Order, *arguments: object) -> None:
        result = self.cluster.run_client_command(member, *arguments, "--timeout", CLIENT_TIMEOUT_S)
        if "height" in (value := json.loads(result.stdout or "{}")):
            cursor = (value["height"], value["position"])
            self.record.reports.append(Report(order.key, str(arguments), value["outcome"], cursor))

    def create_order(self, debtor: int, creditor: int, mode: str, **changes: object) -> Order:
        order_id = str(uuid.UUID(int=self.random.getrandbits(128), version=4))
        order = Order(
            debtor, order_id, creditor, CURRENCY, self.random.randint(1, MAX_AMOUNT), mode
        )
        order = replace(order, **changes)  # type: ignore[arg-type]
        self.record.orders[order.key] = order
        return order

    def submit_order(self, order: Order) -> None:
        options: JsonObject = {"mode": order.mode}
        options |= {"timeout_ms": order.timeout_ms} if order.timeout_ms else {}
        options |= {"priority": "urgent"} if order.is_urgent else {}
        query = self.random.choice([{}, {"wait": "false"}, {"wait": "false"}])
        body: Body = build_request(order) | options
        path = f"/v1/transfers?{urlencode(query)}"
        if order.mode == "link":
            self.submit_legs(order)
            return
        if order.mode == "funding":
            direction = "defund" if order.amount > 0 else "fund"
            body = {"id": order.id, "direction": direction, "amount": str(abs(order.amount))}
            body |= {"currency": order.currency, "timeout_ms": order.timeout_ms}
            path = "/v1/funding"
        elif order.transaction_id:
            path, body = f"/v1/iso20022?{urlencode(query | options)}", encode_payload(order)
        self.request_outcomes(order.debtor, [order.key], path, body)

    def submit_legs(self, order: Order) -> None:
        """Submits the link of `order` as its debtor."""
        keys = next(keys for keys in self.record.links if order.key in keys)
        legs = [build_request(self.record.orders[key]) | {"debtor": str(key[0])} for key in keys]
        own_keys = [key for key in keys if key[0] == order.debtor]
        body = {"legs": legs, "timeout_ms": order.timeout_ms}
        self.request_outcomes(order.debtor, own_keys, "/v1/links?wait=false", body)

    def answer_order(self, order: Order, *, is_accepted: bool) -> None:
        self.record.decisions.add((order.key, "settled" if is_accepted else "rejected"))
        answer = {"debtor": order.debtor, "id": order.id, "answer": "accept"}
        answer |= {} if is_accepted else {"answer": "reject", "reason": "AC04"}
        path, body = "/v1/answers", {"answers": [answer]}
        if order.transaction_id and self.random.random() < 0.5:
            message = messages.encode_answer(order, is_accepted=is_accepted)
            self.request_outcomes(order.creditor, [order.key], "/v1/iso20022", message)
        else:
            self.request_outcomes(order.creditor, [order.key], path, body)

    def answer_randomly(self, order: Order) -> None:
        time.sleep(self.random.choice(ANSWER_DELAYS_S))
        self.answer_order(order, is_accepted=self.random.random() < 0.7)

    def cancel_order(self, order: Order) -> None:
        self.record.decisions.add((order.key, "cancelled"))
        if order.transaction_id and self.random.random() < 0.5:
            message = messages.encode_cancellation(order)
            self.request_outcomes(order.debtor, [order.key], "/v1/iso20022", message)
        else:
            path = f"/v1/transfers/{order.id}/cancel"
            self.request_outcomes(order.debtor, [order.key], path, b"")

    def resolve_order(self, order: Order) -> None:
        self.record.decisions.add((order.key, "cancelled"))
        if order.transaction_id:
            message = encode_payload(order)
            self.request_outcomes(order.debtor, [order.key], "/v1/iso20022/resolve", message)
        elif self.random.random() < 0.3:
            self.run_command(order.debtor, order, "resolve", order.id, "--transfer-id")
        else:
            path = f"/v1/transfers/{order.id}/resolve?transfer_id=true"
            self.request_outcomes(order.debtor, [order.key], path, b"")

    def query_order(self, order: Order) -> None:
        member = self.random.choice([order.debtor, order.creditor])
        if order.transaction_id and self.random.random() < 0.5:
            message = messages.encode_status_request(order)
            self.request_outcomes(member, [order.key], "/v1/iso20022", message)
        elif self.random.random() < 0.2:
            self.run_command(member, order, "lookup", order.id, "--debtor", order.debtor)
        else:
            path = f"/v1/transfers/{order.id}?debtor={order.debtor}"
            self.request_outcomes(member, [order.key], path, None)

    def duplicate_order(self, order: Order) -> None:
        """Sends a message again under a new `UETR`."""
        if order.transaction_id:
            values = {"amount": order.amount, "transaction_id": order.transaction_id}
            self.submit_order(
                self.create_order(order.debtor, order.creditor, "immediate", **values)
            )

    def return_order(self, order: Order) -> None:
        """Sends two returns of over half the amount, of which at most one may settle."""
        for _ in range(2 if order.transaction_id else 0):
            amount = order.amount // 2 + 1 + self.random.randrange(order.amount // 4 + 1)
            if self.record.returns.setdefault((order.creditor, amount), order.key) == order.key:
                message = messages.encode_return(order, amount)
                self.send_request(order.creditor, "/v1/iso20022?wait=false", message)

    def pay_randomly(self) -> None:
        debtor, creditor = self.random.sample(MEMBERS, 2)
        mode = self.random.choice(["immediate", "two_phase", "two_phase", "queued", "queued"])
        order = self.create_order(
            debtor,
            creditor,
            mode,
            timeout_ms=None if mode == "immediate" else self.random.choice(TIMEOUTS_MS),
            transaction_id=self.random.choice([None, f"TX-{self.random.getrandbits(64)}"]),
            is_urgent=mode == "queued" and self.random.random() < 0.3,
        )
        self.recent_orders.append(order)
        self.submit_order(order)

    def link_randomly(self) -> None:
        """Links the legs of one debtor or of several, of which one may stay silent."""
        debtors = self.random.sample(MEMBERS, self.random.randint(1, 3))
        timeout_ms, legs = self.random.choice(TIMEOUTS_MS), []
        for debtor in debtors + self.random.choices(debtors, k=self.random.randint(1, 2)):
            creditor = self.random.choice([member for member in MEMBERS if member != debtor])
            currency = self.random.choice([CURRENCY, "USD"])
            values = {"currency": currency, "timeout_ms": timeout_ms}
            legs.append(self.create_order(debtor, creditor, "link", **values))
        self.record.links.append([leg.key for leg in legs])
        self.recent_orders += legs
        for leg in legs[: len(debtors)]:
            if self.random.random() < 0.9:
                self.submit_legs(leg)

    def request_funding(self) -> None:
        amount = self.random.choice([-1, 1]) * self.random.randint(1, MAX_AMOUNT // 10)
        values = {"amount": amount, "timeout_ms": self.random.choice(TIMEOUTS_MS)}
        order = self.create_order(self.random.choice(MEMBERS), OPERATOR, "funding", **values)
        self.recent_orders.append(order)
        self.submit_order(order)

    def read_account(self) -> None:
        status, body = self.send_request(member := self.random.choice(MEMBERS), "/v1/account")
        if status == 200:
            account = json.loads(body)
            for currency, position in account["positions"].items():
                amounts = [parse_amount(position[x], currency) for x in ("booked", "reserved")]
                read = AccountRead(member, account["height"], currency, *amounts)
                self.record.account_reads.append(read)

    def loosen_limit(self) -> None:
        status, _ = self.send_request(
            LIMITED_MEMBER, "/v1/controls", self.random.choice(LOOSENINGS)
        )
        if status is not None and status not in UNAVAILABLE_STATUSES:
            self.record.loosening_statuses.append(status)

    def follow_up(self) -> None:
        """Sends another request about an order, which is usually a recent one."""
        orders = self.recent_orders[self.random.choice([0, *3 * [-RECENT_ORDER_COUNT]]) :]
        actions: list[Callable[[Order], None]] = [
            *(self.submit_order, self.query_order, self.query_order, self.answer_randomly),
            *(self.cancel_order, self.resolve_order, self.duplicate_order, self.return_order),
        ]
        if orders:
            self.random.choice(actions)(self.random.choice(orders))

    def run_load(self, stop_event: threading.Event) -> None:
        weights: dict[Callable[[], None], int] = {
            self.pay_randomly: 12,
            self.follow_up: 24,
            self.link_randomly: 3,
            self.request_funding: 1,
            self.read_account: 2,
            self.loosen_limit: 1,
        }
        while not stop_event.wait(ACTION_INTERVAL_S):
            self.random.choices(list(weights), list(weights.values()))[0]()

    def follow_stream(
        self,
        member: int,
        is_complete: bool,
        start_task: Callable[[Callable[[], None]], object],
        stop_event: threading.Event,
    ) -> None:
        """Polls each page from any connector. A complete stream answers most reservations."""
        rows, cursor = self.record.streams[member, is_complete], "1"
        options = "open=true&rejected=true&" if is_complete else ""
        while not stop_event.wait(ACTION_INTERVAL_S):
            path = f"/v1/transfers?{options}payloads=true&wait_ms=300&cursor={cursor}"
            status, body = self.send_request(member, path)
            if status in UNAVAILABLE_STATUSES:
                continue
            page = json.loads(body)
            for value in page["transfers"]:
                rows.append(row := parse_row(value))
                self.record_payload(row, value, is_complete=is_complete)
                if row.outcome == "reserved" and row.creditor == member and "link" not in value:
                    self.schedule_answer(row.key, member, start_task)
            cursor = page["next_cursor"]

    def record_payload(self, row: Row, value: JsonObject, *, is_complete: bool) -> None:
        """A complete stream has an open payment's payload only in its first entry."""
        if row.is_payment and value["payload_length"] and not (is_complete and row.first_cursor):
            payload = base64.b64decode(value.get("payload_base64", ""))
            self.record.payloads.append((row.key, payload))

    def schedule_answer(
        self, key: PaymentKey, member: int, start_task: Callable[[Callable[[], None]], object]
    ) -> None:
        # Only a return has no order, and only `ACCEPTING_MEMBER` answers one.
        order = self.record.orders.get(key) or Order(*key, ACCEPTING_MEMBER, CURRENCY, 0)
        if key not in self.manual_keys and order.creditor == member and self.random.random() < 0.9:
            start_task(lambda: self.answer_randomly(order))
