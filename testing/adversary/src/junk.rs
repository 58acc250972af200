//! Bundles of transfers with amount 0, which move no money.

use pelham_crypto::signature::SigningKey;
use pelham_types::{AccountId, Bundle, EncodedBundle, Instruction, Network, TransferId};

/// Signs a bundle without payloads that has one transfer for each of `ids`.
pub(crate) fn sign_junk_bundle(
    network: &Network,
    (debtor, key): (AccountId, &SigningKey),
    ids: impl Iterator<Item = TransferId>,
    expires_at_ms: u64,
) -> EncodedBundle {
    let currency = network.genesis.currencies[0].code;
    let template = Instruction::new(TransferId::nil(), AccountId(0), currency, 0, &[]);
    let instructions = ids.map(|id| Instruction { id, ..template }).collect();
    let bundle = Bundle::sign(network, debtor, key, expires_at_ms, instructions, &[]);
    let (digest, chunks) = (bundle.compute_digest(&network.id), network.erasure_code.encode(&[]));
    EncodedBundle { bundle, digest, chunks }
}
