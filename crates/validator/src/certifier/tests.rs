//! Partial and full header certificates at validator 0 of six (f = 1), with real signatures.

use pelham_types::{
    Digest, FaultBounds, ValidatorCryptography, ValidatorIndex, development::DevelopmentNetwork,
};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use super::*;

const ROUND: Round = 1000;
const SENDER: ValidatorIndex = ValidatorIndex(5);
const HEADER: Header = Header {
    height: ROUND - 1,
    previous_header: Digest::ZERO,
    block_digest: Digest([1; 32]),
    time_ms: 0,
    entry_count: 0,
    outcomes_root: Digest::ZERO,
    balances_root: Digest::ZERO,
};
const OTHER_HEADER: Header = Header { entry_count: 1, ..HEADER };

struct Fixture {
    network: Arc<Network>,
    signers: Vec<Arc<ValidatorCryptography>>,
}

impl Fixture {
    fn new() -> Self {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let dealt = DevelopmentNetwork::generate(bounds, &mut ChaCha12Rng::seed_from_u64(5));
        let network = Arc::new(Network::new(dealt.genesis).unwrap());
        let create_signer =
            |keys| Arc::new(ValidatorCryptography::new(network.clone(), keys).unwrap().unwrap());
        let signers = dealt.validator_keys.into_iter().map(create_signer).collect();
        Self { network, signers }
    }

    fn create_certifier(&self) -> Certifier {
        Certifier::new(self.network.clone(), ValidatorIndex(0), self.signers[0].clone())
    }

    fn sign_header(&self, signer: ValidatorIndex, header: Header) -> SignatureShare {
        self.signers[usize::from(signer)].sign_share(&header.compute_digest(&self.network.id))
    }

    fn build_partial_certificate(
        &self,
        signers: &[ValidatorIndex],
        header: Header,
    ) -> PartialCertificate {
        let shares: Vec<_> =
            signers.iter().map(|&signer| (signer, self.sign_header(signer, header))).collect();
        let digest = header.compute_digest(&self.network.id);
        let share_sum = self.signers[0].sum_shares(&digest, &shares).unwrap();
        PartialCertificate { signers: signers.iter().copied().collect(), share_sum }
    }
}

#[test]
fn header_of_f_plus_one_distinct_peers_is_signed_only_after_a_finalize_vote() {
    let mut certifier = Fixture::new().create_certifier();
    for (sender, header) in [(SENDER, HEADER), (SENDER, HEADER), (ValidatorIndex(1), OTHER_HEADER)]
    {
        certifier.add_header(ROUND, sender, header);
    }
    assert!(!certifier.signing.has_header(HEADER.get_block_id()));
    certifier.add_header(ROUND, ValidatorIndex(2), HEADER);
    assert_eq!(certifier.take_messages(), []);
    certifier.signing.add_finalize_vote(HEADER.get_block_id());
    let messages = certifier.take_messages();
    assert!(
        matches!(&messages[..], [Message::HeaderShare(header, _, ShareKind::Early)] if **header == HEADER)
    );
}

#[test]
fn valid_partial_certificate_is_co_signed_only_after_a_finalize_vote() {
    let fixture = Fixture::new();
    let mut certifier = fixture.create_certifier();
    certifier.add_partial_certificate(
        ROUND,
        SENDER,
        HEADER,
        &fixture.build_partial_certificate(&[ValidatorIndex(1), ValidatorIndex(2)], HEADER),
    );
    assert_eq!(certifier.take_messages(), []);
    certifier.signing.add_finalize_vote(HEADER.get_block_id());
    let share = fixture.sign_header(ValidatorIndex(0), HEADER);
    let expected = Message::HeaderShare(Box::new(HEADER), share, ShareKind::Early);
    assert_eq!(certifier.take_messages(), [expected]);
    assert!(certifier.get_faulty().is_empty());
}

#[test]
fn forged_partial_certificate_marks_only_its_sender_faulty_and_causes_no_share_or_divergence() {
    let fixture = Fixture::new();
    let own_partial_certificate = fixture.build_partial_certificate(&[SENDER], OTHER_HEADER);
    let mut identity = [0; 96];
    identity[0] = 0x40;
    let forge_partial_certificate = |signers: &[ValidatorIndex], share_sum| PartialCertificate {
        signers: signers.iter().copied().collect(),
        share_sum,
    };
    for forged in [
        own_partial_certificate,
        fixture.build_partial_certificate(&[ValidatorIndex(1), ValidatorIndex(2)], HEADER),
        forge_partial_certificate(&[ValidatorIndex(1), SENDER], own_partial_certificate.share_sum),
        forge_partial_certificate(&[SENDER, ValidatorIndex(6)], own_partial_certificate.share_sum),
        forge_partial_certificate(
            &[SENDER, ValidatorIndex(255)],
            own_partial_certificate.share_sum,
        ),
        forge_partial_certificate(&[], SignatureShare(identity)),
        forge_partial_certificate(
            &[ValidatorIndex(1), ValidatorIndex(2)],
            SignatureShare(identity),
        ),
        forge_partial_certificate(
            &[ValidatorIndex(1), ValidatorIndex(2)],
            SignatureShare([0xff; 96]),
        ),
    ] {
        let mut certifier = fixture.create_certifier();
        certifier.signing.add_finalized(HEADER.get_block_id());
        certifier.add_partial_certificate(ROUND, SENDER, OTHER_HEADER, &forged);
        assert_eq!(certifier.take_messages(), [], "{forged:?}");
        assert_eq!(certifier.get_faulty(), MemberSet::from_iter([SENDER]), "{forged:?}");
        certifier.signing.add_header(HEADER);
        assert!(certifier.check_divergence().is_ok(), "{forged:?}");
    }
}

#[test]
fn own_partial_certificate_omits_an_invalid_share() {
    let fixture = Fixture::new();
    let mut certifier = fixture.create_certifier();
    for (signer, signed) in [(SENDER, OTHER_HEADER), (ValidatorIndex(1), HEADER)] {
        certifier.add_share(signer, HEADER, fixture.sign_header(signer, signed), ShareKind::Early);
    }
    assert_eq!(certifier.build_partial_certificate(HEADER), None);
    assert_eq!(certifier.get_faulty(), MemberSet::from_iter([SENDER]));
    certifier.add_share(
        ValidatorIndex(2),
        HEADER,
        fixture.sign_header(ValidatorIndex(2), HEADER),
        ShareKind::Early,
    );
    let expected = Box::new((
        HEADER,
        fixture.build_partial_certificate(&[ValidatorIndex(1), ValidatorIndex(2)], HEADER),
    ));
    assert_eq!(
        certifier.build_partial_certificate(HEADER),
        Some(Message::HeaderPartialCertificate(expected))
    );
}

#[test]
fn replayed_partial_certificates_of_a_long_stall_do_not_evict_the_current_block() {
    let fixture = Fixture::new();
    let mut certifier = fixture.create_certifier();
    certifier.signing.add_finalize_vote(HEADER.get_block_id());
    for height in 1..300 {
        let header = Header { height, ..HEADER };
        certifier.add_partial_certificate(
            ROUND,
            SENDER,
            header,
            &fixture.build_partial_certificate(&[ValidatorIndex(1), SENDER], header),
        );
    }
    certifier.signing.add_header(HEADER);
    assert_eq!(certifier.take_messages().len(), 1, "the finalize vote was evicted");
}

#[test]
fn job_identifies_a_forged_certificate_and_share_and_then_combines_the_valid_shares() {
    let fixture = Fixture::new();
    let mut certifier = fixture.create_certifier();
    let run_job = |certifier: &mut Certifier| {
        let job = certifier.start_job().unwrap();
        assert!(certifier.start_job().is_none() && certifier.take_certificate().is_none());
        job.run();
        certifier.take_certificate()
    };
    let certificate = pelham_crypto::threshold::Certificate([1; 48]);
    certifier.add_claim(SENDER, CertifiedHeader { header: OTHER_HEADER, certificate });
    for (signer, signed) in [(4, OTHER_HEADER), (0, HEADER), (1, HEADER), (2, HEADER)] {
        let signer = ValidatorIndex(signer);
        certifier.add_share(signer, HEADER, fixture.sign_header(signer, signed), ShareKind::Early);
    }
    assert_eq!(run_job(&mut certifier), None);
    assert_eq!(certifier.get_faulty(), MemberSet::from_iter([ValidatorIndex(4), SENDER]));
    assert!(certifier.start_job().is_none());
    certifier.add_share(
        ValidatorIndex(3),
        HEADER,
        fixture.sign_header(ValidatorIndex(3), HEADER),
        ShareKind::Early,
    );
    let certified = run_job(&mut certifier).unwrap();
    assert!(certified.header == HEADER && certifier.verify_certificate(&certified));
    assert!(certifier.start_job().is_none());
}

#[test]
fn evicted_own_share_is_sent_again_while_peers_wait_at_its_height() {
    let fixture = Fixture::new();
    let mut certifier = fixture.create_certifier();
    for signer in [1, 2].map(ValidatorIndex) {
        certifier.add_share(signer, HEADER, fixture.sign_header(signer, HEADER), ShareKind::Final);
    }
    let share = fixture.sign_header(ValidatorIndex(0), HEADER);
    let expected = Message::HeaderShare(Box::new(HEADER), share, ShareKind::Final);
    assert_eq!(certifier.take_messages(), std::slice::from_ref(&expected));
    let mut messages = Vec::new();
    for height in (ROUND..).take(SHARES_PER_VALIDATOR) {
        let header = Header { height, ..HEADER };
        certifier.signing.add_header(header);
        certifier.signing.add_finalized(header.get_block_id());
        messages.extend(certifier.take_messages());
    }
    assert_eq!(messages.iter().filter(|message| **message == expected).count(), 1);
    assert!(!certifier.has_unsent_messages());
}

#[test]
fn byzantine_share_on_a_later_header_does_not_hide_the_height_at_which_peers_wait() {
    let fixture = Fixture::new();
    let mut certifier = fixture.create_certifier();
    let [awaited, latest] = [512, 1024].map(|height| Header { height, ..HEADER });
    // The validator executes past the awaited height, and its later shares evict that one.
    for height in [512].into_iter().chain(1024 - SHARES_PER_VALIDATOR as u64..=1024) {
        let header = Header { height, ..HEADER };
        certifier.signing.add_header(header);
        certifier.signing.add_finalized(header.get_block_id());
        certifier.take_messages();
    }
    for (signer, header) in [(5, latest), (1, awaited), (2, awaited), (3, awaited)] {
        let signer = ValidatorIndex(signer);
        certifier.add_share(signer, header, fixture.sign_header(signer, header), ShareKind::Final);
    }
    let share = fixture.sign_header(ValidatorIndex(0), awaited);
    let expected = Message::HeaderShare(Box::new(awaited), share, ShareKind::Final);
    assert_eq!(certifier.take_messages(), [expected]);
    assert!(certifier.has_work() && !certifier.has_unsent_messages());
}
