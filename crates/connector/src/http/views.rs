//! The JSON forms of transfers and their results. Amounts are decimal strings.

use pelham_client::{CertifiedEntry, Client, TransferResult};
use pelham_iso20022::format_time;
use pelham_scheme::EntryDetails;
use pelham_types::{Configuration, Digest, Entry, ProposedAction, Receipt, TransferId};
use serde::Serialize;
use utoipa::ToSchema;

use pelham_payments::{
    get_linked_id,
    settlement::{explain_result, get_result_name, has_outcome, is_already_settled},
};

/// A transfer whose outcome the connector has verified against a certificate.
#[derive(Serialize, ToSchema)]
#[schema(as = Transfer)]
pub(super) struct TransferView {
    /// The transfer id, unique for its debtor.
    #[schema(value_type = uuid::Uuid)]
    id: TransferId,
    /// The paying member's index, or 65535 for the operator.
    debtor: u16,
    /// The paid member's index, or 65535 in a request to the operator.
    creditor: u16,
    /// Major units. Negative only when the operator defunds the creditor, or the debtor asks for funding.
    #[schema(example = "125.50")]
    amount: String,
    #[schema(example = "EUR")]
    currency: String,
    /// `settled`, `delivered` for a notice, `reserved` or `queued` for a payment that is not final, or a
    /// rejection such as `insufficient_funds`. Only `settled` moves money.
    #[schema(example = "settled")]
    outcome: &'static str,
    /// For a key, its payment's id. For a `duplicate`, the id that another payment had used.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<uuid::Uuid>)]
    related_id: Option<TransferId>,
    height: u64,
    /// The index within the block.
    position: u32,
    /// The block's time.
    #[schema(format = DateTime)]
    time: String,
    payload_length: u32,
    /// The commitment to the encrypted payload, in hexadecimal.
    #[schema(value_type = String)]
    payload_hash: Digest,
    #[serde(flatten)]
    details: EntryDetails,
}

/// The answer to one submitted transfer.
#[derive(Serialize, ToSchema)]
#[schema(as = SubmissionResult)]
pub(super) struct ResultView {
    /// The transfer id: the request's id if that is a UUID, and otherwise derived from it.
    #[schema(value_type = uuid::Uuid)]
    id: TransferId,
    /// `settled`, `reserved`, `queued`, a rejection such as `insufficient_funds`, `conflict`, `unverified` or `unknown`.
    #[schema(example = "settled")]
    outcome: &'static str,
    /// Whether an earlier request settled the transfer, so that this one moved no money.
    already_settled: bool,
    /// The explanation of any result but a new settlement.
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<String>,
    /// The ledger's entry for the id. For a conflict, that is the earlier transfer.
    #[serde(skip_serializing_if = "Option::is_none")]
    transfer: Option<TransferView>,
    /// The entry's receipt, if it was requested.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    receipt: Option<Receipt>,
    /// With `needs_approval`: the body for `POST /v1/approvals` at another operator's connector.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    proposal: Option<Box<ProposedAction>>,
}

impl TransferView {
    pub(super) fn new(configuration: &Configuration, certified: &CertifiedEntry) -> Self {
        let entry @ Entry { debtor, instruction, .. } = *certified.get_entry();
        let first = &certified.get_first_entry().get_entry().instruction;
        let amount = configuration
            .find_display_currency(instruction.currency)
            .format_amount(instruction.amount);
        Self {
            id: instruction.id,
            debtor: debtor.0,
            creditor: instruction.creditor.0,
            amount,
            currency: instruction.currency.to_string(),
            outcome: entry.get_outcome_name(),
            related_id: get_linked_id(instruction.kind),
            height: certified.get_cursor().height,
            position: certified.get_cursor().position,
            time: format_time(certified.get_header().time_ms),
            payload_length: first.payload_length,
            payload_hash: first.payload_hash,
            details: EntryDetails::new(configuration, &entry, certified.get_header()),
        }
    }
}

impl ResultView {
    pub(super) fn new(
        client: &Client,
        id: TransferId,
        result: &TransferResult,
        include_receipt: bool,
    ) -> Self {
        let already_settled = is_already_settled(result);
        let entry = result.get_entry().filter(|entry| has_outcome(entry));
        let cause =
            client.explain_unknown_outcome().filter(|_| matches!(result, TransferResult::Unknown));
        let add_cause = |message| match cause {
            Some(cause) => format!("{message}; {cause}"),
            None => message,
        };
        Self {
            id,
            outcome: get_result_name(result),
            already_settled,
            message: explain_result(result, already_settled).map(add_cause),
            transfer: entry.map(|entry| TransferView::new(&client.get_configuration(), entry)),
            receipt: entry.filter(|_| include_receipt).map(CertifiedEntry::to_receipt),
            proposal: None,
        }
    }

    /// Returns a result for which nothing was sent.
    pub(super) fn without_entry(id: TransferId, outcome: &'static str, message: String) -> Self {
        let (transfer, receipt, proposal) = (None, None, None);
        Self {
            id,
            outcome,
            already_settled: false,
            message: Some(message),
            transfer,
            receipt,
            proposal,
        }
    }

    pub(super) fn from_proposal(proposal: ProposedAction) -> Self {
        let message =
            "nothing was sent; post the proposal to /v1/approvals at another operator's connector";
        let id = proposal.to_instruction().id;
        Self {
            proposal: Some(proposal.into()),
            ..Self::without_entry(id, "needs_approval", message.into())
        }
    }
}
