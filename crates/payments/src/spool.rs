//! A sequence of records in an anonymous temporary file, for data that may not fit in memory.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Read},
    marker::PhantomData,
    os::unix::fs::FileExt,
};

use borsh::{BorshDeserialize, BorshSerialize};

/// Appends records.
pub struct SpoolWriter<T> {
    file: BufWriter<File>,
    record_count: u64,
    record_type: PhantomData<T>,
}

/// Records that can be read any number of times.
pub struct Spool<T> {
    file: File,
    record_count: u64,
    record_type: PhantomData<T>,
}

/// Reads a shared file without moving its position.
struct PositionedReader<'a> {
    file: &'a File,
    offset: u64,
}

impl<T: BorshSerialize> SpoolWriter<T> {
    /// Creates the file.
    pub fn create() -> io::Result<Self> {
        let file = BufWriter::new(tempfile::tempfile()?);
        Ok(Self { file, record_count: 0, record_type: PhantomData })
    }

    /// Appends `record`.
    pub fn append_record(&mut self, record: &T) -> io::Result<()> {
        self.record_count += 1;
        record.serialize(&mut self.file)
    }

    /// Flushes the records, and makes them readable.
    pub fn finish_writing(self) -> io::Result<Spool<T>> {
        let file = self.file.into_inner()?;
        Ok(Spool { file, record_count: self.record_count, record_type: PhantomData })
    }
}

impl<T: BorshDeserialize> Spool<T> {
    pub(crate) fn get_record_count(&self) -> u64 {
        self.record_count
    }

    /// Iterates over the records, in their order.
    pub fn iter_records(&self) -> impl Iterator<Item = io::Result<T>> {
        let mut reader = BufReader::new(PositionedReader { file: &self.file, offset: 0 });
        (0..self.record_count).map(move |_| T::deserialize_reader(&mut reader))
    }
}

impl Read for PositionedReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read_at(buffer, self.offset)?;
        self.offset += length as u64;
        Ok(length)
    }
}
