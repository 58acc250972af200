"""Checks a `SchemeRecord` against docs/concepts/payments.md. Each check yields its violations."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import groupby

from ledger_model import OPERATOR
from scheme_load import encode_payload
from scheme_record import (
    ACCEPTING_MEMBER,
    BALANCE_FLOOR,
    BILATERAL_CREDITOR,
    BILATERAL_LIMIT,
    CURRENCY,
    LIMITED_MEMBER,
    OPEN_OUTCOMES,
    OUTFLOW_LIMIT,
    PAYMENT_LIMIT,
    UNPAID,
    WINDOW_MS,
    PaymentKey,
    Row,
    SchemeRecord,
)

Amounts = Counter[tuple[int, str]]


def summarize_record(record: SchemeRecord) -> str:
    first_rows = record.index_first_rows()
    counts = Counter(
        f"{first_rows[key].outcome}>{row.outcome}" if row.first_cursor else row.outcome
        for key, row in record.index_last_rows().items()
    )
    outcomes = ", ".join(f"{count} {name}" for name, count in counts.most_common())
    return f"{len(record.reports)} reports of {outcomes}"


def list_settled_rows(record: SchemeRecord) -> list[Row]:
    return [row for row in record.rows if row.outcome == "settled"]


def list_stream_rows(record: SchemeRecord, member: int, is_complete: bool) -> list[Row]:
    rows = [row for row in record.rows if row.is_payment and member in (row.key[0], row.creditor)]
    return [row for row in rows if is_complete or row.outcome == "settled"]


def replay_blocks(record: SchemeRecord) -> Iterator[tuple[list[Row], Amounts, Amounts]]:
    """Yields the rows of each block, with the booked and the reserved amounts after it."""
    booked: Amounts = Counter()
    reserved: Amounts = Counter()
    reservation_keys = set()
    for _, group in groupby(record.rows, lambda row: row.cursor[0]):
        for row in (rows := list(group)):
            for member, amount in row.list_postings():
                booked[member, row.currency] += amount
            if row.outcome == "reserved":
                reservation_keys.add(row.key)
                reserved[row.key[0], row.currency] += max(row.amount, 0)
            elif row.first_cursor and row.key in reservation_keys:
                reserved[row.key[0], row.currency] -= max(row.amount, 0)
        yield rows, booked, reserved


def check_final_entries(record: SchemeRecord) -> Iterator[str]:
    """An open payment gets exactly one final entry, with its terms, and any other gets none."""
    rows_by_key: defaultdict[PaymentKey, list[Row]] = defaultdict(list)
    for row in record.rows:
        rows_by_key[row.key] += [row] if row.is_payment else []
    for first, *others in filter(None, rows_by_key.values()):
        expected = [(first.cursor, first.terms, True)] if first.outcome in OPEN_OUTCOMES else []
        actual = [(x.first_cursor, x.terms, x.outcome not in OPEN_OUTCOMES) for x in others]
        if actual != expected or first.first_cursor:
            yield f"{first} is followed by {others}"


def check_reports(record: SchemeRecord) -> Iterator[str]:
    """Both banks are told the ledger's outcome, in every interface."""
    first_rows, last_rows = record.index_first_rows(), record.index_last_rows()
    for report in record.reports:
        row = (first_rows if report.outcome in OPEN_OUTCOMES else last_rows).get(report.key)
        if report.outcome == UNPAID:
            is_valid = row is not None and row.outcome != "settled"
        else:
            is_valid = row is not None and (row.outcome, row.cursor) == (
                report.outcome,
                report.cursor,
            )
        if not is_valid:
            yield f"{report} contradicts {row}"


def check_reports_never_reopen(record: SchemeRecord) -> Iterator[str]:
    """A connector that has reported a final outcome never reports that payment as open."""
    final_times_s: dict[tuple[int | None, PaymentKey], float] = {}
    for report in record.reports:
        if report.pid and report.outcome not in OPEN_OUTCOMES:
            final_times_s.setdefault((report.pid, report.key), report.finished_s)
    for report in record.reports:
        final_time_s = final_times_s.get((report.pid, report.key), report.started_s)
        if report.outcome in OPEN_OUTCOMES and final_time_s < report.started_s:
            yield f"{report} follows a final outcome at {final_time_s}"


def check_payments_are_ordered(record: SchemeRecord) -> Iterator[str]:
    """Only an order or a return pays, a `TxId` pays once, and no return exceeds what was paid."""
    paid_amounts: Counter[PaymentKey] = Counter()
    transaction_ids = set()
    for row in list_settled_rows(record):
        if row.key in record.indirect_orders:
            continue
        if order := record.orders.get(row.key):
            paid_amounts[row.key] += row.amount
            if row.terms != (order.key, order.creditor, order.currency, order.amount):
                yield f"{row} differs from {order}"
            if order.transaction_id and order.transaction_id in transaction_ids:
                yield f"{row} pays {order.transaction_id} again"
            transaction_ids.add(order.transaction_id)
        elif original_key := record.returns.get((row.key[0], row.amount)):
            paid_amounts[original_key] -= row.amount
            if paid_amounts[original_key] < 0 or row.creditor != original_key[0]:
                yield f"{row} returns more than {original_key} has paid"
        elif row.key[0] != OPERATOR:
            yield f"{row} was not ordered"


def check_decisions(record: SchemeRecord) -> Iterator[str]:
    """An open payment ends as a party has decided or at its deadline, and never settles late."""
    first_rows = record.index_first_rows()
    for key, row in record.index_last_rows().items():
        first, order = first_rows[key], record.orders.get(key)
        is_linked = order is not None and order.mode == "link"
        needs_answer = first.outcome == "reserved" or row.creditor == ACCEPTING_MEMBER
        needs_decision = row.outcome in ("rejected", "cancelled") or (
            row.outcome == "settled" and needs_answer and not is_linked and key[0] != OPERATOR
        )
        if needs_decision and (key, row.outcome) not in record.decisions:
            yield f"nobody has decided {row}"
        if first.deadline_ms is not None:
            is_late = row.time_ms > first.deadline_ms
            is_early = row.first_cursor is not None and not is_late and not is_linked
            if (row.outcome == "settled" and is_late) or (row.outcome == "expired" and is_early):
                yield f"{row} contradicts the deadline of {first}"


def check_balances(record: SchemeRecord) -> Iterator[str]:
    """An account is the sum of its entries, and its available balance is never negative."""
    reads = sorted(record.account_reads, key=lambda read: -read.height)
    previous: tuple[Amounts, Amounts] = (Counter(), Counter())
    for rows, booked, reserved in replay_blocks(record):
        while reads and reads[-1].height < rows[0].cursor[0]:
            account = ((read := reads.pop()).member, read.currency)
            if (read.booked, read.reserved) != (expected := tuple(x[account] for x in previous)):
                yield f"{read} differs from {expected}"
        for account in booked | reserved:
            if booked[account] < reserved[account]:
                yield f"{account} has a negative available balance after {rows[-1]}"
        yield from (f"{account} is negative after {rows[-1]}" for account in -booked)
        previous = (booked.copy(), reserved.copy())


def check_links(record: SchemeRecord) -> Iterator[str]:
    """All legs of a link settle in one block, or none does."""
    heights = {row.key: row.cursor[0] for row in list_settled_rows(record)}
    for keys in record.links:
        if len(leg_heights := {heights.get(key) for key in keys}) > 1:
            yield f"the legs {keys} have settled at the heights {leg_heights}"


def check_limits(record: SchemeRecord) -> Iterator[str]:
    """No kind of payment passes a limit, and the client key loosens none."""
    rows = [
        row
        for row in list_settled_rows(record)
        if row.currency == CURRENCY and OPERATOR not in (row.key[0], row.creditor)
    ]
    for row in rows:
        if row.key[0] == LIMITED_MEMBER and row.amount > PAYMENT_LIMIT:
            yield f"{row} is above the payment limit"
    for limit, parties in (
        (OUTFLOW_LIMIT, {LIMITED_MEMBER}),
        (BILATERAL_LIMIT, {LIMITED_MEMBER, BILATERAL_CREDITOR}),
    ):
        outflows: Counter[int] = Counter()
        for row in rows:
            if parties <= {row.key[0], row.creditor}:
                outflows[row.time_ms] -= dict(row.list_postings())[LIMITED_MEMBER]
        times_ms = list(outflows)
        for index, start_ms in enumerate(times_ms):
            total = 0
            for time_ms in (x for x in times_ms[index:] if x - start_ms <= WINDOW_MS):
                if (total := total + outflows[time_ms]) > limit:
                    yield f"{parties} have an outflow of {total} from {start_ms} to {time_ms}"
    yield from list_floor_violations(record)
    yield from (f"a loosening got status {x}" for x in record.loosening_statuses if x != 422)


def list_floor_violations(record: SchemeRecord) -> Iterator[str]:
    """Only a request for defunding may lower the available balance below the floor."""
    account, previous = (LIMITED_MEMBER, CURRENCY), 0
    for rows, booked, reserved in replay_blocks(record):
        available = booked[account] - reserved[account]
        is_defunding = any((row.key[0], row.creditor) == (account[0], OPERATOR) for row in rows)
        if available < min(previous, BALANCE_FLOOR) and not is_defunding:
            yield f"the available balance is {available} after {rows[-1]}"
        previous = available


def check_streams(record: SchemeRecord) -> Iterator[str]:
    """A stream has each of its bank's entries once, in order and with the payload."""
    for key, rows in record.streams.items():
        actual, expected = [row for row in rows if row.is_payment], list_stream_rows(record, *key)
        if actual != expected:
            yield f"the stream {key} differs in {set(actual) ^ set(expected) or 'its order'}"
    for payment_key, payload in record.payloads:
        if (order := record.orders.get(payment_key)) and payload != encode_payload(order):
            yield f"{order} has arrived with the payload {payload!r}"


def check_statements(record: SchemeRecord) -> Iterator[str]:
    """A day's statement has each of its settled entries, and the certified totals match them."""
    for statement in record.statements:
        rows = list_stream_rows(record, statement.member, is_complete=False)
        rows = [row for row in rows if row.cursor[0] in statement.heights]
        if statement.cursors != [row.cursor for row in rows]:
            yield f"the statement of member {statement.member} differs from the ledger"
        for currency, totals in statement.totals.items():
            amounts = [
                amount
                for row in rows
                for member, amount in row.list_postings()
                if row.currency == currency and statement.member in (member, OPERATOR)
            ]
            credits, debits = [x for x in amounts if x > 0], [-x for x in amounts if x < 0]
            if totals != (expected := (len(credits), sum(credits), len(debits), sum(debits))):
                yield f"member {statement.member} has {totals} in {currency}, not {expected}"


def check_receipts(record: SchemeRecord) -> Iterator[str]:
    """The receipt of a final entry verifies, and that of an open payment never does."""
    yield from (str(x) for x in record.verdicts if x.is_final == (x.outcome in OPEN_OUTCOMES))


def check_audits(record: SchemeRecord) -> Iterator[str]:
    """`pelham audit` accepts each validator's data directory."""
    yield from record.errors


CHECKS = [
    check_final_entries,
    check_reports,
    check_reports_never_reopen,
    check_payments_are_ordered,
    check_decisions,
    check_balances,
    check_links,
    check_limits,
    check_streams,
    check_statements,
    check_receipts,
    check_audits,
]
