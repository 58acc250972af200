"""The claims about a run of messages. A check yields the violations of its docstring's claim."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from blake3 import blake3

from ledger_model import OPERATOR
from message_sender import OVERDRAFT_AMOUNT, RETURN_COUNT
from messages import CREATION_TIMES, PENDING, Answer, Payment, Status
from record import Block, Entry, Record


@dataclass(frozen=True)
class MessageRecord:
    """`reads` has the final ledger, the streams and their payloads."""

    reads: Record
    answers: list[Answer]

    def group_answers(self) -> dict[Payment, list[Answer]]:
        groups = defaultdict(list)
        for answer in self.answers:
            groups[answer.payment].append(answer)
        return groups

    def collect_final_statuses(self) -> dict[Payment, Status]:
        return {item.payment: item.status for item in self.answers if item.status != PENDING}

    def list_settled_entries(self) -> list[Entry]:
        entries = self.reads.list_entries()
        settled = [entry for entry in entries if entry.outcome == "settled"]
        return [entry for entry in settled if entry.instruction.debtor != OPERATOR]


Check = Callable[[MessageRecord], Iterator[str]]


def check_final_answers(record: MessageRecord) -> Iterator[str]:
    """No final answer ever changes, in any interface."""
    for answers in record.group_answers().values():
        if len({answer.status for answer in answers} - {PENDING}) != 1:
            yield f"the answers do not have one final status: {answers}"


def check_new_payments(record: MessageRecord) -> Iterator[str]:
    """At most one answer calls a payment new. One does, unless a submission got no outcome."""
    for answers in record.group_answers().values():
        statuses = [item.status for item in answers if item.interface != "status request"]
        new_count = sum(answer.is_new for answer in answers)
        if new_count > 1 or (new_count == 0 and all(status.cursor for status in statuses)):
            yield f"{new_count} answers call the payment new: {answers}"


def check_settlements(record: MessageRecord) -> Iterator[str]:
    """Money moves once for each ACSC, at the reported location, and at no other time."""
    expected = {
        (status.cursor, item.debtor, item.creditor, item.currency, item.amount)
        for item, status in record.collect_final_statuses().items()
        if status.cursor
    }
    instructions = [(entry.cursor, entry.instruction) for entry in record.list_settled_entries()]
    actual = {
        (cursor, item.debtor, item.creditor, item.currency, item.amount)
        for cursor, item in instructions
    }
    yield from (f"the ledger lacks {values}" for values in expected - actual)
    yield from (f"no answer reports {values}" for values in actual - expected)


def check_rejections(record: MessageRecord) -> Iterator[str]:
    """Only overdrafts, and the one return that would exceed its original, are rejected."""
    return_codes = defaultdict(list)
    for payment, status in record.collect_final_statuses().items():
        if payment.original:
            return_codes[payment.original].append(status.code)
        elif status.code != ("AM04" if payment.amount > OVERDRAFT_AMOUNT else "ACSC"):
            yield f"{payment} got {status}"
    for original, codes in return_codes.items():
        if Counter(codes) != {"ACSC": RETURN_COUNT - 1, "AM09": 1}:
            yield f"the returns of {original} got {codes}"


def check_streams(record: MessageRecord) -> Iterator[str]:
    """A stream has each of its member's transfers and closes exactly once and in order."""
    for stream in record.reads.streams:
        if stream.entries != record.reads.list_member_entries(stream.member):
            yield f"{stream.name} of member {stream.member} differs from the ledger"


def check_payloads(record: MessageRecord) -> Iterator[str]:
    """Every stream delivers the bytes of a message that was sent, across key rotations."""
    payments = {item.amount: item for item in record.collect_final_statuses()}
    entries = record.reads.index_entries()
    for read in record.reads.payload_reads:
        instruction = entries[read.key].instruction
        if OPERATOR not in (instruction.debtor, instruction.creditor):
            messages = map(payments[instruction.amount].encode_message, CREATION_TIMES)
            if read.payload_hash not in {blake3(message).hexdigest() for message in messages}:
                yield f"{read} is no message of {instruction}"


def list_mutations(record: MessageRecord) -> list[tuple[Check, str, MessageRecord]]:
    def add_answer(answer: Answer) -> MessageRecord:
        return replace(record, answers=[*record.answers, answer])

    def replace_reads(reads: Record) -> MessageRecord:
        return replace(record, reads=reads)

    reads, entry = record.reads, record.list_settled_entries()[-1]
    new = next(item for item in record.answers if item.is_new and not item.payment.original)
    excess = next(item for item in record.answers if item.status.code == "AM09")
    rejected = add_answer(replace(new, status=Status("CNOR"), is_new=False))
    moved = add_answer(replace(new, status=Status("ACSC", (0, 0)), is_new=False))
    copy = Block({}, [replace(entry, position=entry.position + 1)])
    stream = replace(reads.streams[0], entries=reads.streams[0].entries[:-1])
    payload = next(item for item in reads.payload_reads if item.key == entry.instruction.key)
    wrong_payload = replace(payload, payload_hash=blake3(b"").hexdigest())
    return [
        (check_final_answers, "rejection of a settled payment", rejected),
        (check_final_answers, "second location", moved),
        (check_new_payments, "unmarked repeat", add_answer(new)),
        (check_new_payments, "false repeat", replace(record, answers=[replace(new, is_new=False)])),
        (check_settlements, "wrong location", moved),
        (
            check_settlements,
            "second payment",
            replace_reads(replace(reads, blocks=[*reads.blocks, copy])),
        ),
        (check_rejections, "false rejection", rejected),
        (check_rejections, "excess return", add_answer(replace(excess, status=new.status))),
        (check_streams, "gap", replace_reads(replace(reads, streams=[stream]))),
        (
            check_payloads,
            "missing payload",
            replace_reads(replace(reads, payload_reads=[wrong_payload])),
        ),
    ]


def summarize_record(record: MessageRecord) -> str:
    statuses = record.collect_final_statuses()
    return (
        f"{len(statuses)} payments, of which {sum(bool(item.original) for item in statuses)} are "
        f"returns, answers {dict(Counter(item.status.code for item in record.answers))}, "
        f"{len(record.reads.payload_reads)} payload reads"
    )


CHECKS: list[Check] = [
    check_final_answers,
    check_new_payments,
    check_settlements,
    check_rejections,
    check_streams,
    check_payloads,
]
