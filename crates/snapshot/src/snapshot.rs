//! Downloads a snapshot into an empty store.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use pelham_execution::{SnapshotHead, SnapshotInstaller, StoreConfig, StoreError};
use pelham_ledger::{IdChain, LedgerBuilder};
use pelham_storage::FileSystem;
use pelham_types::{
    MemberSet,
    peer_protocol::{MAX_REQUEST_ITEMS, PeerRequest, PeerResponse},
};

use crate::{
    Download, DownloadSetup, DownloadStatus, OutgoingRequest, ResponseProgress,
    head::{Candidate, HeadSelection},
    id_links::IdLinks,
    requests::{Requests, Verdict},
};

/// The number of peers that are asked for their snapshot at a time.
const CONCURRENT_HEAD_REQUESTS: usize = 16;
/// A peer's deadline is at most this far away, plus the timeouts of the parts of one response.
const PARTS_TIMEOUT_US: u64 = 10_000_000;
const PARTS_PER_RESPONSE: u64 = 20;
/// Each new part postpones the deadline by the *part timeout*. That starts at the time of a full part
/// at 4.5 Mbit/s, and doubles with each missed deadline, because the own link may be the slow one.
const MIN_PART_TIMEOUT_US: u64 = 100_000;
const MAX_PART_TIMEOUT_US: u64 = 16 * MIN_PART_TIMEOUT_US;

#[derive(Clone, PartialEq)]
enum Subject {
    Head(usize),
    /// With the value of `abandoned_count` at the request.
    Parts(u64),
    Links(Range<u64>),
}

/// Fetches the candidate's missing parts until `deadline_us`.
struct Assembly {
    candidate: Candidate,
    deadline_us: u64,
    /// Whether the peer has answered without a new part.
    is_refused: bool,
}

enum Stage {
    Selecting(Box<HeadSelection>),
    Assembling(Box<Assembly>),
    Loading(Box<SnapshotHead>, IdLinks),
    Finished,
}

/// Finishes without a change to the store if the peers have no snapshot, as in a new network.
pub struct SnapshotDownload {
    setup: DownloadSetup,
    piece_link_count: u64,
    requests: Requests<Subject>,
    stage: Stage,
    /// The peers that have not delivered the parts of their snapshots in time.
    ignored_peers: MemberSet,
    abandoned_count: u64,
    /// The last abandoned snapshot, whose parts the next one reuses.
    abandoned_ledger: Option<LedgerBuilder>,
    part_timeout_us: u64,
    installer: Option<SnapshotInstaller>,
    stored_count: u64,
    total_count: Option<u64>,
}

impl SnapshotDownload {
    /// Discards the store in `file_system`, which must not be open.
    pub fn start(
        setup: DownloadSetup,
        file_system: Arc<dyn FileSystem>,
        config: StoreConfig,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            piece_link_count: config.snapshot_piece_link_count,
            requests: Requests::new(&setup),
            setup,
            stage: Stage::Selecting(Box::default()),
            ignored_peers: MemberSet::default(),
            abandoned_count: 0,
            abandoned_ledger: None,
            part_timeout_us: MIN_PART_TIMEOUT_US,
            installer: Some(SnapshotInstaller::create(file_system, config)?),
            stored_count: 0,
            total_count: None,
        })
    }

    /// Goes on to the next stage if the current one has ended.
    fn advance_stage(&mut self, now_us: u64) {
        if let Stage::Selecting(selection) = &mut self.stage
            && selection.is_decided(&self.setup, now_us)
        {
            self.stage = match selection.highest.take() {
                Some(mut candidate) => {
                    if let Some(abandoned) = self.abandoned_ledger.take() {
                        candidate.ledger.copy_parts(&abandoned);
                    }
                    let deadline_us = compute_max_deadline_us(now_us, self.part_timeout_us);
                    Stage::Assembling(Assembly { candidate, deadline_us, is_refused: false }.into())
                }
                None if self.ignored_peers.is_empty() => {
                    tracing::info!(
                        "no peer offers a snapshot; the ledger is executed from height 1"
                    );
                    Stage::Finished
                }
                None => {
                    self.ignored_peers = MemberSet::default();
                    Stage::Selecting(Box::default())
                }
            };
        }
        let Stage::Assembling(assembly) = &self.stage else { return };
        let Assembly { candidate, deadline_us, is_refused } = &**assembly;
        let missing_part_count = candidate.ledger.iter_missing_parts().count();
        if missing_part_count == 0 {
            let ledger = candidate.ledger.clone().build_ledger().expect("no part is missing");
            self.start_loading(SnapshotHead { certified: candidate.certified, ledger });
        } else if *is_refused || now_us >= *deadline_us {
            tracing::info!(
                peer = candidate.peer.0,
                missing_part_count,
                "a peer has not sent its snapshot in time; choosing again with the verified parts"
            );
            if !is_refused {
                self.part_timeout_us = MAX_PART_TIMEOUT_US.min(2 * self.part_timeout_us);
            }
            self.ignored_peers.insert(candidate.peer);
            self.abandoned_count += 1;
            self.abandoned_ledger = Some(candidate.ledger.clone());
            self.stage = Stage::Selecting(HeadSelection::new(self.ignored_peers).into());
        }
    }

    /// Adds a response to a request for the current candidate's parts.
    fn add_parts(&mut self, now_us: u64, parts: &[Bytes]) -> Verdict {
        let Stage::Assembling(assembly) = &mut self.stage else { return Verdict::Empty };
        let ledger = &mut assembly.candidate.ledger;
        let missing_count = ledger.iter_missing_parts().count();
        let is_valid = parts.iter().all(|part| ledger.add_part(part));
        let added_count = (missing_count - ledger.iter_missing_parts().count()) as u64;
        assembly.deadline_us = (assembly.deadline_us + added_count * self.part_timeout_us)
            .min(compute_max_deadline_us(now_us, self.part_timeout_us));
        assembly.is_refused = !is_valid || added_count == 0;
        if is_valid { Verdict::Useful(1) } else { Verdict::False }
    }

    /// Adds a response to a request for an abandoned snapshot's parts, as far as they still match.
    fn add_late_parts(&mut self, parts: &[Bytes]) {
        let ledger = match &mut self.stage {
            Stage::Assembling(assembly) => Some(&mut assembly.candidate.ledger),
            _ => self.abandoned_ledger.as_mut(),
        };
        ledger.into_iter().for_each(|x| parts.iter().for_each(|part| _ = x.add_part(part)));
    }

    fn start_loading(&mut self, head: SnapshotHead) {
        let (height, id_count) = (head.certified.header.height, head.ledger.get_entry_count());
        tracing::info!(height, id_count, "loading a snapshot");
        let links = IdLinks::new(&head, self.piece_link_count);
        (self.stage, self.total_count) = (Stage::Loading(head.into(), links), Some(id_count));
    }
}

fn compute_max_deadline_us(now_us: u64, part_timeout_us: u64) -> u64 {
    now_us + PARTS_TIMEOUT_US + PARTS_PER_RESPONSE * part_timeout_us
}

impl Download for SnapshotDownload {
    fn handle_response(&mut self, now_us: u64, id: u64, response: PeerResponse) {
        let Some(request) = self.requests.take_request(id) else { return };
        let verdict = match (&mut self.stage, request.subject.clone(), response) {
            (Stage::Selecting(selection), _, PeerResponse::SnapshotHead(head)) => {
                selection.add_answer(&self.setup, now_us, request.peer, head.as_deref())
            }
            (_, Subject::Parts(count), PeerResponse::SnapshotParts(parts))
                if count == self.abandoned_count =>
            {
                self.add_parts(now_us, &parts)
            }
            (_, Subject::Parts(_), PeerResponse::SnapshotParts(parts)) => {
                return self.add_late_parts(&parts);
            }
            (Stage::Loading(_, links), Subject::Links(indexes), PeerResponse::IdLinks(bytes)) => {
                links.add_piece(indexes, request.peer, bytes)
            }
            (_, Subject::Head(_), PeerResponse::SnapshotHead(_)) => return,
            _ => Verdict::Empty,
        };
        self.requests.record_verdict(now_us, &request, verdict);
        if let Stage::Loading(_, links) = &mut self.stage
            && let Some(sender) = links.verify_pieces()
        {
            self.requests.record_false_data(now_us, sender);
        }
    }

    fn record_progress(&mut self, now_us: u64, id: u64, progress: ResponseProgress) {
        self.requests.record_progress(now_us, id, progress);
    }

    fn poll_requests(&mut self, now_us: u64) -> Vec<OutgoingRequest> {
        self.requests.expire_requests(now_us);
        self.advance_stage(now_us);
        let parts_subject = Subject::Parts(self.abandoned_count);
        match &self.stage {
            Stage::Selecting(selection) => (0..CONCURRENT_HEAD_REQUESTS).for_each(|index| {
                let excluded = selection
                    .answered_peers
                    .iter()
                    .chain(self.requests.iter_busy_peers())
                    .collect();
                let request = PeerRequest::SnapshotHead;
                self.requests.start_request_without_window(
                    now_us,
                    Subject::Head(index),
                    excluded,
                    request,
                    0,
                );
            }),
            // Only this peer has the parts, so a repeat would compete with its response.
            Stage::Assembling(_) if self.requests.is_unanswered(&parts_subject) => {}
            Stage::Assembling(assembly) => {
                let Candidate { peer, ledger, .. } = &assembly.candidate;
                let mut ids = Vec::from_iter(ledger.iter_missing_parts());
                // The last candidate's response may still be arriving, so this one starts at the other end.
                if self.abandoned_count % 2 == 1 {
                    ids.reverse();
                }
                ids.truncate(MAX_REQUEST_ITEMS);
                let excluded = self.setup.iter_peers().filter(|other| other != peer).collect();
                let request = PeerRequest::SnapshotParts(ids);
                self.requests.start_request_without_window(
                    now_us,
                    parts_subject,
                    excluded,
                    request,
                    0,
                );
            }
            Stage::Loading(_, links) => links.iter_missing_pieces().for_each(|indexes| {
                let expected_bytes = (indexes.end - indexes.start) as usize * IdChain::LINK_BYTES;
                let (subject, request) =
                    (Subject::Links(indexes.clone()), PeerRequest::IdLinks(indexes));
                self.requests.start_request(
                    now_us,
                    subject,
                    MemberSet::default(),
                    request,
                    expected_bytes,
                );
            }),
            Stage::Finished => {}
        }
        if let Stage::Selecting(selection) = &mut self.stage {
            self.requests.outgoing.iter().for_each(|x| selection.record_request(now_us, x.peer));
        }
        std::mem::take(&mut self.requests.outgoing)
    }

    fn write_data(&mut self) -> Result<bool, StoreError> {
        let Stage::Loading(head, links) = &mut self.stage else { return Ok(false) };
        if let Some(installer) = &mut self.installer
            && let Some((first_index, bytes)) = links.verified.pop_front()
        {
            installer.add_links(first_index, &bytes)?;
            self.stored_count +=
                (bytes.len() / IdChain::LINK_BYTES) as u64 * IdChain::LINK_ID_COUNT;
        } else if let Some(installer) = self.installer.take_if(|_| links.is_verified()) {
            installer.finish(&self.setup.network, self.setup.own_index, (**head).clone())?;
            tracing::info!(height = head.certified.header.height, "loaded the snapshot");
            (self.stored_count, self.stage) = (head.ledger.get_entry_count(), Stage::Finished);
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn get_status(&self) -> DownloadStatus {
        DownloadStatus {
            stored_count: self.stored_count,
            total_count: self.total_count,
            faulty_peers: self.requests.faulty_peers,
            is_finished: matches!(self.stage, Stage::Finished),
        }
    }
}
