//! Many new accounts in one operation, at a cost that is linear in the number of all accounts.

use std::collections::BTreeSet;

use pelham_crypto::signature::VerifyingKey;

use super::{
    Account, Configuration, KeyHistory, KeyRecord, OperationError, changes::check_name_lengths,
};
use crate::{IdElements, NewMember, genesis::check_range};

impl Configuration {
    pub(super) fn add_members(&mut self, members: &[NewMember]) -> Result<(), OperationError> {
        check_range("the number of new members", members.len() as u64, 1, u16::MAX.into())?;
        let mut keys = BTreeSet::from_iter(self.iter_keys().map(|(_, record)| record.key));
        for &NewMember { ref identity, key, id_element } in members {
            check_name_lengths(identity)?;
            for identifier in identity.bic.iter().chain(&identity.clearing_id).cloned() {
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
            self.push_account(account);
        }
        Ok(())
    }
}
