//! A file whose unsynced changes end with the process.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use pelham_storage::{File, PAGE_BYTES};
use rand::Rng;

use crate::faults::Faults;

/// A file on a real disk spills its unsynced writes beyond this size. They stand for the kernel's page
/// cache, so they must not count as the memory of the process.
const MAX_RESIDENT_BYTES: usize = 1 << 20;

#[derive(Debug)]
enum Change {
    Write {
        offset: u64,
        bytes: Vec<u8>,
    },
    /// A write whose bytes are at `range` of an unnamed file too. Only later changes can replace them there.
    SpilledWrite {
        range: Range<u64>,
        spill_file: Arc<fs::File>,
    },
    SetLength(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    /// The next sync writes the change.
    Dirty,
    /// A sync failed. As on Linux, the change stays readable but no later sync writes it.
    Dropped,
    /// The change is durable, and is kept only because it overrides a dropped one.
    Durable,
}

#[derive(Debug)]
struct State {
    /// `None` after power loss, which invalidates the handle.
    durable_file: Option<Arc<dyn File>>,
    length: u64,
    /// The changes that override `durable_file`, oldest first.
    changes: Vec<(Change, Status)>,
    /// Whether `length` counts toward the capacity.
    has_name: bool,
}

#[derive(Debug)]
pub(crate) struct CachedFile {
    faults: Arc<Mutex<Faults>>,
    state: Mutex<State>,
}

impl Change {
    fn apply_to_file(&self, file: &dyn File) -> io::Result<()> {
        match self {
            Self::Write { offset, bytes } => file.write_all_at(bytes, *offset),
            Self::SpilledWrite { range, spill_file } => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                spill_file.read_exact_at(&mut bytes, range.start)?;
                file.write_all_at(&bytes, range.start)
            }
            Self::SetLength(length) => file.set_length(*length),
        }
    }

    /// Applies the change to `buffer`, which holds the file's bytes from `start`.
    fn apply_to_buffer(&self, buffer: &mut [u8], start: u64) -> io::Result<()> {
        let end = start + buffer.len() as u64;
        let get_index = |offset: u64| (offset.clamp(start, end) - start) as usize;
        match self {
            Self::Write { offset, bytes } => {
                let target =
                    &mut buffer[get_index(*offset)..get_index(offset + bytes.len() as u64)];
                let skipped_bytes = (start.saturating_sub(*offset) as usize).min(bytes.len());
                target.copy_from_slice(&bytes[skipped_bytes..][..target.len()]);
            }
            Self::SpilledWrite { range, spill_file } => {
                let target = &mut buffer[get_index(range.start)..get_index(range.end)];
                spill_file.read_exact_at(target, range.start.max(start))?;
            }
            Self::SetLength(length) => buffer[get_index(*length)..].fill(0),
        }
        Ok(())
    }

    /// Applies none, all, a prefix or a random subset of the sectors of the change.
    fn apply_partially(&self, file: &dyn File, rng: &mut impl Rng) -> io::Result<()> {
        match (rng.random_range(0..4), self) {
            (0, _) => Ok(()),
            (1, Self::Write { offset, bytes }) => {
                file.write_all_at(&bytes[..rng.random_range(0..=bytes.len())], *offset)
            }
            (2, Self::Write { offset, bytes }) => {
                let sector_bytes = if rng.random() { 512 } else { PAGE_BYTES };
                (bytes.chunks(sector_bytes).zip((*offset..).step_by(sector_bytes)))
                    .filter(|_| rng.random_bool(0.7))
                    .try_for_each(|(sector, offset)| file.write_all_at(sector, offset))
            }
            _ => self.apply_to_file(file),
        }
    }
}

impl State {
    fn get_durable_file(&self) -> io::Result<Arc<dyn File>> {
        let error = || io::Error::other("the file handle was opened before a power loss");
        self.durable_file.clone().ok_or_else(error)
    }

    /// Returns the change that writes `bytes`. All spilled `changes` share one file in `spill_directory`.
    fn build_write(
        &self,
        bytes: &[u8],
        offset: u64,
        spill_directory: Option<&Path>,
    ) -> io::Result<Change> {
        let (mut resident_bytes, mut shared_file) = (bytes.len(), None);
        for (change, _) in self.changes.iter().filter(|_| spill_directory.is_some()) {
            match change {
                Change::Write { bytes, .. } => resident_bytes += bytes.len(),
                Change::SpilledWrite { spill_file, .. } => shared_file = Some(spill_file),
                Change::SetLength(_) => {}
            }
        }
        let Some(directory) = spill_directory.filter(|_| resident_bytes > MAX_RESIDENT_BYTES)
        else {
            return Ok(Change::Write { offset, bytes: bytes.to_vec() });
        };
        let spill_file = match shared_file {
            Some(file) => file.clone(),
            None => Arc::new(tempfile::tempfile_in(directory)?),
        };
        spill_file.write_all_at(bytes, offset)?;
        Ok(Change::SpilledWrite { range: offset..offset + bytes.len() as u64, spill_file })
    }

    fn update_length(&mut self, length: u64, faults: &mut Faults) {
        if self.has_name {
            faults.used_bytes = faults.used_bytes - self.length + length;
        }
        self.length = length;
    }
}

impl CachedFile {
    pub fn new(durable_file: Arc<dyn File>, faults: Arc<Mutex<Faults>>) -> io::Result<Arc<Self>> {
        let length = durable_file.get_length()?;
        faults.lock().used_bytes += length;
        let state =
            State { durable_file: Some(durable_file), length, changes: Vec::new(), has_name: true };
        Ok(Arc::new(Self { faults, state: Mutex::new(state) }))
    }

    /// Switches to another handle of the same durable file.
    pub fn replace_handle(&self, durable_file: Arc<dyn File>) {
        self.state.lock().durable_file = Some(durable_file);
    }

    /// Returns the file's space to the file system.
    pub fn release_name(&self) {
        let mut state = self.state.lock();
        if std::mem::take(&mut state.has_name) {
            self.faults.lock().used_bytes -= state.length;
        }
    }

    /// Persists a random part of the unsynced changes, and invalidates the handle.
    pub fn lose_power(&self, rng: &mut impl Rng) -> io::Result<()> {
        self.release_name();
        let mut state = self.state.lock();
        let Some(file) = state.durable_file.take() else { return Ok(()) };
        (state.changes.drain(..).filter(|(_, status)| *status == Status::Dirty))
            .try_for_each(|(change, _)| change.apply_partially(&*file, rng))
    }
}

impl File for CachedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let state = self.state.lock();
        let file = state.get_durable_file()?;
        if offset + buffer.len() as u64 > state.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let durable_bytes = (file.get_length()?.saturating_sub(offset) as usize).min(buffer.len());
        if durable_bytes > 0 {
            file.read_exact_at(&mut buffer[..durable_bytes], offset)?;
        }
        buffer[durable_bytes..].fill(0);
        state.changes.iter().try_for_each(|(change, _)| change.apply_to_buffer(buffer, offset))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        state.get_durable_file()?;
        let mut faults = self.faults.lock();
        faults.start_operation()?;
        let available_bytes =
            state.length.saturating_add(faults.get_free_bytes()).saturating_sub(offset);
        let is_complete = bytes.len() as u64 <= available_bytes;
        let bytes = if is_complete {
            bytes
        } else {
            &bytes[..available_bytes as usize / PAGE_BYTES * PAGE_BYTES]
        };
        if !bytes.is_empty() {
            let end = offset + bytes.len() as u64;
            let length = state.length.max(end);
            state.update_length(length, &mut faults);
            faults.written_bytes += bytes.len() as u64;
            let spill_directory = faults.spill_directory.clone();
            drop(faults);
            // Any write may survive a power loss. Those to an unlinked file do, which keeps reads fast.
            if !state.has_name && state.changes.is_empty() {
                state.get_durable_file()?.write_all_at(bytes, offset)?;
                return if is_complete { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) };
            }
            // Bounds the memory of a file that is overwritten in place and never synced.
            state.changes.retain(|(change, _)| match change {
                Change::Write { offset: start, bytes } => {
                    *start < offset || start + bytes.len() as u64 > end
                }
                Change::SpilledWrite { range, .. } => range.start < offset || range.end > end,
                Change::SetLength(_) => true,
            });
            let change = state.build_write(bytes, offset, spill_directory.as_deref())?;
            state.changes.push((change, Status::Dirty));
        }
        if is_complete { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn get_length(&self) -> io::Result<u64> {
        let state = self.state.lock();
        state.get_durable_file().map(|_| state.length)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        state.get_durable_file()?;
        let mut faults = self.faults.lock();
        faults.start_operation()?;
        if length.saturating_sub(state.length) > faults.get_free_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.update_length(length, &mut faults);
        state.changes.push((Change::SetLength(length), Status::Dirty));
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        let file = state.get_durable_file()?;
        self.faults.lock().start_operation()?;
        let verdict = self.faults.lock().check_file_sync();
        if matches!(verdict, Ok(false)) {
            return Ok(());
        }
        for (change, status) in
            state.changes.iter_mut().filter(|(_, status)| *status == Status::Dirty)
        {
            if verdict.is_ok() {
                change.apply_to_file(&*file)?;
            }
            *status = if verdict.is_ok() { Status::Durable } else { Status::Dropped };
        }
        let durable_count =
            state.changes.iter().take_while(|(_, status)| *status == Status::Durable).count();
        state.changes.drain(..durable_count);
        drop(state);
        verdict.and_then(|_| file.sync_data())
    }

    fn reserve_range(&self, offset: u64, length: u64) {
        if let Ok(file) = self.state.lock().get_durable_file() {
            file.reserve_range(offset, length);
        }
    }
}
