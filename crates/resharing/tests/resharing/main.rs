//! Integration tests of `pelham-resharing`.

mod membership;
mod sessions;
