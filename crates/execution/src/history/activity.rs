//! Each account's activity at any height, in space that follows the accounts that blocks touch.
//!
//! A record has the accounts that changed since its *base height*, which is its own height without
//! the lowest set bit. So a read follows at most 10 records, and a change is in at most 10.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_ledger::{ActivityTable, Ledger};
use pelham_storage::Result;
use pelham_types::{AccountActivity, AccountId, Height, StateProof};

use super::{History, RECORDS_NAME, STATE_INTERVAL_HEIGHTS, create_damage_error};

/// The rows of an [`ActivityTable`] that differ from those at `base_height`.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActivityChanges {
    /// At 0 every row has the default value.
    pub base_height: Height,
    /// The number of rows of the table.
    row_count: u16,
    /// In the order of their indexes.
    rows: Vec<(u16, AccountActivity)>,
}

impl ActivityChanges {
    pub fn new(table: &ActivityTable, base_height: Height) -> Self {
        let rows =
            (0..).zip(table.iter_accounts()).filter(|(_, row)| row.last_height > base_height);
        Self { base_height, row_count: table.get_row_count() as u16, rows: rows.collect() }
    }

    /// Returns the base height for the last block of `ledger`. No record up to `unavailable_height` is a base.
    pub fn select_base_height(ledger: &Ledger, unavailable_height: Height) -> Height {
        let height = ledger.get_last_block().round;
        let base_height = height & (height - 1);
        let has_base = !height.is_multiple_of(STATE_INTERVAL_HEIGHTS)
            && base_height > unavailable_height
            && ledger.get_rule_state().is_some_and(|state| base_height >= state.first_height);
        // A base saves little if most accounts have changed, and costs each reader a record.
        let count_rows =
            |base| ledger.get_activity().iter_accounts().filter(|x| x.last_height > base).count();
        if has_base && 2 * count_rows(base_height) <= count_rows(0) { base_height } else { 0 }
    }
}

impl History {
    /// Returns the activity of `account` after `height`, or `None` if it does not exist yet.
    pub fn read_activity(
        &self,
        height: Height,
        account: AccountId,
    ) -> Result<Option<AccountActivity>> {
        let index = AccountActivity::get_index(account);
        let summary = self.read_summary(height)?;
        let record = self.read_record(&summary)?;
        let Some(changes @ ActivityChanges { row_count, .. }) = record.activity else {
            let proof = self.read_state_proof(&summary)?;
            let proof = proof.ok_or_else(|| create_damage_error(RECORDS_NAME, height))?;
            return Ok(proof.state.activity.get(index).copied());
        };
        for changes in self.iter_changes(changes) {
            let rows = changes?.rows;
            if let Ok(found) = rows.binary_search_by_key(&index, |row| row.0.into()) {
                return Ok(Some(rows[found].1));
            }
        }
        Ok((index < row_count.into()).then(AccountActivity::default))
    }

    /// Returns all activity after `height`, whose state is `proof`, if that has only its root.
    pub fn read_activity_table(
        &self,
        height: Height,
        proof: &StateProof,
    ) -> Result<Option<ActivityTable>> {
        let Some(rules) = &proof.state.rules else { return Ok(None) };
        let mut rows = vec![AccountActivity::default(); proof.account_count as usize + 1];
        for changes in self.iter_changes(self.read_changes(height)?) {
            for (index, activity) in changes?.rows {
                let row = rows.get_mut(usize::from(index)).filter(|row| row.last_height == 0);
                row.into_iter().for_each(|row| *row = activity);
            }
        }
        let table =
            Some(ActivityTable::new(&rows)).filter(|x| x.compute_root() == rules.activity_root);
        table.map(Some).ok_or_else(|| create_damage_error(RECORDS_NAME, height))
    }

    /// Iterates over `newest` and the changes of its bases, each of which is read when it is reached.
    fn iter_changes(
        &self,
        newest: ActivityChanges,
    ) -> impl Iterator<Item = Result<ActivityChanges>> {
        let mut base_height = newest.base_height;
        let read_base = move || {
            let changes = (base_height > 0).then(|| self.read_changes(base_height))?;
            base_height = changes.as_ref().map_or(0, |x| x.base_height.min(base_height - 1));
            Some(changes)
        };
        [Ok(newest)].into_iter().chain(std::iter::from_fn(read_base))
    }

    fn read_changes(&self, height: Height) -> Result<ActivityChanges> {
        let changes = self.read_record(&self.read_summary(height)?)?.activity;
        changes.ok_or_else(|| create_damage_error(RECORDS_NAME, height))
    }
}
