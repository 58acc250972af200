//! An allocator that reuses the block that was freed last, which is still in the CPU's cache.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page. See
//! `journal/simulator-speed.md`.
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
/// The most free blocks that a thread keeps in each class.
const MAX_FREE_COUNT: usize = 256;

/// A stack of free blocks. Each block starts with the address of the next.
struct FreeList {
    head: Cell<*mut u8>,
    count: Cell<usize>,
}

thread_local! {
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const { FreeList { head: Cell::new(ptr::null_mut()), count: Cell::new(0) } }; CLASS_COUNT]
    };
}

/// mimalloc, behind a stack of small free blocks for each thread.
pub struct CachingAllocator;

/// Returns the size class of `layout`, and the layout of that class's blocks.
fn find_class(layout: Layout) -> Option<(usize, Layout)> {
    let class = layout.size().div_ceil(CLASS_BYTES);
    let block_layout = Layout::from_size_align(class * CLASS_BYTES, CLASS_BYTES).ok()?;
    (class < CLASS_COUNT && layout.align() <= CLASS_BYTES).then_some((class, block_layout))
}

// SAFETY: every block of a class comes from `MiMalloc` with that class's layout, which satisfies
// each layout of the class and has room for an address. A free block is in exactly one list.
unsafe impl GlobalAlloc for CachingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, layout)) = find_class(layout) else {
            return unsafe { MiMalloc.alloc(layout) };
        };
        FREE_LISTS.with(|lists| {
            let FreeList { head, count } = &lists[class];
            if count.get() == 0 {
                return unsafe { MiMalloc.alloc(layout) };
            }
            count.set(count.get() - 1);
            head.replace(unsafe { head.get().cast::<*mut u8>().read() })
        })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some((class, layout)) = find_class(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        FREE_LISTS.with(|lists| {
            let FreeList { head, count } = &lists[class];
            if count.get() == MAX_FREE_COUNT {
                return unsafe { MiMalloc.dealloc(block, layout) };
            }
            count.set(count.get() + 1);
            unsafe { block.cast::<*mut u8>().write(head.replace(block)) };
        });
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        if find_class(layout).is_none() && find_class(new_layout).is_none() {
            return unsafe { MiMalloc.realloc(block, layout, new_size) };
        }
        let new_block = unsafe { self.alloc(new_layout) };
        if !new_block.is_null() {
            unsafe { ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size)) };
            unsafe { self.dealloc(block, layout) };
        }
        new_block
    }
}
