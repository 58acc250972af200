use proptest::prelude::*;

use super::{
    fuzzing::{COMPACT, compare_parsers, fuzz_xml_scanner},
    *,
};

const PACS009: &str = include_str!("../../../../examples/messages/pacs009.xml");
const FRAGMENTS: &str = r#"([<>/!?&;:="'a1é\x01\t\r\n\u{feff}\u{ffff} ._\]-]|<!--|-->|<\?(xml|a)|\?>|<!\[CDATA\[|]]>|xml| xmlns|:p|p:| Ccy='x'|&gt;|&#10;|<a>|</a>|<a/>|=''|='u'){0,4}"#;

#[test]
fn the_scanner_reads_the_xml_that_banks_send() {
    assert!(compare_parsers(COMPACT));
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/messages");
    for path in std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        let text = std::fs::read_to_string(&path).unwrap();
        for text in [format!("\u{feff}{text}"), text.replace('\n', "\r\n"), text] {
            assert_eq!(compare_parsers(&text), path.extension().unwrap() == "xml", "{path:?}");
        }
    }
}

#[test]
fn each_limit_is_exact() {
    let list_attributes = |name: &str, count| {
        String::from_iter((0..count).map(|index| format!(" {name}{index}='u'")))
    };
    for count in 1..70 {
        let [plain, namespaces] = ["a", "xmlns:b"].map(|name| list_attributes(name, count));
        for (text, is_allowed) in [
            ("<a>".repeat(count) + &"</a>".repeat(count), count <= MAX_DEPTH),
            (format!("<a{plain}/>"), count <= MAX_OPEN_ATTRIBUTES),
            (format!("<a{namespaces}/>"), count <= MAX_OPEN_ATTRIBUTES),
            (format!("<a{plain}><b{namespaces}/></a>"), 2 * count <= MAX_OPEN_ATTRIBUTES),
            (format!("<a{namespaces}><b{namespaces}/></a>"), 2 * count <= MAX_OPEN_ATTRIBUTES),
            (format!("<a><b{plain}/><b{namespaces}/></a>"), count <= MAX_OPEN_ATTRIBUTES),
        ] {
            assert_eq!([compare_parsers(&text), Document::parse(&text).is_ok()], [is_allowed; 2]);
        }
    }
}

#[test]
fn a_malformed_declaration_is_refused() {
    for values in ["version='2.0'", "version='1.0' encoding='&'", "version='1.0' standalone=''"] {
        assert!(Document::parse(&format!("<?xml {values}?><a/>")).is_err(), "{values}");
    }
}

#[test]
fn a_name_with_an_empty_prefix_is_refused() {
    for text in ["<:a/>", "<a><:b></:b></a>", "<a :Ccy='EUR'/>"] {
        assert!(Document::parse(text).is_err(), "{text}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn both_parsers_agree_on_a_mutated_document(
        template in prop::sample::select(&[PACS009, COMPACT, COMPACT, COMPACT][..]),
        edits in prop::collection::vec((any::<prop::sample::Index>(), 0..4usize, FRAGMENTS), 1..3),
    ) {
        let mut bytes = template.as_bytes().to_vec();
        for (start, length, replacement) in edits {
            let start = start.index(bytes.len() + 1);
            bytes.splice(start..bytes.len().min(start + length), replacement.bytes());
        }
        compare_parsers(&String::from_utf8_lossy(&bytes));
    }

    #[test]
    fn the_fuzz_target_passes_on_random_input(start: u8, length in 0..4u8, text in FRAGMENTS) {
        fuzz_xml_scanner(&[&[start, length], text.as_bytes()].concat());
    }
}
