//! Answers reads from certified heights.
//!
//! A read waits for its height, then for one of its member's slots, then for its share of a
//! [budget](crate::read_budget). It holds the slot until the response is written, which bounds the
//! memory of a client that does not read.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use pelham_sync::{PayloadLocation, Permit};
use pelham_types::{
    AccountId, EntrySelection, Height, TransferId,
    client_protocol::{
        BlockEntries, ClientRequest, Cursor, HEIGHT_WAIT, MAX_LOST_RANGES, MAX_PADDING_BYTES,
        MAX_PAGE_BLOCKS, MAX_PAGE_ENTRIES, MAX_PAGE_PAYLOAD_BYTES, MAX_PAGE_PAYLOADS,
        MAX_PRESENCE_IDS, MAX_PRESENCE_PAIRS, MAX_SELECTED_HEIGHTS, Refusal, ServerMessage,
    },
    peer_protocol::PeerRequest,
};
use tokio::time::{timeout, timeout_at};

use crate::{
    Gateway, report_store_error,
    session::{Requester, Session},
};

/// A page ends once its proofs hold this many headers beyond those of its blocks.
const MAX_PAGE_CHAIN_HEADERS: usize = 2048;
/// A page of one account ends after this time, which reads from the archive can take.
const MAX_ACCOUNT_PAGE_TIME: Duration = Duration::from_millis(200);
/// The longest wait for the certificate of a signed header.
const SIGNED_HEIGHT_WAIT: Duration = Duration::from_secs(1);

impl Gateway {
    pub(crate) async fn handle_read(
        self: &Arc<Self>,
        requester: Requester,
        request: ClientRequest,
    ) {
        self.metrics.lock().read_count += 1;
        let quota = &requester.session.quota;
        let required_height = get_required_height(&request);
        if self.sink.is_ready() && required_height > self.store.get_certified_height() {
            let mut heights = self.certified_height.clone();
            // `execute_read` refuses the request if the height is still missing.
            drop(timeout(HEIGHT_WAIT, heights.wait_for(|&height| height >= required_height)).await);
        }
        if matches!(request, ClientRequest::SignedHeader) && self.sink.is_ready() {
            self.wait_for_signed_height().await;
        }
        let slot = Arc::clone(&quota.active_reads).acquire_owned().await;
        let response = self.run_read(&requester, request).await;
        requester.send_with_permit(&response.unwrap_or_else(ServerMessage::Refused), slot.ok());
    }

    /// All requests for one height share a deadline, so a halted ledger delays only the first.
    async fn wait_for_signed_height(&self) {
        let signed_height = self.store.get_prepared_height();
        let deadline = {
            let (height, deadline) = &mut *self.signed_height_wait.lock();
            if *height < signed_height {
                (*height, *deadline) =
                    (signed_height, tokio::time::Instant::now() + SIGNED_HEIGHT_WAIT);
            }
            *deadline
        };
        let mut heights = self.certified_height.clone();
        drop(timeout_at(deadline, heights.wait_for(|&height| height >= signed_height)).await);
    }

    async fn run_read(
        self: &Arc<Self>,
        requester: &Requester,
        request: ClientRequest,
    ) -> Result<ServerMessage, Refusal> {
        let Session { member, quota_id, .. } = *requester.session;
        let announced = match &request {
            ClientRequest::AnnouncedPayloads { sequence, indexes } => {
                self.pusher.take_announced(requester, *sequence, indexes)
            }
            _ => None,
        };
        let (is_announced, height) = (announced.is_some(), self.store.get_certified_height());
        let reader = match request {
            ClientRequest::AccountEntries { partition, .. } => (quota_id, partition),
            _ => (quota_id, self.pusher.get_partition(requester)),
        };
        let mut permit =
            self.read_budgets.admit_read(reader, &request, is_announced, height).await?;
        self.state.check_ready()?;
        let gateway = Arc::clone(self);
        let locations = match request {
            ClientRequest::SubscribeAnnouncements => {
                self.pusher.renew_lease(requester).ok_or(Refusal::NotReady)?;
                return Ok(ServerMessage::Announcement { sequence: 0, instructions: Vec::new() });
            }
            ClientRequest::AnnouncedPayloads { .. } => {
                let locations = announced.ok_or(Refusal::PayloadUnavailable)?;
                permit.charge_bytes(count_payload_bytes(&locations));
                drop(permit);
                locations
            }
            ClientRequest::Payloads { cursors } => {
                permit
                    .run_job(move |permit| gateway.locate_payloads(member, &cursors, permit))
                    .await?
            }
            request => {
                let job = permit.run_job(move |permit| {
                    let response = gateway.execute_read(member, request)?;
                    if let Some(end) = response.get_page_end() {
                        gateway.read_budgets.record_page(reader, end);
                    }
                    permit.charge_bytes(borsh::object_length(&response).unwrap_or(0));
                    Ok(response)
                });
                return job.await;
            }
        };
        let sync = self.sync.as_ref().ok_or(Refusal::PayloadUnavailable)?;
        let payloads = sync.read_payloads(&locations).await;
        payloads.map(ServerMessage::Payloads).map_err(|_| Refusal::PayloadUnavailable)
    }

    /// Blocks.
    fn execute_read(
        &self,
        member: AccountId,
        request: ClientRequest,
    ) -> Result<ServerMessage, Refusal> {
        let certified_height = self.store.get_certified_height();
        if certified_height < get_required_height(&request) {
            return Err(Refusal::HeightNotReached { certified_height });
        }
        Ok(match request {
            ClientRequest::Lookup { debtor, id, .. } => {
                let receipt = self.store.get_receipt(debtor, id).map_err(report_store_error)?;
                ServerMessage::Lookup { receipt: receipt.map(Box::new), certified_height }
            }
            ClientRequest::Presence { keys, .. } if keys.len() > MAX_PRESENCE_IDS => {
                return Err(Refusal::Invalid(format!("more than {MAX_PRESENCE_IDS} ids")));
            }
            ClientRequest::Presence { keys, .. } => {
                let has_entry = self.find_sequences(&keys)?.iter().map(Option::is_some).collect();
                ServerMessage::Presence { has_entry, certified_height }
            }
            ClientRequest::MemberPresence { ids, member_count, .. } => {
                let width = usize::from(member_count);
                if ids.is_empty() || ids.len() * width > MAX_PRESENCE_PAIRS {
                    let limit = format!("ids times member_count must be 1 to {MAX_PRESENCE_PAIRS}");
                    return Err(Refusal::Invalid(limit));
                }
                let mut has_entry = vec![false; ids.len() * width];
                for debtor in (0..member_count).map(AccountId) {
                    let sequences =
                        self.store.find_sequences(debtor, &ids).map_err(report_store_error)?;
                    for (row, sequence) in has_entry.chunks_mut(width).zip(sequences) {
                        row[usize::from(debtor)] = sequence.is_some();
                    }
                }
                ServerMessage::Presence { has_entry, certified_height }
            }
            ClientRequest::Balances { height, .. } => {
                let balances = self.state.require_certified(self.store.get_balances(height))?;
                ServerMessage::Balances(Box::new(balances))
            }
            ClientRequest::Account { account, .. } => {
                if self.store.get_configuration().get_account(account).is_none() {
                    return Err(Refusal::Invalid(format!("account {account} does not exist")));
                }
                let certified = self.state.require_certified(self.store.get_account(account))?;
                ServerMessage::Account(Box::new(certified))
            }
            ClientRequest::Configuration { ref known_parts, .. } => {
                let certified = self.store.get_certified_configuration();
                ServerMessage::Configuration(
                    self.state.require_certified(certified)?.build_delta(known_parts).into(),
                )
            }
            ClientRequest::Header { height, .. } => {
                let proof = self.store.get_header_proof(height.unwrap_or(certified_height));
                ServerMessage::Header(Box::new(self.state.require_certified(proof)?))
            }
            ClientRequest::Entries { from, block_count, .. } => {
                let block_count = usize::from(block_count).clamp(1, MAX_PAGE_BLOCKS) as Height;
                let last_height = certified_height.min(from.height + block_count - 1);
                ServerMessage::Entries(self.read_page(from, last_height)?)
            }
            ClientRequest::AccountEntries { from, partition, include_outgoing, .. } => {
                let selection = EntrySelection { account: member, partition, include_outgoing };
                self.read_account_page(selection, from)?
            }
            ClientRequest::EntriesByKey { keys, .. } => {
                ServerMessage::EntriesAt(self.read_entries_by_key(&keys)?)
            }
            ClientRequest::EntriesAt { cursors } => {
                ServerMessage::EntriesAt(self.read_entries_at(&cursors)?)
            }
            ClientRequest::LostHeights => {
                let unrecoverable = self.sync.as_ref().map(|sync| sync.get_unrecoverable_heights());
                let mut ranges =
                    self.store.list_unrestored_heights(&unrecoverable.unwrap_or_default());
                ServerMessage::LostHeights(
                    ranges.split_off(ranges.len().saturating_sub(MAX_LOST_RANGES)),
                )
            }
            ClientRequest::SignedHeader => {
                // Other validators may have certified the handover, which an older header would hide.
                let min_height = self.store.get_boundary_height();
                self.execute_read(member, ClientRequest::Header { height: None, min_height })?
            }
            ClientRequest::Padding { size_bytes } => {
                ServerMessage::Padding(vec![0; size_bytes.min(MAX_PADDING_BYTES) as usize].into())
            }
            ClientRequest::Clock => {
                let time_ms = match *self.validator_time.lock() {
                    Some((time_ms, at)) => time_ms.saturating_add(at.elapsed().as_millis() as u64),
                    None => UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64),
                };
                ServerMessage::Clock { time_ms }
            }
            ClientRequest::Ledger(request) if is_open_to_members(&request) => {
                ServerMessage::Ledger(self.store.handle_peer_request(&request).into())
            }
            _ => return Err(Refusal::Invalid("the request is not a read".into())),
        })
    }

    /// Returns the entries of `selection` from `from` on, or else whole blocks. Blocks.
    fn read_account_page(
        &self,
        selection: EntrySelection,
        from: Cursor,
    ) -> Result<ServerMessage, Refusal> {
        if from.position > 0 {
            return Ok(ServerMessage::Entries(self.read_page(from, from.height)?));
        }
        let deadline = Instant::now() + MAX_ACCOUNT_PAGE_TIME;
        let page =
            self.store.read_account_page(selection, from.height, || Instant::now() > deadline);
        let last_height =
            self.store.get_certified_height().min(from.height + MAX_PAGE_BLOCKS as Height - 1);
        Ok(match page.map_err(report_store_error)? {
            Some(page) => ServerMessage::AccountEntries(Box::new(page)),
            None => ServerMessage::Entries(self.read_page(from, last_height)?),
        })
    }

    /// Returns the sequence number of the certified entry of each of `keys`. Blocks.
    fn find_sequences(
        &self,
        keys: &[(AccountId, TransferId)],
    ) -> Result<Vec<Option<u64>>, Refusal> {
        let mut sequences = Vec::with_capacity(keys.len());
        for group in keys.chunk_by(|first, second| first.0 == second.0) {
            let ids = Vec::from_iter(group.iter().map(|(_, id)| *id));
            sequences
                .extend(self.store.find_sequences(group[0].0, &ids).map_err(report_store_error)?);
        }
        Ok(sequences)
    }

    /// Returns the oldest entries of `keys`, by block. The look-up of one id reports why a block is unreadable. Blocks.
    fn read_entries_by_key(
        &self,
        keys: &[(AccountId, TransferId)],
    ) -> Result<Vec<BlockEntries>, Refusal> {
        let sequences = BTreeSet::from_iter(self.find_sequences(keys)?.into_iter().flatten());
        let (mut sequences, mut blocks) = (Vec::from_iter(sequences), Vec::new());
        while !sequences.is_empty()
            && blocks.len() < MAX_SELECTED_HEIGHTS
            && let Ok((entries, entry_count)) = self.store.prove_leading_entries(&sequences)
        {
            sequences.drain(..entry_count);
            blocks.push(entries);
        }
        Ok(blocks)
    }

    /// Returns the entries at `cursors`, by block. Blocks.
    fn read_entries_at(&self, cursors: &[Cursor]) -> Result<Vec<BlockEntries>, Refusal> {
        let groups = cursors.chunk_by(|first, second| first.height == second.height);
        if !cursors.is_sorted_by(|x, y| x < y) || groups.clone().count() > MAX_SELECTED_HEIGHTS {
            let reason = format!("cursors must ascend, within {MAX_SELECTED_HEIGHTS} blocks");
            return Err(Refusal::Invalid(reason));
        }
        let prove_group = |group: &[Cursor]| {
            let (height, positions) = (group[0].height, group.iter().map(|x| x.position));
            let entries = self.store.prove_entries(height, &Vec::from_iter(positions));
            let reason = || format!("a cursor at height {height} has no entry");
            entries.map_err(report_store_error)?.ok_or_else(|| Refusal::Invalid(reason()))
        };
        groups.map(prove_group).collect()
    }

    /// Returns the entries from `from` to the end of `last_height`, within the page limits. Blocks.
    fn read_page(&self, from: Cursor, last_height: Height) -> Result<Vec<BlockEntries>, Refusal> {
        let mut blocks = Vec::new();
        let (mut free_entry_count, mut chain_header_count) = (MAX_PAGE_ENTRIES as u32, 0);
        for height in from.height..=last_height {
            let proof = self.state.require_certified(self.store.get_header_proof(height))?;
            let start = if height == from.height { from.position } else { 0 };
            let end = proof.header.entry_count.min(start.saturating_add(free_entry_count));
            let mut ranges = Vec::new();
            if start < end {
                let block = self.state.require_certified(self.store.get_block(height))?;
                ranges.push(block.prove_range(start..end));
                free_entry_count -= end - start;
            } else if proof.header.entry_count == 0 && from.height == last_height {
                // The store reports a damaged record, on which the response does not depend.
                _ = self.store.get_block(height);
            }
            chain_header_count += proof.later_headers.len();
            blocks.push(BlockEntries { proof, ranges });
            if free_entry_count == 0 || chain_header_count >= MAX_PAGE_CHAIN_HEADERS {
                break;
            }
        }
        Ok(blocks)
    }

    /// Checks the limits of a request for payloads and that they are `member`'s, and charges their
    /// bytes to `permit`. Blocks.
    fn locate_payloads(
        &self,
        member: AccountId,
        cursors: &[Cursor],
        permit: &mut Permit,
    ) -> Result<Vec<PayloadLocation>, Refusal> {
        let refuse_size = || {
            Refusal::Invalid(format!(
                "a request may name {MAX_PAGE_PAYLOADS} payloads of {MAX_PAGE_PAYLOAD_BYTES} bytes \
                 in total"
            ))
        };
        if cursors.len() > MAX_PAGE_PAYLOADS {
            return Err(refuse_size());
        }
        let mut locations = Vec::with_capacity(cursors.len());
        let configuration = self.store.get_configuration();
        for group in cursors.chunk_by(|first, second| first.height == second.height) {
            let positions = Vec::from_iter(group.iter().map(|cursor| cursor.position));
            let entries = self.store.locate_entries(group[0].height, &positions);
            for (Cursor { height, position }, located) in
                group.iter().zip(self.state.require_certified(entries)?)
            {
                let located = located
                    .filter(|(entry, ..)| configuration.may_read_payload(member, entry))
                    .ok_or_else(|| {
                        Refusal::Invalid(format!(
                            "member {member} has no transfer at height {height}, position {position}"
                        ))
                    })?;
                locations.push(located.into());
            }
        }
        let total_bytes = count_payload_bytes(&locations);
        if total_bytes > MAX_PAGE_PAYLOAD_BYTES {
            return Err(refuse_size());
        }
        permit.charge_bytes(total_bytes);
        Ok(locations)
    }
}

/// Returns whether the answer to `request` holds only certified data, and no part of a payload.
fn is_open_to_members(request: &PeerRequest) -> bool {
    matches!(
        request,
        PeerRequest::SnapshotHead
            | PeerRequest::SnapshotParts(_)
            | PeerRequest::IdLinks(_)
            | PeerRequest::Headers(_)
            | PeerRequest::Bodies { .. }
    )
}

fn count_payload_bytes(locations: &[PayloadLocation]) -> usize {
    locations.iter().map(|location| location.instruction.payload_length as usize).sum()
}

/// Returns the height that must be certified before `request` can be answered.
fn get_required_height(request: &ClientRequest) -> Height {
    match request {
        ClientRequest::Lookup { min_height, .. }
        | ClientRequest::Presence { min_height, .. }
        | ClientRequest::EntriesByKey { min_height, .. }
        | ClientRequest::MemberPresence { min_height, .. }
        | ClientRequest::Account { min_height, .. }
        | ClientRequest::Configuration { min_height, .. } => *min_height,
        ClientRequest::Balances { height, min_height }
        | ClientRequest::Header { height, min_height } => height.unwrap_or(1).max(*min_height),
        ClientRequest::Entries { from, min_height, .. }
        | ClientRequest::AccountEntries { from, min_height, .. } => from.height.max(*min_height),
        ClientRequest::Payloads { cursors } | ClientRequest::EntriesAt { cursors } => {
            cursors.iter().map(|cursor| cursor.height).max().unwrap_or(0)
        }
        ClientRequest::Ledger(request) => match &**request {
            PeerRequest::Headers(heights) | PeerRequest::Bodies { heights, .. } => {
                heights.end.saturating_sub(1)
            }
            _ => 0,
        },
        _ => 0,
    }
}
