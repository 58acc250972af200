# Reboots during slow rounds left ledger time behind

**Found by** a model tester, on real processes whose clocks were all correct.

**How it showed.** Six validators rebooted one by one while each fsync of the vote log took 0.7 s. After the disks had recovered, ledger time stayed 13 s behind, every validator reported a held clock step, and a payment that was submitted 5 s after its deadline settled.
By the code that lasts 15 minutes. A `tick_ms` of 1,000 caused the same lag in one of two runs, without slow disks.

**Cause.** A rebooted validator uses ledger time as its reading until its clock is within 5 s of that. In slow rounds ledger time trails by more, so no correct clock was confirmed.
Once fewer than f + k + 1 confirmed clocks remained, the late readings determined ledger time, and each further reboot added the lag again. Clients take their submission time from the same readings.

**Fix.** The readings in the batches of f + k + 1 peers also confirm a clock. They arrive within a round, however far execution trails, and include a correct one as ledger time does.

| option | result in the simulator, with fsyncs of 2 s |
| --- | --- |
| no change | a lasting lag of 48 s |
| a tolerance of the time in which four rounds are executed | 48 s. Ledger time trailed by 30 to 90 s, or up to ten rounds |
| **peers' readings** | under 3 s |

**Tests.** `reboots_during_slow_rounds_leave_no_lag_of_ledger_time` failed before. `enough_recent_readings_confirm_a_correct_clock_while_ledger_time_is_old` pins the limits.

**Cost.** One map update for each received batch. No format changes.
