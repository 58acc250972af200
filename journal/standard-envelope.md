# A message in the envelope of ISO 20022 got FF01

**Found** by a model tester, with the script `standard_envelope_is_rejected`. Release 0.5.0 has the bug.

**Cause.** An ancestor whose name contains `Envlp` counted as a quotation, because of `SplmtryData/Envlp`. The root of nvlp.001 is `BizMsgEnvlp`.

**Fix.** That element is no quotation if the message is in its `Doc`. Every other rule for envelopes still applies.

**Test.** `the_standard_envelope_pays_only_the_message_in_its_doc_element` failed before the fix.

**Cost.** FF01 is not stored, so bytes that an earlier release refused settle if they are sent again. A copy that was paid without the envelope stops them, if it kept its references.
