//! Submits a [`ProposedAction`]. Actions are rare, so each uses connections of its own.

use std::{num::NonZeroU64, pin::pin, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pelham_types::{
    AccountId, ProposedAction, TransferId, ValidatorIndex,
    client_protocol::{ClientRequest, ServerMessage},
    wire,
};
use tokio::time::{interval, sleep, timeout};

use crate::{
    CertifiedEntry, Lookup, TransferResult, endpoint::Endpoint, proof::ProvedRange, read::Reader,
};

/// The time without an outcome after which one more gateway gets the bundle.
const HEDGE_INTERVAL: Duration = Duration::from_millis(500);
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// The longest wait for one gateway.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn submit_action(
    endpoint: &Endpoint,
    reader: &Arc<Reader>,
    action: &ProposedAction,
    nonce: NonZeroU64,
    submission_time: impl Future<Output = u64>,
) -> TransferResult {
    let id = action.to_instruction().id;
    let wait_for_entry = async {
        let submission = (submission_time.await, nonce);
        let (mut attempts, mut hedge_timer) = (FuturesUnordered::new(), interval(HEDGE_INTERVAL));
        let mut gateways = endpoint.validator_order.iter().copied().cycle();
        let mut lookup = pin!(wait_for_lookup(reader, endpoint.member, id));
        loop {
            tokio::select! {
                entry = &mut lookup => return entry,
                Some(result) = attempts.next() => if let Some(entry) = result { return entry },
                _ = hedge_timer.tick() => attempts.extend(
                    gateways.next().map(|gateway| send_bundle(endpoint, gateway, action, submission, id)),
                ),
            }
        }
    };
    let result = timeout(endpoint.options.receipt_timeout, wait_for_entry).await;
    match result.map(|entry| entry.with_nonce(Some(nonce))) {
        Ok(entry) if action.matches_instruction(&entry.get_entry().instruction) => {
            TransferResult::Certified(entry)
        }
        Ok(entry) => TransferResult::Conflict(entry),
        Err(_) => TransferResult::Unknown,
    }
}

/// An action may revoke the key that signed it. Gateways then refuse each further copy, and only a
/// look-up with the next key finds its entry.
async fn wait_for_lookup(
    reader: &Arc<Reader>,
    member: AccountId,
    id: TransferId,
) -> CertifiedEntry {
    loop {
        sleep(LOOKUP_INTERVAL).await;
        if let Ok(Lookup::Found(entry)) = Box::pin(reader.lookup_in_batch(member, id, 0)).await {
            return entry;
        }
    }
}

/// Returns the verified entry of `id`, or `None` if `gateway` fails to deliver it.
async fn send_bundle(
    endpoint: &Endpoint,
    gateway: ValidatorIndex,
    action: &ProposedAction,
    (submitted_at_ms, nonce): (u64, NonZeroU64),
    id: TransferId,
) -> Option<CertifiedEntry> {
    let exchange = async {
        let (mut reader, mut writer) = endpoint.connect(gateway).await.ok()?;
        // The key may have been replaced since an earlier attempt.
        let key = &endpoint.get_credentials().key;
        let (mut bundle, payloads) = action.build_unsigned_bundle(
            &endpoint.network,
            endpoint.member,
            key.get_public_key(),
            submitted_at_ms,
            Some(nonce),
        );
        bundle.signature =
            key.sign_digest(&bundle.compute_digest(&endpoint.network.id)).await.ok()?;
        let request = ClientRequest::Submit { bundle, payloads: payloads.into() };
        writer.write_message(&wire::encode_message(&(0u64, request))).await.ok()?;
        loop {
            match wire::decode_message::<(u64, _)>(&reader.read_message().await.ok()??).ok()?.1 {
                ServerMessage::Outcomes(entries) => return Some(entries),
                ServerMessage::Refused(_) | ServerMessage::PartlyExecuted => return None,
                _ => {}
            }
        }
    };
    let entries = timeout(ATTEMPT_TIMEOUT, exchange).await.ok()??;
    endpoint.verify_header(&entries.proof).await.ok()?;
    let range = ProvedRange::new(&entries.proof, entries.ranges.into_iter().next()?).ok()?;
    range
        .select_entries(|entry| (entry.debtor, entry.instruction.id) == (endpoint.member, id))
        .next()
}
