# A simulator seed does not finish

**Found by** a run of fresh seeds at 421117b4. It is open.

**How it showed.** One thread of a run of 500 seeds was still computing after six minutes, and the process had 5.7 GB. Run singly, 499 of those seeds passed, and this one did not end within 50 s:

    pelham-simulator --first-seed 1799617733514 --seed-count 1

**Cause.** Not traced. It may be a stall of the validators, or a fault of the simulator.

**Fix.** None was tried.

**Test.** None.
