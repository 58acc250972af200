# Model checking the voting rule

## Problem

The simulator's Byzantine validators try only the attacks that someone thought of. The safety
argument needed a check against every behavior at n = 6, and the restart bound needed one too.

## Options

| option | result, one core of a shared machine |
| --- | --- |
| The real `Consensus` under a model checker | Not tried: its state holds times, hashes and signatures, so few states would merge. |
| An abstract model in which each validator keeps all votes that it has sent | Two rounds with a disk loss had not finished after 63 s of CPU. |
| The same, but only the number of votes of each block is kept, up to q | 478,456 states in 0.8 s. Three rounds without a disk loss: 854,591 states in 1.7 s. |

Who voted matters only while a validator is in that round, or if it may lose its disk and vote again.

## Choice

The third, with a plain depth-first search of 15 lines; `stateright` would have added nothing that
is used. The model lets an honest validator vote for any valid block at any time, so it needs no
tags or timeouts, and it stays valid when the voting rule's timing is tuned. The price is that it
says nothing about liveness, and nothing about whether the code follows the rules. The simulator
checks both.

Four weakened rules each give a fork: a quorum of q - 1, a finalize vote after a vote for another
block, a recovery bound of R + 1, and q - 1 restart answers.
