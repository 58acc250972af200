//! Clients of a cluster, and opening balances.

use futures_util::future::try_join_all;
use pelham_client::{Client, ClientOptions, Lookup, Transfer, TransferResult};
use pelham_config::ClientCredentials;
use pelham_types::{AccountId, CurrencyCode, OPERATOR, Outcome, TransferId, derive_transfer_id};

use crate::{Cluster, ClusterError};

/// An opening balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Funding {
    /// The member.
    pub member: AccountId,
    /// The currency.
    pub currency: CurrencyCode,
    /// Minor units, above zero.
    pub amount: i64,
}

impl Funding {
    fn get_id(&self) -> TransferId {
        derive_transfer_id(&format!("opening-balance-{}-{}", self.member, self.currency))
    }
}

impl Cluster {
    /// Returns a client for a member or for [`OPERATOR`]. Must be called inside a tokio runtime.
    pub fn create_client(&self, member: AccountId) -> Result<Client, ClusterError> {
        let ClientCredentials { network, member, key } = self.load_credentials(member)?;
        let client = Client::new(network, member, key, ClientOptions::default());
        Ok(client.expect("load_credentials found the member by its key"))
    }

    /// Gives every member an opening balance of `major_units` in every currency.
    pub async fn fund_members(&self, major_units: i64) -> Result<(), ClusterError> {
        self.fund_accounts(&self.list_fundings(major_units)).await
    }

    /// Like [`Self::fund_members`], but submits only the balances that have not settled, because the
    /// operator's key alone may no longer have the authority.
    pub async fn complete_funding(&self, major_units: i64) -> Result<(), ClusterError> {
        let (operator, mut fundings) =
            (self.create_client(OPERATOR)?, self.list_fundings(major_units));
        let look_up =
            |x: &Funding| operator.lookup_transfer(OPERATOR, x.get_id(), Default::default());
        let mut lookups = try_join_all(fundings.iter().map(look_up)).await?.into_iter();
        fundings.retain(|_| {
            !matches!(lookups.next(), Some(Lookup::Found(x)) if x.get_outcome() == Outcome::Settled)
        });
        self.fund_accounts(&fundings).await
    }

    fn list_fundings(&self, major_units: i64) -> Vec<Funding> {
        let network = self.get_network();
        let fundings = network.bounds.iter_members().flat_map(|member| {
            network.genesis.currencies.iter().map(move |currency| {
                let amount = major_units.saturating_mul(10_i64.pow(currency.exponent.into()));
                Funding {
                    member: AccountId::from_genesis_validator(member),
                    currency: currency.code,
                    amount,
                }
            })
        });
        fundings.collect()
    }

    /// Settles `fundings` as the operator. An account's opening balance has a fixed transfer ID, so
    /// repeating the call changes nothing.
    pub async fn fund_accounts(&self, fundings: &[Funding]) -> Result<(), ClusterError> {
        let operator = self.create_client(OPERATOR)?;
        let mut pending = Vec::new();
        for funding @ &Funding { member, currency, amount } in fundings {
            let id = funding.get_id();
            pending
                .push(operator.submit(Transfer::new(member, currency, amount).with_id(id)).await?);
        }
        for (&Funding { member, currency, .. }, result) in fundings.iter().zip(pending) {
            let outcome = match result.await {
                TransferResult::Certified(entry) if entry.get_outcome() == Outcome::Settled => {
                    continue;
                }
                TransferResult::Certified(entry) | TransferResult::Open(entry) => {
                    entry.get_outcome().get_name()
                }
                TransferResult::Conflict(_) | TransferResult::Unverified(_) => {
                    "a conflict with an earlier opening balance"
                }
                TransferResult::NoCreditorKey => "refused, because the member has no key",
                TransferResult::Unknown => "unknown; check that a quorum of validators is running",
            };
            return Err(ClusterError::NotFunded { member, currency, outcome });
        }
        Ok(())
    }
}
