"""Sends ISO 20022 messages over delayed links while the configuration changes, and records them."""

import json
import random
import signal
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack

from ledger_model import OPERATOR
from link_proxy import insert_proxy
from message_checks import MessageRecord
from message_sender import MessageSender
from messages import PENDING, Answer, get_bic
from processes import CLIENT_TIMEOUT_S, Cluster, Connector, raise_task_errors, wait_until
from reader import Reader
from record import ADDED_CURRENCY, Record, Stream
from validator_run import read_latest_height, wait_for_stream

ONE_WAY_DELAY_S = 0.015
GENESIS_MEMBER_COUNT = 2
FUNDING_AMOUNT = 10**6
# The load, and two streams of each member, including the added one.
TASK_COUNT = 1 + 2 * (GENESIS_MEMBER_COUNT + 1)


def record_message_run(cluster: Cluster, seed: int, *, is_short: bool) -> MessageRecord:
    with ExitStack() as cleanup:
        cleanup.callback(cluster.stop_cluster)
        cluster.start_cluster()
        record = Record(json.loads((cluster.directory / "genesis.json").read_bytes()))
        cleanup.enter_context(
            insert_proxy(cluster, record.genesis, ONE_WAY_DELAY_S, has_mesh=False)
        )
        run = MessageRun(cluster, record, cleanup)
        for member in range(GENESIS_MEMBER_COUNT):
            run.start_member(member)
        load_stop_event = threading.Event()
        cleanup.callback(load_stop_event.set)
        run.tasks.append(load_task := run.pool.submit(run.sender.run_load, seed, load_stop_event))
        for apply_event in run.list_events(random.Random(seed), is_short=is_short):
            print(f"  {apply_event.__name__}", flush=True)
            apply_event()
            run.wait_for_answer(lambda answer: answer.is_new, "a new payment settles")
        load_stop_event.set()
        load_task.result()
        run.read_final_state()
    return MessageRecord(record, run.sender.answers)


def has_settled_added_currency(answer: Answer) -> bool:
    return answer.payment.currency == ADDED_CURRENCY and answer.status.cursor is not None


class MessageRun:
    def __init__(self, cluster: Cluster, record: Record, cleanup: ExitStack) -> None:
        self.cluster = cluster
        self.cleanup = cleanup
        self.pool = cleanup.enter_context(ThreadPoolExecutor(TASK_COUNT))
        self.sender = MessageSender(cluster)
        self.reader = Reader(cluster, [], record)
        self.tasks: list[Future[None]] = []

    def list_events(self, generator: random.Random, *, is_short: bool) -> list[Callable[[], None]]:
        """The faults follow the additions, so that the genesis configuration would mislead."""
        faults = [self.rotate_keys, self.pause_validators, self.kill_connectors]
        if not is_short:
            faults = 3 * [*faults, self.kill_validators, self.reshare_key]
        generator.shuffle(faults)
        return [self.add_member, self.add_currency, *faults]

    def run_change(self, member: int, *arguments: object) -> None:
        result = self.cluster.run_client_command(member, *arguments)
        if result.returncode != 0:
            raise RuntimeError(f"a change failed: {result}")

    def fund_member(self, member: int, currency: str) -> None:
        values = ("--member", get_bic(member), "--amount", FUNDING_AMOUNT, "--currency", currency)
        self.run_change(OPERATOR, "fund", *values, "--id", f"funding-{member}-{currency}")

    def start_member(self, member: int) -> None:
        """Starts two connectors with one stream each, and adds `member` to the load."""
        connectors, stop_event = [], threading.Event()
        for follow_stream in (self.reader.poll_pages, self.reader.follow_events):
            connectors.append(connector := Connector(self.cluster, member))
            self.cleanup.callback(connector.kill_process)
            self.cleanup.callback(stop_event.set)
            self.reader.record.streams.append(stream := Stream(follow_stream.__name__, member))
            self.tasks.append(self.pool.submit(follow_stream, connector, stream, stop_event))
        self.reader.connectors += connectors
        self.sender.connectors[member] = connectors

    def wait_for_answer(self, predicate: Callable[[Answer], bool], description: str) -> None:
        first_index = len(self.sender.answers)

        def has_answer() -> bool:
            raise_task_errors(self.tasks)
            return any(map(predicate, self.sender.answers[first_index:]))

        wait_until(has_answer, description)

    def add_member(self) -> None:
        member = len(self.cluster.indexes)
        directory = self.cluster.get_member_directory(member)
        identity = ("--directory", directory, "--name", "New Bank", "--bic", get_bic(member))
        self.cluster.run_command("member", "keygen", *identity).check_returncode()
        (directory / "genesis.json").write_text(json.dumps(self.reader.record.genesis))
        options = ("--member", directory / "account.json", "--id-element", "UETR")
        self.run_change(OPERATOR, "member", "add", *options)
        self.fund_member(member, "EUR")
        self.start_member(member)
        self.wait_for_answer(lambda item: item.payment.creditor == member, "the new member is paid")

    def add_currency(self) -> None:
        self.run_change(OPERATOR, "currency", "add", ADDED_CURRENCY)
        for member in self.sender.connectors:
            self.fund_member(member, ADDED_CURRENCY)
        self.sender.currencies.append(ADDED_CURRENCY)
        self.wait_for_answer(has_settled_added_currency, "the new currency settles")

    def rotate_keys(self) -> None:
        for member in self.sender.connectors:
            self.run_change(member, "key", "rotate")

    def pause_validators(self) -> None:
        """Pauses all validators until a command has started and given up in the outage."""
        self.cluster.signal_validators(self.cluster.indexes, signal.SIGSTOP)
        # This repeat is valid only under the changed configuration.
        payment = next(filter(has_settled_added_currency, self.sender.answers)).payment
        self.sender.submit_file(payment, CLIENT_TIMEOUT_S)
        self.cluster.signal_validators(self.cluster.indexes, signal.SIGCONT)

    def kill_connectors(self) -> None:
        for connector in self.reader.connectors:
            connector.kill_process()
            connector.start_process()

    def kill_validators(self) -> None:
        self.cluster.stop_validators(self.cluster.indexes, signal.SIGKILL)
        self.wait_for_answer(lambda item: item.status == PENDING, "a request times out")
        self.cluster.start_cluster()

    def reshare_key(self) -> None:
        self.run_change(OPERATOR, "committee", "change")

    def read_final_state(self) -> None:
        record, height = self.reader.record, read_latest_height(self.cluster)
        with ThreadPoolExecutor() as pool:
            record.blocks = list(pool.map(self.reader.fetch_block, range(1, height + 1)))
        for stream in record.streams:
            raise_task_errors(self.tasks)
            wait_for_stream(stream, len(record.list_member_entries(stream.member)))
