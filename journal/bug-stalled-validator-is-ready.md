# A validator with a hung batch log had the phase `ready`

**Found by** a model tester.

**How it showed.** With the batch log's `fdatasync` delayed by 17 s, `pelham cluster status` listed all six validators as `ready`, above "5 of 6 validators are ready". `/status` and `pelham_phase` had that phase too, although `/readyz` failed.

**Cause.** The phase's name ignored [the stall](stalled-validator.md).

**Fix.** The status, the metric and the log name the phase `stalled` in that case. The validator behaves as before. In the same run it went from `ready` to `stalled` and back.

**Test.** `stalled_validator_is_not_in_the_phase_ready`.
