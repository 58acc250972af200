#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| pelham_decoding::fuzz_text_parsers(bytes));
