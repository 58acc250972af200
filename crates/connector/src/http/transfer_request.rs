//! The JSON bodies of submissions, and their checks.

use std::{borrow::Cow, collections::HashMap};

use base64::{Engine, prelude::BASE64_STANDARD};
use pelham_client::Transfer;
use pelham_iso20022::Payment;
use pelham_payments::settlement::build_transfer;
use pelham_types::{
    AccountId, Configuration, MAX_PAYLOAD_BYTES,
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
    id: String,
    /// A BIC, a clearing id or a member index.
    #[schema(value_type = String, example = "BKABZZ00")]
    creditor: MemberName,
    /// Major units as a decimal string. A JSON number is refused.
    #[schema(example = "125.50", pattern = r"^[0-9]+(\.[0-9]+)?$")]
    amount: String,
    #[schema(example = "EUR")]
    currency: String,
    /// Up to 65,536 bytes for the creditor, in standard Base64.
    #[serde(default, borrow)]
    #[schema(value_type = String, required = false)]
    payload_base64: Cow<'a, str>,
    /// The ledger time after which the transfer is `expired`. The default is in 10 minutes.
    #[schema(format = DateTime)]
    deadline: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with a list of transfers")]
pub(super) struct BatchRequest<'a> {
    /// Up to 10,000 transfers with distinct ids. Each settles or is rejected by itself.
    #[serde(borrow)]
    transfers: Vec<TransferRequest<'a>>,
}

/// Parses and checks the body of `POST /v1/transfers` as a payment by `debtor`.
pub fn parse_transfer(
    configuration: &Configuration,
    debtor: AccountId,
    body: &[u8],
) -> Result<Transfer, String> {
    parse_json::<TransferRequest>(body)?.to_transfer(configuration, debtor)
}

/// Like [`parse_transfer`] for `POST /v1/batches`.
pub fn parse_batch(
    configuration: &Configuration,
    debtor: AccountId,
    body: &[u8],
) -> Result<Vec<Transfer>, String> {
    parse_json::<BatchRequest>(body)?.to_transfers(configuration, debtor)
}

impl TransferRequest<'_> {
    fn to_transfer(
        &self,
        configuration: &Configuration,
        debtor: AccountId,
    ) -> Result<Transfer, String> {
        let id = parse_transfer_id(&self.id).map_err(|error| error.to_string())?;
        let creditor = self.creditor.find_member(configuration, "creditor")?;
        let payment = Payment::parse(
            configuration,
            id,
            debtor,
            creditor,
            &self.currency,
            &self.amount,
            Notation::Plain,
        )
        .map_err(|rejection| rejection.detail)?;
        let payload = (BASE64_STANDARD.decode(self.payload_base64.as_bytes()))
            .map_err(|error| format!("payload_base64 is not standard Base64: {error}"))?;
        if payload.len() > MAX_PAYLOAD_BYTES {
            return Err(format!("the payload has {} bytes; the limit is 65536", payload.len()));
        }
        let deadline_ms = self
            .deadline
            .as_deref()
            .map(parse_deadline)
            .transpose()
            .map_err(|error| error.to_string())?;
        Ok(build_transfer(payment, payload.into(), deadline_ms).with_reference(&self.id))
    }
}

impl BatchRequest<'_> {
    fn to_transfers(
        &self,
        configuration: &Configuration,
        debtor: AccountId,
    ) -> Result<Vec<Transfer>, String> {
        let count = self.transfers.len();
        if count > MAX_BATCH_TRANSFERS {
            return Err(format!(
                "the batch has {count} transfers; the limit is {MAX_BATCH_TRANSFERS}"
            ));
        }
        let mut indexes = HashMap::with_capacity(count);
        let convert = |(index, request): (usize, &TransferRequest)| {
            let transfer = (request.to_transfer(configuration, debtor))
                .map_err(|message| format!("transfers[{index}]: {message}"))?;
            match indexes.insert(transfer.id, index) {
                Some(first) => {
                    Err(format!("transfers[{index}] repeats the id of transfers[{first}]"))
                }
                None => Ok(transfer),
            }
        };
        self.transfers.iter().enumerate().map(convert).collect()
    }
}
