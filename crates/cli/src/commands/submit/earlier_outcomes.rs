//! Keeps an earlier run's final outcomes, which a run with unknown ones cannot replace.

use std::{fs, io, path::Path};

use anyhow::Context;
use pelham_payments::payment_file;

use super::input::Input;

/// Copies `NAME.outcomes.csv` to the first unused `NAME.outcomes.NUMBER.csv` if it has a final
/// outcome, and a pacs.002 or camt.025 likewise.
pub fn keep_final_outcomes(input: &Input) -> anyhow::Result<()> {
    let path = &input.output_path;
    let context = || format!("cannot keep the earlier outcomes in {}", path.display());
    if !path.is_file() || !has_final_outcome(path, input.is_message()).with_context(context)? {
        return Ok(());
    }
    let extension = path.extension().unwrap_or_default().display();
    let mut paths = (1_u64..).map(|number| path.with_extension(format!("{number}.{extension}")));
    let kept_path = paths.find(|path| fs::symlink_metadata(path).is_err()).with_context(context)?;
    crate::files::copy_file(path, &kept_path).with_context(context)?;
    tracing::warn!("the earlier outcomes are kept in {}", kept_path.display());
    Ok(())
}

fn has_final_outcome(path: &Path, is_message: bool) -> io::Result<bool> {
    if !is_message {
        return Ok(payment_file::has_final_outcome(fs::File::open(path)?));
    }
    let report = String::from_utf8_lossy(&fs::read(path)?).into_owned();
    let mut statuses = ["<TxSts>", "<StsCd>"].into_iter().flat_map(|tag| report.split(tag).skip(1));
    Ok(statuses.any(|status| !status.starts_with("PDNG") && !status.starts_with("ACSP")))
}
