//! Segmented files, and logs whose segment size changes.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{io, ops::ControlFlow, sync::Arc};

use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, File, FileSystem, Log, LogPosition, SegmentedFile};
use rand::Rng;

fn read_file(file: &SegmentedFile) -> Vec<u8> {
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

#[test]
fn segmented_file_equals_a_vector_after_each_sync_and_power_loss() {
    let (disk, mut rng, mut expected) =
        (MemoryFileSystem::new(0), pelham_seed::create_rng(), Vec::new());
    let mut file = SegmentedFile::open(disk.clone(), "file").unwrap();
    for step in 0..2000 {
        let offset = rng.random_range(0..3000);
        if rng.random_ratio(1, 8) {
            file.set_length(offset as u64).unwrap();
            expected.resize(offset, 0);
        } else {
            let bytes = vec![rng.random(); rng.random_range(1..300)];
            file.write_all_at(&bytes, offset as u64).unwrap();
            expected.resize(expected.len().max(offset + bytes.len()), 0);
            expected[offset..][..bytes.len()].copy_from_slice(&bytes);
        }
        if step % 10 == 9 {
            file.sync_data().unwrap();
            disk.lose_power(rng.random());
            file = SegmentedFile::open_segmented(disk.clone(), "file", 128).unwrap();
        }
        assert_eq!(read_file(&file), expected, "step {step}");
        assert!(file.read_exact_at(&mut [0], expected.len() as u64).is_err());
    }
}

#[test]
fn resized_log_replays_every_record() {
    let disk = MemoryFileSystem::new(0);
    Log::create(disk.clone(), "log").unwrap();
    let mut expected = Vec::new();
    for segment_bytes in [None, Some(8192), Some(40_000), None, Some(4096)] {
        let mut replayed = Vec::new();
        let visit = |_, record: &[u8]| replayed.push(record.to_vec());
        let log = Log::open(disk.clone(), "log", LogPosition::START, visit).unwrap();
        assert_eq!(replayed, expected);
        let mut log = log.resize_segments(segment_bytes).unwrap();
        for _ in 0..15 {
            expected.push(vec![expected.len() as u8; 100]);
            log.append(expected.last().unwrap());
            log.sync().unwrap();
        }
        let mut record_count = 0;
        let count_record = |_, _: &[u8]| {
            record_count += 1;
            ControlFlow::Continue(())
        };
        log.get_reader().scan(LogPosition::START, count_record).unwrap();
        assert_eq!(record_count, expected.len());
        disk.lose_power(0);
    }
    assert!(disk.list_files().unwrap().contains(&"log.00000024.segment".to_owned()));
}

#[test]
fn only_an_unreadable_page_is_cleared() {
    let disk = MemoryFileSystem::new(0);
    let file = SegmentedFile::open(disk.clone(), "file").unwrap();
    let mut expected = vec![7; 3 * 4096 + 100];
    file.write_all_at(&expected, 0).unwrap();
    file.sync_data().unwrap();
    assert!(disk.fail_reads_at("file", 5000));
    assert!(!file.clear_unreadable_pages(10..4096).unwrap());
    assert!(file.clear_unreadable_pages(4090..4100).unwrap());
    assert!(!file.clear_unreadable_pages(0..expected.len() as u64).unwrap());
    expected[4096..8192].fill(0);
    assert_eq!(read_file(&file), expected);
}

/// Fails to open the file `denied_name` with `EACCES`, which a file mode cannot cause for root.
#[derive(Debug)]
struct RestrictedFileSystem {
    inner: Arc<MemoryFileSystem>,
    denied_name: &'static str,
}

impl FileSystem for RestrictedFileSystem {
    fn create_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.inner.create_file(name, access)
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        match name == self.denied_name {
            true => Err(io::ErrorKind::PermissionDenied.into()),
            false => self.inner.open_file(name, access),
        }
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn get_written_bytes(&self) -> u64 {
        self.inner.get_written_bytes()
    }

    fn generate_salt(&self) -> u64 {
        self.inner.generate_salt()
    }
}

#[test]
fn permission_error_names_the_segment() {
    let (inner, denied_name) = (MemoryFileSystem::new(1), "file.00000002.segment");
    let file = SegmentedFile::open_segmented(inner.clone(), "file", 128).unwrap();
    file.write_all_at(&[1; 512], 0).unwrap();
    let file = SegmentedFile::open(Arc::new(RestrictedFileSystem { inner, denied_name }), "file");
    let error = file.unwrap().read_exact_at(&mut [0; 512], 0).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::PermissionDenied);
    assert!(error.to_string().contains(denied_name), "{error}");
}
