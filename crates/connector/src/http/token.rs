//! The bearer tokens.

use std::{
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use axum::{
    Extension,
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use pelham_config::{ConfigError, create_directories, read_private_file, sync_directory};

use super::{Scopes, ServerError, error::ApiError, request_log::RequestRecord};

const MIN_TOKEN_LENGTH: usize = 32;

/// A file with a token, which is generated if the file does not exist.
#[derive(Clone, Debug)]
pub struct TokenFile {
    /// The file's path.
    pub path: PathBuf,
    /// What its token permits.
    pub scopes: Scopes,
}

pub(super) struct Token {
    /// Comparing hashes takes constant time, whatever the candidate's length.
    hash: blake3::Hash,
    /// The file's name, for the request log.
    name: Arc<str>,
    scopes: Scopes,
}

impl Token {
    pub fn load_all(files: &[TokenFile]) -> Result<Arc<[Self]>, ServerError> {
        let mut tokens = Vec::<Self>::new();
        for file in files {
            let token = Self::load_or_generate(file)?;
            if tokens.iter().any(|other| other.hash == token.hash) {
                return Err(ServerError::RepeatedToken(file.path.clone()));
            }
            tokens.push(token);
        }
        Ok(tokens.into())
    }

    /// Reads the token from `path`. If there is no such file, writes a random one with mode 0600.
    fn load_or_generate(TokenFile { path, scopes }: &TokenFile) -> Result<Self, ServerError> {
        if !path.exists() {
            create_token_file(path)
                .map_err(|cause| ConfigError::Write { path: path.into(), cause })?;
        }
        let content = read_private_file(path)?;
        let text = content.trim_ascii();
        if text.len() < MIN_TOKEN_LENGTH || !text.iter().all(u8::is_ascii_graphic) {
            return Err(ServerError::WeakToken(path.into()));
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy().into();
        Ok(Self { hash: blake3::hash(text), name, scopes: *scopes })
    }

    fn matches_header(&self, authorization: &[u8]) -> bool {
        authorization.split_at_checked("Bearer ".len()).is_some_and(|(scheme, candidate)| {
            scheme.eq_ignore_ascii_case(b"Bearer ")
                && blake3::hash(candidate.trim_ascii()) == self.hash
        })
    }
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

/// Refuses a request without a valid token, before its body is read.
pub(super) async fn require_token(
    State(tokens): State<Arc<[Token]>>,
    Extension(record): Extension<Arc<RequestRecord>>,
    mut request: Request,
    next: Next,
) -> Response {
    let authorization = request.headers().get(header::AUTHORIZATION);
    let token = authorization
        .and_then(|value| tokens.iter().find(|token| token.matches_header(value.as_bytes())))
        .inspect(|token| record.record_token(&token.name));
    match token {
        None => {
            let message = "send `Authorization: Bearer TOKEN` with the content of the token file";
            let error = ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message);
            // Closing keeps a peer without a token from holding a connection slot.
            ([(header::CONNECTION, "close")], error).into_response()
        }
        Some(token) => {
            request.extensions_mut().insert(token.scopes);
            next.run(request).await
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

    fn load_token_file(path: &Path) -> Result<Token, ServerError> {
        Token::load_or_generate(&TokenFile { path: path.into(), scopes: Scopes::ALL })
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
            assert!(tokens.iter().all(|token| token.matches_header(header.as_bytes())));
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
        assert!(token.matches_header(format!("bearer {text}").as_bytes()));
        for header in [format!("Bearer {}", &text[1..]), text, "Bearer ".into()] {
            assert!(!token.matches_header(header.as_bytes()));
        }

        fs::write(&path, "\n").unwrap();
        assert!(matches!(load_token_file(&path), Err(ServerError::WeakToken(_))));
    }
}
