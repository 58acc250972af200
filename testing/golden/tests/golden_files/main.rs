//! Integration tests of `pelham-golden`.

mod erasure;
mod files;
