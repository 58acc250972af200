//! Integration tests of `pelham-decoding`.

mod decoders;
mod text;
