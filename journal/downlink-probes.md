# A probe tells a slow link from a trickling source

It supersedes the limit of f + k + 1 copies in [entry-page-on-slow-link.md](entry-page-on-slow-link.md), and both parts of [trickling-validator-delays-stream.md](trickling-validator-delays-stream.md).

## Problem

A client could not tell whether its link or the source of a page was slow. So it asked for up to f + k + 1 copies, which is 44 at n = 120, and within a backlog it waited up to 40 s before it asked for any.

## Options

| option | verdict |
| --- | --- |
| Pages of half a second | Not built. An account's page cannot end within a block, and one file of 20,000 rows makes blocks of megabytes. |
| A second copy as the test, with the slower one closed | Not built. Closing a connection loses its other requests, and two sources that trickle at different rates look like a full link. |
| A probe from another validator, beside the page | Chosen. It costs a few kilobytes against a source that trickles, and a fifth of a slow link. |

A Byzantine validator can lose a probe on purpose, which costs 2 s, or win one only by really delivering. A source that fills half of the link with junk counts for one largest message, 8 MiB.
That would still be 2 s on a fast link, so a current stream asks further sources without a probe in the first second of each page.

## Result

Six validators, a link of 70 KB/s and a page that takes 7 s, in the tests `{stream,block}_page_that_exceeds_the_read_timeout_arrives_with_few_copies`. The downloaded bytes are 1.27 and 1.28 times the page. The old rule allowed three copies there.
`a_slow_source_does_not_delay_the_next_page_of_a_backlog` was a known issue, and passes unchanged.

A current stream on a slow link can still get about three copies of a sudden large page. A cancelled request for a block or a statement still starts again.

## A validator that starts late

The two tests failed on busy machines, with 2.5 and 3.7 copies. The first guess, that a probe wins by chance, was wrong.
At a load average of 350 on 32 cores, 42 of 48 reads exceeded the limit of 1.8. In each that was traced, the first validator had sent no byte within the hedge delay of 154 ms, and no probe had won.
A silent validator looks like one that has crashed, so the client must ask another, and then both copies arrive.

| option | verdict |
| --- | --- |
| Close the connection of the slower copy once a probe shows a full link | Not built. A Byzantine source could outrun each honest copy with junk, and so have it closed. |
| A longer hedge delay | Not built. Every read at a crashed validator would pay for it. |
| Run the tests on a paused clock | Chosen, with the same limits. Eight runs at a load average near 180 gave 1.278 and 1.230 copies each time. |

So a validator that is late by a hedge delay still costs one further copy on a slow link.
