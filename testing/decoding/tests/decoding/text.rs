//! The cost of the XML, JSON and CSV parsers.

use pelham_decoding::{TEXT_PARSERS, fuzz_text_parsers};
use proptest::{collection::vec, prelude::*};

#[test]
fn repeated_fragments_cost_a_small_multiple_of_their_length() {
    let mut report = String::new();
    for parser in &TEXT_PARSERS {
        assert!(parser.accepts_samples(), "{}", parser.name);
        for (fragment, cost) in parser.check_repeated_fragments() {
            report += &format!("{}, {fragment:?}: {cost:?}\n", parser.name);
        }
    }
    assert!(report.is_empty(), "{report}");
}

/// The edits make a CSV title of 32,768 bytes that are not UTF-8, after five commas.
#[test]
fn a_title_without_letters_is_cheap() {
    fuzz_text_parsers(&[247, 147, 0, 120, 91, 106, 116, 228, 235, 46, 10, 207, 244, 175, 242, 114]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, max_shrink_iters: 0, failure_persistence: None, ..Default::default() })]

    #[test]
    fn edited_samples_are_cheap(bytes in vec(any::<u8>(), 6..19)) {
        fuzz_text_parsers(&bytes);
    }
}
