//! Forward error correction for links with random loss.
//!
//! A step waits for thousands of links, so at 1% loss it nearly always waits for a retransmission.
//! Instead, the packets of a burst form *groups*, each followed by Reed-Solomon parity packets. Any
//! `data_count` packets of a group restore the others. The packets of a group have consecutive
//! numbers. The parity depends only on packet sizes and on the loss that the peer reports.
//!
//! A plaintext starts with a Borsh-encoded [`Prefix`]:
//!
//! | prefix | followed by |
//! | --- | --- |
//! | `Unprotected` | a body: a header and stream bytes |
//! | `Data` | a *shard*: the body's length as a little-endian `u16`, and the body |
//! | `Parity` | a recovery shard over the group's shards, zero-padded to one even length |

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::mesh::limiter::RateLimiter;

/// Parity for larger packets would double the bytes of a typical frame.
pub(super) const MAX_PROTECTED_PACKET_BYTES: usize = 9000;
/// Higher loss is taken for congestion, which parity would worsen.
pub(super) const MAX_PROTECTED_LOSS_PERMILLE: u8 = 80;
const MAX_DATA_COUNT: usize = 40;
const MAX_PARITY_COUNT: usize = 8;
/// A step at n = 120 crosses 3,900 links between sites, so one step in 10 loses a group.
const TARGET_FAILURE_RATE: f64 = 2.5e-5;
/// A group's parity is at most half of its data, or this much, or one packet.
const PARITY_ALLOWANCE_BYTES: usize = 4500;
const LENGTH_BYTES: usize = size_of::<u16>();
/// Bounds the CPU time that a peer can cause, at about 0.3 ms per decode. A group above the limit
/// is retransmitted instead.
const MAX_DECODES_PER_SECOND: u64 = 15;

#[derive(BorshSerialize, BorshDeserialize, Clone, Copy)]
pub(super) enum Prefix {
    Unprotected,
    /// Padded to the size of `Parity`, so that the kernel can segment both in one batch.
    Data {
        index: u8,
        padding: [u8; 2],
    },
    /// `index` counts the group's data packets too.
    Parity {
        index: u8,
        data_count: u8,
        parity_count: u8,
    },
}

impl Prefix {
    pub(super) fn encode_into(self, output: &mut Vec<u8>) {
        self.serialize(output).expect("writing to a Vec succeeds");
    }
}

/// Returns the body in `shard`, or `None` if it is malformed.
pub(super) fn extract_body(shard: &[u8]) -> Option<&[u8]> {
    let (length, rest) = shard.split_first_chunk()?;
    rest.get(..u16::from_le_bytes(*length).into())
}

/// Returns the fewest parity packets that meet [`TARGET_FAILURE_RATE`], within the limits.
fn compute_parity_count(data_count: usize, shard_bytes: usize, loss_permille: u8) -> usize {
    let max_count =
        (data_count / 2).max(PARITY_ALLOWANCE_BYTES / shard_bytes).clamp(1, MAX_PARITY_COUNT);
    let loss_rate = f64::from(loss_permille) / 1000.0;
    // The union bound for losing `count + 1` of `data_count + count` packets.
    let mut failure_rate = data_count as f64 * loss_rate;
    let is_sufficient = |&count: &usize| {
        failure_rate *= loss_rate * (data_count + count) as f64 / (count + 1) as f64;
        failure_rate <= TARGET_FAILURE_RATE
    };
    (1..max_count).find(is_sufficient).unwrap_or(max_count)
}

#[derive(Default)]
pub(super) struct ParityEncoder {
    /// The open group.
    shards: Vec<Vec<u8>>,
    /// The unsent parity of the closed group.
    parity: VecDeque<(Prefix, Vec<u8>)>,
}

impl ParityEncoder {
    pub(super) fn has_open_group(&self) -> bool {
        !self.shards.is_empty()
    }

    pub(super) fn is_group_full(&self) -> bool {
        self.shards.len() == MAX_DATA_COUNT
    }

    /// Appends the start of a data packet to `output`. Returns the index of its shard there.
    pub(super) fn start_shard(&self, output: &mut Vec<u8>) -> usize {
        Prefix::Data { index: self.shards.len() as u8, padding: [0; 2] }.encode_into(output);
        output.extend_from_slice(&[0; LENGTH_BYTES]);
        output.len() - LENGTH_BYTES
    }

    /// Fills in the length of `shard`, whose body is complete, and adds it to the open group.
    pub(super) fn finish_shard(&mut self, shard: &mut [u8]) {
        let (length, body) = shard.split_at_mut(LENGTH_BYTES);
        length.copy_from_slice(&(body.len() as u16).to_le_bytes());
        self.shards.push(shard.to_vec());
    }

    /// Computes the parity of the open group, if there is one.
    pub(super) fn close_group(&mut self, loss_permille: u8) {
        let mut shards = std::mem::take(&mut self.shards);
        let Some(max_bytes) = shards.iter().map(Vec::len).max() else { return };
        let (data_count, shard_bytes) = (shards.len(), max_bytes.next_multiple_of(2));
        shards.iter_mut().for_each(|shard| shard.resize(shard_bytes, 0));
        let parity_count = compute_parity_count(data_count, shard_bytes, loss_permille);
        let parity = reed_solomon_simd::encode(data_count, parity_count, shards)
            .expect("the counts are small, and the shards have one even length");
        let (data_count, parity_count) = (data_count as u8, parity_count as u8);
        let prefixes =
            (data_count..).map(|index| Prefix::Parity { index, data_count, parity_count });
        self.parity.extend(parity.into_iter().zip(prefixes).map(|(shard, prefix)| (prefix, shard)));
    }

    /// Appends the plaintext of the next parity packet to `output`. Returns whether there is one.
    pub(super) fn write_parity(&mut self, output: &mut Vec<u8>) -> bool {
        let Some((prefix, shard)) = self.parity.pop_front() else { return false };
        prefix.encode_into(output);
        output.extend_from_slice(&shard);
        true
    }
}

/// Holds the most recent group.
pub(super) struct ParityDecoder {
    first_number: u64,
    /// By index in the group.
    shards: BTreeMap<usize, Vec<u8>>,
    is_complete: bool,
    decode_limiter: RateLimiter,
}

impl ParityDecoder {
    pub(super) fn new() -> Self {
        Self {
            first_number: 0,
            shards: BTreeMap::new(),
            is_complete: false,
            decode_limiter: RateLimiter::new(MAX_DECODES_PER_SECOND, 1_000_000),
        }
    }

    /// Returns whether all data packets of the most recent group have arrived or been restored.
    pub(super) fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Handles packet `number`. Returns the numbers and shards of the data packets that it restores.
    pub(super) fn handle_shard(
        &mut self,
        now_us: u64,
        number: u64,
        prefix: Prefix,
        shard: &[u8],
    ) -> Vec<(u64, Vec<u8>)> {
        match prefix {
            Prefix::Unprotected => {}
            Prefix::Data { index, .. } => _ = self.add_shard(number, index, shard),
            Prefix::Parity { index, data_count, parity_count } => {
                // The counts of an older group don't apply to the stored shards.
                if self.add_shard(number, index, shard) {
                    return self
                        .restore_shards(now_us, data_count, parity_count)
                        .unwrap_or_default();
                }
            }
        }
        Vec::new()
    }

    /// Stores the shard of packet `number`. Returns `false` if its group is old or complete.
    fn add_shard(&mut self, number: u64, index: u8, shard: &[u8]) -> bool {
        let first_number = number.saturating_sub(index.into());
        if first_number > self.first_number {
            (self.first_number, self.is_complete) = (first_number, false);
            self.shards.clear();
        }
        let is_accepted = first_number == self.first_number
            && !self.is_complete
            && usize::from(index) < MAX_DATA_COUNT + MAX_PARITY_COUNT
            && shard.len() <= MAX_PROTECTED_PACKET_BYTES;
        if is_accepted {
            self.shards.insert(index.into(), shard.to_vec());
        }
        is_accepted
    }

    /// Returns the numbers and shards of the missing data packets, once they can be restored.
    fn restore_shards(
        &mut self,
        now_us: u64,
        data_count: u8,
        parity_count: u8,
    ) -> Option<Vec<(u64, Vec<u8>)>> {
        let data_count = usize::from(data_count);
        let shard_bytes = self.shards.range(data_count..).next()?.1.len();
        if self.shards.len() < data_count {
            return None;
        }
        let mut data = std::mem::take(&mut self.shards);
        let parity = data.split_off(&data_count);
        self.is_complete = data.len() == data_count;
        if self.is_complete || self.decode_limiter.find_resume_time_us(now_us).is_some() {
            return None;
        }
        self.decode_limiter.charge_input(now_us, now_us, 1);
        data.values_mut().for_each(|shard| shard.resize(shard_bytes, 0));
        let parity = parity.into_iter().map(|(index, shard)| (index - data_count, shard));
        let parity_count = MAX_PARITY_COUNT.min(parity_count.into());
        let restored = reed_solomon_simd::decode(data_count, parity_count, data, parity).ok()?;
        self.is_complete = true;
        let add_number = |(index, shard)| (self.first_number.saturating_add(index as u64), shard);
        Some(restored.into_iter().map(add_number).collect())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Returns the plaintexts of one group, parity included.
    fn encode_group(bodies: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let (mut encoder, mut plaintexts) = (ParityEncoder::default(), Vec::new());
        for body in bodies {
            let mut plaintext = Vec::new();
            let shard_index = encoder.start_shard(&mut plaintext);
            plaintext.extend_from_slice(body);
            encoder.finish_shard(&mut plaintext[shard_index..]);
            plaintexts.push(plaintext);
        }
        encoder.close_group(10);
        let mut plaintext = Vec::new();
        while encoder.write_parity(&mut plaintext) {
            plaintexts.push(std::mem::take(&mut plaintext));
        }
        plaintexts
    }

    /// Returns the indexes and bodies that `decoder` restores without the packets in `lost_mask`.
    fn decode_group(
        decoder: &mut ParityDecoder,
        first_number: u64,
        plaintexts: &[Vec<u8>],
        lost_mask: u32,
    ) -> Vec<(usize, Vec<u8>)> {
        let mut restored = Vec::new();
        for index in (0..plaintexts.len() as u8).filter(|index| lost_mask >> index & 1 == 0) {
            let mut shard = &plaintexts[usize::from(index)][..];
            let prefix = Prefix::deserialize(&mut shard).unwrap();
            restored.extend(decoder.handle_shard(
                0,
                first_number + u64::from(index),
                prefix,
                shard,
            ));
        }
        (restored.iter())
            .map(|(number, shard)| {
                ((number - first_number) as usize, extract_body(shard).unwrap().to_vec())
            })
            .collect()
    }

    #[test]
    fn restores_every_loss_up_to_the_parity_count() {
        let bodies = [vec![1; 1001], vec![2; 1001], vec![], vec![3; 77]];
        let plaintexts = encode_group(&bodies);
        assert_eq!(plaintexts.len(), 4 + 2);
        for lost_mask in 0..1_u32 << 6 {
            let is_restored =
                |index: &usize| lost_mask.count_ones() <= 2 && lost_mask >> index & 1 == 1;
            let expected: Vec<_> =
                (0..4).filter(is_restored).map(|index| (index, bodies[index].clone())).collect();
            assert_eq!(
                decode_group(&mut ParityDecoder::new(), 9, &plaintexts, lost_mask),
                expected
            );
        }
    }

    #[test]
    fn restores_random_groups_exactly() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        for _ in 0..500 {
            let (data_count, max_bytes) =
                (random.random_range(1..=20), random.random_range(1..1500));
            let bodies: Vec<Vec<u8>> = (0..data_count)
                .map(|_| (0..random.random_range(0..max_bytes)).map(|_| random.random()).collect())
                .collect();
            let lost_mask = 1 << random.random_range(0..data_count)
                | 1 << random.random_range(0..data_count + 2);
            let restored =
                decode_group(&mut ParityDecoder::new(), 9, &encode_group(&bodies), lost_mask);
            assert!(
                !restored.is_empty()
                    && restored.iter().all(|(index, body)| *body == bodies[*index])
            );
        }
    }

    #[test]
    fn late_parity_of_an_older_group_restores_nothing() {
        let (old, new) = (encode_group(&[vec![1; 10]]), encode_group(&vec![vec![2; 10]; 3]));
        let mut decoder = ParityDecoder::new();
        assert_eq!(decode_group(&mut decoder, 20, &new, !0b110), []);
        assert_eq!(decode_group(&mut decoder, 10, &old, 1), []);
        assert_eq!(decode_group(&mut decoder, 20, &new, 0b111), [(0, vec![2; 10])]);
    }

    #[test]
    fn limits_the_rate_of_decoding() {
        let (plaintexts, mut decoder) = (encode_group(&[vec![1; 10]]), ParityDecoder::new());
        let restored =
            (1..100).flat_map(|index| decode_group(&mut decoder, 10 * index, &plaintexts, 1));
        assert!((restored.count() as u64).abs_diff(MAX_DECODES_PER_SECOND) <= 1);
    }

    #[test]
    fn inconsistent_groups_use_bounded_memory() {
        let (mut random, mut decoder) = (ChaCha8Rng::seed_from_u64(0), ParityDecoder::new());
        for count in 0..100_000 {
            let [index, data_count, parity_count] =
                [(); 3].map(|()| random.random::<u8>() >> random.random_range(0..8));
            let shard = vec![index; [0, 1, 2, 100, 20_000][random.random_range(0..5)]];
            let prefix = Prefix::Parity { index, data_count, parity_count };
            decoder.handle_shard(1000 * count, count / 50 + u64::from(index), prefix, &shard);
            assert!(decoder.shards.len() <= MAX_DATA_COUNT + MAX_PARITY_COUNT);
            assert!(decoder.shards.values().all(|shard| shard.len() <= MAX_PROTECTED_PACKET_BYTES));
        }
    }

    #[test]
    fn parity_grows_with_loss_and_group_size() {
        let cases = [(1, 10, 2), (11, 1, 2), (11, 10, 3), (40, 10, 5), (11, 80, 5), (40, 80, 8)];
        for (data_count, loss_permille, expected) in cases {
            assert_eq!(compute_parity_count(data_count, 1400, loss_permille), expected);
        }
    }
}
