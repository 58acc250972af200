//! A page of consecutive entries, verified to have no gap.
//!
//! A header commits to its height and its number of entries, and a range proof to its positions.
//! A page is accepted only if it starts at the requested cursor and each block but the last is
//! complete, so a validator can end a page early but cannot omit an entry.

use pelham_types::{
    Entry, HeaderProof, Height, ProofError,
    client_protocol::{
        BlockEntries, ClientRequest, Cursor, MAX_PAGE_BLOCKS, MAX_PAGE_ENTRIES, ServerMessage,
    },
};

use super::{CertifiedBlock, ReadOptions, Reader, check_height, fetch::InvalidResponse};
use crate::{CertifiedEntry, ReadError, proof::ProvedRange};

pub(super) struct Page {
    /// The selected entries.
    pub entries: Vec<CertifiedEntry>,
    /// The header of the last block.
    pub proof: HeaderProof,
    /// The cursor after the page.
    pub next: Cursor,
    /// Whether the page ends because of a size limit.
    pub is_full: bool,
    /// The number of entries that were downloaded, selected or not.
    pub entry_count: u64,
}

impl Reader {
    pub async fn get_block(
        &self,
        height: Height,
        ReadOptions { validator, min_height }: ReadOptions,
    ) -> Result<CertifiedBlock, ReadError> {
        check_height(height)?;
        let (mut from, mut entries) = (Cursor { height, position: 0 }, Vec::new());
        loop {
            let verify = move |response| async move {
                let page = Page::from_whole_blocks(self, from, response, |_| true).await?;
                let is_complete = page.next.position == 0 || page.is_full;
                let is_valid = is_complete && page.proof.header.height == height;
                is_valid.then_some(page).ok_or(InvalidResponse::Mismatch)
            };
            let request = ClientRequest::Entries { from, block_count: 1, min_height };
            let page = self.start_fetch(request, validator).next_answer(1, verify).await?;
            entries.extend(page.entries);
            if page.next.height > height {
                return Ok(CertifiedBlock { proof: page.proof, entries });
            }
            from = page.next;
        }
    }
}

impl Page {
    /// Verifies that `response` has all entries from `from` to its end.
    pub async fn from_whole_blocks(
        reader: &Reader,
        from: Cursor,
        response: ServerMessage,
        is_selected: impl Fn(&Entry) -> bool,
    ) -> Result<Self, InvalidResponse> {
        let ServerMessage::Entries(blocks) = response else {
            return Err(InvalidResponse::Mismatch);
        };
        let last = blocks.last().filter(|_| blocks.len() <= MAX_PAGE_BLOCKS);
        let proof = last.ok_or(InvalidResponse::Mismatch)?.proof.clone();
        verify_chain(reader, &blocks)?;
        reader.verify_header(&proof).await?;
        let entry_count: usize =
            blocks.iter().flat_map(|block| &block.ranges).map(|range| range.entries.len()).sum();
        let is_full = blocks.len() == MAX_PAGE_BLOCKS || entry_count >= MAX_PAGE_ENTRIES;
        let mut page = Page {
            entries: Vec::new(),
            proof,
            next: from,
            is_full,
            entry_count: entry_count as u64,
        };
        for BlockEntries { proof, ranges } in blocks {
            if proof.header.height != page.next.height {
                return Err(InvalidResponse::Mismatch);
            }
            let earlier_count = page.entries.len();
            for range in ranges {
                if range.first_position != page.next.position {
                    return Err(InvalidResponse::Mismatch);
                }
                let entry_count = range.entries.len() as u32;
                page.entries.extend(ProvedRange::new(&proof, range)?.select_entries(&is_selected));
                page.next.position += entry_count;
            }
            // The chain proves the header, but the receipts will carry this block's own certificate.
            if page.entries.len() > earlier_count {
                reader.verify_header(&proof).await?;
            }
            if page.next.position >= proof.header.entry_count {
                page.next = Cursor { height: page.next.height.saturating_add(1), position: 0 };
            }
        }
        (page.next > from).then_some(page).ok_or(InvalidResponse::Mismatch)
    }
}

/// Checks that each header is the parent of the next, so the last certificate covers them all.
fn verify_chain(reader: &Reader, blocks: &[BlockEntries]) -> Result<(), ProofError> {
    let network_id = &reader.endpoint.network.id;
    for pair in blocks.windows(2) {
        let (parent, child) = (&pair[0].proof.header, &pair[1].proof.header);
        if child.previous_header != parent.compute_digest(network_id) {
            return Err(ProofError::BrokenHeaderChain(child.height));
        }
    }
    Ok(())
}
