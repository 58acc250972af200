# An activation could destroy the committee's key

**Found by** a model tester. That q confirmations may include f Byzantine ones was known before.

**How it showed.** With n = 6, three validators restored the documented key backup, one at a time, while an activation waited for its approval. Each recovered its current share and was ready.
`approve` then printed `applied` and "6 validators hold their new shares". All erased their old shares, three new ones remained, and q = 4: no certificate ever again.

**Cause.** A confirmation says that a share was on disk at the resharing, up to 720 hours earlier. A backup has no pending share, and a recovery restores only the current one.
Nothing asked again, and nothing asked for more than q confirmations.

**Fix.** A fourth step, `CheckShare`, asks each confirmer to sign a nonce and its share key with its identity key, after it has read its key file. It is relayed like the other steps.
`change`, `activate` and `approve` run it just before they submit, and refuse below q + f holders. `--allow-missing-shares` accepts q. The missing validators are named in every case.

| rejected | why |
| --- | --- |
| a ledger threshold of q + f | f withholders and one absent validator would have a veto, and old history must replay |
| keep the old shares until q + f have confirmed the new epoch | withholders could block the erasure for ever |
| sign the nonce with the new share | it would make the share sign a coordinator's input before the activation, and a Byzantine holder can withhold later anyway |

**What remains.** A key file that is lost between the check and the boundary, normally about a second, counts like one that is lost after it. The f spare holders cover that.
A program that submits an activation through the library must call `find_share_holders` itself.

**Cost.** One more round trip, or `--step-timeout` if a confirmer has stopped since. A change with more than k validators down needs the option.
One existing test, which changes the committee with exactly q validators, now passes it.

**Tests.** `activation_is_refused_once_restored_key_files_have_lost_their_new_shares` and `change_with_only_q_holders_needs_an_option_that_names_the_others`.
The tester's reproduction script is `stale_activation_destroys_key`.
