//! A stream in which a deferred payment's final entry has the content of its first one.

use pelham_types::{Entry, Kind};

use crate::{
    Client, Cursor, PaymentKey, ReadError, ReadOptions, RecentMap, StreamedTransfer, TransferStream,
};

/// The least memory for the first entries of open payments. Older ones are read again.
const OPEN_PAYMENT_BYTES: usize = 16 << 20;
/// The memory of an entry without its payload, with its share of the proof.
const ENTRY_BYTES: usize = 1024;

/// Wraps a [`TransferStream`] with payloads, so that a bank can book a reserved or queued payment from
/// its completion alone, like an immediate one. That stream's filter should pass the first entries.
pub struct PaymentStream {
    client: Client,
    stream: TransferStream,
    /// `None` if completions are returned as they are.
    read: Option<ReadOptions>,
    open_payments: RecentMap<PaymentKey, StreamedTransfer>,
    /// Read from `stream`, but not yet returned.
    page: Vec<StreamedTransfer>,
    /// The indexes in `page` of the completions whose content must still be read.
    missing_indexes: Vec<usize>,
}

impl PaymentStream {
    /// Reads with `read` the content of a payment whose first entry `stream` has not returned recently.
    /// Without it, this is `stream` unchanged.
    pub fn new(client: Client, stream: TransferStream, read: Option<ReadOptions>) -> Self {
        let open_payments = RecentMap::new(OPEN_PAYMENT_BYTES);
        Self { client, stream, read, open_payments, page: Vec::new(), missing_indexes: Vec::new() }
    }

    /// Like [`TransferStream::get_cursor`].
    pub fn get_cursor(&self) -> Cursor {
        self.page.first().map_or(self.stream.get_cursor(), |first| first.entry.get_cursor())
    }

    /// Like [`TransferStream::next_page`].
    pub async fn next_page(&mut self) -> Result<Vec<StreamedTransfer>, ReadError> {
        let Some(read) = self.read else { return self.stream.next_page().await };
        if self.page.is_empty() {
            self.page = self.stream.next_page().await?;
            self.join_known_payments();
        }
        if !self.missing_indexes.is_empty() {
            let indexes = self.missing_indexes.iter();
            let mut entries = Vec::from_iter(indexes.map(|x| self.page[*x].entry.clone()));
            self.client.attach_first_entries(&mut entries, read).await?;
            let contents = self.client.get_contents(&entries, read).await?;
            let items = self.missing_indexes.drain(..).zip(entries).zip(contents);
            for ((index, entry), content) in items {
                let (payload, reference) = (Some(content.payload), content.reference);
                self.page[index] = StreamedTransfer { entry, payload, reference };
            }
        }
        Ok(std::mem::take(&mut self.page))
    }

    fn join_known_payments(&mut self) {
        for (index, transfer) in self.page.iter_mut().enumerate() {
            let (key, Entry { instruction, outcome, .. }) =
                (transfer.entry.get_payment_key(), *transfer.entry.get_entry());
            if !outcome.is_final() {
                let size_bytes = ENTRY_BYTES + instruction.payload_length as usize;
                self.open_payments.insert_value(key, transfer.clone(), size_bytes);
            } else if matches!(instruction.kind, Kind::Completion { .. }) {
                match self.open_payments.remove_value(&key) {
                    Some(first) => {
                        let entry = transfer.entry.clone().with_first_entry(first.entry);
                        *transfer = StreamedTransfer { entry, ..first };
                    }
                    None => self.missing_indexes.push(index),
                }
            }
        }
    }
}
