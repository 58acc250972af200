//! Finds the delimiter and the header row of a CSV file, and reads the rows below it.

use std::{
    io::{Cursor, Read},
    iter,
};

use encoding_rs_io::DecodeReaderBytesBuilder;

use super::{
    FileError,
    record::{Field, Record, RecordReader},
};

/// The header row must end within this many bytes, which leaves room for title rows.
const HEADER_SEARCH_BYTES: u64 = 64 * 1024;
pub(super) const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
const REQUIRED_COLUMNS: [&str; 4] = ["id", "creditor", "amount", "currency"];
const OPTIONAL_COLUMNS: [&str; 3] = ["debtor", "payload", "deadline"];

/// The rows of a file.
pub(super) struct Table {
    reader: RecordReader,
    pub(super) header: Header,
    /// The header as the file spells it.
    header_fields: Vec<Field>,
}

/// A record's fields under the header's names.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub(super) header: &'a Header,
    pub(super) fields: &'a [Field],
}

pub(super) struct Header {
    pub(super) delimiter: u8,
    /// The number of records up to and including the header.
    record_count: usize,
    /// Trimmed and in lower case.
    pub(super) names: Vec<String>,
}

impl Table {
    /// Reads UTF-8, or UTF-16 with a byte order mark. Passes each record up to and including the
    /// header to `check_preamble`, with whether it is a title.
    pub(super) fn open(
        input: impl Read + 'static,
        mut check_preamble: impl FnMut(&Record, &Header, bool),
    ) -> Result<Self, FileError> {
        let mut decoder =
            DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        let mut start = Vec::new();
        decoder.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut start)?;
        let header = Header::find(&start)?;
        let mut reader = RecordReader::new(header.delimiter, Cursor::new(start).chain(decoder));
        let mut header_fields = Vec::new();
        let records = iter::from_fn(|| reader.read_record().transpose());
        for (number, record) in (1..=header.record_count).zip(records) {
            let record = record?;
            check_preamble(&record, &header, number < header.record_count);
            header_fields = record.fields;
        }
        Ok(Self { reader, header, header_fields })
    }

    /// Skips records that are empty or repeat the header.
    pub(super) fn read_record(&mut self) -> Result<Option<Record>, FileError> {
        while let Some(record) = self.reader.read_record()? {
            if !record.fields.iter().all(Field::is_blank) && !self.header.is_repeated_by(&record) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// Returns the indexes and names of the columns that no payment uses, as the file spells them.
    pub(super) fn list_ignored_columns(&self) -> Vec<(usize, String)> {
        let is_known = |name: &str| {
            REQUIRED_COLUMNS.iter().chain(&OPTIONAL_COLUMNS).any(|known| *known == name)
        };
        let columns = self
            .header_fields
            .iter()
            .zip(&self.header.names)
            .take(self.header.count_named_columns());
        columns
            .enumerate()
            .filter(|(_, (_, name))| !is_known(name))
            .map(|(index, (field, _))| match String::from_utf8_lossy(&field.value).trim() {
                "" => (index, format!("column {}", index + 1)),
                name => (index, name.to_owned()),
            })
            .collect()
    }
}

impl<'a> Row<'a> {
    /// Returns the value in the column `name` without its padding, or "" if there is none.
    pub(super) fn get_value(&self, name: &str) -> Result<&'a str, String> {
        self.get_padded_value(name).map(str::trim)
    }

    pub(super) fn get_padded_value(&self, name: &str) -> Result<&'a str, String> {
        let field = self.header.find_column(name).and_then(|index| self.fields.get(index));
        let bytes = field.map_or(&[][..], |field| &field.value);
        str::from_utf8(bytes).map_err(|_| {
            let value = String::from_utf8_lossy(bytes);
            format!("{name} {value:?} is not UTF-8; save the file as \"CSV UTF-8\"")
        })
    }
}

impl Header {
    /// Returns the first row, under any delimiter, with the most of the required columns.
    fn find(start: &[u8]) -> Result<Self, FileError> {
        let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
            let mut reader = RecordReader::new(delimiter, Cursor::new(start.to_vec()));
            let records = iter::from_fn(move || reader.read_record().ok()?);
            (1..).zip(records).map(move |(record_count, record)| {
                let to_name =
                    |field: &Field| String::from_utf8_lossy(&field.value).trim().to_lowercase();
                Self { delimiter, record_count, names: record.fields.iter().map(to_name).collect() }
            })
        });
        let best = candidates.min_by_key(|header| header.list_missing_columns().len());
        let header = best.ok_or_else(|| FileError::MissingColumns(REQUIRED_COLUMNS.join(", ")))?;
        header.check_names()?;
        Ok(header)
    }

    fn check_names(&self) -> Result<(), FileError> {
        // An outcomes file escapes some ids, which would make their rows new payments.
        if self.find_column("transfer_id").is_some() {
            return Err(FileError::OutputFile);
        }
        let missing = self.list_missing_columns();
        if !missing.is_empty() {
            return Err(FileError::MissingColumns(missing.join(", ")));
        }
        let is_repeated = |name: &&str| self.names.iter().filter(|other| other == name).count() > 1;
        let repeated = REQUIRED_COLUMNS.into_iter().chain(OPTIONAL_COLUMNS).find(is_repeated);
        repeated.map_or(Ok(()), |name| Err(FileError::RepeatedColumn(name)))
    }

    fn list_missing_columns(&self) -> Vec<&'static str> {
        REQUIRED_COLUMNS.into_iter().filter(|name| self.find_column(name).is_none()).collect()
    }

    pub(super) fn find_column(&self, name: &str) -> Option<usize> {
        self.names.iter().position(|known| known == name)
    }

    /// Returns the number of columns up to the last one with a name.
    pub(super) fn count_named_columns(&self) -> usize {
        self.names.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1)
    }

    /// Concatenated files repeat their byte order marks too.
    fn is_repeated_by(&self, record: &Record) -> bool {
        let is_name = |(field, name): (&Field, &String)| {
            let text = String::from_utf8_lossy(&field.value);
            text.trim_start_matches('\u{feff}').trim().to_lowercase() == *name
        };
        record.fields.len() == self.names.len()
            && record.fields.iter().zip(&self.names).all(is_name)
    }
}
