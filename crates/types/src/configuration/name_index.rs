//! Finds a member by a BIC or a clearing id, in a time that does not grow with the accounts.

use std::collections::HashMap;

use super::{Account, Configuration};
use crate::AccountId;

/// Current and former identifiers in upper case. Of several accounts with one, the first counts.
#[derive(Default)]
pub(crate) struct NameIndex {
    /// By institution and branch.
    bics: HashMap<(String, String), AccountId>,
    clearing_ids: HashMap<String, AccountId>,
    /// The clearing ids that start with a zero, by their text after all leading zeros.
    padded_ids: HashMap<String, Vec<(AccountId, String)>>,
}

impl Configuration {
    pub(crate) fn get_name_index(&self) -> &NameIndex {
        self.caches.name_index.get_or_init(|| {
            let mut index = NameIndex::default();
            self.iter_accounts().for_each(|(id, account)| index.add_account(id, account));
            index
        })
    }

    /// Appends `account`, and keeps the index.
    pub(super) fn push_account(&mut self, account: Account) {
        if let Some(index) = self.caches.name_index.get_mut() {
            index.add_account(AccountId(self.members.len() as u16), &account);
        }
        self.caches.encoded_size.take();
        self.caches.parts.take();
        self.members.push(account);
    }
}

impl NameIndex {
    /// A branch's BIC names its institution, unless that branch is itself a member.
    pub fn find_bic(&self, bic: &str) -> Option<AccountId> {
        let key = split_bic(bic);
        self.bics.get(&key).or_else(|| self.bics.get(&(key.0, "XXX".into()))).copied()
    }

    pub fn find_clearing_id(&self, clearing_id: &str) -> Option<AccountId> {
        self.clearing_ids.get(&clearing_id.to_ascii_uppercase()).copied()
    }

    /// Iterates over the clearing ids that are `text` after one or more zeros.
    pub fn iter_padded_ids(&self, text: &str) -> impl Iterator<Item = &(AccountId, String)> {
        let candidates = self.padded_ids.get(text.trim_start_matches('0')).into_iter().flatten();
        candidates.filter(|(_, clearing_id)| clearing_id.len() > text.len())
    }

    fn add_account(&mut self, id: AccountId, account: &Account) {
        for bic in account.iter_bics() {
            self.bics.entry(split_bic(bic)).or_insert(id);
        }
        for clearing_id in account.iter_clearing_ids() {
            self.clearing_ids.entry(clearing_id.to_ascii_uppercase()).or_insert(id);
            if clearing_id.starts_with('0') {
                let key = clearing_id.trim_start_matches('0').into();
                self.padded_ids.entry(key).or_default().push((id, clearing_id.clone()));
            }
        }
    }
}

/// Returns the institution and the branch code in upper case. That is `XXX` for the primary office.
fn split_bic(bic: &str) -> (String, String) {
    let has_branch = bic.len() == 11 && bic.bytes().all(|byte| byte.is_ascii_alphanumeric());
    let (institution, branch) = if has_branch { bic.split_at(8) } else { (bic, "XXX") };
    (institution.to_ascii_uppercase(), branch.to_ascii_uppercase())
}
