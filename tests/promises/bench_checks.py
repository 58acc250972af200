"""The claims about a `pelham-bench` run, and changes to a valid record that each must report."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace

from bench_run import (
    CURRENCIES,
    OUTAGE_END_MS,
    OUTAGE_START_MS,
    BenchRecord,
    TraceRow,
)
from ledger_model import LedgerModel, TransferKey

BenchCheck = Callable[[BenchRecord], Iterator[str]]
OutcomeRow = dict[str, str]
Answer = tuple[TraceRow, OutcomeRow]

LATENCY_LIMIT_US = 2_000_000
# The allowance for the benchmark to apply a scripted fault.
FAULT_DELAY_MS = 500


def group_answers(record: BenchRecord) -> dict[TransferKey, list[Answer]]:
    """Returns each transfer ID's certified answers, in the order of submission."""
    trace = {str(row.submit_at_us): row for row in record.trace}
    groups = defaultdict(list)
    for outcome in record.outcomes:
        if outcome["outcome"] != "unknown":
            row = trace[outcome["submit_at_us"]]
            groups[row.debtor, row.id].append((row, outcome))
    return groups


def find_original(answers: list[Answer]) -> Answer | None:
    return next((answer for answer in answers if answer[1]["outcome"] != "conflict"), None)


def get_cursor(outcome: OutcomeRow) -> tuple[int, int]:
    return int(outcome["height"]), int(outcome["position"])


def get_time_span_us(answers: list[Answer]) -> tuple[int, int]:
    """Returns an ID's first scheduled time, and the time of its first receipt."""
    return answers[0][0].submit_at_us, min(int(row["certified_at_us"]) for _, row in answers)


def count_payloads(record: BenchRecord) -> int:
    """Returns the number of certified transfer IDs whose original has `payload_bytes` above 0."""
    originals = filter(None, map(find_original, group_answers(record).values()))
    return sum(row.payload_bytes > 0 for row, _ in originals)


def check_rows(record: BenchRecord) -> Iterator[str]:
    """Each submission has one row, with its own values and a certified answer."""
    if len(record.outcomes) != len(record.trace):
        yield f"{len(record.outcomes)} rows for {len(record.trace)} submissions"
    columns = ("id", "debtor", "creditor", "amount", "currency", "submit_at_us")
    for row, outcome in zip(record.trace, record.outcomes, strict=False):
        if any(outcome[column] != str(getattr(row, column)) for column in columns):
            yield f"{outcome} is not the row of {row}"
        elif outcome["outcome"] == "unknown" or int(outcome["certified_at_us"]) < row.submit_at_us:
            yield f"{outcome} has no receipt after its submission"


def check_ids(record: BenchRecord) -> Iterator[str]:
    """Promise 3: an ID has one position and outcome, and its other instructions get `conflict`."""
    cursors: Counter[tuple[int, int]] = Counter()
    for key, answers in group_answers(record).items():
        if (original := find_original(answers)) is None:
            yield f"every instruction of {key} is a conflict"
            continue
        cursors[get_cursor(original[1])] += 1
        for row, outcome in answers:
            is_retry = row.to_instruction() == original[0].to_instruction()
            expected = (original[1]["outcome"] if is_retry else "conflict", get_cursor(original[1]))
            if (outcome["outcome"], get_cursor(outcome)) != expected:
                yield f"{outcome} does not match the original {original[1]}"
    yield from (f"{count} IDs share {cursor}" for cursor, count in cursors.items() if count > 1)


def check_replay(record: BenchRecord) -> Iterator[str]:
    """Promises 1 and 2: the model, in the receipts' order, gives all outcomes and balances."""
    members = range(record.scenario.validator_count)
    model = LedgerModel(len(members), CURRENCIES)
    model.balances.update(record.opening_balances)
    originals = filter(None, map(find_original, group_answers(record).values()))
    for row, outcome in sorted(originals, key=lambda answer: get_cursor(answer[1])):
        expected = model.execute_instruction(row.to_instruction(), is_expired=False)
        if outcome["outcome"] != expected:
            yield f"the model gives {expected} for {outcome}"
    for currency in {*CURRENCIES, *record.report["final_balances"]}:
        balances = [model.balances[member, currency] for member in members]
        if record.report["final_balances"].get(currency) != balances:
            yield f"the model's final balances in {currency} are {balances}"


def check_outage(record: BenchRecord) -> Iterator[str]:
    """Promise 4: with q - 1 validators reachable, no transfer sent since is certified."""
    if record.scenario.faults == "quorum":
        for key, answers in group_answers(record).items():
            submit_at_us, certified_at_us = get_time_span_us(answers)
            is_sent_since = submit_at_us > (OUTAGE_START_MS + FAULT_DELAY_MS) * 1000
            if is_sent_since and certified_at_us < OUTAGE_END_MS * 1000:
                yield f"{key} was certified at {certified_at_us} us"


def check_payload_recovery(record: BenchRecord) -> Iterator[str]:
    """With f disks deleted and k validators paused, each nonempty payload is read back."""
    if record.scenario.faults.endswith("holders"):
        recovered_count = record.report["checks"]["recovered_payload_count"]
        if recovered_count != (expected_count := count_payloads(record)):
            yield f"recovered_payload_count is {recovered_count}, expected {expected_count}"


def check_report(record: BenchRecord) -> Iterator[str]:
    """The report has no violations, and its figures follow from the outcomes file."""
    yield from record.report["violations"]
    # The last member floods under `gateway-flood`, and is reported apart.
    debtor_count = record.scenario.validator_count - (record.scenario.strategy == "gateway-flood")
    groups = group_answers(record)
    spans_us = [get_time_span_us(groups[key]) for key in groups if key[0] < debtor_count]
    latencies_us = sorted(end - start for start, end in spans_us)
    id_count = len({(row.debtor, row.id) for row in record.trace if row.debtor < debtor_count})
    unanswered_count = id_count - len(spans_us)
    counts = {
        "submitted_count": id_count,
        "certified_count": len(spans_us),
        "unanswered_count": unanswered_count,
        "late_count": unanswered_count + sum(value > LATENCY_LIMIT_US for value in latencies_us),
    }
    for key, count in counts.items():
        if record.report[key] != count:
            yield f"{key} is {record.report[key]}, expected {count}"
    figures = record.report | record.report["latency_ms"]
    duration_us = record.trace[-1].submit_at_us + 1
    certified_count = sum(end < duration_us for _, end in spans_us)
    for key, expected in {
        "certified_per_second": certified_count * 1e6 / duration_us,
        "p50": latencies_us[math.ceil(len(latencies_us) * 0.5) - 1] / 1000,
        "p99": latencies_us[math.ceil(len(latencies_us) * 0.99) - 1] / 1000,
        "max": latencies_us[-1] / 1000,
    }.items():
        if not math.isclose(figures[key], expected, rel_tol=0.02):
            yield f"{key} is {figures[key]}, expected {expected}"


def check_attack_latency(record: BenchRecord) -> Iterator[str]:
    """Promise 6: within the fault bounds, every transfer is certified in under 2 s."""
    if record.scenario.faults not in ("quorum", "restart", "fewest-holders"):
        for key, answers in group_answers(record).items():
            submit_at_us, certified_at_us = get_time_span_us(answers)
            if certified_at_us - submit_at_us >= LATENCY_LIMIT_US:
                yield f"{key} was sent at {submit_at_us} us and certified at {certified_at_us} us"


def summarize_record(record: BenchRecord) -> str:
    counts = dict(Counter(row["outcome"] for row in record.outcomes))
    return f"{counts}, maximum latency {record.report['latency_ms']['max']} ms"


def replace_outcome(record: BenchRecord, outcome: OutcomeRow, /, **changes: str) -> BenchRecord:
    rows = [row | changes if row is outcome else row for row in record.outcomes]
    return replace(record, outcomes=rows)


def list_mutations(record: BenchRecord) -> list[tuple[BenchCheck, str, BenchRecord]]:
    groups = list(group_answers(record).values())
    single_rows = [answers[0][1] for answers in groups if len(answers) == 1]
    settled = next(row for row in reversed(single_rows) if row["outcome"] == "settled")
    conflict = next(row for row in record.outcomes if row["outcome"] == "conflict")
    balances = record.report["final_balances"] | {"EUR": [1] * record.scenario.validator_count}
    outage = replace(record, scenario=replace(record.scenario, faults="quorum"))
    attack = replace(record, scenario=replace(record.scenario, faults="none"))
    late_us = str(int(settled["submit_at_us"]) + LATENCY_LIMIT_US)
    lost_payloads = replace(
        record,
        scenario=replace(record.scenario, faults="holders"),
        report=record.report | {"checks": {"recovered_payload_count": count_payloads(record) - 1}},
    )

    def replace_report(**changes: object) -> BenchRecord:
        return replace(record, report=record.report | changes)

    return [
        (check_rows, "omitted row", replace(record, outcomes=record.outcomes[:-1])),
        (check_rows, "no answer", replace_outcome(record, settled, outcome="unknown")),
        (check_ids, "missed conflict", replace_outcome(record, conflict, outcome="settled")),
        (check_ids, "second position", replace_outcome(record, conflict, height="0")),
        (check_replay, "wrong outcome", replace_outcome(record, settled, outcome="expired")),
        (check_replay, "wrong balance", replace_report(final_balances=balances)),
        (check_outage, "early receipt", replace_outcome(outage, settled, certified_at_us="0")),
        (check_payload_recovery, "lost payload", lost_payloads),
        (check_report, "wrong count", replace_report(certified_count=0)),
        (check_report, "wrong rate", replace_report(certified_per_second=1e6)),
        (check_report, "violation", replace_report(violations=["fork"])),
        (
            check_attack_latency,
            "late receipt",
            replace_outcome(attack, settled, certified_at_us=late_us),
        ),
    ]


SAFETY_CHECKS: list[BenchCheck] = [
    check_rows,
    check_ids,
    check_replay,
    check_outage,
    check_payload_recovery,
    check_report,
]
TIMING_CHECKS: list[BenchCheck] = [check_attack_latency]
