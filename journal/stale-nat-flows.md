# A new source port for a stale NAT flow

**Problem.** A validator behind DNAT that restarts with a new inner address, as a container does, never became ready. Linux keeps a flow's translation while packets arrive,
and its peers send a heartbeat every 250 ms from one port. Reproduced with nftables in a network namespace: dropping those packets until the entries had expired ended it.

| option | result |
| --- | --- |
| a dormant link stays silent until the flow expires | not built. The timeout is 30 to 180 s and unknown to the sender, and silence breaks I3 |
| send to the source of the peer's packets | not built. Whoever copies a packet could redirect the link |
| an ephemeral port for every dormant link | not built. It doubles the packets to all 43 faulty validators, and changes the ports of networks without a NAT |
| both ports for good | not built. It doubles the traffic, keeps the old flow alive, and the receiver charges copies as a flood |
| both ports while dormant, if the peer's packets come from another address; then the ephemeral one | chosen |

The first plan was to use the path of the peer's last fresh packet. A restarted peer that receives nothing acknowledges nothing, so none of its packets is fresh, and any authentic one has to count.

An attacker who cuts a link for 2 s and copies a packet can therefore move it to an ephemeral port. That matters only behind a firewall that filters source ports: the link is dormant again after 2 s,
and then returns to the listening port. The choice reads only the link's state, and no tag (I1). The cost under attack was not measured.
