//! The emulation of power losses adds little to the memory of the process that a benchmark measures.
#![allow(clippy::unwrap_used)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;

use pelham_faultfs::VolatileFileSystem;
use pelham_storage::{Access, File, FileSystem};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

thread_local! {
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[allow(unsafe_code, reason = "an allocator has no safe interface")]
// SAFETY: Each call is forwarded to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size() as isize);
        // SAFETY: The caller meets the same requirements.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size() as isize);
        // SAFETY: The caller meets the same requirements.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn create_file(file_system: &VolatileFileSystem) -> Arc<dyn File> {
    let file = file_system.create_file("a", Access::Buffered).unwrap();
    file_system.sync_directory().unwrap();
    file
}

#[test]
fn unsynced_writes_take_bounded_memory_and_end_with_the_process() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = VolatileFileSystem::open(&directory, None).unwrap();
    let (file, initial_bytes) = (create_file(&file_system), LIVE_BYTES.get());
    (0..256).for_each(|index| file.write_all_at(&[1; 1 << 16], index << 16).unwrap());
    let added_bytes = LIVE_BYTES.get() - initial_bytes;
    assert!(added_bytes < 2 << 20, "16 MiB of unsynced writes take {added_bytes} bytes");
    drop((file, file_system));
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 1);
    assert_eq!(std::fs::read(directory.path().join("a")).unwrap(), []);
}

#[test]
fn spilled_writes_match_a_model_under_overwrites_truncations_and_syncs() {
    let (directory, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let file_system = VolatileFileSystem::open(&directory, None).unwrap();
    let (file, mut expected, mut synced) = (create_file(&file_system), Vec::new(), Vec::new());
    for step in 0..400 {
        let start = rng.random_range(0..2 << 20);
        match rng.random_range(0..20) {
            0 => {
                file.sync_data().unwrap();
                synced = expected.clone();
            }
            1 | 2 => {
                expected.resize(start, 0);
                file.set_length(start as u64).unwrap();
            }
            _ => {
                let end = start + rng.random_range(1..1 << 19);
                expected.resize(expected.len().max(end), 0);
                expected[start..end].fill(step as u8);
                file.write_all_at(&expected[start..end], start as u64).unwrap();
            }
        }
        let start = rng.random_range(0..=expected.len());
        let mut bytes = vec![0; rng.random_range(0..=expected.len() - start)];
        file.read_exact_at(&mut bytes, start as u64).unwrap();
        assert!(expected[start..].starts_with(&bytes), "step {step}");
        assert!(std::fs::read(directory.path().join("a")).unwrap() == synced, "step {step}");
    }
}
