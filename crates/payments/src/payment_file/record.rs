//! Splits CSV text into records, and keeps what the checks need to know about their quoting.

use std::io::{self, BufRead, BufReader, Read};

use csv_core::{ReadFieldResult, ReaderBuilder, Terminator};

use super::FileError;

/// Bounds the memory that an unterminated quote can take.
const MAX_RECORD_BYTES: usize = 1024 * 1024;

/// Bounds the memory that a run of delimiters can take. Further fields must be blank, and are dropped.
pub(super) const MAX_FIELD_COUNT: usize = 1024;

/// One record, which spans several lines if a quoted field has line breaks.
#[derive(Default)]
pub(super) struct Record {
    /// The line on which the record starts, from 1.
    pub(super) line: u64,
    pub(super) fields: Vec<Field>,
    /// The record as the file has it, without its line end.
    pub(super) source: Vec<u8>,
    /// Whether the input ends in this record, without a line end.
    pub(super) lacks_line_end: bool,
}

#[derive(Clone, Default)]
pub(super) struct Field {
    pub(super) value: Vec<u8>,
    pub(super) quoting: Quoting,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Quoting {
    #[default]
    Unquoted,
    Quoted,
    /// Text follows the closing quote, so the opening quote may be a stray one.
    Malformed,
}

pub(super) struct RecordReader {
    input: BufReader<LineEndReader>,
    parser: csv_core::Reader,
}

/// Converts CRLF and CR to LF, so that line numbers and payloads do not depend on the platform.
struct LineEndReader {
    input: Box<dyn Read>,
    is_after_carriage_return: bool,
}

impl RecordReader {
    pub(super) fn new(delimiter: u8, input: impl Read + 'static) -> Self {
        let input = Box::new(input);
        let input = BufReader::new(LineEndReader { input, is_after_carriage_return: false });
        let parser =
            ReaderBuilder::new().delimiter(delimiter).terminator(Terminator::Any(b'\n')).build();
        Self { input, parser }
    }

    /// Returns the next record that is not a blank line.
    pub(super) fn read_record(&mut self) -> Result<Option<Record>, FileError> {
        let mut record = Record { line: self.parser.line(), ..Record::default() };
        let (mut value, mut field_start, mut buffer) = (Vec::new(), 0, [0; 256]);
        loop {
            let input = self.input.fill_buf()?;
            if input.is_empty() && record.source.is_empty() {
                return Ok(None);
            }
            // Only an open quote keeps the line feed below from ending the record.
            if record.lacks_line_end || record.source.len() > MAX_RECORD_BYTES {
                return Err(FileError::UnterminatedRow { line: record.line });
            }
            record.lacks_line_end = input.is_empty();
            let input = if record.lacks_line_end { b"\n" } else { input };
            let (result, input_length, output_length) = self.parser.read_field(input, &mut buffer);
            let mut consumed = &input[..input_length];
            while let (true, [b'\n', rest @ ..]) = (record.source.is_empty(), consumed) {
                (consumed, record.line) = (rest, record.line + 1);
            }
            record.source.extend_from_slice(consumed);
            value.extend_from_slice(&buffer[..output_length]);
            self.input.consume(input_length);
            if let ReadFieldResult::Field { record_end } = result {
                let source = &record.source[field_start..record.source.len() - 1];
                let quoting = classify_quoting(source, &value);
                let field = Field { value: std::mem::take(&mut value), quoting };
                if record.fields.len() < MAX_FIELD_COUNT {
                    record.fields.push(field);
                } else if !field.is_blank() {
                    return Err(FileError::TooManyFields { line: record.line });
                }
                field_start = record.source.len();
                if record_end {
                    record.source.pop();
                    return Ok(Some(record));
                }
            }
        }
    }
}

impl Record {
    /// Returns the number and the text of each line.
    pub(super) fn iter_lines(&self) -> impl Iterator<Item = (u64, &[u8])> {
        (self.line..).zip(self.source.split(|byte| *byte == b'\n'))
    }
}

impl Field {
    pub(super) fn is_blank(&self) -> bool {
        self.value.trim_ascii().is_empty()
    }
}

/// Compares a field's `source` with what quoting its `value` would give.
fn classify_quoting(source: &[u8], value: &[u8]) -> Quoting {
    let count_quotes = |bytes: &[u8]| bytes.iter().filter(|byte| **byte == b'"').count();
    match source.trim_ascii_end() {
        [b'"', inner @ .., b'"'] if count_quotes(inner) == 2 * count_quotes(value) => {
            Quoting::Quoted
        }
        [b'"', ..] => Quoting::Malformed,
        _ => Quoting::Unquoted,
    }
}

impl Read for LineEndReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let input_length = self.input.read(buffer)?;
            let mut output_length = 0;
            for index in 0..input_length {
                let byte = buffer[index];
                if !(byte == b'\n' && self.is_after_carriage_return) {
                    buffer[output_length] = if byte == b'\r' { b'\n' } else { byte };
                    output_length += 1;
                }
                self.is_after_carriage_return = byte == b'\r';
            }
            if output_length > 0 || input_length == 0 {
                return Ok(output_length);
            }
        }
    }
}
