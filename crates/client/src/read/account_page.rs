//! A page of only the member's entries, verified to omit none.
//!
//! The certified state of each height counts the member's entries so far. A page is accepted only
//! if it proves as many distinct entries of the member as the counts at its two ends differ by.

use futures_util::future::try_join_all;
use pelham_types::{
    AccountId, Entry, Height, Role,
    client_protocol::{
        AccountPage, BlockEntries, ClientRequest, Cursor, MAX_PAGE_BLOCKS, ServerMessage,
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
    pub include_outgoing: bool,
    pub include_records: bool,
}

impl AccountPageQuery {
    pub fn get_request(&self) -> ClientRequest {
        ClientRequest::AccountEntries { from: self.from, min_height: self.min_height }
    }

    pub async fn verify_response(
        &self,
        reader: &Reader,
        response: ServerMessage,
    ) -> Result<Page, InvalidResponse> {
        let is_selected = |entry: &Entry| self.is_selected(reader.endpoint.member, entry);
        let mut configuration_digest = None;
        let mut page = match response {
            ServerMessage::AccountEntries(page) => {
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
        let (mut entries, mut next, mut own_count) = (Vec::new(), self.from, 0);
        for BlockEntries { proof, ranges } in blocks {
            for range in ranges {
                let first = Cursor { height: proof.header.height, position: range.first_position };
                if first < next || first.height > end.proof.header.height {
                    return Err(InvalidResponse::Mismatch);
                }
                let entry_count = range.entries.len() as u32;
                own_count +=
                    range.entries.iter().filter(|entry| entry.has_party(member)).count() as u64;
                entries.extend(
                    ProvedRange::new(&proof, range)?
                        .select_entries(|x| self.is_selected(member, x)),
                );
                next = Cursor { position: first.position + entry_count, ..first };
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
        Ok(Page { entries, proof: end.proof, next, is_full, entry_count: own_count })
    }
}
