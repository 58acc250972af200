# Validators probe each other's service addresses

Amends [the status in packet headers](status-in-packet-headers.md), whose cost this was.

**Problem.** A peer whose mesh link worked and whose service port was blocked counted toward `disk_loss_margin`. Its chunks existed, but nobody could fetch them, so an operator who trusted the margin could replace the one disk too many.

| option | verdict |
| --- | --- |
| the state of the standing connections | rejected. They are idle until a chunk is needed, and closed on networks with a short round trip |
| a TCP connection without TLS | rejected. A proxy or a container's port forwarder accepts it for a dead listener |
| the earlier poll of 10 peers a second | rejected. It took 9% of the validators' CPU time at n = 120 on one machine |
| **one TLS handshake a second, and one every 2 s with each peer that has failed** | chosen |

A handshake takes about 0.7 ms of CPU time on both sides together, so this is 0.07% of a core for each validator, by that earlier figure. It was not measured again.

**Cost.** A blocked port shows within n seconds, and until its first probe a peer counts as working. A faster first sweep would bring back the 14,280 handshakes at the start of a local cluster.
