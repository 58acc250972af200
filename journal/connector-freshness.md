# A recent configuration without polls

It supersedes the cost in [the idle connector's entry](idle-connector-latency.md).

**Problem.** A connector accepts a request only under a configuration that was the newest at most 5 s ago. It kept that by a poll of f + 2k + 1 validators every 2.5 s.
The [same poll](key-lease.md) had made the library's p99 four times worse under attack, because a poll then takes seconds, and every payment waits for a late one.
The benchmark's connectors did not even poll ahead while idle, because that loop was in the command and not in the server. So each run began with 80 handshakes for each bank.

| option | verdict |
| --- | --- |
| a longer age, as for the key lease | rejected: a number can name another bank after a change, and the manual promises 5 s |
| a certified header's time, compared with the local clock or with an anchor from an earlier poll | rejected: a slow local clock, or more than f + k fast validators' clocks, would make an old configuration pass |
| a receipt whose nonce was drawn at time t | chosen |

**Why it suffices.** Every submission of a connector has a random nonce of 64 bits. A block that holds it was decided after t, so its height is above every height that was certified or signed at t.
The configuration as of that height therefore has every change that a strict poll at t would have found. That needs no clock but the local monotonic one, and no claim of any validator.
A repeat's receipt has another nonce, and counts for nothing. A refusal still needs a poll that starts after its request.

**Cost.** A connector that settles a payment every 2 s or so makes no poll. It reads the configuration from one validator, unless its stream has proved it. An idle one polls as before.
A poll now asks all its validators at once. It used to wait for a first answer, as a read does that a proof can end.

**Test.** `only_an_entry_with_its_own_nonce_shows_that_a_configuration_is_recent`.
