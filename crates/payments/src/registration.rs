//! The element from which each member's transfer ids follow.
//!
//! The certified configuration holds it, unless a release before 0.7.0 has registered it. It never changes.

use std::sync::Arc;

use pelham_client::{ReadOptions, TransferResult};
use pelham_types::{
    AccountId, Action, CREDIT_TRANSFER_TYPES, Configuration, IdElement, IdElements, Operation,
};

use crate::{
    Ledger, Settler, Submission, Unavailable,
    legacy::{self, LegacyElements, Migrations},
    operation::build_proposal,
    submission::READ_WEIGHT,
};

/// What a process knows of registrations, and of the migrations that they need.
#[derive(Default)]
pub(crate) struct Registry {
    pub may_reuse_transaction_id: bool,
    pub legacy_elements: LegacyElements,
    pub migrations: Migrations,
}

impl Settler {
    /// States whether the member never reuses a `TxId`, as is the default. Each is then a key of its
    /// payment, so that a copy with another `UETR` cannot pay.
    pub fn with_unique_transaction_id(self, is_unique: bool) -> Self {
        let registry = Registry { may_reuse_transaction_id: !is_unique, ..Registry::default() };
        self.update_state(|state| state.registry = Arc::new(registry))
    }

    /// Registers `elements`, unless one of their types has another element. Returns the member's
    /// registration afterwards.
    pub async fn register_elements(&self, elements: IdElements) -> Result<IdElements, Unavailable> {
        let submission = self.begin_submission();
        let current = submission.fetch_elements().await?;
        let merged = current.merge_missing(elements);
        if merged == current || merged != elements.merge_missing(current) {
            return Ok(current);
        }
        let client = submission.get_client();
        let time_ms = submission.run_read(READ_WEIGHT, || client.read_network_time_ms()).await?;
        let action = Action::Change(Operation::RegisterIdElements(merged));
        let action = build_proposal(uuid::Uuid::now_v7().to_string(), action, time_ms);
        let result = submission.run_until_deadline(client.submit_action(&action)).await;
        let Some(TransferResult::Certified(entry)) = result else { return Err(Unavailable) };
        // A concurrent registration may have been the first.
        let options = ReadOptions { min_height: entry.get_header().height, validator: None };
        let certified = submission.run_read(READ_WEIGHT, || client.fetch_configuration(options));
        Ok(get_elements(&certified.await?.configuration, client.get_member()))
    }
}

/// Returns the element that `debtor` has registered for `type_name`. The member's own is returned only
/// after the ids that follow from it are closed for its old messages.
pub(crate) async fn fetch_element(
    submission: &Submission,
    debtor: AccountId,
    type_name: &str,
) -> Result<Option<IdElement>, Unavailable> {
    let element = find_element(submission, debtor, type_name).await?;
    // The other type's element decides a payment's keys.
    if debtor == submission.get_member() && submission.has_legacy_entries() {
        let elements = get_elements(&submission.get_configuration(), debtor);
        for name in CREDIT_TRANSFER_TYPES.into_iter().filter(|x| elements.get_element(x).is_none())
        {
            Box::pin(legacy::find_element(submission, debtor, name)).await?;
        }
    }
    if element == Some(IdElement::EndToEndId) && debtor == submission.get_member() {
        Box::pin(legacy::wait_for_end_to_end_ids(submission, type_name)).await?;
    }
    Ok(element)
}

impl Submission {
    /// Returns the member's registration.
    pub async fn fetch_elements(&self) -> Result<IdElements, Unavailable> {
        let mut elements = IdElements::default();
        for type_name in CREDIT_TRANSFER_TYPES {
            let element = find_element(self, self.get_member(), type_name).await?;
            let own = IdElements::from_fn(|name| element.filter(|_| name == type_name));
            elements = elements.merge_missing(own);
        }
        Ok(elements)
    }
}

/// Returns the member's registration in the newest known configuration, and in the old records that were read.
pub(crate) fn get_known_elements(submission: &Submission) -> IdElements {
    let elements = get_elements(&submission.get_configuration(), submission.get_member());
    IdElements::from_fn(|name| {
        elements.get_element(name).or_else(|| legacy::get_known_element(submission, name))
    })
}

async fn find_element(
    submission: &Submission,
    debtor: AccountId,
    type_name: &str,
) -> Result<Option<IdElement>, Unavailable> {
    let get_element =
        |configuration: &_| get_elements(configuration, debtor).get_element(type_name);
    if let Some(element) = get_element(&submission.get_configuration()) {
        return Ok(Some(element));
    }
    if let Some(element) = Box::pin(legacy::find_element(submission, debtor, type_name)).await? {
        return Ok(Some(element));
    }
    // An absence counts only in a configuration that was the newest during this request.
    let read = || submission.get_client().fetch_recent_configuration(submission.get_age());
    let configuration = Box::pin(submission.run_read(READ_WEIGHT, read)).await?;
    Ok(get_element(&configuration))
}

fn get_elements(configuration: &Configuration, member: AccountId) -> IdElements {
    configuration.get_account(member).map(|account| account.id_elements).unwrap_or_default()
}
