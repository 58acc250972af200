# Copies of payments of 0.2.0 and 0.3.0 paid again

**Found** during development, as the limits of two fixes: a [split copy of the other type](content-guard-index.md), and a [copy with only a reused `TxId`](reused-transaction-id-copies.md).
The library also paid the `TxId` of a message of 0.2.0.

**Cause.** Those releases did not write the records by which today's code recognizes these copies.

**Fix.** Three *migrations* read the member's old payloads, write the missing records, and then a marker. Each runs only when a payment depends on it: spellings before a CSV file, contents if the two message
types have different elements, and references before a transaction whose `TxId` was already reused, unless its `UETR` and `MsgId` decide. `pelham migrate` runs them ahead of time.
A scan ends 32 blocks after the member's first bundle marker, which no earlier release wrote.

One scan before any payment would be simpler, but would stop every bank for as long as its whole history takes to read.

A new network must not scan at all: its first CSV file would fail in an archive outage, which `outage_delays_neither_a_snapshot_nor_the_new_ids_beside_an_archived_one` forbids, and nothing certified tells which release made a block.
So a new genesis file has `excludes_old_releases`. It is outside the network id, but earlier releases refuse a file with an unknown field, so none can have used the network.

**Wrong guess.** I first ended the scan at a marker that it could never see, because streams omit records. A model tester's [find](large-file-skips-transaction-ids.md) showed that, and
`a_migration_reads_no_transfer_long_after_the_first_payment_of_this_release` now covers it.

**Tests.** The two `*_repeats_no_payment_of_0_3` tests and `after_the_migration_the_library_repeats_no_message_of_0_2` failed with the migrations disabled. The model test runs `pelham migrate` in half of its runs, and then also uses the library.

**Cost.** One run with 6 validators on a busy machine, after paying with the program of 0.3.0: 40,000 CSV rows took 1.7 s, the contents of 5,000 transactions 2.8 s, and 10,000 transactions that used each `TxId` twice 22 s.
A migration needs the archive. Programs before 0.4.0, `pelham verify` included, cannot read a new network's genesis file.

## What remains

Until `pelham migrate` has run, the library can pay the `TxId` of a message of 0.1.0 or 0.2.0. The ledger cannot stop that, because the `TxId` is only in a payload, so a program of the debtor must parse the messages first.
The client library cannot be that program: the ISO 20022 code is built on it. It could refuse every transfer until the marker exists, which would also stop each bank that never sent a message.

## Second check

A model that did not write the fix read it, and ran its tests. The two copies of a message of 0.3.0 are refused.

- A scan that ended within 32 rounds of the upgrade could miss a batch that the old release had left in flight. A member's first migration now commits a marker, and each scan ends at most 32 blocks after that.
  `a_migration_waits_for_the_blocks_that_can_include_a_batch_in_flight` failed before. The first scan takes that much longer.
- The argument about the library holds for 0.1.0. For 0.2.0 it does not: an alias follows from the `TxId` and the values, so the library could look it up without parsing a message.
  That would put a read before each transfer of such a member, which `try_submit` cannot await. It was not attempted, because `pelham migrate`, a step of the upgrade, closes both cases.
