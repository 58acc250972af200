//! Downloads a snapshot into an empty store.

use std::{ops::Range, sync::Arc};

use pelham_execution::{SnapshotHead, SnapshotInstaller, StoreConfig, StoreError};
use pelham_ledger::IdChain;
use pelham_storage::FileSystem;
use pelham_types::{
    MemberSet,
    peer_protocol::{MAX_REQUEST_ITEMS, PeerRequest, PeerResponse},
};

use crate::{
    Download, DownloadSetup, DownloadStatus, OutgoingRequest,
    head::{Candidate, HeadSelection},
    id_links::IdLinks,
    requests::{Requests, Verdict},
};

/// The number of peers that are asked for their snapshot at a time.
const CONCURRENT_HEAD_REQUESTS: usize = 16;
/// A peer has this long to deliver the missing parts of its snapshot, plus the time for each part.
const PARTS_TIMEOUT_US: u64 = 10_000_000;
const PART_TIMEOUT_US: u64 = 100_000;

#[derive(Clone, PartialEq)]
enum Subject {
    Head(usize),
    Parts,
    Links(Range<u64>),
}

enum Stage {
    Selecting(Box<HeadSelection>),
    /// Fetches the candidate's missing parts until `deadline_us`.
    Assembling {
        candidate: Box<Candidate>,
        deadline_us: u64,
    },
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
            self.stage = match selection.highest.take().map(Box::new) {
                Some(candidate) => {
                    let part_count = candidate.ledger.iter_missing_parts().count() as u64;
                    let deadline_us = now_us + PARTS_TIMEOUT_US + part_count * PART_TIMEOUT_US;
                    Stage::Assembling { candidate, deadline_us }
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
        let Stage::Assembling { candidate, deadline_us } = &self.stage else { return };
        if candidate.ledger.iter_missing_parts().next().is_none() {
            let ledger = candidate.ledger.clone().build_ledger().expect("no part is missing");
            self.start_loading(SnapshotHead { certified: candidate.certified, ledger });
        } else if now_us >= *deadline_us {
            tracing::warn!(
                peer = candidate.peer.0,
                "a peer has not sent its snapshot; choosing again"
            );
            self.ignored_peers.insert(candidate.peer);
            self.stage = Stage::Selecting(HeadSelection::new(self.ignored_peers).into());
        }
    }

    fn start_loading(&mut self, head: SnapshotHead) {
        let (height, id_count) = (head.certified.header.height, head.ledger.get_entry_count());
        tracing::info!(height, id_count, "loading a snapshot");
        let links = IdLinks::new(&head, self.piece_link_count);
        (self.stage, self.total_count) = (Stage::Loading(head.into(), links), Some(id_count));
    }
}

impl Download for SnapshotDownload {
    fn handle_response(&mut self, now_us: u64, id: u64, response: PeerResponse) {
        let Some(request) = self.requests.take_request(id) else { return };
        let verdict = match (&mut self.stage, request.subject.clone(), response) {
            (Stage::Selecting(selection), _, PeerResponse::SnapshotHead(head)) => {
                selection.add_answer(&self.setup, now_us, request.peer, head.as_deref())
            }
            (Stage::Assembling { candidate, .. }, _, PeerResponse::SnapshotParts(parts))
                if request.peer == candidate.peer && !parts.is_empty() =>
            {
                match parts.iter().all(|part| candidate.ledger.add_part(part)) {
                    true => Verdict::Useful(1),
                    false => Verdict::False,
                }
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

    fn extend_timeout(&mut self, now_us: u64, id: u64) {
        self.requests.extend_timeout(now_us, id);
    }

    fn poll_requests(&mut self, now_us: u64) -> Vec<OutgoingRequest> {
        self.requests.expire_requests(now_us);
        self.advance_stage(now_us);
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
                );
            }),
            Stage::Assembling { candidate, .. } => {
                let ids = candidate.ledger.iter_missing_parts().take(MAX_REQUEST_ITEMS).collect();
                let excluded =
                    self.setup.iter_peers().filter(|peer| *peer != candidate.peer).collect();
                self.requests.start_request(
                    now_us,
                    Subject::Parts,
                    excluded,
                    PeerRequest::SnapshotParts(ids),
                );
            }
            Stage::Loading(_, links) => links.iter_missing_pieces().for_each(|indexes| {
                let (subject, request) =
                    (Subject::Links(indexes.clone()), PeerRequest::IdLinks(indexes));
                self.requests.start_request(now_us, subject, MemberSet::default(), request);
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
