# Runs on 120 machines during the work on 0.8.0

The machines are virtual, with 4 cores each, in three sites 30 ms apart (bank i at site i mod 3), at an MTU of 1,500. Their speeds differ by up to a factor of two, and their traffic passes through user-space tunnels.
The load is 30,000 transfers/s of 2 KB with random ids, and all creditors read. A run takes 10 s unless stated. † marks a void run.

## First cluster

**Question.** Where does the time go after the fixes of rule version 5, which have not run on separate machines? How much of a round under attack is due to the disk, to the tick, to the attacker's moves and to the lack of a spare voter?
One machine cannot answer this, because its cores and its disk limit 120 validators.

## Second cluster

**Question.** What do the frame thread of a machine with steal time, the slowest bundles and a two-phase payment wait for? Which prototypes shorten those waits? Do retries delay new transfers at n = 120?
Only these machines have steal time, tunnels and no spare voter.

## Third cluster

**Question.** Which of the prototypes that the traces led to shorten a round or a transfer? How much of the latency under attack remains if no honest machine is starved?

## Fourth cluster

**Question.** What are the figures of the merged changes, three times each and beside afa333ad? Do they hold for other periods of the attacker and other strategies? Is the leak test at chance over 2,000 rounds, and is any transfer late in five minutes?
