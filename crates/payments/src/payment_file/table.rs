//! Finds the delimiter and the header row of a CSV file, and reads the rows below it.

use std::{
    io::{Cursor, Read},
    iter,
};

use encoding_rs_io::DecodeReaderBytesBuilder;

use super::{
    DeclaredColumns, FileError,
    columns::{Column, REQUIRED_COLUMNS, normalize_name},
    record::{Field, Record, RecordReader},
};

/// The header row must end within this many bytes, which leaves room for title rows.
const HEADER_SEARCH_BYTES: u64 = 64 * 1024;
pub(super) const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];

/// The rows of a file.
pub(super) struct Table {
    reader: RecordReader,
    pub(super) header: Header,
}

pub(super) struct Header {
    pub(super) delimiter: u8,
    pub(super) columns: Vec<Column>,
    record: Record,
}

/// A record's fields under the header's names.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub(super) header: &'a Header,
    pub(super) fields: &'a [Field],
}

impl Table {
    /// Reads UTF-8, or UTF-16 with a byte order mark. Passes each record up to and including the
    /// header to `check_preamble`.
    pub(super) fn open(
        input: impl Read + 'static,
        declared: &DeclaredColumns,
        mut check_preamble: impl FnMut(&Record, &Header),
    ) -> Result<Self, FileError> {
        let mut decoder =
            DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        let mut start = Vec::new();
        decoder.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut start)?;
        let header = Header::find(&start, declared)?;
        let mut reader = RecordReader::new(header.delimiter, Cursor::new(start).chain(decoder));
        while let Some(record) = reader.read_record()? {
            check_preamble(&record, &header);
            if record.line == header.record.line {
                break;
            }
        }
        Ok(Self { reader, header })
    }

    /// Skips records that are empty or repeat the header.
    pub(super) fn read_record(&mut self) -> Result<Option<Record>, FileError> {
        while let Some(record) = self.reader.read_record()? {
            let is_header = iter_names(&record).eq(iter_names(&self.header.record));
            if !is_header && !record.fields.iter().all(Field::is_blank) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }
}

impl Header {
    /// Selects the first row in `start`, under any delimiter, with the most of the required names.
    fn find(start: &[u8], declared: &DeclaredColumns) -> Result<Self, FileError> {
        let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
            let mut reader = RecordReader::new(delimiter, Cursor::new(start.to_vec()));
            iter::from_fn(move || Some((delimiter, reader.read_record().ok()??)))
        });
        let (delimiter, record) = candidates
            .min_by_key(|(_, record)| (list_missing_columns(record).len(), record.line))
            .unwrap_or_default();
        // An outcomes file escapes some ids, which would make their rows new payments.
        if iter_names(&record).any(|name| name == "transfer_id") {
            return Err(FileError::OutputFile);
        }
        let missing = list_missing_columns(&record);
        if !missing.is_empty() {
            return Err(FileError::MissingColumns(missing.join(", ")));
        }
        let columns = declared.resolve_columns(&Vec::from_iter(iter_labels(&record)))?;
        Ok(Self { delimiter, columns, record })
    }

    pub(super) fn find_column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }
}

impl<'a> Row<'a> {
    /// Returns the value in the column `name` without its padding, or "" if there is none.
    pub(super) fn get_value(&self, name: &str) -> Result<&'a str, String> {
        let field = self.header.find_column(name).and_then(|index| self.fields.get(index));
        let bytes = field.map_or(&[][..], |field| &field.value);
        str::from_utf8(bytes).map(str::trim).map_err(|_| {
            let value = String::from_utf8_lossy(bytes);
            format!("{name} {value:?} is not UTF-8; save the file as \"CSV UTF-8\"")
        })
    }
}

/// Concatenated files repeat their byte order marks with their headers.
fn iter_labels(record: &Record) -> impl Iterator<Item = String> {
    (record.fields.iter())
        .map(|field| String::from_utf8_lossy(&field.value).trim_matches('\u{feff}').trim().into())
}

fn iter_names(record: &Record) -> impl Iterator<Item = String> {
    iter_labels(record).map(|label| normalize_name(&label))
}

fn list_missing_columns(record: &Record) -> Vec<&'static str> {
    let mut missing = REQUIRED_COLUMNS.to_vec();
    iter_names(record).for_each(|name| missing.retain(|required| *required != name));
    missing
}
