//! Many new accounts in one operation, at a cost that is linear in the number of all accounts.

use std::collections::BTreeSet;

use pelham_crypto::signature::VerifyingKey;

use super::{
    Account, Configuration, KeyHistory, KeyRecord, OperationError, changes::check_name_lengths,
};
use crate::{AccountId, IdElements, NewMember, genesis::check_range};

/// Upper-case identifiers, by which a text that names no account is known without a search.
#[derive(Default)]
struct KnownIdentifiers(BTreeSet<String>);

impl KnownIdentifiers {
    fn add_account(&mut self, id: AccountId, account: &Account) {
        let identifiers = account.iter_bics().chain(account.iter_clearing_ids());
        self.0.extend(identifiers.map(|text| text.to_ascii_uppercase()).chain([id.to_string()]));
    }

    /// Returns true for every `text` that names an account, and for few others.
    fn may_contain(&self, text: &str) -> bool {
        let text = text.to_ascii_uppercase();
        let institution = text.get(..8).unwrap_or(&text);
        [&text, institution, &format!("{institution}XXX"), &format!("{text}XXX")]
            .into_iter()
            .any(|candidate| self.0.contains(candidate))
    }
}

impl Configuration {
    pub(super) fn add_members(&mut self, members: &[NewMember]) -> Result<(), OperationError> {
        check_range("the number of new members", members.len() as u64, 1, u16::MAX.into())?;
        let mut keys = BTreeSet::from_iter(self.iter_keys().map(|(_, record)| record.key));
        let mut known = KnownIdentifiers::default();
        self.iter_accounts().for_each(|(id, account)| known.add_account(id, account));
        for &NewMember { ref identity, key, id_element } in members {
            check_name_lengths(identity)?;
            let identifiers = identity.bic.iter().chain(&identity.clearing_id);
            for identifier in identifiers.filter(|text| known.may_contain(text)).cloned() {
                if let Some(member) = self.resolve_identifier(&identifier) {
                    return Err(OperationError::IdentifierInUse { identifier, member });
                }
            }
            VerifyingKey::new(&key).map_err(|_| OperationError::InvalidKey(key))?;
            if !keys.insert(key) {
                return Err(OperationError::KeyInUse(key));
            }
            let record = KeyRecord { key, added_height: self.height, revoked_height: None };
            let account = Account {
                bic: identity.bic.clone(),
                clearing_id: identity.clearing_id.clone(),
                keys: KeyHistory(vec![record]),
                id_elements: IdElements::from_fn(|_| id_element),
                ..Account::new(identity.name.clone())
            };
            known.add_account(AccountId(self.members.len() as u16), &account);
            self.members.push(account);
        }
        Ok(())
    }
}
