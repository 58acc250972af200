//! Differential tests of the kernels. Without AVX-512 IFMA each test prints that it is skipped.
//!
//! `PELHAM_KERNEL_TEST_FACTOR` multiplies the number of random cases.

mod bls12_381;
mod curve25519;
#[cfg(target_arch = "x86_64")]
mod fields;

use std::io::Write;

use crate::Ifma;

fn detect_or_report_skip() -> Option<Ifma> {
    let ifma = Ifma::detect();
    if ifma.is_none() {
        let name = std::thread::current().name().unwrap_or("a kernel test").to_owned();
        // The test harness would capture and discard the output of `eprintln!`.
        writeln!(std::io::stderr(), "skipped {name}: the processor lacks AVX-512 IFMA").unwrap();
    }
    ifma
}

fn scale_case_count(case_count: usize) -> usize {
    let factor = std::env::var("PELHAM_KERNEL_TEST_FACTOR").unwrap_or("1".into());
    case_count * factor.parse::<usize>().expect("PELHAM_KERNEL_TEST_FACTOR must be an integer")
}
