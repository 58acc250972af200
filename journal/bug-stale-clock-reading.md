# A stopped validator's reading moved ledger time

**Found by** a model tester.

**Symptom.** One of four validators booted a day ahead, and was stopped and corrected. When another later booted with a fast clock, ledger time jumped by a day, although only one clock had been wrong at a time.

**Cause.** The ledger kept a silent validator's last reading for ever, so k silent and f + k wrong validators gave more than f + k wrong readings.

**Fix.** From rule version 5, only readings of the current and the previous period count. A period lasts at least 5 s of ledger time and 8 rounds. Fewer readings can only lower the (f + k + 1)th highest, and a period ends only when the time has advanced, so this cannot stop it.
The tester proposed a limit of 32 rounds. But a validator without bundles sends a reading every 500 ms, which is more than 32 rounds on a fast network, and 32 idle rounds are 32 s.
Stale readings are ignored and not removed, because a repeated batch must change nothing.

**Limit.** Clocks that are wrong within two periods of each other, 16 s on an idle network, count as wrong together.

**Test.** `reading_of_a_silent_validator_becomes_stale` in `crates/ledger/src/rules/time.rs`.
