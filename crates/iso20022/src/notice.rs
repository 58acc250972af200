//! A camt.056 or camt.029, which goes to another member and moves no money.

use pelham_crypto::Digest;
use pelham_types::{AccountId, Configuration, input::is_placeholder};

use crate::{
    MessageError, OriginalPayment, Reason, Rejection,
    agents::Agents,
    document::{find_text, hash_content},
    envelope::Envelope,
    message_type::MessageType,
    reason::reject_malformed,
    structure::check_structure,
};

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
    /// The payments that the notice is about. A camt.056 has at least one.
    pub payments: Vec<OriginalPayment>,
    /// Equal for two copies that differ only in envelope, formatting and `CreDtTm`.
    pub content_digest: Digest,
    agents: Agents,
}

impl Notice {
    pub(crate) fn parse(envelope: Envelope) -> Result<Self, Rejection> {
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
        if is_request && elements.is_empty() {
            return Err(MessageError::NoTransaction("Undrlyg/TxInf").into());
        }
        let payments = OriginalPayment::parse_all(&elements, envelope.message_type).into_iter();
        Ok(Self {
            type_name: envelope.message_type.get_name(),
            id: id.ok_or_else(|| reject_malformed("Assgnmt/Id is absent or a placeholder"))?,
            is_request,
            payments: payments.collect::<Result<_, _>>()?,
            content_digest: hash_content(envelope.body, &["CreDtTm"]),
            agents: Agents::parse_notice(&envelope, &elements)?,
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
