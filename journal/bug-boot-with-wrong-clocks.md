# Validators that started with wrong clocks moved or stopped ledger time

**Known** from `ledger-time.md`. A model tester reproduced both on real processes.

**Symptom.** Three of seven validators rebooted one after another with clocks 2 h ahead, and a queued payment expired an hour early. After all restarted with clocks an hour slow, ledger time stood still, and an acceptance settled 7 s late.

**Cause.** A start trusted the wall clock after a reboot, and after any step back.

**Fix.** A validator takes its reading from ledger time and the monotonic clock if its clock is over 5 s behind that. It does the same for a clock over 5 s ahead if the network completed two rounds without it after its start, which the restart check already waits for.
A restart keeps the recorded time if ledger time contradicts the wall clock. No ledger rule changes, so this needs no activation.

| considered | why not |
| --- | --- |
| Seal batches without a reading until ledger time is seen to advance | After a real outage all would wait, and payments would settle by the old time meanwhile. Byzantine readings can also make a halted time creep |
| Follow a slow clock after 15 minutes, like any step | Ledger time would stand still again. An early expiry is safe, and a late settlement is not |

**Cost.** Ledger time that is ahead no longer waits for corrected clocks to catch up: it stays ahead until `pelham time reset`.

**What remains, and why it has no fix.** Let all machines lose power at time t, and boot with clocks that show t + 1 day. In one run a day has passed, and in the other a minute. Disks, messages and clocks are equal, so the validators act alike, and one run gets a wrong time.
With clocks that show t - 1 day, runs with outages of a minute and of a day are equal too, so ledger time can only continue from t. Nor can a fast clock be held back for ever, because the earlier time may be the wrong one. Only an outside source of time tells these runs apart.
A restart without a reboot, after a stop of over 15 minutes, signs at once and so has no evidence that the ledger runs. It trusts a fast clock, like a step that has lasted that long.

**Tests.** `reboots_with_fast_clocks_do_not_move_the_time_of_a_running_ledger` and `ledger_time_advances_after_all_validators_reboot_with_slow_clocks` in the simulator's `ledger_time.rs`, beside the two `known_issue_` tests of what remains.
