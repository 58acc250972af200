# Known damage left `/readyz` at 200 and the margin full

**Found by** model testers, with the reproduction scripts `known_damage_stays_ready`, `margin_ignores_damaged_log` and `restored_height_lost_again`. Validators logged damaged log records,
stayed ready, and reported a margin of 2. Two replaced disks then lost certified payloads. A damaged location of a restored height made that height unreadable for good.

**Cause.** Only the archive's scan could make a validator count as incomplete. An error in `log.*` was merely logged, and one in `store.*` waited for a restart.

**Fix.** `DamageReport` records each unreadable file that a read, a start or an upload meets, `EIO` included: in memory first, and then in `store.damage_report`. While it has an entry,
the validator is not repaired. The restoration pass already replaced any height that it could not read, so a report just starts one. The pass now also verifies entry tables, certificates
and repaired chunks. A start looks for missing segments, and sets unusable restored or repair files aside. A read that falls through to a replaced segment reports a lost copy.
The executor reports a damaged summary and goes on. It records the batches of a block that it cannot read, and the next start replaces the log only if they are still unreadable.

- Marking the damaged segment as lost looked simpler. But it may be the one being written, or the only one, and all its heights would be copied.
- Copies could until now only be of sealed heights. For recent ones, a pass must wait for a checkpoint, which it requests, and a copy must not hide a certificate that arrives later.
- A read that fails during a pass causes a second pass, because the first may be beyond that height.

**Tests.** `local_damage.rs` runs real processes. `damage.rs` in `execution` damages or removes each kind of file; it replaces
`damage_that_a_read_finds_is_rebuilt_at_the_next_start`, which expected the deletion. They need the new report, so only the scripts were run without the fix; they and their controls pass now. No test injects `EIO` into a read.

**Cost.** One bad record makes the validator execute its whole history, the archive included, and it counts as a lost disk until then. A pass from the damaged height would need that height's ledger.
