"""Altered records, each of which one of `scheme_checks.py` must report."""

from collections.abc import Callable, Iterator
from dataclasses import replace

import scheme_checks as checks
from ledger_model import OPERATOR
from scheme_record import (
    BALANCE_FLOOR,
    BILATERAL_CREDITOR,
    BILATERAL_LIMIT,
    CURRENCY,
    LIMITED_MEMBER,
    OUTFLOW_LIMIT,
    PAYMENT_LIMIT,
    UNPAID,
    Order,
    Report,
    Row,
    SchemeRecord,
    Verdict,
)

Mutation = tuple[Callable[[SchemeRecord], Iterator[str]], str, SchemeRecord]


def list_mutations(record: SchemeRecord) -> list[Mutation]:
    """Alters only payments that every run makes, or appends a block."""
    first_rows, last_rows = record.index_first_rows(), record.index_last_rows()
    order = next(x for x in record.orders.values() if x.transaction_id == "LONG-1")
    first, final, last = first_rows[order.key], last_rows[order.key], record.rows[-1]
    rejected = next(row for row in last_rows.values() if row.outcome == "rejected")
    leg = next(
        last_rows[x.key] for x in record.orders.values() if (x.mode, x.currency) == ("link", "GBP")
    )

    def replace_row(old: Row, *new: Row) -> SchemeRecord:
        index = record.rows.index(old)
        return replace(record, rows=[*record.rows[:index], *new, *record.rows[index + 1 :]])

    def append_payments(debtor: int, creditor: int, *amounts: int) -> SchemeRecord:
        """Appends a block that is in no window of an earlier one."""
        row = replace(final, key=(debtor, "new"), creditor=creditor, currency=CURRENCY)
        cursor, time_ms = (last.cursor[0] + 2, 0), last.time_ms + 3_600_000
        row = replace(row, cursor=cursor, time_ms=time_ms, first_cursor=None)
        return replace(record, rows=record.rows + [replace(row, amount=x) for x in amounts])

    def add_reports(*reports: Report) -> SchemeRecord:
        return replace(record, reports=[*record.reports, *reports])

    def replace_stream(rows: list[Row]) -> SchemeRecord:
        return replace(record, streams={(order.creditor, False): rows})

    copy = Order(order.debtor, "new", order.creditor, CURRENCY, 1, transaction_id="LONG-1")
    duplicate = replace(append_payments(0, 1, 1), orders=record.orders | {copy.key: copy})
    excess_return = append_payments(1, 0, order.amount + 1)
    excess_return.returns = record.returns | {(1, order.amount + 1): order.key}
    stream, statement = record.streams[order.creditor, False], record.statements[0]
    read = min(record.account_reads, key=lambda item: item.height)
    settled = Report(order.key, "mutation", "settled", final.cursor, 1, 1, 2)
    reopened = Report(order.key, "mutation", "reserved", first.cursor, 1, 3, 4)
    outflows = [PAYMENT_LIMIT] * (OUTFLOW_LIMIT // PAYMENT_LIMIT + 1)
    return [
        (checks.check_final_entries, "no final entry", replace_row(final)),
        (checks.check_final_entries, "two final entries", replace_row(final, final, final)),
        (
            checks.check_final_entries,
            "another amount",
            replace_row(final, replace(final, amount=0)),
        ),
        (checks.check_reports, "RJCT if paid", add_reports(replace(settled, outcome=UNPAID))),
        (checks.check_reports, "ACSC if rejected", add_reports(replace(settled, key=rejected.key))),
        (checks.check_reports_never_reopen, "open again", add_reports(settled, reopened)),
        (checks.check_payments_are_ordered, "no order", append_payments(0, 1, 10**9)),
        (checks.check_payments_are_ordered, "a duplicate", duplicate),
        (checks.check_payments_are_ordered, "an excess return", excess_return),
        (checks.check_decisions, "no answer", replace(record, decisions=set())),
        (checks.check_decisions, "late", replace_row(first, replace(first, deadline_ms=0))),
        (checks.check_decisions, "early", replace_row(final, replace(final, outcome="expired"))),
        (checks.check_balances, "an overdraft", append_payments(0, 1, 10**12)),
        (
            checks.check_balances,
            "too much reserved",
            replace_row(first, replace(first, amount=10**15)),
        ),
        (
            checks.check_balances,
            "new money",
            replace(record, account_reads=[replace(read, booked=read.booked + 1)]),
        ),
        (checks.check_links, "a partial link", replace_row(leg, replace(leg, outcome="expired"))),
        (
            checks.check_limits,
            "payment",
            fund_limited_member(append_payments(LIMITED_MEMBER, 1, PAYMENT_LIMIT + 1)),
        ),
        (
            checks.check_limits,
            "outflow",
            fund_limited_member(append_payments(LIMITED_MEMBER, 1, *outflows)),
        ),
        (
            checks.check_limits,
            "bilateral",
            fund_limited_member(
                append_payments(
                    LIMITED_MEMBER,
                    BILATERAL_CREDITOR,
                    PAYMENT_LIMIT,
                    BILATERAL_LIMIT - PAYMENT_LIMIT + 1,
                )
            ),
        ),
        (
            checks.check_limits,
            "floor",
            replace_row(
                first,
                replace(
                    first,
                    key=(LIMITED_MEMBER, "new"),
                    currency=CURRENCY,
                    amount=10**6 * BALANCE_FLOOR,
                ),
            ),
        ),
        (checks.check_limits, "a loosening", replace(record, loosening_statuses=[200])),
        (checks.check_streams, "a gap", replace_stream([row for row in stream if row != final])),
        (checks.check_streams, "an open payment", replace_stream([*stream, first])),
        (checks.check_streams, "a payload", replace(record, payloads=[(order.key, b"")])),
        (
            checks.check_statements,
            "a row",
            replace(
                record, statements=[replace(statement, cursors=[*statement.cursors, first.cursor])]
            ),
        ),
        (
            checks.check_statements,
            "totals",
            replace(record, statements=[replace(statement, totals={CURRENCY: (-1, 0, 0, 0)})]),
        ),
        (
            checks.check_receipts,
            "a reservation",
            replace(record, verdicts=[Verdict("mutation", "reserved", True)]),
        ),
        (checks.check_audits, "a failure", replace(record, errors=["mutation"])),
    ]


def fund_limited_member(record: SchemeRecord) -> SchemeRecord:
    """Adds a first entry after which no other one reaches the floor."""
    row = replace(record.rows[0], key=(OPERATOR, "new"), creditor=LIMITED_MEMBER, outcome="settled")
    return replace(record, rows=[replace(row, currency=CURRENCY, amount=10**9), *record.rows])
