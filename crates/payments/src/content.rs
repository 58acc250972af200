//! What a bank is shown of a payload, in every interface.

use bytes::Bytes;
use pelham_client::{CertifiedEntry, TransferContent};
use pelham_iso20022::{BankReferences, CheckedPayload, Contradiction, PayloadContext};
use pelham_types::{Configuration, Outcome, client_protocol::UnreadablePayload};

use crate::{Ledger, Unavailable, open_payments::find_latest_entry};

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
        let result = compare_content(build_context(configuration, entry), content);
        Self::from_result(entry, content, result)
    }

    fn from_result(
        entry: &CertifiedEntry,
        content: &TransferContent,
        result: Result<(Bytes, CheckedPayload), PayloadError>,
    ) -> Self {
        let (first, reference) = (entry.get_first_entry(), content.reference.as_deref());
        match result {
            Ok((payload, checked)) => Self { payload: Ok(payload), references: checked.references },
            Err(error) => {
                let references = BankReferences::parse(first.get_entry(), reference, &[]);
                Self { payload: Err(error), references }
            }
        }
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

/// Like [`CheckedContent::new`], with the reads that an answerable payment may need: of its debtor's registered
/// element, and of its outcome before its payload is withheld.
pub async fn check_content(
    ledger: &impl Ledger,
    entry: &CertifiedEntry,
    content: &TransferContent,
) -> Result<CheckedContent, Unavailable> {
    let mut result = compare_with_registration(ledger, entry, content).await?;
    if matches!(result, Err(PayloadError::Contradiction(_))) && !entry.get_outcome().is_final() {
        let latest = Box::pin(find_latest_entry(ledger, entry.clone())).await?;
        result = Box::pin(compare_with_registration(ledger, &latest, content)).await?;
    }
    Ok(CheckedContent::from_result(entry, content, result))
}

/// Without a registered element, the debtor could later register one by which the creditor's answer selects
/// another payment.
async fn compare_with_registration(
    ledger: &impl Ledger,
    entry: &CertifiedEntry,
    content: &TransferContent,
) -> Result<Result<(Bytes, CheckedPayload), PayloadError>, Unavailable> {
    let configuration = ledger.get_configuration();
    let context = build_context(&configuration, entry);
    let result = compare_content(context, content);
    if let Ok((_, checked)) = &result
        && let Some((type_name, references)) = &checked.unconfirmed_identity
    {
        let element = Box::pin(ledger.fetch_element(context.entry.debtor, type_name)).await?;
        if element.and_then(|x| references.derive_id(x)) != Some(context.entry.instruction.id) {
            return Ok(Err(Contradiction::References.into()));
        }
    }
    Ok(result)
}

fn compare_content(
    context: PayloadContext,
    content: &TransferContent,
) -> Result<(Bytes, CheckedPayload), PayloadError> {
    let payload = content.payload.clone().into_result()?;
    let checked = context.check_payload(content.reference.as_deref(), &payload)?;
    Ok((payload, checked))
}

fn build_context<'a>(
    configuration: &'a Configuration,
    entry: &'a CertifiedEntry,
) -> PayloadContext<'a> {
    let is_settled = entry.get_outcome() == Outcome::Settled;
    PayloadContext { configuration, entry: entry.get_first_entry().get_entry(), is_settled }
}
