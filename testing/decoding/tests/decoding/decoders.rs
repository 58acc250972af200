//! The cost of each decoder, and the checker's ability to find a planted amplification.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_decoding::{DECODERS, Decoder, check_cost, fuzz_decoders};
use pelham_mesh::fuzzing::receive_packets;
use pelham_types::wire;
use proptest::{collection::vec, prelude::*};

#[test]
fn longest_lists_cost_a_small_multiple_of_their_encoding() {
    let failures = DECODERS.iter().flat_map(|decoder| {
        decoder
            .check_longest_lists()
            .into_iter()
            .map(|cost| format!("{}: {cost:?}\n", decoder.name))
    });
    let report = String::from_iter(failures);
    assert!(report.is_empty(), "{report}");
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Planted {
    Empty,
    Bounded(#[borsh(deserialize_with = "wire::read_list::<64, _>")] Vec<Option<[u8; 200]>>),
}

#[test]
fn checker_finds_a_bounded_list_that_amplifies_inside_another_list() {
    assert!(Decoder::new::<Planted>().check_longest_lists().is_empty());
    assert!(!Decoder::new::<(u64, Option<Vec<Planted>>, u16)>().check_longest_lists().is_empty());
}

#[test]
fn checker_finds_quadratic_time() {
    let compare_pairs = |input: &[u8]| {
        input.iter().all(|first| input.iter().all(|second| std::hint::black_box(first == second)))
    };
    check_cost(&[0; 16 << 10], compare_pairs).unwrap_err();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..Default::default() })]

    #[test]
    fn edited_samples_are_cheap_and_canonical(bytes in vec(any::<u8>(), 7..20)) {
        fuzz_decoders(&bytes);
    }

    /// Small integers make the most fragments.
    #[test]
    fn mesh_packets_are_cheap(pattern in vec(prop_oneof![9 => 0..6u8, 1 => any::<u8>()], 1..13)) {
        let result = check_cost(&pattern.repeat(24_000 / pattern.len()), |input| receive_packets(input) > 0);
        prop_assert!(result.is_ok(), "{result:?}");
    }
}
