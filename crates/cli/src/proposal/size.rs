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

    fn create_configuration() -> Configuration {
        let bounds = pelham_types::FaultBounds::from_validator_count(4).unwrap();
        let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
        Configuration::clone(&Network::new(genesis).unwrap().genesis_configuration)
    }

    #[test]
    #[should_panic(expected = "the ledger accepts a configuration that no client can read")]
    fn known_issue_ledger_does_not_limit_the_size_of_the_configuration() {
        let mut configuration = create_configuration();
        configuration.members[0].former_clearing_ids = vec!["C".repeat(35); MAX_MESSAGE_BYTES / 35];
        let context = pelham_types::OperationContext {
            network_id: pelham_types::Digest::ZERO,
            height: 1,
            block_digest: pelham_types::Digest::ZERO,
            debtor: pelham_types::OPERATOR,
            has_balance: &|_| false,
        };
        let currency = pelham_types::Currency::from_iso_4217(pelham_types::CurrencyCode(*b"NOK"));
        let result =
            configuration.apply_operation(&Operation::AddCurrency(currency.unwrap()), &context);
        assert!(result.is_err(), "the ledger accepts a configuration that no client can read");
    }

    #[test]
    fn large_configuration_takes_no_further_currency_but_still_a_revocation() {
        let mut next = create_configuration();
        let addition = Operation::AddCurrency(next.currencies[0]);
        check_size(&addition, &next).unwrap();
        next.members[0].former_clearing_ids = vec!["C".repeat(35); MAX_STATE_BYTES / 35];
        assert!(check_size(&addition, &next).is_err());
        check_size(&Operation::ReplaceKey { member: AccountId(0), key: None }, &next).unwrap();
    }
}
