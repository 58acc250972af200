//! The validators of an epoch, and the rules for changing them.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    ring::{PossessionProof, RingPublicKey, RingSecretKey},
    signature::{PublicKey, SigningKey, VerifyingKey},
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::CommitteeError;
use crate::{FaultBounds, Genesis, Member, MemberSet, ValidatorIndex};

/// The longest name or address of a seat.
const MAX_TEXT_BYTES: usize = 560;

/// Where a validator listens.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeatAddresses {
    /// `host:port` on which the validator exchanges frames.
    pub mesh_address: String,
    /// `host:port` on which the validator serves clients and bulk requests.
    pub service_address: String,
}

/// The validator that holds one index of the committee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seat {
    /// The display name.
    pub name: String,
    /// `None` stands for the addresses of this index in the genesis file, which no digest covers.
    pub addresses: Option<SeatAddresses>,
    /// The TLS identity, which also signs vote statements.
    pub validator_key: PublicKey,
    /// The key in the election ring.
    pub ring_key: RingPublicKey,
    /// Proof of possession of `ring_key`, in the context [`Member::get_possession_context`].
    pub ring_possession: PossessionProof,
}

/// The seats of an epoch and its fault bounds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// By validator index. Indexes never shift, so a removed validator leaves a vacant seat.
    #[borsh(deserialize_with = "crate::wire::read_list::<{ MemberSet::CAPACITY }, _>")]
    pub seats: Vec<Option<Seat>>,
    /// f.
    pub byzantine_count: u16,
    /// k.
    pub silenced_count: u16,
    /// q.
    pub quorum: u16,
}

/// The difference between the current roster and the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterChange {
    /// The number of the epoch that the change creates.
    pub epoch_number: u32,
    /// The changed indexes in ascending order, each with its new validator or `None` to vacate it.
    /// The box keeps a decoded `None` small: a batch can hold many of these lists.
    pub seats: Vec<(ValidatorIndex, Option<Box<Seat>>)>,
    /// The new f.
    pub byzantine_count: u16,
    /// The new k.
    pub silenced_count: u16,
}

impl Seat {
    /// Returns the seat of the validator with the secret keys `identity` and `ring`.
    pub fn new(
        name: String,
        addresses: Option<SeatAddresses>,
        (identity, ring): (&SigningKey, &RingSecretKey),
        rng: &mut impl CryptoRng,
    ) -> Self {
        let validator_key = identity.get_public_key();
        let context = Member::get_possession_context(&validator_key);
        let ring_possession = ring.prove_possession(&context, rng);
        Self { name, addresses, validator_key, ring_key: ring.get_public_key(), ring_possession }
    }

    /// Verifies `ring_possession`.
    pub fn verify_possession(&self) -> bool {
        let context = Member::get_possession_context(&self.validator_key);
        self.ring_key.verify_possession(&context, &self.ring_possession)
    }

    /// Checks the name, the addresses and the keys of the validator for seat `index`.
    pub fn check_fields(&self, index: ValidatorIndex) -> Result<(), CommitteeError> {
        let is_valid_text = |text: &str| {
            (1..=MAX_TEXT_BYTES).contains(&text.len()) && !text.contains(char::is_control)
        };
        let is_valid_address = |address: &str| {
            let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
            is_valid_text(address) && port.is_some()
        };
        let is_valid = is_valid_text(&self.name)
            && self.addresses.as_ref().is_none_or(|addresses| {
                is_valid_address(&addresses.mesh_address)
                    && is_valid_address(&addresses.service_address)
            })
            && VerifyingKey::new(&self.validator_key).is_ok()
            && self.verify_possession();
        is_valid.then_some(()).ok_or(CommitteeError::InvalidSeat(index))
    }
}

impl Roster {
    pub(super) fn from_genesis(genesis: &Genesis) -> Self {
        let build_seat = |member: &Member| {
            let Member { validator_key, ring_key, ring_possession, .. } = *member;
            let name = member.name.clone();
            Some(Seat { name, addresses: None, validator_key, ring_key, ring_possession })
        };
        let Genesis { byzantine_count, silenced_count, ref members, .. } = *genesis;
        let quorum = FaultBounds::compute_quorum(members.len(), byzantine_count.into()) as u16;
        let seats = members.iter().map(build_seat).collect();
        Self { seats, byzantine_count, silenced_count, quorum }
    }

    /// Returns the validator at `index`, unless that seat is vacant or does not exist.
    pub fn get_seat(&self, index: ValidatorIndex) -> Option<&Seat> {
        self.seats.get(usize::from(index))?.as_ref()
    }

    /// Iterates over the seats that are not vacant.
    pub fn iter_seats(&self) -> impl Iterator<Item = (ValidatorIndex, &Seat)> {
        ValidatorIndex::enumerate(&self.seats)
            .filter_map(|(index, seat)| Some((index, seat.as_ref()?)))
    }

    /// Returns the bounds. Their `validator_count` includes vacant seats, which never respond.
    pub fn get_bounds(&self) -> FaultBounds {
        FaultBounds {
            validator_count: self.seats.len(),
            byzantine_count: self.byzantine_count.into(),
            silenced_count: self.silenced_count.into(),
            quorum: self.quorum.into(),
        }
    }

    /// Returns the indexes whose `validator_key` is not the same in `other`.
    pub fn list_changed_seats(&self, other: &Self) -> MemberSet {
        let get_key = |roster: &Self, index| roster.get_seat(index).map(|seat| seat.validator_key);
        let indexes = ValidatorIndex::iter_first(self.seats.len().max(other.seats.len()));
        indexes.filter(|index| get_key(self, *index) != get_key(other, *index)).collect()
    }

    /// Returns the roster after `change`, in a network whose genesis has the bounds `original`.
    pub(super) fn apply_change(
        &self,
        change: &RosterChange,
        original: FaultBounds,
    ) -> Result<Self, CommitteeError> {
        let RosterChange { byzantine_count, silenced_count, .. } = *change;
        let mut next = Self { byzantine_count, silenced_count, ..self.clone() };
        if !change.seats.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(CommitteeError::UnsortedSeats);
        }
        // Clients and chunk holders count f + 1 witnesses by the genesis.
        if usize::from(byzantine_count) > original.byzantine_count {
            return Err(CommitteeError::ByzantineCountAboveGenesis(original.byzantine_count));
        }
        for (index, seat) in &change.seats {
            self.check_seat_change(*index, seat.as_deref(), original)?;
            if usize::from(*index) == next.seats.len() && next.seats.len() < MemberSet::CAPACITY {
                next.seats.push(None);
            }
            let seat_count = next.seats.len();
            let slot = next.seats.get_mut(usize::from(*index));
            *slot.ok_or(CommitteeError::IndexOutOfRange { index: *index, seat_count })? =
                seat.as_deref().cloned();
        }
        while next.seats.len() > original.validator_count && next.seats.last() == Some(&None) {
            next.seats.pop();
        }
        let mut keys = BTreeSet::new();
        for (index, seat) in next.iter_seats() {
            if !keys.insert(seat.validator_key.0) || !keys.insert(seat.ring_key.0) {
                return Err(CommitteeError::ReusedKey(index));
            }
        }
        next.quorum = next.choose_quorum(original)?;
        next.check_holders(self, original)?;
        Ok(next)
    }

    fn check_seat_change(
        &self,
        index: ValidatorIndex,
        seat: Option<&Seat>,
        original: FaultBounds,
    ) -> Result<(), CommitteeError> {
        let Some(seat) = seat else {
            return self.get_seat(index).map(|_| ()).ok_or(CommitteeError::VacantSeat(index));
        };
        let has_addresses =
            seat.addresses.is_some() || usize::from(index) < original.validator_count;
        seat.check_fields(index)?;
        if !has_addresses {
            return Err(CommitteeError::InvalidSeat(index));
        }
        let is_reused = self.iter_seats().any(|(_, current)| {
            current.validator_key == seat.validator_key || current.ring_key == seat.ring_key
        });
        if is_reused { Err(CommitteeError::ReusedKey(index)) } else { Ok(()) }
    }

    /// Returns the smallest safe quorum that omits no more validators than that of the genesis.
    /// The erasure code never changes, and only that many chunks of a payload may be missing.
    fn choose_quorum(&self, original: FaultBounds) -> Result<u16, CommitteeError> {
        let mut bounds = self.get_bounds();
        let count = self.iter_seats().count();
        bounds.validator_count = count;
        bounds.quorum = FaultBounds::compute_quorum(count, bounds.byzantine_count)
            .max(count.saturating_sub(original.validator_count - original.quorum));
        let is_reachable = bounds.quorum + bounds.byzantine_count + bounds.silenced_count <= count;
        if !is_reachable || bounds.silenced_count == 0 {
            return Err(CommitteeError::QuorumUnreachable(bounds));
        }
        Ok(bounds.quorum as u16)
    }

    /// Checks that every payload keeps enough honest, reachable holders. The holders are the seats
    /// of the genesis.
    fn check_holders(&self, previous: &Self, original: FaultBounds) -> Result<(), CommitteeError> {
        let holders = || original.iter_members().filter(|index| self.get_seat(*index).is_some());
        let vacant_count = original.validator_count - holders().count();
        let fault_count = usize::from(self.byzantine_count) + usize::from(self.silenced_count);
        let max_count = original.byzantine_count + original.silenced_count;
        if vacant_count + fault_count > max_count {
            return Err(CommitteeError::TooFewHolders { vacant_count, fault_count, max_count });
        }
        let changed = self.list_changed_seats(previous);
        let count = holders().filter(|index| changed.contains(*index)).count();
        if count > self.silenced_count.into() {
            let silenced_count = self.silenced_count;
            return Err(CommitteeError::TooManyReplacements { count, silenced_count });
        }
        Ok(())
    }
}
