//! Debtors sign chunk roots, so the encoding must never change, not even with a library update.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::fs;

use pelham_crypto::erasure::{Coding, ErasureCode};
use pelham_golden::RELEASE_0_1;

#[test]
fn chunk_roots_equal_the_released_ones_and_parity_chunks_reconstruct() {
    let table = fs::read_to_string(RELEASE_0_1.get_path("erasure-roots.csv")).unwrap();
    let mut unaligned_count = 0;
    for row in table.lines().skip(1) {
        let fields: Vec<_> = row.split(',').collect();
        let [data_chunk_count, total_chunk_count, data_length, chunk_length] =
            [0, 1, 2, 3].map(|column| fields[column].parse::<usize>().unwrap());
        let mut data = vec![0; data_length];
        blake3::Hasher::new().finalize_xof().fill(&mut data);

        let code = ErasureCode::new(data_chunk_count, total_chunk_count);
        let encoded = code.encode_as(Coding::Contiguous, &data);
        assert_eq!(encoded.get_chunk(0).data.len(), chunk_length, "{row}");
        assert_eq!(encoded.get_root().to_string(), fields[4], "{row}");

        let indexes = (0..total_chunk_count as u16).rev().take(data_chunk_count);
        let chunks: Vec<_> = indexes.map(|index| (index, encoded.get_chunk(index))).collect();
        assert_eq!(code.reconstruct(&encoded.get_root(), data_length, &chunks).unwrap(), data);
        unaligned_count += usize::from(chunk_length % 64 != 0);
    }
    assert!(unaligned_count >= 30, "too few chunk lengths are not multiples of 64");
}
