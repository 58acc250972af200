# Runs on 120 machines during the work on 0.7.0

The machines are virtual, with 4 cores each, in three sites 30 ms apart. Their speeds differ by up to a factor of two, and their traffic passes through user-space tunnels.

## First cluster

**Question.** On one machine, 120 validators are limited by CPU time, so it can't show what the network's delay costs, and the simulator has overpromised before.
Do the adaptive tick, proposals on ACKs and the fix for rotating pauses shorten rounds on separate machines, and where does the rest of a round go? Does pacs.008 keep up with the library under attack? Only n = 120 has no spare voter and the real packet counts.
