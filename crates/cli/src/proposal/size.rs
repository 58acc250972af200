//! The limit on the configuration and the balances, each of which must fit in one message.

use anyhow::ensure;
use pelham_types::{Configuration, Operation, client_protocol::MAX_MESSAGE_BYTES, wire};

/// Leaves room for the changes that are never refused, such as key rotations.
const MAX_STATE_BYTES: usize = MAX_MESSAGE_BYTES * 3 / 4;

/// Fails if `operation` adds accounts, names or currencies, and leaves `next` above the limit.
pub fn check_size(operation: &Operation, next: &Configuration) -> anyhow::Result<()> {
    let is_optional = matches!(
        operation,
        Operation::AddMember { .. }
            | Operation::RenameMember { .. }
            | Operation::ChangeNames { .. }
            | Operation::AddCurrency(_)
    );
    let balance_bytes = size_of::<i64>() * next.members.len() * next.currencies.len();
    let size_bytes = wire::to_bytes(next).len() + balance_bytes;
    ensure!(
        !is_optional || size_bytes <= MAX_STATE_BYTES,
        "after this change the configuration and the balances would have {size_bytes} bytes; the \
         limit is {MAX_STATE_BYTES}, so that clients and new validators can read them"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use pelham_types::{AccountId, Network, development::DevelopmentNetwork};

    use super::*;

    #[test]
    fn large_configuration_takes_no_further_currency_but_still_a_revocation() {
        let bounds = pelham_types::FaultBounds::from_validator_count(4).unwrap();
        let network =
            Network::new(DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis).unwrap();
        let mut next = Configuration::clone(&network.genesis_configuration);
        let addition = Operation::AddCurrency(next.currencies[0]);
        check_size(&addition, &next).unwrap();
        next.members[0].former_clearing_ids = vec!["C".repeat(35); MAX_STATE_BYTES / 35];
        assert!(check_size(&addition, &next).is_err());
        check_size(&Operation::ReplaceKey { member: AccountId(0), key: None }, &next).unwrap();
    }
}
