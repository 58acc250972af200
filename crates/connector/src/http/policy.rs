//! The tokens and certificates that are in force, and their reloading.
//!
//! The files are polled, because a secret manager that replaces them sends no signal, and change
//! notifications miss network file systems and replaced symbolic links.

use std::{fs, os::unix::fs::MetadataExt, sync::Arc, time::Duration};

use tokio::{
    sync::{Notify, watch},
    task::spawn_blocking,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use super::{ServerError, TlsFiles, TokenFile, tls::TlsState, token::Token};

/// A change counts once two successive polls find it, so that a file is not read while it is written.
const POLL_INTERVAL: Duration = Duration::from_millis(400);

/// What the files grant. An invalid file grants nothing new.
pub(super) struct AccessPolicy {
    /// By the index of their file.
    tokens: Vec<Vec<Token>>,
    pub tls: Option<TlsState>,
    pub acceptor: Option<TlsAcceptor>,
    /// The number of files whose present content is not in force.
    pub invalid_file_count: usize,
}

pub(super) type PolicyReceiver = watch::Receiver<Arc<AccessPolicy>>;

/// Publishes an [`AccessPolicy`] after each change to the files.
pub(super) struct PolicyLoader {
    token_files: Vec<TokenFile>,
    tls_files: Option<TlsFiles>,
    policy: watch::Sender<Arc<AccessPolicy>>,
}

impl AccessPolicy {
    fn new(tokens: Vec<Vec<Token>>, tls: Option<TlsState>, invalid_file_count: usize) -> Arc<Self> {
        let acceptor = tls.as_ref().map(TlsState::build_acceptor);
        Arc::new(Self { tokens, tls, acceptor, invalid_file_count })
    }

    pub fn find_token(&self, hash: blake3::Hash) -> Option<&Token> {
        self.tokens.iter().flatten().find(|token| token.hash == hash)
    }

    pub fn requires_certificate(&self) -> bool {
        self.tls.as_ref().is_some_and(TlsState::requires_certificate)
    }
}

impl PolicyLoader {
    /// Generates the missing token files, and fails if any file is invalid.
    pub fn open(
        token_files: Vec<TokenFile>,
        tls_files: Option<TlsFiles>,
    ) -> Result<Self, ServerError> {
        let tls = tls_files.as_ref().map(TlsState::load).transpose()?;
        token_files.iter().try_for_each(TokenFile::generate_if_missing)?;
        let mut tokens = vec![Vec::new(); token_files.len()];
        if let Some(error) = reload_tokens(&token_files, &mut tokens).into_iter().next() {
            return Err(error);
        }
        let policy = watch::Sender::new(AccessPolicy::new(tokens, tls, 0));
        Ok(Self { token_files, tls_files, policy })
    }

    pub fn subscribe(&self) -> PolicyReceiver {
        self.policy.subscribe()
    }

    /// Reloads after each change, and at once after each notification of `trigger`. Never returns.
    pub async fn follow_files(self: Arc<Self>, trigger: Arc<Notify>) {
        // The files may have changed since `open`, so the first stable content is loaded too.
        let (mut loaded_digest, mut previous_digest) = (None, None);
        loop {
            let is_triggered = timeout(POLL_INTERVAL, trigger.notified()).await.is_ok();
            let loader = Arc::clone(&self);
            let poll = spawn_blocking(move || {
                let digest = Some(loader.hash_files());
                let is_due = is_triggered || digest == previous_digest && digest != loaded_digest;
                if is_due {
                    loader.reload_files();
                }
                (if is_due { digest } else { loaded_digest }, digest)
            });
            if let Ok(digests) = poll.await {
                (loaded_digest, previous_digest) = digests;
            }
        }
    }

    /// Covers everything on which the result of [`Self::reload_files`] depends.
    fn hash_files(&self) -> blake3::Hash {
        let token_paths = self.token_files.iter().map(|file| &file.path);
        let mut hasher = blake3::Hasher::new();
        for path in token_paths.chain(self.tls_files.iter().flat_map(TlsFiles::iter_paths)) {
            let hash_content = || {
                let (file, mut content_hasher) = (fs::File::open(path)?, blake3::Hasher::new());
                let metadata = file.metadata()?;
                let content_hash = content_hasher.update_reader(file)?.finalize();
                Ok((metadata.mode(), metadata.uid(), metadata.gid(), content_hash))
            };
            let state = hash_content().map_err(|error: std::io::Error| error.kind());
            hasher.update(format!("{state:?}").as_bytes());
        }
        let is_expired =
            self.policy.borrow().tls.as_ref().is_some_and(TlsState::is_identity_expired);
        hasher.update(&[is_expired.into()]).finalize()
    }

    fn reload_files(&self) {
        let previous = self.policy.borrow().clone();
        let (mut tokens, mut tls) = (previous.tokens.clone(), previous.tls.clone());
        let mut errors = reload_tokens(&self.token_files, &mut tokens);
        if let Some((state, files)) = tls.as_mut().zip(self.tls_files.as_ref()) {
            errors.extend(state.reload_files(files));
        }
        for (file, _) in self.token_files.iter().zip(&tokens).filter(|item| item.1.is_empty()) {
            tracing::warn!("{} has no valid token, so it grants no access", file.path.display());
        }
        for error in &errors {
            tracing::warn!("an access file is invalid: {error}");
        }
        self.policy.send_replace(AccessPolicy::new(tokens, tls, errors.len()));
        tracing::info!(invalid_file_count = errors.len(), "loaded the tokens and certificates");
    }
}

/// Replaces the item of `tokens` for each valid one of `files`, and returns the others' errors.
/// An invalid file keeps only those previous tokens that it still lists. No token ends up in two
/// items, because its scopes would be ambiguous.
fn reload_tokens(files: &[TokenFile], tokens: &mut [Vec<Token>]) -> Vec<ServerError> {
    files.iter().zip(&mut *tokens).for_each(|(file, tokens)| file.retain_listed_tokens(tokens));
    let mut results = Vec::from_iter(files.iter().map(TokenFile::read_tokens));
    while let Some(index) = find_repeating_file(&results, tokens) {
        results[index] = Err(ServerError::RepeatedToken(files[index].path.clone()));
    }
    let results = results.into_iter().zip(tokens);
    results.filter_map(|(result, tokens)| result.map(|new| *tokens = new).err()).collect()
}

/// Returns the last file that has gained a token which another file would have too.
fn find_repeating_file(
    results: &[Result<Vec<Token>, ServerError>],
    previous: &[Vec<Token>],
) -> Option<usize> {
    let has_token = |tokens: &[Token], hash| tokens.iter().any(|token| token.hash == hash);
    let is_in_other_file = |index, hash| {
        (0..results.len())
            .filter(|other| *other != index)
            .any(|other| has_token(results[other].as_ref().unwrap_or(&previous[other]), hash))
    };
    (0..results.len()).rfind(|&index| {
        let mut hashes = results[index].iter().flatten().map(|token| token.hash);
        hashes.any(|hash| !has_token(&previous[index], hash) && is_in_other_file(index, hash))
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use pelham_config::{PRIVATE_MODE, write_atomically};

    use super::*;

    #[test]
    fn a_token_never_has_the_scopes_of_two_files() {
        let directory = tempfile::tempdir().unwrap();
        let files = ["submit", "read", "metrics"].map(|name| TokenFile {
            path: directory.path().join(name),
            scopes: name.parse().unwrap(),
        });
        let mut tokens = vec![Vec::new(); 3];
        // Each letter is one file's token, and `-` is an invalid one or none.
        for (contents, expected, expected_error_count) in [
            ("abc", "abc", 0),
            ("cbd", "cbd", 0),
            ("dbd", "-bd", 1),
            ("bcd", "bcd", 0),
            ("-bc", "-bc", 1),
            ("eec", "e-c", 1),
        ] {
            for (file, letter) in files.iter().zip(contents.bytes()) {
                let length = if letter == b'-' { 1 } else { 32 };
                write_atomically(&file.path, &vec![letter; length], PRIVATE_MODE).unwrap();
            }
            assert_eq!(
                reload_tokens(&files, &mut tokens).len(),
                expected_error_count,
                "{contents}"
            );
            for (tokens, letter) in tokens.iter().zip(expected.bytes()) {
                let hash = (letter != b'-').then(|| blake3::hash(&[letter; 32]));
                assert!(tokens.iter().map(|token| token.hash).eq(hash), "{contents}");
            }
        }
    }

    #[test]
    fn a_token_is_revoked_once_its_file_no_longer_lists_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("token");
        let files = [TokenFile { path: path.clone(), scopes: "submit".parse().unwrap() }];
        let [old, new] = ["a", "b"].map(|letter| letter.repeat(32));
        for (content, mode, is_kept, expected_error_count) in [
            (String::new(), PRIVATE_MODE, false, 0),
            (" \n\n".into(), PRIVATE_MODE, false, 0),
            ("revoked".into(), PRIVATE_MODE, false, 1),
            (format!("# {old}"), PRIVATE_MODE, false, 1),
            (new.clone(), 0o644, false, 1),
            (format!("{old}\n{new}"), 0o644, true, 1),
            (format!("{old}\n{new}\nshort"), PRIVATE_MODE, true, 1),
        ] {
            let mut tokens = [Vec::new()];
            write_atomically(&path, old.as_bytes(), PRIVATE_MODE).unwrap();
            assert!(reload_tokens(&files, &mut tokens).is_empty());
            fs::write(&path, &content).unwrap();
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            assert_eq!(reload_tokens(&files, &mut tokens).len(), expected_error_count, "{content}");
            let expected = is_kept.then(|| blake3::hash(old.as_bytes()));
            assert!(tokens[0].iter().map(|token| token.hash).eq(expected), "{content}");
        }
    }
}
