//! The files of bearer tokens.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use pelham_config::{ConfigError, create_directories, read_private_file, sync_directory};

use super::{Scopes, ServerError};

const MIN_TOKEN_LENGTH: usize = 32;
/// The errors that show that a token file was deleted, or replaced by something unreadable.
const UNUSABLE_FILE_ERRORS: [ErrorKind; 3] =
    [ErrorKind::NotFound, ErrorKind::PermissionDenied, ErrorKind::IsADirectory];

/// A file with one token on each line. It is generated if it does not exist at the start.
#[derive(Clone, Debug)]
pub struct TokenFile {
    /// The file's path.
    pub path: PathBuf,
    /// What its tokens permit.
    pub scopes: Scopes,
}

#[derive(Clone, PartialEq)]
pub(super) struct Token {
    /// Comparing hashes takes constant time, whatever the candidate's length.
    pub hash: blake3::Hash,
    /// The file's name, for the request log.
    pub name: Arc<str>,
    pub scopes: Scopes,
}

impl TokenFile {
    /// Writes a random token with mode 0600, unless the file exists.
    pub(super) fn generate_if_missing(&self) -> Result<(), ConfigError> {
        if self.path.exists() {
            return Ok(());
        }
        create_token_file(&self.path)
            .map_err(|cause| ConfigError::Write { path: self.path.clone(), cause })
    }

    /// Returns no token if the file is empty or does not exist.
    pub(super) fn read_tokens(&self) -> Result<Vec<Token>, ServerError> {
        let content = match read_private_file(&self.path) {
            Err(ConfigError::Read { cause, .. }) if cause.kind() == ErrorKind::NotFound => {
                return Ok(Vec::new());
            }
            result => result?,
        };
        let name: Arc<str> = self.path.file_name().unwrap_or_default().to_string_lossy().into();
        let parse_token = |text: &[u8]| {
            (text.len() >= MIN_TOKEN_LENGTH && text.iter().all(u8::is_ascii_graphic))
                .then(|| Token {
                    hash: blake3::hash(text),
                    name: name.clone(),
                    scopes: self.scopes,
                })
                .ok_or_else(|| ServerError::WeakToken(self.path.clone()))
        };
        iter_lines(&content).map(parse_token).collect()
    }

    /// Removes each of `tokens` that is not a line of the file, whether or not the file is valid.
    pub(super) fn retain_listed_tokens(&self, tokens: &mut Vec<Token>) {
        let content = match fs::read(&self.path) {
            Ok(content) => content,
            // A lack of descriptors or an I/O error says nothing about the content.
            Err(error) if !UNUSABLE_FILE_ERRORS.contains(&error.kind()) => return,
            Err(_) => Vec::new(),
        };
        tokens.retain(|token| iter_lines(&content).any(|line| blake3::hash(line) == token.hash));
    }
}

/// Iterates over the trimmed lines of `content` that are not blank.
fn iter_lines(content: &[u8]) -> impl Iterator<Item = &[u8]> {
    content.split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii).filter(|line| !line.is_empty())
}

/// Returns the hash of the token in the value of an `Authorization` header.
pub(super) fn hash_bearer_token(authorization: &[u8]) -> Option<blake3::Hash> {
    let (scheme, candidate) = authorization.split_at_checked("Bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"Bearer ").then(|| blake3::hash(candidate.trim_ascii()))
}

/// Writes a random token with mode 0600 to `path`, unless another process creates the file first.
fn create_token_file(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    create_directories(directory, 0o777)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    writeln!(file, "{}", hex::encode(rand::random::<[u8; 32]>()))?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(&path) {
        Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error),
        _ => sync_directory(directory),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn load_token_file(path: &Path) -> Result<Token, ServerError> {
        let file = TokenFile { path: path.into(), scopes: Scopes::ALL };
        file.generate_if_missing()?;
        Ok(file.read_tokens()?.remove(0))
    }

    fn matches_header(token: &Token, header: &str) -> bool {
        hash_bearer_token(header.as_bytes()) == Some(token.hash)
    }

    #[test]
    fn concurrent_starts_all_use_the_token_in_the_file() {
        let (directory, barrier) = (tempfile::tempdir().unwrap(), std::sync::Barrier::new(8));
        for path in (0..10).map(|index| directory.path().join(format!("{index}/token"))) {
            let load_token = || {
                barrier.wait();
                load_token_file(&path)
            };
            let tokens = std::thread::scope(|scope| {
                [(); 8].map(|()| scope.spawn(load_token)).map(|task| task.join().unwrap().unwrap())
            });
            let header = format!("Bearer {}", fs::read_to_string(&path).unwrap());
            assert!(tokens.iter().all(|token| matches_header(token, &header)));
            assert_eq!(path.parent().unwrap().read_dir().unwrap().count(), 1);
        }
    }

    #[test]
    fn a_generated_token_is_private_and_survives_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("token");
        load_token_file(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let text = fs::read_to_string(&path).unwrap();
        let token = load_token_file(&path).unwrap();
        assert!(matches_header(&token, &format!("bearer {text}")));
        for header in [format!("Bearer {}", &text[1..]), text, "Bearer ".into()] {
            assert!(!matches_header(&token, &header));
        }

        fs::write(&path, "short\n").unwrap();
        assert!(matches!(load_token_file(&path), Err(ServerError::WeakToken(_))));
    }
}
