//! A copy on disk of each filter of which memory holds only a part.
//!
//! A run interleaves the words of its filter, so loading any part reads all of it. With the copies,
//! opening an index reads no more than the memory limit. A copy is never synced: one that is absent
//! or invalid costs only that longer read.

use super::filter::{BLOCK_WORDS, Filter};
use super::pages::{BODY_BYTES, PageFile, PageWriter};
use super::run::Run;
use crate::error::IoContext;
use crate::{Access, FileSystem, Result};

/// Follows the name of the run's file.
pub(super) const FILTER_SUFFIX: &str = ".filter";

/// Writes a page with the word count, and then the filter, with checksums that depend on that count.
pub(super) fn write_filter(file_system: &dyn FileSystem, run: &Run, filter: &Filter) -> Result<()> {
    let name = format!("{}{FILTER_SUFFIX}", run.pages.name);
    let file = file_system.create_file(&name, Access::Direct).for_file(&name)?;
    let mut header = PageWriter::new(PageFile { name, file, salt: compute_salt(run, 0) }, 0);
    header.append_body(&[filter.word_count as u8])?;
    let salt = compute_salt(run, filter.word_count);
    let mut writer = PageWriter::new(PageFile { salt, ..header.finish()? }, 1);
    filter.get_bytes().chunks(BODY_BYTES).try_for_each(|body| writer.append_body(body))?;
    writer.finish().map(drop)
}

pub(super) fn read_filter(file_system: &dyn FileSystem, run: &Run) -> Option<Filter> {
    let name = format!("{}{FILTER_SUFFIX}", run.pages.name);
    let file = file_system.open_file(&name, Access::Direct).ok()?;
    let (mut pages, mut word_count) = (PageFile { name, file, salt: compute_salt(run, 0) }, 0);
    pages.scan_pages(0, 1, |body| word_count = usize::from(body[0])).ok()?;
    (1..BLOCK_WORDS).contains(&word_count).then_some(())?;
    pages.salt = compute_salt(run, word_count);
    let mut filter = Filter::new(run.descriptor.filter_block_count as usize, word_count).ok()?;
    let mut outputs = filter.get_words_mut().as_flattened_mut().chunks_mut(BODY_BYTES);
    let page_count = outputs.len();
    let copy_body = |body: &[u8]| {
        let output = outputs.next().unwrap_or_default();
        output.copy_from_slice(&body[..output.len()]);
    };
    pages.scan_pages(1, page_count, copy_body).ok()?;
    Some(filter)
}

fn compute_salt(run: &Run, word_count: usize) -> u64 {
    run.descriptor.salt.wrapping_add((word_count as u64 + 1) << 56)
}
