//! The audit accepts a correct directory, and rejects each kind of fault.

use std::sync::Arc;

use pelham_execution::{
    Audit, AuditError, AuditReport, AuditState, ExecutionTask, HistoryFetcher, INDEX_NAME,
    RepairedBatch, StoreConfig,
    testing::{EUR, TestBundle, TestChain, TestValidator, audit_directory, install_snapshot},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem, IdIndex};
use pelham_types::{AccountId, CertifiedHeader, HashedBatch, ValidatorIndex};

use crate::{OWN_INDEX, build_chain, execute_chain, open_validator, upgrade::copy_directory};

fn run_audit(disk: Arc<MemoryFileSystem>, chain: &TestChain) -> Result<AuditReport, AuditError> {
    audit_directory(disk, chain.network.clone(), OWN_INDEX)
}

/// Audits from the encoded `state`, if any, and replaces it. Returns the height of the resumption.
fn resume_audit(
    disk: &Arc<MemoryFileSystem>,
    chain: &TestChain,
    state: &mut Option<Vec<u8>>,
) -> u64 {
    let mut audit = Audit::open(disk.clone(), chain.network.clone(), OWN_INDEX).unwrap();
    if let Some(bytes) = state {
        audit.resume(AuditState::decode("state", bytes).unwrap()).unwrap();
    }
    let report = audit.run(|_, new| *state = new.map(AuditState::encode).or(state.take())).unwrap();
    let resumed_height = report.resumed_height;
    assert_eq!(report, AuditReport { resumed_height, ..run_audit(disk.clone(), chain).unwrap() });
    resumed_height
}

fn assert_failure(disk: Arc<MemoryFileSystem>, chain: &TestChain, expected_text: &str) {
    let message = run_audit(disk, chain).unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}

fn build_chain_with_fault(add_fault: impl FnOnce(&TestChain, &mut TestBundle)) -> TestChain {
    let mut chain = build_chain(3);
    let mut bundle = chain.generate_bundle(AccountId(0), 2, 10);
    add_fault(&chain, &mut bundle);
    chain.add_block(vec![vec![bundle]]);
    chain
}

#[test]
fn a_correct_directory_passes() {
    let chain = build_chain(70);
    let (disk, _) = execute_chain(&chain, true);
    let report = run_audit(disk, &chain).unwrap();
    let entry_count: usize = (1..=70).map(|height| chain.get_block(height).entries.len()).sum();
    let total: i64 = chain.get_block(70).balances.iter().map(|balances| balances[0]).sum();
    assert_eq!((report.executed_height, report.certified_height), (70, 70));
    let (currency, funding) = report.totals[0];
    assert_eq!(
        (report.entry_count, (currency.code, funding)),
        (entry_count as u64, (EUR, total.into()))
    );
    assert!(total > 0 && report.settled_count < report.entry_count);
    assert_eq!(report.chunk_count, report.bundle_count);
}

#[test]
fn an_erased_certificate_of_release_0_1_is_counted_as_unknown_also_after_a_resumption() {
    let directory = pelham_golden::RELEASE_0_1.extract_network();
    let network = pelham_config::load_network(&directory.path().join("genesis.json")).unwrap();
    let disk = copy_directory(&directory.path().join("members/0/data"));
    let open_audit = || Audit::open(disk.clone(), network.clone(), ValidatorIndex(0)).unwrap();
    let intact = open_audit().run(|_, _| ()).unwrap();
    let file = disk.open_file("store.history.certificates", Access::Buffered).unwrap();
    file.write_all_at(&[0; 56 * 3], 56).unwrap();
    let mut state = None;
    let erased =
        open_audit().run(|_, new| state = new.map(AuditState::encode).or(state.take())).unwrap();
    let erased_count = intact.certificate_count - erased.certificate_count;
    let expected_count = intact.possibly_erased_certificate_count + erased_count;
    assert!(erased_count > 0, "heights 1 to 3 had no certificate");
    assert_eq!(erased.possibly_erased_certificate_count, expected_count);
    let mut audit = open_audit();
    assert!(audit.resume(AuditState::decode("state", &state.unwrap()).unwrap()).unwrap());
    assert_eq!(audit.run(|_, _| ()).unwrap().possibly_erased_certificate_count, expected_count);
}

#[test]
fn a_marked_absence_of_a_certificate_is_not_counted_as_unknown() {
    let chain = build_chain(21);
    let (disk, mut validator) = execute_chain(&chain.copy_prefix(20, 1), true);
    let task = validator.log_block(chain.get_block(21), true).unwrap();
    validator.run_task(task).unwrap();
    validator.write_checkpoint().unwrap();
    let report = run_audit(disk, &chain).unwrap();
    assert!(report.certificate_count < report.executed_height);
    assert_eq!(report.possibly_erased_certificate_count, 0);
}

#[test]
fn an_empty_directory_fails() {
    assert_failure(MemoryFileSystem::new(1), &build_chain(0), "no executed block");
}

#[test]
fn an_invalid_bundle_signature_fails() {
    let chain = build_chain_with_fault(|_, bundle| bundle.bundle.instructions[0].amount += 1);
    assert_failure(execute_chain(&chain, true).0, &chain, "height 4: a bundle's signature");
}

#[test]
fn an_invalid_chunk_fails() {
    let chain = build_chain_with_fault(|chain, bundle| {
        bundle.chunks = chain.network.erasure_code.encode(&[0; 20]);
    });
    assert_failure(execute_chain(&chain, true).0, &chain, "height 4: a chunk");
}

#[test]
fn an_invalid_certificate_fails() {
    let chain = build_chain(5);
    let (disk, mut validator) = execute_chain(&chain, true);
    let certificate = chain.certify_header(chain.get_block(1).header).certificate;
    let certified = CertifiedHeader { header: chain.get_block(2).header, certificate };
    validator.run_task(ExecutionTask::Certificate(certified)).unwrap();
    assert_failure(disk, &chain, "height 2: the certificate is invalid");
}

#[test]
fn executing_other_instructions_than_the_logged_ones_fails() {
    let chain = build_chain_with_fault(|_, _| ());
    let disk = MemoryFileSystem::new(1);
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.execute_heights(&chain, 1..=3, true).unwrap();
    let mut task = validator.log_block(chain.get_block(4), true).unwrap();
    let ExecutionTask::Block { batches, .. } = &mut task else { unreachable!() };
    let mut batch = (*chain.get_block(4).batches[0].0.batch).clone();
    batch.bundles[0].instructions[0].amount += 1;
    batches[0].cached = Some(Arc::new(HashedBatch::new(&chain.network.id, Arc::new(batch))));
    validator.run_task(task).unwrap();
    validator.write_checkpoint().unwrap();
    assert_failure(disk, &chain, "height 4: the header differs from the replay");
}

#[test]
fn a_damaged_file_fails() {
    let chain = build_chain(20);
    for (name, offset) in [
        ("store.history.records", 100),
        ("store.history.summaries", 300),
        ("store.history.certificates", 60),
        ("log.00000000.segment", 4200),
    ] {
        let (disk, _) = execute_chain(&chain, true);
        assert!(disk.corrupt_byte(name, offset));
        assert_failure(disk, &chain, &format!("{name} is damaged"));
    }
}

#[test]
fn a_missing_manifest_fails() {
    let chain = build_chain(20);
    let (disk, mut validator) = execute_chain(&chain, true);
    validator.write_checkpoint().unwrap();
    disk.remove_file("store.ids.manifest").unwrap();
    assert_failure(disk, &chain, "its manifest is missing");
}

/// Release 0.4.0 reports `store.checkpoint` without a manifest as damage.
#[test]
fn a_store_without_a_checkpoint_has_no_checkpoint_copy() {
    let (chain, disk) = (build_chain(5), MemoryFileSystem::new(1));
    open_without_checkpoints(&disk, &chain).catch_up(&chain, true).unwrap();
    assert!(!disk.list_files().unwrap().contains(&"store.checkpoint".into()));
    assert_eq!(run_audit(disk, &chain).unwrap().executed_height, 5);
}

#[test]
fn a_short_history_does_not_pass_without_its_manifest_and_the_copy_of_the_checkpoint() {
    let chain = build_chain(20);
    let (disk, mut validator) = execute_chain(&chain, true);
    validator.write_checkpoint().unwrap();
    for name in ["store.ids.manifest", "store.checkpoint"] {
        disk.remove_file(name).unwrap();
    }
    assert_failure(disk.clone(), &chain, "neither store.ids.manifest nor");
    let mut validator = open_without_checkpoints(&disk, &chain);
    validator.catch_up(&chain, true).unwrap();
    assert_eq!(validator.store.get_checkpoint_height(), 0);
    assert_eq!(run_audit(disk, &chain).unwrap().executed_height, 20);
}

#[test]
fn a_missing_manifest_of_a_long_history_fails_without_the_copy_of_the_checkpoint() {
    let (mut chain, disk) = (build_chain(0), MemoryFileSystem::new(1));
    while chain.get_height() <= 4096 {
        chain.add_block(Vec::new());
    }
    let mut validator = open_without_checkpoints(&disk, &chain);
    validator.execute_heights(&chain, 1..=chain.get_height(), true).unwrap();
    validator.write_checkpoint().unwrap();
    for name in ["store.ids.manifest", "store.checkpoint"] {
        disk.remove_file(name).unwrap();
    }
    assert_failure(disk, &chain, "its manifest is missing");
}

#[test]
fn overwritten_certificates_fail() {
    let chain = build_chain(20);
    for (byte, expected_text) in [(0, "slot of height 1 is erased"), (7, "slot 1 is invalid")] {
        let (disk, mut validator) = execute_chain(&chain, true);
        for height in 1..=20 {
            validator.run_task(chain.certify_height(height)).unwrap();
        }
        validator.write_checkpoint().unwrap();
        let file = disk.open_file("store.history.certificates", Access::Buffered).unwrap();
        file.write_all_at(&[byte; 15 * 56], 56).unwrap();
        assert_failure(disk, &chain, expected_text);
    }
}

#[test]
fn heights_above_the_checkpoint_are_audited() {
    for block_count in [3, 31] {
        let (chain, disk) = (build_chain(block_count), MemoryFileSystem::new(1));
        let last_height = chain.get_height();
        open_validator(&disk, &chain).unwrap().catch_up(&chain, true).unwrap();
        let report = run_audit(disk.clone(), &chain).unwrap();
        let entry_count: usize =
            (1..=last_height).map(|height| chain.get_block(height).entries.len()).sum();
        assert_eq!((report.executed_height, report.certified_height), (last_height, last_height));
        assert_eq!(report.entry_count, entry_count as u64);

        let file = disk.open_file("store.history.summaries", Access::Buffered).unwrap();
        file.write_all_at(&[7; 8], last_height * 216).unwrap();
        assert_failure(disk, &chain, "above the last checkpoint, is unreadable");
    }
}

#[test]
fn a_logged_batch_without_a_block_is_reported() {
    let (chain, disk) = (build_chain_with_fault(|_, _| ()), MemoryFileSystem::new(1));
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.execute_heights(&chain, 1..=3, true).unwrap();
    validator.log_block(chain.get_block(4), true).unwrap();
    assert_eq!(run_audit(disk, &chain).unwrap().pending_batch_count, 1);
}

#[test]
fn repaired_chunks_are_verified_and_missing_ones_are_counted() {
    let chain = build_chain_with_fault(|_, _| ());
    let (disk, validator) = execute_chain(&chain, false);
    let report = run_audit(disk.clone(), &chain).unwrap();
    assert_eq!((report.chunk_count, report.unrepaired_batch_count), (0, report.batch_count));

    let sequence = validator.store.get_chunk_repair().plan_repair(1).unwrap()[0].sequence;
    let write_chunk = |index| {
        let chunks =
            vec![Some(chain.get_block(4).batches[0].1[0].chunks.get_validator_chunk(index))];
        validator
            .store
            .get_chunk_repair()
            .write_repaired_chunks(&[RepairedBatch { height: 4, sequence, chunks }])
            .unwrap();
    };
    write_chunk(OWN_INDEX);
    assert_eq!(run_audit(disk.clone(), &chain).unwrap().chunk_count, 1);
    write_chunk(ValidatorIndex(OWN_INDEX.0 + 1));
    assert_failure(disk, &chain, "height 4: a chunk");
}

#[test]
fn a_resumed_audit_reports_the_same_as_a_full_one() {
    let (chain, disk, state) = (build_chain(150), MemoryFileSystem::new(1), &mut None);
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.execute_heights(&chain, 1..=30, false).unwrap();
    validator.write_checkpoint().unwrap();
    let backup = disk.take_snapshot();
    assert_eq!(resume_audit(&disk, &chain, state), 0);

    // Audited heights gain certificates and chunks.
    for height in 1..=30 {
        validator.run_task(chain.certify_height(height)).unwrap();
    }
    let bundles = &chain.get_block(1).batches[0].1;
    let chunks =
        bundles.iter().map(|bundle| Some(bundle.chunks.get_validator_chunk(OWN_INDEX))).collect();
    validator
        .store
        .get_chunk_repair()
        .write_repaired_chunks(&[RepairedBatch { height: 1, sequence: 0, chunks }])
        .unwrap();
    validator.catch_up(&chain, true).unwrap();
    assert_eq!(resume_audit(&disk, &chain, state), 30);
    assert!(resume_audit(&disk, &chain, state) > 130);

    disk.restore_snapshot(&backup);
    assert_eq!(resume_audit(&disk, &chain, state), 0);
    let other_disk = MemoryFileSystem::new(2);
    open_validator(&other_disk, &chain).unwrap().catch_up(&chain, true).unwrap();
    assert_eq!(resume_audit(&other_disk, &chain, state), 0);
}

#[test]
fn an_audit_does_not_resume_after_the_fetcher_has_replaced_audited_heights() {
    let (chain, state) = (build_chain(60), &mut None);
    let (disk, mut validator) = execute_chain(&chain, true);
    validator.run_task(chain.certify_height(5)).unwrap();
    resume_audit(&disk, &chain, state);
    // The copy of this height has no certificate.
    assert!(disk.corrupt_byte("store.history.summaries", 216 * 5));
    assert!(validator.store.get_header_proof(5).is_err());
    validator.restore_history(&chain).unwrap();
    assert_eq!(resume_audit(&disk, &chain, state), 0);
    assert_eq!(resume_audit(&disk, &chain, state), 60);
}

#[test]
fn an_audit_writes_nothing_and_ignores_concurrent_execution() {
    let (chain, disk) = (build_chain(150), MemoryFileSystem::new(1));
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.execute_heights(&chain, 1..=70, true).unwrap();
    let measure_disk =
        || (disk.get_written_bytes(), disk.get_used_bytes(), disk.list_files().unwrap());
    let (before, expected) = (measure_disk(), run_audit(disk.clone(), &chain).unwrap());
    assert_eq!(measure_disk(), before);
    let audit = Audit::open(disk.clone(), chain.network.clone(), OWN_INDEX).unwrap();
    validator.catch_up(&chain, true).unwrap();
    assert_eq!(audit.run(|_, _| ()).unwrap(), expected);
}

#[test]
fn an_excess_id_in_the_index_fails() {
    let chain = build_chain(20);
    let (disk, _) = execute_chain(&chain, true);
    let (mut index, checkpoint) = IdIndex::open(disk.clone(), INDEX_NAME).unwrap();
    assert!(index.insert_if_absent(0, u128::MAX, 1).unwrap());
    index.checkpoint(checkpoint.unwrap(), || Ok(())).unwrap();
    index.take_job().unwrap().run().unwrap();
    assert_failure(disk, &chain, "the ID index differs from the entries");
}

/// The validator's index loses its IDs, so it applies a repeated transfer a second time.
#[test]
fn a_transfer_id_with_two_entries_fails() {
    let mut chain = TestChain::new(4, 1);
    let bundle = chain.generate_bundle(AccountId(0), 2, 10);
    chain.add_block(vec![vec![bundle.clone()]]);
    (0..70).for_each(|_| chain.add_block(Vec::new()));
    let (disk, _) = execute_chain(&chain, true);
    let (_, checkpoint) = IdIndex::open(disk.clone(), INDEX_NAME).unwrap();
    let mut index = IdIndex::create(disk.clone(), INDEX_NAME).unwrap();
    // The first ID of a block is always looked up.
    index.insert_if_absent(0, bundle.bundle.instructions[0].id.as_u128(), 0).unwrap();
    index.checkpoint(checkpoint.unwrap(), || Ok(())).unwrap();
    index.take_job().unwrap().run().unwrap();
    chain.add_block(vec![vec![bundle]]);
    let mut validator = open_validator(&disk, &chain).unwrap();
    let task = validator.log_block(chain.get_block(chain.get_height()), true).unwrap();
    validator.run_task(task).unwrap();
    validator.write_checkpoint().unwrap();
    assert_eq!(validator.store.get_executed_entry_count(), 3);
    assert_failure(disk, &chain, "a transfer ID has two entries");
}

fn erase_certificate(disk: &MemoryFileSystem, name: &str, slot_index: u64) {
    disk.open_file(name, Access::Buffered)
        .unwrap()
        .write_all_at(&[0; 56], 56 * slot_index)
        .unwrap();
}

fn execute_certified_heights(validator: &mut TestValidator, chain: &TestChain, last_height: u64) {
    for height in validator.store.get_executed_height() + 1..=last_height {
        validator.execute_heights(chain, height..=height, true).unwrap();
        validator.run_task(chain.certify_height(height)).unwrap();
    }
}

fn open_without_checkpoints(disk: &Arc<MemoryFileSystem>, chain: &TestChain) -> TestValidator {
    TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, StoreConfig::default())
        .unwrap()
}

#[test]
fn an_erased_certificate_above_the_checkpoint_fails() {
    let (chain, disk) = (build_chain(20), MemoryFileSystem::new(1));
    execute_certified_heights(&mut open_without_checkpoints(&disk, &chain), &chain, 20);
    run_audit(disk.clone(), &chain).unwrap();
    for height in [20, 9] {
        erase_certificate(&disk, "store.history.certificates", height);
        assert_failure(disk.clone(), &chain, &format!("slot of height {height} is erased"));
    }
}

#[test]
fn a_truncated_last_certificate_fails() {
    let (chain, disk) = (build_chain(5), MemoryFileSystem::new(1));
    open_without_checkpoints(&disk, &chain).catch_up(&chain, true).unwrap();
    disk.open_file("store.history.certificates", Access::Buffered)
        .unwrap()
        .set_length(56 * 5)
        .unwrap();
    assert_failure(disk, &chain, "slot of height 5 is erased");
}

/// The certificates of heights 1 to 9 outlive the crash, and no checkpoint has seen them.
#[test]
fn an_erased_certificate_fails_after_a_crash() {
    let (chain, disk) = (build_chain(20), MemoryFileSystem::new(1));
    let mut validator = open_without_checkpoints(&disk, &chain);
    validator.execute_heights(&chain, 1..=10, true).unwrap();
    validator.write_checkpoint().unwrap();
    (1..10).for_each(|height| _ = validator.run_task(chain.certify_height(height)).unwrap());
    let mut validator = open_without_checkpoints(&disk, &chain);
    execute_certified_heights(&mut validator, &chain, 20);
    validator.write_checkpoint().unwrap();
    erase_certificate(&disk, "store.history.certificates", 15);
    assert_failure(disk, &chain, "slot of height 15 is erased");
}

#[test]
fn a_certificate_that_a_start_took_for_torn_does_not_fail() {
    let (chain, disk) = (build_chain(20), MemoryFileSystem::new(1));
    let mut validator = open_without_checkpoints(&disk, &chain);
    execute_certified_heights(&mut validator, &chain, 20);
    validator.write_checkpoint().unwrap();
    assert!(disk.corrupt_byte("store.history.certificates", 56 * 15));
    open_without_checkpoints(&disk, &chain);
    assert_eq!(run_audit(disk, &chain).unwrap().certificate_count, 19);
}

#[test]
fn an_erased_certificate_fails_after_a_backfill_and_after_a_restoration() {
    let (chain, disk) = (build_chain(40), MemoryFileSystem::new(2));
    let source = execute_chain(&chain.copy_prefix(20, 1), true).1.store;
    install_snapshot(&chain, &source, disk.clone(), OWN_INDEX, StoreConfig::with_small_limits())
        .unwrap();
    // A restart interrupts the backfill.
    for last_height in [15, 20] {
        let store = open_validator(&disk, &chain).unwrap().store;
        let mut fetcher = HistoryFetcher::start(&store).unwrap().unwrap();
        while fetcher.process_local_height().unwrap() {}
        for height in fetcher.get_download_heights().start..=last_height {
            fetcher.append_block(chain.build_backfill_block(height, true)).unwrap();
        }
    }
    let mut validator = open_validator(&disk, &chain).unwrap();
    execute_certified_heights(&mut validator, &chain, 40);
    validator.write_checkpoint().unwrap();
    // The copy of this height has no certificate.
    assert!(disk.corrupt_byte("store.history.certificates", 56 * 5));
    validator.store.get_header_proof(25).unwrap();
    assert_eq!(validator.restore_history(&chain).unwrap(), 1);
    assert_eq!(run_audit(disk.clone(), &chain).unwrap().certificate_count, 39);

    let intact = disk.take_snapshot();
    for name in ["store.history.backfill.certificates", "store.history.certificates"] {
        disk.restore_snapshot(&intact);
        erase_certificate(&disk, name, 3);
        assert_failure(disk.clone(), &chain, &format!("{name} is damaged: the certificate slot"));
    }
}

#[test]
fn a_restart_during_an_audit_is_no_failure() {
    let (chain, disk) = (build_chain(20), MemoryFileSystem::new(1));
    let mut validator = open_without_checkpoints(&disk, &chain);
    execute_certified_heights(&mut validator, &chain, 10);
    validator.write_checkpoint().unwrap();
    execute_certified_heights(&mut validator, &chain, 20);
    let audit = Audit::open(disk.clone(), chain.network.clone(), OWN_INDEX).unwrap();
    execute_certified_heights(&mut open_without_checkpoints(&disk, &chain), &chain, 14);
    assert_eq!(audit.run(|_, _| ()).unwrap().executed_height, 14);
}

#[test]
fn a_start_that_is_killed_at_any_operation_is_no_failure() {
    let chain = build_chain(14);
    for operation_count in 0.. {
        let disk = MemoryFileSystem::new(1);
        let mut validator = open_without_checkpoints(&disk, &chain);
        execute_certified_heights(&mut validator, &chain, 10);
        validator.write_checkpoint().unwrap();
        execute_certified_heights(&mut validator, &chain, 14);
        disk.fail_after_operations(Some(operation_count));
        let is_finished = open_validator(&disk, &chain).is_ok();
        disk.fail_after_operations(None);
        let result = run_audit(disk, &chain);
        assert!(result.is_ok(), "after {operation_count} operations: {result:?}");
        if is_finished {
            break;
        }
    }
}

#[test]
fn an_audit_does_not_resume_at_a_height_that_was_written_again() {
    let (mut chain, disk, state) = (build_chain(10), MemoryFileSystem::new(1), &mut None);
    (0..20).for_each(|_| chain.add_block(Vec::new()));
    let mut validator = open_validator(&disk, &chain).unwrap();
    execute_certified_heights(&mut validator, &chain, 10);
    validator.write_checkpoint().unwrap();
    let backup = disk.take_snapshot();
    execute_certified_heights(&mut validator, &chain, 30);
    validator.write_checkpoint().unwrap();
    resume_audit(&disk, &chain, state);

    disk.restore_snapshot(&backup);
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.catch_up(&chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    assert_eq!(resume_audit(&disk, &chain, state), 0);
}

#[test]
fn a_failure_counts_although_the_validator_executes_further_heights() {
    let (chain, disk) = (build_chain(60), MemoryFileSystem::new(1));
    let mut validator = open_without_checkpoints(&disk, &chain);
    execute_certified_heights(&mut validator, &chain, 20);
    (9..=10).for_each(|height| erase_certificate(&disk, "store.history.certificates", height));
    let audit = Audit::open(disk.clone(), chain.network.clone(), OWN_INDEX).unwrap();
    let result = audit.run(|_, _| {
        let height = validator.store.get_executed_height() + 1;
        execute_certified_heights(&mut validator, &chain, height);
    });
    assert!(matches!(result, Err(AuditError::UnreadableTail { height: 9, .. })), "{result:?}");
}
