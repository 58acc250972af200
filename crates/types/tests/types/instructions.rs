//! The encodings and leaves of instructions, and the structure of groups.

use std::{collections::BTreeSet, num::NonZeroU64};

use pelham_crypto::signature::Signature;
use pelham_types::{
    AccountId, Bundle, BundleError, CloseReason, CurrencyCode, Digest, Entry, Fingerprint,
    Instruction, Kind, Link, Outcome, ReferenceHashes, TransferId, wire,
};

const EUR: CurrencyCode = CurrencyCode(*b"EUR");
const ID: TransferId = TransferId::from_u128(1);
const OTHER_ID: TransferId = TransferId::from_u128(2);

fn build_transfer() -> Instruction {
    let fingerprint = Some(Fingerprint { key_index: 3, mac: [4; 14] });
    Instruction { fingerprint, ..Instruction::new(ID, AccountId(5), EUR, 6, b"payload") }
}

/// Returns distinct instructions, with the length of each one's encoding.
fn list_examples() -> Vec<(Instruction, usize)> {
    let reference_hashes = ReferenceHashes { uetr: 7, ..ReferenceHashes::default() };
    let message = Instruction { reference_hashes, ..build_transfer() };
    let full = Instruction { nonce: NonZeroU64::new(u64::MAX), ..message };
    let build_reservation = |leg_count| {
        let kind = Kind::LinkedReservation {
            deadline_ms: 9,
            link: Link { digest: Digest([8; 32]), leg_count },
            leg_index: 1,
            previous_debtor: AccountId(2),
            next_debtor: AccountId(3),
        };
        Instruction { kind, ..full }
    };
    let extension = Kind::Extension { code: 1, fields: [2; 42] };
    vec![
        (build_transfer().to_legacy(), 65),
        (build_transfer(), 82),
        (message, 98),
        (full, 106),
        (Instruction { kind: Kind::Return { original_id: OTHER_ID }, ..full }, 122),
        (Instruction::new_key(ID, OTHER_ID), 50),
        (Instruction::new_close(ID, CloseReason::Duplicate { related_id: OTHER_ID }), 51),
        (Instruction::new_marker(ID, [1; 16]), 50),
        (build_reservation(2), Instruction::MAX_ENCODED_BYTES),
        (build_reservation(3), Instruction::MAX_ENCODED_BYTES),
        (Instruction { kind: extension, ..full }, 149),
    ]
}

fn build_entry(instruction: Instruction) -> Entry {
    Entry { debtor: AccountId(1), instruction, outcome: Outcome::Settled }
}

#[test]
fn encodings_omit_absent_fields_and_are_unique() {
    for (instruction, expected_length) in list_examples() {
        let mut bytes = wire::to_bytes(&instruction);
        assert_eq!(bytes.len(), expected_length, "{instruction:?}");
        assert_eq!(borsh::from_slice::<Instruction>(&bytes).unwrap(), instruction);
        let json = serde_json::to_string(&instruction).unwrap();
        assert_eq!(serde_json::from_str::<Instruction>(&json).unwrap(), instruction);
        for bit in 0..bytes.len() * 8 {
            bytes[bit / 8] ^= 1 << (bit % 8);
            if let Ok(altered) = borsh::from_slice::<Instruction>(&bytes) {
                assert_eq!(wire::to_bytes(&altered), bytes);
                assert_ne!(build_entry(altered).hash_leaf(), build_entry(instruction).hash_leaf());
            }
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }
}

#[test]
fn a_leaf_extends_that_of_the_earlier_releases() {
    let encode_leaf = |instruction| {
        let mut leaf = Vec::new();
        build_entry(instruction).append_leaf(&mut leaf);
        leaf
    };
    for (instruction, _) in list_examples() {
        let (leaf, legacy_leaf) = (encode_leaf(instruction), encode_leaf(instruction.to_legacy()));
        assert_eq!(legacy_leaf, wire::to_bytes(&build_entry(instruction.to_legacy())));
        assert!(leaf.starts_with(&legacy_leaf));
        assert_eq!(leaf.len(), if instruction.kind.is_legacy() { 68 } else { 127 });
    }
    let expected_fields = [&[1, 1, 3, 0][..], &[4; 14], &[0; 41]].concat();
    assert_eq!(encode_leaf(build_transfer())[68..], expected_fields);
    let entries = Vec::from_iter(list_examples().into_iter().map(|example| build_entry(example.0)));
    let digests = Entry::hash_leaves(&entries);
    assert_eq!(digests, Vec::from_iter(entries.iter().map(Entry::hash_leaf)));
    assert_eq!(BTreeSet::from_iter(digests).len(), entries.len());
}

#[test]
fn a_bundle_has_only_well_formed_groups() {
    let transfer = build_transfer();
    let build_key = |id| Instruction::new_key(TransferId::from_u128(id), ID);
    let build_slot = |amount| Instruction::new_slot(OTHER_ID, ID, EUR, amount);
    let close = Instruction::new_close(ID, CloseReason::Resolved);
    let (group_error, kind_error) =
        (Err(BundleError::MalformedGroup(ID)), Err(BundleError::MalformedKind));
    let cases = [
        (vec![transfer, build_slot(6), build_key(3), close], &Ok(())),
        (vec![transfer, build_key(2), build_key(3), build_key(4)], &group_error),
        (vec![transfer, build_key(1)], &group_error),
        (vec![transfer, build_key(2), build_key(2)], &group_error),
        (vec![transfer, build_slot(7)], &Ok(())),
        (
            vec![transfer, Instruction { currency: CurrencyCode(*b"USD"), ..build_slot(6) }],
            &group_error,
        ),
        (vec![transfer, Instruction::new_key(OTHER_ID, TransferId::max())], &group_error),
        (vec![close, build_key(2)], &Ok(())),
        (vec![Instruction::new_marker(ID, [0; 16]), build_key(2)], &group_error),
        (vec![build_key(2), transfer], &kind_error),
        (vec![transfer.to_legacy()], &kind_error),
        (vec![Instruction { amount: 1, ..close }], &kind_error),
        (vec![Instruction { kind: Kind::Notice, ..transfer }], &kind_error),
        (vec![Instruction { kind: Kind::Operation, ..transfer }], &kind_error),
        (
            vec![Instruction {
                kind: Kind::Completion { first_entry: Default::default(), reason_code: None },
                ..transfer
            }],
            &kind_error,
        ),
    ];
    let build_bundle = |submitted_at_ms, instructions| Bundle {
        debtor: AccountId(1),
        submitted_at_ms,
        expires_at_ms: 0,
        instructions,
        envelope_lengths: Vec::new(),
        chunk_root: Digest::ZERO,
        data_chunk_count: None,
        signature: Signature([0; 64]),
        authority: None,
        recipients: None,
    };
    for (index, (instructions, expected)) in cases.into_iter().enumerate() {
        let bundle = build_bundle(Some(1), instructions);
        assert_eq!(bundle.check_structure(), *expected, "case {index}");
        assert_eq!(borsh::from_slice::<Bundle>(&wire::to_bytes(&bundle)).unwrap(), bundle);
    }
    assert_eq!(build_bundle(None, vec![transfer]).check_structure(), kind_error);
}
