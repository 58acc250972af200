# The journal

Each entry records one design decision or finding as it stood then: the problem, the options with their numbers, and what failed. [`docs/`](../docs) describes the present.
In each area, read the key decisions first. Before you remove a mechanism, search the other entries: they say which fault or attack it answers.

A *superseded* entry describes a mechanism that is gone, though its failure case still has to hold. The marks follow what the later entries state, so an entry without one can be outdated too.

- [Agreement and rounds](#agreement-and-rounds)
- [Ledger time and clocks](#ledger-time-and-clocks)
- [Restarts and recovery](#restarts-and-recovery)
- [The mesh and connections](#the-mesh-and-connections)
- [CPU time and cryptography](#cpu-time-and-cryptography)
- [Admission, hedging and overload](#admission-hedging-and-overload)
- [Reads, streams and payloads](#reads-streams-and-payloads)
- [Ledger rules and scheme payments](#ledger-rules-and-scheme-payments)
- [Payment identity and upgrades](#payment-identity-and-upgrades)
- [CSV, ISO 20022 and statements](#csv-iso-20022-and-statements)
- [The connector](#the-connector)
- [Storage, archive and repair](#storage-archive-and-repair)
- [Keys, governance and the committee](#keys-governance-and-the-committee)
- [Monitoring and local clusters](#monitoring-and-local-clusters)
- [Tests and the benchmark](#tests-and-the-benchmark)
- [Measurements](#measurements)
- [Bugs](#bugs)

## Agreement and rounds

**Key decisions**

- [Starved voters, and the waits of a round](starved-voters.md)
- [What a straggler waits for](stragglers.md)
- [The shape of the validator's core](core-state-machine.md)
- [When a validator votes for someone else's choice](adoption-threshold.md) *In part superseded by [ledger-time](ledger-time.md).*
- [Model checking the voting rule](model-check.md)
- [Early header shares](early-header-shares.md)
- [Rejoining faster, with fewer packets](rejoining.md)
- [Shorter rounds, and fewer control bytes](shorter-rounds.md) *In part superseded by [cheap-batches](cheap-batches.md), [speculative-proposals](speculative-proposals.md), [timely-acks](timely-acks.md), [waits-of-a-round](waits-of-a-round.md).*
- [Proposals on timely ACKs](timely-acks.md)
- [A round under attack on 120 machines](rounds-on-120-machines.md)
- [The waits of a round under attack](waits-of-a-round.md) *In part superseded by [rounds-on-120-machines](rounds-on-120-machines.md).*
- [The tick follows the machine](adaptive-tick.md)
- [Giving the data steps k spare validators](spare-data-validators.md)
- [Finalizing when fsyncs, links or executors are slow](slow-steps.md) *In part superseded by [waits-of-a-round](waits-of-a-round.md).*
- [Resuming after a stall of any length](long-stalls.md)
- [Rotating pauses](rotating-pauses.md)
- [The leak test](leak-test.md)

**Other entries**

- [Making the adversary hurt, and what it found](adversary-and-tail.md)
- [Searching for attacks, and reviewing the mesh and the liveness argument](attack-search.md)
- [Combining certificates or verifying a peer's](certificate-combining.md)
- [A failed write of `timing.json` counted as saved](failed-timing-write.md)
- [When a validator flushes a frame](flush-policy.md)
- [Byzantine shares hid the height at which peers waited](hidden-wait-height.md)
- [The largest batches did not fit two limits](large-batch-messages.md)
- [Under a fast rotation, late first votes depend on tags](late-first-votes-depend-on-tags.md)
- [A pause during an outage made a round overdue](pause-hides-outage.md)
- [Review of the protocol changes of 0.3.0](protocol-review.md)
- [Meeting 2 s under rotation on two cores](rotation-and-cpu.md)
- [Proposals on ACKs](speculative-proposals.md) *In part superseded by [timely-acks](timely-acks.md).*
- [A validator with a hung disk counted as voting](stalled-validator.md)
- [The timing of steps and batches](step-timing.md) *In part superseded by [speculative-proposals](speculative-proposals.md).*
- [`timing set` reset the tick](timing-resets-tick.md)
- [Leads in the validator that were no bugs](validator-leads.md)
- [Waits that a long tick made needless](one-machine-waits.md)

## Ledger time and clocks

**Key decisions**

- [Ledger time from the readings in batches](ledger-time.md)
- [Which clock gives a bundle's submission time](submission-time.md)
- [Counting expiry from the ledger's time](expiry.md)

**Other entries**

- [A client's reading of the validators' clocks ignored k](client-clock-ignores-k.md)
- [A client waited for more clocks than a reduced committee's quorum](client-clock-in-reduced-committee.md)
- [A client took its time from stepped wall clocks](client-reads-stepped-clock.md)
- [A slow local clock expired a transfer at the end of an outage](slow-clock-in-outage.md)

**Superseded by [ledger-time](ledger-time.md)**

- [Block 1 could still be backdated](backdated-first-block.md)
- [Wall clock steps](clock-steps.md)
- [A corrected drift stayed in ledger time](corrected-drift.md)
- [Delays and outages misled the clock guard](delays-mislead-the-clock-guard.md)
- [A pause confirmed part of a clock's step back](pause-during-step-back.md)
- [More than k starts during a clock step moved ledger time](reboots-during-clock-step.md)
- [One restart during a clock step moved ledger time](restart-during-clock-step.md)
- [A restart forgot the proposals that contradicted a clock step](restart-forgets-clock-contradictions.md)
- [The correction of a drift of more than f + k clocks waits 15 minutes](shared-drift.md)
- [A validator with a slow clock counted as voting](slow-clock-counts-as-voting.md)
- [Clock steps of up to 5 s confirmed themselves](small-clock-steps.md)
- [A timestamp can identify a past proposer](timestamp-identifies-a-skewed-proposer.md)

## Restarts and recovery

**Key decisions**

- [Restarting without a spare validator](restart-rules.md)
- [Abstaining after a reboot](abstention-after-reboot.md)
- [A reboot with exactly q running still needs an attestation](reboot-with-a-bare-quorum.md)
- [Restarting a network that has lost too many disks](network-restart.md)
- [A separate vote log](vote-log.md) *In part superseded by [cheap-batches](cheap-batches.md).*

**Other entries**

- [An interrupted `restart-network` could not be repeated](interrupted-network-restart.md)
- [`restart-network` called honest reports invalid](restart-across-epochs.md)
- [A network restart just before a handover left every validator recovering](restart-at-handover.md)
- [A network restart of 0.4.0 could not continue after an upgrade](restart-files-of-earlier-releases.md)
- [A network restart did not ask for the settlement operator's receipts](restart-omits-operator-receipts.md)
- [A restart's refusal stated a possible loss as certain](restart-refusal-overstated-the-loss.md)
- [A restart plan relied on an unconfirmed archive without saying so](restart-relied-on-an-unconfirmed-archive.md)
- [A network restart ignored lost archive segments](restart-with-lost-segments.md)
- [A network restart approved a history that no disk held](restart-with-unfinished-backfill.md)
- [A network restart could not continue from a snapshot](restart-without-history-had-no-override.md)
- [A restart for rotated keys dropped `--recover`](rotation-dropped-recover.md)
- [`restart-network` took an earlier incident's approval for its own](stale-restart-directory.md)
- [One surviving disk offered no snapshot](survivor-offers-no-snapshot.md)
- [Sequence numbers of void rounds outlived a recovery](void-sequence-numbers.md)

**Superseded by [abstention-after-reboot](abstention-after-reboot.md)**

- [A restore after a reboot, without `--recover`](silent-restore.md)

**Superseded by [restart-rules](restart-rules.md)**

- [The restart stalemate](restart-stalemate.md)

## The mesh and connections

**Key decisions**

- [The unordered mesh](unordered-mesh.md)
- [The frame transport](transport.md)
- [Random packet loss](packet-loss.md)
- [The repair status travels in packet headers](status-in-packet-headers.md) *In part superseded by [service-probes](service-probes.md).*
- [A link also sends to the port from which its peer's packets come](stale-nat-flows.md)
- [Bounded decoding](bounded-decoding.md)

**Other entries**

- [The two ends of a link rotate addresses at different rates](address-rotation-rates.md)
- [Evicted connections kept their descriptors](evicted-sessions.md)
- [Cut-offs limited a link's packets, and a peer drew probes](feigned-loss-draws-probes.md)
- [With its first name server down, a validator never recovered](first-name-server-down.md)
- [Junk on one connection extended a request that was withheld on another](junk-extends-withheld-request.md)
- [A late look-up replaced a mesh address that worked](late-lookup-breaks-link.md)
- [A full response quota closed the wrong connection](overflow-closed-wrong-connection.md)
- [A path that dropped large packets stalled settlement](path-mtu-black-hole.md)
- [Medium packets hid a path's black hole](path-mtu-medium-packets.md)
- [A validator whose packets were dropped reported itself ready](ready-while-unheard.md)
- [Replayed packets kept a restarted validator unheard](replays-displace-live-peer.md)
- [A name's silent first address blocked every connection](silent-first-address.md)
- [A catch-up on a slow link downloaded many times its data](slow-link-catch-up.md)
- [Offline DNS servers stalled healthy gateways](slow-name-lookups.md)
- [Stalled uploads blocked their member](stalled-uploads.md)
- [Links to names with two addresses kept flapping](two-addresses-flap.md) *In part superseded by [address-rotation-rates](address-rotation-rates.md).*
- [A validator whose packets were lost became ready when its peers restarted](unheard-after-peer-restarts.md)

## CPU time and cryptography

**Key decisions**

- [Huge pages, and reusing the last freed block](huge-pages.md)
- [The fixed cost of a round](frame-path.md)
- [The cost of batches and their ACKs](cheap-batches.md)
- [Eight-lane curve kernels](curve-kernels.md)
- [Erasure coding or full replication](erasure-coding.md)
- [Merkle hashing across SIMD lanes](merkle-hashing.md)
- [The validator process: allocator and threads](runtime.md) *In part superseded by [fresh-memory](fresh-memory.md).*
- [What the client verifies, and what that costs](client-verification.md)

**Other entries**

- [Review of the cryptography](cryptography-review.md)
- [A partial certificate can name validators that have not signed](forgeable-partial-certificates.md)
- [Page faults](fresh-memory.md)
- [What limits 120 validators on one machine](one-machine-profile.md)
- [Junk follows the tick](junk-credit.md)
- [Short interpolation weights](interpolation.md)
- [Bytes in the log and in ACKs](log-and-frame-bytes.md)
- [The Python verifier printed forged fields as valid](python-verifier-forged-fields.md)
- [Review of the resharing, the handover and the payload encryption](resharing-and-encryption-review.md)
- [The validator's CPU time](validator-cpu.md) *In part superseded by [adaptive-tick](adaptive-tick.md), [frame-path](frame-path.md), [fresh-memory](fresh-memory.md).*
- [Each verifier accepted malformed receipts that the other refused](verifiers-and-json-types.md)

## Admission, hedging and overload

**Key decisions**

- [Why a thief's junk can delay a freeze](freeze-behind-a-thiefs-junk.md)
- [Where the slowest bundles wait](near-gateways.md)
- [One limit, one queue and standby gateways](five-rules.md)
- [Admitting batches when 33 authors flood](admission.md)
- [Sharing capacity among debtors](debtor-admission.md)
- [A window for each client](admission-window.md)
- [One budget for copies](copy-budget.md)
- [A large bank's uplink collapsed](upload-window.md)
- [Gateways grant the window's growth](fair-window.md)
- [The window throttled two-phase payments and cold starts](two-phase-window.md)
- [A probe tells a slow link from a trickling source](downlink-probes.md)
- [Choosing gateways and hedging](gateway-routing.md) *In part superseded by [copy-budget](copy-budget.md).*
- [Which load controls are needed](load-control.md)
- [When to form a bundle](bundle-timing.md)

**Other entries**

- [Telling clients when a quorum holds their bundle](availability-reports.md)
- [A catch-up put rate-limited members into debt](catch-up-charges-rate-limit.md)
- [Fewer copies and packets from clients](copies-and-packets.md)
- [Lost bundles waited 6 s](copy-debt-of-lost-bundles.md) *In part superseded by [copy-budget](copy-budget.md).*
- [Overload when execution is the limit](executor-overload.md)
- [Large banks under loss, and above the peak load](large-banks.md) *In part superseded by [admission-window](admission-window.md), [copy-budget](copy-budget.md).*
- [Batches of old rounds did not count as usage](old-batches-escape-usage.md)
- [Overload, cold starts and false hedges](overload.md) *In part superseded by [admission-window](admission-window.md), [connector-overload](connector-overload.md).*
- [A removed member without a limit ended the shares by rate](removed-member-rate-shares.md)
- [Repeated transfer IDs](repeated-ids.md)
- [A restarted gateway forgot a member's debt](restart-forgets-debt.md)
- [A flood of settling transfers made honest ones late](settling-flood.md)
- [A skipped `Submit` counted as an acknowledgement](skipped-submit-as-acknowledgement.md)
- [A payment file on a slow uplink ended `unknown`](slow-uplink.md)
- [The backlog of a stall counted as a burst](stall-charges-rate-limit.md)

## Reads, streams and payloads

**Key decisions**

- [Why the event stream of a very slow consumer is closed](slow-stream-consumers.md)
- [Where a two-phase payment waits between its commits](two-phase-waits.md)
- [Monotonic and fresh reads](read-freshness.md)
- [Replaced validators and a tight committee](tight-committee-reads.md)
- [Payload delivery](payload-delivery.md)
- [Pushing payloads](payload-push.md)
- [Reading payloads at availability](reads-at-availability.md)
- [Replicas read from the ACKers](reads-from-ackers.md)
- [Dividing a bank's stream](stream-partitions.md)
- [The observer is a member's client with a validator's store](observer.md)
- [Payload encryption](payload-encryption.md) *In part superseded by [token-keys](token-keys.md).*
- [A lease on encryption keys](key-lease.md)
- [Payloads on busy machines and full links](payloads-on-busy-machines.md)

**Other entries**

- [Added validators answer polls where a quorum needs them](added-validators-in-polls.md)
- [A backlog delayed the same client's live stream](backlog-delays-live-stream.md)
- [Reads of a backlog never finished](backlog-reads.md)
- [A hung archive read held up other reads](blocked-read-jobs.md)
- [A client could encrypt to a revoked key without a limit](ciphertext-for-revoked-key.md) *In part superseded by [key-lease](key-lease.md).*
- [Long polling never passed a backlog on a slow link](entry-page-on-slow-link.md)
- [Large creditors](large-creditors.md)
- [Payloads of 64 KiB stalled on a link of 128 kbit/s](large-payloads-on-slow-link.md)
- [A stream stops at a lost payload](lost-payload-stops-stream.md)
- [A cut-off minority denied a settled transfer](minority-witnesses.md)
- [Streams delivered `missing_key` after a rotation](missing-key-after-rotation.md)
- [A new command could miss the previous command's receipt](newest-before-certificate.md)
- [Receipts and streams from old heights](old-receipts.md)
- [The operator's stream showed its markers as rejected transfers](operator-watch-shows-markers.md)
- [A read with `--validator` waited at a replaced validator's old address](pinned-read-old-address.md)
- [The connector's receipt route failed without the payload](receipt-needed-payload.md)
- [A bare quorum of a reduced committee served no client](reduced-committee-reads.md) *In part superseded by [added-validators-in-polls](added-validators-in-polls.md).*
- [A replaced validator could deny a bank's own id](replaced-validator-denies-own-id.md)
- [A replaced validator counted toward "newest"](replaced-validator-in-poll.md)
- [Payloads and revoked keys](stale-keys.md)
- [A stream never learned new addresses](stream-misses-committee.md)
- [A supervisor with a revoked key silently missed payloads](supervisor-without-key.md)
- [A valid cursor was refused as beyond the ledger](timeout-disproved-height.md)
- [One trickling validator delayed a stream by up to 30 s](trickling-validator-delays-stream.md)
- [Answers rested on the genesis, or on a cached configuration](uncertified-configuration.md)
- [A cursor was accepted unchecked after an outage](unchecked-cursor.md)
- [A dishonest debtor can settle a transfer whose payload is unreadable](unreadable-payloads.md)
- [`watch` ignored signals, aborted on a closed pipe, and resumed past unread lines](watch-output.md)
- [`watch` seemed to lose one payment around a key rotation](watch-start-height.md)

## Ledger rules and scheme payments

**Key decisions**

- [Two delays of a control that no rule can order](delayed-stricter-controls.md)
- [A removed directory entry leaves a tombstone](directory-tombstones.md)
- [Instruction kinds and atomic groups](instruction-kinds.md)
- [The rule version is ledger state](rule-version.md)
- [Open payments and derived entries](open-payments.md)
- [The queue and offsetting](offsetting.md)
- [Linked reservations form a ring](linked-reservations.md)
- [A block's cost follows the accounts that it touches](account-tables.md)
- [The executor's cost for each transfer](executor-cost.md)
- [The configuration in parts](configuration-parts.md)
- [One header revision for snapshots, key changes and filtered streams](header-version-2.md)
- [Open payments in the banks' interfaces](scheme-interfaces.md)

**Other entries**

- [A block version for changed rules](block-version-3.md)
- [An accepted configuration outgrew a message](large-configuration.md)

## Payment identity and upgrades

**Key decisions**

- [A request's answer is the entry under its id](identity-by-entry.md)
- [The client submits groups, and decides from one entry](client-groups.md)
- [One cut-over instead of compatibility in every rule](cut-over.md) *In part superseded by [upgrade-replay](upgrade-replay.md).*
- [Replaying old requests after the upgrade](upgrade-replay.md)
- [The last guesses on a new network](last-wrong-answers.md)

**Other entries**. Most precede [identity-by-entry](identity-by-entry.md), so their cases hold and their fixes may be gone.

- [Telling a repeat from a new payment](already-settled.md) *In part superseded by [identity-by-entry](identity-by-entry.md).*
- [A copy lost its true answer after the upgrade](answered-copy-after-upgrade.md)
- [An `OrgnlTxId` selected an unreadable payment by its `EndToEndId`](contradicted-unreadable-original.md)
- [A copy's ACSC became CH21 after its `TxId` was reused (open)](copy-after-reused-transaction-id.md)
- [The documents disagreed on a return whose resolution gave CH21](corrected-return-after-resolution.md)
- [A delivered notice changed to PDNG](delivered-notice-pending-after-key-loss.md)
- [A transaction with another `UETR` was taken for a copy](distinct-uetr-as-moved-reference.md)
- [An `EndToEndId` collided with another payment's `TxId`](end-to-end-id-as-transaction-id.md)
- [A registered `EndToEndId` got CH21 without a message type](end-to-end-id-without-message-type.md)
- [An expired return got the ACSC of its new attempt](expired-return-got-later-outcome.md)
- [A return got AB03 after its corrected copy had settled](expiry-after-a-corrected-return.md)
- [AB03 for a return without an original was not final](expiry-without-an-original.md)
- [A pacs.028 that identified the returned payment got PDNG](identified-return-stays-pending.md)
- [A large message never got its outcomes after a key rotation](large-message-repeat.md)
- [A resent message of 0.1.0 or 0.2.0 got another payment's `ClrSysRef`](location-of-a-released-payment.md)
- [A return with a wrong `OrgnlUETR` got AB03 after its corrected copy had settled](no-expiry-without-a-selected-original.md)
- [A notice that 0.2.0 had delivered got FF01](notice-about-whole-message.md)
- [A notice to a removed member was ACTC](notice-to-removed-member.md)
- [A transaction got the outcome of another, unreadable payment](outcome-of-an-unreadable-payment.md)
- [Overlapping messages both looked new if a guard conflicted](overlapping-after-conflict.md)
- [A debtor's own `ClrSysRef` was taken for a location](own-clearing-reference.md)
- [ACSC for a transfer with other values](payload-without-values.md)
- [Leads about payments that were no bugs](payment-leads.md)
- [Transactions stayed PDNG after a lost key](pending-after-key-loss.md)
- [A return with a placeholder as its `RtrId` paid again](placeholder-return-id.md)
- [A transaction that 0.3.0 refused paid after the upgrade](refusals-of-0.3.0.md)
- [A regenerated copy got AM05](regenerated-copy.md)
- [A resolution stated a rejection beside a settled copy](rejection-beside-settled-copy.md)
- [A correct AB03 of 0.4.0 became AG09](released-expiry-after-upgrade.md)
- [A return that 0.3.0 settled got AM05 after the upgrade](released-return-with-later-number.md)
- [A return of 0.4.0 without a `RtrId` paid again](released-return-without-id.md)
- [A transaction that got AM05 paid when its message was sent again](repeated-id-in-message.md)
- [Two requests to one connector both reported a new payment](repeats-in-one-bundle.md)
- [A copy could settle under another message's UETR](reserved-id.md)
- [A resolved transaction paid once its creditor or currency was added](resolution-beside-corrected-copy.md)
- [Resolutions of a transaction with an unknown creditor or currency](resolution-without-values.md)
- [`resolve` could not stop a payment that was not yet valid](resolve-before-due.md)
- [A creditor's `resolve` called a settled payment `expired`](resolve-incoming-uetr.md)
- [`resolve` read a member's whole history](resolve-reads-history.md)
- [The copy of a resolved transaction gets AB03 beside a settled payment](resolved-copy-beside-settled-payment.md)
- [A resolved id expired later transactions with that `EndToEndId`](resolved-id-expires-end-to-end-id.md)
- [The receipt from `resolve` did not prove its payload](resolved-receipt-opening.md)
- [A resolved return settled if its copy named the original differently](resolved-return-by-location.md)
- [A resolved return paid if another payment had its original's `TxId`](resolved-return-with-reused-reference.md)
- [A resolved return of a CSV, JSON or command transfer paid](resolved-return-without-registered-element.md)
- [Transfers with the ids of returns stalled a stream and a statement](return-checks-stall-reads.md)
- [Two returns whose `RtrId` differed in letter case were one](return-id-case.md)
- [A return could be returned](return-of-return.md)
- [Returns without a ledger rule](returns-and-notices.md) *In part superseded by [identity-by-entry](identity-by-entry.md).*
- [Returns that named their originals by location took gigabytes](returns-by-location.md)
- [A copy paid again if a third payment had its `TxId` first](reused-transaction-id-copies.md)
- [A CSV row repeated a payment whose `TxId` another had too](reused-transaction-id-of-0.2.0.md)
- [A shared `EndToEndId` selected another payment](shared-reference-selects-other-payment.md)
- [A pacs.028 got the outcome of another payment's return](shared-return-names.md)
- [A late repeat was reported as a new payment](start-height-fallback.md)
- [A pacs.028 got the outcome of another return](status-of-another-return.md)
- [Two copies both reported a new payment after a third request with their id](third-copy-in-one-bundle.md)
- [A `TxId` was confused with an earlier `EndToEndId`](transaction-id-as-end-to-end-id.md)
- [A `TxId` that two payments of 0.2.0 share selects one (open)](unmigrated-transaction-id.md)
- [An unreadable payment was compared as if it had no references](unreadable-payment-as-empty.md)

**Superseded by [client-groups](client-groups.md)**

- [The library repeated a message of 0.2.0 before the migration](library-repeats-0.2.0-message.md)
- [A bundle that executed only its marker was never signed again](marker-blocks-resubmission.md)
- [The marker of a skipped bundle claimed another submission's entry](marker-of-stale-bundle.md)
- [Two overlapping approvals both reported a new funding](overlapping-approvals.md)
- [Overlapping submissions both reported a new payment](overlapping-submissions.md)
- [A message that was sent once was reported as already settled](own-guard-after-rotation.md)

**Superseded by [cut-over](cut-over.md)**

- [A first message registered `EndToEndId` for ever](first-registration.md)
- [A payment of release 0.1.0 paid again by its `TxId`](first-release-references.md)
- [Copies of payments of 0.2.0 and 0.3.0 paid again](missing-records-of-earlier-releases.md)
- [No command or connector paid after block 1 was lost](payments-needed-block-1.md)
- [An archive outage stopped every new message](registration-in-archive.md)

**Superseded by [identity-by-entry](identity-by-entry.md)**

- [A copy of a 0.2.0 payment paid again under its fallback id](alias-hidden-by-record.md)
- [A copy of a message of 0.2.0 pays again if another payment has its `TxId` as transfer id](alias-with-used-transaction-id.md)
- [A copy got the rejection of another transaction with its content](ambiguous-content-copy.md)
- [A distinct payment got AB03 after another transaction's id was resolved](closed-content-id.md)
- [A copy of the other message type paid again after a split](content-guard-index.md)
- [A transfer stayed unknown if its id was a record without a payment](dangling-record.md)
- [An expired record passed for a closed id](expired-records.md)
- [A return's AB03 becomes AM05 after a key loss (open)](expired-return-after-key-loss.md)
- [A statement showed a return of more than its original](false-returns.md)
- [A pacs.028 trusted an index that lacked returns](incomplete-return-index.md)
- [One payment, three references](iso20022-duplicates.md)
- [The resolution of 10,000 early returns stayed PDNG on every attempt](large-resolution-stays-pending.md)
- [A refusal after a key loss left the fallback id unused](lost-key-refusal-and-fallback-id.md)
- [A refusal after a key loss led to another payment](lost-key-refusal-with-another-id.md)
- [After a key loss, a location with its `TxId` selects no payment of 0.2.0](migrated-transaction-id-after-key-loss.md)
- [After a key loss, a `TxId` of 32 digits counted as a return's id](numeric-transaction-id-after-key-loss.md)
- [One identity for each payment](payment-identity.md)
- [A concurrent payment got AM05, and then paid](record-takes-id-during-search.md)
- [After a key loss, a return paid although its resolution gave AB03](resolved-return-after-key-loss.md)
- [After a key loss, a return by location skipped the checks of its original](return-by-location-after-key-loss.md)
- [After a key loss, a return with `OrgnlTxId` and `OrgnlUETR` stayed PDNG](return-with-both-references-after-key-loss.md)
- [After a key loss, `OrgnlMsgId` selected another payment with the same `TxId`](reused-transaction-id-after-key-loss.md)
- [A copy of the other type paid again if a third payment had its content id](second-content-id.md)
- [A batch with many reused ids stayed `unknown`](sequential-conflict-reads.md)
- [After a key loss, a settled return by a registered `EndToEndId` is pending](settled-return-by-end-to-end-id.md)
- [After a key loss, a settled return by location stayed pending](settled-return-pending-after-key-loss.md)
- [After a key loss, a `TxId` that 0.2.0 reused selected another payment](unmigrated-reuse-after-key-loss.md)
- [An unreadable alias of 0.2.0 let a payment be made twice](unreadable-alias.md)
- [The location of an unreadable payment stopped the return of another](wrong-location-after-key-loss.md)

**Superseded by [instruction-kinds](instruction-kinds.md)**

- [Equal serial sequences of messages got AM05 in one run and ACSC in another](guards-of-a-refused-transaction.md)

## CSV, ISO 20022 and statements

**Key decisions**

- [CSV files: rules in place of heuristics](csv-rules.md)
- [Reading ISO 20022](iso20022.md)
- [One parser for ids, members and amounts, and CSV files that have a second reading](shared-parsers.md)
- [CSV files: no guessed amounts, and bounded memory](payment-files.md)
- [References, statements and the connector's message rate](back-office.md) *In part superseded by [connector-access](connector-access.md).*

**Other entries**

- [An advice with `LclInstrm/Cd` paid](advice-code.md)
- [A pacs.009 paid an earlier hop of its chain](chain-end.md)
- [CSV rows that are no payments were paid](csv-rows-that-are-no-payments.md) *In part superseded by [csv-rules](csv-rules.md).*
- [A charge in another currency disabled the amount check](foreign-charge-amount-check.md)
- [A new member's index paid the bank with that clearing id](index-equals-clearing-id.md)
- [Review of payment inputs and the ceremony](input-review.md)
- [Some invisible characters made an id a new payment](invisible-characters-in-ids.md)
- [Numbered inputs shared one outcomes file](numbered-inputs-share-outcomes.md)
- [Output files were written in place](output-files-in-place.md)
- [The Python example reported settled payments as rejected](python-example-exit-codes.md)
- [The hint after an unknown outcome dropped the reference](retry-hint-drops-reference.md)
- [A statement's pages shrank to one block at high latency](short-statement-pages.md)
- [A signal during the wait for the configuration left no outcomes](signal-before-configuration.md)
- [A sole creditor did not get the message's `SplmtryData`](sole-creditor.md)
- [A message in the envelope of ISO 20022 got FF01](standard-envelope.md)
- [A wrong clock paid early, or rejected a valid transaction](start-and-wrong-clock.md)
- [A camt.053 had wrong codes](statement-codes.md)
- [One camt.053 `MsgId` had two contents](statement-id.md)
- [A statement's page timed out on every attempt](statement-page-timeout.md)
- [A statement accepted wrong ranges](statement-range.md)
- [A statement's timeout exited as a usage error](statement-timeout-exit-code.md)
- [`submit` compared other ids than the transfer ids](submit-compared-other-ids.md)
- [A valid pacs.009 with `XpryDtTm` got FF01](transaction-expiry-element.md)
- [A passed deadline reopened at midnight](undated-times.md)

**Superseded by [csv-rules](csv-rules.md)**

- [Three costs of the changed spelling check](costs-of-the-spelling-check.md)
- [A CSV title took 82 bytes of memory for each of its bytes](csv-title-memory.md)
- [A CSV row paid again as a date serial, beside another id of five digits](date-serial-beside-other-numbers.md)
- [Date serials refused ordinary numbers, and missed a date with a time](date-serial-regressions.md)
- [A row whose note had a future date without a year was paid](dates-without-a-year.md)
- [The note `pay at 18.02.` was paid early, and `Fee of € 18.02.` stopped a file without a reason](dotted-dates-in-notes.md)
- [Two gaps in the date rules of CSV files](formatted-serial-and-label.md)
- [A large CSV file skipped the spellings of a `TxId`](large-file-skips-transaction-ids.md)
- [The note `due 15 March, 20'000 CHF` was paid at once](number-after-a-date-paid-early.md)
- [A file with the note `pay on 15 March 10:00` was paid at once](number-beside-a-yearless-date.md)
- [A label that ends in no letter hid an upcoming date](numbered-label-hides-date.md)
- [The note `instalment 2: March 20` was paid at once, and `15 March 2016` stopped a file](one-date-parser.md)
- [A CSV id that a spreadsheet rewrote paid again](respelled-csv-ids.md)
- [Three spellings of a date serial paid again](serial-spellings.md)
- [The spelling check timed out on a slow link while answers arrived](spelling-check-on-a-slow-link.md)
- [An outage during the spelling check took two timeouts](spelling-check-waits-twice.md)
- [A respelled row paid again if its original had a fallback id](spellings-of-fallback-ids.md)
- [`INV-5F3A` paid again after the library, 0.1.0 or a lost key had paid `INV-5f3a`](spellings-without-a-guard.md)
- [A CSV row paid again if its original had no spelling guard](unguarded-spellings.md)

## The connector

**Key decisions**

- [A connector without state](connector.md)
- [Scopes, mutual TLS and reloading in the connector](connector-access.md)
- [The CPU time of a pacs.008](connector-cpu.md)
- [A scanner for plain XML](connector-xml.md)
- [The connector's threads](connector-threads.md)
- [Comparing a payload with its entry](checked-payloads.md)
- [The connector under overload](connector-overload.md)
- [A recent configuration without polls](connector-freshness.md)
- [Generated clients threw after the money had moved](generated-clients.md)

**Other entries**

- [Connectors that started together generated different tokens](concurrent-token-generation.md)
- [Callers could use up the connector's file descriptors](connector-descriptors.md)
- [The connector's rate](connector-rate.md) *In part superseded by [connector-cpu](connector-cpu.md).*
- [HTTP/2 send buffers held responses without permits](http2-send-buffers.md)
- [An idle connector's payment missed 2 s on long links](idle-connector-latency.md) *In part superseded by [connector-freshness](connector-freshness.md).*
- [Streams that shared a slow HTTP/2 connection were reset](slow-http2-connection-resets.md)
- [A slow link made the connector close a large page](slow-link-closes-page.md)
- [Slow readers of a page were reset](slow-readers-reset.md)
- [Unread HTTP/2 responses held memory and streams for ever](unread-http2-responses.md)
- [Consumers that had vanished kept their streams](vanished-consumers.md)

## Storage, archive and repair

**Key decisions**

- [Execution and history files](execution-and-history.md)
- [The log: I/O mode, and torn writes against damage](log-format-and-io.md) *In part superseded by [zero-filled-vote-log](zero-filled-vote-log.md).*
- [The transfer ID index](id-index.md)
- [One read for a new ID](cold-filters.md)
- [Snapshots and backfill](snapshots.md)
- [Moving history to an archive](archive.md)
- [One scrubber and one fetcher replace four ways to fill a history](one-scrubber-one-fetcher.md)
- [Bulk requests, payload reads and repair](bulk-requests.md)
- [Replacing disks without losing payloads](disk-replacement.md)
- [The start of a validator with a large ledger](start-time.md)
- [A parallel, resumable audit](parallel-audit.md)
- [A zero-filled vote log](zero-filled-vote-log.md)

**Other entries**

- [An archive could not be added to a full disk](archive-added-to-full-disk.md)
- [Scanning the archive, and reading ahead](archive-scan.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [An audit resumed above a restored backup](audit-after-restore.md)
- [The audit called a ledger invalid when its validator restarted](audit-beside-restart.md)
- [An audit during a start called an intact ledger invalid](audit-during-truncation.md)
- [The audit passed erased certificates](audit-erased-certificates.md)
- [The audit passed a directory without its ID index](audit-missing-manifest.md)
- [An erased certificate of release 0.3.0 was not restored](audit-names-wrong-height-for-erased-certificate.md)
- [The audit's remedy restored nothing for an empty block](audit-remedy-fails-for-empty-block.md)
- [The remedy for damage that the audit finds restored nothing](audit-remedy-restores-nothing.md)
- [A resumed audit missed the copies of a pass](audit-resumes-after-pass.md)
- [A resumed audit kept reporting a filled gap of certificates](audit-resumes-in-gap.md)
- [The audit passed a short history without either checkpoint file](audit-without-checkpoint-files.md)
- [A backup that was copied over a newer directory made every start panic](backup-copied-over-snapshot.md)
- [The ID index under a memory limit](bounded-id-index.md) *In part superseded by [cold-filters](cold-filters.md).*
- [Downloads that all broke marked intact segments as lost](broken-downloads-marked-segments-lost.md)
- [A damaged copy of the catalog stayed until the next move](catalog-copy-not-replaced.md)
- [A catch-up filled the disk although the archive worked](catch-up-fills-disk.md)
- [Certificates of a long gap were never fetched](certificate-gaps.md)
- [Damage at the checkpoint made a start wait for the archive](damage-at-checkpoint.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [A damaged log segment discarded the ledger in an upgrade from 0.1.0](damaged-log-in-upgrade-from-0.1.0.md)
- [Damage at the end of the batch log keeps the store](damaged-log-tail.md)
- [A damaged summary deadlocked the archiver and the restoration](damaged-summary-stops-archiver.md)
- [An archive outage was reported long after its end](deferred-checks-prolonged-an-outage.md)
- [Counting certificates could not show that none was erased](erased-certificate-slots.md)
- [Erased locations lost repaired chunks silently](erased-chunk-locations.md)
- [A failed start forgets the damage that its moves have found](failed-start-forgot-moved-damage.md) *In part superseded by [verified-moves](verified-moves.md).*
- [A replaced disk refuses its archive after a late mount](first-move-to-empty-mount-point.md)
- [A refused validator wrote into another network's directory](foreign-directory-write.md)
- [Damage to a history segment moved to the archive unnoticed](history-damage-before-move.md) *In part superseded by [verified-moves](verified-moves.md).*
- [The history scan skipped a height after a transient error](history-scan-skipped-a-height.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [A damaged ID chain blocked restoration for ever](id-chain-damage.md)
- [An archive outage stopped new clients of an idle ledger](idle-state-in-archive.md)
- [A replaced disk imported the chunks of abandoned blocks](import-of-abandoned-chunks.md)
- [The import took an absent object for the end](import-past-absent-objects.md)
- [A network restart declared payloads lost that the archive held](import-without-snapshot.md)
- [A new repair log inherited the lost segments of the old one](inherited-loss-marks.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [Release 0.4.0 took the initial checkpoint copy for damage](initial-checkpoint-copy-broke-rollback.md)
- [A backfill that ran without an archive never moved](late-archive-keeps-backfill.md)
- [No segment moved to an archive that shows new objects late](late-visible-objects.md)
- [A later release's file gave exit code 1, and an invalid ledger](later-version-exit-code.md)
- [Plain load moved the log that a restart needs](load-moves-unsealed-log.md)
- [Known damage left `/readyz` at 200 and the margin full](local-damage-ignored.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [A lost `generations/N` object went unnoticed](lost-generation-object.md)
- [A missing file of backfilled certificates was never noticed](missing-backfilled-certificates.md)
- [A missing format file of backfilled certificates went unreported](missing-certificate-format.md)
- [A missing format file of the repair log went unnoticed](missing-repair-log-format.md)
- [A missing segment stopped the archiving, and a truncated one moved unnoticed](missing-segment-stops-archiving.md)
- [A peer's request could report intact files as damaged](mixed-batch-request.md)
- [A running validator followed its path into another directory](moved-data-directory.md)
- [A resumed pass could make a start truncate the history](pass-above-checkpoint.md)
- [An archive that refused every read passed for a lost one](read-outage-marks-loss.md)
- [A rebuild deleted what the log cannot reproduce](rebuild-deleted-history.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [Repaired heights between lost payloads counted as lost](repaired-between-lost-heights.md)
- [The restoration of a lost archive filled the disk](restoration-fills-disk.md)
- [A restore stopped while the load saturated the archive](restore-beside-saturated-archive.md)
- [A restored file hid its later damage](restored-file-hides-damage.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [Background tasks retried failed syncs](retried-syncs.md)
- [An attempted rollback erased the store](rollback-erases-store.md)
- [The scan skipped a log segment after its first damage](second-log-damage.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [After an outage, two silent peers stopped a backfill for ever](silent-peers-starve-a-download.md)
- [A validator that returned to its index did not repair its successor's chunks](skipped-epoch-chunks.md)
- [A backlog never drained over a slow link to the archive](slow-archive-never-drained.md)
- [A read during a backfill marked an intact store as damaged](snapshot-balances-false-damage.md)
- [The choice of a snapshot ended before every peer was asked](snapshot-choice-skipped-unasked-peers.md)
- [Staggering chunk repair on one machine](staggered-repair.md)
- [A stalled backfill hid up to 255 heights that it had](stalled-backfill-hid-heights.md)
- [A stalled listing stopped the moves to the archive](stalled-listing-stopped-moves.md)
- [One object whose download hung stopped the scan and the import](stalled-object.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [An emptied validator loaded a stalled peer's snapshot](stalled-peer-offers-stale-snapshot.md)
- [Leads in storage that were no bugs](storage-leads.md)
- [One archive timeout skipped the verification before a move](timeout-skipped-a-verification.md) *In part superseded by [verified-moves](verified-moves.md).*
- [A truncated segment of certificates stayed unreadable after a pass](truncated-certificates.md)
- [After a late mount, the archive did not list the disk's generations](unlisted-generation-after-late-mount.md)
- [An unmounted archive passed for a lost or a new one](unmounted-archive.md)
- [An unreadable file and older damage stopped every start](unreadable-file-stopped-every-start.md)
- [A file with a wrong mode stopped the local scans silently](unreadable-file-stopped-the-history-scan.md)
- [One unreadable object blocked every restoration pass](unreadable-object-blocked-restoration.md)
- [One unreadable object stopped the archive's scan](unreadable-object-stopped-the-scan.md)
- [An unreadable sector stopped every start](unreadable-sectors.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [Damage in a record of no block failed the audit for ever](unreferenced-log-damage.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [No scan covered the history files](unscanned-history.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [Nothing found damage in the ID index or the ID chain of an idle validator](unscanned-ids.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*
- [A move is verified or recorded](verified-moves.md) *In part superseded by [one-scrubber-one-fetcher](one-scrubber-one-fetcher.md).*

**Superseded by [cold-filters](cold-filters.md)**

- [The sample for old IDs misses them on large ledgers](old-id-sample-on-large-ledgers.md)

## Keys, governance and the committee

**Key decisions**

- [The configuration in the ledger](governance.md)
- [Key ceremony](key-ceremony.md)
- [Finishing a ceremony without absent or hostile members](ceremony-exclusion.md)
- [Resharing off the ledger, with complaints](resharing.md)
- [The handover between committees](handover.md)
- [Signing in a PKCS#11 token, with a separate decryption key](token-keys.md)
- [Recognizing a repeated command](command-nonce.md)

**Other entries**

- [A crash left a copy of the shares beside the key file](abandoned-key-copies.md)
- [An action was not signed again after its key was replaced](action-signed-with-replaced-key.md)
- [Adding three validators to six stopped settlement](added-validators-stop-settlement.md)
- [`committee change` exited with 2 after it had planned](committee-change-receipt-path.md)
- [The only proof of a new epoch was on the data disks](committee-proof-in-key-file.md)
- [Several searches for the current key disagreed, came late or took too long](competing-key-searches.md)
- [`committee change` activated another command's plan](concurrent-committee-changes.md)
- [A copied genesis made the ceremony delete a member's keys](copied-genesis-erases-secrets.md)
- [A backfill stopped once its peers had rotated their keys](download-follows-committee.md)
- [An empty data directory got no first log](empty-data-directory-in-ceremony.md)
- [A successor inherited its predecessor's evidence](evidence-by-key.md)
- [An operator's fast clock lengthened a proposal's validity](fast-clock-lengthens-proposal.md)
- [A finished member could not restore its ceremony files](finished-ceremony-rerun.md)
- [A late approval revoked the key that replaced a stolen one](late-revocation.md)
- [The ceremony accepted an IPv6 validator among IPv4 ones](mixed-ip-versions.md)
- [A move deleted an approved plan](move-deletes-plan.md)
- [A crash after `set-addresses` halted the network](moved-addresses.md)
- [An earlier release's program could still destroy the committee key](old-clients-connected.md)
- [Two pending moves gave two validators one address](pending-move-takes-address.md)
- [One operator could block every committee change](pending-share-limit.md)
- [A pending key rotation undid a move](plan-reverts-move.md)
- [`approve` signed a proposal that was valid for ten years](proposal-expiry-limit.md)
- [A fast clock extended the limit of 720 hours](proposal-expiry-with-a-fast-clock.md)
- [Two pending proposals left no spare operator key](proposals-without-spare-key.md)
- [A replaced validator could not return under its old keys](readmitted-validator.md)
- [A validator without its new share reported its old state](ready-without-share.md)
- [Each rotation of its own key paused a client for a second](reconnect-after-rotation.md)
- [A connector with a valid key exited after a crash of the validators](refusal-by-restarting-validators.md)
- [The key search counted the wrong refusals, or none](refusals-by-minority-and-successors.md)
- [Earlier releases called a rename's receipt invalid](rename-receipt-version.md)
- [A pending rename undid another change](rename-reverts-other-change.md)
- [A new bank took over a removed account](reopened-account.md)
- [A repeated operator command lost its outcome](repeated-operator-commands.md) *In part superseded by [command-nonce](command-nonce.md).*
- [A repeated change of an earlier release got `conflict`](repeated-rename-conflicts-after-upgrade.md)
- [A member that replaces its file can end a ceremony's attempt](replaced-dealing-ends-ceremony.md)
- [A replaced client key was locked out once all validators had rotated their keys](replaced-key-after-validator-rotations.md)
- [A replaced plan could still be reshared to](replaced-plan.md)
- [A replaced validator kept its share if its successor had its address](replaced-validator-cannot-listen.md)
- [`resolve` of an applied change exited with 1](resolve-applied-change.md)
- [A reused `--id` was `unknown` instead of `conflict` on an upgraded network](reused-id-is-unknown-on-upgraded-network.md)
- [`submit --check` waited for its timeout after a revocation](revoked-check-waits.md)
- [A revoked key got `unknown` after validators had moved](revoked-key-after-moves.md)
- [`submit` waits for its timeout after its key is revoked](revoked-submit-waits.md)
- [An operator that had rotated its key could not reshare](rotated-operator-resharing.md)
- [`key rotate` waited for its timeout although the rotation was applied](rotation-outcome-after-crash.md)
- [A skipped member whose dealing was only late could not finish](skipped-member-reads-own-dealing.md)
- [An activation could destroy the committee's key](stale-activation.md)
- [A validator could be moved to an address that cannot work](unchecked-validator-addresses.md)
- [A vacant index counted as a silent peer](vacant-index-as-silent-peer.md)

## Monitoring and local clusters

**Key decisions**

- [The status page](status-page.md)
- [Validators probe each other's service addresses](service-probes.md)

**Other entries**

- [`cluster start` failed after a validator's removal](cluster-start-after-removal.md)
- [`cluster start` failed on a healthy cluster](cluster-start-after-threshold.md)
- [Commands on a copied cluster acted on the original](copied-cluster-directory.md)
- [Two refuted leads about start-up and alerts](refuted-key-cleanup-and-catch-up-alert.md)
- [The status page named another bank after a removal](status-page-vacant-index.md)

**Superseded by [status-in-packet-headers](status-in-packet-headers.md)**

- [An added validator does not know its peers' versions](added-validator-lacks-versions.md)
- [A long tick made `disk_loss_margin` stale](stale-margin-at-long-tick.md)

## Tests and the benchmark

**Key decisions**

- [The checks run in phases](phased-checks.md)
- [The benchmark's harness](benchmark-harness.md)
- [A harness that is hard and honest](hard-harness.md)
- [A cost model for the simulator](cost-model.md) *In part superseded by [rotating-pauses](rotating-pauses.md).*
- [Checking the promises from outside](promise-check.md)
- [The promises of 0.7.0, checked from outside](promise-check-of-0.7.0.md)
- [A seeded model of payment identity](payment-model.md)
- [Golden files, and an audit of the whole ledger](audit-and-golden-files.md)
- [The checks run in parallel](parallel-checks.md)
- [The long run judges itself](long-run-verdicts.md)

**Other entries**

- [A restart test assumed chunks that no rule requires](abandoned-plan-test-race.md)
- [The black-box check passed a release with 127 failing cases](black-box-check-lacked-messages.md)
- [The black-box check stopped at a documented refusal](black-box-check-resolves-incoming-id.md)
- [A black-box check of identity](black-box-identity.md)
- [Earlier reproductions under 0.7.0](changed-reproductions.md)
- [Review of the fixes for the faults of 0.2.0](fault-review.md)
- [Checks of 0.4.0 outside CI](final-checks-of-0.4.0.md)
- [Two tests that could fail by chance](flaky-attack-and-overload-tests.md)
- [The test of expired objects could lose a payload](flaky-expired-objects-test.md)
- [A signal test failed once in CI](flaky-signal-test.md)
- [Following the manual](manual-check.md)
- [Reading every payload after its holders are lost](payload-loss-check.md)
- [Earlier failure cases under the rules of 0.7.0](regression-cases-of-0.7.0.md)
- [The simulator compared only the number of intact logs](simulator-lost-log-check.md)
- [Simulator sweeps and tables of releases 0.1.0 and 0.2.0](simulator-runs.md)
- [The cost of a seed](simulator-speed.md)
- [A simulator test interrupted a snapshot only by chance](snapshot-interruption-by-chance.md)
- [Attack and benchmark tests that avoided a failure](tests-that-avoided-failures.md)
- [The black-box check accepted any refusal of a resolution](uetr-check-counted-its-placeholder.md)
- [Failures that were seen once, and two leads](unexplained-failures.md)

**Superseded by [parallel-checks](parallel-checks.md)**

- [The checks took 37 minutes](ci-time.md)

## Measurements

**Key runs**

- [Where a validator's memory goes](memory-growth.md)
- [No scan reads the copies of open payments](damaged-open-payment-copies.md)
- [The cost of a pacs.008's third entry](cost-of-the-third-entry.md)
- [The connector's queue stays](connector-queue-comparison.md)
- [What an overload does, by its bottleneck](overload-by-bottleneck.md)
- [The largest states and messages, with a kill, a wipe and a backlog](largest-states-and-messages.md)
- [Why the main job misses its promises on one machine](main-job-limits.md)
- [Runs on 120 machines during the work on 0.8.0](cluster-runs-0.8.0.md)
- [The baseline](baseline.md)
- [Runs on 120 machines during the work on 0.7.0](cluster-runs-0.7.0.md)
- [The ceilings between 100,000 and 600,000 transfers/s](throughput-ceilings.md)
- [Tuning on 120 separate machines](separate-machines.md)
- [The long run](long-run.md)
- [Where the time goes on 120 machines](where-the-time-goes.md)
- [Bluestreak and Mysticeti beside Pelham](peers.md)
- [The collapse on one machine is its disk's sustained rate](one-machine-disk.md)

**Other entries**

- [Attacks and faults on release 0.1.0](attack-tables.md)
- [What the fixes cost](cost-of-the-0.4.0-fixes.md)
- [What the fixes of 0.5.0 cost](cost-of-the-0.5.0-fixes.md)
- [What the fixes of 0.6.0 cost on the main path](cost-of-the-0.6.0-fixes.md)
- [What the formats of 0.7.0 cost on one machine](cost-of-the-0.7.0-formats.md)
- [What the fixes of 0.8.0 cost](cost-of-the-0.8.0-fixes.md)
- [Release 0.3.0 on separate machines](figures-0.3.0.md)
- [The eleven-minute run of 0.2.0](long-run-0.2.0.md)
- [Late transfers that only 120 machines showed (open)](misses-on-120-machines.md) *In part superseded by [rotating-pauses](rotating-pauses.md).*
- [One machine against the releases](one-machine-against-releases.md)
- [Attacks on one machine](one-machine-attacks.md)
- [Figures of releases 0.1.0 and 0.2.0 on one machine](one-machine-figures.md)
- [Figures of release 0.1.0](release-figures.md)
- [120 validators saturate one machine (open)](saturated-single-machine.md)
- [Starved machines in the three-minute runs](starved-machines.md)
- [Figures of components that have since been rewritten](component-figures.md)

## Bugs

Each file has one cause: who found it, how it showed, the fix and the test. The README lists [those that are open](../README.md#known-issues).

- [A restarted observer refused account reads until the next block](bug-account-read-after-a-restart.md)
- [A killed observer refuses account reads until it reaches a validator](bug-account-read-after-an-observer-crash.md)
- [A repeat's added `TxId` stayed unused](bug-added-reference-unused.md)
- [Alternating victims block the polls of a small network](bug-alternating-victims-block-polls.md)
- [An answer by `DbtrAgt` made a look-up for each member](bug-answer-searches-each-member.md)
- [An answer to a reserved return got an earlier return's ACSC](bug-answer-selects-an-earlier-return.md)
- [An answer got the status of another payment](bug-answer-selects-another-payment.md)
- [An answer through a second connector did not find its payment](bug-answer-through-another-connector.md)
- [An approval outlived a time reset](bug-approval-outlives-time-reset.md)
- [An open payment needed its archived first entry](bug-archived-first-entry.md)
- [In an archive's outage, look-ups of old payments delayed the answers to recent ones](bug-archived-lookups-block-recent-ones.md)
- [The check of attachments missed four amounts, and refused honest text](bug-attachment-boundaries.md)
- [An XML attachment with `<?xml` inside it can be refused](bug-attachment-with-an-inner-declaration-is-refused.md)
- [The audit reported two damaged catalogs as a wrong argument](bug-audit-catalog-exit-code.md)
- [The audit passes a batch log that a replay cannot read](bug-audit-skips-log-records.md)
- [A backfill on a slow link downloaded several copies, and starved an observer](bug-backfill-copies-on-a-slow-link.md)
- [A backfill missed the surviving heights in the span of a lost one](bug-backfill-skips-the-span-of-a-lost-height.md)
- [AM05 for a reference of 0.3.0 to 0.6.0 named no payment](bug-bare-duplicate-of-an-old-record.md)
- [A booked camt.050 got RJCT when it was sent again](bug-booked-camt050-rejected.md)
- [Validators that started with wrong clocks moved or stopped ledger time](bug-boot-with-wrong-clocks.md)
- [A lost archive object was never restored while its blocks were cached](bug-cached-archive-object.md)
- [Cancelled requests closed their HTTP/2 connection](bug-cancelled-requests-close-http2.md)
- [Expired and revoked client certificates kept paying](bug-certificates-outlive-their-end.md)
- [A payment that was submitted in time was certified long after its deadline](bug-certified-after-deadline.md)
- [A changed link document gets the result of the earlier link](bug-changed-link-gets-the-earlier-result.md)
- [`submit --check` counted reserved funds](bug-check-counts-reserved-funds.md)
- [A store that restarted at an uncertified height had no certified state](bug-checkpoint-without-a-certificate.md)
- [A chunk repair fetched twice its payloads](bug-chunk-repair-fetches-twice.md)
- [A `submit` token cancelled by location after closing its notice's id](bug-closed-notice-id-cancels-by-location.md)
- [A validator counted as complete while it reported a lost segment](bug-complete-with-a-lost-segment.md)
- [Completions were read at a quarter of the rate of immediate payments](bug-completions-need-a-lookup-each.md)
- [The alert for configuration changes missed those without a recent baseline](bug-configuration-alert-needs-a-baseline.md)
- [A time reset made the connector refuse valid approvals](bug-connector-approvals-after-time-reset.md)
- [A connector refused a short backlog, and hid a long one](bug-connector-backlog.md)
- [A control was superseded by an earlier one, and a paused connector undid a later one](bug-control-after-a-halt-is-superseded.md)
- [A control that waited in an overloaded connector's socket undid a later one](bug-control-in-a-paused-socket.md)
- [A control's item stopped generated clients](bug-control-violates-schema.md)
- [An interrupted `pelham control --id` applied twice](bug-control-with-an-id-applies-twice.md)
- [Concurrent copies paid twice beside an equal open payment](bug-copies-beside-an-open-payment.md)
- [The copies of open payments filled a disk that was smaller than `max_hot_bytes`](bug-copies-fill-a-small-disk.md)
- [Copies of late uploads prolonged a large bank's backlog](bug-copies-prolong-a-backlog.md)
- [A copy paid again after its creditor bank had moved](bug-copy-after-a-move.md)
- [After a move, a copy paid again if its original had followed an equal payment](bug-copy-behind-an-equal-payment.md)
- [A pacs.002 or camt.056 with `CpyDplct` COPY took effect](bug-copy-for-information-acts.md)
- [The key against a copy of the other type refused other payments](bug-copy-key-refuses-another-payment.md)
- [The search for a copy's original after a move missed copies, and refused other payments](bug-copy-names-a-moved-bank.md)
- [A copy of a settled payment gets `ORIGINAL-RJCT`](bug-copy-names-a-rejected-original.md)
- [A copy paid again under another `unique_transaction_id`](bug-copy-under-another-setting.md)
- [A copy with another type and `UETR` paid again](bug-copy-with-another-type-and-uetr.md)
- [Two settings let a copy pay again](bug-copy-without-a-common-key.md)
- [A connector that lacked CPU time read a whole body before it refused it](bug-cpu-refusal-follows-the-body.md)
- [A CSV row with a rewritten id paid again after its creditor bank had moved](bug-csv-copy-after-a-move.md)
- [A CSV file that ends at the comma of an unquoted amount pays a part of it](bug-csv-cut-at-a-comma.md)
- [With `--intact-ids`, `42` paid again after `0042`](bug-csv-rewritten-number.md)
- [A comma in an earlier column paid that column's digits](bug-csv-shifted-amount.md)
- [A total over two currencies, or a subtotal, was paid](bug-csv-totals.md)
- [A request for defunding used up the outflow limit](bug-defunding-request-uses-limit.md)
- [A delayed `pelham control --id` denied the effect of its recorded id](bug-delayed-control-denies-its-recorded-id.md)
- [A delayed `pelham control --id` undid a later request](bug-delayed-control-with-an-id.md)
- [A deleted retired key hid the revocation of the current one](bug-deleted-retired-key-hides-a-revocation.md)
- [A segment that differs from its object blocked every move](bug-differing-segment-blocks-moves.md)
- [A directory entry was ignored, or taken for another](bug-directory-pays-another-member.md)
- [A disconnection dropped half of a list of answers](bug-disconnection-drops-answers.md)
- [Copies of late pushes kept a creditor's link saturated](bug-downlink-stays-saturated.md)
- [A corrected name in a dated directory entry closed the ids of early messages](bug-edited-entry-closes-an-id.md)
- [An emptied token file revoked nothing](bug-emptied-token-file.md)
- [A lost disk seemed to take 1 GB more memory](bug-emulated-page-cache-counts-as-memory.md)
- [A payment that had ended was reported as open](bug-ended-payment-reported-open.md)
- [After a move, a payment with two keys counts as a copy of the other type](bug-exempt-payment-after-a-move.md)
- [Failed syncs discarded intact logs](bug-failed-syncs-discard-intact-logs.md)
- [A test with a wrong clock read the previous command's report](bug-faketime-wrapper-in-tests.md)
- [A false list of used ids delays new transfers](bug-false-used-ids-delay-new-transfers.md)
- [One fast clock lengthened every timeout](bug-fast-clock-lengthens-timeout.md)
- [The first business day had two openings, and a document two contents](bug-first-business-day.md)
- [The manual misstated the end of the first business day](bug-first-cutover-example.md)
- [A forwarded reservation got another bank's status](bug-forwarded-payment-gets-another-status.md)
- [A gateway that slowed down gradually kept its small bank](bug-gradually-slower-gateway.md)
- [`GrpSts` contradicted the transactions](bug-group-status.md)
- [Answers guessed at a payload whose key is lost](bug-guesses-after-a-key-loss.md)
- [One halt confirmed fast clocks](bug-halt-confirms-fast-clocks.md)
- [Honest payloads were withheld, and their reservations rejected](bug-honest-payloads-withheld.md)
- [`mode=immediate` kept the time limit of an instant payment](bug-immediate-mode-keeps-instant-deadline.md)
- [Invalid key rotations delayed every bank's payments](bug-invalid-operations-delay-payments.md)
- [A signing key left its token, or never entered it](bug-key-leaves-its-token.md)
- [A large pacs.004 never gets its final answer](bug-large-return-message.md)
- [A late leg held its funds, and an overflow held a whole currency](bug-late-leg-holds-funds.md)
- [A link that started late carried a copy of a page from every validator](bug-late-link-carries-every-copy.md)
- [The second of two answers in one request could win](bug-later-answer-wins.md)
- [The library accepted `NOTPROVIDED` and `INV-1 ` as references](bug-library-accepts-placeholder-references.md)
- [A settled link's retry got AM05 after a branch had left its head office](bug-link-after-a-branch-gets-an-entry.md)
- [A linked message got ED05 and settled, and retries of links lost their results](bug-link-after-a-directory-change.md)
- [One link document had several meanings](bug-link-document-meanings.md)
- [The repeat of an open link waited for the archive](bug-link-marker-has-no-copy.md)
- [The client made valid links fail for good](bug-link-split-by-the-client.md)
- [A retry of a link rejected a leg that settled](bug-linked-retry-rejected.md)
- [A wrong clock paid a participant's former member](bug-local-clock-routes-payments.md)
- [A message of up to 1 MiB blocked its worker's freezes and answers](bug-long-message-blocks-its-worker.md)
- [Two checks had been loosened after failing runs](bug-loosened-checks.md)
- [A stream called a payload lost that the archives held](bug-lost-before-import.md)
- [A lost first entry stopped a live stream for good](bug-lost-first-entry-stops-stream.md)
- [A lost plan blocks committee changes](bug-lost-plan-blocks-committee-changes.md)
- [A stream called a payload lost while the archives were unmounted](bug-lost-with-an-empty-mount-point.md)
- [Lying standbys kept a small bank's median latency too low](bug-low-median-latency.md)
- [Steps of the manual that failed](bug-manual-steps-that-fail.md)
- [After the loss of many batches, only some heights were marked as unrecoverable](bug-many-lost-batches-stay-unmarked.md)
- [Mesh repeats sustain congestion](bug-mesh-repeats-sustain-congestion.md)
- [After a move, a copy paid again if its original had only its `TxId` as a key](bug-moved-original-without-a-copy-key.md)
- [A resent notice was delivered again, or rejected, after an undated move](bug-notice-after-an-undated-move.md)
- [A camt.056 was rejected after a move, although it cancelled its payment](bug-notice-rejected-after-a-move.md)
- [A stream from the observer delivered nothing on a slow link](bug-observer-page-on-a-slow-link.md)
- [An observer was ready while it lacked archived objects](bug-observer-ready-with-lost-objects.md)
- [A stream from the observer stopped while no validator answered](bug-observer-stream-needs-validators.md)
- [Offsetting waited 3 s on a quiet network](bug-offsetting-waits-for-idle-rounds.md)
- [Returns of releases before 0.7.0 could pay again](bug-old-return-pays-again.md)
- [A validator that omitted a batch's entries kept its rank](bug-omitted-entries-keep-their-rank.md)
- [One Byzantine gateway made a client blame an honest one, and upload its retries again](bug-one-gateway-refutes-used-ids.md)
- [The open business date was refused](bug-open-business-date-refused.md)
- [The copies of open payments filled the disk](bug-open-payment-copies-fill-the-disk.md)
- [`cancel` and `accept` exited with 1 for an open payment](bug-open-payment-exit-code.md)
- [Open payments could exceed a checkpoint](bug-open-payments-exceed-a-checkpoint.md)
- [A generated Java client could not read an account with a monthly limit](bug-openapi-window-and-503.md)
- [Another camt.050 got ACSC, and was not booked](bug-other-liquidity-transfer-booked.md)
- [Overdue repeats slowed paused validators](bug-overdue-repeats-slow-paused-validators.md)
- [A change of over 128 KiB stayed `unknown`](bug-oversized-change-stays-unknown.md)
- [A moved bank's own `ClrSysRef` withheld its two-phase payloads](bug-own-clearing-reference-after-a-move.md)
- [A client never returned to its own validator](bug-own-gateway-not-reconnected.md)
- [An honest connector skipped an indirect participant's limit](bug-participant-limit-skipped.md)
- [A removed member's participant could not move under rule version 4](bug-participant-of-a-removed-member-cannot-move.md)
- [A pause of pushes added the own validator's payloads to a full link](bug-pause-drops-own-pushes.md)
- [A pause during a read of the clocks shortened later timeouts](bug-pause-shortens-timeouts.md)
- [A control that waits in a paused connector can still undo a later one](bug-paused-connectors-reorder-controls.md)
- [A long pacs.002 waited for the end of a connector's overload](bug-paused-socket-reads-once.md)
- [A delivered payload stated another amount](bug-payload-hides-another-amount.md)
- [Retries of pending transfers use up the rate limit](bug-pending-retries-use-the-rate.md)
- [A PIN change locked the token, or stopped the connector](bug-pin-change.md)
- [A 404 of a proxy marked intact segments as lost](bug-proxy-404-marks-segments-lost.md)
- [A proxy's maintenance page counted as damage](bug-proxy-page-counts-as-damage.md)
- [The queue skipped `acceptance` and suspensions](bug-queue-skips-checks.md)
- [An acceptance waits behind a rate limit](bug-rate-limit-delays-acceptance.md)
- [A freeze waits behind a rate limit](bug-rate-limit-delays-freeze.md)
- [A `read` token rejected payments](bug-read-token-rejects-payments.md)
- [Reboots during slow rounds left ledger time behind](bug-reboots-make-ledger-time-lag.md)
- [The Python verifier accepted a receipt that is an array](bug-receipt-as-an-array.md)
- [A large history record made a block's payloads unreadable](bug-record-budget.md)
- [A message got RJCT from the directory, and then settled](bug-rejected-by-directory-then-settled.md)
- [A camt.056 got HTTP 400 after it had cancelled a payment](bug-rejected-camt056-cancels.md)
- [After a move, a copy names a rejected attempt although a later one has settled](bug-rejected-original-after-a-move.md)
- [A return got RJCT after an undated move, and its earlier copy settled](bug-rejected-return-settles-after-a-move.md)
- [An `accept` that timed out told the creditor to close its own id](bug-remedy-resolves-creditors-id.md)
- [`member remove` did not check open payments](bug-removal-check-ignores-open-payments.md)
- [A removed limit was printed as 92233720368547758.07 EUR](bug-removed-limit-shows-an-amount.md)
- [The callers of an authority's new key were refused](bug-renewed-authority-is-refused.md)
- [Chunk repair saturates a shared link](bug-repair-saturates-a-shared-link.md)
- [A large message of queued or two-phase payments never got its final answer](bug-repeat-of-open-payments-never-ends.md)
- [Repeated one-bit READYs cost far more than their sender was charged](bug-repeated-readies-visit-every-slot.md)
- [A repeated `key rotate --key` reports an applied rotation as refused](bug-repeated-rotation-to-a-generated-key.md)
- [Repeats miss every window of an inbound cut-off](bug-repeats-miss-every-inbound-window.md)
- [A member's requests made validators offer an old snapshot](bug-requests-age-the-offered-snapshot.md)
- [A validator in a restart loop fired no alert](bug-restart-loop-fires-no-alert.md)
- [Five empty validators restarted a network from height 0](bug-restart-plan-below-a-checkpoint.md)
- [A network restart that 0.6.0 had partly applied could not be finished](bug-restart-plan-changes-at-the-upgrade.md)
- [A self-restart reverted to revoked S3 credentials](bug-restart-reverts-s3-credentials.md)
- [A running connector ignored a restored key file](bug-restored-key-file.md)
- [A retried control applied again, after a later one](bug-retried-control.md)
- [Retries delay new transfers](bug-retries-delay-new-transfers.md)
- [A CSV file or a payment to a new member lost its outcome](bug-retry-after-directory-change.md)
- [A retry after a move in the directory lost its outcome](bug-retry-after-directory-move.md)
- [A return was refused after some changes of the directory](bug-return-after-a-bank-has-left.md)
- [A return that repeats a reservation's own `ClrSysRef` returned an earlier transfer](bug-return-repeats-own-clearing-reference.md)
- [A return to a branch pays its head office's member, or is refused](bug-return-to-a-branch-selects-the-head-office.md)
- [Open payments outlived a key's revocation](bug-revoked-key-open-payments.md)
- [Each valid key rotation copied and encoded the configuration](bug-rotations-copy-the-configuration.md)
- [A round never ended, because no honest proposal was valid for another validator](bug-round-without-a-valid-proposal.md)
- [The same batches stalled one round after another](bug-rounds-stall-in-a-row.md)
- [Each route assembled its own result](bug-routes-assemble-results.md)
- [The rotation on several machines ended all open payments](bug-routine-rotation-ends-open-payments.md)
- [An upgrade rewrote the history of release 0.7.0](bug-rule-version-4-changed.md)
- [A restart could keep a second proposal from being verified](bug-second-proposal-not-verified.md)
- [Acceptances, queued payments and legs that were sent after their deadline settled](bug-settled-after-deadline.md)
- [After a move, a settled payment matches a leg of any link](bug-settled-payment-matches-any-link.md)
- [A pause of under 2 s reordered controls](bug-short-pause-reorders-controls.md)
- [With one honest gateway, a false list of used ids was never refuted](bug-silent-gateways-uphold-used-ids.md)
- [A simulator seed does not finish](bug-simulator-seed-does-not-finish.md)
- [A slow local clock confirms a delayed reading](bug-slow-clock-confirms-delayed-reading.md)
- [A slow reading of the network's time served for too long](bug-slow-clock-reading-serves-too-long.md)
- [A snapshot with many open payments never loaded over a slow link](bug-snapshot-restarts-on-slow-link.md)
- [A stopped validator's reading moved ledger time](bug-stale-clock-reading.md)
- [A validator with a hung batch log had the phase `ready`](bug-stalled-validator-is-ready.md)
- [A registration changed the final status of a pacs.028](bug-status-before-registration.md)
- [A pacs.028 by a reusable `TxId` got AB03, and its payment then settled](bug-status-by-a-reusable-transaction-id.md)
- [A pacs.028 by location got another payment's ACSC](bug-status-request-by-location-has-no-direction.md)
- [A pacs.028 about a reservation got the ACSC of its debtor's earlier transfer](bug-status-request-selects-an-immediate-payment.md)
- [Payments beside an event stream were never refused for a lack of CPU time](bug-stream-connection-skips-backlog.md)
- [A stream downloaded the payloads of its older reservations twice](bug-stream-downloads-payloads-twice.md)
- [A stream gave an entry another date than its statement](bug-stream-has-wrong-business-date.md)
- [A replayed document has other bytes under its `MsgId` after the upgrade](bug-streamed-documents-change-at-the-upgrade.md)
- [A paid message got a bare RJCT after the upgrade](bug-stricter-rules-reject-paid-messages.md)
- [A `submit` token cancels a queued payment by its location, and learns its `UETR`](bug-submit-token-cancels-by-location.md)
- [A `submit` token listed the bank's payments](bug-submit-token-lists-payments.md)
- [A `submit` token learned whether a payment is at a location](bug-submit-token-probes-locations.md)
- [A `submit` token returned a payment by its location](bug-submit-token-returns-by-location.md)
- [A suspended machine kept its key lease](bug-suspension-extends-key-lease.md)
- [Any member could block the answers to a bank that has moved](bug-third-member-blocks-an-answer.md)
- [A time reset kept a window limit used up](bug-time-reset-keeps-window-usage.md)
- [A read timeout discarded a page that had arrived](bug-timeout-discards-arrived-page.md)
- [`submit` waited one timeout for each open row](bug-timeout-for-each-open-row.md)
- [A token outage was reported as a revocation](bug-token-outage-reported-as-revocation.md)
- [A wrong PIN, an idle connector and few sessions in a PKCS#11 token](bug-token-pin-sessions-and-readiness.md)
- [The test of a hanging token assumed a reset of the library](bug-token-test-assumes-a-reset.md)
- [A tombstone refused a complete last row](bug-tombstone-refuses-a-last-row.md)
- [A Byzantine gateway exhausted the memory of a client](bug-understated-pushes.md)
- [The upgrade from 0.7.0 discarded the ledger, and no version told the two programs apart](bug-upgrade-discarded-the-ledger.md)
- [Input that waited until after a cut-over paid a bank's former member](bug-waiting-input-pays-former-member.md)
