//! A list of new members that exceeds one operation is applied in parts.

use pelham_crypto::signature::SigningKey;
use pelham_types::{
    Action, MemberIdentity, NewMember, Operation, Outcome::Applied, ProposedAction,
};

use crate::{MEMBER_COUNT, banks::Banks};

/// Another action adds the list's last member between the two parts.
#[test]
#[should_panic(expected = "the list is partly added")]
fn known_issue_concurrent_change_leaves_a_list_of_members_partly_added() {
    let members = Vec::from_iter((0..1000_u16).map(|index| {
        let mut seed = [1; 32];
        seed[..2].copy_from_slice(&index.to_le_bytes());
        let identity =
            MemberIdentity { name: format!("{index:x>140}"), bic: None, clearing_id: None };
        NewMember {
            identity,
            key: SigningKey::from_bytes(&seed).get_public_key(),
            id_element: None,
        }
    }));
    let (reference, action) =
        ("list".into(), Action::Change(Operation::AddMembers(members.clone())));
    let whole =
        ProposedAction { reference, expires_at_ms: u64::MAX, action, approvals: Vec::new() };
    let [Action::Change(first), Action::Change(second)] =
        &Vec::from_iter(whole.split_parts().into_iter().map(|part| part.action))[..]
    else {
        panic!("expected two parts")
    };
    let mut banks = Banks::new();
    for operation in [first.clone(), Operation::AddMembers(members[999..].into()), second.clone()] {
        banks.add_operation(operation);
    }
    assert_eq!(banks.execute_block(0)[0].outcome, Applied);
    let added_count =
        banks.fixture.ledger.get_configuration().members.len() - usize::from(MEMBER_COUNT);
    assert!([1, members.len()].contains(&added_count), "the list is partly added: {added_count}");
}
