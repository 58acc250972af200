//! The bearer token.

use std::path::Path;

use axum::{
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use pelham_config::{PRIVATE_MODE, read_private_file, write_atomically};

use super::{ServerError, error::ApiError};

const MIN_TOKEN_LENGTH: usize = 32;

/// The hash of the token. Comparing hashes takes constant time, whatever the candidate's length.
#[derive(Clone)]
pub struct Token(blake3::Hash);

impl Token {
    /// Reads the token from `path`. If there is no such file, writes a random one with mode 0600.
    pub fn load_or_generate(path: &Path) -> Result<Self, ServerError> {
        if !path.exists() {
            let text = hex::encode(rand::random::<[u8; 32]>()) + "\n";
            write_atomically(path, text.as_bytes(), PRIVATE_MODE)?;
        }
        let content = read_private_file(path)?;
        let text = content.trim_ascii();
        if text.len() < MIN_TOKEN_LENGTH || !text.iter().all(u8::is_ascii_graphic) {
            return Err(ServerError::WeakToken(path.into()));
        }
        Ok(Self(blake3::hash(text)))
    }

    fn matches_header(&self, authorization: &[u8]) -> bool {
        authorization.split_at_checked("Bearer ".len()).is_some_and(|(scheme, candidate)| {
            scheme.eq_ignore_ascii_case(b"Bearer ")
                && blake3::hash(candidate.trim_ascii()) == self.0
        })
    }
}

/// Refuses a request without the token, before its body is read.
pub(super) async fn require_token(
    State(token): State<Token>,
    request: Request,
    next: Next,
) -> Response {
    match request.headers().get(header::AUTHORIZATION) {
        Some(value) if token.matches_header(value.as_bytes()) => next.run(request).await,
        _ => {
            let message = "send `Authorization: Bearer TOKEN` with the content of the token file";
            let error = ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message);
            // Closing keeps a peer without the token from holding a connection slot.
            ([(header::CONNECTION, "close")], error).into_response()
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

    #[test]
    fn a_generated_token_is_private_and_survives_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("token");
        Token::load_or_generate(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let text = fs::read_to_string(&path).unwrap();
        let token = Token::load_or_generate(&path).unwrap();
        assert!(token.matches_header(format!("bearer {text}").as_bytes()));
        for header in [format!("Bearer {}", &text[1..]), text, "Bearer ".into()] {
            assert!(!token.matches_header(header.as_bytes()));
        }

        fs::write(&path, "\n").unwrap();
        assert!(matches!(Token::load_or_generate(&path), Err(ServerError::WeakToken(_))));
    }
}
