//! The crate's error type.

use std::io;

/// A failure to set up or use a link.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// A listening socket could not be opened.
    #[error("cannot listen on {address}: {source}; free the port or configure another address")]
    Bind {
        /// The local address.
        address: String,
        /// The operating system's error.
        source: io::Error,
    },
    /// No TCP connection could be opened.
    #[error("cannot connect to {address}: {source}; check that the validator is running")]
    Connect {
        /// The remote address.
        address: String,
        /// The operating system's error, or a timeout.
        source: io::Error,
    },
    /// One side refused the other's key, wire version or network id.
    #[error(
        "handshake with {address} failed: {source}; check that both sides use the same release \
         and genesis file, and a current key"
    )]
    Handshake {
        /// The remote address.
        address: String,
        /// The TLS error.
        source: io::Error,
    },
    /// A message or frame is longer than its limit.
    #[error("message of {size_bytes} bytes exceeds the limit of {limit_bytes} bytes")]
    MessageTooLarge {
        /// The message's length.
        size_bytes: usize,
        /// The largest permitted length.
        limit_bytes: usize,
    },
    /// A configuration value is out of range.
    #[error("invalid network configuration: {0}")]
    InvalidConfig(String),
    /// The TLS library refused the configuration.
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
    /// An open socket failed.
    #[error("connection failed: {0}")]
    Io(#[from] io::Error),
}

impl NetworkError {
    /// Returns whether the listener has answered that it does not allow the client's key.
    pub fn is_key_refused(&self) -> bool {
        self.has_tls_cause(rustls::Error::AlertReceived(rustls::AlertDescription::AccessDenied))
    }

    /// Returns whether the listener has presented a key other than the expected one.
    pub fn is_key_mismatch(&self) -> bool {
        self.has_tls_cause(rustls::CertificateError::ApplicationVerificationFailure.into())
    }

    fn has_tls_cause(&self, cause: rustls::Error) -> bool {
        let Self::Handshake { source, .. } = self else { return false };
        source.get_ref().and_then(|error| error.downcast_ref()) == Some(&cause)
    }
}
