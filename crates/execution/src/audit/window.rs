//! Reads and verifies several heights in parallel.

use pelham_types::Height;
use rayon::prelude::*;

use super::{AuditError, height::VerifiedHeight, retry_read, source::Source};

/// The number of heights in a window. Two windows are in memory at a time.
pub const WINDOW_HEIGHTS: usize = 64;

pub type Window = Vec<(Height, Result<VerifiedHeight, AuditError>)>;

pub fn read_window(source: &Source, heights: impl Iterator<Item = Height>) -> Window {
    let read_height = |height| (height, retry_read(|| VerifiedHeight::read(source, height)));
    Vec::from_iter(heights.take(WINDOW_HEIGHTS)).into_par_iter().map(read_height).collect()
}
