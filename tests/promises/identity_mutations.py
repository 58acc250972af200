"""Changes to a valid identity record, each of which a given check must report."""

from collections.abc import Iterator
from dataclasses import replace

import identity_checks as checks
from identity_checks import Check, IdentityRecord
from identity_requests import ABSENT, CURRENCY, PENDING, RETURN, Answer, Reply, Request, derive_id
from ledger_model import NO_CURRENCY, OPERATOR, Instruction
from record import Block, Entry

Mutation = tuple[Check, str, IdentityRecord]


def add_answers(record: IdentityRecord, *answers: Answer) -> IdentityRecord:
    return replace(record, answers=[*record.answers, *answers])


def add_entry(record: IdentityRecord, entry: Entry, payload: bytes = b"") -> IdentityRecord:
    """An entry under a used id replaces the earlier one in `entries`."""
    reads, key = record.reads, entry.instruction.key
    reads = replace(
        reads,
        blocks=[*reads.blocks, Block(reads.blocks[-1].header, [entry])],
        contended_keys=reads.contended_keys | {key},
        payloads={key: payload} | reads.payloads,
    )
    return replace(record, reads=reads)


def add_payment(
    record: IdentityRecord, request: Request, outcome: str = "settled", time_ms: int = 0
) -> IdentityRecord:
    """Appends `request` and its entry, without keys."""
    transfer_id, cursor = derive_id(request.id_reference), (len(record.reads.blocks) + 1, 0)
    item = Instruction(
        request.debtor, transfer_id, request.creditor, CURRENCY, request.amount, 0, ""
    )
    reply = Reply("ACSC", cursor, transfer_id=transfer_id)
    answer = Answer(request, "pay", "connector", "load", None, time_ms, time_ms, reply)
    payload = f"{request.message_type}{request.encode_transaction()}".encode()
    return add_answers(add_entry(record, Entry(item, outcome, *cursor), payload), answer)


def find_first_payment(record: IdentityRecord) -> Answer:
    """Returns the answer to member 0's first message, which has a `UETR` as id and a `TxId`."""
    return next(item for item in record.answers if item.reply.code == "ACSC")


def mutate_answers(record: IdentityRecord) -> Iterator[Mutation]:
    first = find_first_payment(record)
    settled, request = replace(first.reply, is_new=False), first.request
    original = Reply("ACSC", settled.cursor)

    def add_reply(reply: Reply, request: Request = request, **changes: str) -> IdentityRecord:
        answer = replace(first, request=request, reply=reply, action=changes.get("action", "pay"))
        later = replace(answer, started_ms=first.finished_ms + 1)
        return add_answers(record, replace(later, phase=changes.get("phase", "load")))

    other_id = replace(settled, transfer_id=derive_id("other"))
    yield checks.check_transfer_ids, "id of another element", add_reply(other_id)
    returned = next(x for x in record.answers if x.request.return_id and x.reply.transfer_id)
    renamed = replace(returned, request=replace(returned.request, return_id="OTHER"), action="pay")
    yield checks.check_transfer_ids, "two RtrIds with one id", add_answers(record, renamed)

    regenerated = replace(request, uetr=derive_id("other"))
    for name, mutated in [
        ("false AB03", add_reply(Reply("AB03"), action="resolve")),
        ("second location", add_reply(Reply("ACSC", (0, 0)))),
        ("false AM05", add_reply(Reply("AM05", original=original))),
        ("missed AM05", add_reply(settled, replace(request, text="other"))),
        ("other TxId", add_reply(settled, replace(request, transaction_id="T-2"))),
        ("AM05 without its original", add_reply(Reply("AM05"), replace(request, amount=2))),
        ("AM05 without a close", add_reply(Reply("AM05", original=original), regenerated)),
        ("lasting PDNG", add_reply(PENDING, phase="final")),
    ]:
        yield checks.check_answers, name, mutated

    postdated, refused = replace(regenerated, is_postdated=True), Reply("DT01")
    for name, mutated in [
        ("payment without a registration", add_reply(settled, phase="unregistered")),
        ("false reason", add_reply(refused, regenerated)),
        ("resolution that closes nothing", add_reply(refused, postdated, action="resolve")),
        ("refusal of a used id", add_reply(refused, replace(request, is_postdated=True))),
        ("omitted ORIGINAL-ACSC", add_reply(refused, postdated, phase="final")),
        ("false ORIGINAL-ACSC", add_reply(replace(refused, original=PENDING), postdated)),
    ]:
        yield checks.check_refusals, name, mutated

    for name, mutated in [
        ("status by a key", add_reply(settled, regenerated, action="query")),
        ("other amount", add_reply(settled, replace(request, amount=2), action="query")),
        ("lasting PDNG", add_reply(PENDING, action="query", phase="final")),
        ("late absence", add_reply(ABSENT, action="query")),
    ]:
        yield checks.check_statuses, name, mutated

    new = replace(first, reply=replace(settled, is_new=True))
    yield checks.check_new_payments, "unmarked repeat", add_answers(record, new, new)
    repeat = replace(record, answers=[replace(first, reply=settled)])
    yield checks.check_new_payments, "false repeat", repeat


def mutate_ledger(record: IdentityRecord) -> Iterator[Mutation]:
    first = find_first_payment(record)
    request, entry = first.request, record.entries[record.get_key(first.request)]
    regenerated = replace(request, uetr=derive_id("other"))
    yield checks.check_references, "regenerated UETR", add_payment(record, regenerated)
    yield checks.check_payments, "omitted key", add_payment(record, regenerated)
    keyless = replace(regenerated, transaction_id="")
    postdated = add_payment(record, replace(keyless, is_postdated=True))
    yield checks.check_payments, "invalid request", postdated
    rejected = add_entry(record, replace(entry, outcome="insufficient_funds"))
    yield checks.check_payments, "key of a rejected payment", rejected

    excess = Request(RETURN, 1, 0, 2, "", "", return_id="R", original_id=entry.instruction.id)
    yield checks.check_returns, "excess return", add_payment(record, excess)
    whole = replace(excess, amount=1)
    returned = add_payment(add_payment(record, whole), replace(excess, amount=0, return_id=""))
    yield checks.check_returns, "second return without a RtrId", returned

    for outcome, cause in [("expired", keyless), ("duplicate", keyless), ("excess_return", whole)]:
        transfer_id = derive_id(cause.id_reference)
        item = Instruction(cause.debtor, transfer_id, OPERATOR, NO_CURRENCY, 0, 0, "")
        related_id = entry.instruction.id if outcome == "duplicate" else None
        closed = add_entry(record, Entry(item, outcome, entry.height + 1, 0, related_id))
        answer = replace(first, request=cause, reply=Reply("PDNG", transfer_id=transfer_id))
        yield checks.check_closes, f"false {outcome}", add_answers(closed, answer)

    operation = Entry(item, "applied", entry.height + 1, 0)
    yield checks.check_operations, "registration by a message", add_entry(record, operation)

    time_ms = record.reads.blocks[-1].header["time_ms"]
    passed, future = (replace(keyless, deadline_ms=time_ms + offset) for offset in (-1, 1000))
    timed_out = replace(first, request=future, reply=Reply("TM01"))
    for name, mutated in [
        ("late block", add_payment(record, passed)),
        ("late submission", add_payment(record, future, time_ms=time_ms + 5000)),
        ("settlement after TM01", add_answers(add_payment(record, future), timed_out)),
        ("early expiry", add_payment(record, future, "expired", time_ms)),
        ("expiry without a deadline", add_payment(record, keyless, "expired")),
    ]:
        yield checks.check_deadlines, name, mutated


def list_mutations(record: IdentityRecord) -> list[Mutation]:
    return [*mutate_answers(record), *mutate_ledger(record)]
