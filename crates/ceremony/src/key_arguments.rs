//! The option of each command that generates a client or operator key.

use pelham_signer::KeyLocation;

/// The location of a new signing key.
#[derive(Default, clap::Args)]
pub struct KeyArguments {
    /// `file`, or a token such as 'pkcs11:token=LABEL?module-path=/LIBRARY&pin-source=/FILE'. With
    /// object=LABEL, an existing key is used [default: where the current key is, or else file].
    #[arg(long, value_name = "LOCATION")]
    pub signing_key: Option<KeyLocation>,
}
