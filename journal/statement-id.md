# One camt.053 `MsgId` had two contents

**Found** by two model testers, with the reproduction scripts `statement_id_has_two_contents` and `statement_bytes_after_key_loss`. After a lost key the references were silently gone.

**Cause.** The `MsgId` followed from the range and the options, but the content also depends on the keys, and on the release.

**Fix.** It ends in a hash of the document, which is therefore written twice. The command warns of entries whose key is lost.

**Test.** `a_statement_without_a_lost_keys_references_has_another_identifier_and_a_warning` failed before the fix.

**Cost.** Every `MsgId` changes once, and a camt.053 takes twice as long to write.
