//! The JSON document of a link, which each of its debtors submits.

use std::collections::HashMap;

use futures_util::future::try_join_all;
use pelham_client::{Transfer, TransferResult};
use pelham_iso20022::Routing;
use pelham_payments::{
    Ledger, LinkDocument, OwnLegs, TransferList, Unavailable, message::MessageLink,
};
use pelham_types::{AccountId, Configuration, MAX_LINK_LEGS, TransferId};
use serde::Deserialize;
use utoipa::ToSchema;

use super::{
    body::run_cpu_job,
    extract::{MemberName, parse_json},
    transfer_request::{RequestError, TransferRequest},
};

/// Returns the plain transfer of a leg, which is a request by its debtor.
type LegConverter<'a> =
    &'a dyn Fn(&TransferRequest<'_>, AccountId) -> Result<Transfer, RequestError>;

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
    routing: Routing,
    member: AccountId,
    body: &[u8],
) -> Result<TransferList, RequestError> {
    let request: LinkRequest = parse_json(body)?;
    let convert: LegConverter = &|request, debtor| request.to_transfer(routing, debtor);
    let document = build_link_document(
        routing.configuration,
        member,
        &request.legs,
        request.timeout_ms,
        convert,
    )?;
    Ok(TransferList::Linked(document.into_own_legs(member)?.into()))
}

/// Returns the id and the result of each own leg of the link `body`, if the member has submitted it under any
/// directory. It sends nothing.
pub async fn find_earlier_link(
    ledger: &impl Ledger,
    body: &[u8],
) -> Option<Vec<(TransferId, TransferResult)>> {
    let (configuration, member) = (ledger.get_configuration(), ledger.get_member());
    let LinkRequest { legs, timeout_ms } = run_cpu_job(body.len(), || parse_json(body).ok())?;
    let parse_legs = |payload_lengths: &HashMap<TransferId, usize>| {
        build_retry_legs(&configuration, member, &legs, timeout_ms, payload_lengths)
    };
    let ids = Vec::from_iter(parse_legs(&HashMap::new())?.get_transfers().iter().map(|leg| leg.id));
    let lookups = Vec::from_iter(ids.iter().map(|id| ledger.find_entry(member, *id, 0)));
    let results = match try_join_all(lookups).await {
        Ok(entries) => {
            let instructions = entries.iter().flatten().map(|entry| entry.get_entry().instruction);
            let payload_lengths = instructions.map(|x| (x.id, x.payload_length as usize)).collect();
            parse_legs(&payload_lengths)?.find_earlier_results(ledger, 0).await?
        }
        Err(Unavailable) => vec![TransferResult::Unknown; ids.len()],
    };
    Some(ids.into_iter().zip(results).collect())
}

/// Returns the own legs of the link `body` as an earlier directory may have resolved them. They must not be sent.
pub fn parse_retry_legs(
    configuration: &Configuration,
    member: AccountId,
    body: &[u8],
) -> Option<OwnLegs> {
    let LinkRequest { legs, timeout_ms } = parse_json(body).ok()?;
    build_retry_legs(configuration, member, &legs, timeout_ms, &HashMap::new())
}

/// Of the forms of each own leg, prefers the one whose payload has the length in `payload_lengths`.
pub(super) fn build_retry_legs(
    configuration: &Configuration,
    member: AccountId,
    legs: &[LegRequest],
    timeout_ms: Option<u32>,
    payload_lengths: &HashMap<TransferId, usize>,
) -> Option<OwnLegs> {
    let convert: LegConverter = &|request, debtor| {
        let mut forms = request.list_retry_forms(configuration, debtor);
        forms.sort_by_key(|x| {
            debtor == member && payload_lengths.get(&x.id) != Some(&x.payload.len())
        });
        forms.into_iter().next().ok_or_else(|| String::new().into())
    };
    let document = build_link_document(configuration, member, legs, timeout_ms, convert);
    document.ok()?.into_own_legs(member).ok()
}

/// Returns the link in `body`, which is as for [`parse_link`], for a message of `member`.
pub fn parse_message_link(
    routing: Routing,
    member: AccountId,
    body: &[u8],
) -> Result<MessageLink, RequestError> {
    let request: LinkRequest = parse_json(body)?;
    build_message_link(routing, member, &request.legs, request.timeout_ms)
}

pub(super) fn build_message_link(
    routing @ Routing { configuration, .. }: Routing,
    member: AccountId,
    legs: &[LegRequest],
    timeout_ms: Option<u32>,
) -> Result<MessageLink, RequestError> {
    let convert: LegConverter = &|request, debtor| request.to_transfer(routing, debtor);
    let document = build_link_document(configuration, member, legs, timeout_ms, convert)?;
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
    let transfers = legs.iter().enumerate().map(parse_leg).collect::<Result<_, _>>()?;
    let names = legs.iter().map(|leg| &*leg.creditor.0);
    Ok(LinkDocument::new(transfers, timeout_ms)?.with_creditor_names(configuration, names))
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
        Ok((debtor, convert(&request, debtor)?))
    }
}
