//! The accounts of `--accounts`, and the cut-over of `--business-days`.

use anyhow::Result;
use pelham_crypto::{hash_value, signature::SigningKey};
use pelham_types::{Cutover, Height, MemberIdentity, NewMember, OPERATOR, Operation};

use super::committee::apply_operation;
use crate::{deployment::Deployment, workload::LoadShape};

/// So many of these members fit in [`Operation::MAX_BYTES`].
const OPERATION_MEMBER_COUNT: usize = 2000;
const DAY_MS: u64 = 86_400_000;

/// Returns the height of each operation that it applies, and the number of accounts after it.
pub async fn prepare_accounts(
    shape: &LoadShape,
    deployment: &Deployment,
) -> Result<Vec<(Height, usize)>> {
    let client = deployment.cluster.create_client(OPERATOR)?;
    let build_member = |index: usize| NewMember {
        identity: MemberIdentity { name: format!("Bank {index}"), bic: None, clearing_id: None },
        key: SigningKey::from_bytes(&hash_value("pelham/bench-account", &index).0).get_public_key(),
        id_element: None,
    };
    let (mut account_count, mut steps) = (deployment.addresses.len(), Vec::new());
    let members =
        Vec::from_iter((account_count..shape.accounts.unwrap_or(0).into()).map(build_member));
    for members in members.chunks(OPERATION_MEMBER_COUNT) {
        account_count += members.len();
        let height = apply_operation(&client, Operation::AddMembers(members.into())).await?;
        steps.push((height, account_count));
    }
    if shape.business_days {
        // The first day ends 23 hours from now, because the model has no day's reports.
        let now_ms = client.get_time_ms();
        let offset_ms = (now_ms % DAY_MS) as i32 - (DAY_MS / 24) as i32;
        let cutover = Cutover { first_date: (now_ms / DAY_MS) as u32, offset_ms };
        steps
            .push((apply_operation(&client, Operation::SetCutover(cutover)).await?, account_count));
    }
    Ok(steps)
}
