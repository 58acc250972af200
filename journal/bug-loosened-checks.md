# Two checks had been loosened after failing runs

**Found by** a review of the history.

## A pending answer after the faults (02778e3d)

The black-box identity check had stopped counting PDNG in its last, fault-free pass, after a run with 300 transactions in a message had 5,612 timeouts of 3 s.

The pass again sends each request once, PDNG is a violation there, and both "lasting PDNG" mutations are back. The committed load, with up to 12 transactions in a message, passes, so it needs no expected failure.

With 300 transactions the load still does not finish on a machine at a load average over 100: one message of returns had no complete answer within 90 s. Alone and without the proxies, such a message takes 0.25 s, and its repeat 0.1 s.
The load has about 100 of them in flight through proxies in Python, and repeats each after 3 s. I take that for an overload of the harness, and did not prove it.

## The tenfold overload (985b02b9)

The simulation accepted a maximum of 4.5 s, and later of 3 s, against a target of 2 s. It now has a p99 of 1,730 ms and a maximum of 2,077 ms.

**Open.** The first transfers are admitted before any receipt shows the overload; see [admission-window.md](admission-window.md). I made no attempt at that.
`known_issue_tenfold_overload_admits_transfers_that_miss_the_deadline` requires 2 s of every transfer, as an expected failure. The twofold overload, at 1,617 ms, must now keep that limit for its maximum, and not only for its p99.
