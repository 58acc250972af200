//! Cryptographic primitives of Pelham.
