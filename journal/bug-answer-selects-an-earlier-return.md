# An answer to a reserved return got an earlier return's ACSC

**Found by** a model tester of [the same mistake for payments](bug-status-request-selects-an-immediate-payment.md). No recent change caused it.

**Steps.** A bank requires acceptance, and has accepted a partial return. The dishonest sender gives a second return the payment's `TxId` or `InstrId` as its `RtrId`, and the first return's location as its own `ClrSysRef`.
A pacs.002 or a pacs.028 that repeats both, without `OrgnlMsgId`, gets ACSC while the second return is unpaid.

**Cause.** The location selected the first return, and the stated `RtrId` passed as a reference of the payment. The search of other members did not read a return's own `ClrSysRef` either.

**Fix.** The message is pending if the stated `RtrId` is that of another reservation of the located return's sender. The search of other members reads a return's `ClrSysRef`.

**Cost.** One look-up if an incoming return is named by its location and by another reference than its `RtrId`. If its sender has used the payment's `TxId` as another return's `RtrId`, the message needs the `RtrId` in `OrgnlInstrId`.

**Test.** `an_answer_to_a_reserved_return_selects_no_earlier_return`.
