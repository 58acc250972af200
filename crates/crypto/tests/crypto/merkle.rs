//! Merkle trees against a direct implementation of their specification.

use pelham_crypto::merkle::{MerkleTree, PartialTree, SparseTree, hash_leaf, hash_leaves};
use pelham_crypto::{Digest, hash_value};

fn hash_keyed(role: &str, parts: &[&[u8]]) -> Digest {
    let key = format!("pelham merkle tree v1 {role} key..").into_bytes();
    Digest(blake3::keyed_hash(&key.try_into().expect("32 bytes"), &parts.concat()).into())
}

fn compute_top_node(leaves: &[Digest]) -> Digest {
    if leaves.len() < 2 {
        return leaves.first().copied().unwrap_or_default();
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    hash_keyed("node", &[&compute_top_node(left).0, &compute_top_node(right).0])
}

fn create_leaves(count: usize) -> Vec<Digest> {
    (0..count).map(|index| hash_value("test", &index)).collect()
}

#[test]
fn leaf_hashes_match_specification() {
    for leaf_length in
        (1..=260).chain((261..5000).step_by(61)).chain([1023, 1024, 2047, 2048, 16_383, 16_384])
    {
        let bytes: Vec<u8> = (0..37 * leaf_length).map(|offset| (offset % 251) as u8).collect();
        let zeros = vec![0; 63 - leaf_length % 64];
        let leaves = bytes.chunks(leaf_length);
        let expected: Vec<_> =
            leaves.clone().map(|leaf| hash_keyed("leaf", &[leaf, &[0x80], &zeros])).collect();
        assert_eq!(leaves.map(hash_leaf).collect::<Vec<_>>(), expected);
        assert_eq!(hash_leaves(&bytes, leaf_length), expected);
    }
}

#[test]
fn roots_match_specification() {
    for count in (0..70).chain([1000]) {
        let leaves = create_leaves(count);
        let top_node = compute_top_node(&leaves);
        let expected = hash_keyed("root", &[&top_node.0, &(count as u64).to_le_bytes()]);
        assert_eq!(MerkleTree::new(leaves).get_root(), expected);
    }
}

#[test]
fn every_range_verifies_and_yields_its_leaf_proofs() {
    for count in 1..20 {
        let leaves = create_leaves(count);
        let tree = MerkleTree::new(leaves.clone());
        for range in (0..count).flat_map(|start| (start + 1..=count).map(move |end| start..end)) {
            let proof = tree.prove_range(range.clone());
            let part =
                PartialTree::new(&proof, count, range.start, &leaves[range.clone()]).unwrap();
            assert_eq!(part.get_root(), tree.get_root());
            for index in 0..=count {
                let expected = range.contains(&index).then(|| tree.prove_range(index..index + 1));
                assert_eq!(part.prove_leaf(index), expected);
            }
        }
    }
}

#[test]
fn proof_is_bound_to_count_index_leaves_and_siblings() {
    let leaves = create_leaves(13);
    let tree = MerkleTree::new(leaves.clone());
    let (root, proof) = (Some(tree.get_root()), tree.prove_range(3..6));
    for count in (0..20).chain([usize::MAX]) {
        for index in (0..20).chain([usize::MAX - 3, usize::MAX]) {
            let is_valid = proof.compute_root(count, index, &leaves[3..6]) == root;
            assert_eq!(is_valid, (count, index) == (13, 3));
        }
    }
    assert_ne!(proof.compute_root(13, 3, &leaves[4..7]), root);
    assert_eq!(proof.compute_root(13, 3, &[]), None);
    for sibling_count in [proof.siblings.len() - 1, proof.siblings.len() + 1] {
        let mut proof = proof.clone();
        proof.siblings.resize(sibling_count, Digest::ZERO);
        assert_eq!(proof.compute_root(13, 3, &leaves[3..6]), None);
    }
}

#[test]
fn sparse_proof_of_every_subset_gives_each_leaf_its_path_and_resists_every_change() {
    for (count, subset) in (1..=9_u32).flat_map(|count| (1..1 << count).map(move |x| (count, x))) {
        let all_leaves = create_leaves(count as usize);
        let tree = MerkleTree::new(all_leaves.clone());
        let indexes = Vec::from_iter((0..count).filter(|index| subset >> index & 1 == 1));
        let leaves = Vec::from_iter(indexes.iter().map(|&index| all_leaves[index as usize]));
        let proof = SparseTree::prove_leaves(&indexes, |_| tree.get_nodes());
        let sparse = SparseTree::new(&proof, count, &indexes, leaves.clone()).unwrap();
        assert_eq!(sparse.get_root(), tree.get_root());
        let is_valid = |proof: &_, count, indexes: &[u32], leaves: &[Digest]| {
            SparseTree::new(proof, count, indexes, leaves.to_vec())
                .is_some_and(|sparse| sparse.get_root() == tree.get_root())
        };
        for (offset, &index) in indexes.iter().enumerate() {
            let path = tree.prove_range(index as usize..index as usize + 1);
            assert_eq!(sparse.prove_leaf(index), Some(path));
            for other_index in (0..=count).filter(|other| *other != index) {
                let mut moved = indexes.clone();
                moved[offset] = other_index;
                assert!(!is_valid(&proof, count, &moved, &leaves));
            }
            let mut changed = leaves.clone();
            changed[offset] = Digest::ZERO;
            assert!(!is_valid(&proof, count, &indexes, &changed));
        }
        let mut longer = proof.clone();
        longer.siblings.push(Digest::ZERO);
        assert!(!is_valid(&longer, count, &indexes, &leaves));
        assert!(!is_valid(&proof, count + 1, &indexes, &leaves));
        assert!(!is_valid(&proof, count, &indexes, &leaves[1..]));
        assert!(!is_valid(&proof, count, &[], &[]));
    }
}
