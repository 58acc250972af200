//! A time reset voids the approvals that precede it.

use pelham_crypto::signature::SigningKey;
use pelham_types::{
    AccountId, Action, Administrators, Control, Instruction, OPERATOR, Operation, Outcome::*,
    ProposedAction, TransferId,
};

use crate::{
    EUR, NETWORK,
    banks::{Banks, list_outcomes},
    generate_network,
};

#[test]
fn approval_from_before_a_time_reset_has_no_authority() {
    let ([operator, administrator], keys) =
        ([1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32])), generate_network());
    let member = AccountId(0);
    let approve_action = |banks: &Banks, reference: &str, action: Action| {
        let (debtor, signer, approver) = match action {
            Action::Control { .. } => (member, &keys.client_keys[0], &administrator),
            _ => (OPERATOR, &keys.operator_key, &operator),
        };
        let (reference, ledger) = (reference.into(), &banks.fixture.ledger);
        let mut proposed =
            ProposedAction { reference, expires_at_ms: u64::MAX, action, approvals: Vec::new() };
        proposed.add_approval(&ledger.get_network_id(), ledger.get_configuration(), approver);
        proposed.sign_bundle(&NETWORK, debtor, signer).0
    };
    let build_freeze =
        |is_frozen| Instruction::new_control(TransferId::nil(), Control::Freeze { is_frozen });
    let actions = [
        Action::Fund { member, currency: EUR, amount: 1 },
        Action::Control { member, instruction: build_freeze(false) },
    ];
    for (rule_version, expected) in [(4, vec![Settled, Recorded]), (5, vec![NotAuthorized])] {
        let mut banks = Banks::with_rule_version(rule_version);
        banks.add_instruction(0, build_freeze(true));
        let keys = vec![administrator.get_public_key()];
        let administrators = Some(Administrators { keys, threshold: 1 });
        banks.add_operation(Operation::SetAdministrators { member, administrators });
        let (added, revoked) = (vec![operator.get_public_key()], Vec::new());
        banks.add_operation(Operation::ChangeOperators { added, revoked, threshold: Some(2) });
        banks.execute_block(0);
        let reset = approve_action(&banks, "reset", Action::Change(Operation::ResetLedgerTime));
        let earlier = actions.clone().map(|action| approve_action(&banks, "earlier", action));
        banks.bundles.push(reset);
        assert_eq!(list_outcomes(&banks.execute_block(0)), [Applied]);
        banks.restore_ledger();
        banks.bundles.extend(earlier);
        assert_eq!(list_outcomes(&banks.execute_block(0)), expected);
        let later = actions.clone().map(|action| approve_action(&banks, "later", action));
        banks.bundles.extend(later);
        assert_eq!(list_outcomes(&banks.execute_block(0)), [Settled, Recorded]);
    }
}
