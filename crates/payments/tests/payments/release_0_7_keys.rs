//! Release 0.7.0 wrote no copy key. See `journal/bug-copy-without-a-common-key.md`.

use pelham_types::IdElement::{EndToEndId, Uetr};

use crate::{
    fixture::{DEBTOR, Fixture, build_submission},
    requests::{Credit, CreditType, Reference::Uuid, Transaction},
};

#[test]
fn known_issue_a_copy_of_a_payment_without_a_copy_key_pays_again() {
    let minimal = Credit { transaction_id: None, ..Credit::new(1) };
    let other_type = Credit { credit_type: CreditType::Pacs009, uetr: None, ..minimal };
    let regenerated = Credit { uetr: Some(Uuid(2)), ..Credit::new(1) };
    for (other_element, is_unique, original, copy) in
        [(Uetr, false, Credit::new(1), regenerated), (EndToEndId, true, minimal, other_type)]
    {
        for (has_copy_key, expected_amount) in [(true, 100), (false, 200)] {
            let fixture = Fixture::with_elements([Uetr, other_element]);
            fixture.access_chain(|chain| chain.options.has_unique_transaction_id = is_unique);
            if has_copy_key {
                fixture.settle_transaction(DEBTOR, original);
            } else {
                let id = Uuid(1).to_string();
                let transfer = Transaction::from(original).build_plain_transfer(DEBTOR, &id);
                fixture.settle_transfer(DEBTOR, transfer);
            }
            fixture.execute_request(DEBTOR, &build_submission(copy));
            assert_eq!(fixture.get_net_paid_amount(), expected_amount, "{copy:?}");
        }
    }
}
