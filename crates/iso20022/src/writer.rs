//! Streaming XML output, and the value formats that all outgoing messages share.

use std::io::{Error, Result, Write};

use jiff::{Timestamp, fmt::temporal::DateTimePrinter};
use pelham_types::{Currency, TransferId, client_protocol::Cursor};
use quick_xml::escape::partial_escape;
use uuid::{Variant, Version};

/// The length of the schemas' `Max35Text`.
pub(crate) const MAX_REFERENCE_LENGTH: usize = 35;

/// A line end, and more indentation than any message has.
const INDENTATION: &[u8] = b"\n                                        ";

/// Writes one `Document`, indented by two spaces. Element names are written unescaped.
pub(crate) struct XmlWriter<W> {
    output: W,
    /// The number of open elements.
    depth: usize,
    /// Whether the last output was text, after which a tag starts no line.
    is_after_text: bool,
}

impl<W: Write> XmlWriter<W> {
    /// Writes the declaration and opens the `Document` of the message type `name`.
    pub(crate) fn start_document(output: W, name: &str) -> Result<Self> {
        let mut writer = Self { output, depth: 0, is_after_text: false };
        writer.output.write_all(br#"<?xml version="1.0" encoding="UTF-8"?>"#)?;
        let start = br#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:"#;
        writer.write_tag([start, name.as_bytes(), b"\">"])?;
        Ok(Self { depth: 1, ..writer })
    }

    pub(crate) fn finish_document(mut self) -> Result<()> {
        self.close_path("Document")?;
        self.output.write_all(b"\n")
    }

    /// Opens each element of the slash-separated `path`.
    pub(crate) fn open_path(&mut self, path: &str) -> Result<()> {
        for name in path.as_bytes().split(|byte| *byte == b'/') {
            self.write_tag([b"<", name, b">"])?;
            self.depth += 1;
        }
        Ok(())
    }

    pub(crate) fn close_path(&mut self, path: &str) -> Result<()> {
        for name in path.as_bytes().rsplit(|byte| *byte == b'/') {
            self.depth -= 1;
            self.write_tag([b"</", name, b">"])?;
        }
        Ok(())
    }

    fn write_tag(&mut self, parts: [&[u8]; 3]) -> Result<()> {
        if !std::mem::take(&mut self.is_after_text) {
            self.output.write_all(&INDENTATION[..INDENTATION.len().min(1 + 2 * self.depth)])?;
        }
        parts.into_iter().try_for_each(|part| self.output.write_all(part))
    }

    fn write_content(&mut self, text: &str) -> Result<()> {
        self.is_after_text = true;
        // Without a branch, this is vectorized.
        let has_markup =
            text.bytes().fold(false, |x, byte| x | matches!(byte, b'<' | b'>' | b'&' | b'\r'));
        match has_markup {
            true => self.output.write_all(partial_escape(text).as_bytes()),
            false => self.output.write_all(text.as_bytes()),
        }
    }

    /// Writes the elements of `path` around whatever `write_content` writes.
    pub(crate) fn write_nested(
        &mut self,
        path: &str,
        write_content: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.open_path(path)?;
        write_content(self)?;
        self.close_path(path)
    }

    /// Writes `text` at `path`, cut to the schema's `max_length` and with a space for each
    /// control character.
    pub(crate) fn write_limited(
        &mut self,
        path: &str,
        text: &str,
        max_length: usize,
    ) -> Result<()> {
        if text.len() <= max_length && text.bytes().all(|byte| matches!(byte, b' '..=b'~')) {
            return self.write_text(path, text);
        }
        let characters = text.chars().take(max_length).map(|character| {
            let is_invalid = character.is_control() || matches!(character, '\u{fffe}' | '\u{ffff}');
            if is_invalid { ' ' } else { character }
        });
        self.write_text(path, &characters.collect::<String>())
    }

    /// Omits a reference that is too long, because a truncated one could be another transaction's.
    pub(crate) fn write_reference(&mut self, path: &str, text: &Option<String>) -> Result<()> {
        (text.iter().filter(|text| text.chars().count() <= MAX_REFERENCE_LENGTH))
            .try_for_each(|text| self.write_limited(path, text, MAX_REFERENCE_LENGTH))
    }

    pub(crate) fn write_text(&mut self, path: &str, text: &str) -> Result<()> {
        self.write_nested(path, |xml| xml.write_content(text))
    }

    pub(crate) fn write_amount(&mut self, currency: Currency, minor_units: i128) -> Result<()> {
        let text = currency.format_amount(minor_units);
        if !fits_schema(&text) {
            let problem = format!("{text} has more than the 18 digits that ISO 20022 allows");
            return Err(Error::other(format!("{problem}; use the CSV or JSON format")));
        }
        self.write_tag([b"<Amt Ccy=\"", currency.code.to_string().as_bytes(), b"\">"])?;
        self.write_content(&text)?;
        self.write_tag([b"</", b"Amt", b">"])
    }

    /// Writes `id` only if it is a version 4 UUID, as the schema requires of a UETR.
    pub(crate) fn write_uetr(&mut self, path: &str, id: TransferId) -> Result<()> {
        match (id.get_version(), id.get_variant()) {
            (Some(Version::Random), Variant::RFC4122) => self.write_text(path, &id.to_string()),
            _ => Ok(()),
        }
    }

    /// Writes a `GrpHdr`.
    pub(crate) fn write_group_header(&mut self, id: &str, created_at_ms: u64) -> Result<()> {
        self.write_nested("GrpHdr", |xml| {
            xml.write_limited("MsgId", id, 35)?;
            xml.write_text("CreDtTm", &format_time(created_at_ms))
        })
    }
}

/// Returns whether the decimal number `text` has at most the 18 significant digits of the schemas.
pub(crate) fn fits_schema(text: &str) -> bool {
    const MAX_DIGIT_COUNT: usize = 18;
    let significant = if text.contains('.') { text.trim_end_matches('0') } else { text };
    significant.trim_start_matches('0').replace('.', "").len() <= MAX_DIGIT_COUNT
}

/// Formats a number of days since 1970-01-01 as `YYYY-MM-DD`.
pub fn format_date(day_count: u32) -> String {
    let mut text = format_time(u64::from(day_count) * 86_400_000);
    text.truncate("2027-01-31".len());
    text
}

/// Returns the number of days from 1970-01-01 to the date `text`, which has the form `YYYY-MM-DD`.
pub fn parse_date(text: &str) -> Option<u32> {
    let time: Timestamp = format!("{text}T00:00:00Z").parse().ok()?;
    u32::try_from(time.as_second() / 86_400).ok().filter(|count| format_date(*count) == text)
}

/// Formats Unix time as RFC 3339 in UTC, with milliseconds.
pub fn format_time(unix_ms: u64) -> String {
    let timestamp = i64::try_from(unix_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    const PRINTER: DateTimePrinter = DateTimePrinter::new().precision(Some(3));
    PRINTER.timestamp_to_string(&timestamp.unwrap_or(Timestamp::MAX))
}

/// Formats an entry's location as `HEIGHT-POSITION`.
pub fn format_ledger_reference(location: Cursor) -> String {
    format!("{}-{}", location.height, location.position)
}
