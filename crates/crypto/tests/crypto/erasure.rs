//! Erasure coding through the public API.

use pelham_crypto::CryptoError;
use pelham_crypto::erasure::{Chunk, Coding, ErasureCode};
use pelham_crypto::merkle::{MerkleTree, hash_leaf};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

const CODINGS: [Coding; 2] = [Coding::Contiguous, Coding::Interleaved];

#[test]
fn any_sufficient_subset_reconstructs_the_data() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for (data_count, total_count) in [(1, 1), (1, 6), (2, 6), (4, 4), (34, 120), (300, 1024)] {
        let code = ErasureCode::new(data_count, total_count);
        let lengths = [0, 1, 67, 68, 69, 2048, 50_001].into_iter();
        for (length, coding) in lengths.flat_map(|x| CODINGS.map(|coding| (x, coding))) {
            let data: Vec<u8> = (0..length).map(|_| rng.random()).collect();
            let encoded = code.encode_as(coding, &data);
            let root = encoded.get_root();
            let mut chunks: Vec<_> =
                (0..total_count as u16).map(|index| (index, encoded.get_chunk(index))).collect();
            assert_eq!(code.reconstruct(&root, length, &chunks).as_ref(), Ok(&data));
            chunks.shuffle(&mut rng);
            assert_eq!(code.reconstruct(&root, length, &chunks[..data_count]), Ok(data));
        }
    }
}

#[test]
fn invalid_and_repeated_chunks_do_not_count() {
    let code = ErasureCode::new(2, 6);
    let encoded = code.encode(b"payloads");
    let (root, chunk) = (encoded.get_root(), encoded.get_chunk(3));
    let corrupt_chunk = Chunk { data: vec![0, 0, 0, 0, 2].into(), ..encoded.get_chunk(4) };
    assert!(code.verify_chunk(&root, 3, 8, &chunk));
    assert!(!code.verify_chunk(&root, 2, 8, &chunk));
    assert!(!code.verify_chunk(&root, 6, 8, &chunk));
    assert!(!code.verify_chunk(&root, 3, usize::MAX, &chunk));
    let chunks = [(3, chunk.clone()), (3, chunk), (4, corrupt_chunk)];
    let expected = CryptoError::InsufficientChunks { chunk_count: 1, required_count: 2 };
    assert_eq!(code.reconstruct(&root, 8, &chunks), Err(expected));
}

#[test]
fn every_subset_of_a_bad_encoding_gets_the_same_verdict() {
    let code = ErasureCode::new(2, 6);
    let encoded = code.encode(b"payloads");
    let mut contents: Vec<_> = (0..6).map(|index| encoded.get_chunk(index).data).collect();
    contents[5] = vec![0, 0, 0, 0, 2].into();
    let tree = MerkleTree::new(contents.iter().map(|data| hash_leaf(data)).collect());
    let get_chunk = |index: usize| {
        let proof = tree.prove_range(index..index + 1);
        (index as u16, Chunk { data: contents[index].clone(), proof })
    };
    for first in 0..6 {
        for second in 0..first {
            let result = code.reconstruct(&tree.get_root(), 8, &[first, second].map(get_chunk));
            assert_eq!(result, Err(CryptoError::InvalidEncoding));
        }
    }
}

#[test]
fn nonzero_padding_is_a_bad_encoding() {
    let code = ErasureCode::new(2, 6);
    let encoded = code.encode(b"payloads");
    let chunks = [0, 1].map(|index| (index, encoded.get_chunk(index)));
    let result = code.reconstruct(&encoded.get_root(), 7, &chunks);
    assert_eq!(result, Err(CryptoError::InvalidEncoding));
}

/// Covers both of the library's rates, and its rule for equal powers of two.
#[test]
fn slices_of_any_sufficient_subset_decode_a_range_in_every_small_code() {
    let mut rng = pelham_seed::create_rng();
    let small_codes = (1..=36).flat_map(|total| (1..=total).map(move |count| (count, total)));
    for (data_count, total_count) in small_codes.chain([(34, 120), (72, 256), (171, 256)]) {
        let code = ErasureCode::new(data_count, total_count);
        let data: Vec<u8> = (0..rng.random_range(1..9000)).map(|_| rng.random()).collect();
        let start = rng.random_range(0..data.len());
        let range = start..rng.random_range(start + 1..=data.len());
        let (encoded, location) = (code.encode(&data), code.locate_slice(range.clone()));
        assert!(location.decoded_length < range.len() + 4 * data_count);
        let mut chunks: Vec<_> =
            (0..total_count as u16).map(|index| (index, encoded.get_chunk(index).data)).collect();
        chunks.shuffle(&mut rng);
        let slices: Vec<_> = (chunks[..data_count].iter())
            .map(|(index, chunk)| (*index, &chunk[location.chunk_range.clone()]))
            .collect();
        let decoded = code.decode_slices(&slices);
        assert_eq!(decoded.len(), location.decoded_length);
        assert_eq!(decoded[location.decoded_range], data[range], "{data_count} of {total_count}");
    }
}

#[test]
fn chunks_of_two_codings_under_one_root_are_a_bad_encoding() {
    let code = ErasureCode::new(2, 4);
    let get_content = |index: u16| {
        code.encode_as(CODINGS[usize::from(index / 2)], b"payloads").get_chunk(index).data
    };
    let chunks: Vec<_> = (0..4).map(|index| (index, get_content(index))).collect();
    let root = MerkleTree::new(chunks.iter().map(|(_, data)| hash_leaf(data)).collect()).get_root();
    for subset in chunks.windows(2) {
        let result = code.reconstruct_verified(&root, 8, subset);
        assert_eq!(result.err(), Some(CryptoError::InvalidEncoding));
    }
}

/// Debtors sign these roots, so they must never change.
#[test]
fn interleaved_coding_matches_its_test_vectors() {
    let data: Vec<_> = (0..5001u32).map(|index| (index * index / 7) as u8).collect();
    let chunk = ErasureCode::new(2, 6).encode(b"abcdefg").get_chunk(1);
    assert_eq!(chunk.data, b"cdg\0\x02"[..]);
    for (data_count, total_count, expected) in [
        (2, 6, "ed9f554e87bef0ba0db214aa1d2abfe8cac8ab8b90eee5521836427f7a377ed0"),
        (5, 8, "a8b5471cedbba86730c8771c7d31a4b573d7548f4d38742dc81067e86ef703fc"),
        (34, 120, "d080ca13c4c347283023556614f24fc633823f0061b5e271cb7cdbe80f279527"),
    ] {
        let root = ErasureCode::new(data_count, total_count).encode(&data).get_root();
        assert_eq!(root.to_string(), expected);
    }
}

#[test]
fn compute_root_ignores_what_earlier_calls_left_in_its_buffer() {
    for (data_chunk_count, total_chunk_count) in [(1, 4), (2, 6), (34, 120)] {
        let code = ErasureCode::new(data_chunk_count, total_chunk_count);
        for length in [70_001, 0, 1, 67, 68, 69, 34_816, 2086] {
            code.compute_root(&vec![0xFF; 80_000]);
            let data = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            assert_eq!(code.compute_root(&data), code.encode(&data).get_root());
        }
    }
}

#[test]
fn verifying_many_chunks_equals_verifying_each() {
    for (data_count, total_count) in [(1, 1), (2, 5), (2, 6), (24, 120)] {
        let code = ErasureCode::new(data_count, total_count);
        let lengths = Vec::from_iter((0..40).map(|step| step * step * 17 * data_count));
        let encodings = Vec::from_iter(lengths.iter().map(|&length| code.encode(&vec![7; length])));
        let roots = Vec::from_iter(encodings.iter().map(|encoded| encoded.get_root()));
        for index in [0, total_count as u16 / 2, total_count as u16 - 1, total_count as u16] {
            let mut chunks = Vec::from_iter(encodings.iter().map(|x| x.get_chunk(index)));
            chunks[1].data = vec![1; chunks[1].data.len()].into();
            chunks[2].proof.siblings.push(roots[0]);
            chunks[3].proof.siblings.pop();
            chunks[4].proof.siblings.reverse();
            let mut items = Vec::from_iter((0..40).map(|x| (&roots[x], lengths[x], &chunks[x])));
            (items[5].0, items[6].1) = (&roots[0], 0);
            let verify_item =
                |&(root, length, chunk)| code.verify_chunk(root, index, length, chunk);
            let expected = Vec::from_iter(items.iter().map(verify_item));
            assert_eq!(code.verify_chunks(index, &items), expected, "{index} of {total_count}");
            assert_eq!(expected[7..], [usize::from(index) < total_count; 33]);
            assert_eq!([1, 2, 5, 6].map(|position| expected[position]), [false; 4]);
        }
    }
}
