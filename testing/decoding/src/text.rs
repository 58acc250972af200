//! The XML, JSON and CSV parsers of the connector and the command line, under the same cost check.
//!
//! An input is a valid sample in which ranges of tokens are repeated, or replaced by short fragments.

use std::{io::Cursor, ops::Range, sync::LazyLock};

use bytes::Bytes;
use pelham_connector::http::{parse_batch, parse_transfer};
use pelham_iso20022::BankReferences;
use pelham_payments::{
    message::PreparedMessage,
    payment_file::{CheckOptions, DeclaredColumns, PaymentFile},
};
use pelham_types::{
    AccountId, Configuration, CurrencyCode, Entry, FaultBounds, Instruction, Outcome,
    ProposedAction, Receipt, TransferId, development::DevelopmentNetwork,
};

use crate::{ExcessiveCost, MAX_INPUT_BYTES, cost::check_text_cost};

const SIGNER: AccountId = AccountId(0);

macro_rules! include_messages {
    ($($name:literal),*) => { &[$(include_str!(concat!("../../../examples/messages/", $name))),*] };
}

const XML_SAMPLES: &[&str] = include_messages!(
    "pacs008.xml",
    "pacs009.xml",
    "pacs004.xml",
    "pacs028.xml",
    "camt056.xml",
    "camt029.xml"
);
const XML_FRAGMENTS: &[&str] = &[
    "<a/>",
    "<a/>x",
    "=",
    "<!---->",
    "<?a?>",
    "&amp;",
    "<![CDATA[x]]>x",
    "<a b=''/>",
    "<a xmlns:b='c'/>",
    "<a>",
    "<CdtTrfTxInf/>",
    "<TxInf/>",
    "<GrpHdr/>",
    "<Undrlyg/>",
    "<SplmtryData/>",
    "<OrgnlGrpInf/>",
    "<ChrgsInf><Amt Ccy='EUR'>1</Amt></ChrgsInf>",
    "<TxInf><Assgnr><FinInstnId><BIC>A</BIC></FinInstnId></Assgnr></TxInf>",
];
const JSON_FRAGMENTS: &[&str] = &[
    "[",
    "{\"a\":",
    "0,",
    "\\u0000",
    "\u{7f}",
    "9",
    r#"{"id":"a","creditor":1,"amount":"","currency":""},"#,
];
const CSV_FRAGMENTS: &[&str] =
    &[",", ";", "\"", "\n", "a\n", ",\n", "a,", "1,", "1", "\u{301}", "1,1,1,EUR\n"];

/// Each parser of text that a bank's systems, another bank or another operator supplies.
pub static TEXT_PARSERS: [TextParser; 7] = [
    TextParser {
        name: "submitted message",
        samples: XML_SAMPLES,
        fragments: XML_FRAGMENTS,
        parse: |input| {
            let is_from_creditor =
                input.windows(8).any(|name| name == b"camt.029" || name == b"pacs.004");
            let (signer, bytes) =
                (AccountId(is_from_creditor.into()), Bytes::copy_from_slice(input));
            let message = PreparedMessage::new((&*CONFIGURATION).into(), signer, &bytes);
            message.build_local_report().statuses.is_ok()
        },
    },
    TextParser {
        name: "received payload",
        samples: XML_SAMPLES,
        fragments: XML_FRAGMENTS,
        parse: |input| {
            let instruction =
                Instruction::new(TransferId::nil(), SIGNER, CurrencyCode(*b"EUR"), 1, &[]);
            let entry = Entry { debtor: AccountId(1), instruction, outcome: Outcome::Settled };
            BankReferences::parse(&entry, None, input).message_type.is_some()
        },
    },
    TextParser {
        name: "payment file",
        samples: &[
            include_str!("../../../examples/messages/payments.csv"),
            "Payments\nid,creditor,amount,currency,payload,note\nA-1,1,\"1,250.50\",EUR,\"a\nb\",c\n",
        ],
        fragments: CSV_FRAGMENTS,
        parse: |input| {
            let mut columns = DeclaredColumns::default();
            columns.declare_columns(&["a".into()], &["note".into()]).expect("the names are valid");
            let options = CheckOptions {
                declared_columns: &columns,
                ..CheckOptions::new((&*CONFIGURATION).into(), SIGNER)
            };
            PaymentFile::check(Cursor::new(input.to_vec()), &options).is_ok()
        },
    },
    TextParser {
        name: "transfer",
        samples: &[
            r#"{"id":"A","creditor":"BKABZZ00","amount":"1.50","currency":"EUR","payload_base64":"AAAA","deadline":"2027-01-04T17:00:00Z"}"#,
        ],
        fragments: JSON_FRAGMENTS,
        parse: |input| parse_transfer((&*CONFIGURATION).into(), SIGNER, input).is_ok(),
    },
    TextParser {
        name: "batch",
        samples: &[
            r#"{"transfers":[{"id":"A","creditor":1,"amount":"1","currency":"EUR"},{"id":"B","creditor":2,"amount":"2","currency":"JPY"}]}"#,
        ],
        fragments: JSON_FRAGMENTS,
        parse: |input| parse_batch((&*CONFIGURATION).into(), SIGNER, input).is_ok(),
    },
    TextParser {
        name: "receipt",
        samples: &[include_str!("../samples/receipt.json")],
        fragments: JSON_FRAGMENTS,
        parse: |input| serde_json::from_slice::<Receipt>(input).is_ok(),
    },
    TextParser {
        name: "proposal",
        samples: &[
            r#"{"reference":"A","expires_at_ms":1,"action":{"fund":{"member":1,"currency":"EUR","amount_minor_units":"1"}},"approvals":[]}"#,
        ],
        fragments: JSON_FRAGMENTS,
        parse: |input| serde_json::from_slice::<ProposedAction>(input).is_ok(),
    },
];

static CONFIGURATION: LazyLock<Configuration> = LazyLock::new(|| {
    let bounds = FaultBounds::from_validator_count(6).expect("6 validators tolerate one fault");
    Configuration::from_genesis(&DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis)
});

/// A parser, with its checks that need no network.
pub struct TextParser {
    /// What it parses.
    pub name: &'static str,
    samples: &'static [&'static str],
    /// Short text that makes many values of the format.
    fragments: &'static [&'static str],
    /// Returns whether the input is valid.
    parse: fn(&[u8]) -> bool,
}

impl TextParser {
    /// Returns whether the parser accepts each of its samples.
    pub fn accepts_samples(&self) -> bool {
        self.samples.iter().all(|sample| (self.parse)(sample.as_bytes()))
    }

    /// Checks the cost of each sample, with each fragment repeated at the start of each line.
    /// Returns the first excessive cost of each fragment.
    pub fn check_repeated_fragments(&self) -> Vec<(&'static str, ExcessiveCost)> {
        let check_fragment = |fragment: &&'static str| {
            let text = fragment.repeat(MAX_INPUT_BYTES / 2 / fragment.len());
            let check_sample = |sample: &&str| {
                let line_starts = sample.match_indices('\n').map(|(index, _)| index + 1);
                line_starts.chain([0]).find_map(|offset| {
                    let input = [&sample[..offset], &text, &sample[offset..]].concat();
                    self.check_input(input.as_bytes()).err()
                })
            };
            Some(*fragment).zip(self.samples.iter().find_map(check_sample))
        };
        self.fragments.iter().filter_map(check_fragment).collect()
    }

    fn check_input(&self, input: &[u8]) -> Result<(), ExcessiveCost> {
        LazyLock::force(&CONFIGURATION);
        check_text_cost(input, self.parse)
    }
}

/// Reads `bytes` as a parser, one of its samples, and edits. The rest is an input by itself.
///
/// # Panics
/// If parsing panics, or exceeds its limits.
pub fn fuzz_text_parsers(bytes: &[u8]) {
    let Some((&[parser, sample], rest)) = bytes.split_first_chunk() else { return };
    let parser = &TEXT_PARSERS[usize::from(parser) % TEXT_PARSERS.len()];
    let mut edited = parser.samples[usize::from(sample) % parser.samples.len()].as_bytes().to_vec();
    for &[position, token_count, source, exponent] in rest.as_chunks().0.iter().take(4) {
        let range = select_tokens(&edited, position, token_count % 16);
        let unit = match source % 4 {
            0 => vec![source],
            1 => edited[range.clone()].to_vec(),
            _ => parser.fragments[usize::from(source / 4) % parser.fragments.len()].into(),
        };
        let count = (1 << (exponent % 20)).min(MAX_INPUT_BYTES / 2 / unit.len().max(1));
        let end = if token_count < 64 { range.end } else { range.start };
        edited.splice(range.start..end, unit.repeat(count));
    }
    for input in [&edited, rest] {
        if let Err(cost) = parser.check_input(input) {
            panic!("{}: {cost:?} for {bytes:?}", parser.name);
        }
    }
}

/// Returns `token_count` tokens of `text`, from the fraction `position` / 256 of all of them.
fn select_tokens(text: &[u8], position: u8, token_count: u8) -> Range<usize> {
    let is_start = |index: &usize| {
        *index == 0 || b"<{".contains(&text[*index]) || b">[,:\"\n".contains(&text[*index - 1])
    };
    let starts = Vec::from_iter((0..text.len()).filter(is_start).chain([text.len()]));
    let first = usize::from(position) * starts.len() / 256;
    starts[first]..starts[(first + usize::from(token_count)).min(starts.len() - 1)]
}
