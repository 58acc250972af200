//! Which activations of a rule version the ledger accepts.

use pelham_types::{
    Digest, Epoch, FaultBounds, RuleActivation, RuleActivationError::*, ValidatorIndex,
    development::DevelopmentNetwork,
};

#[test]
fn an_activation_needs_q_signatures_and_n_minus_k_with_the_waivers() {
    let bounds = FaultBounds::from_validator_count(6).expect("valid bounds");
    let network = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let validator_set = Epoch::from_genesis(&network.genesis).validator_set;
    let check_activation = |rule_version, signed_version, signers: &[u16], waived: &[u16]| {
        let message = RuleActivation::hash_readiness(&Digest::ZERO, signed_version);
        let sign_message = |&index: &u16| {
            (
                ValidatorIndex(index),
                network.validator_keys[usize::from(index)].identity.sign(&message),
            )
        };
        let confirmations = signers.iter().map(sign_message).collect();
        let waived = waived.iter().copied().map(ValidatorIndex).collect();
        let activation = RuleActivation { rule_version, confirmations, waived };
        activation.check_readiness(&Digest::ZERO, 4, &validator_set)
    };
    let cases: [(_, _, &[u16], &[u16], _); 9] = [
        (5, 5, &[0, 1, 2, 3, 5], &[], Ok(())),
        (6, 6, &[0, 1, 2, 3], &[4], Ok(())),
        (5, 5, &[0, 1, 2, 3], &[], Err(TooFewValidators { count: 4, required_count: 5 })),
        (5, 5, &[0, 1, 2], &[3, 4, 5], Err(NoQuorum { ready_count: 3, quorum: 4 })),
        (4, 4, &[0, 1, 2, 3, 4], &[], Err(NotHigher { requested: 4, active: 4 })),
        (6, 5, &[0, 1, 2, 3, 4], &[], Err(InvalidValidator(ValidatorIndex(0)))),
        (5, 5, &[0, 1, 2, 3, 3], &[], Err(InvalidValidator(ValidatorIndex(3)))),
        (5, 5, &[0, 1, 2, 3], &[3], Err(InvalidValidator(ValidatorIndex(3)))),
        (5, 5, &[0, 1, 2, 3], &[999], Err(InvalidValidator(ValidatorIndex(999)))),
    ];
    for (index, (rule_version, signed_version, signers, waived, expected)) in
        cases.into_iter().enumerate()
    {
        let result = check_activation(rule_version, signed_version, signers, waived);
        assert_eq!(result, expected, "case {index}");
    }
}
