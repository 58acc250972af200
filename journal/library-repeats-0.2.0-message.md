# The library repeated a message of 0.2.0 before the migration

**Found** during development, as a [limit of the migrations](missing-records-of-earlier-releases.md#what-remains).

**Cause.** Commands and the connector look up the alias of a transfer's id and values. The library did not.

**Fix.** The bundler reads the presence of that alias, so `try_submit` is covered too. It withholds a transfer whose alias has an entry and whose own id has none, until the migration's marker exists.
The result is `Unknown`: 0.2.0 also wrote aliases that no payment followed, so a `Conflict` could turn into a settlement after the migration. Unlike [the undone attempt](reused-transaction-id-of-0.2.0.md), no other transfer waits for a scan or an archive.

**Tests.** `before_the_migration_the_library_repeats_no_message_of_0_2` and `the_library_withholds_only_the_aliased_transfer_and_only_until_the_migration` failed before.

**Cost.** None with `excludes_old_releases`. Elsewhere, one presence read before a client's first unmarked transfer, and for an unmigrated member with aliases before each batch of transfers. Such a read needs f + 2k + 1 validators, as those of a command do.

A model tester measured the cost with the script `alias_check_limits_throughput`. At a round trip of 150 ms, an unmigrated member's client settled about 2,500 of 8,000 offered transfers/s, and the latency grew to 32 s. All 120,000 settled.
With 0.5.0, or after `pelham migrate`, it kept up. The check stays, because it prevents a double payment and the migration ends the cost.

## What no presence read can find

- **Other values under a `TxId` of 0.2.0.** The only id that depends on the `TxId` is a hash that includes the original values. Two ledgers, with and without that message, give the same answer for every id that the new transfer can derive.
  They differ only in entries and payloads, which may be archived. So any fix reads the history before each member's first new id, which is the undone attempt. A scan with a time limit would treat a timeout as evidence.
- **A message of 0.1.0, repeated by the library.** That release wrote no alias, so the same holds even for equal values. The member's first payment through a command or the connector closes it.

## Tests of the remaining repeats

- `known_issue_before_the_migration_the_library_repeats_a_message_of_0_1`
- `known_issue_before_the_migration_submit_marked_repeats_a_message_of_0_2`
- `known_issue_the_library_repeats_a_message_of_0_2_whose_key_was_lost_before_the_migration`
