//! The JSON document of a link, which each of its debtors submits.

use pelham_client::Transfer;
use pelham_payments::{LinkDocument, TransferList};
use pelham_types::{AccountId, Configuration, MAX_LINK_LEGS};
use serde::Deserialize;
use utoipa::ToSchema;

use super::{
    extract::{MemberName, parse_json},
    transfer_request::{RequestError, TransferRequest},
};

/// Payments that settle in one block, or not at all.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with a list of legs")]
pub(super) struct LinkRequest {
    /// 2 to 16, in any order. All debtors must state the same ids, parties and amounts.
    pub legs: Vec<LegRequest>,
    /// The wait for other debtors' legs. The default is an hour, or until a leg's `deadline`.
    timeout_ms: Option<u32>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with id, creditor, amount and currency")]
pub(super) struct LegRequest {
    /// A UUID or any other reference that is unique for its debtor.
    id: String,
    /// A BIC, a clearing id or a member index. If no leg has one, the connector's member pays all.
    #[schema(value_type = Option<String>)]
    debtor: Option<MemberName>,
    #[schema(value_type = String)]
    creditor: MemberName,
    #[schema(example = "125.50")]
    amount: String,
    #[schema(example = "EUR")]
    currency: String,
    /// Sent only by the leg's own debtor.
    payload_base64: Option<String>,
    #[schema(format = DateTime)]
    deadline: Option<String>,
}

/// Parses and checks the body of `POST /v1/links`, and returns the legs that `member` pays.
pub fn parse_link(
    configuration: &Configuration,
    member: AccountId,
    body: &[u8],
) -> Result<TransferList, RequestError> {
    Ok(parse_link_document(configuration, member, body)?.build_transfers(member)?)
}

/// Returns the link in `body`, which is as for [`parse_link`].
pub fn parse_link_document(
    configuration: &Configuration,
    member: AccountId,
    body: &[u8],
) -> Result<LinkDocument, RequestError> {
    let request: LinkRequest = parse_json(body)?;
    build_link_document(configuration, member, &request.legs, request.timeout_ms)
}

pub(super) fn build_link_document(
    configuration: &Configuration,
    member: AccountId,
    legs: &[LegRequest],
    timeout_ms: Option<u32>,
) -> Result<LinkDocument, RequestError> {
    // Each debtor that submits the document would take such a leg for its own.
    if legs.iter().any(|leg| leg.debtor.is_some())
        && let Some(index) = legs.iter().position(|leg| leg.debtor.is_none())
    {
        return Err(
            format!("legs[{index}]: debtor is missing; state it in every leg, or in none").into()
        );
    }
    if legs.len() > MAX_LINK_LEGS {
        return Err(
            format!("the link has {} legs; the limit is {MAX_LINK_LEGS}", legs.len()).into()
        );
    }
    let parse_leg = |(index, leg): (usize, &LegRequest)| {
        leg.parse_leg(configuration, member).map_err(|error| RequestError {
            message: format!("legs[{index}]: {}", error.message),
            // A newer configuration may accept the link, whose own legs are not known yet.
            unresolved_ids: error.unresolved_ids.map(|_| Vec::new()),
        })
    };
    let legs = legs.iter().enumerate().map(parse_leg).collect::<Result<_, _>>()?;
    Ok(LinkDocument::new(legs, timeout_ms)?)
}

impl LegRequest {
    fn parse_leg(
        &self,
        configuration: &Configuration,
        member: AccountId,
    ) -> Result<(AccountId, Transfer), RequestError> {
        let debtor = self.debtor.as_ref().map(|name| name.find_member(configuration, "debtor"));
        let debtor = debtor
            .transpose()
            .map_err(|message| RequestError { message, unresolved_ids: Some(Vec::new()) })?
            .unwrap_or(member);
        let request = TransferRequest {
            id: self.id.clone(),
            creditor: MemberName(self.creditor.0.clone()),
            debtor: None,
            amount: self.amount.clone(),
            currency: self.currency.clone(),
            payload_base64: self.payload_base64.as_deref().map(Into::into),
            deadline: self.deadline.clone(),
            mode: None,
            priority: None,
            timeout_ms: None,
        };
        Ok((debtor, request.to_transfer(configuration, debtor)?))
    }
}
