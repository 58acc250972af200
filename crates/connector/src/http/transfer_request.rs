//! The JSON bodies of submissions, and their checks.

use std::{borrow::Cow, collections::HashMap};

use base64::{Engine, prelude::BASE64_STANDARD};
use pelham_client::Transfer;
use pelham_iso20022::{Parties, Payment, Reason, Routing};
use pelham_payments::{
    Priority, SettlementMode, Terms,
    settlement::{build_transfer, check_attachment},
};
use pelham_types::{
    AccountId, Configuration, TransferId,
    input::{Notation, parse_deadline, parse_transfer_id},
};
use serde::Deserialize;
use utoipa::ToSchema;

use super::extract::{MemberName, parse_json};

const MAX_BATCH_TRANSFERS: usize = 10_000;

/// A payment by the connector's member.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with id, creditor, amount and currency")]
pub(super) struct TransferRequest<'a> {
    /// A UUID or any other unique reference. Use the same one for every retry.
    #[schema(example = "INV-2027-001", min_length = 1, max_length = 140)]
    pub id: String,
    /// A BIC, a clearing id or a member index, or an identifier in the directory.
    #[schema(value_type = String, example = "BKABZZ00")]
    pub creditor: MemberName,
    /// An indirect participant for which the connector's member settles.
    #[schema(value_type = Option<String>)]
    pub debtor: Option<MemberName>,
    /// Major units as a decimal string. A JSON number is refused.
    #[schema(example = "125.50", pattern = r"^[0-9]+(\.[0-9]+)?$")]
    pub amount: String,
    #[schema(example = "EUR")]
    pub currency: String,
    /// Up to 65,536 bytes for the creditor, in standard Base64.
    #[serde(borrow)]
    #[schema(value_type = Option<String>)]
    pub payload_base64: Option<BorrowedText<'a>>,
    /// The ledger time after which the transfer is `expired`. An immediate one's default is in 10 minutes.
    #[schema(format = DateTime)]
    pub deadline: Option<String>,
    /// The default is `immediate`.
    #[schema(nullable = false)]
    pub mode: Option<SettlementMode>,
    /// Of a `queued` transfer. The default is `normal`.
    #[schema(nullable = false)]
    pub priority: Option<Priority>,
    /// The time after which a reserved or queued transfer is `expired`. The default is 20,000 for
    /// `two_phase`, and for `queued` until `deadline`, or else an hour.
    pub timeout_ms: Option<u32>,
}

/// Serde copies a `Cow` that is directly inside an `Option`.
#[derive(Deserialize)]
#[serde(transparent)]
pub(super) struct BorrowedText<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> From<&'a str> for BorrowedText<'a> {
    fn from(text: &'a str) -> Self {
        Self(text.into())
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with a list of transfers")]
pub(super) struct BatchRequest<'a> {
    /// Up to 10,000 transfers with distinct ids. Each settles or is rejected by itself.
    #[serde(borrow)]
    transfers: Vec<TransferRequest<'a>>,
}

/// A body that is refused.
#[derive(Debug)]
pub struct RequestError {
    /// The cause and the fix.
    pub message: String,
    /// The ids of all its transfers, if a newer configuration may accept it.
    pub unresolved_ids: Option<Vec<TransferId>>,
}

impl From<String> for RequestError {
    fn from(message: String) -> Self {
        Self { message, unresolved_ids: None }
    }
}

/// Parses and checks the body of `POST /v1/transfers` as a payment by `debtor`.
pub fn parse_transfer(
    routing: Routing,
    debtor: AccountId,
    body: &[u8],
) -> Result<Transfer, RequestError> {
    parse_json::<TransferRequest>(body)?.to_transfer(routing, debtor)
}

/// Like [`parse_transfer`] for `POST /v1/batches`.
pub fn parse_batch(
    routing: Routing,
    debtor: AccountId,
    body: &[u8],
) -> Result<Vec<Transfer>, RequestError> {
    parse_json::<BatchRequest>(body)?.to_transfers(routing, debtor)
}

/// Returns the forms of each transfer of a single or a batch `body`, for
/// [`find_earlier_results`](pelham_payments::find_earlier_results). They must not be sent.
pub(super) fn parse_retries(
    configuration: &Configuration,
    debtor: AccountId,
    body: &[u8],
) -> Option<Vec<Vec<Transfer>>> {
    let requests = match parse_json::<BatchRequest>(body) {
        Ok(batch) => batch.transfers,
        Err(_) => vec![parse_json(body).ok()?],
    };
    let forms = requests.iter().map(|request| request.list_retry_forms(configuration, debtor));
    forms.map(|forms| (!forms.is_empty()).then_some(forms)).collect()
}

impl TransferRequest<'_> {
    pub fn to_transfer(
        &self,
        routing @ Routing { configuration, .. }: Routing,
        debtor: AccountId,
    ) -> Result<Transfer, RequestError> {
        let debtor_name = self.debtor.as_ref().map(|name| &*name.0);
        let parties = Parties::parse(routing, debtor, debtor_name, &self.creditor.0);
        let transfer = self.build_transfer(configuration, debtor, parties)?;
        check_attachment(configuration, debtor, &transfer)
            .map_err(|message| RequestError { message, unresolved_ids: Some(vec![transfer.id]) })?;
        Ok(transfer)
    }

    /// Like [`Self::to_transfer`] under each earlier directory, whatever the payload states. None may be sent.
    pub fn list_retry_forms(
        &self,
        configuration: &Configuration,
        debtor: AccountId,
    ) -> Vec<Transfer> {
        let debtor_name = self.debtor.as_ref().map(|name| &*name.0);
        let forms = Parties::list_retry_forms(configuration, debtor, debtor_name, &self.creditor.0);
        let build_transfer = |parties| self.build_transfer(configuration, debtor, Ok(parties)).ok();
        forms.into_iter().filter_map(build_transfer).collect()
    }

    fn build_transfer(
        &self,
        configuration: &Configuration,
        debtor: AccountId,
        parties: Result<Parties, String>,
    ) -> Result<Transfer, RequestError> {
        let id = parse_transfer_id(&self.id).map_err(|error| error.to_string())?;
        let build_unresolved = |message| RequestError { message, unresolved_ids: Some(vec![id]) };
        let parties = parties.map_err(build_unresolved)?;
        let payment = Payment::parse(
            configuration,
            id,
            debtor,
            parties.creditor,
            &self.currency,
            &self.amount,
            Notation::Plain,
        )
        .map_err(|rejection| match rejection.reason {
            Reason::UnknownCurrency => build_unresolved(rejection.detail),
            // Under another directory, a member other than the debtor settles for the creditor.
            Reason::Forbidden if parties.has_indirect_creditor() => {
                build_unresolved(rejection.detail)
            }
            _ => rejection.detail.into(),
        })?;
        parties.check_limit(payment.currency, payment.amount).map_err(build_unresolved)?;
        let payload_base64 = self.payload_base64.as_ref().map_or("", |text| &text.0);
        let payload = (BASE64_STANDARD.decode(payload_base64))
            .map_err(|error| format!("payload_base64 is not standard Base64: {error}"))?;
        let payload = parties.encode_payload(payload, Default::default())?;
        let deadline_ms = self
            .deadline
            .as_deref()
            .map(parse_deadline)
            .transpose()
            .map_err(|error| error.to_string())?;
        let Self { mode, priority, timeout_ms, .. } = *self;
        let terms = Terms { mode, priority, timeout_ms, wait: None }.check_options(false)?;
        let mut transfer = build_transfer(payment, payload.into(), deadline_ms);
        transfer.has_indirect_creditor = parties.has_indirect_creditor();
        Ok(terms.apply_to(transfer.with_reference(&self.id)))
    }
}

impl BatchRequest<'_> {
    fn to_transfers(
        &self,
        routing: Routing,
        debtor: AccountId,
    ) -> Result<Vec<Transfer>, RequestError> {
        let count = self.transfers.len();
        if count > MAX_BATCH_TRANSFERS {
            return Err(format!(
                "the batch has {count} transfers; the limit is {MAX_BATCH_TRANSFERS}"
            )
            .into());
        }
        let mut indexes = HashMap::with_capacity(count);
        let convert = |(index, request): (usize, &TransferRequest)| {
            let transfer = request.to_transfer(routing, debtor).map_err(|error| RequestError {
                message: format!("transfers[{index}]: {}", error.message),
                unresolved_ids: error.unresolved_ids.and_then(|_| self.list_ids()),
            })?;
            match indexes.insert(transfer.id, index) {
                Some(first) => {
                    Err(format!("transfers[{index}] repeats the id of transfers[{first}]").into())
                }
                None => Ok(transfer),
            }
        };
        self.transfers.iter().enumerate().map(convert).collect()
    }

    fn list_ids(&self) -> Option<Vec<TransferId>> {
        self.transfers.iter().map(|request| parse_transfer_id(&request.id).ok()).collect()
    }
}
