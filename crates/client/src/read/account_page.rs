//! A page of only the member's entries, verified to omit none.
//!
//! The certified state of each height counts the member's entries so far. A page is accepted only
//! if it proves as many distinct entries of the member as the counts at its two ends differ by. In a block
//! whose state counts them by bucket, those counts stand for the entries that the stream has not selected.

use futures_util::future::try_join_all;
use pelham_types::{
    AccountId, Entry, EntrySelection, Height, Partition, Role,
    client_protocol::{
        AccountBlock, AccountPage, ClientRequest, Cursor, MAX_PAGE_BLOCKS, ServerMessage,
    },
};

use super::{Reader, fetch::InvalidResponse, page::Page};
use crate::{endpoint::get_unix_time_ms, proof::ProvedRange};

/// A page with this many of the member's entries may have reached the validator's size limit.
const FULL_PAGE_ENTRIES: u64 = 1024;
/// A stream whose page ends less than this before the client's time is current, however large the
/// page is. That affects only its choice of validators.
const MAX_CURRENT_AGE_MS: u64 = 5000;

/// The validator answers with whole blocks where it cannot prove a count.
#[derive(Clone, Copy)]
pub(super) struct AccountPageQuery {
    pub from: Cursor,
    pub min_height: Height,
    /// The page may also have entries of other partitions.
    pub partition: Partition,
    pub include_outgoing: bool,
    pub include_records: bool,
    /// Asks for whole blocks, and accepts nothing else.
    pub include_all_members: bool,
}

impl AccountPageQuery {
    pub fn get_request(&self) -> ClientRequest {
        let Self { from, min_height, partition, include_outgoing, .. } = *self;
        match self.include_all_members {
            true => {
                ClientRequest::Entries { from, block_count: MAX_PAGE_BLOCKS as u16, min_height }
            }
            false => {
                ClientRequest::AccountEntries { from, min_height, partition, include_outgoing }
            }
        }
    }

    pub async fn verify_response(
        &self,
        reader: &Reader,
        response: ServerMessage,
    ) -> Result<Page, InvalidResponse> {
        let is_selected = |entry: &Entry| self.is_selected(reader.endpoint.member, entry);
        let mut configuration_digest = None;
        let mut page = match response {
            ServerMessage::AccountEntries(page) if !self.include_all_members => {
                configuration_digest = Some(page.end.state.state.configuration_digest);
                self.verify_headers(reader, &page).await?;
                self.collect_entries(reader, *page)?
            }
            response => Page::from_whole_blocks(reader, self.from, response, is_selected).await?,
        };
        reader.follow_configuration(page.proof.header.height, configuration_digest);
        page.is_full &= page.proof.header.time_ms + MAX_CURRENT_AGE_MS < get_unix_time_ms();
        Ok(page)
    }

    fn is_selected(&self, member: AccountId, entry: &Entry) -> bool {
        // The operator is the creditor of every key and marker, also of its own.
        let is_record = matches!(entry.get_role(), Role::Key | Role::Marker);
        let is_incoming = entry.instruction.creditor == member && !is_record;
        let is_transfer = !is_record && entry.get_role() != Role::Operation;
        if self.include_all_members {
            return self.include_records || is_transfer;
        }
        let is_outgoing = entry.debtor == member && (self.include_records || is_transfer);
        is_incoming || (self.include_outgoing && is_outgoing)
    }

    async fn verify_headers(
        &self,
        reader: &Reader,
        page: &AccountPage,
    ) -> Result<(), InvalidResponse> {
        let start_height = page.start.as_ref().map_or(0, |start| start.proof.header.height);
        let Cursor { height, position } = self.from;
        if (start_height.saturating_add(1), 0) != (height, position)
            || page.end.proof.header.height < height
            || page.blocks.len() > MAX_PAGE_BLOCKS
        {
            return Err(InvalidResponse::Mismatch);
        }
        let mut proofs = Vec::from_iter(page.blocks.iter().map(|block| &block.proof));
        for certified in page.start.iter().chain([&page.end]) {
            certified.state.verify(&certified.proof.header)?;
            proofs.push(&certified.proof);
        }
        let checks = Vec::from_iter(proofs.into_iter().map(|proof| reader.verify_header(proof)));
        try_join_all(checks).await?;
        Ok(())
    }

    /// Checks the entries of a page whose headers and states are verified.
    fn collect_entries(
        &self,
        reader: &Reader,
        AccountPage { start, blocks, end }: AccountPage,
    ) -> Result<Page, InvalidResponse> {
        let (member, block_count) = (reader.endpoint.member, blocks.len());
        let (mut entries, mut own_count, mut entry_count) = (Vec::new(), 0, 0);
        let mut heights = self.from.height..=end.proof.header.height;
        for block in blocks {
            let height = block.proof.header.height;
            if !heights.contains(&height) {
                return Err(InvalidResponse::Mismatch);
            }
            heights = height + 1..=*heights.end();
            own_count += self.count_own_entries(member, &block)?;
            for set in block.sets {
                entry_count += set.entries.len() as u64;
                let proved = ProvedRange::from_set(&block.proof, set)?;
                entries.extend(proved.select_entries(|x| self.is_selected(member, x)));
            }
        }
        let configuration = &reader.endpoint.network.genesis_configuration;
        let earlier_count =
            AccountPage::count_earlier_entries(start.as_ref(), configuration, member)?;
        // An entry from before the account existed is not counted, so it must not replace one that is.
        if earlier_count.map(|count| count + own_count) != end.count_entries(member)? {
            return Err(InvalidResponse::Mismatch);
        }
        let next = Cursor { height: end.proof.header.height + 1, position: 0 };
        let is_full = block_count == MAX_PAGE_BLOCKS || own_count >= FULL_PAGE_ENTRIES;
        Ok(Page { entries, proof: end.proof, next, is_full, entry_count })
    }

    /// Returns the number of `account`'s entries that `block` accounts for. If that is all of them, it has
    /// every selected one. The caller verifies the header and the Merkle proofs of the entries.
    fn count_own_entries(
        &self,
        account: AccountId,
        AccountBlock { proof, sets, buckets }: &AccountBlock,
    ) -> Result<u64, InvalidResponse> {
        let positions = sets.iter().flat_map(|set| &set.positions);
        if !positions.is_sorted_by(|first, second| first < second) {
            return Err(InvalidResponse::Mismatch);
        }
        let count_entries = |selection: EntrySelection| {
            let entries = sets.iter().flat_map(|set| &set.entries);
            entries.filter(|entry| selection.contains_entry(entry)).count() as u64
        };
        let Some(buckets) = buckets else { return Ok(count_entries(account.into())) };
        buckets.state.verify(&proof.header)?;
        let Self { partition, include_outgoing, .. } = *self;
        let selection = EntrySelection { account, partition, include_outgoing };
        let is_complete = buckets.is_committed(account)
            && buckets.counts.count_selected(selection) == count_entries(selection);
        let own_count = buckets.counts.count_selected(account.into());
        is_complete.then_some(own_count).ok_or(InvalidResponse::Mismatch)
    }
}
