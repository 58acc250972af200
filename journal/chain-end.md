# A pacs.009 paid an earlier hop of its chain

**Found** by a model tester, with the reproduction script `creditor_agent_pays_earlier_hop`. The signer was `CdtrAgt`, and the money went to `IntrmyAgt1` instead of `Cdtr`.

**Cause.** The chain held only one of `CdtrAgt` and `Cdtr`, and the search for the signer skipped the chain's last bank. A signer that was not found was assumed to follow `DbtrAgt`.

**Fix.** The chain has both, in credit transfers and in `RtrChain`. A signer that is only its last bank is its own creditor (AG01). One that precedes two different banks gets AGNT; it used to pay the later one, which was a guess. A return that an earlier release settled with such a chain keeps its status.

**Test.** `crates/iso20022/tests/chains.rs` compares all 2,187 chains of seven roles, as a pacs.009 and as a pacs.004, with a model. It failed before the fix.

The first fix also appended `OrgnlTxRef/Dbtr` to a return's chain, and looked for an earlier settlement only after AGNT. A model tester's script `return_to_own_bank_chain_rejected` showed valid and settled returns that then got AG01. That chain again ends at the original's `DbtrAgt`, and every refusal first searches the returns to each bank that the message names: `a_return_keeps_the_status_that_an_earlier_release_gave_its_chain`.

The signer's last position alone cannot decide: a bank that funds its own account at another bank is both `Dbtr` and `Cdtr`.
