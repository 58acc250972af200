//! Integration tests of `pelham-crypto`.

mod envelope;
mod erasure;
mod merkle;
mod resharing;
mod ring;
mod ring_reference;
mod signature;
mod support;
mod threshold;
