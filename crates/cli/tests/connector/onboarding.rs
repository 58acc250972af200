//! From key generation without a dealer to a delivered payment, with only the public commands.

use std::{fs, thread};

use pelham_cluster::ChildProcess;
use pelham_config::ValidatorConfig;

use crate::{
    PACS008, UETR, list_texts,
    process::TestConnector,
    support::{CommandResult, TestCluster, build_command_in},
};

const BICS: [&str; 6] = ["AAAADEFF", "BBBBFRPP", "CCCCGB2L", "DDDDESMM", "EEEEITRR", "FFFFNL2A"];

const OPERATORS: [&str; 2] = ["operator", "second"];

/// Creates the directories `bank0` to `bank5` and [`OPERATORS`].
fn run_ceremony(scratch: &TestCluster) {
    let members = &scratch.cluster.get_network().genesis.members;
    for (index, (bic, member)) in BICS.iter().zip(members).enumerate() {
        let command = format!(
            "ceremony keygen --directory bank{index} --name Bank{index} --bic {bic} \
             --mesh-address {} --service-address {}",
            member.mesh_address, member.service_address
        );
        scratch.run_command(&command).expect_exit(0);
    }
    for name in OPERATORS {
        scratch.run_command(&format!("ceremony operator-keygen --directory {name}")).expect_exit(0);
    }
    let cards: String = (0..BICS.len()).map(|index| format!(" bank{index}/member.json")).collect();
    let command = format!(
        "ceremony plan --json --exchange exchange --name Test --currency EUR:2 --round-trip-ms 1 \
         --id-element UETR --operator operator/operator.json --operator second/operator.json {cards}"
    );
    scratch.run_command(&command).expect_error(2, "--allow-no-spare-key");
    let plan = scratch.run_command(&format!("{command} --allow-no-spare-key")).expect_json(0);
    let exchange =
        format!("--exchange exchange --plan-hash {}", plan["plan_hash"].as_str().unwrap());
    thread::scope(|scope| {
        for index in 0..BICS.len() {
            let command =
                format!("ceremony run --directory bank{index} {exchange} --wait-seconds 90");
            scope.spawn(move || scratch.run_command(&command).expect_exit(0));
        }
    });
    for name in OPERATORS {
        fs::copy(
            scratch.get_path("bank0/genesis.json"),
            scratch.get_path(name).join("genesis.json"),
        )
        .unwrap();
    }
    let command = format!("ceremony verify --genesis operator/genesis.json {exchange}");
    scratch.run_command(&command).expect_exit(0);
}

/// The validators share one machine, so each needs its own status port.
fn start_validator(scratch: &TestCluster, index: usize) -> ChildProcess {
    let path = scratch.get_path(&format!("bank{index}/validator.toml"));
    let mut config = ValidatorConfig::load(&path).unwrap();
    config.status_address.set_port(0);
    config.save(&path).unwrap();
    let arguments = format!("validator run --config bank{index}/validator.toml");
    ChildProcess::spawn(build_command_in(&scratch.get_path(""), &arguments)).unwrap()
}

#[test]
fn six_banks_found_a_network_and_deliver_a_pacs008_byte_for_byte() {
    // The development cluster is never started. It provides free ports and a scratch directory.
    let scratch = TestCluster::create();
    run_ceremony(&scratch);
    let _validators: Vec<_> =
        (0..BICS.len()).map(|index| start_validator(&scratch, index)).collect();
    let funding = "fund --config operator/client.toml --member CCCCGB2L --amount 200 --currency EUR --id opening-1";
    scratch.run_command(&format!("{funding} --timeout 90 --proposal funding.json")).expect_exit(0);
    scratch.run_command("approve funding.json --config second/client.toml").expect_exit(0);
    let [debtor, creditor] = [2, 5].map(|index| {
        let arguments = format!("connector --config bank{index}/client.toml");
        TestConnector::spawn(build_command_in(&scratch.get_path(""), &arguments))
    });

    let message = PACS008.replace("BKAAZZ00", BICS[2]).replace("BKABZZ00", BICS[5]);
    let message = format!("\u{feff}{}", message.replace('\n', "\r\n"));
    fs::write(scratch.get_path("message.xml"), &message).unwrap();
    let mut curl = debtor.build_curl_command("/v1/iso20022");
    curl.args(["--data-binary", "@message.xml"]).current_dir(scratch.get_path(""));
    let report = CommandResult::from(curl.output().unwrap()).expect_exit(0).stdout;
    assert_eq!(list_texts(&report, "TxSts"), ["ACSC"]);

    let location = list_texts(&report, "ClrSysRef").remove(0);
    let (height, _) = location.split_once('-').unwrap();
    let path = format!("/v1/transfers/{UETR}/payload?debtor=CCCCGB2L&min_height={height}");
    assert_eq!(creditor.build_curl_command(&path).output().unwrap().stdout, message.as_bytes());
    let balances = creditor.get_path(&format!("/v1/balances?min_height={height}")).expect_json(200);
    assert_eq!(balances["balances"]["EUR"], "125.50");
}
