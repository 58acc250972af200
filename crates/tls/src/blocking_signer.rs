//! An Ed25519 key whose secret is outside the process. rustls has no asynchronous signer, so a
//! handshake with such a key runs on a thread that may block.

use std::{fmt, io, sync::Arc};

use rustls::{
    Error, SignatureAlgorithm, SignatureScheme,
    sign::{Signer, SigningKey},
};
use tokio::{runtime::Handle, sync::oneshot, task::spawn_blocking};

type SignFunction = dyn Fn(&[u8]) -> Result<[u8; 64], String> + Send + Sync;

#[derive(Clone)]
pub(crate) struct BlockingSigner(pub Arc<SignFunction>);

impl SigningKey for BlockingSigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme()).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for BlockingSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        self.0(message).map(Vec::from).map_err(Error::General)
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

impl fmt::Debug for BlockingSigner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("BlockingSigner").finish_non_exhaustive()
    }
}

/// Runs `handshake` on a thread of the blocking pool. Dropping the result cancels it.
pub(crate) async fn run_blocking_handshake<T: Send + 'static>(
    handshake: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let (mut sender, receiver) = oneshot::channel();
    let run_handshake = async move {
        tokio::select! {
            biased;
            () = sender.closed() => {}
            result = handshake => drop(sender.send(result)),
        }
    };
    spawn_blocking(move || Handle::current().block_on(run_handshake));
    receiver.await.map_err(io::Error::other)?
}
