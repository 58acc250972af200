//! The exchange directory: `plan.json`, and `STEP/INDEX.json` for each message. It is untrusted.

use std::path::{Path, PathBuf};

use pelham_crypto::Digest;
use pelham_types::ValidatorIndex;
use serde::{Deserialize, Serialize};

use crate::CeremonyError;
use crate::files::{MAX_FOREIGN_FILE_BYTES, allow_missing, load_json, save_json};
use crate::message::{Body, Signed};
use crate::plan::CheckedPlan;

const PLAN_NAME: &str = "plan.json";

/// The content of `STEP/INDEX.json`.
pub enum Slot<B> {
    Empty,
    /// The step does not wait for this member. The marker is unsigned, so it needs consent.
    Absent,
    /// A message with a verified signature.
    Message(Signed<B>),
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum AbsenceMarker {
    Absent,
}

pub struct Exchange {
    directory: PathBuf,
    pub plan: CheckedPlan,
}

impl Exchange {
    /// Writes `plan` to a directory that has none.
    pub fn create(directory: &Path, plan: CheckedPlan) -> Result<Self, CeremonyError> {
        let path = directory.join(PLAN_NAME);
        if path.exists() {
            return Err(CeremonyError::AlreadyExists(path));
        }
        save_json(&path, &plan.content)?;
        Ok(Self { directory: directory.into(), plan })
    }

    /// Reads the plan, which must have the hash `expected`.
    pub fn open(directory: &Path, expected: Digest) -> Result<Self, CeremonyError> {
        let path = directory.join(PLAN_NAME);
        let plan = CheckedPlan::new(load_json(&path, MAX_FOREIGN_FILE_BYTES)?)?;
        if plan.hash != expected {
            return Err(CeremonyError::WrongPlan { path, actual: plan.hash, expected });
        }
        Ok(Self { directory: directory.into(), plan })
    }

    pub fn get_message_path<B: Body>(&self, author: ValidatorIndex) -> PathBuf {
        self.directory.join(B::STEP).join(format!("{author}.json"))
    }

    /// No member writes this file, so it also reaches an exchange that has its author's late message.
    fn get_marker_copy_path<B: Body>(&self, author: ValidatorIndex) -> PathBuf {
        self.directory.join(B::STEP).join(format!("{author}.absent.json"))
    }

    /// Returns whether `author` was marked absent, whatever its slot holds in this exchange.
    pub fn has_marker_copy<B: Body>(&self, author: ValidatorIndex) -> bool {
        self.get_marker_copy_path::<B>(author).exists()
    }

    /// Writes `message` unless the exchange already has it, or marks its author absent.
    pub fn publish_message<B: Body>(
        &self,
        author: ValidatorIndex,
        message: &Signed<B>,
    ) -> Result<(), CeremonyError> {
        match self.load_slot::<B>(author) {
            Ok(Slot::Message(existing)) if existing.compute_seal() == message.compute_seal() => {
                Ok(())
            }
            Ok(Slot::Absent) => Ok(()),
            _ => Ok(save_json(&self.get_message_path::<B>(author), message)?),
        }
    }

    /// Puts an absence marker in the place of each of the `members`' missing or invalid files.
    /// Returns the marked members.
    pub fn mark_absent<B: Body>(
        &self,
        members: &[ValidatorIndex],
    ) -> Result<Vec<ValidatorIndex>, CeremonyError> {
        let mut marked = Vec::new();
        for &author in members {
            if !matches!(self.load_slot::<B>(author), Ok(Slot::Message(_))) {
                save_json(&self.get_marker_copy_path::<B>(author), &AbsenceMarker::Absent)?;
                save_json(&self.get_message_path::<B>(author), &AbsenceMarker::Absent)?;
                marked.push(author);
            }
        }
        Ok(marked)
    }

    pub fn load_slot<B: Body>(&self, author: ValidatorIndex) -> Result<Slot<B>, CeremonyError> {
        let path = self.get_message_path::<B>(author);
        match allow_missing(load_json::<Signed<B>>(&path, MAX_FOREIGN_FILE_BYTES)) {
            Ok(None) => Ok(Slot::Empty),
            Ok(Some(message)) if message.is_signed_by(&self.plan, author) => {
                Ok(Slot::Message(message))
            }
            Ok(Some(_)) => Err(CeremonyError::UnsignedMessage { path, index: author }),
            Err(_) if load_json::<AbsenceMarker>(&path, MAX_FOREIGN_FILE_BYTES).is_ok() => {
                Ok(Slot::Absent)
            }
            Err(error) => Err(error.into()),
        }
    }
}
