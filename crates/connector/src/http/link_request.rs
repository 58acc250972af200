//! The JSON document of a link, which each of its debtors submits.

use pelham_client::Transfer;
use pelham_payments::{LinkDocument, OwnLegs, TransferList, message::MessageLink};
use pelham_types::{AccountId, Configuration, MAX_LINK_LEGS};
use serde::Deserialize;
use utoipa::ToSchema;

use super::{
    extract::{MemberName, parse_json},
    transfer_request::{RequestError, TransferRequest},
};

/// Returns the plain transfer of a leg, which is a request by its debtor.
type LegConverter =
    fn(&TransferRequest<'_>, &Configuration, AccountId) -> Result<Transfer, RequestError>;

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
    let request: LinkRequest = parse_json(body)?;
    let document =
        build_link_document(configuration, member, &request.legs, request.timeout_ms, convert_leg)?;
    Ok(TransferList::Linked(document.into_own_legs(member)?.into()))
}

/// Returns the legs of a link `body` that the directory refuses, for [`OwnLegs::find_earlier_results`].
/// They must not be sent.
pub fn parse_link_retry(
    configuration: &Configuration,
    member: AccountId,
    body: &[u8],
) -> Option<OwnLegs> {
    let LinkRequest { legs, timeout_ms } = parse_json(body).ok()?;
    let convert_retry: LegConverter =
        |request, configuration, debtor| request.to_retry(configuration, debtor);
    let document = build_link_document(configuration, member, &legs, timeout_ms, convert_retry);
    document.ok()?.into_own_legs(member).ok()
}

/// Returns the link in `body`, which is as for [`parse_link`], for a message of `member`.
pub fn parse_message_link(
    configuration: &Configuration,
    member: AccountId,
    body: &[u8],
) -> Result<MessageLink, RequestError> {
    let request: LinkRequest = parse_json(body)?;
    build_message_link(configuration, member, &request.legs, request.timeout_ms)
}

pub(super) fn build_message_link(
    configuration: &Configuration,
    member: AccountId,
    legs: &[LegRequest],
    timeout_ms: Option<u32>,
) -> Result<MessageLink, RequestError> {
    let document = build_link_document(configuration, member, legs, timeout_ms, convert_leg)?;
    document.clone().into_own_legs(member)?;
    for (index, leg) in legs.iter().enumerate() {
        if leg.payload_base64.is_some() && leg.find_debtor(configuration, member)? == member {
            let remedy = "its payload is the message, so remove payload_base64";
            return Err(format!("legs[{index}] is a transaction; {remedy}").into());
        }
    }
    Ok(MessageLink::Document(document))
}

fn build_link_document(
    configuration: &Configuration,
    member: AccountId,
    legs: &[LegRequest],
    timeout_ms: Option<u32>,
    convert: LegConverter,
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
        leg.parse_leg(configuration, member, convert).map_err(|error| RequestError {
            message: format!("legs[{index}]: {}", error.message),
            // A newer configuration may accept the link, whose own legs are not known yet.
            unresolved_ids: error.unresolved_ids.map(|_| Vec::new()),
        })
    };
    let legs = legs.iter().enumerate().map(parse_leg).collect::<Result<_, _>>()?;
    Ok(LinkDocument::new(legs, timeout_ms)?)
}

fn convert_leg(
    request: &TransferRequest<'_>,
    configuration: &Configuration,
    debtor: AccountId,
) -> Result<Transfer, RequestError> {
    request.to_transfer(configuration, debtor)
}

impl LegRequest {
    fn find_debtor(
        &self,
        configuration: &Configuration,
        member: AccountId,
    ) -> Result<AccountId, RequestError> {
        let debtor =
            self.debtor.as_ref().map_or(Ok(member), |x| x.find_member(configuration, "debtor"));
        debtor.map_err(|message| RequestError { message, unresolved_ids: Some(Vec::new()) })
    }

    fn parse_leg(
        &self,
        configuration: &Configuration,
        member: AccountId,
        convert: LegConverter,
    ) -> Result<(AccountId, Transfer), RequestError> {
        let debtor = self.find_debtor(configuration, member)?;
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
        Ok((debtor, convert(&request, configuration, debtor)?))
    }
}
