//! Integration tests of `pelham-bench`.

mod long_run;
mod machines;
mod main_job;
mod run;
mod support;
