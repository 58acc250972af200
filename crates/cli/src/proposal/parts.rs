//! An addition of more members than one operation holds. It is proposed, shown and approved as one
//! action, and submitted as consecutive parts.

use anyhow::{anyhow, ensure};
use pelham_client::TransferResult;
use pelham_types::{Approval, Outcome, ProposedAction};

use super::{check_action, find_entry};
use crate::{exit::Exit, session::Session};

/// The approvals of each of [`ProposedAction::split_parts`]. An action that fits has none.
pub type PartApprovals = Vec<Vec<Approval>>;

/// Applies all parts of `whole` but the last, and returns that. A repeat continues after the parts
/// that are applied.
pub async fn apply_leading_parts(
    session: &Session,
    whole: &ProposedAction,
    approvals: &[Vec<Approval>],
) -> anyhow::Result<ProposedAction> {
    let mut parts = whole.split_parts();
    parts.iter_mut().zip(approvals).for_each(|(part, own)| part.approvals.clone_from(own));
    let Some((last, leading)) = parts.split_last() else { return Ok(whole.clone()) };
    ensure!(
        find_entry(session, last.to_instruction().id)
            .await?
            .is_none_or(|entry| { last.matches_instruction(&entry.get_entry().instruction) }),
        "the id {} belongs to another action; nothing was submitted",
        whole.reference
    );
    if find_entry(session, parts[0].to_instruction().id).await?.is_none() {
        check_action(session, whole).await?;
    }
    for (index, part) in leading.iter().enumerate() {
        let progress = format!("{index} of the {} parts of the list are applied", parts.len());
        let (exit, message) = match session.client.submit_action(part).await {
            TransferResult::Certified(entry) if entry.get_outcome() == Outcome::Applied => continue,
            TransferResult::Certified(entry) => {
                let outcome = entry.get_outcome().get_name();
                let remedy = "add the members that `pelham configuration` lacks under a new id";
                (Exit::Rejected, format!("the next is {outcome}; {remedy}"))
            }
            TransferResult::Conflict(_) => {
                (Exit::Rejected, "the id of the next belongs to another action".into())
            }
            _ => (
                Exit::Unknown,
                format!("the next is unknown; repeat the action {}", whole.reference),
            ),
        };
        return Err(exit.wrap_error(anyhow!("{progress}, and {message}")));
    }
    Ok(last.clone())
}
