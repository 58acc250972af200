//! Starts cache misses early.
//!
//! A link is used twice a round, so where validators share cores its state has left the cache each
//! time. Loaded field by field, it would cost one memory latency after another.

const CACHE_LINE_BYTES: usize = 64;

/// Asks the processor to load `value`, without waiting for it.
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let (start, length) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value));
    let offsets = (0..length).step_by(CACHE_LINE_BYTES).chain(length.checked_sub(1));
    offsets.for_each(|offset| prefetch_line(start.wrapping_add(offset)));
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "std has no stable safe prefetch")]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, which never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
