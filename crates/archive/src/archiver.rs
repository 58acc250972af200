//! Chooses the segments that leave the data directory, and moves them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use pelham_execution::{
    CHUNK_LOG_NAMES, ID_CHAIN_NAME, INDEX_NAME, SealedCounts, Store, StoreError,
};
use pelham_storage::{
    Access, ArchiveFailure, File, FileSystem, IoContext, Log, PAGE_BYTES, Result, SegmentedFile,
    Series, StorageError,
};
use twox_hash::XxHash3_64;

use crate::{
    ArchivedFileSystem, MountCheck,
    backend::{create_damage_error, read_new_object},
    catalog::{CatalogEntry, Damage},
    concurrency::map_concurrently,
    generations::LogGeneration,
    object::{PART_BYTES, SegmentObjects, count_parts},
};

const RESERVE_NAME: &str = "archive.reserve";
const RESERVE_BYTES: usize = 64 << 10;
const MIN_SEGMENT_BYTES: u64 = 256 << 10;
const MAX_VERIFICATION_ATTEMPT_COUNT: usize = 3;

/// The disk space of each file.
type FileSizes = BTreeMap<String, u64>;

/// Identifies the bytes of one read of a whole segment.
#[derive(PartialEq, Eq)]
struct ContentHash {
    length_bytes: u64,
    part_hashes: Vec<u64>,
}

/// Calls `visit` with the index and the bytes of each part of the segment `file`, and with its length. If
/// `is_damaged`, zeros replace the pages that the disk cannot read.
fn read_parts(
    name: &str,
    file: &dyn File,
    is_damaged: bool,
    mut visit: impl FnMut(u64, &[u8], u64) -> Result<()>,
) -> Result<ContentHash> {
    let (length_bytes, mut part_hashes) = (file.get_length().for_file(name)?, Vec::new());
    for part in 0..count_parts(length_bytes) {
        let mut data = vec![0; (length_bytes - part * PART_BYTES).min(PART_BYTES) as usize];
        let step_bytes = if is_damaged { PAGE_BYTES } else { PART_BYTES as usize };
        let offsets = (part * PART_BYTES..).step_by(step_bytes);
        for (bytes, offset) in data.chunks_mut(step_bytes).zip(offsets) {
            match file.read_exact_at(bytes, offset).for_file(name) {
                Err(error) if is_damaged && error.get_unreadable_file().is_some() => {}
                result => result?,
            }
        }
        part_hashes.push(XxHash3_64::oneshot(&data));
        visit(part, &data, length_bytes)?;
    }
    Ok(ContentHash { length_bytes, part_hashes })
}

/// Returns the size of log segments that lets a directory stay under `max_hot_bytes`.
pub fn choose_segment_bytes(max_hot_bytes: u64) -> u32 {
    (max_hot_bytes / 32).clamp(MIN_SEGMENT_BYTES, Log::DEFAULT_SEGMENT_BYTES.into()) as u32
}

/// Returns the disk space of a data directory without its ID index and its ID chain.
pub fn measure_hot_bytes(file_system: &ArchivedFileSystem) -> Result<u64> {
    Ok(measure_files(&*file_system.local)?.values().sum())
}

/// Returns the disk space of the ID index and the ID chain, which never move to the archive.
pub fn measure_id_bytes(file_system: &ArchivedFileSystem) -> Result<u64> {
    Ok(measure_selected_files(&*file_system.local, is_id_file)?.values().sum())
}

/// Creates the file whose removal makes room for the catalog on a full disk, unless it exists.
pub fn reserve_space(file_system: &ArchivedFileSystem) -> Result<()> {
    let local = &file_system.local;
    let length = local.open_file(RESERVE_NAME, Access::Buffered).and_then(|x| x.get_length());
    if length.is_ok_and(|length| length == RESERVE_BYTES as u64) {
        return Ok(());
    }
    // A compressing file system would allocate nothing for zeros.
    let bytes = std::iter::repeat_with(|| local.generate_salt().to_le_bytes()).flatten();
    let file = local.create_file(RESERVE_NAME, Access::Buffered).for_file(RESERVE_NAME)?;
    file.write_all_at(&Vec::from_iter(bytes.take(RESERVE_BYTES)), 0).for_file(RESERVE_NAME)
}

fn log_retention_failure(error: &StoreError) {
    tracing::warn!("cannot update the local copies of archived open payments: {error}");
}

fn is_log(series: &Series) -> bool {
    *series == Series::from_log_name(&series.name)
}

fn is_id_file(name: &str) -> bool {
    name.starts_with(INDEX_NAME) || name.starts_with(ID_CHAIN_NAME)
}

/// Omits the files of the IDs.
fn measure_files(local: &dyn FileSystem) -> Result<FileSizes> {
    measure_selected_files(local, |name| !is_id_file(name))
}

fn measure_selected_files(
    local: &dyn FileSystem,
    is_selected: impl Fn(&str) -> bool,
) -> Result<FileSizes> {
    let mut sizes = FileSizes::new();
    let names = local.list_files().for_file("the data directory")?;
    for name in names.into_iter().filter(|name| is_selected(name)) {
        match local.open_file(&name, Access::Buffered).and_then(|file| file.get_allocated_bytes()) {
            Ok(size_bytes) => _ = sizes.insert(name, size_bytes),
            // A temporary file that has just been renamed, or a file of another user.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied
                ) => {}
            Err(error) => return Err(error).for_file(&name),
        }
    }
    Ok(sizes)
}

/// The copies of open payments may take this much under any `max_hot_bytes`.
const MIN_RETAINED_LIMIT_BYTES: u64 = 1 << 20;

fn compute_retained_limit(directory_bytes: u64) -> u64 {
    (directory_bytes / 4).max(MIN_RETAINED_LIMIT_BYTES)
}

/// The single mover of a data directory's segments. After an error it may simply be called again.
#[derive(Debug)]
pub struct Archiver {
    file_system: Arc<ArchivedFileSystem>,
    max_hot_bytes: u64,
    /// The last quarter of `max_hot_bytes` is for what is written while segments move.
    target_bytes: u64,
    /// The limit on the copies of open payments, which no move frees.
    max_retained_bytes: u64,
    /// The most segments that move at once.
    max_upload_count: u32,
    /// By series name, the generations that the catalog does not have yet.
    new_generations: BTreeMap<String, u64>,
    /// The local segments that differ from their objects in the catalog. They stay, and reads use them.
    differing_names: BTreeSet<String>,
    mount_check: Option<MountCheck>,
}

impl Archiver {
    /// Creates an archiver that keeps `file_system` under `max_hot_bytes`.
    pub fn new(file_system: Arc<ArchivedFileSystem>, max_hot_bytes: u64) -> Self {
        Self {
            file_system,
            max_hot_bytes,
            target_bytes: max_hot_bytes / 4 * 3,
            max_retained_bytes: compute_retained_limit(max_hot_bytes),
            max_upload_count: 1,
            new_generations: BTreeMap::new(),
            differing_names: BTreeSet::new(),
            mount_check: None,
        }
    }

    /// Moves up to `max_upload_count` segments of a series at once, each on its own thread.
    pub fn with_concurrent_uploads(self, max_upload_count: u32) -> Self {
        Self { max_upload_count, ..self }
    }

    /// Limits the copies of open payments by `capacity_bytes` too, if that is below `max_hot_bytes`. It is the size
    /// to which the directory can grow on its disk.
    pub fn set_disk_capacity(&mut self, capacity_bytes: u64) {
        self.max_retained_bytes = compute_retained_limit(self.max_hot_bytes.min(capacity_bytes));
    }

    /// Makes the first move, and each check before it, pass `mount_check`.
    pub fn with_mount_check(self, mount_check: Option<MountCheck>) -> Self {
        Self { mount_check, ..self }
    }

    /// Fails unless the archive answers, and is the one that holds this directory's segments. So
    /// nothing moves to an empty mount point or to a mistyped bucket.
    pub fn check_archive(&self) -> Result<()> {
        let reader = &self.file_system.reader;
        let (backend, probe_key) = (reader.get_backend()?, reader.get_probe_key());
        if !self.file_system.get_catalog().entries.is_empty() {
            if backend.has_object(&probe_key)? {
                self.mount_check.iter().for_each(|check| check.record_use(self.file_system.owner));
                return Ok(());
            }
            reader.check_archive()?;
        } else if let Some(mount_check) = &self.mount_check {
            mount_check.check_mount(self.file_system.owner)?;
        }
        backend.create_object(&probe_key, Bytes::from_static(b"Pelham archive\n"))?;
        Ok(read_new_object(backend, &probe_key)?.map(drop)?)
    }

    /// Writes the `generations/N` objects of this directory's segments again if they are missing,
    /// unreadable or outdated. With them a later disk's import need not verify each chunk.
    pub fn restore_generations(&self) -> Result<()> {
        if self.file_system.get_catalog().entries.is_empty() {
            return Ok(());
        }
        self.check_archive()?;
        self.file_system.append_missing_generations()
    }

    /// Brings back one archived segment of the ID chain. Returns whether any was archived.
    fn recall_id_segment(&self, store: &Store) -> Result<bool> {
        let (catalog, series) =
            (self.file_system.get_catalog(), Series::from_file_name(ID_CHAIN_NAME));
        let Some(entry) = catalog.get_entry(&series) else { return Ok(false) };
        let names = self.file_system.list_files().for_file(ID_CHAIN_NAME)?;
        let is_absent = |index: &u32| names.binary_search(&series.get_file_name(*index)).is_err();
        match (0..entry.segment_count).find(is_absent) {
            Some(index) => store.recall_id_segment(index)?,
            None => self.file_system.forget_series(&series)?,
        }
        Ok(true)
    }

    /// Moves the next sealed segments of `store` if the directory is too large. Returns whether any
    /// segment has moved, in either direction, or the copies of open payments need a further call.
    pub fn move_segment(&mut self, store: &Store) -> std::result::Result<bool, StoreError> {
        let sizes = measure_files(&*self.file_system.local)?;
        // This also replaces a damaged copy of the catalog. On a full disk a move must come first.
        _ = self.file_system.report_damage(store);
        let is_move_due =
            sizes.values().sum::<u64>() > self.target_bytes || self.find_leftover(&sizes).is_some();
        if is_move_due && self.move_store_segments(store, self.max_retained_bytes)? {
            return Ok(true);
        }
        Ok(self.recall_id_segment(store)?
            || self.update_retained_payments(store, self.max_retained_bytes))
    }

    /// Calls [`Self::free_space`] for the open `store` of a nearly full disk. [`Self::move_segment`] later
    /// copies what open payments need from those segments.
    pub fn free_store_space(&mut self, store: &Store) -> std::result::Result<bool, StoreError> {
        Ok(self.move_store_segments(store, 0)? || self.update_retained_payments(store, 0))
    }

    /// Calls [`Store::update_retained_payments`]. A failure stops no move, and the next call repeats it.
    fn update_retained_payments(&self, store: &Store, max_bytes: u64) -> bool {
        let get_last_name = |x: &CatalogEntry| x.series.get_file_name(x.segment_count - 1);
        let catalog = self.file_system.get_catalog();
        let entries = catalog.entries.iter().filter(|entry| !is_id_file(&entry.series.name));
        let result =
            store.update_retained_payments(&Vec::from_iter(entries.map(get_last_name)), max_bytes);
        result.inspect_err(log_retention_failure).unwrap_or(false)
    }

    fn move_store_segments(
        &mut self,
        store: &Store,
        max_retained_bytes: u64,
    ) -> std::result::Result<bool, StoreError> {
        let retain_payments = |names: &[String]| {
            let result = store.retain_open_payments(names, max_retained_bytes);
            _ = result.inspect_err(log_retention_failure);
        };
        let sealed_counts = store.count_sealed_segments()?;
        let result = self.move_oldest_segments(&sealed_counts, Some(store), retain_payments);
        _ = self.file_system.report_damage(store);
        if !matches!(result, Ok(false)) {
            store.close_segments();
        }
        Ok(result?)
    }

    /// Moves one sealed segment, or several while the directory is too large.
    /// Returns whether there was one.
    ///
    /// The segments are the oldest of the series that has the most sealed data. So the small files
    /// that locate a transfer stay local for the longest time.
    pub fn free_space(&mut self, sealed_counts: &SealedCounts) -> Result<bool> {
        self.move_oldest_segments(sealed_counts, None, |_| ())
    }

    /// Only an open `store` can verify a segment of the history. Without one it becomes suspect.
    /// `prepare_move` gets the names of the segments while they are still local.
    fn move_oldest_segments(
        &mut self,
        sealed_counts: &SealedCounts,
        store: Option<&Store>,
        prepare_move: impl FnOnce(&[String]),
    ) -> Result<bool> {
        let (sizes, catalog) =
            (measure_files(&*self.file_system.local)?, self.file_system.get_catalog());
        if self.remove_leftover(&sizes, sealed_counts, store)? {
            return Ok(true);
        }
        let candidates = sealed_counts.iter().filter_map(|(series, sealed_count)| {
            let first_index = catalog.get_entry(series).map_or(0, |entry| entry.segment_count);
            let names = (first_index..*sealed_count).map(|index| series.get_file_name(index));
            let sealed_bytes: u64 = names.filter_map(|name| sizes.get(&name)).sum();
            (first_index < *sealed_count).then_some((
                sealed_bytes,
                series,
                first_index..*sealed_count,
            ))
        });
        let Some((sealed_bytes, series, indexes)) = candidates.max_by_key(|(bytes, ..)| *bytes)
        else {
            return Ok(false);
        };
        let excess_bytes = sizes.values().sum::<u64>().saturating_sub(self.target_bytes);
        let excess_count = excess_bytes / (sealed_bytes / indexes.len() as u64).max(1);
        let count = (excess_count + 1).min(self.max_upload_count.into()) as u32;
        let indexes = indexes.start..indexes.end.min(indexes.start + count);
        prepare_move(&Vec::from_iter(indexes.clone().map(|index| series.get_file_name(index))));
        self.move_sealed_segments(series, indexes, store)?;
        Ok(true)
    }

    /// Moves the segments `indexes`, which must be sealed and the first local ones of `series`.
    pub fn move_sealed_segments(
        &mut self,
        series: &Series,
        indexes: Range<u32>,
        store: Option<&Store>,
    ) -> Result<()> {
        self.check_archive()?;
        self.archive_segments(series, indexes.clone(), store)?;
        self.remove_local_files(&Vec::from_iter(indexes.map(|index| series.get_file_name(index))))?;
        self.mount_check.iter().for_each(|check| check.record_use(self.file_system.owner));
        // The first move changes the probe's key.
        self.check_archive()
    }

    /// Returns a local segment that the catalog already lists, and that may equal its objects.
    fn find_leftover(&self, sizes: &FileSizes) -> Option<(CatalogEntry, u32)> {
        let catalog = self.file_system.get_catalog();
        let mut names = sizes.keys().filter(|name| !self.differing_names.contains(*name));
        names
            .find_map(|name| catalog.find_segment(name))
            .map(|(entry, index)| (entry.clone(), index))
    }

    /// Removes a file that the catalog already lists, as after a crash. It is verified again, and stays
    /// if it differs, because it may also come from a backup that was copied over the directory.
    fn remove_leftover(
        &mut self,
        sizes: &FileSizes,
        sealed_counts: &SealedCounts,
        store: Option<&Store>,
    ) -> Result<bool> {
        let Some((entry, index)) = self.find_leftover(sizes) else { return Ok(false) };
        if !sealed_counts.iter().any(|(series, count)| *series == entry.series && index < *count) {
            return Ok(false);
        }
        let objects = self.file_system.locate_segment(&entry, index);
        self.check_archive()?;
        let (_, damage) = self.verify_and_upload(&objects, store).inspect_err(|error| {
            if matches!(error, StorageError::Archive(ArchiveFailure::Damaged { .. })) {
                self.differing_names.insert(objects.file_name.clone());
            }
        })?;
        self.file_system.update_catalog(|catalog| catalog.unreported_damage.extend(damage));
        self.remove_local_files(&[objects.file_name])?;
        Ok(true)
    }

    /// Adds the segments `indexes` to the catalog, either all or none.
    fn archive_segments(
        &mut self,
        series: &Series,
        indexes: Range<u32>,
        store: Option<&Store>,
    ) -> Result<()> {
        let index = indexes.start;
        let (file_system, catalog) = (self.file_system.clone(), self.file_system.get_catalog());
        let generation = *self.new_generations.entry(series.name.clone()).or_insert_with(|| {
            let entry = catalog.get_entry(series);
            entry.map_or_else(|| file_system.generate_salt(), |entry| entry.get_generation(index))
        });
        let upload_segment = |index| {
            self.verify_and_upload(
                &SegmentObjects::new(file_system.owner, series, generation, index),
                store,
            )
        };
        let uploads = map_concurrently(indexes, upload_segment).inspect_err(|error| {
            if matches!(error, StorageError::Archive(ArchiveFailure::Damaged { .. })) {
                self.new_generations.insert(series.name.clone(), file_system.generate_salt());
            }
        })?;
        // The mount may have gone during the uploads.
        self.check_archive()?;
        let last_generation = catalog.get_entry(series).map(|entry| entry.get_generation(index));
        if CHUNK_LOG_NAMES.contains(&&*series.name) && last_generation != Some(generation) {
            file_system.append_generation(&LogGeneration {
                log_name: series.name.clone(),
                generation,
                first_segment_index: index,
                log_format: Log::export_format(&*file_system.local, &series.name)?,
            })?;
        }
        for (length_bytes, damage) in uploads {
            file_system.update_catalog(|catalog| {
                catalog.push_segment(series, generation, length_bytes);
                catalog.unreported_damage.extend(damage);
            });
        }
        self.new_generations.remove(&series.name);
        Ok(())
    }

    /// Uploads a segment, and returns its length. It also returns its damage, unless it has passed
    /// the verification. A damaged segment moves all the same, because its other records may hold
    /// the only copies of some chunks.
    fn verify_and_upload(
        &self,
        objects: &SegmentObjects,
        store: Option<&Store>,
    ) -> Result<(u64, Option<Damage>)> {
        let (SegmentObjects { series, index, file_name: name, .. }, local) =
            (objects, &self.file_system.local);
        let describe_damage = |reason: String| Damage { file_name: name.clone(), reason };
        let access = if is_log(series) { Access::Direct } else { Access::Buffered };
        let file = match local.open_file(name, access).for_file(name) {
            // A missing segment is listed without objects, so that the later ones can move.
            Err(error @ StorageError::Damaged { .. }) => {
                return Ok((0, Some(describe_damage(error.to_string()))));
            }
            result => result?,
        };
        // The verification reads between this read and the upload, so equal hashes cover it too.
        let initial_hash = read_parts(name, &*file, false, |_, _, _| Ok(()));
        let result = initial_hash.and_then(|hash| {
            match is_log(series) {
                true => Log::verify_segment(local.clone(), &series.name, *index)?,
                false => SegmentedFile::verify_segment(local.clone(), &series.name, *index)?,
            }
            Ok(hash)
        });
        let is_verified = result.is_ok() && (is_log(series) || self.verify_heights(name, store)?);
        match result.and_then(|hash| Ok((hash, self.upload_segment(objects, &*file, false)?))) {
            Err(error) if error.get_unreadable_file() == Some(name) => Ok((
                self.upload_segment(objects, &*file, true)?.length_bytes,
                Some(describe_damage(error.to_string())),
            )),
            result => {
                let (initial, uploaded) = result?;
                let reason = (!is_verified || initial != uploaded)
                    .then(|| format!("{name} has moved to the archive unverified"));
                Ok((uploaded.length_bytes, reason.map(describe_damage)))
            }
        }
    }

    /// Returns whether `store` has read the heights of its history's segment `name`, and has durably
    /// reported any damage. The attempts are limited, because segments must move even if an object
    /// stays unreadable.
    fn verify_heights(&self, name: &str, store: Option<&Store>) -> Result<bool> {
        for store in store.into_iter().cycle().take(MAX_VERIFICATION_ATTEMPT_COUNT) {
            if store.verify_history_segment(name).is_ok() {
                return Ok(store.damage.save_report().is_ok());
            }
            self.file_system.reader.get_backend()?.wait_for_retry();
        }
        Ok(false)
    }

    /// Writes and compares every part that [`read_parts`] yields.
    fn upload_segment(
        &self,
        objects: &SegmentObjects,
        file: &dyn File,
        is_damaged: bool,
    ) -> Result<ContentHash> {
        let (name, backend) = (&objects.file_name, self.file_system.reader.get_backend()?);
        let mut result = Ok(());
        let hash = read_parts(name, file, is_damaged, |part, data, length_bytes| {
            let (key, object) =
                (objects.get_key(part), objects.encode_part(part, data, length_bytes));
            backend.create_object(&key, object.clone())?;
            match read_new_object(backend, &key)? {
                Ok(stored) if stored == object => {}
                Ok(_) => {
                    let reason = "it differs from the local segment, which is kept";
                    return Err(create_damage_error(&key, reason).into());
                }
                // The later parts are written first, so that one retry finds them all.
                Err(delay) => result = Err(delay),
            }
            Ok(())
        })?;
        Ok(result.map(|()| hash)?)
    }

    fn remove_local_files(&self, names: &[String]) -> Result<()> {
        let local = &self.file_system.local;
        match self.file_system.save_catalog() {
            Err(StorageError::DiskFull { .. }) => {
                local.remove_file(RESERVE_NAME).for_file(RESERVE_NAME)?;
                local.sync_directory().for_file(RESERVE_NAME)?;
                self.file_system.save_catalog()
            }
            result => result,
        }?;
        names.iter().try_for_each(|name| local.remove_file(name).for_file(name))?;
        local.sync_directory().for_file("the data directory")
    }
}
