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

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use parking_lot::Mutex;
    use rustls::{crypto::aws_lc_rs::sign::any_eddsa_type, pki_types::PrivatePkcs8KeyDer};

    use super::*;
    use crate::{
        Identity,
        stream::{Listener, connect},
        tls::PRIVATE_KEY_PREFIX,
    };

    /// The runtime has one thread, on which the task that releases the signer must run.
    #[tokio::test]
    async fn runtime_continues_while_a_handshake_waits_for_its_signature() {
        let (server, seed) = (Identity::new(&[1; 32], [0; 32]), [2; 32]);
        let key = any_eddsa_type(&PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &seed].concat()));
        let signer = key.unwrap().choose_scheme(&[SignatureScheme::ED25519]).unwrap();
        let (request_sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
        let (release_sender, releases) = mpsc::channel();
        let (public_key, releases) =
            (Identity::new(&seed, [0; 32]).get_public_key(), Mutex::new(releases));
        let client = Identity::from_blocking_signer(public_key, [0; 32], move |message| {
            request_sender.send(()).unwrap();
            releases.lock().recv_timeout(Duration::from_secs(10)).map_err(|x| x.to_string())?;
            Ok(signer.sign(message).unwrap().try_into().unwrap())
        });
        tokio::spawn(async move { release_sender.send(requests.recv().await) });
        let mut listener = Listener::bind("127.0.0.1:0", &server, vec![public_key]).await.unwrap();
        let address = listener.get_local_address().to_string();
        tokio::spawn(async move { listener.accept().await });
        connect(&address, &client, &server.get_public_key()).await.unwrap();
    }
}
