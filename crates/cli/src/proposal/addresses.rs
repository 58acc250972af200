//! The checks of validators' addresses, which the ledger does not make.

use std::collections::BTreeMap;

use pelham_ceremony::{check_ip_versions, check_new_address};
use pelham_types::{Operation, Plan, ValidatorAddresses, ValidatorIndex};

use crate::session::Session;

/// Fails if `operation` gives a validator an unusable address.
pub fn check_addresses(session: &Session, operation: &Operation) -> anyhow::Result<()> {
    let committee = &session.get_configuration().committee;
    match operation {
        Operation::PlanCommittee(change) => {
            let changes = change.validators.iter().map(|(index, it)| {
                (*index, it.as_ref().map(|it| session.network.get_addresses(*index, it)))
            });
            check_new_addresses(session, &Vec::from_iter(changes), None)
        }
        Operation::SetValidatorAddresses { validator_key, addresses } => {
            let changes = (committee.epoch.validator_set.iter_validators())
                .filter(|(_, it)| it.validator_key == *validator_key)
                .map(|(index, _)| (index, Some(addresses.clone())));
            check_new_addresses(session, &Vec::from_iter(changes), committee.plan.as_deref())
        }
        _ => Ok(()),
    }
}

/// Fails if `changes`, in which `None` removes a validator, have a new address that is malformed or
/// another validator's, also in `plan`, or would begin to mix IPv4 and IPv6.
fn check_new_addresses(
    session: &Session,
    changes: &[(ValidatorIndex, Option<ValidatorAddresses>)],
    plan: Option<&Plan>,
) -> anyhow::Result<()> {
    let validators = session.get_configuration().committee.epoch.validator_set.iter_validators();
    let current = BTreeMap::from_iter(
        validators.map(|(index, it)| (index, Some(session.network.get_addresses(index, it)))),
    );
    let mut next = current.clone();
    next.extend(changes.iter().cloned());
    let planned = plan.into_iter().flat_map(|plan| plan.validator_set.iter_validators());
    let planned = BTreeMap::from_iter(
        planned.map(|(index, it)| (index, Some(session.network.get_addresses(index, it)))),
    );
    let getters: [fn(&ValidatorAddresses) -> &str; 2] =
        [|it| &it.mesh_address, |it| &it.service_address];
    for (index, changed) in changes.iter().filter(|(index, it)| current.get(index) != Some(it)) {
        let Some(addresses) = changed else { continue };
        for get_address in getters {
            let others = next.iter().chain(&planned).filter(|it| it.0 != index).flat_map(|it| it.1);
            check_new_address(get_address(addresses), others.map(get_address))?;
        }
    }
    let [current, next] = [&current, &next].map(|addresses| {
        check_ip_versions(
            addresses.values().flatten().map(|it| [&*it.mesh_address, &*it.service_address]),
        )
    });
    Ok(if current.is_ok() { next } else { Ok(()) }?)
}
