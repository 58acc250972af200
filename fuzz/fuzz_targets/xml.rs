#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| pelham_iso20022::fuzz_xml_scanner(bytes));
