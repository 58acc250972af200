#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| pelham_simulator::fuzzing::fuzz_records(bytes));
