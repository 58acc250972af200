//! The registrations of releases 0.3.0 to 0.6.0. All ids and codes here are stored formats.
//!
//! A registration is a record whose currency code states the element. Since 0.4.0, the id of a further
//! record, its *summary*, repeats that, so that no member needs the archive for it.

use std::{collections::HashMap, sync::Arc};

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use pelham_iso20022::derive_custom_id;
use pelham_types::{AccountId, CREDIT_TRANSFER_TYPES, IdElement, TransferId};
use tokio::sync::OnceCell;

use super::{has_entry, wait_for_cut_over};
use crate::{Ledger, Submission, Unavailable};

/// In the order of [`IdElement::ALL`].
const ELEMENT_CODES: [[u8; 3]; 3] = [*b"XUE", *b"XTX", *b"XEE"];
/// A summary also states what preceded the member's first registration: only transfers (0), closed
/// ids (1), or messages.
const HISTORY_WITH_MESSAGES: u8 = 2;

type ElementCell = Arc<OnceCell<Option<IdElement>>>;

/// The answers so far, by member and registration id. None of them can change after the cut-over.
#[derive(Default)]
pub(crate) struct LegacyElements(Mutex<HashMap<(AccountId, TransferId), ElementCell>>);

/// Returns the element that an earlier release has registered for `debtor` and `type_name`.
pub(crate) async fn find_element(
    submission: &Submission,
    debtor: AccountId,
    type_name: &str,
) -> Result<Option<IdElement>, Unavailable> {
    if !submission.has_legacy_entries() {
        return Ok(None);
    }
    let id = derive_custom_id("pelham/registration", &type_name);
    let cells = &submission.get_registry().legacy_elements.0;
    let cell = Arc::clone(cells.lock().entry((debtor, id)).or_default());
    if let Some(element) = cell.get() {
        return Ok(*element);
    }
    let read_element = || async {
        wait_for_cut_over(submission).await?;
        if let Some((element, _)) = find_summary(submission, debtor, type_name).await? {
            return Ok(Some(element));
        }
        let entry = submission.find_entry(debtor, id, 0).await?;
        let code = entry.map(|entry| entry.get_entry().instruction.currency.0);
        Ok(IdElement::ALL.into_iter().find(|x| Some(ELEMENT_CODES[*x as usize]) == code))
    };
    let read = submission.run_until_deadline(cell.get_or_try_init(read_element));
    read.await.ok_or(Unavailable)?.copied()
}

/// Returns the member's result of [`find_element`], if that has been read.
pub(crate) fn get_known_element(submission: &Submission, type_name: &str) -> Option<IdElement> {
    submission.has_legacy_entries().then_some(())?;
    let key = (submission.get_member(), derive_custom_id("pelham/registration", &type_name));
    *submission.get_registry().legacy_elements.0.lock().get(&key)?.get()?
}

/// Returns whether a summary states that the member sent no message before its first registration.
pub(super) async fn has_only_registered_messages(
    submission: &Submission,
) -> Result<bool, Unavailable> {
    let member = submission.get_member();
    let summaries =
        try_join_all(CREDIT_TRANSFER_TYPES.map(|name| find_summary(submission, member, name)));
    Ok(summaries.await?.into_iter().flatten().any(|(_, history)| history != HISTORY_WITH_MESSAGES))
}

/// Returns the element and the history in the summary of `debtor` for `type_name`.
async fn find_summary(
    submission: &Submission,
    debtor: AccountId,
    type_name: &str,
) -> Result<Option<(IdElement, u8)>, Unavailable> {
    let mut reads = Vec::new();
    for element in IdElement::ALL {
        for history in 0..=HISTORY_WITH_MESSAGES {
            let key = (type_name, element as u8, history);
            let id = derive_custom_id("pelham/registration/summary", &key);
            reads.push(async move {
                let is_present = match debtor == submission.get_member() {
                    true => has_entry(submission, id).await?,
                    false => submission.list_debtors(id).await?.contains(&debtor),
                };
                Ok(is_present.then_some((element, history)))
            });
        }
    }
    Ok(try_join_all(reads).await?.into_iter().flatten().next())
}
