//! A history with more consecutive heights without a certificate than a receipt can bridge.

use pelham_execution::{
    Audit, AuditError, AuditState, StoreConfig, StoreError,
    testing::{TestChain, TestValidator, audit_directory},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{
    CertifiedHeader,
    peer_protocol::{PeerRequest, PeerResponse},
};

use crate::OWN_INDEX;

#[test]
fn fetched_certificates_prove_a_long_gap_and_complete_its_audit() {
    let (mut chain, disk) = (TestChain::new(6, 1), MemoryFileSystem::new(1));
    (0..16_400).for_each(|_| chain.add_block(Vec::new()));
    let open_validator = || {
        TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, StoreConfig::default())
    };
    let run_audit = || audit_directory(disk.clone(), chain.network.clone(), OWN_INDEX);
    let mut state: Option<Vec<u8>> = None;
    let mut resume_audit = || {
        let mut audit = Audit::open(disk.clone(), chain.network.clone(), OWN_INDEX).unwrap();
        if let Some(bytes) = &state {
            audit.resume(AuditState::decode("state", bytes).unwrap()).unwrap();
        }
        audit.run(|_, new| state = new.map(AuditState::encode).or(state.take()))
    };
    let mut validator = open_validator().unwrap();
    validator.catch_up(&chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    let store = validator.store;
    assert!(matches!(store.get_header_proof(1), Err(StoreError::CertificateTooDistant { .. })));
    assert!(matches!(resume_audit(), Err(AuditError::CertificateGap(gap)) if gap == (1..16_400)));

    let mut height = 1;
    while let Some(interval) = store.get_certificate_interval(height) {
        let certify_height = |height| chain.certify_header(chain.get_block(height).header);
        let (valid, outside) = (certify_height(height + 5), certify_height(interval.end));
        for invalid in [outside, CertifiedHeader { certificate: outside.certificate, ..valid }] {
            assert!(!store.add_fetched_certificate(interval.clone(), &invalid).unwrap());
        }
        assert!(!store.has_certificate_in(interval.clone()).unwrap());
        assert!(store.add_fetched_certificate(interval.clone(), &valid).unwrap());
        assert!(store.has_certificate_in(interval.clone()).unwrap());
        height = interval.end;
    }
    disk.lose_power(1);
    let store = open_validator().unwrap().store;
    for (height, later_count) in [(1, 5), (6, 0), (7, 4094), (12_294, 4106)] {
        let proof = store.get_header_proof(height).unwrap().unwrap();
        assert_eq!(proof.later_headers.len(), later_count);
        proof.verify(&chain.network).unwrap();
    }
    // A peer that backfills needs a certificate at the end of the headers.
    let response = store.handle_peer_request(&PeerRequest::Headers(1..3));
    let PeerResponse::Headers(headers) = response else { panic!("{response:?}") };
    assert!(headers.iter().map(|x| x.1.is_some()).eq((1..=6).map(|height| height == 6)));
    assert_eq!(run_audit().unwrap().certified_height, 16_400);
    assert_eq!(resume_audit().unwrap().resumed_height, 0);
    assert_eq!(resume_audit().unwrap().resumed_height, 16_400);
}
