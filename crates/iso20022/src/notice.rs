//! A message that goes to another member and moves no money.

use std::collections::BTreeSet;

use pelham_crypto::Digest;
use pelham_types::{
    AccountId, Configuration, MAX_PAYLOAD_BYTES, TransferId, input::is_placeholder,
};

use crate::{
    MessageError, OriginalPayment, Reason, Rejection,
    agents::{Agents, Routing},
    derive_custom_id,
    document::{find_text, hash_content},
    envelope::Envelope,
    message_type::MessageType,
    method::check_no_copy,
    reason::reject_malformed,
    structure::check_structure,
    tree::Node,
};

/// The parts of a camt.029 that are about a payment which cannot be matched with the ledger.
const UNMATCHED_PARTS: [&str; 5] =
    ["ModDtls", "ClmNonRctDtls", "StmtDtls", "CrrctnTx", "OrgnlPmtInfAndSts"];

/// The types that order a payment, by their prefixes. Their delivery would look like an acceptance.
const PAYMENT_ORDER_TYPES: [&str; 5] = ["pacs.", "pain.001", "pain.007", "pain.008", "camt.051"];

/// A cancellation request, the resolution of an investigation, or any other message between two banks.
#[derive(Debug)]
pub struct Notice {
    /// The message type, such as `camt.056.001.08`.
    pub name: String,
    /// The same without its version.
    pub type_name: String,
    /// `Assgnmt/Id` or `MsgId`.
    pub id: String,
    /// Whether this is a camt.056, whose sender is the payments' debtor.
    pub is_request: bool,
    /// The payments that a camt.056 or camt.029 is about, which are at least one. Release 0.2.0 also
    /// delivered notices for which this is an error.
    pub payments: Result<Vec<OriginalPayment>, Rejection>,
    /// Equal for two copies that differ only in envelope, formatting and `CreDtTm`.
    pub content_digest: Digest,
    agents: Agents,
}

impl Notice {
    pub(crate) fn parse(envelope: Envelope) -> Result<Self, Rejection> {
        check_length(&envelope)?;
        envelope.check_content().and_then(|()| check_structure(&envelope))?;
        let elements = envelope.list_transactions();
        let declared_count = find_text(envelope.body, "CtrlData/NbOfTxs");
        if let Some(text) =
            declared_count.filter(|text| !elements.is_empty() && text.parse() != Ok(elements.len()))
        {
            let detail =
                format!("NbOfTxs is {text:?}, but the message has {} TxInf", elements.len());
            return Err(reject_malformed(detail));
        }
        let id = envelope.find_message_id().filter(|text| !is_placeholder(text));
        let is_request = envelope.message_type == MessageType::CancellationRequest;
        let payments =
            envelope.check_namespaces().and_then(|()| parse_payments(&envelope, &elements));
        let select_rejection = |later: Rejection| payments.clone().err().unwrap_or(later);
        Ok(Self {
            type_name: envelope.get_type_name().into(),
            id: id.ok_or_else(|| {
                select_rejection(reject_malformed("Assgnmt/Id is absent or a placeholder"))
            })?,
            is_request,
            content_digest: hash_content(envelope.body, &["CreDtTm"]),
            agents: Agents::parse_notice(&envelope, &elements).map_err(select_rejection)?,
            payments,
            name: envelope.name,
        })
    }

    /// Reads only the type, the identifier and the two banks.
    pub(crate) fn parse_other(envelope: Envelope) -> Result<Self, Rejection> {
        let type_name = envelope.get_type_name().to_owned();
        if envelope.message_type == MessageType::Other
            && PAYMENT_ORDER_TYPES.iter().any(|prefix| type_name.starts_with(prefix))
        {
            let detail = format!("a {type_name} orders a payment that this ledger does not make");
            return Err(reject_malformed(detail));
        }
        check_length(&envelope).and_then(|()| envelope.check_content())?;
        let id = envelope.find_message_id().filter(|text| !is_placeholder(text));
        Ok(Self {
            type_name,
            id: id.ok_or_else(|| {
                reject_malformed("the message has no MsgId, Assgnmt/Id or AppHdr/BizMsgIdr")
            })?,
            is_request: false,
            payments: envelope.check_namespaces().map(|()| Vec::new()),
            content_digest: hash_content(envelope.body, &["CreDtTm"]),
            agents: Agents::parse_other(&envelope),
            name: envelope.name,
        })
    }

    /// Returns whether the directory has, or has had, an entry for a bank from which the receiver follows.
    pub fn may_have_indirect_receiver(&self, configuration: &Configuration) -> bool {
        let mut receivers = self.agents.get_receivers().into_iter().flatten();
        receivers.any(|agent| agent.iter_history(configuration).next().is_some())
    }

    /// Returns whether this is a valid camt.056 or camt.029.
    pub fn is_about_payments(&self) -> bool {
        self.payments.as_ref().is_ok_and(|payments| !payments.is_empty())
    }

    /// Returns the id of a notice that names no payment, if a directory decides, or can come to decide, its receiver.
    /// It follows from the receiving bank, so that copies under any two directories share it. This is a stored format.
    pub fn derive_bank_id(&self, configuration: &Configuration) -> Option<TransferId> {
        let bank = self.agents.get_receivers()[0].first()?;
        (!self.is_about_payments()
            && (bank.is_branch() || self.may_have_indirect_receiver(configuration)))
        .then(|| {
            derive_custom_id(
                "pelham/notice/bank",
                &(&self.type_name, bank.format_identifier(), &self.id),
            )
        })
    }

    /// Returns each member to which any directory up to this one may have routed a copy from `signer`.
    pub fn list_former_receivers(
        &self,
        routing: Routing,
        signer: AccountId,
    ) -> BTreeSet<AccountId> {
        if self.payments.is_err() || routing.configuration.directory.is_empty() {
            return BTreeSet::new();
        }
        let agents = self.agents.omit_indirect_senders(routing, signer);
        let resolve_receiver = |routing: Routing| find_receiver(&agents, routing, signer);
        let receivers = agents.get_receivers().into_iter().flatten();
        let resolutions = receivers.flat_map(|x| x.iter_past_entries(routing)).flat_map(|entry| {
            [false, true].map(|prefers_entries| {
                resolve_receiver(Routing { restored_entries: &[entry], prefers_entries, ..routing })
            })
        });
        // Before it had an entry, a branch was reached through its head office.
        resolutions.chain([resolve_receiver(routing.configuration.into())]).flatten().collect()
    }

    /// Checks that `signer` is the assigner, and returns the assignee. A payment stays with its two members, so the
    /// assigner of a notice about payments may be a bank that has left `signer`.
    pub fn resolve_receiver(
        &self,
        routing: Routing,
        signer: AccountId,
    ) -> Result<AccountId, Rejection> {
        match self.is_about_payments() {
            true => {
                find_receiver(&self.agents.omit_indirect_senders(routing, signer), routing, signer)
            }
            false => find_receiver(&self.agents, routing, signer),
        }
    }
}

fn find_receiver(
    agents: &Agents,
    routing: Routing,
    signer: AccountId,
) -> Result<AccountId, Rejection> {
    let receiver = agents.resolve_creditor(routing, signer)?;
    (receiver != signer).then_some(receiver).ok_or_else(|| {
        Rejection::new(Reason::Forbidden, format!("the receiver is the signing member {signer}"))
    })
}

fn check_length(envelope: &Envelope) -> Result<(), Rejection> {
    let length = envelope.body.get_document().get_input_text().len();
    (length <= MAX_PAYLOAD_BYTES).then_some(()).ok_or_else(|| {
        reject_malformed(format!("the notice has {length} bytes; the limit is 65536"))
    })
}

fn parse_payments(
    envelope: &Envelope,
    elements: &[Node],
) -> Result<Vec<OriginalPayment>, Rejection> {
    if elements.is_empty() {
        return Err(
            MessageError::NoTransaction(envelope.message_type.get_transaction_path()).into()
        );
    }
    check_subjects(envelope)?;
    if envelope.message_type == MessageType::CancellationRequest {
        check_no_copy(envelope)?;
    }
    OriginalPayment::parse_all(elements, envelope.message_type).into_iter().collect()
}

/// Refuses a part that may be about another payment than the transactions, and so for another bank.
fn check_subjects(envelope: &Envelope) -> Result<(), Rejection> {
    let (group_name, transaction_name) =
        envelope.message_type.get_transaction_path().split_once('/').unwrap_or_default();
    let is_unmatched = |name: &&str, node: Node| {
        UNMATCHED_PARTS.contains(name)
            || (*name == group_name && node.find_element(transaction_name).is_none())
    };
    let parts = envelope
        .body
        .iter_child_nodes()
        .flat_map(|child| std::iter::once(child).chain(child.iter_child_nodes()));
    let mut names =
        parts.filter_map(|node| Some(node.get_name()).filter(|name| is_unmatched(name, node)));
    names.next().map_or(Ok(()), |name| {
        Err(reject_malformed(format!("{name} names no payment by a {transaction_name}; remove it")))
    })
}
