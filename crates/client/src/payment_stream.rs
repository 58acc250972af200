//! A stream in which a deferred payment's final entry has the content of its first one.

use futures_util::FutureExt;
use pelham_types::{Entry, Kind};

use crate::{
    CertifiedEntry, Client, Cursor, PayloadResult, PaymentKey, ReadError, ReadOptions, RecentMap,
    StreamedTransfer, TransferStream,
};

/// The memory of an entry without its payload, with its share of the proof.
const ENTRY_BYTES: usize = 1024;
/// Bounds both the pages that share one read of contents, and those contents.
const MAX_READ_BYTES: usize = 32 << 20;
/// The open payments that one creditor can have by default: a third of the ledger's table.
const MIN_FIRST_ENTRY_COUNT: usize = 200_000;

/// Wraps a [`TransferStream`] with payloads, so that a bank can book a reserved or queued payment from
/// its completion alone, like an immediate one. That stream's filter should pass the first entries.
pub struct PaymentStream {
    client: Client,
    stream: TransferStream,
    /// `None` if completions are returned as they are.
    read: Option<ReadOptions>,
    /// Of the open payments. They take less memory than contents, and each saves a round trip.
    first_entries: RecentMap<PaymentKey, CertifiedEntry>,
    /// The payloads and references of the latest ones.
    contents: RecentMap<PaymentKey, (Option<PayloadResult>, Option<String>)>,
    /// Read from `stream`, but not yet returned.
    page: Vec<StreamedTransfer>,
    /// The indexes in `page` of the completions whose content must still be read.
    missing_indexes: Vec<usize>,
}

impl PaymentStream {
    /// The least memory for the contents of open payments: 32,000 of 2 KB. Older ones are read again.
    pub const OPEN_PAYMENT_BYTES: usize = 96 << 20;

    /// Returns the memory that is charged for the open payment `first`.
    pub fn estimate_bytes(first: &CertifiedEntry) -> usize {
        ENTRY_BYTES + first.get_entry().instruction.payload_length as usize
    }

    /// Reads with `read` the content of a payment whose first entry `stream` has not returned recently.
    /// Without it, this is `stream` unchanged.
    pub fn new(client: Client, stream: TransferStream, read: Option<ReadOptions>) -> Self {
        let first_entries = RecentMap::new(MIN_FIRST_ENTRY_COUNT);
        let contents = RecentMap::new(Self::OPEN_PAYMENT_BYTES);
        Self {
            client,
            stream,
            read,
            first_entries,
            contents,
            page: Vec::new(),
            missing_indexes: Vec::new(),
        }
    }

    /// Replaces [`Self::OPEN_PAYMENT_BYTES`] for this stream.
    pub fn with_content_capacity(self, capacity_bytes: usize) -> Self {
        Self { contents: RecentMap::new(capacity_bytes), ..self }
    }

    /// Like [`TransferStream::get_cursor`].
    pub fn get_cursor(&self) -> Cursor {
        self.page.first().map_or(self.stream.get_cursor(), |first| first.entry.get_cursor())
    }

    /// Like [`TransferStream::next_page`].
    pub async fn next_page(&mut self) -> Result<Vec<StreamedTransfer>, ReadError> {
        self.next_page_with(|_| false).await
    }

    /// Like [`Self::next_page`]. Before it reads the content of a payment again, it asks `has_content` whether the
    /// caller has kept what it needs of that. The completion then has its first entry, but no payload or reference.
    pub async fn next_page_with(
        &mut self,
        mut has_content: impl FnMut(&PaymentKey) -> bool,
    ) -> Result<Vec<StreamedTransfer>, ReadError> {
        let Some(read) = self.read else { return self.stream.next_page().await };
        if self.page.is_empty() {
            let page = self.stream.next_page().await?;
            let mut size_bytes = self.append_page(page, &mut has_content);
            // A read takes longer than a round, so one for each page would fall ever further behind.
            while !self.missing_indexes.is_empty()
                && size_bytes < MAX_READ_BYTES
                && let Some(Ok(page)) = self.stream.next_page().now_or_never()
            {
                size_bytes += self.append_page(page, &mut has_content);
            }
        }
        if !self.missing_indexes.is_empty() {
            self.read_missing_contents(read).await?;
        }
        let length = self.missing_indexes.first().copied().unwrap_or(self.page.len());
        self.missing_indexes.iter_mut().for_each(|index| *index -= length);
        Ok(self.page.drain(..length).collect())
    }

    /// Reads the contents at the first `missing_indexes`, and removes those.
    async fn read_missing_contents(&mut self, read: ReadOptions) -> Result<(), ReadError> {
        let transfers = self.page.iter_mut().enumerate();
        let missing =
            transfers.filter(|(index, _)| self.missing_indexes.binary_search(index).is_ok());
        let mut entries = Vec::from_iter(missing.map(|(_, transfer)| &mut transfer.entry));
        let contents = self.client.join_contents(&mut entries, MAX_READ_BYTES, read).await?;
        for (index, content) in self.missing_indexes.drain(..contents.len()).zip(contents) {
            let transfer = &mut self.page[index];
            (transfer.payload, transfer.reference) = (Some(content.payload), content.reference);
        }
        Ok(())
    }

    /// Appends `page`, joins its completions with the known payments, and returns its memory.
    fn append_page(
        &mut self,
        page: Vec<StreamedTransfer>,
        mut has_content: impl FnMut(&PaymentKey) -> bool,
    ) -> usize {
        let (start, size_bytes) =
            (self.page.len(), page.iter().map(|x| Self::estimate_bytes(&x.entry)).sum());
        self.page.extend(page);
        for (index, transfer) in self.page.iter_mut().enumerate().skip(start) {
            let (key, Entry { instruction, outcome, .. }) =
                (transfer.entry.get_payment_key(), *transfer.entry.get_entry());
            if !outcome.is_final() {
                let size_bytes = Self::estimate_bytes(&transfer.entry);
                let content = (transfer.payload.clone(), transfer.reference.clone());
                drop(self.contents.insert_value(key, content, size_bytes));
                drop(self.first_entries.insert_value(key, transfer.entry.clone(), 1));
            } else if matches!(instruction.kind, Kind::Completion { .. }) {
                let first = self.first_entries.remove_value(&key);
                let content = (self.contents.remove_value(&key).filter(|_| first.is_some()))
                    .or_else(|| (first.is_some() && has_content(&key)).then_some((None, None)));
                if let Some(first) = first {
                    transfer.entry = transfer.entry.clone().with_first_entry(first);
                }
                match content {
                    Some(content) => (transfer.payload, transfer.reference) = content,
                    None => self.missing_indexes.push(index),
                }
            }
        }
        size_bytes
    }
}
