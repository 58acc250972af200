//! The exchange directory: `plan.json`, and `STEP/INDEX.json` for each message. It is untrusted.

use std::path::{Path, PathBuf};

use pelham_crypto::Digest;
use pelham_types::MemberIndex;

use crate::CeremonyError;
use crate::files::{MAX_FOREIGN_FILE_BYTES, allow_missing, load_json, save_json};
use crate::message::{Body, Signed};
use crate::plan::CheckedPlan;

const PLAN_NAME: &str = "plan.json";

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

    pub fn get_message_path<B: Body>(&self, author: MemberIndex) -> PathBuf {
        self.directory.join(B::STEP).join(format!("{author}.json"))
    }

    /// Writes `message` unless the exchange already has it.
    pub fn publish_message<B: Body>(
        &self,
        author: MemberIndex,
        message: &Signed<B>,
    ) -> Result<(), CeremonyError> {
        match self.load_message::<B>(author) {
            Ok(Some(existing)) if existing.compute_seal() == message.compute_seal() => Ok(()),
            _ => Ok(save_json(&self.get_message_path::<B>(author), message)?),
        }
    }

    /// Returns the message of `author` with a verified signature, if its file exists.
    pub fn load_message<B: Body>(
        &self,
        author: MemberIndex,
    ) -> Result<Option<Signed<B>>, CeremonyError> {
        let path = self.get_message_path::<B>(author);
        match allow_missing(load_json::<Signed<B>>(&path, MAX_FOREIGN_FILE_BYTES))? {
            Some(message) if !message.is_signed_by(&self.plan, author) => {
                Err(CeremonyError::UnsignedMessage { path, index: author })
            }
            message => Ok(message),
        }
    }
}
