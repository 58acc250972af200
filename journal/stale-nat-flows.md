# A link also sends to the port from which its peer's packets come

**Problem.** A validator behind DNAT that restarts with a new inner address, as a container does, never became ready. Linux keeps a flow's translation while packets arrive,
and its peers send a heartbeat every 250 ms from one port. Reproduced with nftables in a network namespace: dropping those packets until the entries had expired ended it.

The stale flow also holds the validator's public port, so the NAT gives its own packets another one. That new flow works in both directions.

| option | result |
| --- | --- |
| a dormant link stays silent until the flow expires | not built. The timeout is 30 to 180 s and unknown to the sender, and silence breaks I3 |
| send to the source of the peer's packets instead | not built. Whoever copies a packet could redirect the link |
| an ephemeral source port for every dormant link | not built. It doubles the packets to all 43 faulty validators, and changes the ports of networks without a NAT |
| both source ports while dormant, and then the ephemeral one | built in 9fcd0b49, and reverted |
| the listening port only, and a fixed inner address | the choice of release 0.6.0 |
| switch once an acknowledgement shows that only the other port works | not built. An attacker that cuts the link and relays one port moves it to a dead one, and the cut-off then outlasts its hold |
| **the configured port always, and a copy to the other port of the same IP address** | chosen |

**Why the first attempt was reverted.** A link that recovered through its listening port then sent only from the ephemeral one, without evidence that this one worked.
Behind a firewall that admits only a validator's `mesh_address` as a source, it delivered nothing until it was dormant again, 2 s later.
So a cut-off outlasted the attacker's hold, which adds victims beyond k, and I3 forbids that. `link_stays_up_after_a_cut_off_behind_a_firewall_that_filters_source_ports` fails with that commit.

**The wrong conclusion from that** was that a fix needs a safe switch, and so an acknowledgement that names the port. No switch is needed. Copies had been rejected for three reasons, and each has a bound:

| objection | answer |
| --- | --- |
| Byzantine peers draw twice the traffic | at most 4 links have copies. If Byzantine peers take those, a validator behind a stale flow is as unreachable as before |
| a receiver that gets both counts the copies as a flood | after 1 s, and then every 10 s, one batch of packets has no copy. Acknowledgements name packet numbers, so one for that batch proves the configured port, and ends the copies |
| the stale flow stays alive | it does. It costs the peers one more copy of one link's packets, which the NAT discards |

A restarted peer that receives nothing acknowledges nothing, so none of its packets is fresh, and any authentic one has to count. A forged source therefore can start copies, but only toward the peer's own IP address.

**Result.** In the namespace the validator became ready, where it had not within 45 s. No wire format changed.

**Not covered.** A NAT whose outgoing address differs from the published one, and a firewall that admits only the source port of `mesh_address`.
