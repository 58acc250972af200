# Lost bundles waited 6 s

**Found by** earlier benchmark runs as a rare tail, and by a model tester as a certain one: cut off the gateway that a bank used last, again and again.

**Symptom.** After six or seven bursts, each further one took 6.4 s.

**Cause.** Copies add to a debt, which only timely bundles repaid. A bank whose bundles were mostly lost, or that sent nothing between bursts, never repaid it.

**Fix.** The debt exists to keep copies from amplifying congestion, so it now ends where there is evidence of none:

- A copy is repaid on completion if its primary certified nothing in the second half of the wait, although the network did. A congested gateway still follows the ledger.
- The debt decays with a time constant of 2 s while the client has no unfinished bundle.

An earlier attempt repaid every copy that was itself timely, and amplified congestion up to 1.9 times (`connector-rate.md`). With this change the highest amplification of 2,500 seeds of `congestion_at_every_gateway_is_not_amplified` was 1.40, against the limit of 1.5.
That model never reports the height of outcomes, so it exercises only the decay.

My first rule required all first primaries to be stalled, and missed the case where a small network makes the cut-off gateway a standby and a holder of a copy too.

**Tests.** `copies_of_bundles_whose_gateways_were_cut_off_leave_no_debt` and `debt_from_dropped_bursts_decays_between_them`, which failed at the fifth and the sixth bundle.
In the tester's reproduction script, `lost_bundle_waits_six_seconds`, all 14 bursts take under 1 s.

## Gateways that lose only their outgoing packets

A bank that sent without a pause could still use up the debt if most of its weight was lost by gateways that stayed current. A model tester showed that on real processes, in 3 of 6 runs of `one_way_cut_off_keeps_copy_debt`,
which drops only the outgoing packets of the gateway in use.

I tried repaying the copies of late bundles once three in a row had been answered within 750 ms of their copies, later also only while no bundle was 1.5 s old. Under congestion at every gateway that amplified a light load up to 2.3 times in 1,500 seeds,
probably because enough copies make every bundle prompt. It was not kept.

**Fix.** Only the primary can tell a lost batch from a long queue. It now sends the hint `Overtaken` for an own batch that later ones have overtaken. Such a bundle is copied whatever the debt, and its copies are repaid. Standbys must still ask for it, within their credit.
Nothing overtakes a batch in an idle network, so the primary also reports a bundle that is overdue while no other author has an uncertified batch.

| 20 bursts of 200 transfers on 6 validators, one run each | slowest before | after |
| --- | --- | --- |
| no other load | 6.4 s | 0.6 s |
| two other banks send | 6.8 s | 0.5 s |

**Tests.** `copies_of_bundles_whose_gateways_report_the_loss_leave_no_debt` replaces the expected failure. `reported_loss_is_copied_whatever_the_debt` and the gateway's `overtaken_batches.rs` are new.

**Cost.** One more message in version 3 of the client protocol. No release speaks that version, so no released client or validator can meet it. Like `Received`, it goes only to subscribers.

**What remains.** A Byzantine primary can lose bundles, stay current and report nothing. It then uses up the debt as before, until the ranking avoids it. `known_issue_busy_client_exhausts_its_debt_if_byzantine_gateways_hide_their_losses` shows that with gateways that all do so, which exceeds f.
