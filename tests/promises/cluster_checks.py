"""The claims about a cluster run. A check yields the violations of the claim in its docstring."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from uuid import UUID

from verify_receipt import (
    compute_header_digest,
    compute_network_id,
    compute_outcomes_root,
    encode_entry,
    verify_receipt,
)

from ledger_model import NO_CURRENCY, OPERATOR, Instruction, LedgerModel, TransferKey
from record import CURRENCY_EXPONENTS, BalanceRead, ConnectorAnswer, Entry, Record, Submission
from submitter import OPENING_BALANCE_MAJOR_UNITS

Check = Callable[[Record], Iterator[str]]

LATENCY_LIMIT_S = 2.0
# A client polls for the newest header at most 1 s before a read, and validators lag by a few steps.
FRESHNESS_LIMIT_S = 2.0
RECEIPT_FORMAT_VERSION = 3
# One pairing check takes about a second in Python.
VERIFIED_RECEIPT_COUNT = 3


def check_header_chain(record: Record) -> Iterator[str]:
    """The blocks form one hash chain from the genesis, with consecutive positions."""
    network_id = digest = compute_network_id(record.genesis)
    for height, block in enumerate(record.blocks, 1):
        if (block.header["height"], block.header["previous_header"]) != (height, digest.hex()):
            yield f"header {height} does not follow its parent"
        cursors = [(height, position) for position in range(block.header["entry_count"])]
        if [entry.cursor for entry in block.entries] != cursors:
            yield f"block {height} does not have its header's entries"
        digest = compute_header_digest(network_id, block.header)


def check_receipts(record: Record) -> Iterator[str]:
    """Promise 1: every receipt proves an entry of that chain, and a sample verifies offline."""
    for receipt in record.receipts:
        debtor, item = receipt["entry"]["debtor"], receipt["entry"]["instruction"]
        if (debtor, item["id"]) not in record.pre_upgrade_keys:
            kind = {"close": {"reason": "resolved"}} if item["creditor"] == OPERATOR else "transfer"
            if (receipt["format_version"], item.get("kind")) != (RECEIPT_FORMAT_VERSION, kind):
                yield f"the format_version or the kind is wrong: {receipt}"
        header = receipt["proof"]["header"]
        leaf, path = encode_entry(receipt["entry"]), receipt["merkle_path"]
        root = compute_outcomes_root(leaf, receipt["position"], header["entry_count"], path)
        if root.hex() != header["outcomes_root"]:
            yield f"the Merkle path is invalid: {receipt}"
        if header != record.blocks[header["height"] - 1].header:
            yield f"the header is not in the final chain: {receipt}"
    step = len(record.receipts) // VERIFIED_RECEIPT_COUNT + 1
    for receipt in record.receipts[::-step]:
        try:
            verify_receipt(record.genesis, receipt)
        except ValueError as error:
            yield f"{error}: {receipt}"


def check_finality(record: Record) -> Iterator[str]:
    """Promise 1: every answer is the final ledger's entry, at the same height and position."""
    entries = record.index_entries()
    for submission in record.submissions:
        expected = entries.get(submission.instruction.key)
        if submission.outcome != "unknown" and (not expected or submission.entry != expected):
            yield f"{submission} differs from the ledger's {expected}"


def check_retries(record: Record) -> Iterator[str]:
    """A retry or a resolved ID gets the first outcome, and other values get `conflict`."""
    placeholders = collect_placeholders(record)
    for submission in record.submissions:
        if entry := submission.entry:
            is_original = entry.instruction == submission.instruction
            is_resolved = submission.is_expired or entry.instruction in placeholders
            if submission.outcome != (entry.outcome if is_original or is_resolved else "conflict"):
                yield f"the outcome does not match the entry: {submission}"


def check_order(record: Record) -> Iterator[str]:
    """A transfer that is first sent after a receipt has arrived is in a later block."""
    first_start_times = find_first_start_times(record)
    answered = [item for item in record.submissions if item.entry]
    answered.sort(key=lambda item: item.finished_s, reverse=True)
    entries, known_height = record.index_entries(), 0
    for key, started_s in sorted(first_start_times.items(), key=lambda item: item[1]):
        while answered and answered[-1].finished_s < started_s:
            known_height = max(known_height, get_height(answered.pop()))
        if key in entries and entries[key].height <= known_height:
            yield f"{entries[key]} was sent after a receipt of height {known_height}"


def check_agreement(record: Record) -> Iterator[str]:
    """Promise 2: every validator returns the same blocks, also during faults."""
    for read in record.block_reads:
        if read.block != record.blocks[read.block.header["height"] - 1]:
            yield f"block {read.block.header['height']} differs when read with {read.options}"


def check_lookups(record: Record) -> Iterator[str]:
    """Promise 2: a lookup returns the ledger's entry, and reports no earlier entry as absent."""
    entries = record.index_entries()
    for lookup in record.lookups:
        expected = entries.get(lookup.key)
        absent_height = max(lookup.height, lookup.options.min_height)
        is_too_early = lookup.entry is None and expected and expected.height > absent_height
        if lookup.entry != expected and not is_too_early:
            yield f"{lookup} differs from the ledger's {expected}"


def check_uetr_refusals(record: Record) -> Iterator[str]:
    """Resolving refuses only a version 4 id of an incoming transfer, and of no outgoing one."""
    entries, start_times_s = record.index_entries(), find_first_start_times(record)
    for refusal in record.uetr_refusals:
        key = refusal.absent_key
        incoming_keys = {
            (item.instruction.creditor, item.instruction.id)
            for item in entries.values()
            if item.instruction.debtor != item.instruction.creditor
            and start_times_s.get(item.instruction.key, 0) <= refusal.finished_s
        }
        if key is None or key not in incoming_keys or UUID(key[1]).hex[12] != "4":
            yield f"{refusal} names no UETR of an incoming transfer"
        elif entries[key].instruction not in collect_placeholders(record):
            yield from find_stale_refusal(record, refusal)


def check_ambiguous_ids(record: Record) -> Iterator[str]:
    """Without `transfer_id=true`, a registered member resolves exactly its settled ids."""
    if not record.is_registered:
        yield from (f"{item} is of an unregistered member" for item in record.ambiguity_refusals)
        return
    for outcome in set(record.unqualified_outcomes) - {"settled"}:
        yield f"a resolution without transfer_id=true got {outcome}"
    entries = record.index_entries()
    for refusal in record.ambiguity_refusals:
        if refusal.absent_key and entries[refusal.absent_key].outcome == "settled":
            yield from find_stale_refusal(record, refusal)


def check_balances(record: Record) -> Iterator[str]:
    """Promise 2: a balance read has the model's balances at its height, at least `min_height`."""
    reads: defaultdict[int, list[BalanceRead]] = defaultdict(list)
    for read in record.balance_reads:
        # The blocks after the final read are empty.
        reads[min(read.height, len(record.blocks))].append(read)
        if read.height < read.options.min_height:
            yield f"a read with {read.options} returned height {read.height}"
    model = LedgerModel(record.member_count, CURRENCY_EXPONENTS)
    for height, block in enumerate(record.blocks, 1):
        for entry in block.entries:
            model.execute_instruction(entry.instruction, is_expired=entry.outcome == "expired")
        for read in reads[height]:
            if any(model.balances[account] != value for account, value in read.balances.items()):
                yield f"the balances differ from the model's: {read}"


def check_monotonic_reads(record: Record) -> Iterator[str]:
    """A connector's read reflects each receipt, page and read that it has returned before."""
    answers: defaultdict[int, list[ConnectorAnswer]] = defaultdict(list)
    for answer in record.connector_answers:
        answers[answer.pid].append(answer)
    for process_answers in answers.values():
        yield from find_stale_reads(record, process_answers, delay_s=0)


def check_ledger_time(record: Record) -> Iterator[str]:
    """Ledger time never decreases or passes the true time, whatever running clocks do."""
    times_ms = [block.header["time_ms"] for block in record.blocks]
    if times_ms != sorted(times_ms):
        yield "the ledger's time decreases"
    if times_ms[-1] > record.finished_unix_ms:
        yield f"the ledger's time is {times_ms[-1]} ms at {record.finished_unix_ms} ms"


def check_uniqueness(record: Record) -> Iterator[str]:
    """Promise 3: no transfer ID has two entries."""
    counts = Counter(entry.instruction.key for entry in record.list_entries())
    yield from (f"{key} has {count} entries" for key, count in counts.items() if count > 1)


def check_authenticity(record: Record) -> Iterator[str]:
    """Every entry was submitted, or is an account's one opening balance."""
    instructions = {submission.instruction for submission in record.submissions}
    opening_balances = {
        (OPERATOR, member, currency, OPENING_BALANCE_MAJOR_UNITS * 10**exponent)
        for member in range(record.member_count)
        for currency, exponent in CURRENCY_EXPONENTS.items()
    }
    operation_count = 0
    for entry in record.list_transfer_entries():
        item = entry.instruction
        funding = (item.debtor, item.creditor, item.currency, item.amount)
        if entry.height <= record.opening_height and funding in opening_balances:
            opening_balances.remove(funding)
        elif (item.debtor, item.currency) == (OPERATOR, NO_CURRENCY):
            operation_count += 1
        elif item not in instructions and item.key not in record.contended_keys:
            yield f"no client submitted {entry}"
    if operation_count != record.operation_count:
        yield f"the ledger has {operation_count} operations, not {record.operation_count}"
    yield from (f"the opening balance {funding} is missing" for funding in opening_balances)


def check_outcomes(record: Record) -> Iterator[str]:
    """Every outcome is the model's, and `expired` needs a resolved ID, not a wrong clock."""
    placeholders = collect_placeholders(record)
    model = LedgerModel(record.member_count, CURRENCY_EXPONENTS)
    for entry in record.list_transfer_entries():
        is_expired = entry.instruction in placeholders
        if entry.instruction.key in record.contended_keys:
            if entry.instruction.creditor == OPERATOR:
                continue
            is_expired = entry.outcome == "expired"
        expected = model.execute_instruction(entry.instruction, is_expired=is_expired)
        if entry.outcome != expected:
            yield f"the model gives {expected} for {entry}"


def check_quorum(record: Record) -> Iterator[str]:
    """Promise 4: with q - 1 validators running, no transfer sent since is certified."""
    first_start_times = find_first_start_times(record)
    for outage in (outage for outage in record.outages if outage.is_quorum_lost):
        submissions = [
            item
            for item in record.submissions
            if outage.started_s < first_start_times[item.instruction.key] < outage.finished_s
        ]
        if not submissions:
            yield f"no transfer was sent during {outage}"
        for item in submissions:
            if item.entry and item.finished_s < outage.finished_s:
                yield f"{item} was certified during {outage}"


def check_restarts(record: Record) -> Iterator[str]:
    """A restarted validator, even a wiped one, never answers from below an earlier receipt."""
    for restart in record.restarts:
        earlier = [item for item in record.submissions if item.finished_s < restart.started_s]
        height = max(map(get_height, earlier), default=0)
        for read in record.balance_reads:
            is_later = read.started_s > restart.started_s
            if is_later and read.options.validator == restart.validator and read.height < height:
                yield f"after {restart} a read has height {read.height}, below receipt {height}"


def check_streams(record: Record) -> Iterator[str]:
    """A stream has each of its member's transfers exactly once and in order, across faults."""
    for stream in record.streams:
        if stream.entries != record.list_member_entries(stream.member):
            yield f"{stream.name} of member {stream.member} differs from the ledger"


def check_statements(record: Record) -> Iterator[str]:
    """A statement has exactly its member's settled transfers in its range, in order."""
    members = {statement.member for statement in record.statements}
    entries = {member: record.list_member_entries(member) for member in members}
    for statement in record.statements:
        expected = [
            entry.cursor
            for entry in entries[statement.member]
            if entry.height in statement.heights and entry.outcome == "settled"
        ]
        if statement.cursors != expected:
            yield f"{statement} differs from the ledger's {expected}"


def check_payloads(record: Record) -> Iterator[str]:
    """A payload has the submitted bytes, and reaches only its debtor and its creditor."""
    entries = record.index_entries()
    for read in record.payload_reads:
        instruction = entries[read.key].instruction
        if read.payload_hash != instruction.payload_hash:
            yield f"{read} differs from {instruction}"
        if read.member not in (instruction.debtor, instruction.creditor):
            yield f"{read} is by neither party of {instruction}"


def check_data_directories(record: Record) -> Iterator[str]:
    """`pelham audit` accepts every data directory, and none has evidence of a second vote."""
    yield from record.errors


def check_latency(record: Record) -> Iterator[str]:
    """Promise 6: outside outages and the 2 s after them, every answer takes under 2 s."""
    for submission in list_timed_submissions(record):
        if submission.finished_s - submission.started_s >= LATENCY_LIMIT_S or not submission.entry:
            span = f"from {submission.started_s:.1f} to {submission.finished_s:.1f}"
            yield f"{submission.instruction.key} took {span} and got {submission.outcome}"


def check_resumption(record: Record) -> Iterator[str]:
    """Certificates resume within 2 s of the q-th validator's return from a pause."""
    for delay_s in list_resumption_delays(record):
        if delay_s >= LATENCY_LIMIT_S:
            yield f"certificates resumed after {delay_s:.2f} s"


def check_freshness(record: Record) -> Iterator[str]:
    """Outside outages, a connector's read reflects all that any connector returned 2 s before."""
    answers = [item for item in record.connector_answers if is_outside_outages(record, item)]
    yield from find_stale_reads(record, answers, FRESHNESS_LIMIT_S)


def find_stale_reads(
    record: Record, answers: list[ConnectorAnswer], delay_s: float
) -> Iterator[str]:
    """Yields the reads that omit a height of `answers` that is at least `delay_s` older."""
    earlier = sorted(answers, key=lambda item: item.finished_s, reverse=True)
    reads = sorted((item for item in answers if item.is_read), key=lambda item: item.started_s)
    entries, known_height = record.index_entries(), 0
    for read in reads:
        while earlier and earlier[-1].finished_s + delay_s < read.started_s:
            known_height = max(known_height, earlier.pop().height)
        if read.absent_key is None:
            is_stale = read.height < known_height
        else:
            is_stale = entries[read.absent_key].height <= known_height
        if is_stale:
            yield f"{read} follows an answer of height {known_height}"


def find_stale_refusal(record: Record, refusal: ConnectorAnswer) -> Iterator[str]:
    answers = [item for item in record.connector_answers if item.pid == refusal.pid]
    return find_stale_reads(record, [*answers, refusal], delay_s=0)


def collect_placeholders(record: Record) -> set[Instruction]:
    return {item.instruction for item in record.submissions if item.is_expired}


def get_height(submission: Submission) -> int:
    return submission.entry.height if submission.entry else 0


def find_first_start_times(record: Record) -> dict[TransferKey, float]:
    by_start_time = sorted(record.submissions, key=lambda item: item.started_s, reverse=True)
    return {item.instruction.key: item.started_s for item in by_start_time}


def is_outside_outages(record: Record, request: Submission | ConnectorAnswer) -> bool:
    """Returns whether `request` overlaps no outage. A kill precedes its outage by under 0.5 s."""
    return all(
        request.finished_s < outage.started_s - 0.5
        or request.started_s > outage.finished_s + LATENCY_LIMIT_S
        for outage in record.outages
    )


def list_timed_submissions(record: Record) -> list[Submission]:
    return [item for item in record.submissions if is_outside_outages(record, item)]


def list_resumption_delays(record: Record) -> list[float]:
    first_start_times = find_first_start_times(record)
    return [
        min(
            item.finished_s - outage.finished_s
            for item in record.submissions
            if item.entry and first_start_times[item.instruction.key] > outage.started_s
        )
        for outage in record.outages
        if outage.is_pause
    ]


def summarize_record(record: Record) -> str:
    entries: list[Entry] = record.list_entries()
    latencies_s = [item.finished_s - item.started_s for item in list_timed_submissions(record)]
    return (
        f"{len(record.blocks)} blocks, {len(entries)} entries, "
        f"answers {dict(Counter(item.outcome for item in record.submissions))}, "
        f"{len(record.receipts)} receipts, {len(record.lookups)} lookups, "
        f"{len(record.balance_reads)} balance reads, {len(record.block_reads)} block reads, "
        f"{len(record.payload_reads)} payload reads, {len(record.restarts)} restarts, "
        f"{len(record.statements)} statements, "
        f"maximum latency {max(latencies_s):.2f} s in {len(latencies_s)} timed attempts, "
        f"resumption after {max(list_resumption_delays(record)):.2f} s"
    )


SAFETY_CHECKS: list[Check] = [
    check_header_chain,
    check_receipts,
    check_finality,
    check_retries,
    check_order,
    check_agreement,
    check_lookups,
    check_uetr_refusals,
    check_ambiguous_ids,
    check_balances,
    check_monotonic_reads,
    check_ledger_time,
    check_uniqueness,
    check_authenticity,
    check_outcomes,
    check_quorum,
    check_restarts,
    check_streams,
    check_statements,
    check_payloads,
    check_data_directories,
]
TIMING_CHECKS: list[Check] = [check_latency, check_resumption, check_freshness]
