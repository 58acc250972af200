//! The model: a payment settles at most once, and every final answer agrees with the ledger.

use serde_json::Value;

use super::plan::{Element, Operation, Payment};

/// What an interface said, in the terms that all of them share.
#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    /// The payment or return settled at this location, through this request or another.
    Settled(String),
    /// It did not settle, and never will.
    Failed,
    /// The request was not carried out, which says nothing about the payment.
    Refused,
    Pending,
}

/// The answers about one payment, and what the ledger holds of it.
#[derive(Clone, Debug)]
pub struct Observation {
    pub payment: Payment,
    pub answers: Vec<(Operation, Answer)>,
    /// The locations at which its amount moved.
    pub settlements: Vec<String>,
    /// The references that were sent with that money.
    settled_elements: Vec<Element>,
    /// The location, the cents and the `MsgId` of each of its settled returns.
    pub returns: Vec<(String, u64, String)>,
}

impl Observation {
    /// `rows` are those of the debtor's statement.
    pub fn new(payment: &Payment, answers: Vec<(Operation, Answer)>, rows: &[Value]) -> Self {
        let get_cents = |row: &Value| {
            row["amount"].as_str().unwrap().replace(['-', '.'], "").parse::<u64>().unwrap()
        };
        let debits = Vec::from_iter(
            rows.iter().filter(|row| row["type"] == "debit" && get_cents(row) == payment.cents),
        );
        let returns = (rows.iter())
            .filter(|row| debits.iter().any(|debit| row["original_id"] == debit["transfer_id"]))
            .map(|row| {
                (format_location(row), get_cents(row), row["message_id"].as_str().unwrap().into())
            });
        let settlements = debits.iter().copied().map(format_location).collect();
        let is_settled = |element: &Element| {
            let mut values = debits.iter().flat_map(|row| row.as_object().unwrap().values());
            values.any(|value| *value == payment.format_reference(*element))
        };
        let settled_elements = Element::ALL.into_iter().filter(is_settled).collect();
        Self {
            payment: payment.clone(),
            answers,
            settlements,
            settled_elements,
            returns: returns.collect(),
        }
    }
}

pub fn format_location(transfer: &Value) -> String {
    format!("{}-{}", transfer["height"], transfer["position"])
}

/// Returns the first violation.
pub fn check_observation(observation: &Observation) -> Result<(), &'static str> {
    let Observation { payment, answers, settlements, settled_elements, returns } = observation;
    let require = |condition: bool, violation| condition.then_some(()).ok_or(violation);
    require(settlements.len() <= 1, "money moved twice")?;
    require(
        returns.iter().map(|item| item.1).sum::<u64>() <= payment.cents,
        "returns exceed the payment",
    )?;
    for (location, ..) in returns.iter().filter(|item| item.2.starts_with("RETURN-MESSAGE")) {
        let is_reported = answers.iter().any(|item| item.1 == Answer::Settled(location.clone()));
        require(is_reported, "a return settled without an ACSC")?;
    }
    for (operation, answer) in answers {
        match (operation, answer) {
            (
                Operation::SubmitReturn(item, _) | Operation::RequestReturnStatus(item, _),
                Answer::Settled(location),
            ) => {
                let expected = (location.clone(), item.cents, item.format_message_id());
                let actual = returns.iter().filter(|other| other.2 == expected.2);
                require(actual.eq([&expected]), "a return did not settle once, as reported")?;
            }
            (_, Answer::Settled(location)) => {
                require(settlements.contains(location), "a settlement is not this payment's")?
            }
            // A request that states a reference of no settled copy is about a copy that did fail.
            (
                Operation::Resolve { element, is_transfer_id: false } | Operation::Lookup(element),
                Answer::Failed,
            ) if !settled_elements.contains(element) => {}
            (Operation::RequestStatus { elements, .. }, Answer::Failed)
                if !elements.list_elements().iter().all(|item| settled_elements.contains(item))
                    || !settled_elements.contains(&Element::EndToEndId) => {}
            (_, Answer::Failed) => {
                require(settlements.is_empty(), "a settled payment was reported as failed")?
            }
            (
                Operation::Lookup(_)
                | Operation::RequestStatus { .. }
                | Operation::RequestReturnStatus(..),
                _,
            ) => {}
            _ => require(*answer != Answer::Pending, "a payment has no final answer")?,
        }
    }
    require(
        answers.last().is_some_and(|item| item.1 != Answer::Refused),
        "the complete message was refused",
    )
}
