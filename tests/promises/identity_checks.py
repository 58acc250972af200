"""The claims about identity, returns and deadlines in docs/integration/{iso20022,exceptions}.md.

A check yields the violations of its docstring's claim. Which of the competing requests has made an
entry follows from the payload that the streams delivered, and not from any answer.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property

from identity_requests import (
    ABSENT,
    CODES,
    CURRENCY,
    ID_ELEMENTS,
    RETURN,
    TRANSFER,
    UNKNOWN_MEMBER,
    Answer,
    Reply,
    Request,
    derive_id,
)
from ledger_model import OPERATOR, TransferKey
from record import Entry, Record

# A bundle expires early by up to 1/64 of its lifetime, which is at most 8 s.
MAX_EARLY_EXPIRY_MS = 125
# A submission time trails the clocks by the delay of the validators' answers, below the timeout.
MAX_SUBMISSION_LAG_MS = 3000


@dataclass(frozen=True)
class IdentityRecord:
    reads: Record
    answers: list[Answer]

    @cached_property
    def entries(self) -> dict[TransferKey, Entry]:
        """The entries that the other load has not made, in ledger order."""
        entries = self.reads.index_entries()
        return {key: entry for key, entry in entries.items() if key in self.reads.contended_keys}

    @cached_property
    def return_ids(self) -> dict[tuple[int, str], str]:
        """The documents do not specify the hash, so the answers supply it."""
        return {
            (answer.request.debtor, answer.request.id_reference): answer.reply.transfer_id
            for answer in self.answers
            if answer.request.message_type == RETURN
            and answer.action != "query"
            and answer.reply.transfer_id
        }

    def get_key(self, request: Request) -> TransferKey:
        reference = request.id_reference
        if request.message_type == RETURN:
            return (request.debtor, self.return_ids.get((request.debtor, reference), ""))
        return (request.debtor, reference and derive_id(reference))

    @cached_property
    def attempts(self) -> defaultdict[TransferKey, list[Answer]]:
        """The payments and resolutions of each id, after the registration."""
        attempts = defaultdict(list, {key: list[Answer]() for key in self.entries})
        for answer in self.answers:
            if answer.action != "query" and answer.phase != "unregistered":
                attempts[self.get_key(answer.request)].append(answer)
        return attempts

    @cached_property
    def owners(self) -> dict[TransferKey, Request]:
        """The valid request that has made each payment's entry."""
        return {
            key: answer.request
            for key, entry in self.entries.items()
            for answer in self.attempts[key]
            if answer.action == "pay" and self.is_owner(answer.request, entry)
        }

    def is_owner(self, request: Request, entry: Entry) -> bool:
        item, payload = entry.instruction, self.reads.payloads.get(entry.instruction.key, b"")
        if request.message_type == TRANSFER:
            has_content = payload == request.text.encode()
        else:
            parts = (request.message_type, request.encode_transaction())
            has_content = all(part.encode() in payload for part in parts)
        values = (request.creditor, CURRENCY, request.amount)
        is_valid = not list_lasting_reasons(request)
        return is_valid and has_content and (item.creditor, item.currency, item.amount) == values

    @cached_property
    def returns(self) -> defaultdict[TransferKey, list[Entry]]:
        """The settled returns of each payment, in ledger order."""
        returns = defaultdict(list)
        for key, owner in self.owners.items():
            if owner.message_type == RETURN and self.entries[key].outcome == "settled":
                returns[owner.creditor, owner.original_id].append(self.entries[key])
        return returns

    def follow_links(self, entry: Entry) -> Entry:
        while entry.related_id:
            entry = self.entries[entry.instruction.debtor, entry.related_id]
        return entry


Check = Callable[[IdentityRecord], Iterator[str]]


def list_lasting_reasons(request: Request) -> set[str]:
    conditions = {
        "CH21": not request.id_reference,
        "DT01": request.is_postdated,
        "CNOR": request.creditor == UNKNOWN_MEMBER,
    }
    return {reason for reason, is_true in conditions.items() if is_true}


def describe_entry(entry: Entry) -> Reply:
    return Reply(CODES[entry.outcome], entry.cursor)


def is_matching(request: Request, owner: Request) -> bool:
    """`MsgId` may differ, and so may a `UETR` or `TxId` that only one of them states."""
    return request == replace(
        owner,
        message_id=request.message_id,
        uetr=owner.uetr if owner.uetr and request.uetr else request.uetr,
        transaction_id=owner.transaction_id
        if owner.transaction_id and request.transaction_id
        else request.transaction_id,
    )


def compute_reply(record: IdentityRecord, answer: Answer, entry: Entry) -> Reply:
    """Returns the reply to a payment or resolution whose id has `entry`."""
    request, owner = answer.request, record.owners.get(entry.instruction.key)
    is_bare_id = (answer.action, request.message_type) == ("resolve", TRANSFER)
    if entry.related_id or not (owner is None or is_bare_id or is_matching(request, owner)):
        return Reply("AM05", original=describe_entry(record.follow_links(entry)))
    return describe_entry(entry)


def compute_status(record: IdentityRecord, request: Request) -> Reply:
    """Returns the reply to a status request, or to the look-up of a transfer."""
    if not (entry := record.entries.get(record.get_key(request))):
        return ABSENT
    if entry.outcome == "recorded":
        entry = record.follow_links(entry)
    if request.message_type == TRANSFER:
        return describe_entry(entry)
    if entry.related_id:
        return Reply("AM05", original=describe_entry(record.follow_links(entry)))
    if owner := record.owners.get(entry.instruction.key):
        message_type, references = owner.message_type, owner.references
        if message_type == TRANSFER:
            # A CSV or JSON transfer has no type to compare, and its id stands for both references.
            message_type = request.message_type
            references = dict.fromkeys(("EndToEndId", "TxId"), owner.end_to_end_id)
        values = (message_type, owner.creditor, owner.amount)
        stated = {item for item in request.references.items() if item[1]}
        has_values = (request.message_type, request.creditor, request.amount) == values
        if not has_values or not stated <= references.items():
            return ABSENT
    return describe_entry(entry)


def is_expected(answer: Answer, expected: Reply) -> bool:
    """A pacs.002 locates only a settlement, and an outcomes file locates no original."""
    is_transfer = answer.request.message_type == TRANSFER
    if not is_transfer and expected.code != "ACSC":
        expected = replace(expected, cursor=None)
    if is_transfer and (answer.action, answer.interface) == ("pay", "command"):
        expected = replace(expected, original=None)
    return replace(answer.reply, transfer_id=None, is_new=False) == expected


def is_refusal(answer: Answer) -> bool:
    return answer.reply.code in ("CH21", "DT01", "CNOR", "TM01")


def check_transfer_ids(record: IdentityRecord) -> Iterator[str]:
    """A request's id follows from its registered element or its `RtrId`, and from nothing else."""
    for key, answers in record.attempts.items():
        for answer in answers:
            if answer.reply.transfer_id not in (None, key[1]):
                yield f"{answer} does not have the id {key[1]!r}"
    counts = Counter((debtor, value) for (debtor, _), value in record.return_ids.items())
    yield from (f"{count} returns have the id {key}" for key, count in counts.items() if count > 1)


def check_answers(record: IdentityRecord) -> Iterator[str]:
    """Every answer but a refusal is that of its id's entry. None is pending after the faults."""
    for key, answers in record.attempts.items():
        for answer in answers:
            if is_refusal(answer) or (answer.reply.code == "PDNG" and answer.phase != "final"):
                continue
            entry = record.entries.get(key)
            expected = entry and compute_reply(record, answer, entry)
            if not expected or not is_expected(answer, expected):
                yield f"{answer} differs from {expected}, of {entry}"


def check_refusals(record: IdentityRecord) -> Iterator[str]:
    """A refusal has a true reason and an unused id, and names a settled payment with its key."""
    for answer in record.answers:
        if answer.phase == "unregistered" and answer.reply.code not in ("CH21", "PDNG"):
            yield f"{answer} precedes the registration"
    for key, answers in record.attempts.items():
        for answer in filter(is_refusal, answers):
            request = answer.request
            reasons = (
                list_lasting_reasons(request) if answer.action == "pay" or not key[1] else set()
            )
            if request.deadline_ms and request.deadline_ms <= answer.finished_ms:
                reasons.add("TM01")
            if answer.reply.code not in reasons:
                yield f"{answer} has none of the reasons {reasons}"
            if key in record.entries and must_see_entry(answer, answers):
                yield f"{answer} ignores {record.entries[key]}"
            holders = [record.entries.get((key[0], value)) for value in request.list_keys()]
            payments = [record.follow_links(holder) for holder in holders if holder]
            originals = [describe_entry(item) for item in payments if item.outcome == "settled"]
            is_optional = not originals or answer.phase != "final"
            if answer.reply.original not in originals + [None] * is_optional:
                yield f"{answer} names none of {originals}"


def must_see_entry(answer: Answer, attempts: list[Answer]) -> bool:
    """Returns whether the ledger was final, or the connector had answered from the id's entry."""
    return answer.phase == "final" or any(
        (answer.pid is not None and item.pid == answer.pid and item.finished_ms < answer.started_ms)
        and not (is_refusal(item) or item.reply.code == "PDNG")
        for item in attempts
    )


def check_statuses(record: IdentityRecord) -> Iterator[str]:
    """A status is that of the payment with all stated values. No known one is reported absent."""
    for answer in record.answers:
        if answer.action != "query" or (answer.reply.code == "PDNG" and answer.phase != "final"):
            continue
        attempts = record.attempts.get(record.get_key(answer.request), [])
        if answer.reply.code == ABSENT.code and not must_see_entry(answer, attempts):
            continue
        if not is_expected(answer, expected := compute_status(record, answer.request)):
            yield f"{answer} differs from {expected}"


def check_new_payments(record: IdentityRecord) -> Iterator[str]:
    """At most one answer calls a settlement new. One does, unless an attempt got no outcome."""
    for key, answers in record.attempts.items():
        payments = [answer for answer in answers if answer.action == "pay"]
        new_count = sum(answer.reply.is_new for answer in payments)
        is_settled = key in record.entries and record.entries[key].outcome == "settled"
        is_complete = all(answer.reply.code != "PDNG" for answer in payments)
        if new_count > 1 or (new_count == 0 and is_settled and is_complete):
            yield f"{new_count} answers call {key} new: {payments}"


def derive_slot_id(request: Request, number: int) -> str:
    return derive_id(f"pacs.004/{request.creditor}/{request.original_id}/{number}")


def check_payments(record: IdentityRecord) -> Iterator[str]:
    """Each payment is a valid request. Exactly its keys or its slot follow it, if it settles."""
    keys: defaultdict[TransferKey, list[Entry]] = defaultdict(list)
    for entry in record.entries.values():
        if entry.outcome == "recorded":
            keys[entry.instruction.debtor, entry.related_id or ""].append(entry)
    for key, entry in record.entries.items():
        if entry.instruction.creditor == OPERATOR:
            continue
        if not (owner := record.owners.get(key)):
            yield f"no valid request has made {entry}"
        elif entry.outcome == "settled":
            actual = keys.pop(key, [])
            cursors = [(entry.height, entry.position + 1 + index) for index in range(len(actual))]
            has_keys = has_expected_keys(record, entry, owner, actual)
            if not has_keys or [item.cursor for item in actual] != cursors:
                yield f"{entry} of {owner} has the keys {actual}"
    yield from (f"{entries} follow no settled payment" for entries in keys.values())


def has_expected_keys(
    record: IdentityRecord, entry: Entry, owner: Request, keys: list[Entry]
) -> bool:
    actual = {(item.instruction.id, item.instruction.amount) for item in keys}
    if owner.message_type == RETURN:
        original_key = (owner.creditor, owner.original_id)
        slot_id = derive_slot_id(owner, record.returns[original_key].index(entry) + 1)
        whole_amount = record.entries[original_key].instruction.amount
        return actual == {(slot_id, owner.amount if owner.return_id else whole_amount)}
    if owner.message_type == TRANSFER:
        # A CSV row with a text id has one key, for other letter cases.
        is_text = owner.id_reference != entry.instruction.id
        attempts = record.attempts[entry.instruction.key]
        return len(actual) <= (is_text and any(item.interface == "command" for item in attempts))
    expected = {(value, 0) for value in owner.list_keys()}
    return expected <= actual and len(actual - expected) == (owner.copy_key is not None)


def check_references(record: IdentityRecord) -> Iterator[str]:
    """No id, `UETR`, unique `TxId` or copy key of a member settles twice, in any interface."""
    counts = Counter(
        (key[0], value)
        for key, owner in record.owners.items()
        if record.entries[key].outcome == "settled"
        for value in {key[1], owner.copy_key or key[1], *owner.list_keys()}
    )
    yield from (f"{key} has settled {count} times" for key, count in counts.items() if count > 1)


def check_returns(record: IdentityRecord) -> Iterator[str]:
    """The returns of a payment total at most its amount. One without a `RtrId` is the only one."""
    for key, returns in record.returns.items():
        original = record.entries[key]
        is_sole = any(not record.owners[item.instruction.key].return_id for item in returns)
        total = sum(item.instruction.amount for item in returns)
        limit = original.instruction.amount if original.outcome == "settled" else 0
        if total > limit or (is_sole and len(returns) > 1):
            yield f"{original} has the returns {returns}"


def check_closes(record: IdentityRecord) -> Iterator[str]:
    """An id is closed only by a resolution, as a duplicate or an added key, or for an excess."""
    for key, entry in record.entries.items():
        if entry.instruction.creditor != OPERATOR or entry.outcome in ("recorded", "applied"):
            continue
        has_cause = any(is_cause(record, item, entry) for item in record.attempts[key])
        if not has_cause and not is_added_key(record, entry):
            yield f"no request explains {entry}"


def is_added_key(record: IdentityRecord, close: Entry) -> bool:
    """Returns whether a repeat of the settled payment behind `close` has added that key."""
    key = (close.instruction.debtor, close.related_id or "")
    owner = record.owners.get(key)
    return (
        owner is not None
        and record.entries[key].outcome == "settled"
        and any(
            close.instruction.id in item.request.list_keys() and is_matching(item.request, owner)
            for item in record.attempts[key]
        )
    )


def is_cause(record: IdentityRecord, answer: Answer, close: Entry) -> bool:
    request = answer.request
    if close.outcome == "expired":
        return answer.action == "resolve"
    if close.outcome == "duplicate":
        holder = record.entries.get((request.debtor, close.related_id or ""))
        is_sole_return = request.message_type == RETURN and not request.return_id
        keys = {derive_slot_id(request, 1)} if is_sole_return else request.list_keys()
        owner = record.owners.get((request.debtor, holder.related_id or "")) if holder else None
        is_copy = bool(owner and request.copy_key and owner.copy_key == request.copy_key)
        has_key = close.related_id in keys or is_copy
        return bool(holder and holder.cursor < close.cursor and has_key)
    if request.message_type != RETURN or answer.action != "pay":
        return False
    original_key = (request.creditor, request.original_id)
    earlier = [item for item in record.returns[original_key] if item.cursor < close.cursor]
    total = request.amount + sum(item.instruction.amount for item in earlier)
    has_sole_return = any(not record.owners[item.instruction.key].return_id for item in earlier)
    return has_sole_return or total > record.entries[original_key].instruction.amount


def check_operations(record: IdentityRecord) -> Iterator[str]:
    """A member's only operations are its registration and its key rotations."""
    counts = Counter(key[0] for key, entry in record.entries.items() if entry.outcome == "applied")
    if counts != dict.fromkeys(range(len(ID_ELEMENTS)), 1 + record.reads.rotation_count):
        yield f"the members have {counts} operations after {record.reads.rotation_count} rotations"


def check_deadlines(record: IdentityRecord) -> Iterator[str]:
    """A payment neither settles after its deadline or a TM01, nor expires before its deadline."""
    for key, owner in record.owners.items():
        entry, answers = record.entries[key], record.attempts[key]
        if owner.deadline_ms is None:
            is_valid = entry.outcome != "expired"
        elif entry.outcome == "expired":
            known_ms = min(item.finished_ms for item in answers if item.reply.code != "PDNG")
            is_valid = known_ms >= owner.deadline_ms - MAX_EARLY_EXPIRY_MS
        else:
            submitted_ms = min(item.started_ms for item in answers) - MAX_SUBMISSION_LAG_MS
            time_ms = record.reads.blocks[entry.height - 1].header["time_ms"]
            is_refused = any(item.reply.code == "TM01" for item in answers)
            is_valid = max(time_ms, submitted_ms) <= owner.deadline_ms and not is_refused
        if not is_valid:
            yield f"{entry} has the deadline {owner.deadline_ms}, and the answers {answers}"


def summarize_record(record: IdentityRecord) -> str:
    outcomes = Counter(entry.outcome for entry in record.entries.values())
    codes = Counter(answer.reply.code for answer in record.answers)
    return (
        f"{len({answer.request for answer in record.answers})} competing requests, "
        f"entries {dict(outcomes)}, {sum(map(len, record.returns.values()))} settled returns, "
        f"answers {dict(codes)}"
    )


CHECKS: list[Check] = [
    check_transfer_ids,
    check_answers,
    check_refusals,
    check_statuses,
    check_new_payments,
    check_payments,
    check_references,
    check_returns,
    check_closes,
    check_operations,
    check_deadlines,
]
