//! Shared encodings of public values and secret keys.

/// Defines a newtype over a public byte array: raw bytes in Borsh, hexadecimal everywhere else.
macro_rules! define_public_value {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::CryptoError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::encoding::decode_hex(stringify!($name), text).map(Self)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(&hex::encode(self.0))
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(deserializer)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

/// Implements hexadecimal serde and a redacted `Debug` for a secret with `to_bytes`.
/// `$decode` maps `&[u8; 32]` to `Result<Self, CryptoError>`.
macro_rules! implement_secret_encoding {
    ($name:ident, $decode:expr) => {
        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(concat!(stringify!($name), "(<redacted>)"))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let bytes = zeroize::Zeroizing::new(self.to_bytes());
                serializer.serialize_str(&zeroize::Zeroizing::new(hex::encode(&bytes[..])))
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(deserializer)?;
                $crate::encoding::decode_hex(stringify!($name), &zeroize::Zeroizing::new(text))
                    .map(zeroize::Zeroizing::new)
                    .and_then(|bytes| $decode(&bytes))
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}

/// Decodes exactly `LENGTH` bytes. The error omits `text`, which may be a secret.
pub(crate) fn decode_hex<const LENGTH: usize>(
    type_name: &'static str,
    text: &str,
) -> Result<[u8; LENGTH], crate::CryptoError> {
    let mut bytes = [0; LENGTH];
    hex::decode_to_slice(text, &mut bytes)
        .map_err(|_| crate::CryptoError::InvalidHex { type_name, digit_count: 2 * LENGTH })?;
    Ok(bytes)
}
