# A link keeps its source port, although a NAT's flow can be stale

**Problem.** A validator behind DNAT that restarts with a new inner address, as a container does, never became ready. Linux keeps a flow's translation while packets arrive,
and its peers send a heartbeat every 250 ms from one port. Reproduced with nftables in a network namespace: dropping those packets until the entries had expired ended it.

| option | result |
| --- | --- |
| a dormant link stays silent until the flow expires | not built. The timeout is 30 to 180 s and unknown to the sender, and silence breaks I3 |
| send to the source of the peer's packets | not built. Whoever copies a packet could redirect the link |
| an ephemeral port for every dormant link | not built. It doubles the packets to all 43 faulty validators, and changes the ports of networks without a NAT |
| both ports for good | not built. It doubles the traffic, keeps the old flow alive, and the receiver charges copies as a flood |
| both ports while dormant, if the peer's packets come from another address; then the ephemeral one | built in 9fcd0b49, and reverted |
| only extra probes from an ephemeral port | not built. They end the dormancy, while all other packets still follow the stale flow |
| the listening port only, and a fixed inner address | chosen |

The first plan was to use the path of the peer's last fresh packet. A restarted peer that receives nothing acknowledges nothing, so none of its packets is fresh, and any authentic one has to count.

**Why it was reverted.** A link that recovered through its listening port then sent only from the ephemeral one, without evidence that this one worked.
Behind a firewall that admits only a validator's `mesh_address` as a source, as the documentation of 0.6.0 allowed, it delivered nothing until it was dormant again, 2 s later.
The trigger was any authentic packet from another address: a copy, or every packet of a peer with a NAT or a second interface. So a cut-off outlasted the attacker's hold, which adds victims beyond k, and I3 forbids that.
`link_stays_up_after_a_cut_off_behind_a_firewall_that_filters_source_ports` fails with that commit.

A safe switch needs an acknowledgement that names the port by which a packet arrived. That changes the wire format, and was not built.
