//! Carries to the next start how far members are ahead of their rate limits.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_gateway::Gateway;
use pelham_storage::{FileSystem, state_file};
use pelham_types::{AccountId, Configuration};

const FILE_NAME: &str = "rate_debts";
const FORMAT_VERSION: u32 = 1;
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A member that sends at its limit always has a small debt, which is not worth an fsync.
const MIN_SAVED_DEBT_MS: u64 = 2000;

#[derive(BorshSerialize, BorshDeserialize)]
struct DebtFile {
    saved_at_ms: u64,
    debts: Vec<Debt>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Debt {
    member: AccountId,
    /// The limit under which the debt arose. A new limit cancels it.
    max_transfers_per_second: Option<u32>,
    debt_ms: u64,
}

fn read_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}

fn get_limit(configuration: &Configuration, member: AccountId) -> Option<u32> {
    configuration.get_account(member)?.max_transfers_per_second
}

/// Saves the debts of `gateway` while there are any, and restores those of the last process.
///
/// The start may replay the operation that set a limit, so a debt waits for its limit to be in force.
/// No answer depends on the file, so an unusable one is ignored.
pub(crate) async fn persist_debts(file_system: Arc<dyn FileSystem>, gateway: Arc<Gateway>) {
    let file =
        state_file::read_value::<DebtFile>(&*file_system, FILE_NAME, FORMAT_VERSION).ok().flatten();
    let (saved_at_ms, mut inherited) =
        file.map_or((0, Vec::new()), |it| (it.saved_at_ms, it.debts));
    let (mut configurations, mut has_saved_debts) =
        (gateway.watch_configuration(), !inherited.is_empty());
    loop {
        let (configuration, now_ms) = (configurations.borrow_and_update().clone(), read_unix_ms());
        let get_rest_ms = |it: &Debt| it.debt_ms.saturating_sub(now_ms.saturating_sub(saved_at_ms));
        inherited.retain(|debt| get_rest_ms(debt) > 0);
        let is_in_force =
            |it: &mut Debt| it.max_transfers_per_second == get_limit(&configuration, it.member);
        for debt in inherited.extract_if(.., is_in_force) {
            gateway.restore_debt(debt.member, get_rest_ms(&debt));
        }
        let debts = gateway.list_debts_ms().into_iter().filter(|(_, ms)| *ms >= MIN_SAVED_DEBT_MS);
        let debts = Vec::from_iter(debts.map(|(member, debt_ms)| Debt {
            member,
            max_transfers_per_second: get_limit(&configuration, member),
            debt_ms,
        }));
        if std::mem::replace(&mut has_saved_debts, !debts.is_empty()) || has_saved_debts {
            let (file, file_system) =
                (DebtFile { saved_at_ms: now_ms, debts }, file_system.clone());
            let write =
                move || state_file::write_value(&*file_system, FILE_NAME, FORMAT_VERSION, &file);
            if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
                tracing::warn!(%error, "cannot save the debts of rate-limited members");
            }
        }
        tokio::select! {
            () = tokio::time::sleep(SAVE_INTERVAL) => {}
            _ = configurations.changed(), if !inherited.is_empty() => {}
        }
    }
}
