//! Integration tests of `pelham-bench`.

mod machines;
mod main_job;
mod run;
mod support;
