"""Runs reserved, queued and linked payments under faults, and returns the record of the banks."""

import json
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from functools import partial

import verify_receipt

from ledger_model import OPERATOR
from link_faults import LinkFaultInjector
from link_proxy import Links, insert_proxy
from observer import Observer
from operations_checks import list_observed_rows, list_partition_rows
from operations_load import Operations
from processes import Cluster, Connector, raise_task_errors, wait_until
from reader import Reader, list_statement_cursors
from record import CURRENCY_EXPONENTS, JsonObject, Record, parse_amount
from scheme_checks import list_stream_rows
from scheme_load import Banks
from scheme_record import (
    ACCEPTING_MEMBER,
    BALANCE_FLOOR,
    BILATERAL_CREDITOR,
    BILATERAL_LIMIT,
    CURRENCY,
    LIMITED_MEMBER,
    MEMBERS,
    OUTFLOW_LIMIT,
    PAYMENT_LIMIT,
    WINDOW_MS,
    DayStatement,
    Order,
    Row,
    SchemeRecord,
    Verdict,
    parse_row,
)
from validator_run import audit_data_directories, read_latest_height, report_storage_coverage

# `pelham cluster start` funds this in each currency, in major units.
GENESIS_BALANCE = 10**9
# Low enough that payments wait in the queue.
OPENING_BALANCE = 120_000
REMOVED_MEMBER = 5
PARTITIONED_MEMBERS = (0, 1)
LOAD_THREAD_COUNT = 8
MAX_TASK_COUNT = 32
ANSWER_THREAD_COUNT = 16
FIRST_DAY_DURATION = timedelta(seconds=20)
ACCEPTANCE_TIMEOUT_MS = 4_000
LONG_TIMEOUT_MS = 3_600_000


def record_scheme_run(cluster: Cluster, seed: int, *, is_short: bool) -> SchemeRecord:
    with ExitStack() as cleanup:
        cleanup.callback(cluster.stop_cluster)
        cluster.start_cluster()
        genesis = json.loads((cluster.directory / "genesis.json").read_bytes())
        if is_short:
            # No proxy reads these links, and the short run has no fault that changes them.
            run = SchemeRun(cluster, genesis, Links(len(cluster.indexes), 0), cleanup, seed)
        else:
            cluster.configure_archive()
            links = cleanup.enter_context(insert_proxy(cluster, genesis, 0, has_mesh=True))
            run = FullSchemeRun(cluster, genesis, links, cleanup, seed)
        run.configure_accounts()
        run.start_load()
        end_payments = run.open_long_payments()
        for inject_fault in run.list_faults(is_short=is_short):
            print(f"  {inject_fault.__name__}", flush=True)
            inject_fault()
            cluster.wait_until_ready()
            run.wait_for_progress()
        end_payments()
        run.finish_record()
    return run.banks.record


class SchemeRun(LinkFaultInjector):
    def __init__(
        self, cluster: Cluster, genesis: JsonObject, links: Links, cleanup: ExitStack, seed: int
    ) -> None:
        self.pool = cleanup.enter_context(ThreadPoolExecutor(MAX_TASK_COUNT))
        self.answer_pool = ThreadPoolExecutor(ANSWER_THREAD_COUNT)
        cleanup.callback(self.answer_pool.shutdown, cancel_futures=True)
        self.banks = Banks(cluster, SchemeRecord(), seed)
        for member in [*MEMBERS, *MEMBERS, OPERATOR]:
            self.banks.connectors.setdefault(member, []).append(item := Connector(cluster, member))
            cleanup.callback(item.kill_process)
        connectors = [item for member in MEMBERS for item in self.banks.connectors[member]]
        super().__init__(Reader(cluster, connectors, Record(genesis)), seed, links)
        self.load_stop_event, self.stream_stop_event = threading.Event(), threading.Event()
        cleanup.callback(self.load_stop_event.set)
        cleanup.callback(self.stream_stop_event.set)
        self.load_tasks: list[Future[None]] = []
        self.other_tasks: list[Future[None]] = []
        self.day_end = datetime.now(UTC)

    def list_faults(self, *, is_short: bool) -> list[Callable[[], None]]:
        """No clock steps, which would end the long payments."""
        faults = [x for x in super().list_faults(is_short=is_short) if x != self.step_clocks]
        if is_short:
            faults = [self.wipe_validator, self.kill_everything, self.pause_below_quorum]
        faults += [self.rotate_keys, self.remove_member]
        self.random.shuffle(faults)
        return faults

    def wait_for_progress(self) -> None:
        reports = self.banks.record.reports
        first_index = len(reports)
        cursor = max((item.cursor for item in reports if item.cursor), default=(0, 0))

        def has_new_entry() -> bool:
            raise_task_errors(self.load_tasks + self.other_tasks)
            return any(item.cursor and item.cursor > cursor for item in reports[first_index:])

        wait_until(has_new_entry, "a new entry is reported")

    def start_wiped_validator(self, index: int) -> None:
        self.start_validators([index])

    def run_change(self, member: int, *arguments: object) -> JsonObject:
        result = self.cluster.run_client_command(member, *arguments)
        if result.returncode != 0:
            raise RuntimeError(f"a command failed: {result}")
        return dict(json.loads(result.stdout))

    def change_balance(self, command: str, member: int, amount: int, currency: str) -> None:
        options = ("--member", member, "--amount", amount, "--currency", currency)
        self.run_change(OPERATOR, command, *options, "--id", f"{command}-{member}-{currency}")

    def configure_accounts(self) -> None:
        for member in MEMBERS:
            self.change_balance("defund", member, GENESIS_BALANCE - OPENING_BALANCE, CURRENCY)
        window = ("--window-ms", WINDOW_MS)
        for amount, *control in [
            (PAYMENT_LIMIT, "payment-limit"),
            (BALANCE_FLOOR, "balance-floor"),
            (OUTFLOW_LIMIT, "outflow-limit", *window),
            (BILATERAL_LIMIT, "bilateral-limit", *window, "--creditor", BILATERAL_CREDITOR),
        ]:
            options = ("--currency", CURRENCY, "--amount", amount)
            self.run_change(LIMITED_MEMBER, "control", *control, *options)
        timeout = ("--timeout-ms", ACCEPTANCE_TIMEOUT_MS)
        self.run_change(ACCEPTING_MEMBER, "control", "acceptance", *timeout)
        self.day_end = datetime.now(UTC).replace(microsecond=0) + FIRST_DAY_DURATION
        result = self.run_change(OPERATOR, "cutover", "set", "--end", self.day_end.isoformat())
        self.banks.record.cutover_height = result["height"]
        self.banks.record.day_end_ms = round(self.day_end.timestamp() * 1000)

    def start_load(self) -> None:
        def start_task(task: Callable[[], None]) -> None:
            self.other_tasks.append(self.answer_pool.submit(task))

        for key in [(member, flag) for member in [*MEMBERS, OPERATOR] for flag in (True, False)]:
            self.banks.record.streams[key] = []
            arguments = (*key, start_task, self.stream_stop_event)
            self.other_tasks.append(self.pool.submit(self.banks.follow_stream, *arguments))
        for _ in range(LOAD_THREAD_COUNT):
            self.load_tasks.append(self.pool.submit(self.banks.run_load, self.load_stop_event))

    def request_until(self, order: Order, outcome: str, send: Callable[[Order], None]) -> None:
        """Calls `send` until `order` is reported with `outcome`."""

        def has_outcome() -> bool:
            send(order)
            reports = self.banks.record.reports
            return any((item.key, item.outcome) == (order.key, outcome) for item in reports)

        wait_until(has_outcome, f"{order} is {outcome}")

    def open_payment(self, debtor: int, creditor: int, mode: str, **changes: object) -> Order:
        """Opens a payment that the random load ignores."""
        changes = {"currency": "GBP", "timeout_ms": LONG_TIMEOUT_MS} | changes
        order = self.banks.create_order(debtor, creditor, mode, **changes)
        self.banks.manual_keys.add(order.key)
        outcome = "queued" if mode == "queued" else "reserved"
        self.request_until(order, outcome, self.banks.submit_order)
        return order

    def open_long_payments(self) -> Callable[[], None]:
        """Opens payments that outlast all faults, and returns the function that ends them."""
        banks, unfunded_amount = self.banks, 3 * GENESIS_BALANCE * 100
        accepted = self.open_payment(0, 1, "two_phase", transaction_id="LONG-1")
        rejected = self.open_payment(1, 0, "two_phase")
        offset = self.open_payment(0, 1, "queued", amount=unfunded_amount, transaction_id="LONG-2")
        cancelled = self.open_payment(3, 0, "queued", amount=unfunded_amount)
        values = {"currency": "GBP", "timeout_ms": LONG_TIMEOUT_MS}
        legs = [banks.create_order(x, 1 - x, "link", **values) for x in (0, 1)]
        banks.record.links.append([leg.key for leg in legs])
        self.request_until(legs[0], "reserved", banks.submit_order)
        self.verify_receipt(accepted, "reserved")
        self.verify_receipt(offset, "queued")

        def end_payments() -> None:
            self.request_until(accepted, "settled", partial(banks.answer_order, is_accepted=True))
            self.request_until(rejected, "rejected", partial(banks.answer_order, is_accepted=False))
            self.request_until(cancelled, "cancelled", banks.cancel_order)
            opposite = banks.create_order(1, 0, "queued", amount=unfunded_amount, **values)
            for order in (opposite, offset, legs[1], legs[0]):
                self.request_until(order, "settled", banks.submit_order)
            for order, outcome in ((accepted, "settled"), (rejected, "rejected")):
                self.verify_receipt(order, outcome)

        return end_payments

    def verify_receipt(self, order: Order, outcome: str) -> None:
        """Records the verdicts on the creditor's receipt of `order`, which has `outcome` now."""
        path = self.cluster.directory / f"{order.id}-{outcome}.json"
        arguments = ("lookup", order.id, "--debtor", order.debtor, "--receipt", path)

        def save_receipt() -> bool:
            path.unlink(missing_ok=True)
            self.cluster.run_client_command(order.creditor, *arguments)
            return path.exists() and json.loads(path.read_bytes())["entry"]["outcome"] == outcome

        wait_until(save_receipt, f"the receipt of {order} has the outcome {outcome}")
        receipt, genesis = json.loads(path.read_bytes()), self.cluster.directory / "genesis.json"
        verify_receipt.verify_receipt(self.record.genesis, receipt)
        exit_code = self.cluster.run_command("verify", path, "--genesis", genesis).returncode
        self.banks.record.verdicts += [
            Verdict(
                "Python", outcome, not verify_receipt.explain_missing_payment(receipt["entry"])
            ),
            Verdict("pelham verify", outcome, exit_code == 0),
        ]

    def rotate_keys(self) -> None:
        for member in MEMBERS:
            self.run_change(member, "key", "rotate")

    def remove_member(self) -> None:
        """Removes the creditor of a queued payment and of a reservation."""
        amount = 2 * GENESIS_BALANCE * 100
        queued = self.open_payment(1, REMOVED_MEMBER, "queued", currency="EUR", amount=amount)
        self.open_payment(0, REMOVED_MEMBER, "two_phase", timeout_ms=ACCEPTANCE_TIMEOUT_MS * 2)
        for currency in CURRENCY_EXPONENTS:
            self.change_balance("defund", REMOVED_MEMBER, GENESIS_BALANCE, currency)
        self.run_change(OPERATOR, "member", "remove", "--member", REMOVED_MEMBER)
        self.request_until(queued, "creditor_removed", self.banks.submit_order)

    def fetch_json(self, member: int, path: str) -> JsonObject:
        status, body = self.banks.send_request(member, path)
        if status != 200:
            raise ValueError(f"{path} got status {status} with {body!r}, without any fault")
        return dict(json.loads(body))

    def has_no_open_payment(self) -> bool:
        return not any(self.fetch_json(x, "/v1/account")["open_payment_count"] for x in MEMBERS)

    def finish_record(self) -> None:
        record = self.banks.record
        self.load_stop_event.set()
        for task in self.load_tasks:
            task.result()
        wait_until(lambda: time.time() > self.day_end.timestamp(), "the first day has ended")
        wait_until(self.has_no_open_payment, "no payment is open")
        paths = [f"/v1/blocks/{x}" for x in range(1, read_latest_height(self.cluster) + 1)]
        with ThreadPoolExecutor(4) as pool:
            blocks = pool.map(partial(self.fetch_json, 0), paths)
            record.rows = [parse_row(value) for block in blocks for value in block["transfers"]]
        self.wait_for_streams()
        record.statements = [self.read_statement(member) for member in [*MEMBERS, OPERATOR]]
        self.stream_stop_event.set()
        for task in self.other_tasks:
            task.result()
        audit_data_directories(self.cluster, self.record)
        record.errors += self.record.errors
        report_storage_coverage(self.cluster)

    def wait_for_streams(self) -> None:
        for key, rows in self.banks.record.streams.items():
            count = len(list_stream_rows(self.banks.record, *key))
            wait_until(partial(self.has_rows, rows, count), f"the stream {key} has {count} rows")

    def has_rows(self, rows: list[Row], count: int) -> bool:
        raise_task_errors(self.other_tasks)
        return sum(row.is_payment for row in rows) >= count

    def read_statement(self, member: int) -> DayStatement:
        date = (self.day_end - timedelta(seconds=1)).date().isoformat()
        statement = self.run_change(member, "statement", "--date", date)
        summary = self.run_change(member, "statement", "--date", date, "--totals")
        heights = [row["height"] for row in statement["rows"]]
        totals = {
            item["currency"]: (
                item["credit_count"],
                parse_amount(item["credit_sum"], item["currency"]),
                item["debit_count"],
                parse_amount(item["debit_sum"], item["currency"]),
            )
            for item in summary["totals"]
        }
        cursors = list_statement_cursors(statement)
        return DayStatement(member, range(heights[0] + 1, heights[-1] + 1), cursors, totals)


class FullSchemeRun(SchemeRun):
    """Adds the load of `Operations` and an observer."""

    def __init__(
        self, cluster: Cluster, genesis: JsonObject, links: Links, cleanup: ExitStack, seed: int
    ) -> None:
        super().__init__(cluster, genesis, links, cleanup, seed)
        self.operations = Operations(self.banks)
        self.observer = Observer(cluster, genesis, self.banks.record)
        cleanup.callback(self.observer.kill_processes)

    def list_faults(self, *, is_short: bool) -> list[Callable[[], None]]:
        faults = super().list_faults(is_short=is_short)
        faults += 2 * [self.observer.kill_observer, self.observer.wipe_observer]
        faults += [self.damage_observer]
        self.random.shuffle(faults)
        return faults

    def damage_observer(self) -> None:
        self.observer.stop_command("observer", signal.SIGTERM)
        self.flip_bits(self.observer.directory, "records")
        self.observer.start_observer()

    def wait_for_progress(self) -> None:
        super().wait_for_progress()
        self.observer.wait_until_ready()

    def start_load(self) -> None:
        self.operations.configure_network()
        self.observer.start_observer()
        self.observer.wait_until_ready()
        self.observer.start_watch()
        super().start_load()
        loads = self.operations.list_loads()
        loads.append(partial(self.observer.run_reads, self.random.getrandbits(32)))
        for run_load in loads:
            self.load_tasks.append(self.pool.submit(run_load, self.load_stop_event))
        for member in PARTITIONED_MEMBERS:
            arguments = (member, self.stream_stop_event)
            self.other_tasks.append(self.pool.submit(self.operations.follow_partitions, *arguments))

    def wait_for_streams(self) -> None:
        super().wait_for_streams()
        record = self.banks.record
        for stream in record.partition_streams:
            count = len(list_partition_rows(record, stream))
            description = f"partition {stream.partition} has {count} rows"
            wait_until(partial(self.has_rows, stream.rows, count), description)
        self.observer.finish_record(len(list_observed_rows(record)))
