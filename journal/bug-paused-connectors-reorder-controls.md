# A control that waits in a paused connector can still undo a later one

**Found by** a model tester of [the fix for paused connectors](bug-control-after-a-halt-is-superseded.md), which leaves this case open. The first row also showed before it.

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

**Cause.** Each request that has waited counts as having arrived at the start of its connector's pause. That is a lower bound, and the change's nonce stores it as the arrival.
So the order of the pauses decides, and within one pause the order in which the sockets are read.

**Proposed fix.** Treat the arrival as an interval. Store its upper bound in the nonce, and compare a delayed request's lower bound with that. The second of two requests whose intervals overlap then gets 409, and no 200 is undone.

**Test.** None yet.
