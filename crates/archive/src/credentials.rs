//! S3 credentials that follow their file.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use object_store::{CredentialProvider, aws::AwsCredential};
use parking_lot::Mutex;

use crate::environment::read_assignments;

/// Names the file that was the source of the credentials before the process replaced itself.
const SOURCE_VARIABLE: &str = "PELHAM_S3_CREDENTIALS_SOURCE";

static SOURCE_PATH: OnceLock<PathBuf> = OnceLock::new();

/// Returns the variable that a new run of this process needs to keep following the file of its S3
/// credentials. It inherits those of the first start, which would otherwise override that file.
pub fn get_restart_variable() -> Option<(&'static str, &'static Path)> {
    Some((SOURCE_VARIABLE, SOURCE_PATH.get()?))
}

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
        let credential = parse_credential(environment).ok()?;
        let was_source = environment
            .iter()
            .any(|(name, value)| name == SOURCE_VARIABLE && path == Path::new(value));
        (was_source || read_credential(path).ok()? == credential).then(|| {
            SOURCE_PATH.get_or_init(|| path.into());
            Self { path: path.into(), state: Mutex::new((credential.into(), None)) }
        })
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
