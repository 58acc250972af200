//! A batch's record in the validator's log.
//!
//! The record is the Borsh encoding of the tag, the format version, the batch's id and whether it
//! has chunks, followed by the tagged clock reading, if there is one, and one entry for each bundle. An entry holds the bundle with its digest and
//! this validator's chunk, or refers to an entry of an earlier record that does. Clients send a
//! bundle to several gateways, so it often arrives in several batches.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, erasure::Chunk, signature::Signature};
use pelham_storage::{BoundedCache, Log, LogLocation, LogReader, StorageError};
use pelham_types::{
    AccountId, Batch, BatchId, Bundle, BundleLayout, BundlePrefix, ClockReading, HashedBatch,
    Instruction, wire::append_value,
};

use crate::{budget::ReadBudget, error::Result};

/// The name of the validator's batch log.
pub const LOG_NAME: &str = "log";
/// The first byte of a batch's record. Other records of the log start with other bytes.
pub const BATCH_RECORD_TAG: u8 = 0;
const RECORD_PREFIX: [u8; 2] = [BATCH_RECORD_TAG, 2];
/// Precedes the clock reading. An entry starts with 0 or 1.
const CLOCK_TAG: u8 = 2;
/// Holds about 8,000 bundles, or 6 s at 30,000 transfers a second.
const SOURCE_CACHE_BYTES: usize = 2 << 20;
/// An entry is referred to only if its record is at most this many times longer than it.
const MAX_READ_AMPLIFICATION: usize = 8;
/// The least that a reference counts against a read budget. It costs a disk access or the gap to
/// the previous record, however small the record that it refers to.
const MIN_REFERENCE_COST_BYTES: usize = 16 << 10;

/// A batch whose record is synced.
#[derive(Clone, Debug)]
pub struct StoredBatch {
    /// The batch's name and digest.
    pub id: BatchId,
    /// The location of the record.
    pub location: LogLocation,
    /// Whether the record holds this validator's chunk of each bundle.
    pub has_chunks: bool,
    /// The batch, or `None` if it must be read from the log.
    pub cached: Option<Arc<HashedBatch>>,
}

/// The content of a record, with its references resolved.
pub(crate) struct RecordedBatch {
    pub batch: HashedBatch,
    /// Empty if the batch was fetched without chunks.
    pub chunks: Vec<Chunk>,
}

/// The part of a record before its entries.
struct RecordHeader {
    id: BatchId,
    has_chunks: bool,
    clock: Option<ClockReading>,
}

/// The address of an entry that holds a bundle.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Reference {
    location: LogLocation,
    entry_index: u32,
}

enum Entry {
    Inline(Box<(Digest, Bundle, Option<Chunk>)>),
    Reference(Reference),
}

/// An entry that later records may refer to. The bundle's digest does not cover its signature.
#[derive(Clone, Copy, Debug)]
struct Source {
    reference: Reference,
    signature: Signature,
    has_chunk: bool,
}

/// Appends batches to one log, and writes a recently written bundle only once.
#[derive(Debug)]
pub struct BatchWriter {
    sources: BoundedCache<Digest, Source>,
}

impl Default for BatchWriter {
    fn default() -> Self {
        Self { sources: BoundedCache::new(SOURCE_CACHE_BYTES) }
    }
}

impl BatchWriter {
    /// Appends `batch`, which is durable after the next sync of `log`. `chunks` has this validator's
    /// verified chunk of each bundle, or is empty if the batch was fetched without chunks.
    pub fn append_batch(
        &mut self,
        log: &mut Log,
        batch: Arc<HashedBatch>,
        chunks: &[Chunk],
    ) -> StoredBatch {
        let has_chunks = chunks.len() == batch.batch.bundles.len();
        let bundles = batch.bundle_digests.iter().zip(&batch.batch.bundles);
        let mut inline_lengths = Vec::new();
        // Older segments may move to the archive before this batch is executed.
        let segment_index = log.get_end_position().get_segment_index();
        let location = log.append_with(|buffer| {
            append_value(buffer, &(RECORD_PREFIX, batch.id, has_chunks));
            batch.batch.clock.iter().for_each(|clock| append_value(buffer, &(CLOCK_TAG, clock)));
            for (index, (digest, bundle)) in bundles.clone().enumerate() {
                let source = self.sources.get(digest).filter(|source| {
                    source.signature == bundle.signature
                        && (source.has_chunk || !has_chunks)
                        && source.reference.location.get_position().get_segment_index()
                            == segment_index
                });
                append_value(buffer, &source.map(|source| source.reference));
                let start = buffer.len();
                if source.is_none() {
                    append_bundle(buffer, digest, bundle, chunks.get(index));
                }
                inline_lengths.push(buffer.len() - start);
            }
        });
        for (entry_index, ((digest, bundle), length)) in (0..).zip(bundles.zip(inline_lengths)) {
            if location.get_length() <= MAX_READ_AMPLIFICATION * length {
                let (reference, signature) =
                    (Reference { location, entry_index }, bundle.signature);
                self.sources.insert(
                    *digest,
                    Source { reference, signature, has_chunk: has_chunks },
                    0,
                );
            }
        }
        StoredBatch { id: batch.id, location, has_chunks, cached: Some(batch) }
    }
}

/// Each instruction's integers are in LEB128, and its currency is omitted if it repeats. Its
/// flags are omitted in a legacy bundle.
fn append_bundle(buffer: &mut Vec<u8>, digest: &Digest, bundle: &Bundle, chunk: Option<&Chunk>) {
    let Bundle { expires_at_ms, instructions, chunk_root, signature, .. } = bundle;
    append_value(buffer, digest);
    bundle.write_prefix(buffer).expect("writing to a Vec cannot fail");
    append_value(buffer, &(expires_at_ms, chunk_root, signature, chunk, bundle.get_layout()));
    buffer.extend_from_slice(&bundle.envelope_lengths);
    let mut previous_currency = None;
    for instruction in instructions {
        let Instruction { id, creditor, currency, amount, payload_length, .. } = instruction;
        let has_currency = previous_currency.replace(currency) != Some(currency);
        let flagged_length = u64::from(*payload_length) << 1 | u64::from(has_currency);
        for integer in [flagged_length, creditor.0.into(), amount.cast_unsigned()] {
            leb128::write::unsigned(buffer, integer).expect("writing to a Vec cannot fail");
        }
        buffer.extend_from_slice(id.as_bytes());
        let flags = instruction.get_flags();
        buffer.extend((!bundle.is_legacy()).then_some(flags));
        instruction.write_flagged_fields(flags, buffer).expect("writing to a Vec cannot fail");
        if has_currency {
            append_value(buffer, currency);
        }
    }
}

fn decode_integer<T: TryFrom<u64>>(bytes: &mut &[u8]) -> io::Result<T> {
    let integer = leb128::read::unsigned(bytes).map_err(io::Error::other)?;
    integer.try_into().map_err(|_| io::ErrorKind::InvalidData.into())
}

fn decode_entry(bytes: &mut &[u8]) -> io::Result<Entry> {
    if let Some(reference) = BorshDeserialize::deserialize(bytes)? {
        return Ok(Entry::Reference(reference));
    }
    let digest = Digest::deserialize(bytes)?;
    let BundlePrefix { submitted_at_ms, recipients, debtor, authority } =
        Bundle::read_prefix(bytes)?;
    let (expires_at_ms, chunk_root, signature, chunk) = BorshDeserialize::deserialize(bytes)?;
    let layout = BundleLayout::deserialize(bytes)?;
    let envelope_lengths = layout.read_envelope_lengths(bytes)?;
    let instruction_count = usize::from(layout.instruction_count);
    let mut instructions: Vec<Instruction> =
        Vec::with_capacity(instruction_count.min(Bundle::MAX_INSTRUCTIONS));
    for _ in 0..instruction_count {
        let flagged_length: u64 = decode_integer(bytes)?;
        let payload_length = (flagged_length >> 1) as u32;
        let (creditor, amount) =
            (AccountId(decode_integer(bytes)?), decode_integer::<u64>(bytes)?.cast_signed());
        let id = BorshDeserialize::deserialize(bytes)?;
        let flags = if submitted_at_ms.is_some() { u8::deserialize(bytes)? } else { 0 };
        let mut instruction =
            Instruction { id, creditor, amount, payload_length, ..Instruction::BLANK };
        instruction.read_flagged_fields(flags, bytes)?;
        let currency = match instructions.last() {
            Some(previous) if flagged_length & 1 == 0 => previous.currency,
            _ => BorshDeserialize::deserialize(bytes)?,
        };
        instructions.push(Instruction { currency, ..instruction });
    }
    let bundle = Bundle {
        debtor,
        submitted_at_ms,
        expires_at_ms,
        instructions,
        envelope_lengths,
        chunk_root,
        data_chunk_count: layout.data_chunk_count,
        signature,
        authority,
        recipients,
    };
    Ok(Entry::Inline(Box::new((digest, bundle, chunk))))
}

fn decode_header(bytes: &mut &[u8]) -> Option<RecordHeader> {
    *bytes = bytes.strip_prefix(&RECORD_PREFIX)?;
    let (id, has_chunks) = BorshDeserialize::deserialize(bytes).ok()?;
    let mut clock = None;
    if let Some(rest) = bytes.strip_prefix(&[CLOCK_TAG]) {
        *bytes = rest;
        clock = Some(ClockReading::deserialize(bytes).ok()?);
    }
    Some(RecordHeader { id, has_chunks, clock })
}

/// Returns the batch's id and whether the record has chunks, or `None` for another record type.
pub fn decode_batch_record_id(mut record: &[u8]) -> Option<(BatchId, bool)> {
    decode_header(&mut record).map(|header| (header.id, header.has_chunks))
}

/// Returns whether the bundles of the batch in `record` are known to have a `data_chunk_count`.
/// Either all have one or none has, and a record of references alone does not tell.
pub fn has_signed_code(mut record: &[u8]) -> bool {
    let get_count = |entry| match entry {
        Entry::Inline(inline) => Some(inline.1.data_chunk_count),
        Entry::Reference(_) => None,
    };
    let is_batch = decode_header(&mut record).is_some();
    let mut entries = std::iter::from_fn(|| decode_entry(&mut record).ok());
    is_batch && entries.find_map(get_count).flatten().is_some()
}

fn decode_record(mut record: &[u8]) -> Option<(RecordHeader, Vec<Entry>)> {
    let header = decode_header(&mut record)?;
    let mut entries = Vec::new();
    while !record.is_empty() {
        entries.push(decode_entry(&mut record).ok()?);
    }
    Some((header, entries))
}

fn iter_source_locations(entries: &[Entry]) -> impl Iterator<Item = LogLocation> {
    entries.iter().filter_map(|entry| match entry {
        Entry::Inline(_) => None,
        Entry::Reference(reference) => Some(reference.location),
    })
}

/// Reads `batches` from `log`. Returns fewer once the records that they refer to exhaust `budget`.
pub(crate) fn read_batches(
    log: &LogReader,
    batches: &[&StoredBatch],
    budget: &mut ReadBudget,
) -> Result<Vec<RecordedBatch>> {
    let locations: Vec<_> = batches.iter().map(|batch| batch.location).collect();
    let (mut decoded, mut source_locations) = (Vec::new(), Vec::new());
    for (batch, record) in batches.iter().zip(log.read_many(&locations)?) {
        let record = decode_record(&record).filter(|(header, _)| header.id == batch.id);
        let (header, entries) = record.ok_or_else(|| batch.create_damage_error())?;
        let get_cost = |source: LogLocation| source.get_length().max(MIN_REFERENCE_COST_BYTES);
        if !budget.try_start_item() {
            break;
        }
        budget.charge_bytes(iter_source_locations(&entries).map(get_cost).sum());
        source_locations.extend(iter_source_locations(&entries));
        decoded.push((batch, header, entries));
    }
    let mut sources = log.read_many(&source_locations)?.into_iter();
    let resolve_batch = |(batch, header, entries): (&&StoredBatch, _, _)| {
        let recorded = resolve_entries(header, entries, &mut sources);
        Ok(recorded.ok_or_else(|| batch.create_damage_error())?)
    };
    decoded.into_iter().map(resolve_batch).collect()
}

/// Takes one record from `sources` for each reference in `entries`.
fn resolve_entries(
    RecordHeader { id, has_chunks, clock }: RecordHeader,
    entries: Vec<Entry>,
    sources: &mut impl Iterator<Item = impl AsRef<[u8]>>,
) -> Option<RecordedBatch> {
    let (mut bundle_digests, mut bundles, mut chunks) = (Vec::new(), Vec::new(), Vec::new());
    for mut entry in entries {
        if let Entry::Reference(Reference { entry_index, .. }) = entry {
            let (_, source_entries) = decode_record(sources.next()?.as_ref())?;
            entry = source_entries.into_iter().nth(entry_index as usize)?;
        }
        let Entry::Inline(content) = entry else { return None };
        let (digest, bundle, chunk) = *content;
        bundle_digests.push(digest);
        bundles.push(bundle);
        if has_chunks {
            chunks.push(chunk?);
        }
    }
    let batch = Arc::new(Batch { name: id.name, clock, bundles });
    Some(RecordedBatch { batch: HashedBatch { batch, id, bundle_digests }, chunks })
}

impl StoredBatch {
    fn create_damage_error(&self) -> StorageError {
        let Self { location, id, .. } = self;
        StorageError::damaged(LOG_NAME, format!("{location:?} does not hold {:?}", id.name))
    }
}

#[cfg(test)]
mod tests {
    use pelham_crypto::erasure::ErasureCode;
    use pelham_faultfs::MemoryFileSystem;
    use pelham_types::ValidatorIndex;
    use pelham_types::{BatchName, CurrencyCode, TransferId};

    use super::*;

    fn build_bundle(seed: u8, instruction_count: usize) -> Bundle {
        let build_instruction = |index: usize| Instruction {
            id: TransferId::from_u128(index as u128),
            creditor: AccountId([0, 119, u16::MAX][index % 3]),
            currency: CurrencyCode([*b"EUR", *b"EUR", *b"USD"][index % 3]),
            amount: [0, -1, 12_345, i64::MAX, i64::MIN][index % 5],
            payload_length: [0, 2048, u32::MAX][index % 3],
            payload_hash: Digest([seed; 32]),
            nonce: std::num::NonZeroU64::new(index as u64 % 2),
            ..Instruction::new_key(TransferId::nil(), TransferId::max())
        };
        let is_legacy = seed.is_multiple_of(3);
        let instructions = (0..instruction_count).map(build_instruction);
        let instructions =
            instructions.map(|x| if is_legacy { x.to_legacy() } else { x }).collect();
        let (chunk_root, signature) = (Digest([seed; 32]), Signature([seed; 64]));
        Bundle {
            debtor: AccountId(1),
            submitted_at_ms: (!is_legacy).then_some(1),
            expires_at_ms: 2,
            recipients: (seed % 4 > 1).then_some(pelham_types::Recipients {
                configuration_height: seed.into(),
                supervisor: None,
            }),
            envelope_lengths: vec![seed; Vec::len(&instructions) * usize::from(seed % 2)],
            instructions,
            chunk_root,
            data_chunk_count: std::num::NonZeroU8::new(seed % 2),
            signature,
            authority: None,
        }
    }

    /// Writes each list of bundles, with or without chunks, and checks what is read back.
    fn write_batches(batches: &[(&[&Bundle], bool)]) -> (LogReader, Vec<StoredBatch>) {
        let mut log = Log::create(MemoryFileSystem::new(0), LOG_NAME).unwrap();
        let (mut writer, mut stored) = (BatchWriter::default(), Vec::new());
        for (round, &(bundles, has_chunks)) in (1..).zip(batches) {
            let build_chunk =
                |bundle: &&Bundle| ErasureCode::new(2, 6).encode(&bundle.chunk_root.0).get_chunk(3);
            let chunks: Vec<_> = bundles.iter().filter(|_| has_chunks).map(build_chunk).collect();
            let bundles = bundles.iter().copied().cloned().collect();
            let clock =
                (round % 2 == 1).then_some(ClockReading { unix_ms: round, reset_height: 2 });
            let name = BatchName { round, author: ValidatorIndex(0) };
            let batch = Arc::new(Batch { name, clock, bundles });
            let hashed = Arc::new(HashedBatch::new(&Digest::ZERO, batch));
            let written = writer.append_batch(&mut log, hashed.clone(), &chunks);
            log.sync().unwrap();
            let budget = &mut ReadBudget::new(1);
            let recorded = read_batches(&log.get_reader(), &[&written], budget).unwrap().remove(0);
            assert_eq!(recorded.batch.batch, hashed.batch);
            assert_eq!(recorded.batch.bundle_digests, hashed.bundle_digests);
            assert_eq!(recorded.chunks, chunks);
            stored.push(written);
        }
        (log.get_reader(), stored)
    }

    #[test]
    fn repeated_bundle_is_a_reference_only_if_its_source_is_equivalent_and_cheap_to_read() {
        let (large, other, small) =
            (build_bundle(1, 100), build_bundle(2, 100), build_bundle(3, 2));
        let resigned = Bundle { signature: Signature([9; 64]), ..large.clone() };
        let cases = [
            ("same bundle", true, &large, true, true),
            ("fetched repeat", true, &large, false, true),
            ("source without chunks", false, &large, true, false),
            ("other signature", true, &resigned, true, false),
            ("small part of its source", true, &small, true, false),
        ];
        for (case, has_source_chunks, repeated, has_chunks, expected) in cases {
            let source = (&[&other, &large, &small][..], has_source_chunks);
            let (_, stored) = write_batches(&[source, (&[repeated], has_chunks)]);
            assert_eq!(stored[1].location.get_length() < 100, expected, "{case}");
        }
    }

    #[test]
    fn batch_without_bundles_lacks_no_chunk() {
        assert!(write_batches(&[(&[], false)]).1[0].has_chunks);
    }

    #[test]
    fn references_count_against_the_read_budget() {
        let (first, second) = (build_bundle(1, 100), build_bundle(2, 100));
        let (log, stored) = write_batches(&[
            (&[&first], true),
            (&[&second, &first], true),
            (&[&first, &second], true),
        ]);
        let batches: Vec<_> = stored.iter().collect();
        for (limit_bytes, expected_count) in [(1000, 2), (usize::MAX, 3)] {
            let recorded = read_batches(&log, &batches, &mut ReadBudget::new(limit_bytes));
            assert_eq!(recorded.unwrap().len(), expected_count);
        }
    }

    #[test]
    fn references_to_small_records_count_as_disk_accesses() {
        let bundles: Vec<_> = (0..40).map(|seed| build_bundle(seed, 1)).collect();
        let bundles: Vec<_> = bundles.iter().collect();
        let sources = bundles.chunks(1).map(|source| (source, true));
        let (log, stored) =
            write_batches(&Vec::from_iter(sources.chain([(&bundles[..], true); 3])));
        let batches: Vec<_> = stored[bundles.len()..].iter().collect();
        let recorded = read_batches(&log, &batches, &mut ReadBudget::new(1 << 20));
        assert_eq!(recorded.unwrap().len(), 2);
    }
}
