//! The terms of a link, which mean the same to each of its debtors.

mod own_legs;

use std::collections::{BTreeMap, BTreeSet};

use pelham_client::{LinkedTransfers, Mode, Transfer, TransferResult};
use pelham_crypto::hash_value;
use pelham_iso20022::derive_custom_id;
use pelham_types::{
    AccountId, Configuration, Link, LinkLeg, MAX_LINK_LEGS, TransferId, input::parse_member,
};

use self::own_legs::LegTransfers;
pub use self::own_legs::OwnLegs;
pub(crate) use self::own_legs::find_conflict_height;
use crate::{
    Submission,
    terms::{check_timeout, select_waiting_timeout},
};

/// The checked legs of one link, of all debtors.
#[derive(Clone, Debug)]
pub struct LinkDocument {
    /// Each leg's debtor and plain transfer.
    legs: Vec<(AccountId, Transfer)>,
    link: Link,
    timeout_ms: Option<u32>,
    /// By a leg's debtor and id.
    creditors: BTreeMap<(AccountId, TransferId), CreditorBank>,
}

/// The bank that a leg names as its creditor.
#[derive(Clone, Debug)]
struct CreditorBank {
    /// In upper case.
    name: String,
    /// The members that may have settled for it under an earlier directory.
    former_members: Vec<AccountId>,
}

/// The transfers of one request.
#[derive(Clone, Debug)]
pub enum TransferList {
    /// The ledger executes each by itself.
    Separate(Vec<Transfer>),
    /// The member's legs of a link.
    Linked(Box<OwnLegs>),
}

impl LinkDocument {
    /// Checks `legs`. `timeout_ms` limits the wait for other debtors.
    pub fn new(legs: Vec<(AccountId, Transfer)>, timeout_ms: Option<u32>) -> Result<Self, String> {
        check_timeout(timeout_ms)?;
        let link = Link::new(&list_terms(&legs)).ok_or_else(|| {
            let count = legs.len();
            format!(
                "a link needs 2 to {MAX_LINK_LEGS} legs with distinct ids, and this one has {count}"
            )
        })?;
        Ok(Self { legs, link, timeout_ms, creditors: BTreeMap::new() })
    }

    /// States the creditor bank of each leg by its name, so that a retry is recognized after that bank has moved.
    pub fn with_creditor_names<'a>(
        mut self,
        configuration: &Configuration,
        names: impl IntoIterator<Item = &'a str>,
    ) -> Self {
        for ((debtor, leg), name) in self.legs.iter().zip(names) {
            // Before it had an entry, a branch was paid through its head office, and a removed member directly.
            let entries = configuration.directory.iter_history(name.trim());
            let former_members =
                entries.map(|x| x.member).chain(parse_member(configuration, name).ok()).collect();
            let name = name.trim().to_uppercase();
            self.creditors.insert((*debtor, leg.id), CreditorBank { name, former_members });
        }
        self
    }

    /// Returns each member that may have been the creditor of the leg at `index`, starting with the current one.
    fn list_possible_creditors(&self, index: usize) -> Vec<AccountId> {
        let (debtor, leg) = &self.legs[index];
        let former = self
            .creditors
            .get(&(*debtor, leg.id))
            .into_iter()
            .flat_map(|x| x.former_members.iter().copied());
        let others = BTreeSet::from_iter(former.filter(|member| *member != leg.creditor));
        [leg.creditor].into_iter().chain(others).collect()
    }

    /// Returns the marker by which `member` records the banks that its document for `link` names in the other debtors'
    /// legs. The link's digest covers only their members. The names are in the fingerprint, which no other member can
    /// test. This is a stored format.
    fn build_marker(&self, member: AccountId, link: Link) -> Option<Transfer> {
        let banks = self.creditors.iter().filter(|((debtor, _), _)| *debtor != member);
        let names = Vec::from_iter(banks.map(|(leg, bank)| (leg, &bank.name)));
        let marker = Transfer::new_marker(derive_custom_id("pelham/link/banks", &link), [0; 16]);
        (!names.is_empty())
            .then(|| marker.with_content_digest(hash_value("pelham/link/names", &names)))
    }

    /// Returns this link with `transfers` as the legs of `member`. Of two deadlines or timeouts, the
    /// earlier one applies.
    pub(crate) fn replace_own_legs(
        &self,
        member: AccountId,
        transfers: Vec<Transfer>,
        timeout_ms: Option<u32>,
    ) -> Result<Self, String> {
        let stated_legs = self.list_own_legs(member)?;
        let apply_deadline = |transfer: Transfer| {
            let stated = stated_legs.iter().filter(|leg| leg.id == transfer.id);
            let deadlines =
                stated.filter_map(|leg| leg.expires_at_ms).chain(transfer.expires_at_ms);
            (member, Transfer { expires_at_ms: deadlines.min(), ..transfer })
        };
        let other_legs = self.legs.iter().filter(|(debtor, _)| *debtor != member).cloned();
        let legs = transfers.into_iter().map(apply_deadline).chain(other_legs).collect();
        let document = Self::new(legs, timeout_ms.into_iter().chain(self.timeout_ms).min()).ok();
        (document.filter(|document| document.link == self.link))
            .map(|document| Self { creditors: self.creditors.clone(), ..document })
            .ok_or_else(|| "the member's legs of the link differ from the transactions".into())
    }

    /// Returns the creditor of the leg `id` of `debtor`.
    pub(crate) fn find_creditor(&self, debtor: AccountId, id: TransferId) -> Option<AccountId> {
        let mut legs = self.legs.iter();
        legs.find(|(other, leg)| (*other, leg.id) == (debtor, id)).map(|(_, leg)| leg.creditor)
    }

    /// Returns the legs that `member` pays, in the document's order.
    pub fn into_own_legs(self, member: AccountId) -> Result<OwnLegs, String> {
        let own_legs = self.list_own_legs(member)?;
        // A longer payload could keep the legs from sharing a bundle.
        let limit = Transfer::get_max_linked_payload_bytes(self.link);
        if let Some(length) = own_legs.iter().map(|leg| leg.payload.len()).find(|x| *x > limit) {
            let limit = format!("the limit in this link is {limit}");
            return Err(format!("a leg's payload has {length} bytes; {limit}"));
        }
        if own_legs.len() == self.legs.len() {
            let link = LinkedTransfers::new(member, own_legs).map_err(|error| error.to_string())?;
            return Ok(OwnLegs { document: self, transfers: LegTransfers::Immediate(link) });
        }
        let terms = list_terms(&self.legs);
        let build_reservation = |transfer: Transfer| {
            let timeout_ms = select_waiting_timeout(self.timeout_ms, &transfer);
            let deadline_ms = transfer.expires_at_ms.unwrap_or(u64::MAX);
            let kind = Link::build_reservation_kind(&terms, member, transfer.id, deadline_ms);
            let transfer = transfer.with_mode(Mode::TwoPhase, timeout_ms);
            transfer.with_kind(kind.expect("the transfer is a leg"))
        };
        let transfers =
            LegTransfers::Reserved(own_legs.into_iter().map(build_reservation).collect());
        Ok(OwnLegs { document: self, transfers })
    }

    fn list_own_legs(&self, member: AccountId) -> Result<Vec<Transfer>, String> {
        let own_legs = self.legs.iter().filter(|(debtor, _)| *debtor == member);
        let own_legs = Vec::from_iter(own_legs.map(|(_, transfer)| transfer.clone()));
        match own_legs.is_empty() {
            true => Err(format!("member {member} is the debtor of no leg")),
            false => Ok(own_legs),
        }
    }
}

impl TransferList {
    /// Returns the transfers, in the order of their results.
    pub fn get_transfers(&self) -> &[Transfer] {
        match self {
            Self::Separate(transfers) => transfers,
            Self::Linked(legs) => legs.get_transfers(),
        }
    }
}

impl Submission {
    /// Submits all of `list`, and returns the results in its order.
    pub async fn settle_list(&self, list: TransferList) -> Vec<TransferResult> {
        match list {
            TransferList::Separate(transfers) => self.settle_transfers(transfers).await,
            TransferList::Linked(legs) => Box::pin(legs.settle_legs(self)).await,
        }
    }
}

fn list_terms(legs: &[(AccountId, Transfer)]) -> Vec<LinkLeg> {
    let get_terms = |(debtor, transfer): &(AccountId, Transfer)| {
        LinkLeg::from_instruction(*debtor, &transfer.to_bare_instruction())
    };
    legs.iter().map(get_terms).collect()
}
