"""Changes to a valid record, each of which a given check must report."""

import copy
from collections.abc import Iterator
from dataclasses import replace
from uuid import NAMESPACE_URL, uuid4, uuid5

import cluster_checks as checks
from cluster_checks import Check
from ledger_model import NO_CURRENCY, OPERATOR
from record import Block, ConnectorAnswer, Entry, Record, Submission


def replace_last_entry(record: Record, *entries: Entry) -> Record:
    last = record.list_transfer_entries()[-1]
    index, earlier = last.height - 1, record.blocks[last.height - 1].entries
    blocks = list(record.blocks)
    blocks[index] = Block(
        blocks[index].header, [*earlier[: last.position], *entries, *earlier[last.position + 1 :]]
    )
    return replace(record, blocks=blocks)


def add_submission(record: Record, submission: Submission) -> Record:
    return replace(record, submissions=[*record.submissions, submission])


def mutate_ledger(record: Record) -> Iterator[tuple[Check, str, Record]]:
    entry = record.list_transfer_entries()[-1]
    yield checks.check_header_chain, "omitted entry", replace_last_entry(record)
    first_block = Block(record.blocks[0].header | {"time_ms": 1}, record.blocks[0].entries)
    forked = replace(record, blocks=[first_block, *record.blocks[1:]])
    yield checks.check_header_chain, "changed header", forked
    yield checks.check_finality, "reverted entry", replace_last_entry(record)
    moved = replace(entry, position=entry.position + 1)
    yield checks.check_finality, "reordered entry", replace_last_entry(record, moved)
    yield checks.check_order, "early entry", replace_last_entry(record, replace(entry, height=1))
    yield checks.check_uniqueness, "second entry", replace_last_entry(record, entry, moved)
    forged = replace(entry, instruction=replace(entry.instruction, payload_length=7))
    yield checks.check_authenticity, "forged entry", replace_last_entry(record, forged)
    derived_id = str(uuid5(NAMESPACE_URL, "INV-1"))
    item = replace(entry.instruction, id=derived_id, creditor=OPERATOR, amount=0, payload_length=0)
    forged = replace(entry, instruction=item, outcome="unknown_creditor")
    yield checks.check_authenticity, "forged record", replace_last_entry(record, entry, forged)
    forged = replace(entry, instruction=item, outcome="recorded", related_id=entry.instruction.id)
    yield checks.check_authenticity, "forged key", replace_last_entry(record, entry, forged)
    marker = replace(forged, related_id=None)
    marked = replace(replace_last_entry(record, entry, marker), pre_upgrade_keys=set())
    yield checks.check_authenticity, "marker on a new network", marked
    lost_operation = replace(record, operation_count=record.operation_count + 1)
    yield checks.check_authenticity, "lost operation", lost_operation
    for outcome in {"settled", "insufficient_funds"} - {entry.outcome}:
        changed = replace_last_entry(record, replace(entry, outcome=outcome))
        yield checks.check_outcomes, f"wrong {outcome}", changed
    first = record.list_entries()[0]
    expired = replace(record, blocks=[Block({}, [replace(first, outcome="expired")])])
    yield checks.check_outcomes, "wrong expired", expired


def mutate_answers(record: Record) -> Iterator[tuple[Check, str, Record]]:
    receipt = copy.deepcopy(record.receipts[0])
    receipt["proof"]["certificate"] = record.genesis["election_seed"]
    yield checks.check_receipts, "wrong certificate", replace(record, receipts=[receipt])
    receipt = copy.deepcopy(record.receipts[0])
    receipt["entry"]["instruction"]["amount_minor_units"] = "0"
    yield checks.check_receipts, "wrong amount", replace(record, receipts=[receipt])
    receipt = record.receipts[-1] | {"format_version": 2}
    new_network = replace(record, receipts=[receipt], pre_upgrade_keys=set())
    yield checks.check_receipts, "earlier format", new_network

    payments = (item for item in record.submissions if not item.is_expired)
    settled = next(item for item in payments if item.outcome == "settled")
    false_conflict = add_submission(record, replace(settled, outcome="conflict"))
    yield checks.check_retries, "false conflict", false_conflict
    false_expiry = add_submission(record, replace(settled, is_expired=True, outcome="expired"))
    yield checks.check_retries, "settled ID resolved as expired", false_expiry
    changed = replace(settled, instruction=replace(settled.instruction, payload_length=7))
    yield checks.check_retries, "missed conflict", add_submission(record, changed)

    outage = next(outage for outage in record.outages if outage.is_pause)
    longer = replace(record, outages=[replace(outage, finished_s=outage.finished_s + 100)])
    yield checks.check_quorum, "receipt without a quorum", longer
    shorter = replace(record, outages=[replace(outage, finished_s=outage.finished_s - 2)])
    yield checks.check_resumption, "late resumption", shorter
    late = replace(settled, finished_s=settled.started_s + 2.5)
    yield checks.check_latency, "late answer", replace(record, submissions=[late], outages=[])
    yield checks.check_data_directories, "failed audit", replace(record, errors=["invalid"])


def mutate_reads(record: Record) -> Iterator[tuple[Check, str, Record]]:
    block_read = next(read for read in record.block_reads if read.block.entries)
    fork = replace(block_read, block=Block(block_read.block.header, []))
    yield checks.check_agreement, "forked block", replace(record, block_reads=[fork])
    absent = replace(record.lookups[-1], entry=None)
    yield checks.check_lookups, "false absence", replace(record, lookups=[absent])

    read = record.balance_reads[-1]
    wrong = replace(read, balances=read.balances | {(0, "EUR"): read.balances[0, "EUR"] + 1})
    yield checks.check_balances, "wrong balance", replace(record, balance_reads=[wrong])
    stale = replace(read, options=replace(read.options, min_height=read.height + 1))
    yield checks.check_balances, "stale read", replace(record, balance_reads=[stale])
    options = replace(read.options, validator=record.restarts[-1].validator)
    regressed = replace(read, options=options, height=1)
    yield checks.check_restarts, "lost receipts", replace(record, balance_reads=[regressed])

    statement = next(item for item in record.statements if item.cursors)
    incomplete = replace(record, statements=[replace(statement, cursors=statement.cursors[1:])])
    yield checks.check_statements, "omitted row", incomplete

    stream = record.streams[0]
    for name, entries in [
        ("gap", stream.entries[1:]),
        ("duplicate", [stream.entries[0], *stream.entries]),
        ("wrong order", stream.entries[::-1]),
    ]:
        yield (
            checks.check_streams,
            name,
            replace(record, streams=[replace(stream, entries=entries)]),
        )
    for name, payload_read in [
        ("wrong bytes", replace(record.payload_reads[0], payload_hash="00")),
        ("third party", replace(record.payload_reads[0], member=record.member_count)),
    ]:
        yield checks.check_payloads, name, replace(record, payload_reads=[payload_read])


def mutate_times(record: Record) -> Iterator[tuple[Check, str, Record]]:
    for name, time_ms in [("past time", 1), ("future time", record.finished_unix_ms + 1)]:
        block = Block(record.blocks[-1].header | {"time_ms": time_ms}, [])
        yield checks.check_ledger_time, name, replace(record, blocks=[*record.blocks, block])
    entry = record.list_transfer_entries()[-1]
    receipt = ConnectorAnswer(1, 0.0, 1.0, is_read=False, height=entry.height)
    for check, pid, started_s in [
        (checks.check_monotonic_reads, 1, 1.1),
        (checks.check_freshness, 2, 3.1),
    ]:
        read = ConnectorAnswer(pid, started_s, 4.0, is_read=True)
        for name, stale_read in [
            ("lower height", replace(read, height=entry.height - 1)),
            ("late absence", replace(read, absent_key=entry.instruction.key)),
        ]:
            yield check, name, replace(record, connector_answers=[receipt, stale_read], outages=[])


def mutate_refusals(record: Record) -> Iterator[tuple[Check, str, Record]]:
    entry = replace(record.list_transfer_entries()[-1], outcome="settled")
    outgoing = replace(entry.instruction, id=str(uuid4()), debtor=0, creditor=1)
    receipt = ConnectorAnswer(1, 0.0, 1.0, is_read=False, height=entry.height)
    refusal = ConnectorAnswer(1, 2.0, 3.0, is_read=True, absent_key=outgoing.key)
    refused = replace(record, connector_answers=[receipt], uetr_refusals=[refusal])
    yield checks.check_uetr_refusals, "no incoming transfer", refused
    close = replace(outgoing, creditor=OPERATOR, currency=NO_CURRENCY, amount=0)
    placeholder = replace(entry, instruction=close)
    resolution = Submission(placeholder.instruction, True, 2.0, 4.0, "expired", placeholder)
    resolved = replace(replace_last_entry(refused, placeholder), submissions=[resolution])
    yield checks.check_uetr_refusals, "only the retry's placeholder", resolved
    instructions = [outgoing, replace(outgoing, debtor=1, creditor=0)]
    entries = [replace(entry, instruction=item) for item in instructions]
    yield checks.check_uetr_refusals, "own transfer", replace_last_entry(refused, *entries)

    registered = replace(refused, is_registered=True)
    closed = replace(registered, unqualified_outcomes=["expired"])
    yield checks.check_ambiguous_ids, "closed ambiguous id", closed
    ambiguous = replace(replace_last_entry(registered, *entries), ambiguity_refusals=[refusal])
    yield checks.check_ambiguous_ids, "refused settled id", ambiguous
    unregistered = replace(record, is_registered=False, ambiguity_refusals=[refusal])
    yield checks.check_ambiguous_ids, "refusal without a registration", unregistered


def list_mutations(record: Record) -> list[tuple[Check, str, Record]]:
    return [
        *mutate_ledger(record),
        *mutate_answers(record),
        *mutate_reads(record),
        *mutate_times(record),
        *mutate_refusals(record),
    ]
