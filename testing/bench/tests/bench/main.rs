//! Integration tests of `pelham-bench`.

mod machines;
mod run;
mod support;
