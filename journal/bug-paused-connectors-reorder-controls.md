# A control that waits in a paused connector can still undo a later one

**Found by** a model tester of [the fix for paused connectors](bug-control-after-a-halt-is-superseded.md), which left this case open. The first row also showed before it.

**Steps.** Start a cluster of four, and three connectors of member 0. Through the third, set `{"control": "sign_off"}` at `/v1/controls`.

1. Send SIGSTOP to the second connector, and 0.7 s later to the first.
2. Send `{"control": "sign_off", "off": true}` to the first, and keep that connection open.
3. After 2 s send `{"control": "sign_off"}` to the second, and resume it 1 s later. The request gets 200.
4. Resume the first, and read `/v1/account` 2.5 s later.

| variant | trials in which the earlier request has won, so that `signed_off` is false |
| --- | --- |
| as above | 4 of 4 |
| both requests wait in one paused connector | 4 of 8 |
| the first connector is paused first | 0 of 4 |
| the earlier caller disconnects during the pause, with one or two connectors | 0 of 8 |

The payments guide promises that requests are ordered by their arrival at a connector's machine, and that an overtaken one gets 409.

**Cause.** Each request that had waited counted as having arrived at the start of its connector's pause. That is a lower bound, and the change's nonce stored it as the arrival.
So the order of the pauses decided, and within one pause the order in which the sockets were read.

**Fix.** The arrival is an interval. The nonce stores its upper bound, and a delayed request compares its lower bound with that. Of two requests whose intervals overlap, the second to reach the ledger gets 409, so no 200 is undone.
The cost is a needless 409 for a second change within the second after a pause.

**The same mistake elsewhere.** `pelham control --id` bypassed the control's sequence, so any delayed request could undo it. It now records the change in the sequence too, [after the entry under its id](bug-control-with-an-id-applies-twice.md).

**Tests.** `a_control_from_a_paused_process_undoes_none_that_may_have_arrived_later` and `command_with_an_id_supersedes_a_delayed_request`.

**What stays open.** A delayed stricter limit or freeze can follow a loosening by the administrators within its 10 minutes. A sequence would stop it, but a freeze would then wait for reads, and a thief with the client key could lengthen the sequence.
The other remedy is a time for each control in the account's certified state. Neither was tried, because the delayed request only tightens. `known_issue_a_delayed_freeze_follows_a_loosening_by_the_administrators` shows it, and [a later entry](delayed-stricter-controls.md) says why it stays. The entry under a command's `--id` had no order either, [until it was announced](bug-delayed-control-with-an-id.md).
