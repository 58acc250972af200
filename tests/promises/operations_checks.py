"""The further checks of a full scheme run. Each yields the violations of its docstring."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from datetime import UTC, datetime, timedelta

from scheme_checks import list_stream_rows, replay_blocks
from scheme_record import (
    ACCEPTING_MEMBER,
    INDIRECT_LIMIT,
    LIMITED_MEMBER,
    OPEN_OUTCOMES,
    SETTLING_MEMBERS,
    PartitionStream,
    PaymentKey,
    Row,
    SchemeRecord,
)

PARTITION_BUCKET_COUNT = 64
# A validator has a certificate a few steps after a client has its receipt.
CERTIFICATE_LAG_S = 2.0


def summarize_record(record: SchemeRecord) -> str:
    return (
        f"{sum(row.control is not None for row in record.rows)} changes of a flag, "
        f"{len(record.indirect_reports)} reports of indirect payments, "
        f"{sum(len(x.rows) for x in record.partition_streams)} rows in "
        f"{len(record.partition_streams)} partitions; from the observer "
        f"{len(record.observer_stream)} rows, {len(record.observer_blocks)} blocks "
        f"and {len(record.observer_statuses)} statuses"
    )


def has_mode(record: SchemeRecord, row: Row, mode: str) -> bool:
    return row.key in record.orders and record.orders[row.key].mode == mode


def check_queues(record: SchemeRecord) -> Iterator[str]:
    """No queued payment passes an urgent or earlier one, and none waits although it is funded."""

    def get_rank(first: Row) -> tuple[bool, tuple[int, int]]:
        return (not record.orders[first.key].is_urgent, first.cursor)

    first_rows = record.index_first_rows()
    queues: defaultdict[tuple[int, str], dict[PaymentKey, Row]] = defaultdict(dict)
    for rows, booked, reserved in replay_blocks(record):
        queued_rows = [row for row in rows if row.is_payment and has_mode(record, row, "queued")]
        for row in queued_rows:
            if row.outcome == "queued":
                queues[row.key[0], row.currency][row.key] = row
            else:
                queues[row.key[0], row.currency].pop(row.key, None)
        for row in (row for row in queued_rows if row.outcome == "settled"):
            for other in queues[row.key[0], row.currency].values():
                if other.cursor < row.cursor and get_rank(other) < get_rank(first_rows[row.key]):
                    yield f"{row} has passed {other}"
        for account, queue in queues.items():
            # The controls of these members can hold a funded payment back.
            if queue and account[0] not in (ACCEPTING_MEMBER, LIMITED_MEMBER):
                head = min(queue.values(), key=get_rank)
                if head.amount <= booked[account] - reserved[account]:
                    yield f"{head} is funded and waits after {rows[-1]}"


def check_flags(record: SchemeRecord) -> Iterator[str]:
    """A freeze and a sign-off hold from their entries on, and only administrators unfreeze."""
    flags = {"freeze": False, "sign_off": False}
    for row in record.rows:
        if row.control and row.outcome == "recorded":
            name, is_set = row.control
            is_unfreeze = name == "freeze" and flags[name] and not is_set
            if is_unfreeze and row.key[1] not in record.approved_ids:
                yield f"no administrator has approved {row}"
            flags[name] = is_set
        is_frozen = flags["freeze"] and row.key[0] == ACCEPTING_MEMBER
        is_signed_off = flags["sign_off"] and row.creditor == ACCEPTING_MEMBER
        is_new_debit = row.is_payment and row.amount > 0 and not row.first_cursor
        is_dequeued = row.first_cursor is not None and has_mode(record, row, "queued")
        is_accepted = row.outcome in ("settled", *OPEN_OUTCOMES)
        if is_frozen and is_accepted and (is_new_debit or is_dequeued):
            yield f"{row} has a frozen debtor"
        if is_signed_off and row.outcome == "reserved" and not has_mode(record, row, "link"):
            yield f"{row} has a creditor that has signed off"
        if not {"debtor_frozen": is_frozen, "creditor_signed_off": is_signed_off}.get(
            row.outcome, True
        ):
            yield f"{row} has no cause"


def check_directory(record: SchemeRecord) -> Iterator[str]:
    """An indirect payment keeps its limit, pays its bank's member, and stays ACSC after a move."""
    last_rows = record.index_last_rows()
    for key, order in record.indirect_orders.items():
        if (row := last_rows.get(key)) and row.outcome == "settled":
            is_valid = row.amount == order.amount <= INDIRECT_LIMIT
            if not is_valid or row.creditor not in SETTLING_MEMBERS:
                yield f"{row} contradicts {order} or the directory"
    settled_keys = set()
    # One thread sends these requests, so their reports are in order.
    for report in record.indirect_reports:
        row = last_rows.get(report.key)
        if report.outcome == "settled":
            settled_keys.add(report.key)
            if row is None or (row.outcome, row.cursor) != (report.outcome, report.cursor):
                yield f"{report} contradicts {row}"
        elif report.key in settled_keys:
            yield f"{report} follows ACSC"


def check_business_dates(record: SchemeRecord) -> Iterator[str]:
    """An entry's date follows from its time and the cut-over, and selects its day's statement."""
    day_end = datetime.fromtimestamp(record.day_end_ms / 1000, UTC)
    first_date = (day_end - timedelta(seconds=1)).date()
    for row in record.rows:
        if row.is_payment and row.cursor[0] > record.cutover_height:
            is_first_day = row.time_ms < record.day_end_ms
            if row.business_date != (first_date + timedelta(days=not is_first_day)).isoformat():
                yield f"{row} contradicts the cut-over at {day_end}"
            if any((row.cursor[0] in x.heights) != is_first_day for x in record.statements):
                yield f"{row} is on the wrong side of the first day's statement"


def list_partition_rows(record: SchemeRecord, stream: PartitionStream) -> list[Row]:
    index, count = stream.partition
    return [
        row
        for row in list_stream_rows(record, stream.member, is_complete=True)
        if int(row.key[1][-2:], 16) % PARTITION_BUCKET_COUNT % count == index
        and stream.start <= row.cursor
        and (stream.end is None or row.cursor < stream.end)
    ]


def check_partitions(record: SchemeRecord) -> Iterator[str]:
    """A partition has exactly its share of a stream, across connectors and a split."""
    for stream in record.partition_streams:
        actual = [row for row in stream.rows if row.is_payment]
        if actual != (expected := list_partition_rows(record, stream)):
            difference = set(actual) ^ set(expected) or "its order"
            yield f"partition {stream.partition} of member {stream.member} differs in {difference}"


def round_times(rows: list[Row]) -> list[Row]:
    """The command line prints a block's time in whole seconds."""
    return [replace(row, time_ms=row.time_ms // 1000 * 1000) for row in rows]


def list_observed_rows(record: SchemeRecord) -> list[Row]:
    return round_times([row for row in record.rows if row.is_payment])


def check_observer_reads(record: SchemeRecord) -> Iterator[str]:
    """The observer's blocks and its stream of all members are the ledger's, across its faults."""
    actual = round_times([row for row in record.observer_stream if row.is_payment])
    if actual != (expected := list_observed_rows(record)):
        yield f"the stream differs in {set(actual) ^ set(expected) or 'its order'}"
    blocks: defaultdict[int, list[Row]] = defaultdict(list)
    for row in round_times(record.rows):
        blocks[row.cursor[0]].append(row)
    for height, rows in record.observer_blocks:
        if round_times(rows) != blocks[height]:
            yield f"block {height} differs in {set(round_times(rows)) ^ set(blocks[height])}"


def check_observer_statuses(record: SchemeRecord) -> Iterator[str]:
    """The observer has each block that is older than its staleness, and accuses no validator."""
    receipts = [(x.finished_s, x.cursor[0]) for x in record.reports if x.pid and x.cursor]
    receipts.sort(reverse=True)
    known_height = 0
    for status in sorted(record.observer_statuses, key=lambda item: item.polled_s):
        while receipts and receipts[-1][0] + CERTIFICATE_LAG_S < status.polled_s:
            known_height = max(known_height, receipts.pop()[1])
        if status.height < known_height or status.faulty_validators:
            yield f"{status} follows a receipt of height {known_height}, or accuses a validator"


CHECKS = [
    check_queues,
    check_flags,
    check_directory,
    check_business_dates,
    check_partitions,
    check_observer_reads,
    check_observer_statuses,
]
