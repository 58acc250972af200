//! The live messages of all links, each stored once.
//!
//! A message has one bit for each link that still awaits its acknowledgement. So publishing,
//! acknowledging or retiring it allocates nothing for a link, and touches none of its state.

use pelham_types::{MemberSet, ValidatorIndex};

use crate::{MAX_MESSAGE_BYTES, Priority};

/// Bounds the live messages, whatever the application retires. The oldest go first.
const MAX_LIVE_MESSAGES: usize = 4096;

/// One message for several peers.
pub struct Publication<T> {
    /// What the message is about.
    pub topic: T,
    /// Whether it replaces its recipients' earlier messages of `topic`.
    pub is_superseding: bool,
    /// Whether its packet also has the urgent messages that the recipient has not acknowledged.
    pub repeats_urgent: bool,
    /// The peers that get it.
    pub recipients: MemberSet,
    /// Each recipient's bytes.
    pub content: Content,
}

/// A prefix for all recipients, and a suffix for each, in one buffer.
#[derive(Clone, Debug, Default)]
pub struct Content {
    bytes: Vec<u8>,
    /// The start of each peer's suffix, which ends at the next one. Empty if no peer has one.
    suffix_starts: Vec<usize>,
}

impl Content {
    /// Creates a message without suffixes. Later ones use the spare capacity of `prefix`.
    pub fn new(prefix: Vec<u8>) -> Self {
        Self { bytes: prefix, suffix_starts: Vec::new() }
    }

    /// Returns the buffer to which the suffix of `peer` must be appended.
    ///
    /// # Panics
    ///
    /// Unless `peer` is above those of all earlier calls.
    pub fn start_suffix(&mut self, peer: ValidatorIndex) -> &mut Vec<u8> {
        assert!(usize::from(peer) >= self.suffix_starts.len(), "peer {peer} is out of order");
        self.suffix_starts.resize(usize::from(peer) + 1, self.bytes.len());
        &mut self.bytes
    }

    /// Returns the prefix and the suffix of `peer`.
    pub fn get_parts(&self, peer: ValidatorIndex) -> [&[u8]; 2] {
        let get_start = |index| self.suffix_starts.get(index).copied().unwrap_or(self.bytes.len());
        let index = usize::from(peer);
        [&self.bytes[..get_start(0)], &self.bytes[get_start(index)..get_start(index + 1)]]
    }

    pub(crate) fn get_length(&self, peer: ValidatorIndex) -> u64 {
        let [prefix, suffix] = self.get_parts(peer);
        (prefix.len() + suffix.len()) as u64
    }
}

/// The latest transmission of a message on one link.
#[derive(Clone, Copy)]
pub(crate) struct Transmission {
    pub sent_us: u64,
    /// The number of its last packet.
    pub number: u64,
}

impl Transmission {
    /// Stands for a message that has never been sent.
    pub const NONE: Self = Self { sent_us: u64::MAX, number: u64::MAX };
}

/// A message is kept after its acknowledgements, for a peer that restarts.
pub(crate) struct LiveMessage {
    pub id: u64,
    pub priority: Priority,
    pub recipients: MemberSet,
    /// The recipients that have not acknowledged all of it.
    pub pending_peers: MemberSet,
    pub content: Content,
    /// By peer.
    pub transmissions: Box<[Transmission]>,
}

/// What the links read and update.
#[derive(Default)]
pub(crate) struct MessageTable {
    /// In ascending order of ids.
    pub messages: Vec<LiveMessage>,
    pub next_id: u64,
}

impl MessageTable {
    /// Returns the index of the first message whose id is at least `id`.
    pub fn find_start(&self, id: u64) -> usize {
        self.messages.partition_point(|message| message.id < id)
    }

    pub fn find_message(&mut self, id: u64) -> Option<&mut LiveMessage> {
        let index = self.find_start(id);
        self.messages.get_mut(index).filter(|message| message.id == id)
    }
}

/// The table, and the topic of each of its messages.
pub(crate) struct LiveMessages<T> {
    pub table: MessageTable,
    topics: Vec<T>,
}

impl<T: Copy + PartialEq> LiveMessages<T> {
    pub fn new() -> Self {
        Self { table: MessageTable::default(), topics: Vec::new() }
    }

    /// Adds `publication` for its recipients in `peers` whose message has a valid length, and
    /// returns those.
    pub fn add_message(
        &mut self,
        publication: Publication<T>,
        priority: Priority,
        peers: MemberSet,
    ) -> MemberSet {
        let Publication { topic, content, .. } = publication;
        let is_valid =
            |peer: &_| (1..=MAX_MESSAGE_BYTES as u64).contains(&content.get_length(*peer));
        let (mut recipients, mut end_index) = (MemberSet::default(), 0);
        for peer in publication.recipients.intersect(&peers).iter().filter(is_valid) {
            recipients.insert(peer);
            end_index = usize::from(peer) + 1;
        }
        if publication.is_superseding {
            self.retain_messages(|other_topic, other| {
                if other_topic == topic {
                    other.recipients = other.recipients.subtract(&recipients);
                    other.pending_peers = other.pending_peers.subtract(&recipients);
                }
                other_topic != topic || !other.recipients.is_empty()
            });
        }
        if self.topics.len() == MAX_LIVE_MESSAGES {
            self.topics.remove(0);
            self.table.messages.remove(0);
        }
        self.topics.push(topic);
        self.table.messages.push(LiveMessage {
            id: self.table.next_id,
            priority,
            recipients,
            pending_peers: recipients,
            content,
            transmissions: vec![Transmission::NONE; end_index].into(),
        });
        self.table.next_id += 1;
        recipients
    }

    /// Retires the messages for which `update` returns false.
    pub fn retain_messages(&mut self, mut update: impl FnMut(T, &mut LiveMessage) -> bool) {
        let (mut index, mut kept_count) = (0, 0);
        self.table.messages.retain_mut(|message| {
            let topic = self.topics[index];
            let is_kept = update(topic, message);
            self.topics[kept_count] = topic;
            (index, kept_count) = (index + 1, kept_count + usize::from(is_kept));
            is_kept
        });
        self.topics.truncate(kept_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_without_a_suffix_get_only_the_prefix() {
        let mut content = Content::new(b"all ".to_vec());
        content.start_suffix(ValidatorIndex(1)).extend(b"one");
        content.start_suffix(ValidatorIndex(3)).extend(b"three");
        let messages = [0, 1, 2, 3, 4].map(|peer| content.get_parts(ValidatorIndex(peer)).concat());
        assert_eq!(messages, ["all ", "all one", "all ", "all three", "all "].map(str::as_bytes));
    }
}
