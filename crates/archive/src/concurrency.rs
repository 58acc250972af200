//! Work on several segments at once.

use std::{ops::Range, panic::resume_unwind, thread};

/// Returns the result of `process` for each of `indexes`, or the first error. The first index runs
/// on the calling thread, and each other on its own.
pub fn map_concurrently<T: Send, Error: Send>(
    mut indexes: Range<u32>,
    process: impl Fn(u32) -> Result<T, Error> + Sync,
) -> Result<Vec<T>, Error> {
    let (first_index, process) = (indexes.next(), &process);
    thread::scope(|scope| {
        let threads = Vec::from_iter(indexes.map(|index| scope.spawn(move || process(index))));
        let others = threads.into_iter().map(|x| x.join().unwrap_or_else(|x| resume_unwind(x)));
        first_index.map(process).into_iter().chain(others).collect()
    })
}
