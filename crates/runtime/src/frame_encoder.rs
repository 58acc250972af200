//! Turns a transmission into one frame per recipient, encoding what recipients share only once.

use std::sync::Arc;

use pelham_types::{
    Batch, MemberIndex,
    frame::{AvailabilityMessage, Message},
    wire::{WIRE_VERSION, append_value},
};
use pelham_validator::Transmission;

/// The encoding of an empty list, which ends a batch message without chunks.
const EMPTY_LIST_BYTES: usize = size_of::<u32>();

/// Buffers that are reused for every transmission.
#[derive(Default)]
pub(crate) struct FrameEncoder {
    shared: Vec<u8>,
    direct: Vec<u8>,
    /// A batch goes to every peer, each time with other chunks.
    latest_batch: Option<Arc<Batch>>,
    /// The message for `latest_batch`, up to its list of chunks.
    batch_prefix: Vec<u8>,
}

impl FrameEncoder {
    /// Calls `send_frame` with each recipient and the two parts of its frame.
    pub fn encode_frames(
        &mut self,
        transmission: &Transmission,
        mut send_frame: impl FnMut(MemberIndex, &[&[u8]]),
    ) {
        self.shared.clear();
        self.shared.push(WIRE_VERSION);
        for message in &transmission.shared {
            append_value(&mut self.shared, message);
        }
        let mut direct = transmission.direct.iter().peekable();
        for recipient in transmission.recipients.iter() {
            self.direct.clear();
            while let Some((peer, message)) = direct.next_if(|(peer, _)| *peer <= recipient) {
                if *peer == recipient {
                    self.append_direct_message(message);
                }
            }
            send_frame(recipient, &[&self.shared, &self.direct]);
        }
        self.latest_batch = None;
    }

    fn append_direct_message(&mut self, message: &Message) {
        let Message::Availability(AvailabilityMessage::Batch(batch, chunks)) = message else {
            return append_value(&mut self.direct, message);
        };
        if !self.latest_batch.as_ref().is_some_and(|latest| Arc::ptr_eq(latest, batch)) {
            let without_chunks = AvailabilityMessage::Batch(batch.clone(), Vec::new());
            self.batch_prefix.clear();
            append_value(&mut self.batch_prefix, &Message::Availability(without_chunks));
            self.batch_prefix.truncate(self.batch_prefix.len() - EMPTY_LIST_BYTES);
            self.latest_batch = Some(batch.clone());
        }
        self.direct.extend_from_slice(&self.batch_prefix);
        append_value(&mut self.direct, chunks);
    }
}

#[cfg(test)]
mod tests {
    use pelham_crypto::erasure::ErasureCode;
    use pelham_types::{BatchName, frame::decode_frame};

    use super::*;

    #[test]
    fn each_recipient_decodes_the_shared_and_its_direct_messages() {
        let encoded = ErasureCode::new(2, 6).encode(&[7; 500]);
        let batches = [1, 2].map(|round| {
            Arc::new(Batch { name: BatchName { round, author: 0 }, bundles: Vec::new() })
        });
        let build_batch_message = |batch_index: usize, peer: MemberIndex| {
            let chunks = vec![encoded.get_chunk(peer); peer.into()];
            let batch = AvailabilityMessage::Batch(batches[batch_index].clone(), chunks);
            (peer, Message::Availability(batch))
        };
        let transmission = Transmission {
            recipients: [1, 3, 4, 5].into_iter().collect(),
            shared: vec![Message::RestartQuery(1)],
            direct: vec![
                build_batch_message(0, 1),
                build_batch_message(0, 2), // not a recipient
                build_batch_message(0, 3),
                (3, Message::RestartQuery(2)),
                build_batch_message(1, 3),
                build_batch_message(0, 5),
            ],
        };
        let mut recipients = Vec::new();
        FrameEncoder::default().encode_frames(&transmission, |recipient, parts| {
            let direct = transmission.direct.iter().filter(|(peer, _)| *peer == recipient);
            let mut expected = transmission.shared.clone();
            expected.extend(direct.map(|(_, message)| message.clone()));
            assert_eq!(decode_frame(&parts.concat()).unwrap(), expected);
            recipients.push(recipient);
        });
        assert_eq!(recipients, [1, 3, 4, 5]);
    }
}
