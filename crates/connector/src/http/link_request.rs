//! The JSON document of a link, which each of its debtors submits.

use pelham_client::Transfer;
use pelham_payments::{check_timeout, open_payments::LinkTerms};
use pelham_types::{AccountId, Configuration, LinkLeg, MAX_LINK_LEGS};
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
    /// A BIC, a clearing id or a member index. The default is the connector's member.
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
) -> Result<Vec<Transfer>, RequestError> {
    let request: LinkRequest = parse_json(body)?;
    check_timeout(request.timeout_ms)?;
    let (legs, transfers): (Vec<_>, Vec<_>) =
        parse_legs(configuration, member, &request.legs)?.into_iter().unzip();
    let link = LinkTerms::new(legs.clone(), request.timeout_ms)?;
    let own_transfers = transfers.into_iter().zip(legs).filter(|(_, leg)| leg.debtor == member);
    let apply_link = |(transfer, _): (Transfer, _)| {
        link.check_payload_length(transfer.payload.len()).map(|()| link.apply_to(member, transfer))
    };
    let own_transfers = own_transfers.map(apply_link).collect::<Result<Vec<_>, _>>()?;
    if own_transfers.is_empty() {
        return Err(format!("member {member} is the debtor of no leg").into());
    }
    Ok(own_transfers)
}

/// Returns the terms of all legs in `body`, which is as for [`parse_link`].
pub fn parse_link_legs(
    configuration: &Configuration,
    member: AccountId,
    body: &[u8],
) -> Result<Vec<LinkLeg>, RequestError> {
    let legs = parse_legs(configuration, member, &parse_json::<LinkRequest>(body)?.legs)?;
    Ok(legs.into_iter().map(|(leg, _)| leg).collect())
}

/// Returns each leg's terms, and its plain transfer.
pub(super) fn parse_legs(
    configuration: &Configuration,
    member: AccountId,
    legs: &[LegRequest],
) -> Result<Vec<(LinkLeg, Transfer)>, RequestError> {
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
    legs.iter().enumerate().map(parse_leg).collect()
}

impl LegRequest {
    fn parse_leg(
        &self,
        configuration: &Configuration,
        member: AccountId,
    ) -> Result<(LinkLeg, Transfer), RequestError> {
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
        let transfer = request.to_transfer(configuration, debtor)?;
        let Transfer { id, creditor, currency, amount, .. } = transfer;
        Ok((LinkLeg { debtor, id, creditor, currency, amount }, transfer))
    }
}
