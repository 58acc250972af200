# Review of the fixes for the faults of 0.2.0

A model that wrote none of the fixes read them, used the program as a bank and an operator would, and ran their tests against 0fb3323.
All runs had 6 local validators, on a shared machine with a load average of 150 to 290.

## Each fault's test on the old code

| method | meaning |
| --- | --- |
| ported | the test was copied into the source of 0fb3323, and failed there at an assertion about the fault |
| steps | the fault's steps were run against the program 0fb3323, and gave the wrong result. The test stops earlier there, or needs a new interface |
| mutation | the fix was disabled in the current source, and the test failed |
| reading | by reading only |

| fault | test | method, and the old result |
| --- | --- | --- |
| resolving a settled message's `TxId` gives `expired` | `resolving_a_reference_never_contradicts_its_message` | steps: `expired`, then RJCT AB03 |
| a message pays after its `TxId` was resolved | the same | ported: ACSC |
| two returns of one amount without `RtrId` are both ACSC | `a_return_settles_only_against_its_original` | ported; by steps, 25.00 moved |
| `OrgnlEndToEndId` matches a CSV transfer | `every_stated_reference_must_be_that_of_the_original` | ported: ACSC |
| a return without `OrgnlUETR` gets "no certified payment" | the same | steps |
| the status of a return stays PDNG | `a_status_request_finds_the_return_of_a_payment_without_a_uetr` | ported |
| a camt.056 reaches a third bank | `only_the_other_party_of_a_matched_payment_gets_a_notice` | ported, for an unknown payment; steps, for a wrong `Assgne` and amount |
| a closed camt.053 changes | `a_closed_statement_keeps_its_bytes_when_the_configuration_changes` | ported |
| a cancelled or future CSV row pays | `an_unread_column_that_may_hold_a_condition_stops_the_file` | steps |
| a transfer races a message with its id as `TxId` | `a_transfer_that_races_a_message_with_its_id_as_transaction_id_pays_once` | steps: 16 of 16 paid twice |
| a respelled id outside the sample pays | `a_respelled_id_is_found_in_any_row` | ported |
| a payload settles for a creditor without a key | `no_payload_settles_between_a_revocation_and_the_new_key` | ported |
| a payload settles under a revoked key | `rotations_of_the_creditor_fail_no_payment` | ported |
| deleted archive objects go unnoticed | `expired_objects_lower_the_margin_and_are_restored_from_the_peers` | ported: no error. It does not wait for one there, because `lost_segment_count` is absent |
| an object is confirmed without its directory's fsync | `object_is_not_confirmed_until_its_directory_is_synced` | ported |
| the margin ignores paused validators | `unreachable_validators_lower_the_margin_at_once` | ported |
| a replaced validator keeps its share | `validator_that_was_replaced_while_stopped_erases_its_share_and_exits` | ported: no exit |
| an old key backup attests | `backup_from_before_the_first_epoch_is_no_attestation` | ported |
| decoding amplifies its input | `longest_lists_cost_a_small_multiple_of_their_encoding` | ported: 49 MB from 132 KB |
| waiting requests hold unbounded memory | `a_keys_large_messages_wait_while_earlier_ones_hold_its_budget` | ported |
| a malformed message's sender is not marked | `only_the_sender_is_muted_and_it_stays_reported` | reading |
| copied bundles divert the large banks | `withdrawn_copies_do_not_divert_large_banks` | not run here: it needs the new simulator. It was compared separately with the old design, on which an earlier test had passed |
| a replayed packet throttles its link | `host_that_copies_a_packet_does_not_take_over_its_link` | ported: failed in 6 of 7 runs |
| a replayed restart query delays a restart | `replayed_queries_of_earlier_starts_do_not_displace_the_current_one` | ported |
| a flood of requests starves a share's recovery | `recovery_does_not_wait_for_a_lasting_flood` | mutation: a queue that ignores usage |
| a revoked key makes repeated batches execute | `a_repeated_batch_is_skipped_despite_a_revoked_unknown_or_stale_key` | ported, without its stale bundle |
| a validator that is stopped in its key rotation never rejoins | `validator_that_was_stopped_during_its_key_rotation_rejoins` | ported |
| the only holder of a committee proof is cut off | `only_holder_of_the_proof_passes_it_on_after_its_key_is_replaced` | mutation: no proof is broadcast, or exchanged while running |
| a successor exits because its status port is in use | `successor_that_exits_at_the_handover_needs_only_a_restart_and_can_move` | ported, at the check of the port. The restart after it: reading |
| a missed handover costs the active share | `validator_that_missed_a_handover_keeps_its_active_share_in_the_next_resharing` | ported |
| a full disk stops every start | `full_disk_is_freed_without_opening_the_store` | steps, on a tmpfs of 40 MB: three starts exited |
| an archive outage blocks new ids and snapshots | `outage_delays_neither_a_snapshot_nor_the_new_ids_beside_an_archived_one` | ported: 50 unknown. The snapshot after it: reading |
| packets to a secondary address count as stray | `invalid_datagrams_displace_no_messages_after_first_drain` | ported |
| root takes the key file | `key_rotation_by_root_keeps_the_owner_of_the_key_file` | ported. It asserts nothing unless it runs as root |
| `set-addresses` does not move a new validator | `successor_that_exits_at_the_handover_needs_only_a_restart_and_can_move` | steps |
| two operator keys have no spare | `operator_change_keeps_a_spare_key_unless_told_otherwise`, `six_banks_found_a_network_and_deliver_a_pacs008_byte_for_byte` | both ported |
| recovery commands lack `archive.env` | `expired_objects_lower_the_margin_and_are_restored_from_the_peers` | mutation: the file is not read |

Three tests cover a component, but not its call: the muting of a peer, the queue of committee requests, and the freeing of a full disk at the start.

## Faults that the review found

Each was reproduced on real processes, and all but the last were run again after the fix.

| input | got | now |
| --- | --- | --- |
| a bundle reaches its gateway after that round's vote, while no other message is due | the batch was sealed and never sent. See below | it is sent |
| AM04, then a retry with a new `UETR` and the same `TxId` settles, and is repeated without its `UETR` | RJCT AM04, where 0.2.0 gave ACSC | ACSC |
| a JSON transfer under a `TxId` that two messages have | `conflict` with the wrong one | `conflict` that names neither |
| resolving the id of a rejected transfer that is also a settled message's `TxId` | `insufficient_funds` | `ambiguous_id` |
| a JSON transfer repeats that message's `TxId` and values | `conflict` with the rejected transfer, as in 0.2.0 | `conflict` that names neither |
| a message is resolved while its date is in the future, or a return before its original has settled | RJCT DT01 or AG09, and it paid later | PDNG |
| a settled return is repeated after its original's id became a `TxId`, or after an upgrade that compares more references | RJCT CH21 or AG09 | ACSC |
| a pacs.028 for a `UETR` that 0.2.0 closed after its payment had settled under `TxId` | RJCT AB03 | PDNG |
| a camt.029 without `TxInfAndSts`, in four forms | a third bank read it | FF01 |
| a refused transaction is corrected, and keeps its `UETR` | ORIGINAL-ACSC of another payment | it pays, or AM05 without an original |
| 16 of 19 unread CSV columns, such as `Wertstellung=30.06.27` and `type=reversal` | the file was valid | refused |
| a camt.053 with and without `--no-references` | one `MsgId` | two |
| `set-addresses` for a validator whose `validator.toml` is from `keygen` of 0.2.0 | it listened at its old address | an upgrade step |

**The lost batch** was in 0.2.0 too. A new test that submitted one bundle to one gateway, without hedging, got no entry in 90 s, and in about one of
ten further runs none in 6 s. The first guesses were wrong: a suspension of the author, and the mesh's reassembly. A trace showed that peers got the author's
ACKs, but no batch. `flush_frame` sent nothing if it had no shared message. With only a header share, it sent the batch without the log record that closes
the batch's round; that is from reading. `batch_that_is_sealed_after_the_vote_is_sent_and_closes_its_round` fails without the fix. With it, 42 of 42 runs of the first test passed.

## What remains

| input | result |
| --- | --- |
| a new `UETR` and `MsgId` with the `TxId` of an expired payment | AM05. After AM04 it pays |
| after the debtor has lost its key, a new payment with an old `TxId` | PDNG for ever |
| a validator catches up on a full disk of 40 MB | it outran the archiver and exited again in one of three runs |

## What held

| inputs and schedules | result |
| --- | --- |
| 3 runs of 180 payments, each with up to 5 mixed copies, resolutions, status requests and JSON transfers, through two connectors, for each registered element. The creditor's key was rotated, revoked and replaced 5 times in each run | nothing paid twice, no false ACSC or AB03, and every payload readable. A payment that got `no_creditor_key` was not blocked by its guard |
| 8 returns of 30 from a payment of 100, each sent twice through two connectors | 3 settled |
| payments of both earlier programs, repeated after the upgrade in 7 forms under each registered element | none paid twice. The unchanged copy came first, which matters for 0.1.0: it recorded no second reference |
| middle objects of 4 archives deleted, truncated, zeroed, or with one flipped bit; for data of 0.2.0, then two more disks and archives lost | all restored within 12 s; 3,494 payloads read, and three audits passed |
| all 6 `file://` archives replaced by empty directories | margin 0, new ids settled, nothing written there; margin 2 within 5 s of their return |
| a validator removed two epochs ago; `rotate-keys` twice, with a wiped disk, or while stopped for two epochs | it erased its share and exited; each rejoined |

By reading only:

- Skipping a repeated batch cannot differ from a replay. An omitted batch adds nothing before the block's first change to the configuration, and then the block is executed again in full.
- An honest sender stays within the limits on decoded replies, awaited ids and payload pages.
- Fifteen stalled uploads can hold a key's 8 MiB at one validator until TCP gives up. That delays only that key's large messages there.
- A bundle of 0.2.0 names no recipients, but it signs no data chunk count either, so no new batch can hold it.

## Tests that had been weakened

| test | change | now |
| --- | --- | --- |
| `all_disks_and_chunks_reveal_only_a_payload_that_was_sent_unencrypted`, `a_gateway_receives_neither_the_plaintext_nor_its_hash` | lost their unencrypted controls with `sends_plaintext` | the controls are back, as bundles in the form of 0.1.0 |
| `a_gateway_that_withholds_a_revocation_gets_no_payload_for_the_revoked_key` | tested a replaced key instead of a revoked one | it tests both |
| `only_the_plaintext_tells_a_retry_from_a_conflict` | no longer retries without encryption | kept: no client can, and it still has an unencrypted original |

The other governance tests changed only in their calls.
