//! The members that a streamed payment, and the answer to it, may name as the debtor.
//!
//! An id is unique only for its debtor, so an answer that reaches another member could select another payment.
//! The two are read at different times and by different members' rules, so neither side resolves an agent to one
//! member. An answer to a sender searches each that has one of its identifiers on any date or in a removed entry, and a payment whose sender
//! would then miss it is withheld. Any member may forward a payment of another bank, so an answer that names only
//! the debtor's bank searches all members.

use std::collections::BTreeSet;

use pelham_types::{AccountId, Configuration, Entry, input::find_member_by_bic};

use super::{Agents, Institution, Routing};
use crate::{Rejection, reason::reject_malformed};

/// The members among whose payments an answer selects.
#[derive(Clone, Debug)]
pub struct Debtors {
    /// Each member that the answer's agent may stand for. There is at least one.
    pub members: BTreeSet<AccountId>,
    /// Whether that agent is only the debtor's bank. Any other member's payment may then name it too.
    pub may_be_forwarded: bool,
}

impl Agents {
    /// Returns whether an answer to the senders of this payment, or only to a sender's BIC, would miss `entry`.
    pub fn misdirects_answer(&self, configuration: &Configuration, entry: &Entry) -> bool {
        self.senders.iter().any(|agent| {
            let system = agent.clearing_system.as_deref();
            agent.find_direct_member(configuration, entry.debtor, system).is_err()
                || omits_debtor(&agent.list_bic_members(configuration), entry)
                || omits_debtor(&agent.list_members(configuration), entry)
        })
    }

    /// Returns each member that this payment's senders or its debtor's bank may stand for.
    pub fn list_debtor_members(&self, configuration: &Configuration) -> BTreeSet<AccountId> {
        let agents = self.senders.iter().chain(&self.debtor);
        agents.flat_map(|agent| agent.list_members(configuration)).collect()
    }

    /// Checks that `signer` sends this answer. Returns the members that its first receiver in the network may
    /// stand for, or else those of the payment's debtor bank `original_debtor`.
    pub fn resolve_debtors(
        &self,
        routing @ Routing { configuration, .. }: Routing,
        signer: AccountId,
        original_debtor: Option<&Institution>,
    ) -> Result<Debtors, Rejection> {
        let find_member = self.check_senders(routing, signer)?;
        for agent in &self.receivers {
            if find_member(agent)?.is_some() {
                let members = agent.list_members(configuration);
                return Ok(Debtors { members, may_be_forwarded: false });
            }
        }
        let agents = self.receivers.iter().chain(original_debtor);
        let members = BTreeSet::from_iter(agents.flat_map(|x| x.list_members(configuration)));
        let detail = "neither InstdAgt nor OrgnlTxRef/DbtrAgt names the member that pays";
        let debtors = (!members.is_empty()).then_some(Debtors { members, may_be_forwarded: true });
        debtors.ok_or_else(|| reject_malformed(detail))
    }
}

fn omits_debtor(members: &BTreeSet<AccountId>, entry: &Entry) -> bool {
    !members.is_empty() && !members.contains(&entry.debtor)
}

impl Institution {
    fn list_bic_members(&self, configuration: &Configuration) -> BTreeSet<AccountId> {
        let Some(bic) = &self.bic else { return BTreeSet::new() };
        let entries = configuration.directory.iter_history(bic);
        entries.map(|entry| entry.member).chain(find_member_by_bic(configuration, bic)).collect()
    }

    pub(crate) fn list_members(&self, configuration: &Configuration) -> BTreeSet<AccountId> {
        let mut members = self.list_bic_members(configuration);
        members.extend(self.find_by_clearing_id(configuration));
        if let Some(id) = &self.clearing_id {
            let qualified_id = self.clearing_system.as_ref().map(|system| format!("{system}/{id}"));
            let entries = qualified_id
                .iter()
                .chain([id])
                .flat_map(|x| configuration.directory.iter_history(x));
            members.extend(entries.map(|entry| entry.member));
        }
        members
    }
}
