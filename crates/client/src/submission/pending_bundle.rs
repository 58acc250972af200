//! A signed bundle, and the callers that wait for its transfers.

use bytes::Bytes;
use pelham_types::{Bundle, Instruction, client_protocol::ClientRequest, wire};
use tokio::time::Instant;

use super::{Responder, get_reserved_bytes};
use crate::{
    CertifiedEntry, Transfer, TransferResult,
    endpoint::{Endpoint, get_unix_time_ms},
    routing::BundleId,
};

pub(super) struct PendingBundle {
    /// Also the request id of both messages.
    pub id: BundleId,
    pub weight: u32,
    pub reserved_bytes: usize,
    pub signed_at: Instant,
    pub submit_message: Bytes,
    pub await_message: Bytes,
    /// Sorted by transfer id, which need not be unique. An answered transfer has no responder.
    transfers: Vec<(Instruction, Option<Responder>)>,
    unanswered_count: usize,
}

impl PendingBundle {
    /// Hashes, encodes and signs `group`, which must fit in one bundle.
    pub fn sign(endpoint: &Endpoint, id: BundleId, group: Vec<(Transfer, Responder)>) -> Self {
        let Endpoint { network, member, key, options, .. } = endpoint;
        let expiry_ms = u64::try_from(options.expiry.as_millis()).unwrap_or(u64::MAX);
        let expires_at_ms = (group.first().and_then(|(transfer, _)| transfer.expires_at_ms))
            .unwrap_or_else(|| get_unix_time_ms().saturating_add(expiry_ms));
        let payloads: Vec<&[u8]> =
            group.iter().map(|(transfer, _)| &transfer.payload[..]).collect();
        let reserved_bytes = payloads.iter().map(|payload| get_reserved_bytes(payload.len())).sum();
        let payloads = Bytes::from(payloads.concat());
        let mut transfers: Vec<_> = (group.into_iter())
            .map(|(transfer, responder)| (transfer.to_instruction(), Some(responder)))
            .collect();
        let instructions = transfers.iter().map(|(instruction, _)| *instruction).collect();
        let bundle = Bundle::sign(network, *member, key, expires_at_ms, instructions, &payloads);
        transfers.sort_by_key(|(instruction, _)| instruction.id);

        let bundle_digest = bundle.compute_digest(&network.id);
        let ids = bundle.instructions.iter().map(|instruction| instruction.id).collect();
        let encode_request = |request| Bytes::from(wire::encode_message(&(id, request)));
        Self {
            id,
            weight: bundle.get_weight(),
            reserved_bytes,
            signed_at: Instant::now(),
            submit_message: encode_request(ClientRequest::Submit { bundle, payloads }),
            await_message: encode_request(ClientRequest::Await { bundle_digest, ids }),
            unanswered_count: transfers.len(),
            transfers,
        }
    }

    /// Answers every transfer with the id of `entry`, whose debtor must be the client's member.
    pub fn answer_transfers(&mut self, entry: &CertifiedEntry) {
        let first = &entry.get_entry().instruction;
        let start = self.transfers.partition_point(|(instruction, _)| instruction.id < first.id);
        let same_id = self.transfers[start..].iter_mut().take_while(|item| item.0.id == first.id);
        for (instruction, responder) in same_id {
            let Some(responder) = responder.take() else { continue };
            self.unanswered_count -= 1;
            responder.respond(if instruction == first {
                TransferResult::Certified(entry.clone())
            } else {
                TransferResult::Conflict(entry.clone())
            });
        }
    }

    pub fn is_answered(&self) -> bool {
        self.unanswered_count == 0
    }
}

impl Drop for PendingBundle {
    fn drop(&mut self) {
        for responder in self.transfers.drain(..).filter_map(|(_, responder)| responder) {
            responder.respond(TransferResult::Unknown);
        }
    }
}
