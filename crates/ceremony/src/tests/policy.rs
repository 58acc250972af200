//! Values that would be permanent mistakes are refused, or need an explicit option.

use std::fs;

use super::{Fixture, assert_error};
use crate::card::Profile;
use crate::directory::PrivateDirectory;
use crate::policy::check_profile;

type ProfileChange = fn(&mut Profile);

fn build_profile() -> Profile {
    let (mesh_address, service_address) = ("127.0.0.1:7000".into(), "127.0.0.1:7001".into());
    Profile { name: "Bank".into(), bic: None, clearing_id: None, mesh_address, service_address }
}

fn create_unplanned_fixture() -> Fixture {
    let fixture = Fixture::new();
    fs::remove_dir_all(fixture.get_path("exchange")).unwrap();
    fixture
}

#[test]
fn nonstandard_currencies_and_no_byzantine_tolerance_need_an_option() {
    let fixture = create_unplanned_fixture();
    assert_error(fixture.create_plan("--currency JPY:2"), "gives JPY the exponent 0, not 2");
    for currency in ["EUE:2", "HRK:2", "XAU:3"] {
        assert_error(
            fixture.create_plan(&format!("--currency {currency}")),
            "not a current ISO 4217",
        );
    }
    assert_error(fixture.create_plan("--byzantine 0 --silenced 1"), "--allow-no-byzantine");
    let small = Fixture { member_count: 5, ..create_unplanned_fixture() };
    assert_error(small.create_plan(""), "--allow-no-byzantine");
    small
        .create_plan("--allow-no-byzantine --currency KWD:3 --nonstandard-currency JPY:2")
        .unwrap();
}

#[test]
fn plan_refuses_cards_that_an_older_program_accepted() {
    let cases: [(ProfileChange, &str); 22] = [
        (|profile| profile.bic = Some("examdeff".into()), "upper-case"),
        (|profile| profile.bic = Some("EXAM12FF".into()), "country code"),
        (|profile| profile.name = "Bank\u{ffff}".into(), "printable"),
        (|profile| profile.name = "Bank\u{202e}1".into(), "printable"),
        (|profile| profile.name = "Bank\u{200b}1".into(), "printable"),
        (|profile| profile.name = "Bank1 ".into(), "trailing spaces"),
        (|profile| profile.name = "B".repeat(141), "1 to 140"),
        (|profile| profile.name = "BANK1".into(), "more than once"),
        (|profile| profile.clearing_id = Some("12 34".into()), "without spaces"),
        (|profile| profile.clearing_id = Some("1".repeat(36)), "1 to 35"),
        (|profile| profile.clearing_id = Some("Index:1".into()), "names another"),
        (|profile| profile.clearing_id = Some("operator".into()), "names another"),
        (|profile| profile.clearing_id = Some("bankdeff500".into()), "names another"),
        (|profile| profile.mesh_address = "127.0.0.1:7401".into(), "more than once"),
        (|profile| profile.mesh_address = "LocalHost.:07501".into(), "more than once"),
        (|profile| profile.mesh_address = "[::ffff:127.0.0.1]:7401".into(), "more than once"),
        (|profile| profile.mesh_address = "0.0.0.0:7400".into(), "unicast"),
        (|profile| profile.mesh_address = "127.1:7401".into(), "unicast"),
        (|profile| profile.mesh_address = "tcp://bank.example:7400".into(), "DNS name"),
        (|profile| profile.mesh_address = "bank.example:7400".into(), "loopback"),
        (|profile| profile.mesh_address = "[::1]:7000".into(), "one IP version"),
        (|profile| profile.service_address = "[::1]:7001".into(), "one IP version"),
    ];
    let fixture = create_unplanned_fixture();
    fixture.generate_keys(1, "--bic BANKDEFF").unwrap();
    for (change_profile, expected) in cases {
        let mut profile = build_profile();
        change_profile(&mut profile);
        PrivateDirectory::open(&fixture.get_path(0))
            .unwrap()
            .create_member_card(profile, &Default::default())
            .unwrap();
        assert_error(fixture.create_plan(""), expected);
    }
    assert_error(fixture.generate_keys(0, "--bic examdeff"), "upper-case");
}

#[test]
fn ordinary_names_and_addresses_are_accepted() {
    for name in ["Crédit d'Île & \"Fils\"", "三菱銀行", "भारतीय स्टेट बैंक", "بنك الرياض"]
    {
        let (mesh_address, service_address) =
            ("a-1.bank.example.:7400".into(), "[2001:db8::1]:7401".into());
        let bic = Some("3XAMDEFFXXX".into());
        check_profile(&Profile {
            name: name.into(),
            bic,
            mesh_address,
            service_address,
            ..build_profile()
        })
        .unwrap();
    }
}
