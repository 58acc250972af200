//! A pacs.002 in which a creditor accepts or rejects reserved payments.

use pelham_types::{AccountId, ReasonCode};

use crate::{
    OriginalPayment, Rejection,
    agents::{Agents, Debtors, Institution, Routing},
    document::find_text,
    envelope::Envelope,
    message::check_transaction_count,
    message_type::MessageType,
    method::check_no_copy,
    reason::reject_malformed,
    structure::check_structure,
    tree::Node,
};

const ACCEPTANCE_CODES: [&str; 3] = ["ACCP", "ACTC", "ACWP"];
const REJECTION_CODE: &str = "RJCT";
const UNSPECIFIED_REASON: &str = "MS03";

/// The creditor's answer to one payment.
#[derive(Debug)]
pub struct Answer {
    /// `StsId`.
    pub id: Option<String>,
    /// The payment, as the answer states it.
    pub subject: OriginalPayment,
    /// The reason of a rejection, or `None` for an acceptance.
    pub reason_code: Option<ReasonCode>,
    agents: Agents,
    /// The debtor's bank in `OrgnlTxRef`.
    original_debtor: Option<Institution>,
}

impl Answer {
    /// Returns `None` if no status of the message accepts or rejects, so that it only informs.
    pub(crate) fn parse_all(envelope: &Envelope) -> Result<Option<Vec<Self>>, Rejection> {
        envelope.check_content().and_then(|()| check_structure(envelope))?;
        let elements = envelope.list_transactions();
        check_transaction_count(envelope.group_header, elements.len())?;
        let groups = Vec::from_iter(envelope.body.iter_children("OrgnlGrpInfAndSts"));
        let group = groups.first().copied().filter(|_| groups.len() == 1);
        let group_status = group.and_then(|group| find_text(group, "GrpSts"));
        let find_status = |element: &Node| find_text(*element, "TxSts").or(group_status.clone());
        let statuses = Vec::from_iter(elements.iter().map(find_status));
        if statuses.is_empty() {
            let detail = "the message has no TxInfAndSts; name each payment in one";
            return Err(reject_malformed(detail));
        }
        let is_decision = |code: &String| code == REJECTION_CODE || is_acceptance(code);
        if statuses.iter().all(|status| status.as_ref().is_some_and(|code| !is_decision(code))) {
            return Ok(None);
        }
        check_no_copy(envelope)?;
        let agents = Agents::parse_group(envelope);
        let subjects = OriginalPayment::parse_all(&elements, MessageType::StatusReport);
        let parse_answer = |((element, subject), status): ((Node, Result<_, _>), Option<_>)| {
            let status = status.filter(is_decision).ok_or_else(|| {
                reject_malformed("each TxSts of an answer must be ACCP, ACTC, ACWP or RJCT")
            })?;
            check_group_status(group_status.as_deref(), &status)?;
            let [original_debtor, _] = Institution::parse_original_agents(element);
            Ok(Self {
                id: find_text(element, "StsId"),
                subject: OriginalPayment::check_subject(
                    subject?,
                    &["pacs.008", "pacs.009", "pacs.004"],
                )?,
                reason_code: (status == REJECTION_CODE)
                    .then(|| parse_reason([element].into_iter().chain(group)))
                    .transpose()?,
                agents: agents.clone().add_direct_agents(element, MessageType::StatusReport),
                original_debtor,
            })
        };
        let items = elements.iter().copied().zip(subjects).zip(statuses);
        items.map(parse_answer).collect::<Result<_, _>>().map(Some)
    }

    /// Checks that `signer` sends the answer, and returns the payment's possible debtors. They follow from the
    /// first bank of the network among `InstdAgt`, `AppHdr/To` and `OrgnlTxRef/DbtrAgt`.
    pub fn resolve_debtors(
        &self,
        routing: Routing,
        signer: AccountId,
    ) -> Result<Debtors, Rejection> {
        self.agents.resolve_debtors(routing, signer, self.original_debtor.as_ref())
    }
}

fn is_acceptance(code: &str) -> bool {
    ACCEPTANCE_CODES.contains(&code)
}

fn check_group_status(group_status: Option<&str>, status: &str) -> Result<(), Rejection> {
    let contradicts_status = |code: &&str| match status {
        REJECTION_CODE => is_acceptance(code),
        _ => *code == REJECTION_CODE,
    };
    group_status.filter(contradicts_status).map_or(Ok(()), |code| {
        Err(reject_malformed(format!("GrpSts {code} contradicts TxSts {status}")))
    })
}

/// Returns the first reason code in `parents`.
fn parse_reason<'a, 'input: 'a>(
    parents: impl Iterator<Item = Node<'a, 'input>>,
) -> Result<ReasonCode, Rejection> {
    let mut reasons = parents.flat_map(|parent| parent.iter_children("StsRsnInf"));
    let text = reasons.find_map(|reason| find_text(reason, "Rsn/Cd"));
    let text = text.as_deref().unwrap_or(UNSPECIFIED_REASON);
    text.parse().map_err(|_| reject_malformed(format!("Rsn/Cd {text:?} is no code such as AC04")))
}
