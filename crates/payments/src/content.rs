//! What a bank is shown of a payload, in every interface.

use bytes::Bytes;
use pelham_client::{CertifiedEntry, TransferContent};
use pelham_iso20022::{BankReferences, Contradiction, PayloadContext};
use pelham_types::{Configuration, client_protocol::UnreadablePayload};

use crate::{Ledger, Unavailable};

/// Why a bank does not get a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayloadError {
    /// It cannot be decoded or decrypted.
    #[error(transparent)]
    Unreadable(#[from] UnreadablePayload),
    /// It is withheld.
    #[error("{0}; only the entry's values are certified")]
    Contradiction(#[from] Contradiction),
}

impl PayloadError {
    /// Returns the name that JSON uses.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Unreadable(error) => error.code,
            Self::Contradiction(_) => "contradicts_entry",
        }
    }
}

/// A payload and its references, after their comparison with the entry.
#[derive(Clone, Debug)]
pub struct CheckedContent {
    /// The plaintext.
    pub payload: Result<Bytes, PayloadError>,
    /// Without a payload, these are only the references that the entry certifies.
    pub references: BankReferences,
}

impl CheckedContent {
    /// Compares `content` with the first entry of `entry`. A payment that [`is_answerable`] needs
    /// [`check_content`] before its bank acts on it.
    pub fn new(
        configuration: &Configuration,
        entry: &CertifiedEntry,
        content: &TransferContent,
    ) -> Self {
        let context = build_context(configuration, entry);
        let check_payload = |payload: Bytes| {
            let references = context.check_payload(content.reference.as_deref(), &payload)?;
            Ok(Self { payload: Ok(payload), references })
        };
        let payload = content.payload.clone().into_result().map_err(PayloadError::from);
        payload.and_then(check_payload).unwrap_or_else(|x| Self::withhold(entry, content, x))
    }

    fn withhold(entry: &CertifiedEntry, content: &TransferContent, error: PayloadError) -> Self {
        let (first, reference) = (entry.get_first_entry(), content.reference.as_deref());
        let references = BankReferences::parse(first.get_entry(), reference, &[]);
        Self { payload: Err(error), references }
    }

    /// Returns the contradiction for which the payload is withheld.
    pub fn get_contradiction(&self) -> Option<PayloadError> {
        self.payload.as_ref().err().filter(|x| matches!(x, PayloadError::Contradiction(_))).copied()
    }
}

/// Returns whether `entry` is a reservation that its creditor answers, or the completion of one.
pub fn is_answerable(configuration: &Configuration, entry: &CertifiedEntry) -> bool {
    build_context(configuration, entry).is_answerable()
}

/// Like [`CheckedContent::new`]. It also reads the registered element of an answerable payment's debtor, if
/// the configuration lacks it. Without one, the debtor could later register an element by which the
/// creditor's answer selects another payment.
pub async fn check_content(
    ledger: &impl Ledger,
    entry: &CertifiedEntry,
    content: &TransferContent,
) -> Result<CheckedContent, Unavailable> {
    let configuration = ledger.get_configuration();
    let checked = CheckedContent::new(&configuration, entry, content);
    let context = build_context(&configuration, entry);
    let type_name = context.find_unregistered_type(&checked.references);
    let Some(type_name) = type_name.filter(|_| context.is_answerable()) else { return Ok(checked) };
    let element = Box::pin(ledger.fetch_element(context.entry.debtor, type_name)).await?;
    let id = element.and_then(|element| checked.references.to_references().derive_id(element));
    Ok(match id == Some(context.entry.instruction.id) {
        true => checked,
        false => CheckedContent::withhold(entry, content, Contradiction::References.into()),
    })
}

fn build_context<'a>(
    configuration: &'a Configuration,
    entry: &'a CertifiedEntry,
) -> PayloadContext<'a> {
    let first = entry.get_first_entry();
    PayloadContext { configuration, entry: first.get_entry(), time_ms: first.get_header().time_ms }
}
