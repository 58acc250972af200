//! Parsing of requests, with refusals in the API's error format.

use std::fmt;

use axum::{
    extract::{self, FromRequestParts},
    http::{Uri, request::Parts},
};
use pelham_types::{
    AccountId, Configuration, TransferId,
    input::{parse_member, parse_transfer_id},
};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeOwned},
};

use super::error::ApiError;

/// The query string.
pub(super) struct Query<T>(pub(super) T);

/// The path's one parameter.
pub(super) struct Path<T>(pub(super) T);

/// A member as a request names it: an index as a JSON number, or any name as a string.
pub(super) struct MemberName(pub(super) String);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Self::parse(&parts.uri)
    }
}

impl<T: DeserializeOwned> Query<T> {
    pub(super) fn parse(uri: &Uri) -> Result<Self, ApiError> {
        (extract::Query::try_from_uri(uri).map(|query| Self(query.0)))
            .map_err(|rejection| ApiError::from_invalid_request(rejection.body_text()))
    }
}

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        (extract::Path::from_request_parts(parts, state).await.map(|path| Self(path.0)))
            .map_err(|rejection| ApiError::from_invalid_request(rejection.body_text()))
    }
}

impl MemberName {
    pub(super) fn find_member(
        &self,
        configuration: &Configuration,
        role: &str,
    ) -> Result<AccountId, String> {
        parse_member(configuration, &self.0).map_err(|error| format!("{role} {error}"))
    }
}

/// An untagged enum would buffer a value of any size and depth before refusing it.
impl<'de> Deserialize<'de> for MemberName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct NameVisitor;

        impl de::Visitor<'_> for NameVisitor {
            type Value = MemberName;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a BIC, a clearing id or a member index")
            }

            fn visit_u64<E>(self, index: u64) -> Result<MemberName, E> {
                Ok(MemberName(index.to_string()))
            }

            fn visit_str<E>(self, name: &str) -> Result<MemberName, E> {
                Ok(MemberName(name.into()))
            }
        }

        deserializer.deserialize_any(NameVisitor)
    }
}

/// Parses the transfer id of a path.
pub(super) fn parse_path_id(text: &str) -> Result<TransferId, ApiError> {
    parse_transfer_id(text).map_err(|error| ApiError::from_invalid_request(error.to_string()))
}

/// Parses `body`. The request types have a fixed depth and refuse unknown fields, so parsing stops
/// at the first unexpected token.
pub(super) fn parse_json<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, String> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    serde_json::from_slice(body).map_err(|error| {
        // Tracking the path allocates for every field, so only a failed parse is repeated with it.
        let mut deserializer = serde_json::Deserializer::from_slice(body);
        let with_path = serde_path_to_error::deserialize::<_, T>(&mut deserializer).err();
        let cause = with_path.map_or_else(|| error.to_string(), |error| error.to_string());
        format!("invalid JSON request: {cause}")
    })
}
