//! Cut-overs, the directory, administration keys and files of members.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use pelham_crypto::signature::{PublicKey, SigningKey};
use pelham_types::{
    AccountId, Administrators, BlockVersion, Configuration, CurrencyCode, Cutover, Digest,
    DirectoryEntry, FaultBounds, MAX_ACCOUNTS, MemberIdentity, NewMember, OPERATOR, Operation,
    OperationContext, OperationError, development::DevelopmentNetwork, input::parse_member, wire,
};

const HOUR_MS: u64 = 3_600_000;
/// Noon of day 100.
const NOW_MS: u64 = (100 * 24 + 12) * HOUR_MS;

fn create_configuration() -> Configuration {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    Configuration::from_genesis(&DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis)
}

fn create_key() -> PublicKey {
    SigningKey::generate(&mut rand::rng()).get_public_key()
}

/// Also checks that both encodings keep the result.
fn apply_operation(
    configuration: &Configuration,
    operation: Operation,
) -> Result<Configuration, OperationError> {
    let context = OperationContext {
        network_id: Digest::ZERO,
        height: configuration.height + 1,
        block_digest: Digest::ZERO,
        block_version: BlockVersion::CURRENT,
        debtor: OPERATOR,
        time_ms: NOW_MS,
        has_balance: &|_| false,
    };
    let next = configuration.apply_operation(&operation, &context)?;
    assert!(borsh::from_slice::<Configuration>(&wire::to_bytes(&next)).unwrap() == next);
    assert!(
        serde_json::from_str::<Configuration>(&serde_json::to_string(&next).unwrap()).unwrap()
            == next
    );
    Ok(next)
}

#[test]
fn cutover_changes_only_the_dates_of_later_times() {
    let set_cutover = |configuration: &_, first_date, offset_hours: i32| {
        let offset_ms = offset_hours * HOUR_MS as i32;
        apply_operation(configuration, Operation::SetCutover(Cutover { first_date, offset_ms }))
    };
    let initial = create_configuration();
    for (first_date, offset_hours) in [(99, 20), (100, -12), (101, 24), (101, -24)] {
        assert!(
            set_cutover(&initial, first_date, offset_hours).is_err(),
            "{first_date}, {offset_hours}"
        );
    }
    let early = set_cutover(&initial, 100, -7).unwrap();
    let late = set_cutover(&early, 102, 18).unwrap();
    assert!(set_cutover(&late, 103, -6).is_err(), "the day would end when it starts");
    let list_dates = |configuration: &Configuration| {
        [-13, 4, 5, 28, 29, 77, 78].map(|hours: i64| {
            configuration.get_business_date(NOW_MS.strict_add_signed(hours * HOUR_MS as i64))
        })
    };
    assert_eq!(list_dates(&initial), [99, 100, 100, 101, 101, 103, 103]);
    assert_eq!(list_dates(&early), [99, 100, 101, 101, 102, 104, 104]);
    assert_eq!(list_dates(&late), [99, 100, 101, 101, 102, 102, 103]);
    assert_eq!(set_cutover(&late, 101, 1).unwrap().cutovers.len(), 2, "the later one is replaced");
}

#[test]
fn directory_has_one_member_for_each_identifier_and_date() {
    let build_entry = |identifier: &str, member, first_date, last_date| DirectoryEntry {
        identifier: identifier.into(),
        name: "Indirect".into(),
        member: AccountId(member),
        first_date,
        last_date,
        payment_limits: vec![(CurrencyCode(*b"EUR"), 5)],
    };
    let change_directory = |configuration: &_, added: &[DirectoryEntry], removed: &[&str]| {
        let removed = removed.iter().map(|text| text.to_string()).collect();
        apply_operation(configuration, Operation::ChangeDirectory { added: added.into(), removed })
    };
    let added = [
        build_entry("INDIZZ00", 2, 21, None),
        build_entry("indizz00xxx", 1, 10, Some(20)),
        build_entry("INDIZZ00LON", 3, 0, Some(15)),
        build_entry("12345678", 4, 0, None),
    ];
    let configuration = change_directory(&create_configuration(), &added, &[]).unwrap();
    for (identifier, date, expected) in [
        ("INDIZZ00", 9, None),
        ("INDIZZ00XXX", 20, Some(1)),
        ("indizz00", 21, Some(2)),
        ("INDIZZ00LON", 15, Some(3)),
        ("INDIZZ00LON", 16, Some(1)),
        ("12345678", 0, Some(4)),
        ("12345678901", 0, None),
    ] {
        let member =
            configuration.directory.find_entry(identifier, date).map(|entry| entry.member.0);
        assert_eq!(member, expected, "{identifier} on {date}");
    }
    let replacement = build_entry("INDIZZ00", 5, 20, Some(20));
    let unknown_currency = vec![(CurrencyCode(*b"CHF"), 5)];
    for entry in [
        replacement.clone(),
        build_entry("OTHER", 6, 0, None),
        build_entry("OTHER", 1, 2, Some(1)),
        DirectoryEntry { payment_limits: unknown_currency, ..build_entry("OTHER", 1, 0, None) },
    ] {
        assert!(
            change_directory(&configuration, std::slice::from_ref(&entry), &[]).is_err(),
            "{entry:?}"
        );
    }
    for (rule_version, expected_members) in [(4, &[5][..]), (5, &[5, 1, 2])] {
        let mut configuration = configuration.clone();
        configuration.rule_version = rule_version;
        let added = std::slice::from_ref(&replacement);
        let directory = change_directory(&configuration, added, &["indizz00"]).unwrap().directory;
        let members = Vec::from_iter(directory.iter_history("INDIZZ00").map(|x| x.member.0));
        assert_eq!(members, expected_members);
        assert_eq!(directory.get_entries().iter().filter(|x| !x.is_tombstone()).count(), 3);
        assert_eq!(directory.iter_periods("INDIZZ00").count(), 1);
        assert_eq!(directory.find_entry("INDIZZ00", 21), None);
    }
}

#[test]
fn administration_keys_are_distinct_and_no_client_keys() {
    let (configuration, key) = (create_configuration(), create_key());
    let set_keys = |keys: &[PublicKey], threshold| {
        let administrators = Some(Administrators { keys: keys.into(), threshold });
        apply_operation(
            &configuration,
            Operation::SetAdministrators { member: AccountId(1), administrators },
        )
    };
    let client_key = configuration.members[1].keys.get_records()[0].key;
    for (keys, threshold) in
        [(&[key, key][..], 2), (&[key, client_key], 1), (&[key], 0), (&[key], 2), (&[], 0)]
    {
        assert!(set_keys(keys, threshold).is_err(), "{threshold} of {keys:?}");
    }
    assert!(set_keys(&[key, create_key()], 2).unwrap().members[1].administrators.is_some());
}

#[test]
fn file_of_members_is_added_whole_or_not_at_all() {
    let build_member = |index: usize| {
        let (bic, clearing_id) =
            (Some(format!("{index:04X}ZZ99")), Some(format!("{:09}", 500_000 + index)));
        NewMember {
            identity: MemberIdentity { name: format!("Bank {index}"), bic, clearing_id },
            key: create_key(),
            id_element: None,
        }
    };
    let add_members = |configuration: &_, members: &[NewMember]| {
        apply_operation(configuration, Operation::AddMembers(members.into()))
    };
    let members = Vec::from_iter((6..=MAX_ACCOUNTS).map(build_member));
    let configuration = add_members(&create_configuration(), &members[..1500]).unwrap();
    assert_eq!(parse_member(&configuration, "0010zz99fra"), Ok(AccountId(16)));
    let next = &members[1500];
    let with_bic = |bic: &str| NewMember {
        identity: MemberIdentity { bic: Some(bic.into()), ..next.identity.clone() },
        ..next.clone()
    };
    for file in [
        vec![next.clone(), NewMember { key: next.key, ..members[1501].clone() }],
        vec![next.clone(), NewMember { key: create_key(), ..next.clone() }],
        vec![with_bic("0010ZZ99LON")],
        vec![with_bic("7")],
        vec![],
    ] {
        assert!(add_members(&configuration, &file).is_err(), "{file:?}");
    }
    assert!(add_members(&configuration, &members[1500..]).is_err(), "it has one account too many");
    let full = add_members(&configuration, &members[1501..]).unwrap();
    assert_eq!(
        (full.members.len(), full.get_open_payment_limit(AccountId(0))),
        (MAX_ACCOUNTS, 262)
    );
}
