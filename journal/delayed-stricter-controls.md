# Two delays of a control that no rule can order

These are arguments. No option below was built.

## A stricter limit or a freeze after a loosening

A request whose outcome is unknown (504, or exit code 3) can apply after the administrators have loosened that control. Each answer is true: the caller was told that it may still take effect, and the account and the stream show it. The account is then stricter than the bank last meant.

A fix must refuse a stricter control because a loosening has come first. But the holder of the client key chooses when an approved loosening is submitted, and may be a thief. The ledger sees the same two entries in both of these histories:

| history | the right result |
| --- | --- |
| a freeze is delayed, the bank repeats it elsewhere, and later unfreezes | not frozen |
| the bank freezes after a theft. The thief [delays that](freeze-behind-a-thiefs-junk.md), and submits an approved proposal from the same machine | frozen |

| option | why not |
| --- | --- |
| refuse a control that has arrived before the last loosening's block | the thief voids the freeze in the second history |
| compare with the time of the approvals | the administrators may approve during the delay, without knowing of the theft. A slow clock of the freeze's sender also voids it |
| a sequence, as for `sign_off` | a freeze waits for reads, and the thief can use up each next id |
| a short lifetime | the freeze expires under the same delay |

Each option trades a needless restriction, which one more approval removes, for a freeze that fails. So the stricter control wins.

## A request that a proxy delays

`POST /v1/controls` has no time and no id. A copy that a proxy delivers late has the same bytes as a new request, which must apply. So no connector can tell them apart.
Only the caller can supply the order. An optional field would protect no existing program, and a required one would break all. A proxy must drop a request whose caller has disconnected.

The caller's own send buffer is such a proxy, if payments [saturate its HTTP/2 connection](bug-control-in-a-paused-socket.md). See `known_issue_a_control_that_a_proxy_delays_follows_a_later_one`.
