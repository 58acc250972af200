"""Runs a cluster under load and faults, and returns the record of its clients."""

import json
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path

from verify_receipt import JsonObject, compute_payload_hash

from faults import FaultInjector
from identity_checks import IdentityRecord
from identity_load import IdentityLoad
from ledger_model import OPERATOR, Instruction, TransferKey
from link_faults import LinkFaultInjector
from link_proxy import insert_proxy
from processes import Cluster, Connector, raise_task_errors, wait_until
from reader import Reader
from record import PayloadRead, ReadOptions, Record, Stream
from submitter import Submitter, Workload

CONNECTOR_COUNT = 4
READER_COUNT = 3
# The streams, the readers, both loads and the statements.
TASK_COUNT = CONNECTOR_COUNT + READER_COUNT + 3
PRE_UPGRADE_BATCH_COUNT = 80


def record_validator_run(
    cluster: Cluster, seed: int, *, is_short: bool, first_program: Path | None
) -> Record:
    """With `first_program`, the cluster starts on it, and is then upgraded and given an archive."""
    program, cluster.program = cluster.program, first_program or cluster.program
    with ExitStack() as cleanup:
        cleanup.callback(cluster.stop_cluster)
        cluster.start_cluster()
        record = Record(json.loads((cluster.directory / "genesis.json").read_bytes()))
        run = ClusterRun(cluster, record, cleanup, seed)
        if first_program:
            upgrade_cluster(run.submitter, run.workload, program)
        record.is_registered = bool(record.genesis.get("id_element"))
        run.start_load()
        run.inject_faults(FaultInjector(run.reader, seed), is_short=is_short)
        run.finish_record()
    return record


def record_identity_run(cluster: Cluster, seed: int, *, is_short: bool) -> IdentityRecord:
    """Adds competing requests, a second connector for each member, and cut-offs."""
    with ExitStack() as cleanup:
        cleanup.callback(cluster.stop_cluster)
        cluster.start_cluster("--unregistered")
        record = Record(json.loads((cluster.directory / "genesis.json").read_bytes()))
        if not is_short:
            cluster.configure_archive()
        links = cleanup.enter_context(insert_proxy(cluster, record.genesis, 0, has_mesh=True))
        load = IdentityLoad(cluster, record)
        run = ClusterRun(cluster, record, cleanup, seed)
        injector = LinkFaultInjector(run.reader, seed, links)
        load.connectors = injector.connectors = run.reader.connectors + run.start_connectors()
        load.register_members(seed)
        run.start_load()
        cleanup.callback((stop_event := threading.Event()).set)
        task = run.pool.submit(load.run_load, seed, stop_event)
        read_statements = partial(run.reader.run_statement_reads, load.connectors, seed)
        run.load_tasks += [task, run.pool.submit(read_statements, stop_event)]
        run.inject_faults(injector, is_short=is_short)
        stop_event.set()
        task.result()
        load.repeat_everything()
        # The mutations of the cluster checks change the last entry, which must be a submission's.
        injector.hold_fault()
        run.finish_record()
    keys = {submission.instruction.key for submission in record.submissions}
    record.contended_keys = {key for key in record.index_entries() if key[0] != OPERATOR} - keys
    return IdentityRecord(record, load.answers)


class ClusterRun:
    def __init__(self, cluster: Cluster, record: Record, cleanup: ExitStack, seed: int) -> None:
        self.cluster = cluster
        self.record = record
        self.cleanup = cleanup
        self.seed = seed
        self.pool = cleanup.enter_context(ThreadPoolExecutor(TASK_COUNT))
        self.reader = Reader(cluster, self.start_connectors(), record)
        self.submitter = Submitter(cluster, self.reader.connectors, record)
        self.workload = Workload(seed, CONNECTOR_COUNT)
        self.load_stop_event, self.stream_stop_event = threading.Event(), threading.Event()
        cleanup.callback(self.load_stop_event.set)
        cleanup.callback(self.stream_stop_event.set)
        self.load_tasks: list[Future[None]] = []
        self.stream_tasks: list[Future[None]] = []
        record.opening_height = read_latest_height(cluster)

    def start_connectors(self) -> list[Connector]:
        connectors = []
        for member in range(CONNECTOR_COUNT):
            connectors.append(Connector(self.cluster, member))
            self.cleanup.callback(connectors[-1].kill_process)
        return connectors

    def start_load(self) -> None:
        pool, stop_event = self.pool, self.load_stop_event
        self.stream_tasks = start_streams(pool, self.reader, self.stream_stop_event)
        self.load_tasks = [pool.submit(self.submitter.run_load, self.workload, stop_event)]
        for seed in range(self.seed, self.seed + READER_COUNT):
            self.load_tasks.append(pool.submit(self.reader.run_reads, seed, stop_event))

    def inject_faults(self, injector: FaultInjector, *, is_short: bool) -> None:
        injector.hold_fault()
        for inject_fault in injector.list_faults(is_short=is_short):
            print(f"  {inject_fault.__name__}", flush=True)
            inject_fault()
            self.cluster.wait_until_ready()
            injector.wait_for_progress()
            raise_task_errors(self.load_tasks + self.stream_tasks)

    def finish_record(self) -> None:
        self.load_stop_event.set()
        for task in self.load_tasks:
            task.result()
        read_final_state(self.reader)
        openings = fetch_openings(self.reader)
        raise_task_errors(self.stream_tasks)
        audit_data_directories(self.cluster, self.record)
        read_payloads_from_quorum(self.reader)
        apply_openings(self.record, openings)
        report_storage_coverage(self.cluster)


def upgrade_cluster(submitter: Submitter, workload: Workload, program: Path) -> None:
    """Settles transfers, kills every process, and restarts them on `program` with an archive."""
    cluster, record = submitter.cluster, submitter.record
    for index in range(PRE_UPGRADE_BATCH_COUNT):
        batch = workload.choose_batch(index % CONNECTOR_COUNT)
        wait_until(partial(submitter.send_transfers, batch), "a request has certified answers")
    if cluster.program != program:
        record.pre_upgrade_keys = {item.instruction.key for item in record.submissions}
    cluster.stop_validators(cluster.indexes, signal.SIGKILL)
    cluster.program = program
    cluster.configure_archive()
    cluster.start_cluster()
    for connector in submitter.connectors:
        connector.kill_process()
        connector.start_process()


def report_storage_coverage(cluster: Cluster) -> None:
    """Fails unless validators have loaded snapshots, and have used any configured archive."""
    snapshot_count = sum(
        cluster.count_log_messages("loaded the snapshot", x) for x in cluster.indexes
    )
    object_count = len(list(cluster.archive_directory.rglob("*.part*")))
    print(f"  {snapshot_count} snapshot starts, {object_count} archive objects")
    if not snapshot_count or (cluster.archive_directory.exists() and not object_count):
        raise ValueError(f"the run has {snapshot_count=} and {object_count=}")


def fetch_openings(reader: Reader) -> dict[TransferKey, JsonObject | None]:
    """Fails unless every payload in the ledger is encrypted, except for `pre_upgrade_keys`."""
    entries = reader.record.list_entries()
    instructions = [entry.instruction for entry in entries if entry.outcome != "applied"]
    by_key = {item.key: item for item in instructions if item.payload_length}
    with ThreadPoolExecutor(2 * CONNECTOR_COUNT) as pool:
        return dict(zip(by_key, pool.map(reader.fetch_opening, by_key.values()), strict=True))


def apply_openings(record: Record, openings: dict[TransferKey, JsonObject | None]) -> None:
    """Replaces the hash of each sent or read plaintext with the hash that its entry would have."""

    def convert_hash(item: Instruction | PayloadRead) -> str:
        return compute_payload_hash(openings.get(item.key), bytes.fromhex(item.payload_hash)).hex()

    for index, item in enumerate(record.submissions):
        instruction = replace(item.instruction, payload_hash=convert_hash(item.instruction))
        record.submissions[index] = replace(item, instruction=instruction)
    for index, read in enumerate(record.payload_reads):
        record.payload_reads[index] = replace(read, payload_hash=convert_hash(read))


def read_latest_height(cluster: Cluster) -> int:
    """Returns the highest certified height of any validator."""
    results = [
        cluster.run_client_command(0, "balance", "--validator", index) for index in cluster.indexes
    ]
    return max(int(json.loads(result.stdout)["height"]) for result in results)


def start_streams(
    pool: ThreadPoolExecutor, reader: Reader, stop_event: threading.Event
) -> list[Future[None]]:
    tasks = []
    for connector in reader.connectors:
        follow_stream = reader.poll_pages if connector.member % 2 else reader.follow_events
        stream = Stream(follow_stream.__name__, connector.member)
        reader.record.streams.append(stream)
        tasks.append(pool.submit(follow_stream, connector, stream, stop_event))
    return tasks


def read_final_state(reader: Reader) -> None:
    """Reads the whole ledger once, and its end and one member's payloads from each validator."""
    record, height = reader.record, read_latest_height(reader.cluster)
    record.finished_unix_ms = time.time_ns() // 10**6
    record.blocks = [reader.fetch_block(index) for index in range(1, height + 1)]
    for stream in record.streams:
        wait_for_stream(stream, len(record.list_member_entries(stream.member)))

    def read_validator(validator: int) -> None:
        options, member = ReadOptions(validator, height), validator % CONNECTOR_COUNT
        description = f"validator {validator} answers at height {height}"
        wait_until(partial(reader.read_balances, options), description)
        wait_until(partial(reader.read_block, options, height), description)
        entries = record.list_member_entries(member)
        for entry in entries[:: len(entries) // 4]:
            key = entry.instruction.key
            wait_until(partial(reader.lookup_transfer, options, member, key), description)
        reader.watch_transfers(validator, member, entries)

    run_for_each_validator(reader.cluster, read_validator)


def run_for_each_validator(cluster: Cluster, function: Callable[[int], None]) -> None:
    with ThreadPoolExecutor(len(cluster.indexes)) as pool:
        list(pool.map(function, cluster.indexes))


def wait_for_stream(stream: Stream, entry_count: int) -> None:
    description = f"{stream.name} of member {stream.member} has {entry_count} entries"
    wait_until(lambda: len(stream.entries) >= entry_count, description)


def audit_data_directories(cluster: Cluster, record: Record) -> None:
    cluster.wait_until_repaired()
    cluster.stop_validators(cluster.indexes, signal.SIGTERM)

    def audit_validator(index: int) -> None:
        directory = cluster.get_member_directory(index)
        result = cluster.run_command("audit", "--config", directory / "validator.toml")
        if result.returncode != 0:
            record.errors.append(f"the audit of validator {index} failed: {result}")
        for path in directory.glob("data/evidence-*"):
            record.errors.append(f"{path} proves that an honest validator voted twice")

    run_for_each_validator(cluster, audit_validator)


def read_payloads_from_quorum(reader: Reader) -> None:
    """Reads payloads with empty caches and f + k validators killed. The wiped ones still run."""
    cluster, bounds = reader.cluster, reader.cluster.bounds
    cluster.start_cluster()
    killed_count = bounds.byzantine_count + bounds.silenced_count
    cluster.stop_validators(cluster.indexes[-killed_count:], signal.SIGKILL)
    reader.watch_transfers(0, 0, reader.record.list_member_entries(0))
