//! The bundles that one validator disseminates in one round.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, hash_value};

use crate::{Bundle, ClockReading, Round, ValidatorIndex};

/// A batch may be included only in this many rounds after its own.
pub const BATCH_WINDOW_ROUNDS: u64 = 32;
/// A batch may repeat a transfer ID only if the ID's entry is fewer than this many heights before
/// the batch's round. Validators that find an older one stop ACKing the author for a while.
pub const REPEAT_WINDOW_ROUNDS: u64 = 32;

/// A batch's name. Only a Byzantine author has several batches under one name.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchName {
    /// The round in which the batch was sealed.
    pub round: Round,
    /// The validator that sealed it.
    pub author: ValidatorIndex,
}

/// A batch's name and digest.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId {
    /// The name.
    pub name: BatchName,
    /// The digest of the name, the clock reading and the bundles.
    pub digest: Digest,
}

/// A named list of bundles, without their chunks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The name.
    pub name: BatchName,
    /// The author's clock. Batches before release 0.7.0 have none.
    pub clock: Option<ClockReading>,
    /// The bundles, in execution order. An idle author's batch has none.
    pub bundles: Vec<Bundle>,
}

/// Marks the encoded round of a batch that has a clock reading. Other batches keep their encoding.
const CLOCK_FLAG: Round = 1 << 63;

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { name, clock, bundles } = self;
        (clock.map_or(name.round, |_| name.round | CLOCK_FLAG), name.author).serialize(writer)?;
        clock.iter().try_for_each(|clock| clock.serialize(writer))?;
        bundles.serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let BatchName { round: flagged_round, author } = BatchName::deserialize_reader(reader)?;
        let round = flagged_round & !CLOCK_FLAG;
        let clock = (round != flagged_round).then(|| ClockReading::deserialize_reader(reader));
        let (name, clock) = (BatchName { round, author }, clock.transpose()?);
        Ok(Self { name, clock, bundles: Vec::deserialize_reader(reader)? })
    }
}

impl Batch {
    /// Returns the sum of the bundles' weights.
    pub fn get_weight(&self) -> u32 {
        self.bundles.iter().map(Bundle::get_weight).fold(0, u32::saturating_add)
    }
}

/// A batch with its digests, which are computed once.
#[derive(Debug)]
pub struct HashedBatch {
    /// The batch.
    pub batch: Arc<Batch>,
    /// Its name and digest.
    pub id: BatchId,
    /// Each bundle's digest.
    pub bundle_digests: Vec<Digest>,
}

impl HashedBatch {
    /// Hashes `batch`. The digest covers the bundles' signatures too.
    pub fn new(network_id: &Digest, batch: Arc<Batch>) -> Self {
        let digests = batch.bundles.iter().map(|bundle| bundle.compute_digest(network_id));
        Self::from_bundle_digests(batch.clone(), digests.collect())
    }

    /// Returns [`Self::new`] for each of `batches`, using SIMD across all their bundles.
    pub fn hash_batches(network_id: &Digest, batches: &[Arc<Batch>]) -> Vec<Self> {
        let bundles = batches.iter().flat_map(|batch| &batch.bundles);
        let mut digests = Bundle::compute_digests(network_id, bundles);
        let hash_batch = |batch: &Arc<Batch>| {
            let bundle_digests = digests.by_ref().take(batch.bundles.len()).collect();
            Self::from_bundle_digests(batch.clone(), bundle_digests)
        };
        batches.iter().map(hash_batch).collect()
    }

    fn from_bundle_digests(batch: Arc<Batch>, bundle_digests: Vec<Digest>) -> Self {
        let signatures: Vec<_> = batch.bundles.iter().map(|bundle| &bundle.signature).collect();
        let content = (batch.name, &bundle_digests, signatures);
        let digest = match batch.clock {
            None => hash_value("pelham/batch", &content),
            Some(clock) => hash_value("pelham/batch-v2", &(clock, content)),
        };
        Self { id: BatchId { name: batch.name, digest }, batch, bundle_digests }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    const NAME: BatchName = BatchName { round: 5, author: ValidatorIndex(2) };

    fn build_batch(clock: Option<(u64, u64)>) -> Batch {
        let clock = clock.map(|(unix_ms, reset_height)| ClockReading { unix_ms, reset_height });
        Batch { name: NAME, clock, bundles: Vec::new() }
    }

    #[test]
    fn only_a_batch_with_a_reading_has_the_new_encoding() {
        let flagged = wire::to_bytes(&(5 | CLOCK_FLAG, 2u16, 9u64, 3u64, 0u32));
        for (clock, expected) in [(None, wire::to_bytes(&(NAME, 0u32))), (Some((9, 3)), flagged)] {
            assert_eq!(wire::to_bytes(&build_batch(clock)), expected);
            assert_eq!(borsh::from_slice::<Batch>(&expected).unwrap(), build_batch(clock));
        }
    }

    #[test]
    fn digest_covers_the_reading() {
        let digests = [None, Some((0, 0)), Some((1, 0)), Some((0, 1))]
            .map(|clock| HashedBatch::new(&Digest::ZERO, build_batch(clock).into()).id.digest);
        assert_eq!(digests[0], hash_value("pelham/batch", &(NAME, 0u32, 0u32)));
        assert_eq!(std::collections::BTreeSet::from(digests).len(), digests.len());
    }
}
