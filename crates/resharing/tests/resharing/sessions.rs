//! Resharing and recovery among participants of which f are hostile and k are absent.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{cell::RefCell, collections::BTreeMap, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use futures_util::future::BoxFuture;
use pelham_crypto::{
    encryption::DecryptionKey,
    hash_bytes,
    signature::PublicKey,
    threshold::{SecretShare, resharing::deal_subshares},
};
use pelham_resharing::*;
use pelham_types::{ValidatorIndex, development::DevelopmentNetwork, *};

const TIMEOUT: Duration = Duration::from_secs(10);
const BOUNDARY: BlockId = BlockId { round: 20, digest: Digest::ZERO };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Honest,
    Absent,
    /// Signs a wrong value for one recipient, and is honest otherwise.
    WrongSubshare,
    /// Deals a polynomial for another secret.
    WrongSecret,
    /// Omits the subshare of one recipient.
    MissingSubshare,
    /// Accuses every dealer, and deals nothing.
    FalseComplaints,
    /// Replies to the last step with a wrong share, and deals nothing.
    WrongResult,
}

const HOSTILE: [Behavior; 5] = [
    Behavior::WrongSubshare,
    Behavior::WrongSecret,
    Behavior::MissingSubshare,
    Behavior::FalseComplaints,
    Behavior::WrongResult,
];

struct Party {
    participant: Participant,
    keys: RefCell<StoredKeys>,
    behavior: Behavior,
}

struct Fixture {
    network: Arc<Network>,
    parties: BTreeMap<PublicKey, Party>,
}

/// Delivers steps by function call, and records the last [`Step::Combine`] of each recipient.
struct LocalTransport<'a> {
    fixture: &'a Fixture,
    session: Session,
    combinations: RefCell<BTreeMap<PublicKey, Step>>,
}

impl Party {
    fn handle_step(&self, session: &Session, step: Step) -> Result<Reply, Refusal> {
        self.participant.handle_step(session, &mut self.keys.borrow_mut(), step, &mut rand::rng())
    }

    fn corrupt_reply(&self, session: &Session, step: Step, reply: Reply) -> Option<Reply> {
        let (rng, keys) = (&mut rand::rng(), self.keys.borrow());
        let wrong = SecretShare::generate(rng);
        Some(match (self.behavior, step, reply) {
            (Behavior::Honest, _, reply) | (_, Step::OfferKeys, reply) => reply,
            (behavior, Step::Deal { mask_dealers, offers }, Reply::Dealing(mut dealing)) => {
                let victim = offers.iter().rposition(Option::is_some).unwrap();
                let key = &offers[victim].as_ref().unwrap().key;
                let context = session.get_subshare_context(
                    mask_dealers,
                    ValidatorIndex::from_position(victim),
                    key,
                );
                let value = (&wrong, dealing.share_keys[victim]);
                match behavior {
                    Behavior::WrongSubshare => {
                        dealing.subshares[victim] =
                            Subshare::encrypt_value(&context, key, value, &keys.identity)
                    }
                    Behavior::MissingSubshare => dealing.subshares[victim] = None,
                    Behavior::WrongSecret => {
                        let values = deal_subshares(rng, &wrong, offers.len(), 2);
                        dealing.share_keys = values.iter().map(|x| x.get_share_key()).collect();
                        for (index, offer) in offers.iter().enumerate() {
                            let Some(KeyOffer { key, .. }) = offer else { continue };
                            let context = session.get_subshare_context(
                                mask_dealers,
                                ValidatorIndex::from_position(index),
                                key,
                            );
                            let value = (&values[index], dealing.share_keys[index]);
                            dealing.subshares[index] =
                                Subshare::encrypt_value(&context, key, value, &keys.identity);
                        }
                    }
                    _ => return None,
                }
                Reply::Dealing(dealing)
            }
            (Behavior::FalseComplaints, Step::Combine { subshares, .. }, _) => {
                Reply::Complaints(subshares.iter().map(|x| (x.0, DecryptionKey([1; 32]))).collect())
            }
            (_, _, Reply::Confirmation { signature, .. }) => {
                Reply::Confirmation { signature, seed_share: wrong.sign(&Digest::ZERO) }
            }
            _ => Reply::MaskedShare(wrong.to_bytes()),
        })
    }
}

impl StepSender for LocalTransport<'_> {
    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    async fn send_step(
        &self,
        _: ValidatorIndex,
        validator_info: &ValidatorInfo,
        step: Step,
    ) -> Option<Reply> {
        let party = &self.fixture.parties[&validator_info.validator_key];
        match party.behavior {
            Behavior::Absent => std::future::pending().await,
            // Hostile replies arrive first, so that every hostile dealing is used.
            Behavior::Honest => tokio::time::sleep(Duration::from_millis(1)).await,
            _ => {}
        }
        if let Step::Combine { .. } = step {
            self.combinations.borrow_mut().insert(validator_info.validator_key, step.clone());
        }
        let reply = party.handle_step(&self.session, step.clone()).ok()?;
        party.corrupt_reply(&self.session, step, reply)
    }
}

impl Fixture {
    fn new(validator_count: usize, choose_behavior: impl Fn(usize) -> Behavior) -> Self {
        let bounds = FaultBounds::from_validator_count(validator_count).unwrap();
        let dealt = DevelopmentNetwork::generate(bounds, &mut rand::rng());
        let network = Arc::new(Network::new(dealt.genesis).unwrap());
        let mut fixture = Self { network, parties: BTreeMap::new() };
        for (index, keys) in dealt.validator_keys.into_iter().enumerate() {
            fixture.add_party(keys.into(), choose_behavior(index));
        }
        fixture
    }

    fn add_party(&mut self, keys: StoredKeys, behavior: Behavior) {
        let (key, participant) =
            (keys.identity.get_public_key(), Participant::generate(&mut rand::rng()));
        self.parties.insert(key, Party { participant, keys: keys.into(), behavior });
    }

    /// Plans new honest validators at `indexes`.
    fn plan_validators(&mut self, indexes: &[ValidatorIndex]) -> CommitteeState {
        let mut create_validator_info = |index| {
            let (rng, address) = (&mut rand::rng(), || "localhost:1".to_owned());
            let keys = IdentityKeys::generate(rng);
            let addresses =
                ValidatorAddresses { mesh_address: address(), service_address: address() };
            let validator_info = ValidatorInfo::new(
                "New".into(),
                Some(addresses),
                (&keys.identity, &keys.ring),
                rng,
            );
            self.add_party(StoredKeys::new(index, keys), Behavior::Honest);
            (index, Some(validator_info.into()))
        };
        let validators = indexes.iter().map(|index| create_validator_info(*index)).collect();
        let Genesis { byzantine_count, silenced_count, .. } = self.network.genesis;
        let change =
            ValidatorSetChange { epoch_number: 1, validators, byzantine_count, silenced_count };
        let state = CommitteeState::from_genesis(&self.network.genesis);
        state.plan_change(&change, 10).unwrap()
    }

    fn open_session(&self, epoch: &Arc<Epoch>, purpose: Purpose) -> LocalTransport<'_> {
        let session = Session::new(self.network.clone(), epoch.clone(), purpose);
        LocalTransport { fixture: self, session, combinations: RefCell::default() }
    }

    fn open_resharing(&self, state: &CommitteeState) -> LocalTransport<'_> {
        self.open_session(
            &state.epoch,
            Purpose::Reshare(state.plan.clone().unwrap(), PublicKey([1; 32])),
        )
    }

    fn get_party(&self, epoch: &Epoch, index: ValidatorIndex) -> &Party {
        &self.parties[&epoch.validator_set.get_validator(index).unwrap().validator_key]
    }
}

/// Returns a proof of `committee` whose other fields are zero.
fn build_proof(committee: CommitteeState) -> CommitteeProof {
    let (content_digest, state_proof, proof) =
        BorshDeserialize::deserialize(&mut &[0; 4096][..]).unwrap();
    CommitteeProof { committee, content_digest, state_proof, proof }
}

impl LocalTransport<'_> {
    fn create_coordinator(&self) -> Coordinator<'_, Self> {
        Coordinator::new(&self.session, self, TIMEOUT)
    }
}

#[tokio::test(start_paused = true)]
async fn resharing_of_120_finishes_with_33_hostile_and_10_absent_validators() {
    let mut fixture = Fixture::new(120, |index| match index {
        0..33 => HOSTILE[index % HOSTILE.len()],
        33..43 => Behavior::Absent,
        _ => Behavior::Honest,
    });
    let state = fixture.plan_validators(&[ValidatorIndex(50)]);
    let transport = fixture.open_resharing(&state);
    let mut coordinator = transport.create_coordinator();
    let activation = coordinator.reshare_key().await.unwrap();
    assert_eq!(activation.get_confirmers(), ValidatorIndex::iter_range(43..120).collect());
    assert_eq!(
        coordinator.get_faulty_dealers(),
        (0..33).filter(|index| index % 5 < 3).map(ValidatorIndex).collect()
    );

    let proof =
        build_proof(state.activate_plan(&fixture.network.id, &activation, BOUNDARY).unwrap());
    let epoch = proof.committee.epoch.clone();
    let network = fixture.network.with_epoch(epoch.clone()).unwrap();
    network.build_ring().unwrap();
    assert_ne!(epoch.election_seed, network.genesis.election_seed);
    let message = hash_bytes(b"header");
    let sign_message = |index| {
        let mut keys = fixture.get_party(&epoch, index).keys.borrow_mut();
        assert!(keys.erase_obsolete_keys(&proof) && !keys.has_pending_share());
        assert!(keys.find_keys(&state.epoch).is_none());
        (index, keys.share.as_ref().unwrap().sign(&message))
    };
    let shares: Vec<_> = ValidatorIndex::iter_range(43..120).map(sign_message).collect();
    let certificate = network.committee.combine_shares(&message, &shares).unwrap();
    assert!(fixture.network.committee.verify_certificate(&message, &certificate));
}

#[tokio::test(start_paused = true)]
async fn share_is_recovered_despite_f_hostile_validators_but_not_from_fewer_than_q() {
    // n = 20 has f = 5, k = 1 and q = 13.
    for (absent_count, expected_count) in [(1, None), (2, Some(12))] {
        let fixture = Fixture::new(20, |index| match index {
            0..5 => HOSTILE[index],
            _ if index < 5 + absent_count => Behavior::Absent,
            _ => Behavior::Honest,
        });
        let epoch = &fixture.network.epoch;
        let transport = fixture.open_session(epoch, Purpose::Recover(ValidatorIndex(10)));
        match (transport.create_coordinator().recover_share().await, expected_count) {
            (Ok(share), None) => assert_eq!(share.get_share_key(), epoch.share_keys[10]),
            (result, _) => assert_eq!(result.err().map(|error| error.count), expected_count),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn ledger_refuses_an_activation_that_q_planned_validators_have_not_confirmed() {
    let mut fixture = Fixture::new(6, |_| Behavior::Honest);
    let (state, other_state) = (
        fixture.plan_validators(&[ValidatorIndex(6)]),
        fixture.plan_validators(&[ValidatorIndex(6)]),
    );
    let valid = fixture.open_resharing(&state).create_coordinator().reshare_key().await.unwrap();
    let activate = |state: &CommitteeState, activation: &_| {
        state.activate_plan(&fixture.network.id, activation, BOUNDARY)
    };
    let edits: [fn(&mut Activation); 4] = [
        |activation| activation.confirmations.truncate(4),
        |activation| activation.confirmations = vec![activation.confirmations[0]; 7],
        |activation| activation.share_keys.swap(0, 1),
        |activation| activation.election_seed.0[47] ^= 1,
    ];
    for edit in edits {
        let mut activation = valid.clone();
        edit(&mut activation);
        assert_eq!(activate(&state, &activation), Err(CommitteeError::InvalidActivation));
    }
    assert_eq!(activate(&other_state, &valid), Err(CommitteeError::InvalidActivation));
    let repeated = activate(&activate(&state, &valid).unwrap(), &valid);
    assert_eq!(repeated, Err(CommitteeError::WrongEpoch { found: 1, expected: 2 }));
}

#[tokio::test(start_paused = true)]
async fn later_resharing_of_a_plan_keeps_the_shares_of_an_earlier_one() {
    let mut fixture = Fixture::new(6, |_| Behavior::Honest);
    let state = fixture.plan_validators(&[ValidatorIndex(2)]);
    let transport = fixture.open_resharing(&state);
    let first = transport.create_coordinator().reshare_key().await.unwrap();
    let second = transport.create_coordinator().reshare_key().await.unwrap();
    assert!(first.share_keys != second.share_keys && first.election_seed == second.election_seed);
    let epoch = state.activate_plan(&fixture.network.id, &first, BOUNDARY).unwrap().epoch;
    assert!((0..6).all(|x| {
        fixture.get_party(&epoch, ValidatorIndex(x)).keys.borrow().find_keys(&epoch).is_some()
    }));
}

#[tokio::test(start_paused = true)]
async fn validator_that_missed_a_handover_keeps_its_active_share_in_the_next_resharing() {
    let mut fixture = Fixture::new(6, |_| Behavior::Honest);
    let state = fixture.plan_validators(&[]);
    let activation =
        fixture.open_resharing(&state).create_coordinator().reshare_key().await.unwrap();
    let state = state.activate_plan(&fixture.network.id, &activation, BOUNDARY).unwrap();
    let change = ValidatorSetChange {
        epoch_number: 2,
        validators: Vec::new(),
        byzantine_count: 1,
        silenced_count: 1,
    };
    let state = state.plan_change(&change, BOUNDARY.round + 1).unwrap();
    let transport = fixture.open_resharing(&state);
    let error = transport.create_coordinator().reshare_key().await.unwrap_err();
    assert_eq!((error.reply_name, error.count), ("confirmation", 0));
    for (key, party) in &fixture.parties {
        let step = transport.combinations.borrow()[key].clone();
        let reply = party.handle_step(&transport.session, step);
        assert_eq!(reply.err(), Some(Refusal::OutdatedKeyFile));
        assert!(party.keys.borrow_mut().erase_obsolete_keys(&build_proof(state.clone())));
    }
    transport.create_coordinator().reshare_key().await.unwrap();
    assert!(
        fixture.parties.values().all(|party| party.keys.borrow().find_keys(&state.epoch).is_some())
    );
}

#[tokio::test(start_paused = true)]
async fn hostile_coordinator_gets_no_complaint_and_no_share_with_other_masks() {
    let fixture = Fixture::new(6, |_| Behavior::Honest);
    let epoch = &fixture.network.epoch;
    let transport = fixture.open_session(epoch, Purpose::Recover(ValidatorIndex(5)));
    transport.create_coordinator().recover_share().await.unwrap();
    let (session, party) = (&transport.session, fixture.get_party(epoch, ValidatorIndex(4)));
    let key = epoch.validator_set.get_validator(ValidatorIndex(4)).unwrap().validator_key;
    let Step::Combine { subshares, .. } = transport.combinations.borrow()[&key].clone() else {
        unreachable!()
    };
    let Ok(Reply::Offers(offers)) = party.handle_step(session, Step::OfferKeys) else { panic!() };
    let (mask_dealers, offers) =
        ([0, 2].map(ValidatorIndex).into_iter().collect(), vec![Some(offers[2].clone()); 6]);
    let reply = fixture
        .get_party(epoch, ValidatorIndex(2))
        .handle_step(session, Step::Deal { mask_dealers, offers });
    let Ok(Reply::Dealing(dealing)) = reply else { panic!() };
    // Only validator 4 signed the offer, so the dealer encrypts no other value under it.
    assert_eq!(dealing.subshares.iter().flatten().count(), 1);
    let mut corrupted = subshares.clone();
    corrupted[0].1.ciphertext.0[40] ^= 1;
    let first = subshares[0].clone();
    let other_set = vec![first.clone(), (ValidatorIndex(2), dealing.subshares[4].clone().unwrap())];
    for subshares in [corrupted, other_set, vec![first.clone()], vec![first; 2], Vec::new()] {
        let reply = party.handle_step(session, Step::Combine { subshares, share_keys: Vec::new() });
        assert_eq!(reply.err(), Some(Refusal::InvalidRequest));
    }
}
