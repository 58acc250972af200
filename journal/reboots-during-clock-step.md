# More than k starts during a clock step moved ledger time

**Known since** the [clock guard](clock-steps.md) was written. A model tester reproduced it on real processes.

**How it showed.** All wall clocks stepped ahead, and k + 1 validators restarted meanwhile. Ledger time jumped and stayed there, and transfers with a deadline expired for good.

**Causes.** A process forgot its guarded time at a restart, although its machine's uptime went on. And the restarted validators' proposals then confirmed the step for all others, however many disagreed.

**Fix.**

- A validator records its last accepted time with the machine's uptime, on the tmpfs of the sequence mirror. A start within 15 minutes continues from it if the wall clock is ahead, and treats the difference as any other step.
  So no number of restarts without a reboot moves ledger time.
- A step forward is followed only as far as fewer than f + k + 1 proposals contradict it. Byzantine and impaired validators together are too few to block a correction.
  At n = 120, ledger time now withstands 43 honest machines that boot with clocks ahead beside the 33 Byzantine ones, where it withstood 10. No voting rule changed.

| considered | why not |
| --- | --- |
| q confirmations | with exactly q running, a validator whose slow clock is corrected would never get them |
| a starting validator takes its peers' time | the proposals of a stalled round may be hours old, so a restart in an outage would set its clock back |
| inherit the time in both directions | a restart is the remedy for a clock that was ahead, and a slow start cannot move ledger time |

**Tests.** `reboots_during_a_clock_step_do_not_move_ledger_time_while_f_plus_k_plus_one_keep_running` was the expected failure before.
`restart_of_all_validators_during_a_clock_step_moves_neither_ledger_time_nor_deadlines` runs real processes under libfaketime, and fails with the earlier program. Unit tests cover both rules.

**Cost.** Ten writes a second to a tmpfs. If f + k + 1 validators started with slow clocks, they follow the correction only after 15 minutes, and a restart no longer shortens that unless the operator deletes the record.

**What remains, and why it has no fix.** Let all machines lose power at time t, and boot with clocks that show t + 1 day. In one run a day has passed, and in the other a minute. Disks, messages and clocks are the same in both,
so the validators act alike. If they refuse the new time, then after every real outage ledger time is a day behind, and transfers settle after their deadlines. Only an outside source of time tells the runs apart, which is why the
service unit starts after `time-sync.target`. With few survivors the runs differ only in validators that may be the f + k faulty ones. `known_issue_reboots_of_a_quorum_with_clocks_ahead_move_ledger_time` is expected to fail.

**Review.** A second model reviewer checked that argument against `clock.rs`, and it holds. At n = 120, the 76 validators that are Byzantine or ahead are fewer than q, and leave 44 that contradict the step, also while 10 of those are silent.
The test's two survivors of six are exactly f + k. The [bound on block 1](backdated-first-block.md) holds too, except in the overdue round that its file names.
