# A control was superseded by an earlier one, and a paused connector undid a later one

**Found** by a model tester of the [fix for retried controls](bug-retried-control.md), which caused the first of the two.

**How it showed.** One caller set `sign_off`, got 200, and removed it during a halt of 3 s. The removal got 409 `superseded`, through the connector and the command. Separately, a request for `acceptance` off waited in the socket of a paused connector. The bank repeated it elsewhere and turned `acceptance` on, and the first copy then turned it off.

**Cause.** A request computed its arrival as the newest block's time less its own age, and compared that with the blocks of the changes. Ledger time stops in a halt, so the arrival moved back before the earlier change. A paused process measured the age from its resumption.

**Fix.** Each change states its request's arrival, on a quorum's clocks, in the upper half of its nonce, and requests are compared by that. A connector records heartbeats, and for a second after a gap of over 2 s a request counts as having arrived at the start of the gap.

| rejected option | why |
| --- | --- |
| compare with the height that was known at the arrival | a command knows none, and a connector's is up to 5 s old |
| the socket's time of its last packet | it needs unsafe code, and misses a suspended machine |

**Wrong guess.** That an idle ledger, whose time trails further, lets the request of a connector that is cut off undo a later change. It got 409 in five of five trials.

**Tests.** `a_control_that_a_halt_delays_follows_each_earlier_one` and `request_after_a_pause_may_have_arrived_at_its_start`.

**What stays open.** A request has no time of its own, so one that is delayed before it reaches the connector's machine, as in a proxy, counts as new.
