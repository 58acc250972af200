//! The fuzz targets, on random bytes.

use pelham_simulator::fuzzing::{fuzz_disk, fuzz_inputs, fuzz_records, fuzz_wire};
use proptest::{collection::vec, prelude::*};

proptest! {
    #![proptest_config(ProptestConfig { cases: 128, failure_persistence: None, ..Default::default() })]

    #[test]
    fn decoders_accept_only_canonical_encodings(inputs in vec(vec(any::<u8>(), 0..200), 50)) {
        inputs.iter().for_each(|bytes| fuzz_wire(bytes));
    }

    #[test]
    fn damaged_disk_is_refused_or_gives_a_prefix(bytes in vec(any::<u8>(), 6..24)) {
        fuzz_disk(&bytes);
    }

    #[test]
    fn edited_batch_record_is_refused_or_rewritable(inputs in vec(vec(any::<u8>(), 1..20), 10)) {
        inputs.iter().for_each(|bytes| fuzz_records(bytes));
    }

    #[test]
    fn hostile_peer_changes_nothing(bytes in vec(any::<u8>(), 6..384)) {
        fuzz_inputs(&bytes);
    }
}
