//! Reads every certified payload back after most holders of its chunks have been lost.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pelham_client::{CertifiedEntry, PayloadResult, ReadOptions};
use pelham_types::{AccountId, Height, ValidatorIndex};

use super::{
    Checker, Findings, is_junk,
    reader::{CONCURRENT_READ_COUNT, pick_validator, read_block},
};

/// The most payloads in one read.
const PAGE_LENGTH: usize = 128;
const CONCURRENT_PAGE_COUNT: usize = 16;

/// The certified entries that have payloads, by debtor.
pub struct PayloadEntries(BTreeMap<AccountId, Vec<CertifiedEntry>>);

impl Checker<'_> {
    /// Reads the clients' entries up to `last_height` from `validators`.
    pub async fn list_payload_entries(
        &self,
        validators: &[ValidatorIndex],
        last_height: Height,
    ) -> Result<PayloadEntries> {
        let read_entries = |height: Height| {
            read_block(self.reader.clone(), height, pick_validator(validators, height as usize))
        };
        let mut blocks =
            stream::iter(1..=last_height).map(read_entries).buffered(CONCURRENT_READ_COUNT);
        let mut entries = BTreeMap::<_, Vec<_>>::new();
        while let Some(block) = blocks.try_next().await? {
            for certified in block.entries {
                let (debtor, instruction) =
                    (certified.get_entry().debtor, certified.get_entry().instruction);
                if instruction.payload_length > 0
                    && !is_junk(debtor, instruction.amount, self.deployment.honest.len())
                {
                    entries.entry(debtor).or_default().push(certified);
                }
            }
        }
        Ok(PayloadEntries(entries))
    }

    /// Reads the payload of each of `entries` from `validators` in turn, until a read fails. The
    /// client compares each payload with the hash in its certified entry.
    pub async fn check_payloads(
        &self,
        entries: &PayloadEntries,
        validators: &[ValidatorIndex],
        findings: &mut Findings,
    ) {
        let pages = entries.0.values().flat_map(|entries| entries.chunks(PAGE_LENGTH));
        let reads = pages.zip(validators.iter().cycle()).map(|(page, x)| self.read_page(page, *x));
        let mut results = stream::iter(reads).buffer_unordered(CONCURRENT_PAGE_COUNT);
        while let Some(result) = results.next().await {
            match result {
                Ok(count) => findings.add_count("recovered_payload_count", count),
                Err(error) => return findings.violations.add_message(format!("{error:#}")),
            }
        }
    }

    /// Returns the number of payloads read. All entries of `page` have one debtor.
    async fn read_page(&self, page: &[CertifiedEntry], validator: ValidatorIndex) -> Result<usize> {
        let (debtor, cursor) = (page[0].get_entry().debtor, page[0].get_cursor());
        let options = ReadOptions { validator: Some(validator), min_height: 0 };
        let payloads = self.clients.get_client(debtor).get_payloads(page, options).await;
        let payloads = payloads.with_context(|| {
            format!("the certified payloads of member {debtor} from {cursor:?} cannot be read")
        })?;
        ensure!(
            !payloads.contains(&PayloadResult::BadEncoding),
            "a certified payload of member {debtor} from {cursor:?} is reported as badly encoded"
        );
        Ok(payloads.len())
    }
}
