//! Erasure coding through the public API.

use pelham_crypto::CryptoError;
use pelham_crypto::erasure::{Chunk, ErasureCode};
use pelham_crypto::merkle::{MerkleTree, hash_leaf};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

#[test]
fn any_sufficient_subset_reconstructs_the_data() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for (data_count, total_count) in [(1, 1), (1, 6), (2, 6), (4, 4), (34, 120), (300, 1024)] {
        let code = ErasureCode::new(data_count, total_count);
        for length in [0, 1, 67, 68, 69, 2048, 50_001] {
            let data: Vec<u8> = (0..length).map(|_| rng.random()).collect();
            let encoded = code.encode(&data);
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
    let corrupt_chunk = Chunk { data: vec![0; 4].into(), ..encoded.get_chunk(4) };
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
    contents[5] = vec![0; 4].into();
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
