//! The two members between which a transaction settles.
//!
//! Only direct children of the transaction count, so the parties of a cover payment's underlying
//! transfer are never used.

mod creditors;
mod debtors;

use std::{collections::BTreeSet, fmt, ops::RangeInclusive};

use pelham_types::{
    AccountId, Configuration, DirectoryEntry,
    input::{find_member_by_bic, find_member_by_clearing_id},
};

pub use self::{creditors::list_settling_members, debtors::Debtors};
use crate::{
    Reason, Rejection,
    document::{find_text, has_text},
    envelope::Envelope,
    message_type::MessageType,
    reason::reject_malformed,
    tree::Node,
};

/// The national clearing systems and the lengths of their member ids. Each code starts with its
/// country's.
const NATIONAL_SYSTEMS: [(&str, RangeInclusive<usize>); 27] = [
    ("ATBLZ", 5..=5),
    ("AUBSB", 6..=6),
    ("CACPA", 9..=9),
    ("CHBCC", 3..=5),
    ("CHSIC", 6..=6),
    ("CNAPS", 12..=12),
    ("DEBLZ", 8..=8),
    ("ESNCC", 8..=9),
    ("GBDSC", 6..=6),
    ("GRBIC", 7..=7),
    ("HKNCC", 3..=3),
    ("IENCC", 6..=6),
    ("INFSC", 11..=11),
    ("ITNCC", 10..=10),
    ("JPZGN", 7..=7),
    ("KRBOK", 7..=7),
    ("NZNCC", 6..=6),
    ("PLKNR", 8..=8),
    ("PTNCC", 8..=8),
    ("RUCBC", 9..=9),
    ("SESBA", 4..=4),
    ("SGIBG", 3..=7),
    ("THCBC", 3..=3),
    ("TWNCC", 7..=7),
    ("USABA", 9..=9),
    ("USPID", 4..=4),
    ("ZANCC", 6..=6),
];
/// The roles before the instructing agent. Versions before 07 have one unnumbered `PrvsInstgAgt`.
const PREVIOUS_ROLES: [&str; 6] =
    ["Dbtr", "DbtrAgt", "PrvsInstgAgt", "PrvsInstgAgt1", "PrvsInstgAgt2", "PrvsInstgAgt3"];
/// The user-assigned country code in the BICs of a development network.
const UNASSIGNED_COUNTRY: &str = "ZZ";

/// The members, and the indirect participants of one business date.
#[derive(Clone, Copy)]
pub struct Routing<'a> {
    /// The network's configuration.
    pub configuration: &'a Configuration,
    /// The Unix time whose business date applies.
    pub time_ms: u64,
    /// Without it, only members count.
    pub(crate) business_date: Option<u32>,
    /// Whether an entry precedes every account, as it did before its bank became a member.
    pub(crate) prefers_entries: bool,
    /// The tombstones that route their banks again.
    pub(crate) restored_entries: &'a [&'a DirectoryEntry],
}

impl<'a> Routing<'a> {
    /// Uses the directory's entries for the Unix time `now_ms`.
    pub fn new(configuration: &'a Configuration, now_ms: u64) -> Self {
        let has_directory = !configuration.directory.is_empty();
        let business_date = has_directory.then(|| configuration.get_business_date(now_ms));
        Self {
            configuration,
            time_ms: now_ms,
            business_date,
            prefers_entries: false,
            restored_entries: &[],
        }
    }

    /// Returns the Unix time at which the business date has opened, or 0 if the directory is empty.
    pub fn get_start_ms(self) -> u64 {
        let previous_date = self.business_date.and_then(|date| date.checked_sub(1));
        previous_date.map_or(0, |date| self.configuration.get_day_end_ms(date))
    }

    /// Lists each routing that the banks of `periods` may have had up to this date. The configuration does not state
    /// when a bank became a member, so each date has one routing from before that.
    pub(crate) fn list_former_routings(
        self,
        periods: impl Iterator<Item = &'a DirectoryEntry>,
    ) -> Vec<Self> {
        // Before its first date a branch leads to its head office, whose own payments may have the same references.
        let dates = periods.flat_map(|entry| [Some(entry.first_date), entry.last_date]);
        let dates =
            BTreeSet::from_iter(dates.filter(|date| date.is_some() && *date <= self.business_date));
        let list_routings = |business_date| {
            [false, true].map(|prefers_entries| Self { business_date, prefers_entries, ..self })
        };
        dates.into_iter().flat_map(list_routings).collect()
    }

    pub(crate) fn find_entry(self, identifier: &str) -> Option<&'a DirectoryEntry> {
        let (directory, business_date) = (&self.configuration.directory, self.business_date?);
        let mut restored_entries = self.restored_entries.iter().copied();
        (restored_entries.find(|entry| directory.iter_history(identifier).any(|x| x == *entry)))
            .or_else(|| directory.find_entry(identifier, business_date))
    }
}

/// Ignores the directory.
impl<'a> From<&'a Configuration> for Routing<'a> {
    fn from(configuration: &'a Configuration) -> Self {
        Self {
            configuration,
            time_ms: 0,
            business_date: None,
            prefers_entries: false,
            restored_entries: &[],
        }
    }
}

/// The identifiers of one agent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Institution {
    /// The element that names it.
    role: &'static str,
    bic: Option<String>,
    clearing_id: Option<String>,
    /// `ClrSysId/Cd` or `ClrSysId/Prtry`.
    clearing_system: Option<String>,
}

/// The elements that name the sender and the receiver of a message or a transaction.
#[derive(Clone, Debug, Default)]
pub(crate) struct Agents {
    /// The first is the debtor, and the others must agree with it.
    senders: Vec<Institution>,
    /// All must be the creditor, except a `To` that addresses the network.
    receivers: Vec<Institution>,
    /// The banks from the first debtor to the last creditor. Empty if there is an `InstdAgt`.
    chain: Vec<Institution>,
    /// The number of banks in `chain` that are its `Dbtr` or `DbtrAgt`.
    debtor_count: usize,
    /// The debtor's bank, unless it is the first of `senders`.
    debtor: Option<Institution>,
    /// Each `Dbtr`, `DbtrAgt` and `PrvsInstgAgt` that is a bank, on whose behalf the senders pay.
    previous_agents: Vec<Institution>,
    /// The banks after an `InstdAgt`, which do not decide the creditor.
    later_agents: Vec<Institution>,
}

impl Agents {
    /// Reads the agents of the group header, followed by those of the application header.
    pub fn parse_group(envelope: &Envelope) -> Self {
        let parse_roles = |role, header_role| {
            let in_header = (envelope.application_header)
                .and_then(|header| Institution::parse_header_party(header, header_role));
            Institution::parse(envelope.group_header, role).into_iter().chain(in_header).collect()
        };
        let (sender, receiver) = envelope.message_type.get_agent_names();
        let (senders, receivers) = (parse_roles(sender, "Fr"), parse_roles(receiver, "To"));
        Self { senders, receivers, ..Self::default() }
    }

    /// Puts the sender and the receiver that the transaction `element` names before the others.
    pub fn add_direct_agents(mut self, element: Node, message_type: MessageType) -> Self {
        let (sender, receiver) = message_type.get_agent_names();
        self.senders.splice(..0, Institution::parse(element, sender));
        self.receivers.splice(..0, Institution::parse(element, receiver));
        self
    }

    /// Reads the assigners and assignees of a notice and of its transaction `elements`.
    pub fn parse_notice(envelope: &Envelope, elements: &[Node]) -> Result<Self, Rejection> {
        let group = Self::parse_group(envelope);
        if !has_role(&group.senders, "Assgnr") || !has_role(&group.receivers, "Assgne") {
            return Err(reject_malformed("Assgnmt needs both Assgnr and Assgne"));
        }
        let add_agents = |agents: Self, element: &Node| {
            agents.add_direct_agents(*element, envelope.message_type)
        };
        Ok(elements.iter().fold(group, add_agents))
    }

    /// Reads the two banks of a message that is only delivered. A request to pay goes to the debtors'
    /// bank, and its answer to the creditor's, unless the message has an `InstdAgt`.
    pub fn parse_other(envelope: &Envelope) -> Self {
        let mut agents = Self::parse_group(envelope);
        let (parent_name, role) = match envelope.get_type_name() {
            _ if has_role(&agents.receivers, "InstdAgt") => ("TxInfAndSts", "InstdAgt"),
            "pain.013" => ("PmtInf", "DbtrAgt"),
            "pain.014" => ("GrpHdr", "CdtrAgt"),
            _ => ("TxInfAndSts", "InstdAgt"),
        };
        let parents = envelope.body.iter_children(parent_name);
        agents.receivers.splice(..0, parents.filter_map(|parent| Institution::parse(parent, role)));
        let assignments = envelope.body.iter_children("Assgnmt");
        assignments.fold(agents, |agents, x| agents.add_direct_agents(x, MessageType::Resolution))
    }

    /// Reads the agents of the transaction `element`, and adds those of its `group`.
    pub fn parse_transaction(element: Node, group: &Self) -> Result<Self, Rejection> {
        let agents = group.clone().add_direct_agents(element, MessageType::CustomerTransfer);
        let [debtor, _] = Institution::parse_end_agents(Some(element));
        if debtor.is_none() && !has_role(&agents.senders, "InstgAgt") {
            let detail = "the transaction has no InstgAgt, DbtrAgt or Dbtr/FinInstnId";
            return Err(reject_malformed(detail));
        }
        let creditors = Institution::parse_all(Some(element), ["CdtrAgt", "Cdtr"]);
        agents.add_chain(Some(element), debtor, creditors)
    }

    /// Like [`Self::parse_transaction`] for a return. Its chain is `RtrChain`, and ends at the
    /// original's debtor bank if that names no creditor bank.
    pub fn parse_return(element: Node, group: &Self) -> Result<Self, Rejection> {
        let agents = group.clone().add_direct_agents(element, MessageType::Return);
        let chain = element.find_element("RtrChain");
        let [debtor, _] = Institution::parse_end_agents(chain);
        let mut creditors = Institution::parse_all(chain, ["CdtrAgt", "Cdtr"]);
        if creditors.is_empty() {
            let [original_debtor, _] = Institution::parse_original_agents(element);
            creditors.extend(original_debtor.or(agents.receivers.first().cloned()));
        }
        agents.add_chain(chain, debtor, creditors)
    }

    /// Adds the banks in `parent`, which stand in for an absent `InstgAgt` or `InstdAgt`.
    fn add_chain(
        mut self,
        parent: Option<Node>,
        debtor: Option<Institution>,
        creditors: Vec<Institution>,
    ) -> Result<Self, Rejection> {
        let parse = |role| Institution::parse(parent?, role);
        self.previous_agents = PREVIOUS_ROLES.into_iter().filter_map(parse).collect();
        if !has_role(&self.senders, "InstgAgt") {
            self.senders.splice(..0, debtor);
        } else {
            self.debtor = debtor;
        }
        let intermediaries = ["IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3"].map(parse);
        if !intermediaries.is_sorted_by_key(Option::is_none) {
            let detail = "the intermediary agents are not numbered consecutively from IntrmyAgt1";
            return Err(Rejection::new(Reason::IncorrectAgent, detail));
        }
        if !has_role(&self.receivers, "InstdAgt") {
            if creditors.is_empty() {
                let detail = "the transaction has no InstdAgt, CdtrAgt or Cdtr/FinInstnId";
                return Err(reject_malformed(detail));
            }
            self.chain = Institution::parse_all(parent, ["Dbtr", "DbtrAgt"]);
            self.debtor_count = self.chain.len();
            self.chain.extend(intermediaries.into_iter().flatten().chain(creditors));
        } else {
            self.later_agents = creditors;
            self.later_agents.extend(intermediaries.into_iter().flatten());
        }
        Ok(self)
    }

    /// Checks that `signer` is the sender, and returns a function that finds the other agents.
    pub fn check_senders(
        &self,
        routing @ Routing { configuration, .. }: Routing,
        signer: AccountId,
    ) -> Result<impl Fn(&Institution) -> Result<Option<AccountId>, Rejection>, Rejection> {
        for sender in &self.senders {
            let member = sender.find_member(routing, signer, sender.clearing_system.as_deref())?;
            if member != Some(signer) {
                let detail = format!("the debtor bank {sender} is not the signing member {signer}");
                return Err(Rejection::new(Reason::Forbidden, detail));
            }
        }
        // The configuration names no clearing system, but the debtor's own id is in the debtor's system.
        let signer_system = (self.senders.iter())
            .filter(|sender| sender.find_by_clearing_id(configuration) == Some(signer))
            .find_map(|sender| sender.clearing_system.as_deref());
        Ok(move |agent: &Institution| agent.find_member(routing, signer, signer_system))
    }

    /// Returns these agents without each sender for which `signer` settles or has settled.
    pub fn omit_indirect_senders(&self, routing: Routing, signer: AccountId) -> Self {
        let mut agents = self.clone();
        agents.senders.retain(|x| !x.iter_past_entries(routing).any(|x| x.member == signer));
        agents
    }

    /// Checks that `signer` is the debtor, and returns the creditor.
    pub fn resolve_creditor(
        &self,
        routing @ Routing { configuration, .. }: Routing,
        signer: AccountId,
    ) -> Result<AccountId, Rejection> {
        let find_member = self.check_senders(routing, signer)?;
        let next_agent = self.find_next_agent(|agent| find_member(agent) == Ok(Some(signer)))?;
        // `To` is the transport's address, which is the network's in many schemes.
        let has_instructed_agent = self.receivers.iter().any(|agent| agent.role != "To");
        let is_network = |agent: &Institution| {
            let has_network_name = agent.clearing_id.as_ref() == Some(&configuration.network_name);
            agent.role == "To"
                && (has_instructed_agent || has_network_name)
                && find_member(agent) == Ok(None)
        };
        let receivers = self.receivers.iter().filter(|agent| !is_network(agent));
        let mut receivers = next_agent.into_iter().chain(receivers);
        let first = receivers.next().ok_or_else(|| {
            reject_malformed("no Assgne, InstdAgt or AppHdr/To names the receiving bank")
        })?;
        let creditor = find_member(first)?.ok_or_else(|| {
            let detail = format!("the creditor bank {first} is not a member or in the directory");
            Rejection::new(Reason::UnknownCreditor, detail)
        })?;
        receivers.find(|other| find_member(other) != Ok(Some(creditor))).map_or(
            Ok(creditor),
            |other| {
                let detail = format!("{other} contradicts {first}");
                Err(Rejection::new(Reason::IncorrectAgent, detail))
            },
        )
    }

    /// Returns whether a sender or the debtor's bank is a member other than `debtor`, or is ambiguous.
    pub fn names_other_debtor(&self, routing: Routing, debtor: AccountId) -> bool {
        self.senders.iter().chain(&self.debtor).any(|agent| {
            let member = agent.find_member(routing, debtor, agent.clearing_system.as_deref());
            member != Ok(None) && member != Ok(Some(debtor))
        })
    }

    /// Iterates over the directory's entries of `signer` for any identifier of any bank that precedes it.
    pub fn iter_indirect_debtors<'a>(
        &self,
        routing: Routing<'a>,
        signer: AccountId,
    ) -> impl Iterator<Item = &'a DirectoryEntry> {
        (self.previous_agents.iter().chain(&self.senders))
            .flat_map(move |x| [x.find_bic_entry(routing), x.find_clearing_entry(routing)])
            .flatten()
            .filter(move |entry| entry.member == signer)
    }

    /// Iterates over the directory's entries for any of these banks, on any date.
    pub fn iter_periods<'a>(
        &self,
        configuration: &'a Configuration,
    ) -> impl Iterator<Item = &'a DirectoryEntry> {
        self.iter_history(configuration).filter(|entry| !entry.is_tombstone())
    }

    /// Like [`Self::iter_periods`], with the tombstones.
    pub fn iter_history<'a>(
        &self,
        configuration: &'a Configuration,
    ) -> impl Iterator<Item = &'a DirectoryEntry> {
        let agents = self
            .senders
            .iter()
            .chain(&self.receivers)
            .chain(&self.chain)
            .chain(&self.previous_agents);
        agents.flat_map(|agent| agent.iter_history(configuration))
    }

    /// Returns the agent after the signer. A signer that is not in the chain follows `DbtrAgt`, and
    /// one that is only at its end is its own creditor.
    fn find_next_agent(
        &self,
        is_signer: impl Fn(&Institution) -> bool,
    ) -> Result<Option<&Institution>, Rejection> {
        let hops = self.chain.windows(2).filter(|hop| is_signer(&hop[0]) && !is_signer(&hop[1]));
        match Vec::from_iter(hops.map(|hop| &hop[1]))[..] {
            [] if self.chain.last().is_some_and(is_signer) => Ok(self.chain.last()),
            [] => Ok(self.chain.get(self.debtor_count)),
            [next] => Ok(Some(next)),
            [first, second, ..] => Err(Rejection::new(
                Reason::IncorrectAgent,
                format!("the signing member precedes both {first} and {second}; add InstdAgt"),
            )),
        }
    }

    /// Returns whether any identifier of a receiver, or of a bank in the chain, is that of `member`.
    pub fn names_member(&self, configuration: &Configuration, member: AccountId) -> bool {
        self.receivers.iter().chain(&self.chain).any(|agent| {
            let by_bic = agent.bic.as_ref().and_then(|bic| find_member_by_bic(configuration, bic));
            [by_bic, agent.find_by_clearing_id(configuration)].contains(&Some(member))
        })
    }

    /// Returns the agents from which the creditor follows.
    pub fn get_receivers(&self) -> [&[Institution]; 2] {
        [&self.receivers, &self.chain]
    }
}

fn has_role(agents: &[Institution], role: &str) -> bool {
    agents.iter().any(|agent| agent.role == role)
}

impl Institution {
    /// An empty element counts as absent, and so does a `Dbtr` or `Cdtr` that is no institution.
    fn parse(parent: Node, role: &'static str) -> Option<Self> {
        let party = parent.find_element(role)?;
        Self::parse_agent(party.find_element("Agt").unwrap_or(party), role)
    }

    /// Returns the banks among the children of `parent` that have one of `roles`, in that order.
    fn parse_all(parent: Option<Node>, roles: [&'static str; 2]) -> Vec<Self> {
        roles.into_iter().filter_map(|role| Self::parse(parent?, role)).collect()
    }

    /// Returns the debtor's and the creditor's bank among the children of `parent`.
    fn parse_end_agents(parent: Option<Node>) -> [Option<Self>; 2] {
        [["DbtrAgt", "Dbtr"], ["CdtrAgt", "Cdtr"]]
            .map(|roles| roles.into_iter().find_map(|role| Self::parse(parent?, role)))
    }

    /// Returns the debtor's and the creditor's bank of the payment that `transaction` refers to.
    pub fn parse_original_agents(transaction: Node) -> [Option<Self>; 2] {
        Self::parse_end_agents(transaction.find_element("OrgnlTxRef"))
    }

    /// Returns the application header's `Fr` or `To`, if it has a BIC or a clearing id. Swift's
    /// older header has `From` instead of `Fr`, and a `Type` and an `Id` in each.
    fn parse_header_party(header: Node, role: &'static str) -> Option<Self> {
        let party = header
            .find_element(role)
            .or_else(|| header.find_element("From").filter(|_| role == "Fr"))?;
        let institution = match party.find_element("FIId") {
            Some(agent) => Self::parse_agent(agent, role)?,
            None => {
                let bic = match find_text(party, "Type").as_deref() {
                    Some("BIC") => find_text(party, "Id"),
                    _ => find_text(party, "OrgId/Id/OrgId/AnyBIC"),
                };
                Self { role, bic, clearing_id: None, clearing_system: None }
            }
        };
        institution.is_identified().then_some(institution)
    }

    fn parse_agent(agent: Node, role: &'static str) -> Option<Self> {
        has_text(agent).then_some(())?;
        let identification = agent.find_element("FinInstnId");
        if identification.is_none() && ["Dbtr", "Cdtr"].contains(&role) {
            return None;
        }
        let find_first =
            |paths: [&str; 2]| paths.iter().find_map(|path| find_text(identification?, path));
        Some(Self {
            role,
            bic: find_first(["BICFI", "BIC"]),
            clearing_id: find_first(["ClrSysMmbId/MmbId", "ClrSysMmbId/Id"]),
            clearing_system: find_first(["ClrSysMmbId/ClrSysId/Cd", "ClrSysMmbId/ClrSysId/Prtry"]),
        })
    }

    fn is_identified(&self) -> bool {
        self.bic.is_some() || self.clearing_id.is_some()
    }

    /// Returns the BIC without the branch `XXX`, or else `SYSTEM/ID`, in upper case.
    pub fn format_identifier(&self) -> String {
        let Some(bic) = self.bic.as_deref().map(str::to_ascii_uppercase) else {
            let [system, id] =
                [&self.clearing_system, &self.clearing_id].map(|x| x.as_deref().unwrap_or(""));
            return format!("{system}/{id}").to_ascii_uppercase();
        };
        bic.strip_suffix("XXX").filter(|x| x.len() == 8).unwrap_or(&bic).into()
    }

    /// Returns whether the BIC is that of a branch.
    pub fn is_branch(&self) -> bool {
        self.bic.is_some() && self.format_identifier().len() == 11
    }

    /// Returns the member that this agent is, or else the one that settles for it.
    fn find_member(
        &self,
        routing: Routing,
        signer: AccountId,
        signer_system: Option<&str>,
    ) -> Result<Option<AccountId>, Rejection> {
        let member = self.find_direct_member(routing.configuration, signer, signer_system)?;
        let entry = self.find_in_directory(routing);
        let entry = entry.filter(|entry| member.is_none_or(|x| routing.precedes_account(entry, x)));
        Ok(entry.map(|entry| entry.member).or(member))
    }

    /// Iterates over the directory's entries for any identifier of this bank, on any date.
    pub fn iter_periods<'a>(
        &self,
        configuration: &'a Configuration,
    ) -> impl Iterator<Item = &'a DirectoryEntry> {
        self.iter_history(configuration).filter(|entry| !entry.is_tombstone())
    }

    /// Like [`Self::iter_periods`], with the tombstones.
    pub fn iter_history<'a>(
        &self,
        configuration: &'a Configuration,
    ) -> impl Iterator<Item = &'a DirectoryEntry> {
        let system_and_id = self.clearing_system.as_ref().zip(self.clearing_id.as_ref());
        let qualified = system_and_id
            .map(|(system, id)| configuration.directory.iter_history(&format!("{system}/{id}")));
        let identifiers = self.bic.iter().chain(&self.clearing_id);
        identifiers
            .flat_map(|x| configuration.directory.iter_history(x))
            .chain(qualified.into_iter().flatten())
    }

    /// Iterates over the entries of [`Self::iter_history`] that may have routed this bank up to the date of `routing`.
    pub fn iter_past_entries<'a>(
        &self,
        routing: Routing<'a>,
    ) -> impl Iterator<Item = &'a DirectoryEntry> {
        (self.iter_history(routing.configuration))
            .filter(move |x| x.is_tombstone() || Some(x.first_date) <= routing.business_date)
    }

    /// A BIC decides, as it does among the members.
    fn find_in_directory<'a>(&self, routing: Routing<'a>) -> Option<&'a DirectoryEntry> {
        match self.bic {
            Some(_) => self.find_bic_entry(routing),
            None => self.find_clearing_entry(routing),
        }
    }

    fn find_bic_entry<'a>(&self, routing: Routing<'a>) -> Option<&'a DirectoryEntry> {
        routing.find_entry(self.bic.as_ref()?)
    }

    /// A clearing id is unique only within its system, so the directory has it as `SYSTEM/ID` if the
    /// message names a system other than the network.
    fn find_clearing_entry<'a>(&self, routing: Routing<'a>) -> Option<&'a DirectoryEntry> {
        let (id, network_name) = (self.clearing_id.as_ref()?, &routing.configuration.network_name);
        match self.clearing_system.as_ref().filter(|system| *system != network_name) {
            Some(system) => routing.find_entry(&format!("{system}/{id}")),
            None => routing.find_entry(id),
        }
    }

    /// A BIC is unique worldwide and a clearing id only within its system, so the BIC decides.
    fn find_direct_member(
        &self,
        configuration: &Configuration,
        signer: AccountId,
        signer_system: Option<&str>,
    ) -> Result<Option<AccountId>, Rejection> {
        let by_clearing_id = (self.find_by_clearing_id(configuration))
            .filter(|&member| self.is_member_system(configuration, member, signer, signer_system));
        let Some(bic) = &self.bic else { return Ok(by_clearing_id) };
        match (find_member_by_bic(configuration, bic), by_clearing_id) {
            (Some(first), Some(second)) if first != second => {
                Err(reject_malformed(format!("{self} names two members, {first} and {second}")))
            }
            (by_bic, _) => Ok(by_bic),
        }
    }

    /// Some clearing systems use BICs as member ids.
    fn find_by_clearing_id(&self, configuration: &Configuration) -> Option<AccountId> {
        let id = self.clearing_id.as_deref()?;
        find_member_by_clearing_id(configuration, id)
            .or_else(|| find_member_by_bic(configuration, id))
    }

    /// Returns whether `ClrSysId` can be the system that assigned the clearing id of `member`.
    fn is_member_system(
        &self,
        configuration: &Configuration,
        member: AccountId,
        signer: AccountId,
        signer_system: Option<&str>,
    ) -> bool {
        let (Some(system), Some(id)) = (&self.clearing_system, &self.clearing_id) else {
            return true;
        };
        let country = find_country(configuration, member);
        let is_signer_system = signer_system.map(|known| known == system);
        // Nothing certified states the system of a member without a BIC. The directory can.
        if member != signer && configuration.get_account(member).is_some_and(|x| x.bic.is_none()) {
            return *system == configuration.network_name;
        }
        if let Some((_, lengths)) = NATIONAL_SYSTEMS.iter().find(|(code, _)| code == system) {
            let is_domestic = country.map(|country| system.starts_with(&country));
            return lengths.contains(&id.len()) && is_domestic.or(is_signer_system).unwrap_or(true);
        }
        // An unknown system may be national too, so only a BIC is valid beyond the signer's country.
        let is_foreign = country.is_some() && country != find_country(configuration, signer);
        let is_bic = find_member_by_bic(configuration, id) == Some(member);
        *system == configuration.network_name
            || (is_signer_system == Some(true) && (is_bic || !is_foreign))
    }
}

/// Returns the country code in the BIC of `member`.
fn find_country(configuration: &Configuration, member: AccountId) -> Option<String> {
    let bic = configuration.members.get(usize::from(member))?.bic.as_ref()?;
    Some(bic.get(4..6)?.to_ascii_uppercase()).filter(|code| code != UNASSIGNED_COUNTRY)
}

impl fmt::Display for Institution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.role)?;
        if !self.is_identified() {
            return formatter.write_str(" (no BIC or clearing-system id)");
        }
        let parts = [&self.bic, &self.clearing_system, &self.clearing_id];
        parts.into_iter().flatten().try_for_each(|part| write!(formatter, " {part}"))
    }
}
