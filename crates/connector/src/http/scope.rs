//! What a token permits.

use std::{fmt, str::FromStr};

use axum::{
    extract::Request,
    http::StatusCode,
    response::{IntoResponse, Response},
};

use super::{body::discard_request, error::ApiError};

/// A class of routes. No scope implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Routes that make, answer or cancel payments.
    Submit,
    /// The route that tightens the account's limits, freezes it or signs it off.
    Control,
    /// Routes that return payments, payloads, statements, balances or members.
    Read,
    /// Routes for monitoring, which name no payment.
    Metrics,
}

/// A set of scopes. Its text is their names, separated by commas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scopes(u8);

/// A name that is no scope's.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a scope; the scopes are {all}", all = Scopes::ALL)]
pub struct UnknownScope(String);

impl Scope {
    const ALL: &[Self] = &[Self::Submit, Self::Control, Self::Read, Self::Metrics];

    /// Returns the name in options, errors and the OpenAPI document.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Submit => "submit",
            Self::Control => "control",
            Self::Read => "read",
            Self::Metrics => "metrics",
        }
    }

    const fn get_bit(self) -> u8 {
        1 << self as u8
    }
}

impl Scopes {
    /// Every scope.
    pub const ALL: Self = Self(u8::MAX);
    /// The scopes that change nothing.
    pub const READ_ONLY: Self = Self(Scope::Read.get_bit() | Scope::Metrics.get_bit());

    pub(super) fn contains(self, scope: Scope) -> bool {
        self.0 & scope.get_bit() != 0
    }
}

impl FromStr for Scopes {
    type Err = UnknownScope;

    fn from_str(text: &str) -> Result<Self, UnknownScope> {
        text.split(',').try_fold(Self(0), |scopes, name| {
            let scope = Scope::ALL.iter().find(|scope| scope.get_name() == name);
            Ok(Self(scopes.0 | scope.ok_or_else(|| UnknownScope(name.into()))?.get_bit()))
        })
    }
}

impl fmt::Display for Scopes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scopes = Scope::ALL.iter().filter(|scope| self.contains(**scope));
        formatter.write_str(&Vec::from_iter(scopes.map(|scope| scope.get_name())).join(","))
    }
}

/// Returns the response to `request`, whose token lacks `scope`.
pub(super) fn refuse_scope(request: Request, scope: Scope, granted: Scopes) -> Response {
    discard_request(request);
    let message =
        format!("the route needs the scope {}, but the token has only {granted}", scope.get_name());
    ApiError::new(StatusCode::FORBIDDEN, "forbidden", message).into_response()
}
