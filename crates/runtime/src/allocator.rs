//! The memory allocator, which asks for transparent huge pages. See `journal/huge-pages.md` and
//! `journal/fresh-memory.md`.

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

/// `mi_option_purge_delay`, which the bindings omit.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Free memory returns to the kernel after this time. With mimalloc's default of 1 s, the buffers of
/// each round are faulted in again, which takes longer than filling them.
const PURGE_DELAY_MS: c_long = 60_000;

/// Every program that can run a validator gets this allocator.
#[global_allocator]
static ALLOCATOR: pelham_allocator::CachingAllocator = pelham_allocator::CachingAllocator;

/// Applies [`PURGE_DELAY_MS`], unless `MIMALLOC_PURGE_DELAY` is set. Call it before starting threads.
#[allow(unsafe_code, reason = "mimalloc's options have no safe interface")]
pub(crate) fn configure_allocator() {
    // SAFETY: the call stores one integer, and the option's index is in range.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails if a new version of mimalloc renumbers its options.
    #[test]
    #[allow(unsafe_code, reason = "mimalloc's options have no safe interface")]
    fn purge_delay_option_has_its_documented_default_until_it_is_configured() {
        // SAFETY: the call reads one integer, and the option's index is in range.
        let get_delay_ms = || unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(get_delay_ms(), 1000);
        configure_allocator();
        assert_eq!(get_delay_ms(), PURGE_DELAY_MS);
    }

    /// Fails if `MI_ENABLE_LARGE_PAGES=0` from `.cargo/config.toml` has no effect.
    #[test]
    #[allow(unsafe_code, reason = "mimalloc's size classes have no safe interface")]
    #[cfg(target_arch = "x86_64")]
    fn large_blocks_have_no_size_class() {
        // SAFETY: the call only computes a size.
        let block_bytes = unsafe { libmimalloc_sys::mi_good_size(257 << 10) };
        assert_eq!(block_bytes, 260 << 10);
    }
}
