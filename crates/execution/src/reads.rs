//! Certified reads. None returns anything from above the certified height.

use std::sync::Arc;

use pelham_crypto::threshold::Certificate;
use pelham_ledger::Balances;
use pelham_storage::StorageError;
use pelham_types::{
    AccountId, CertifiedAccount, CertifiedBalances, Header, HeaderProof, Height, StateProof,
};

use crate::{
    ExecutedBlock, Store, StoreError,
    error::Result,
    history::{
        BlockSummary, CERTIFICATES_NAME, FetchedCertificates, RECORDS_NAME, create_damage_error,
        get_snapshot_interval,
    },
};

/// The most headers between a proved header and its certificate. They fit in a client message.
pub(crate) const MAX_CERTIFICATE_DISTANCE: u64 = 16_384;

impl Store {
    /// Returns the certified block at `height` if it is in memory. Never waits for the disk.
    pub fn get_cached_block(&self, height: Height) -> Option<Arc<ExecutedBlock>> {
        if !self.is_certified(height) {
            return None;
        }
        let recent_block = self.recent_blocks.lock().get(&height);
        recent_block.or_else(|| self.rebuilt_blocks.lock().get(&height))
    }

    /// Returns the block at `height`, or `None` if that is 0 or not certified.
    pub fn get_block(&self, height: Height) -> Result<Option<Arc<ExecutedBlock>>> {
        self.read_if_certified(height, || self.load_block(height))
    }

    /// Returns the header at `height` and the chain to the next header that has a certificate.
    pub fn get_header_proof(&self, height: Height) -> Result<Option<HeaderProof>> {
        self.read_if_certified(height, || {
            self.load_header_proof(self.history.read_summary(height)?.header)
        })
    }

    /// Returns the balances after `height`, or after the certified height.
    pub fn get_balances(&self, height: Option<Height>) -> Result<Option<CertifiedBalances>> {
        let height = height.unwrap_or_else(|| self.get_certified_height());
        self.read_if_certified(height, || {
            let cached = self.get_cached_block(height);
            let (balances, state_proof) =
                match cached.as_ref().and_then(|block| block.accounts.as_ref()) {
                    Some(accounts) => (accounts.balances.clone(), accounts.state_proof.clone()),
                    None => self.replay_balances(height)?,
                };
            let state_digest = state_proof.map(|proof| proof.state.compute_digest());
            let balances = balances.iter_members().map(<[i64]>::to_vec).collect();
            let proof = self.load_header_proof(self.history.read_summary(height)?.header)?;
            Ok(CertifiedBalances { balances, state_digest, proof })
        })
    }

    /// Returns `account` after the certified height. Returns `None` if it does not exist there, if
    /// that height precedes rule version 4, or its state is no longer in memory.
    pub fn get_account(&self, account: AccountId) -> Result<Option<CertifiedAccount>> {
        let height = self.get_certified_height();
        if let Some(block) = self.get_cached_block(height)
            && let Some(accounts) = &block.accounts
        {
            let proof = self.detect_damage(|| self.load_header_proof(block.header))?;
            return Ok(accounts.prove_account(account, proof));
        }
        let head = self.snapshot_source.lock().head.clone();
        let Some(head) = head.filter(|head| head.get_height() == height) else { return Ok(None) };
        let accounts = head.ledger.get_accounts(self.get_state_proof(height)?);
        Ok(self.get_header_proof(height)?.and_then(|proof| accounts.prove_account(account, proof)))
    }

    /// Returns the state after `height`, or `None` if that is not certified or has header version 1.
    pub fn get_state_proof(&self, height: Height) -> Result<Option<StateProof>> {
        let read_proof =
            || Ok(self.history.read_state_proof(&self.history.read_summary(height)?)?);
        Ok(self.read_if_certified(height, read_proof)?.flatten())
    }

    /// Returns the first certified height at or above `from` that has an entry.
    pub fn find_nonempty_height(&self, from: Height) -> Result<Option<Height>> {
        let from = from.max(1);
        let height = self.read_if_certified(from, || {
            let summary = self.history.read_summary(from)?;
            if summary.header.entry_count > 0 {
                return Ok(Some(from));
            }
            self.find_first_height(from, |x| x.totals.entry_count > summary.totals.entry_count)
        });
        Ok(height?.flatten())
    }

    pub(crate) fn is_certified(&self, height: Height) -> bool {
        (1..=self.get_certified_height()).contains(&height)
    }

    /// Returns the first stored certificate at or above the certified `height`.
    pub(crate) fn find_certificate(&self, height: Height) -> Result<(Height, Certificate)> {
        let (certified_height, distance) = (self.get_certified_height(), MAX_CERTIFICATE_DISTANCE);
        let mut fetched = None;
        for candidate in height..=certified_height.min(height + distance) {
            match self.history.read_intact_certificate(candidate) {
                Ok(Some(certificate)) => return Ok((candidate, certificate)),
                Ok(None) if candidate == height => self.history.report_erased_certificate(height),
                Ok(None) => {}
                Err(StorageError::Damaged { .. }) => {}
                Err(error) => return Err(error.into()),
            }
            if candidate == height
                || candidate == FetchedCertificates::get_interval(candidate).start
            {
                fetched = self.history.fetched_certificates.read_certificate(candidate);
            }
            if let Some(found) = fetched.filter(|(height, _)| *height == candidate) {
                return Ok(found);
            }
        }
        Err(match certified_height > height + distance {
            true => StoreError::CertificateTooDistant { height, distance },
            false => create_damage_error(CERTIFICATES_NAME, certified_height).into(),
        })
    }

    pub(crate) fn read_if_certified<T>(
        &self,
        height: Height,
        read: impl FnOnce() -> Result<T>,
    ) -> Result<Option<T>> {
        self.is_certified(height).then(|| self.detect_damage(read)).transpose()
    }

    fn find_first_height(
        &self,
        from: Height,
        is_reached: impl Fn(&BlockSummary) -> bool,
    ) -> Result<Option<Height>> {
        let heights = from..self.get_certified_height() + 1;
        Ok(self.history.find_first_summary(heights, is_reached)?.map(|x| x.header.height))
    }

    pub(crate) fn load_header_proof(&self, header: Header) -> Result<HeaderProof> {
        let height = header.height;
        let (last_height, certificate) = self.find_certificate(height)?;
        let read_header = |height| Ok(self.history.read_summary(height)?.header);
        let later_headers: Result<Vec<Header>> =
            (height + 1..=last_height).map(read_header).collect();
        Ok(HeaderProof { header, later_headers: later_headers?, certificate })
    }

    pub(crate) fn load_block(&self, height: Height) -> Result<Arc<ExecutedBlock>> {
        if let Some(block) = self.get_cached_block(height) {
            return Ok(block);
        }
        let summary = self.history.read_summary(height)?;
        let record = self.history.read_record(&summary)?;
        let batches = self.load_batches(&summary, &record.list_executed_batches())?;
        let block = ExecutedBlock::rebuild(summary.header, &batches, &record);
        let block = Arc::new(block.ok_or_else(|| create_damage_error(RECORDS_NAME, height))?);
        // The cached block replaces the entry table in later reads, which then miss its damage.
        // And this read is the remedy for any damage that an audit finds at a height.
        if let Some(last_position) = summary.header.entry_count.checked_sub(1) {
            _ = self.history.read_entry_groups(&summary, 0..=last_position);
        }
        _ = self.history.read_stored_ledger(&summary, &record);
        self.rebuilt_blocks.lock().insert(height, block.clone(), block.count_bytes());
        Ok(block)
    }

    /// Applies the postings between the last snapshot and `height`. Also returns the state.
    fn replay_balances(&self, height: Height) -> Result<(Balances, Option<StateProof>)> {
        let summary @ BlockSummary { header, totals, .. } = self.history.read_summary(height)?;
        if summary.record_length == 0 {
            // It is the summary of a snapshot, whose totals locate no balances.
            return Err(StorageError::NotBackfilled.into());
        }
        let create_error = || create_damage_error(RECORDS_NAME, height);
        let mut balances = match totals.snapshot_height {
            0 => Balances::new(&self.network.genesis_configuration),
            snapshot_height => {
                let summary = self.history.read_summary(snapshot_height)?;
                match self.history.read_record(&summary)?.balances {
                    // A copy of that height may refer to an earlier snapshot.
                    None if snapshot_height < height => self.replay_balances(snapshot_height)?.0,
                    balances => balances.ok_or_else(create_error)?,
                }
            }
        };
        let base_height =
            totals.snapshot_height.max(height - height % get_snapshot_interval(&balances));
        for replayed_height in base_height + 1..=height {
            if self.history.read_summary(replayed_height)?.header.entry_count > 0 {
                let block = self.load_block(replayed_height)?;
                block.entries.iter().for_each(|entry| balances.apply_entry(entry));
            }
        }
        let proof = self.history.read_state_proof(&summary)?;
        if balances.commit_root(proof.as_ref().map(|proof| &proof.state)) != header.balances_root {
            return Err(create_error().into());
        }
        Ok((balances, proof))
    }
}
