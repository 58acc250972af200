# Leads in the validator that were no bugs

Model testers raised these by reading. The first two were run on real processes, with six validators.

## A joining validator that is replaced never exits

A successor got its share and was activated, was stopped, was replaced in turn, and was then started.

| it was stopped | result |
| --- | --- |
| after it had seen its epoch | it erased its share, and exited with status 1 |
| before that | it erased its share, failed `/readyz` with "waiting to join", and kept running. A third change listed it again, and it became ready without a restart |

The second is what the manual says. Peers present only their newest epoch, and a validator that it omits is in the state of every new one before its plan. It holds no share and signs no vote, so an exit would protect nothing.

## An extreme timing fails the 5 s of `/readyz`

The ledger accepts a tick of up to 1,000 ms and a round trip of up to 2,000 ms. Each timing was set with `timing set`, and all validators were restarted. One was then polled for 40 s, and for 40 s more with two peers killed.

| tick, round trip, ms | longest gap between certificates | a `transfer` command |
| --- | --- | --- |
| 1,000, 2,000 | 2.2 s | 6.0 and 8.0 s |
| 1,000, 5 | 2.2 s | 7.1 and 7.0 s |
| 25, 2,000 | 2.0 s | 0.3 s |
| 250, 500 | 1.4 s | 1.3 and 1.4 s |

All 1,586 polls said ready and settling, and another `timing set` was applied with the two still down. The links had no real delay, and no round was attacked. Under the longest tick a few failed rounds would exceed the 5 s, and `/readyz` would then say so, truthfully.

## After 16 minutes, certificates are over 16,384 headers apart

The [wait for a certificate](long-stalls.md#the-wait-for-a-certificate) times out every 30 s, so 32 timeouts would pass the longest chain of a receipt. That needs 16,384 rounds without a certificate.
But a validator signs what f + 1 others have signed, without executing it, so certificates stop only if at most f execute. The stuck ones then hold each vote for 10 s.

The simulator ran four validators for 45 minutes, with one seed:

| stuck executors | heights | longest gap between certificates |
| --- | --- | --- |
| three | 324 | 1 |
| two, and one validator paused | 333 | 2 |
| two, and one validator with the strategy `mixed` | 24,298 | 1 |
| one, and one validator paused | 21,631 | not reported: the paused one had not executed them all within the run's last 20 s. The others were current |

A long gap therefore needs over k stuck honest executors, and Byzantine validators that keep the rounds fast and withhold their shares. That is outside the fault bounds, and was not run.
