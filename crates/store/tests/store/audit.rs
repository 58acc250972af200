//! The audit accepts a correct directory, and rejects each kind of fault.

use std::sync::Arc;

use pelham_faultfs::MemoryFileSystem;
use pelham_store::{
    AuditError, AuditReport, ExecutionTask, audit_directory,
    testing::{EUR, TestBundle, TestChain},
};
use pelham_types::{CertifiedHeader, HashedBatch};

use crate::{OWN_INDEX, build_chain, execute_chain, open_validator};

fn run_audit(disk: Arc<MemoryFileSystem>, chain: &TestChain) -> Result<AuditReport, AuditError> {
    audit_directory(disk, chain.network.clone(), OWN_INDEX, |_, _| ())
}

fn assert_failure(disk: Arc<MemoryFileSystem>, chain: &TestChain, expected_text: &str) {
    let message = run_audit(disk, chain).unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}

fn build_chain_with_fault(add_fault: impl FnOnce(&TestChain, &mut TestBundle)) -> TestChain {
    let mut chain = build_chain(3);
    let mut bundle = chain.generate_bundle(0, 2, 10);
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
    assert_eq!((report.entry_count, report.totals[0]), (entry_count as u64, (EUR, total.into())));
    assert!(total > 0 && report.settled_count < report.entry_count);
    assert_eq!(report.chunk_count, report.bundle_count);
}

#[test]
fn an_empty_directory_fails() {
    assert_failure(MemoryFileSystem::new(1), &build_chain(0), "no checkpoint");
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
        ("log.00000000.segment", 4200),
    ] {
        let (disk, _) = execute_chain(&chain, true);
        assert!(disk.corrupt_byte(name, offset));
        assert_failure(disk, &chain, &format!("{name} is damaged"));
    }
}
