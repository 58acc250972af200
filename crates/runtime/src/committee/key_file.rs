//! The validator's key file, which changes with each resharing.

use std::{fs::File, io, os::unix::fs::MetadataExt, path::PathBuf};

use pelham_config::{ConfigError, load_secret, save_versioned_secret};
use pelham_resharing::{KeyStore, KeyStoreError, StoredKeys};

/// The file is read at each use, because `pelham validator rotate-keys` changes it too.
pub(super) struct KeyFile {
    path: PathBuf,
}

impl KeyFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path }
    }

    /// Applies `update`, which returns its result and whether to make its changes durable.
    pub fn update_file<T>(
        &self,
        update: impl FnOnce(&mut StoredKeys) -> (T, bool),
    ) -> Result<T, ConfigError> {
        let _lock = self
            .lock_file()
            .map_err(|cause| ConfigError::Read { path: self.path.clone(), cause })?;
        let mut keys = load_secret(&self.path)?;
        let (result, is_changed) = update(&mut keys);
        if is_changed {
            save_versioned_secret(&self.path, keys.get_format_version(), &keys)?;
        }
        Ok(result)
    }

    /// Excludes other threads and processes. Their updates could restore an erased share.
    fn lock_file(&self) -> io::Result<File> {
        loop {
            let file = File::open(&self.path)?;
            file.lock()?;
            // The lock's previous holder may have replaced the file.
            if file.metadata()?.ino() == self.path.metadata()?.ino() {
                return Ok(file);
            }
        }
    }
}

impl KeyStore for KeyFile {
    fn read_keys(&self) -> Result<StoredKeys, KeyStoreError> {
        Ok(load_secret(&self.path)?)
    }

    fn update_keys(
        &self,
        update: Box<dyn FnOnce(&mut StoredKeys) -> bool + '_>,
    ) -> Result<(), KeyStoreError> {
        Ok(self.update_file(|keys| ((), update(keys)))?)
    }
}

#[cfg(test)]
mod tests {
    use pelham_config::save_secret;
    use pelham_resharing::IdentityKeys;
    use pelham_types::ValidatorIndex;

    use super::*;

    #[test]
    fn concurrent_writers_lose_no_update() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("validator.key");
        save_secret(
            &path,
            &StoredKeys::new(ValidatorIndex(0), IdentityKeys::generate(&mut rand::rng())),
        )
        .unwrap();
        let increment_epoch = |keys: &mut StoredKeys| {
            keys.epoch_number += 1;
            ((), true)
        };
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| KeyFile::new(path.clone()).update_file(increment_epoch).unwrap());
            }
        });
        assert_eq!(KeyFile::new(path).read_keys().unwrap().epoch_number, 8);
    }
}
