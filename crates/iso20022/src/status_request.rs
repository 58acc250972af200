//! A pacs.028, which is answered from the ledger and sent to nobody.

use std::collections::BTreeSet;

use pelham_types::{AccountId, Configuration, Entry, TransferId};

use crate::{
    OriginalPayment, References, Rejection,
    agents::{Agents, Institution, Routing},
    camt053::Booking,
    derive_return_id,
    document::find_text,
    envelope::Envelope,
    message_type::MessageType,
    reason::reject_malformed,
    structure::check_structure,
    tree::Node,
};

/// The most transactions in one request. Each takes several reads.
const MAX_QUERY_COUNT: usize = 1000;

/// A request for the statuses of payments.
#[derive(Debug)]
pub struct StatusRequest {
    /// One for each `TxInf`. There is at least one.
    pub queries: Vec<StatusQuery>,
}

/// The request for one payment's or return's status.
#[derive(Clone, Debug)]
pub struct StatusQuery {
    /// `StsReqId`.
    pub id: Option<String>,
    /// The transaction, as the request states it.
    pub subject: OriginalPayment,
    agents: Agents,
    /// The debtor's and the creditor's bank in `OrgnlTxRef`.
    original_agents: [Option<Institution>; 2],
}

impl StatusRequest {
    pub(crate) fn parse(envelope: &Envelope) -> Result<Self, Rejection> {
        envelope.check_content().and_then(|()| check_structure(envelope))?;
        let (elements, group) = (envelope.list_transactions(), Agents::parse_group(envelope));
        if !(1..=MAX_QUERY_COUNT).contains(&elements.len()) {
            return Err(reject_malformed(format!(
                "the message has {} TxInf; name each payment in one, up to {MAX_QUERY_COUNT}",
                elements.len()
            )));
        }
        let subjects = OriginalPayment::parse_all(&elements, MessageType::StatusRequest);
        let queries = (elements.iter().zip(subjects))
            .map(|(element, subject)| StatusQuery::parse(*element, subject?, &group));
        Ok(Self { queries: queries.collect::<Result<_, _>>()? })
    }
}

impl StatusQuery {
    /// Returns the query that names `subject`, and no bank.
    pub fn from_subject(subject: OriginalPayment) -> Self {
        Self { id: None, subject, agents: Agents::default(), original_agents: [None, None] }
    }

    fn parse(element: Node, subject: OriginalPayment, group: &Agents) -> Result<Self, Rejection> {
        Ok(Self {
            id: find_text(element, "StsReqId"),
            subject: subject.check_subject(&["pacs.008", "pacs.009", "pacs.004"])?,
            agents: group.clone().add_direct_agents(element, MessageType::StatusRequest),
            original_agents: Institution::parse_original_agents(element),
        })
    }

    /// Returns whether the subject is a pacs.004.
    pub fn is_about_return(&self) -> bool {
        self.subject.get_type_name().is_some_and(|name| name == MessageType::Return.get_name())
    }

    /// Returns the transfer id of the return whose `RtrId` is in `OrgnlInstrId`, or else in `OrgnlTxId`.
    pub fn derive_return_id(&self) -> Option<TransferId> {
        let References { instruction_id, transaction_id, .. } = &self.subject.references;
        instruction_id.as_deref().or(transaction_id.as_deref()).map(derive_return_id)
    }

    /// Returns whether the stated `MsgId`, `RtrId` and amount are those of the return `booking`, and
    /// the other references those of the returned `payment`.
    pub fn matches_return(
        &self,
        configuration: &Configuration,
        booking: &Booking,
        payment: &Booking,
    ) -> bool {
        let Entry { debtor, instruction, .. } = booking.entry;
        let mut remainder = self.subject.clone();
        let References { transaction_id, instruction_id, .. } = &mut remainder.references;
        for text in [transaction_id, &mut *instruction_id] {
            text.take_if(|text| {
                derive_return_id(text) == instruction.id
                    || booking.references.return_id.as_ref() == Some(text)
            });
        }
        let has_other_return_id =
            instruction_id.is_some() && *instruction_id != payment.references.instruction_id;
        let message_id = remainder.message_id.take();
        let stated =
            References::default().compute_hashes(debtor, instruction.id, message_id.as_deref());
        [0, booking.get_reference_hashes().message_id].contains(&stated.message_id)
            && !has_other_return_id
            && remainder.check_references(payment).is_ok()
            && self.subject.has_amount(configuration, &instruction)
    }

    /// Returns the other results that [`Self::resolve_parties`] has had on earlier business dates.
    pub fn list_former_parties(
        &self,
        routing: Routing,
        signer: AccountId,
    ) -> Vec<(AccountId, Option<AccountId>)> {
        let originals = self.original_agents.iter().flatten();
        let periods = (originals.flat_map(|agent| agent.iter_periods(routing.configuration)))
            .chain(self.agents.iter_periods(routing.configuration));
        let routings = routing.list_former_routings(periods).into_iter();
        let mut parties =
            BTreeSet::from_iter(routings.filter_map(|x| self.resolve_parties(x, signer).ok()));
        parties.retain(|x| Ok(*x) != self.resolve_parties(routing, signer));
        Vec::from_iter(parties)
    }

    /// Returns each member that `InstdAgt` or `AppHdr/To` may stand for, if it names another bank of the network
    /// than `signer`.
    pub fn list_receiver_members(
        &self,
        routing: Routing,
        signer: AccountId,
    ) -> Option<BTreeSet<AccountId>> {
        let find_member = self.agents.check_senders(routing, signer).ok()?;
        let receiver = self.agents.get_receivers()[0].first()?;
        (find_member(receiver).ok()?? != signer)
            .then(|| receiver.list_members(routing.configuration))
    }

    /// Checks that `signer` sends the request. Returns the payment's debtor, and the other party
    /// if the request names it. The payment is outgoing, unless `OrgnlTxRef` or a return says otherwise.
    pub fn resolve_parties(
        &self,
        routing: Routing,
        signer: AccountId,
    ) -> Result<(AccountId, Option<AccountId>), Rejection> {
        let find_member = self.agents.check_senders(routing, signer)?;
        let resolve = |agent: Option<&Institution>| agent.map_or(Ok(None), &find_member);
        let [debtor, creditor] =
            self.original_agents.each_ref().map(|agent| resolve(agent.as_ref()));
        let (debtor, creditor) = (debtor?, creditor?);
        let receiver = resolve(self.agents.get_receivers()[0].first())?.filter(|id| *id != signer);
        let is_incoming = debtor != Some(signer)
            && (self.is_about_return()
                || creditor == Some(signer)
                || (debtor.is_some() && debtor == receiver));
        if !is_incoming {
            let sender = creditor.filter(|_| self.is_about_return());
            return Ok((signer, receiver.or(sender)));
        }
        let detail = "neither InstdAgt nor OrgnlTxRef/DbtrAgt names the member that paid";
        let debtor = receiver.or(debtor).ok_or_else(|| reject_malformed(detail))?;
        Ok((debtor, Some(debtor)))
    }
}
