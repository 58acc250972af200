//! S3 credentials that follow their file.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use object_store::{CredentialProvider, aws::AwsCredential};
use parking_lot::Mutex;

use crate::environment::read_assignments;

/// Reads `path` for each request, and keeps the last valid credentials.
#[derive(Debug)]
pub struct FileCredentials {
    path: PathBuf,
    /// The credentials in force, and the error that was logged since they were last read.
    state: Mutex<(Arc<AwsCredential>, Option<String>)>,
}

impl FileCredentials {
    /// Returns `None` unless `path` is the source of the credentials in `environment`. It also is if
    /// systemd has copied its variables to the process.
    pub fn open(path: &Path, environment: &[(String, String)]) -> Option<Self> {
        let credential = read_credential(path).ok()?;
        let is_source = parse_credential(environment).ok()? == credential;
        is_source.then(|| Self { path: path.into(), state: Mutex::new((credential.into(), None)) })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for FileCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (current, logged_error) = &mut *self.state.lock();
        let path = self.path.display();
        match read_credential(&self.path) {
            Ok(credential) if logged_error.take().is_some() || credential != **current => {
                tracing::info!("loaded the S3 credentials in {path}");
                *current = credential.into();
            }
            Err(error) if logged_error.as_ref() != Some(&error) => {
                tracing::warn!("the previous S3 credentials stay in force: {path}: {error}");
                *logged_error = Some(error);
            }
            _ => {}
        }
        Ok(current.clone())
    }
}

fn read_credential(path: &Path) -> Result<AwsCredential, String> {
    parse_credential(&read_assignments(path).map_err(|error| error.to_string())?)
}

/// A later variable overrides an earlier one.
fn parse_credential(variables: &[(String, String)]) -> Result<AwsCredential, String> {
    let find_value = |names: &[&str]| {
        let variable = variables.iter().rfind(|(name, _)| names.contains(&name.as_str()));
        match variable.map(|(_, value)| value).filter(|value| !value.is_empty()) {
            // `object_store` panics on a value that is invalid in a header.
            Some(value) if value.contains(char::is_control) => {
                Err(format!("{} has a control character", names[0]))
            }
            value => Ok(value.cloned()),
        }
    };
    let require_value = |name| find_value(&[name])?.ok_or(format!("{name} is missing"));
    Ok(AwsCredential {
        key_id: require_value("AWS_ACCESS_KEY_ID")?,
        secret_key: require_value("AWS_SECRET_ACCESS_KEY")?,
        token: find_value(&["AWS_SESSION_TOKEN", "AWS_TOKEN"])?,
    })
}
