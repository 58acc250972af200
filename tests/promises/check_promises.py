"""Records what clients send and receive under faults, and checks it against Pelham's claims.

It uses only the command line, the connector's HTTP API and the files of `pelham-bench`. The seed
fixes the transfers, the order of the faults and their targets, but not the processes' timing.
"""

import argparse
import pickle
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

import bench_checks
import cluster_checks
import cluster_mutations
import identity_checks
import identity_mutations
import message_checks
import operations_checks
import operations_mutations
import scheme_checks
import scheme_mutations
from bench_run import BenchRecord, BenchScenario, record_bench_run
from message_run import record_message_run
from processes import FAKETIME_LIBRARY, Cluster
from scheme_run import record_scheme_run
from stall_monitor import report_stalls
from validator_run import record_identity_run, record_validator_run

RecordT = TypeVar("RecordT")
Check = Callable[[RecordT], Iterator[str]]

MAX_PRINTED_VIOLATIONS = 3
PARTS = ["cluster", "identity", "messages", "scheme", "bench"]
# Each is (validator_count, has_archive).
CLUSTER_SCENARIOS = [(6, False), (13, False), (7, True)]
# The first scenario has no cut-off, so the short form needs no network namespace.
BENCH_SCENARIOS = [
    BenchScenario(6, "mixed", "disk"),
    BenchScenario(6, "equivocate", "quorum"),
    BenchScenario(6, "censor", "cut"),
    BenchScenario(7, None, "restart"),
    BenchScenario(8, "mixed", "damage"),
    BenchScenario(9, "lie", "disk"),
    BenchScenario(9, "flood", "cut"),
    BenchScenario(13, "split", "none", attacker="insider"),
    BenchScenario(13, "withhold", "disk"),
    BenchScenario(13, "bad-shares", "none", attacker="alternate"),
    BenchScenario(13, "silent", "cut"),
    BenchScenario(24, "mixed", "none", attacker="traffic"),
    BenchScenario(13, "false-finality", "none", attacker="alternate"),
    BenchScenario(13, "false-finality", "kill"),
    BenchScenario(24, "false-finality", "power-loss"),
    BenchScenario(9, "false-finality", "restart"),
    BenchScenario(13, "false-finality", "loss"),
    BenchScenario(6, "false-finality", "quorum"),
    BenchScenario(13, None, "holders"),
    BenchScenario(13, "second-block", "none", attacker="rotate"),
    BenchScenario(13, "false-clocks", "none", attacker="partial"),
    BenchScenario(9, "gateway-flood", "kill"),
    BenchScenario(13, None, "fewest-holders"),
    BenchScenario(13, "equivocated-batches", "none"),
    BenchScenario(13, "equivocated-batches", "restart"),
    BenchScenario(13, "selective-acks", "none", attacker="partial"),
    BenchScenario(13, "selective-votes", "none", attacker="random"),
    BenchScenario(13, "front-running", "kill"),
    BenchScenario(13, "slow-gateway", "cut"),
    BenchScenario(13, "mixed", "none", attacker="rotate", silence_by="pause"),
]


def run_checks(
    record: RecordT,
    checks: Sequence[Check[RecordT]],
    list_mutations: Callable[[RecordT], Sequence[tuple[Check[RecordT], str, RecordT]]],
) -> bool:
    """Returns whether each check accepts `record`, and reports all of its mutations."""
    is_valid = True
    for check in checks:
        if violations := list(check(record)):
            is_valid = False
            print(f"  FAILED {check.__name__}, {len(violations)} violations. {check.__doc__}")
            for violation in violations[:MAX_PRINTED_VIOLATIONS]:
                print(f"    {violation}")
    if not is_valid:
        return False
    mutations = [mutation for mutation in list_mutations(record) if mutation[0] in checks]
    if unmutated := set(checks) - {check for check, _, _ in mutations}:
        raise ValueError(f"these checks have no mutation: {unmutated}")
    for check, name, mutated_record in mutations:
        if next(check(mutated_record), None) is None:
            raise ValueError(f"{check.__name__} accepts the mutation {name!r}")
    print(f"  passed {len(checks)} checks, which report all {len(mutations)} mutations")
    return True


def check_cluster(
    arguments: argparse.Namespace, directory: Path, validator_count: int, has_archive: bool
) -> bool:
    print(f"cluster of {validator_count} validators, {has_archive=}", flush=True)
    directory /= f"cluster-{validator_count}"
    cluster = Cluster(arguments.program_directory / "pelham", directory, validator_count)
    first_program = (arguments.upgrade_from or cluster.program) if has_archive else None
    record = record_validator_run(
        cluster,
        arguments.seed + validator_count,
        is_short=arguments.short,
        first_program=first_program,
    )
    (directory / "record.pickle").write_bytes(pickle.dumps(record))
    print(f"  {cluster_checks.summarize_record(record)}")
    checks = cluster_checks.SAFETY_CHECKS + (
        [] if arguments.short else cluster_checks.TIMING_CHECKS
    )
    return run_checks(record, checks, cluster_mutations.list_mutations)


def check_identity(arguments: argparse.Namespace, directory: Path) -> bool:
    print("competing requests on 6 validators, with cut-offs", flush=True)
    directory /= "identity"
    cluster = Cluster(arguments.program_directory / "pelham", directory, 6)
    record = record_identity_run(cluster, arguments.seed, is_short=arguments.short)
    (directory / "record.pickle").write_bytes(pickle.dumps(record))
    print(f"  {cluster_checks.summarize_record(record.reads)}")
    print(f"  {identity_checks.summarize_record(record)}")
    results = [
        run_checks(record.reads, cluster_checks.SAFETY_CHECKS, cluster_mutations.list_mutations),
        run_checks(record, identity_checks.CHECKS, identity_mutations.list_mutations),
    ]
    return all(results)


def check_messages(arguments: argparse.Namespace, directory: Path) -> bool:
    print("messages on 6 validators, with a round trip of 30 ms", flush=True)
    directory /= "messages"
    cluster = Cluster(arguments.program_directory / "pelham", directory, 6)
    record = record_message_run(cluster, arguments.seed, is_short=arguments.short)
    (directory / "record.pickle").write_bytes(pickle.dumps(record))
    print(f"  {message_checks.summarize_record(record)}")
    return run_checks(record, message_checks.CHECKS, message_checks.list_mutations)


def check_scheme(arguments: argparse.Namespace, directory: Path) -> bool:
    print("reserved, queued and linked payments on 6 validators", flush=True)
    directory /= "scheme"
    cluster = Cluster(arguments.program_directory / "pelham", directory, 6)
    record = record_scheme_run(cluster, arguments.seed, is_short=arguments.short)
    (directory / "record.pickle").write_bytes(pickle.dumps(record))
    print(f"  {scheme_checks.summarize_record(record)}")
    results = [run_checks(record, scheme_checks.CHECKS, scheme_mutations.list_mutations)]
    if not arguments.short:
        print(f"  {operations_checks.summarize_record(record)}")
        results += [
            run_checks(record, operations_checks.CHECKS, operations_mutations.list_mutations)
        ]
    return all(results)


def run_bench(arguments: argparse.Namespace, directory: Path, index: int) -> BenchRecord:
    scenario, program = BENCH_SCENARIOS[index], arguments.program_directory / "pelham-bench"
    return record_bench_run(program, directory / f"bench-{index}", scenario, arguments.seed)


def check_bench(arguments: argparse.Namespace, record: BenchRecord) -> bool:
    print(f"bench {BENCH_SCENARIOS.index(record.scenario)}: {record.scenario}")
    print(f"  {bench_checks.summarize_record(record)}")
    checks = bench_checks.SAFETY_CHECKS + ([] if arguments.short else bench_checks.TIMING_CHECKS)
    return run_checks(record, checks, bench_checks.list_mutations)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: random")
    parser.add_argument(
        "--short",
        action="store_true",
        help="6 validators, fewer faults and one benchmark run, without the latency checks",
    )
    parser.add_argument("--only", choices=PARTS, help="run one part")
    parser.add_argument(
        "--program-directory", type=Path, required=True, help="has pelham and pelham-bench"
    )
    parser.add_argument(
        "--upgrade-from",
        type=Path,
        help="the pelham of an earlier release, which starts the last cluster",
    )
    return parser.parse_args()


def main() -> int:
    arguments, started_s = parse_arguments(), time.monotonic()
    # SystemExit runs the cleanup that stops the validators.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    directory = Path(tempfile.mkdtemp(prefix="pelham-promises-"))
    print(f"seed {arguments.seed}; a failed run keeps its logs and records in {directory}")
    if not FAKETIME_LIBRARY:
        print("skipped wrong clocks: libfaketime is missing")
    limit = 1 if arguments.short else None
    parts = [arguments.only] if arguments.only else PARTS
    scenarios = CLUSTER_SCENARIOS[:limit] if "cluster" in parts else []
    bench_count = len(BENCH_SCENARIOS[:limit]) if "bench" in parts else 0
    # The benchmark runs are recorded one at a time, beside the cluster runs.
    pool, stop_event = ThreadPoolExecutor(1), threading.Event()
    threading.Thread(target=report_stalls, args=(directory, stop_event)).start()
    try:
        records = pool.map(partial(run_bench, arguments, directory), range(bench_count))
        results = [check_cluster(arguments, directory, *scenario) for scenario in scenarios]
        results += [check_identity(arguments, directory)] if "identity" in parts else []
        results += [check_messages(arguments, directory)] if "messages" in parts else []
        results += [check_scheme(arguments, directory)] if "scheme" in parts else []
        results += [check_bench(arguments, record) for record in records]
    finally:
        stop_event.set()
        pool.shutdown(cancel_futures=True)
    print(f"{sum(results)} of {len(results)} runs passed in {time.monotonic() - started_s:.0f} s")
    if all(results):
        shutil.rmtree(directory)
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
