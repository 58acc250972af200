//! The arithmetic of resharing and of share recovery.

use pelham_crypto::{
    ValidatorIndex, hash_bytes,
    threshold::{Committee, SecretShare, ShareKey, deal_for_development, resharing::*},
};

fn list_keys(shares: &[SecretShare]) -> Vec<ShareKey> {
    shares.iter().map(SecretShare::get_share_key).collect()
}

#[test]
fn reshared_committee_of_another_size_makes_the_same_certificate() {
    let (rng, message) = (&mut rand::rng(), hash_bytes(b"header"));
    let (key, old_keys, old_shares) = deal_for_development(rng, 6, 4);
    let old_signatures: Vec<_> =
        ValidatorIndex::enumerate(old_shares.iter().map(|x| x.sign(&message))).collect();
    let old_committee = Committee::new(&key, &old_keys, 4).unwrap();
    let expected = old_committee.combine_shares(&message, &old_signatures).unwrap();
    for (count, quorum) in [(5, 3), (6, 4), (9, 7)] {
        let dealers = [5, 0, 3, 2].map(ValidatorIndex);
        let dealings =
            dealers.map(|x| deal_subshares(rng, &old_shares[usize::from(x)], count, quorum));
        let commitments = [0, 1, 2, 3].map(|position| {
            let dealer_key = &old_keys[usize::from(dealers[position])];
            Commitment::check_subshares(&list_keys(&dealings[position]), dealer_key, quorum)
        });
        let commitments: Vec<_> = dealers.into_iter().zip(commitments.iter().flatten()).collect();
        let combine = |index: usize| {
            let subshares = dealings.iter().map(|dealing| dealing[index].clone());
            combine_subshares(&dealers.into_iter().zip(subshares).collect::<Vec<_>>())
        };
        let shares: Vec<_> = (0..count).map(combine).collect();
        assert_eq!(combine_commitments(&commitments), list_keys(&shares));
        let committee = Committee::new(&key, &list_keys(&shares), quorum).unwrap();
        committee.check_share_keys().unwrap();
        let mut signatures: Vec<_> =
            ValidatorIndex::enumerate(shares.iter().map(|x| x.sign(&message))).collect();
        assert_eq!(committee.combine_shares(&message, &signatures), Some(expected));
        signatures[1] = old_signatures[1];
        assert_eq!(committee.combine_shares(&message, &signatures), None);
    }
}

#[test]
fn commitments_to_another_value_or_a_higher_degree_are_rejected() {
    let rng = &mut rand::rng();
    let (_, keys, shares) = deal_for_development(rng, 6, 4);
    for (dealer, degree_bound, expected) in [(0, 4, true), (1, 4, false), (0, 5, false)] {
        let subshares = list_keys(&deal_subshares(rng, &shares[dealer], 6, degree_bound));
        assert_eq!(Commitment::check_subshares(&subshares, &keys[0], 4).is_some(), expected);
        let masks =
            list_keys(&deal_masks(rng, ValidatorIndex::from_position(dealer), 6, degree_bound));
        assert_eq!(Commitment::check_masks(&masks, ValidatorIndex(0), 4).is_some(), expected);
    }
}

#[test]
fn masked_shares_determine_only_the_lost_share() {
    let rng = &mut rand::rng();
    let (_, keys, shares) = deal_for_development(rng, 6, 4);
    let masks = [(); 2].map(|()| deal_masks(rng, ValidatorIndex(2), 6, 4));
    let commitments =
        masks.each_ref().map(|x| Commitment::check_masks(&list_keys(x), ValidatorIndex(2), 4));
    let commitments: Vec<_> = ValidatorIndex::enumerate(commitments.iter().flatten()).collect();
    let masked = [0, 5, 3, 1].map(|index| {
        let masked = mask_share(&shares[index], masks.iter().map(|masks| &masks[index]));
        let validator = ValidatorIndex::from_position(index);
        assert!(verify_masked_share(&masked, validator, &keys[index], &commitments));
        assert!(!verify_masked_share(&shares[index], validator, &keys[index], &commitments));
        (validator, masked)
    });
    assert_eq!(recover_share(&masked, ValidatorIndex(2), 2).get_share_key(), keys[2]);
    assert_ne!(recover_share(&masked, ValidatorIndex(4), 2).get_share_key(), keys[4]);
}
