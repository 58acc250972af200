//! Shows the progress of an audit, and saves it for the next one.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pelham_execution::{Audit, AuditError, AuditReport, AuditState};

use crate::files::{check_writable, read_file, write_file};

/// The time between two saves, and between two progress lines without a terminal.
const INTERVAL: Duration = Duration::from_secs(5);
const MAX_STATE_BYTES: usize = 1 << 30;

pub struct AuditProgress {
    state_file: Option<PathBuf>,
    saved_state: Option<AuditState>,
    save_result: anyhow::Result<()>,
}

impl AuditProgress {
    /// Reads `state_file` if it exists. A file with other content is an error, and is kept.
    pub fn new(state_file: Option<PathBuf>) -> anyhow::Result<Self> {
        state_file.as_deref().map(check_writable).transpose()?;
        let read_state = |path: &Path| {
            AuditState::decode(&path.to_string_lossy(), &read_file(path, MAX_STATE_BYTES)?)
                .context("cannot resume from --state-file; remove it to audit from the genesis")
        };
        let saved_state =
            state_file.as_deref().filter(|path| path.exists()).map(read_state).transpose()?;
        Ok(Self { state_file, saved_state, save_result: Ok(()) })
    }

    pub fn run_audit(&mut self, mut audit: Audit) -> Result<AuditReport, AuditError> {
        if let Some(state) = self.saved_state.take()
            && !audit.resume(state)?
        {
            eprintln!(
                "--state-file is of another or a newer data directory, or lacks recent batches; \
                 auditing from the genesis"
            );
        }
        let (checkpoint_height, last_height) =
            (audit.get_checkpoint_height(), audit.get_last_height());
        let style = ProgressStyle::with_template("{wide_bar} {msg}, {eta} left");
        let bar = ProgressBar::new(last_height)
            .with_style(style.expect("the template is valid"))
            .with_finish(ProgressFinish::AndClear);
        let mut due_at = Instant::now();
        audit.run(|report, state| {
            let AuditReport { executed_height: height, entry_count, .. } = *report;
            bar.set_position(height);
            bar.set_message(format!("height {height} of {last_height}, {entry_count} transfers"));
            if height == report.resumed_height {
                bar.reset_eta();
            }
            let is_due = Instant::now() >= due_at;
            if is_due {
                due_at = Instant::now() + INTERVAL;
                if bar.is_hidden() {
                    eprintln!("{}", bar.message());
                }
            }
            if let Some((path, state)) = self.state_file.as_deref().zip(state)
                && (is_due || height == checkpoint_height)
            {
                self.save_result = write_file(path, &state.encode());
            }
        })
    }

    /// Fails if the last save did.
    pub fn check_saved(self) -> anyhow::Result<()> {
        self.save_result
    }
}
