//! The hashes of short ACKs, of which a validator sends n^2 in each round.
//!
//! They are encoded as the set of their authors, followed by each author's hash in ascending order.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MemberSet, ValidatorIndex};

const HASH_BYTES: usize = size_of::<u64>();

/// Omits any of `hashes` whose author is out of order, repeated or beyond [`MemberSet::CAPACITY`].
pub(crate) fn write_hashes(
    hashes: &[(ValidatorIndex, u64)],
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let (mut authors, mut bytes) = (MemberSet::default(), [[0; HASH_BYTES]; MemberSet::CAPACITY]);
    let (mut count, mut next_author) = (0, 0);
    for &(author, hash) in hashes {
        if (next_author..MemberSet::CAPACITY as u16).contains(&author.0) {
            authors.insert(author);
            bytes[count] = hash.to_le_bytes();
            (count, next_author) = (count + 1, author.0 + 1);
        }
    }
    authors.serialize(writer)?;
    writer.write_all(bytes[..count].as_flattened())
}

pub(crate) fn read_hashes(reader: &mut impl io::Read) -> io::Result<Vec<(ValidatorIndex, u64)>> {
    let authors = MemberSet::deserialize_reader(reader)?;
    let bytes = &mut [[0; HASH_BYTES]; MemberSet::CAPACITY][..authors.len()];
    reader.read_exact(bytes.as_flattened_mut())?;
    let mut hashes = Vec::with_capacity(bytes.len());
    hashes.extend(authors.iter().zip(bytes.iter().copied().map(u64::from_le_bytes)));
    Ok(hashes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_hashes(authors: &[u16]) -> Vec<(ValidatorIndex, u64)> {
        authors.iter().map(|&author| (ValidatorIndex(author), u64::from(author) << 8)).collect()
    }

    fn encode_hashes(authors: &[u16]) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_hashes(&build_hashes(authors), &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn hashes_follow_a_bitmap_of_their_authors() {
        let expected = [&[1, 2][..], &[0; 30], &[0; 8], &[0, 9, 0, 0, 0, 0, 0, 0]].concat();
        assert_eq!(encode_hashes(&[0, 9]), expected);
        assert_eq!(encode_hashes(&[0, 0, 9, 3, 256]), expected);
        assert!(read_hashes(&mut &expected[..expected.len() - 1]).is_err());
        for authors in [vec![], vec![255], Vec::from_iter(0..256)] {
            let hashes = read_hashes(&mut &encode_hashes(&authors)[..]).unwrap();
            assert_eq!(hashes, build_hashes(&authors));
        }
    }
}
