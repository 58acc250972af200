"""Altered records, each of which one of `operations_checks.py` must report."""

from dataclasses import replace

import operations_checks as checks
from scheme_mutations import Mutation
from scheme_record import (
    ACCEPTING_MEMBER,
    INDIRECT_LIMIT,
    UNPAID,
    Order,
    Row,
    SchemeRecord,
)


def list_mutations(record: SchemeRecord) -> list[Mutation]:
    last_rows, last = record.index_last_rows(), record.rows[-1]
    template = replace(last, key=(0, "new"), creditor=1, currency="EUR", amount=1, is_payment=True)
    template = replace(template, outcome="settled", first_cursor=None, control=None)

    def append_rows(*rows: Row, orders: tuple[Order, ...] = ()) -> SchemeRecord:
        block = [replace(x, cursor=(last.cursor[0] + 1, index)) for index, x in enumerate(rows)]
        all_orders = record.orders | {order.key: order for order in orders}
        return replace(record, rows=record.rows + block, orders=all_orders)

    def replace_row(old: Row, new: Row) -> SchemeRecord:
        return replace(record, rows=[new if row is old else row for row in record.rows])

    def set_flag(name: str, is_set: bool) -> Row:
        return replace(template, outcome="recorded", is_payment=False, control=(name, is_set))

    waiting = Order(0, "waiting", 1, "EUR", 10**15, "queued", is_urgent=True)
    passing = Order(0, "new", 1, "EUR", 1, "queued")
    queued = replace(template, key=waiting.key, amount=waiting.amount, outcome="queued")
    debit = replace(template, key=(ACCEPTING_MEMBER, "new"))
    reservation = replace(template, creditor=ACCEPTING_MEMBER, outcome="reserved")
    report = next(item for item in record.indirect_reports if item.outcome == "settled")
    indirect = last_rows[report.key]
    excess_order = replace(record.indirect_orders[report.key], amount=INDIRECT_LIMIT + 1)
    excess = replace_row(indirect, replace(indirect, amount=excess_order.amount))
    excess.indirect_orders = {report.key: excess_order}
    statement = replace(record.statements[0], heights=range(last.cursor[0] + 1))
    even, odd = [item for item in record.partition_streams if item.member == 0][:2]
    split = next(item for item in record.partition_streams if item.partition == (3, 4))
    height, block = record.observer_blocks[-1]
    status = record.observer_statuses[-1]
    return [
        (checks.check_queues, "passing", append_rows(queued, template, orders=(waiting, passing))),
        (
            checks.check_queues,
            "a funded head",
            append_rows(replace(queued, amount=1), orders=(waiting,)),
        ),
        (checks.check_flags, "a frozen debtor", append_rows(set_flag("freeze", True), debit)),
        (
            checks.check_flags,
            "no approval",
            append_rows(set_flag("freeze", True), set_flag("freeze", False)),
        ),
        (checks.check_flags, "signed off", append_rows(set_flag("sign_off", True), reservation)),
        (checks.check_flags, "no cause", append_rows(replace(template, outcome="debtor_frozen"))),
        (checks.check_directory, "above the limit", excess),
        (
            checks.check_directory,
            "another member",
            replace_row(indirect, replace(indirect, creditor=ACCEPTING_MEMBER)),
        ),
        (
            checks.check_directory,
            "RJCT after ACSC",
            replace(record, indirect_reports=[report, replace(report, outcome=UNPAID)]),
        ),
        (
            checks.check_directory,
            "ACSC without an entry",
            replace(record, indirect_reports=[replace(report, key=template.key)]),
        ),
        (checks.check_business_dates, "a date", append_rows(replace(template, business_date=None))),
        (checks.check_business_dates, "a long day", replace(record, statements=[statement])),
        (
            checks.check_partitions,
            "another partition's row",
            replace(record, partition_streams=[replace(even, rows=[*even.rows, odd.rows[-1]])]),
        ),
        (
            checks.check_partitions,
            "a gap after the split",
            replace(record, partition_streams=[replace(split, rows=split.rows[1:])]),
        ),
        (
            checks.check_observer_reads,
            "a repeated row",
            replace(record, observer_stream=[*record.observer_stream, indirect]),
        ),
        (
            checks.check_observer_reads,
            "a short block",
            replace(record, observer_blocks=[(height, block[1:])]),
        ),
        (
            checks.check_observer_statuses,
            "an old height",
            replace(record, observer_statuses=[replace(status, height=0)]),
        ),
        (
            checks.check_observer_statuses,
            "an accusation",
            replace(record, observer_statuses=[replace(status, faulty_validators=[0])]),
        ),
    ]
