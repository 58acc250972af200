//! Random inputs of tests, which the variable `PELHAM_TEST_SEED` determines.
//!
//! Without the variable each test draws a fresh value. A failed test's output contains the value.

use std::{cell::RefCell, env};

use rand::{Rng, SeedableRng, rngs::StdRng};

const SEED_VARIABLE: &str = "PELHAM_TEST_SEED";

thread_local! {
    static SEED_RNG: RefCell<StdRng> = RefCell::new(StdRng::seed_from_u64(read_test_seed()));
}

fn read_test_seed() -> u64 {
    let seed = env::var(SEED_VARIABLE).map_or_else(
        |_| rand::random(),
        |text| {
            text.parse().unwrap_or_else(|_| panic!("{SEED_VARIABLE} is {text:?}; expected a u64"))
        },
    );
    println!("{SEED_VARIABLE}={seed}");
    seed
}

/// Returns the next seed in the calling thread's sequence.
pub fn draw_seed() -> u64 {
    SEED_RNG.with_borrow_mut(|rng| rng.random())
}

/// Returns a generator with the seed of [`draw_seed`].
pub fn create_rng() -> StdRng {
    StdRng::seed_from_u64(draw_seed())
}
