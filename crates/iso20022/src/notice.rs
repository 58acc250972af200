//! A camt.056 or camt.029, which goes to another member and moves no money.

use pelham_crypto::Digest;
use pelham_types::{AccountId, Configuration, MAX_PAYLOAD_BYTES, input::is_placeholder};

use crate::{
    MessageError, OriginalPayment, Reason, Rejection,
    agents::Agents,
    document::{find_element, find_text, get_name, hash_content},
    envelope::Envelope,
    message_type::MessageType,
    reason::reject_malformed,
    structure::check_structure,
};

/// The parts of a camt.029 that are about a payment which cannot be matched with the ledger.
const UNMATCHED_PARTS: [&str; 5] =
    ["ModDtls", "ClmNonRctDtls", "StmtDtls", "CrrctnTx", "OrgnlPmtInfAndSts"];

/// A cancellation request or the resolution of an investigation.
#[derive(Debug)]
pub struct Notice {
    /// The message type, such as `camt.056.001.08`.
    pub name: String,
    /// The same without its version.
    pub type_name: &'static str,
    /// `Assgnmt/Id`.
    pub id: String,
    /// Whether this is a camt.056, whose sender is the payments' debtor.
    pub is_request: bool,
    /// The payments that the notice is about. There is at least one. Release 0.2.0 also delivered
    /// notices for which this is an error.
    pub payments: Result<Vec<OriginalPayment>, Rejection>,
    /// Equal for two copies that differ only in envelope, formatting and `CreDtTm`.
    pub content_digest: Digest,
    agents: Agents,
}

impl Notice {
    pub(crate) fn parse(envelope: Envelope) -> Result<Self, Rejection> {
        let length = envelope.body.document().input_text().len();
        if length > MAX_PAYLOAD_BYTES {
            return Err(reject_malformed(format!(
                "the notice has {length} bytes; the limit is 65536"
            )));
        }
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
        let payments = parse_payments(&envelope, &elements);
        let select_rejection = |later: Rejection| payments.clone().err().unwrap_or(later);
        Ok(Self {
            type_name: envelope.message_type.get_name(),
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

    /// Checks that `signer` is the assigner, and returns the assignee.
    pub fn resolve_receiver(
        &self,
        configuration: &Configuration,
        signer: AccountId,
    ) -> Result<AccountId, Rejection> {
        let receiver = self.agents.resolve_creditor(configuration, signer)?;
        (receiver != signer).then_some(receiver).ok_or_else(|| {
            Rejection::new(Reason::Forbidden, format!("Assgne is the signing member {signer}"))
        })
    }
}

fn parse_payments(
    envelope: &Envelope,
    elements: &[roxmltree::Node],
) -> Result<Vec<OriginalPayment>, Rejection> {
    if elements.is_empty() {
        return Err(
            MessageError::NoTransaction(envelope.message_type.get_transaction_path()).into()
        );
    }
    check_subjects(envelope)?;
    OriginalPayment::parse_all(elements, envelope.message_type).into_iter().collect()
}

/// Refuses a part that may be about another payment than the transactions, and so for another bank.
fn check_subjects(envelope: &Envelope) -> Result<(), Rejection> {
    let (group_name, transaction_name) =
        envelope.message_type.get_transaction_path().split_once('/').unwrap_or_default();
    let is_unmatched = |name: &&str, node: roxmltree::Node| {
        UNMATCHED_PARTS.contains(name)
            || (*name == group_name && find_element(node, transaction_name).is_none())
    };
    let parts =
        envelope.body.children().flat_map(|child| std::iter::once(child).chain(child.children()));
    let mut names =
        parts.filter_map(|node| Some(get_name(node)).filter(|name| is_unmatched(name, node)));
    names.next().map_or(Ok(()), |name| {
        Err(reject_malformed(format!("{name} names no payment by a {transaction_name}; remove it")))
    })
}
