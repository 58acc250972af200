//! Keeps the certified balances of block 1 on the local disk.
//!
//! Before a member's first payment, a client reads them to learn whether release 0.1.0 started the
//! network. So they must not depend on the archive. The file is a cache, which clients verify.

use pelham_storage::state_file;
use pelham_types::CertifiedBalances;

use crate::{Store, error::Result};

const FILE_NAME: &str = "store.first_balances";
const FORMAT_VERSION: u32 = 1;

impl Store {
    /// Writes the file, unless it is intact or block 1 is not certified.
    pub fn save_first_balances(&self) -> Result<()> {
        if self.read_first_balances().is_none()
            && let Some(balances) = self.get_balances(Some(1))?
        {
            state_file::write_value(&*self.file_system, FILE_NAME, FORMAT_VERSION, &balances)?;
        }
        Ok(())
    }

    /// Returns `None` if the file is absent or unreadable.
    pub(crate) fn read_first_balances(&self) -> Option<CertifiedBalances> {
        state_file::read_value(&*self.file_system, FILE_NAME, FORMAT_VERSION).ok().flatten()
    }
}
