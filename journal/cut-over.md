# One cut-over instead of compatibility in every rule

Supersedes `first-registration.md`, `first-release-references.md`, `missing-records-of-earlier-releases.md`, `library-repeats-0.2.0-message.md`, `payments-needed-block-1.md` and `registration-in-archive.md`.

**Problem.** Each release recomputed the answers of all earlier ones on the path of new payments: aliases, three kinds of history, four migrations and an upgrade scan, in about 1,300 lines.
A first message registered its element for ever, so one test message decided a bank's ids. The tests needed five old programs to be built.

## Where a registration is stored

| option | verdict |
| --- | --- |
| a marker entry, as before | needs a read for each process and debtor, and a second entry to survive an archive outage. Neither the genesis nor `member add` can write a member's entry |
| an operator's marker beside `member add` | two sources that can race |
| the certified configuration | chosen. Every client has it already, so a payment reads nothing. A repeat is an invalid operation, so a member changes it at most twice |

Headers commit to the configuration's Borsh encoding, and replay must reproduce them. Later fields are therefore *extensions* behind a prefix that no old encoding can have, and absent while they have their defaults.
A trailing field, as in the genesis, does not work here: the configuration is decoded from the middle of messages and snapshots.

The genesis has one element for all founding members. One for each member would have changed the signed cards, and a member that needs another can be left to `register`.
Version 2 of the genesis also proves that no old entry exists, since the network id covers it and old programs refuse it. So a new network runs nothing in `legacy/`.

Old registrations stay entries. Copying them into the configuration would make a read write, and creditors need them before their debtor has upgraded.

`unique_transaction_id` is in `client.toml`, not in the registration: it changes no id, and members that registered long ago must be able to set it.

## The migration

It closes the ids that a message of 0.1.0 or 0.2.0 would have today. An unchanged message needs none of that, because its old id is its id or a key; the migration stops altered copies and rows under a `TxId`.

- **Only settled messages.** A rejected attempt and its settled retry usually share their `EndToEndId`. A close that pointed to the rejection would invite a third attempt.
- **No saved cursors.** The old scan wrote numbered cursor entries so that short commands could continue it. Progress is now in memory, and `pelham migrate` has no overall timeout. An interruption costs time only.
- **The library refuses** until the marker exists, where it used to look for aliases of 0.2.0 before each transfer. That also covers 0.1.0, which had no aliases. The cost is one command for each member of a network from before 0.4.0.
- **A lost key** does not stop it, because that member could never pay again. `pelham migrate` lists the entries, and scans again although the marker exists, so a restored key repairs the gap.
- A marker of 0.4.0 to 0.6.0, or a registration that preceded all messages, replaces the scan. Such a member needs no archive.

## Old returns

Their ids are today's slots, so a return on an upgraded network reads the slots of each old payment that it names, for ever. It also follows the migration's closes: a copy that states only `OrgnlTxId` can now select
a payment under its `UETR`, and would otherwise miss that payment's old returns. An unreadable old return of the same amount stops a new one whatever its outcome, because a rejection is final too.

## Evidence

Each release paid every form of request once, into a ledger of 0.4 to 1.5 MB. `crates/cli/tests/golden` upgrades each with two kills, sends everything again, and compares every answer and balance.

Six validators and a debug client on one busy 32-core machine migrated 20,000 messages of 0.2.0 in 5.4 s, in one run. Afterwards 10,000 copies with new `UETR` values got AM05.
A payment that ran out of time during the migration first blamed the quorum; it now names `pelham migrate`.

A wrong guess: the gate was expected to pass with the keys alone. A message that 0.2.0 had paid by `EndToEndId` got a bare CH21, which invites a copy with a new `UETR`. A refusal now also looks under the old id.
