//! An allocator that reuses the block that was freed last, which is still in the CPU's cache.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page. See
//! `journal/huge-pages.md`.
#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use mimalloc::MiMalloc;

/// The difference between two size classes, and the alignment of their blocks.
const CLASS_BYTES: usize = 16;
const CLASS_COUNT: usize = 129;
/// A thread keeps free blocks of about this total size in each class, so at most 2 MiB.
const MAX_FREE_BYTES: usize = 16 << 10;

/// A stack of free blocks. Each block starts with the address of the next.
struct FreeList {
    head: Cell<*mut u8>,
    count: Cell<usize>,
}

/// A thread's list for each class.
struct FreeLists([FreeList; CLASS_COUNT]);

thread_local! {
    static FREE_LISTS: FreeLists = const {
        FreeLists([const { FreeList { head: Cell::new(ptr::null_mut()), count: Cell::new(0) } }; _])
    };
}

impl FreeList {
    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        self.count.set(self.count.get().checked_sub(1)?);
        // SAFETY: the list is not empty, and owns its blocks.
        Some(self.head.replace(unsafe { self.head.get().cast::<*mut u8>().read() }))
    }

    /// Returns false if the list is full.
    ///
    /// # Safety
    /// `block` is free, and has this list's size, which is `block_bytes`.
    #[inline]
    unsafe fn try_push_block(&self, block: *mut u8, block_bytes: usize) -> bool {
        let has_room = self.count.get() * block_bytes < MAX_FREE_BYTES;
        if has_room {
            self.count.set(self.count.get() + 1);
            unsafe { block.cast::<*mut u8>().write(self.head.replace(block)) };
        }
        has_room
    }
}

impl Drop for FreeLists {
    fn drop(&mut self) {
        for (class, list) in self.0.iter().enumerate() {
            while let Some(block) = list.pop_block() {
                // SAFETY: the block is free, and comes from `MiMalloc` with this layout.
                unsafe { MiMalloc.dealloc(block, get_block_layout(class)) };
            }
        }
    }
}

/// mimalloc, behind a stack of small free blocks for each thread.
pub struct CachingAllocator;

#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    let class = layout.size().div_ceil(CLASS_BYTES);
    (class < CLASS_COUNT && layout.align() <= CLASS_BYTES).then_some(class)
}

#[inline]
fn get_block_layout(class: usize) -> Layout {
    Layout::from_size_align(class * CLASS_BYTES, CLASS_BYTES).expect("class is below CLASS_COUNT")
}

// SAFETY: every block of a class comes from `MiMalloc` with that class's layout, which satisfies
// each layout of the class and has room for an address. A free block is in exactly one list.
// A thread that has dropped its lists uses `MiMalloc` directly.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = find_class(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let block = FREE_LISTS.try_with(|lists| lists.0[class].pop_block());
        block.ok().flatten().unwrap_or_else(|| unsafe { MiMalloc.alloc(get_block_layout(class)) })
    }

    /// mimalloc knows which large blocks are fresh, and does not write to those.
    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(find_class(layout).map_or(layout, get_block_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = find_class(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        let push_block = |lists: &FreeLists| unsafe {
            lists.0[class].try_push_block(block, class * CLASS_BYTES)
        };
        if FREE_LISTS.try_with(push_block) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, get_block_layout(class)) };
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (find_class(layout), find_class(new_layout)) {
            (None, None) => return unsafe { MiMalloc.realloc(block, layout, new_size) },
            (class, new_class) if class == new_class => return block,
            _ => {}
        }
        let new_block = unsafe { self.alloc(new_layout) };
        if !new_block.is_null() {
            unsafe { ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size)) };
            unsafe { self.dealloc(block, layout) };
        }
        new_block
    }
}

#[cfg(test)]
mod tests {
    use std::{hint::black_box, thread};

    use super::*;

    #[global_allocator]
    static ALLOCATOR: CachingAllocator = CachingAllocator;

    fn count_free_bytes(class: usize) -> usize {
        FREE_LISTS.with(|lists| lists.0[class].count.get()) * class * CLASS_BYTES
    }

    #[test]
    fn the_last_freed_block_is_reused_and_the_free_ones_are_bounded() {
        let get_address = |block: Vec<u8>| black_box(block.as_ptr().addr());
        assert_eq!(get_address(vec![1; 1000]), get_address(vec![1; 1008]));
        let blocks = thread::spawn(|| vec![vec![1_u8; 1024]; 100]).join().unwrap();
        drop(black_box(blocks));
        assert_eq!(count_free_bytes(1024 / CLASS_BYTES), MAX_FREE_BYTES);
    }

    #[test]
    fn blocks_keep_their_content_and_alignment_across_sizes_and_threads() {
        #[repr(align(64))]
        struct Aligned(u8);

        let resize_blocks = |mut blocks: Vec<Vec<u8>>| {
            for (index, block) in blocks.iter_mut().enumerate() {
                assert!(block.iter().all(|byte| *byte == index as u8));
                block.resize((block.len() * 31 + index) % 5000, index as u8);
                block.shrink_to_fit();
                assert!(black_box(vec![0_u8; block.len()]).iter().all(|byte| *byte == 0));
                let aligned = black_box(Box::new(Aligned(1)));
                assert_eq!((ptr::from_ref(&*aligned).addr() % 64, aligned.0), (0, 1));
            }
            blocks
        };
        let mut blocks = vec![Vec::new(); 1000];
        for _ in 0..20 {
            blocks = thread::spawn(move || resize_blocks(blocks)).join().unwrap();
            blocks = resize_blocks(blocks);
        }
    }
}
