# Leads about payments that were no bugs

Model testers reported these. I tried the first two on 6 validators.

| lead | result |
| --- | --- |
| a notice got HTTP 400 during a revocation | It is the documented AC06. During 8 revocations of the receiver's key, 297 of 589 new notices got it, and each of 60 that I sent again was delivered. All 589 repeats of delivered notices kept ACTC |
| a resolved return without `RtrId` settles under a new `MsgId` | It does, and that is its new attempt: `MsgId` is the only name of such a return. The same message keeps AB03 |
| the connector exits with 2 after `replace-key` | It [did not show](reconnect-after-rotation.md) with the new key in its file. Without a current key there, the exit is intended |
| an event stream resets a consumer that reads 8 KB/s | The tester reproduced it. It is the cost of [noticing vanished consumers](vanished-consumers.md), and loses nothing. The connector's limits now state it |
