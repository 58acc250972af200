//! The client commands' results and exit codes, against a real cluster.

use std::fs;

use pelham_types::{
    BlockId, CastVote, Digest, Evidence, OPERATOR, SignedVotes, Statement, ValidatorIndex,
    ValidatorKeys,
};
use serde_json::Value;

use crate::support::TestCluster;

const VERIFY: &str = "verify --genesis cluster/genesis.json --json";

#[test]
fn transfer_settles_and_every_read_agrees() {
    let test = TestCluster::start();
    let payload: Vec<u8> = (0..5000).map(|_| rand::random()).collect();
    fs::write(test.get_path("sent"), &payload).unwrap();
    let arguments = "transfer --to BKABZZ00 --amount 125.5 --currency eur --payload sent --json";
    let transfer = test.run_as(0, &format!("{arguments} --receipt receipt.json")).expect_json(0);
    assert_eq!((&transfer["outcome"], &transfer["amount"]), (&"settled".into(), &"125.50".into()));
    let (id, height) = (transfer["id"].as_str().unwrap(), &transfer["height"]);

    for validator in 0..6 {
        let read = format!("--validator {validator} --min-height {height} --json");
        let lookup = format!("lookup {id} --debtor 0 --payload received {read}");
        assert_eq!(test.run_as(1, &lookup).expect_json(0), transfer);
        assert_eq!(fs::read(test.get_path("received")).unwrap(), payload);
        fs::remove_file(test.get_path("received")).unwrap();
        let balance = test.run_as(1, &format!("balance {read}")).expect_json(0);
        assert_eq!(balance["balances"]["EUR"], "1000125.50");
        let block = test.run_as(2, &format!("block {height} {read}")).expect_json(0);
        assert_eq!(block["transfers"].as_array().unwrap(), std::slice::from_ref(&transfer));
    }
    let before = format!("balance --all --json --height {}", height.as_u64().unwrap() - 1);
    assert_eq!(
        test.run_as(1, &before).expect_json(0)["members"][0]["balances"]["EUR"],
        "1000000.00"
    );
    let third_party = format!("lookup {id} --debtor 0 --payload stolen --min-height {height}");
    test.run_as(2, &third_party).expect_exit(2);
    assert!(!test.get_path("stolen").exists());

    let verdict = test.run_command(&format!("{VERIFY} receipt.json --payload sent")).expect_json(0);
    assert_eq!((&verdict["valid"], &verdict["id"]), (&true.into(), &transfer["id"]));
}

#[test]
fn verify_refuses_altered_receipts_and_other_networks() {
    let test = TestCluster::start();
    test.run_as(0, "transfer --to 1 --amount 125.50 --currency EUR --receipt good").expect_exit(0);
    let receipt = fs::read_to_string(test.get_path("good")).unwrap();
    let mut entry_as_array: serde_json::Value = serde_json::from_str(&receipt).unwrap();
    let fields =
        ["debtor", "instruction", "outcome"].map(|name| entry_as_array["entry"][name].take());
    entry_as_array["entry"] = fields.into();
    let alterations = [
        receipt.replace("\"12550\"", "\"12551\""),
        receipt.replace("settled", "expired"),
        receipt.replace("\"time_ms\": 1", "\"time_ms\": 2"),
        receipt[..100].into(),
        receipt.replace("\"settled\"", "{\"settled\": null}"),
        entry_as_array.to_string(),
    ];
    for altered in alterations {
        fs::write(test.get_path("bad"), altered).unwrap();
        assert_eq!(test.run_command(&format!("{VERIFY} bad")).expect_json(1)["valid"], false);
    }
    test.run_command(&format!("{VERIFY} good")).expect_exit(0);
    test.run_command(&format!("{VERIFY} good --payload bad")).expect_exit(1);
    test.run_command(&format!("{VERIFY} missing")).expect_error(2, "cannot read missing");
    let other = TestCluster::create();
    fs::write(other.get_path("good"), receipt).unwrap();
    other.run_command(&format!("{VERIFY} good")).expect_exit(1);
}

#[test]
fn first_outcome_of_an_id_is_final() {
    let test = TestCluster::start();
    let pay = |id: &str, amount: &str| {
        test.run_as(
            0,
            &format!("transfer --to 1 --currency USD --id {id} --amount {amount} --json"),
        )
    };
    let settled = pay("invoice-1", "10").expect_json(0);
    test.run_as(0, &format!("balance --min-height {} --validator 0", settled["height"]))
        .expect_exit(0);
    let mut repeat = pay("invoice-1", "10").expect_json(0);
    assert_eq!(repeat.as_object_mut().unwrap().remove("already_settled"), Some(true.into()));
    assert_eq!(repeat, settled);
    let conflict = pay("invoice-1", "11").expect_json(1);
    assert_eq!((&conflict["outcome"], &conflict["original"]), (&"conflict".into(), &settled));

    let rejected = pay("invoice-2", "1500000").expect_json(1);
    assert_eq!(rejected["outcome"], "insufficient_funds");
    test.run_as(OPERATOR.0, "fund --member 0 --amount 600000 --currency USD --id F").expect_exit(0);
    assert_eq!(pay("invoice-2", "1500000").expect_json(1), rejected);
    assert_eq!(test.run_as(0, "lookup invoice-2 --json").expect_json(1), rejected);
    assert_eq!(test.run_as(0, "lookup invoice-3 --json").expect_json(3)["outcome"], "unknown");

    let defund = "defund --member 0 --currency USD --json --amount";
    test.run_as(OPERATOR.0, &format!("{defund} 1599990.01 --id D1")).expect_exit(1);
    let height =
        &test.run_as(OPERATOR.0, &format!("{defund} 1599990 --id D2")).expect_json(0)["height"];
    let balance = test.run_as(0, &format!("balance --json --min-height {height}")).expect_json(0);
    assert_eq!(balance["balances"]["USD"], "0.00");
}

#[test]
fn watch_resumes_where_it_stopped() {
    let test = TestCluster::start();
    fs::write(test.get_path("note"), "invoice 7").unwrap();
    let transfers = [(0, 1), (2, 3), (1, 2), (4, 1)].map(|(debtor, creditor)| {
        let arguments =
            format!("transfer --to {creditor} --amount 5 --currency JPY --payload note");
        test.run_as(debtor, &format!("{arguments} --json")).expect_json(0)
    });
    let watch = |arguments: String| {
        let result = test.run_as(1, &format!("watch --json {arguments}")).expect_exit(0);
        let lines = result.stdout.lines().map(|line| serde_json::from_str(line).unwrap());
        let resume_option = result.stderr.rsplit_once("resume with ").unwrap().1.to_owned();
        (lines.collect::<Vec<Value>>(), resume_option)
    };
    let height = &transfers[0]["height"];
    let (first, resume_option) = watch(format!("--from {height} --count 1 --payload-directory in"));
    assert_eq!(first, transfers[..1]);
    assert_eq!(fs::read(test.get_path(&format!("in/{height}-0"))).unwrap(), b"invoice 7");
    assert_eq!(watch(format!("{resume_option} --count 2")).0, transfers[2..]);
    assert_eq!(watch(format!("{resume_option} --count 1 --incoming")).0, transfers[3..]);
}

#[test]
fn usage_errors_exit_with_2_before_anything_is_sent() {
    let test = TestCluster::start();
    let opening_balances = test.run_as(0, "balance --all --json").expect_json(0)["members"].take();
    fs::write(test.get_path("large"), vec![0; 65537]).unwrap();
    let cases = [
        (0, "transfer --to 6 --amount 1 --currency EUR", "an index below 6"),
        (0, "transfer --to 0 --amount 1 --currency EUR", "is the paying member"),
        (0, "transfer --to 1 --amount 1,50 --currency EUR", "not a decimal number"),
        (0, "transfer --to 1 --amount -1 --currency EUR", "not a decimal number"),
        (0, "transfer --to 1 --amount 0.00 --currency EUR", "above zero"),
        (0, "transfer --to 1 --amount 1.5 --currency JPY", "decimal digits of JPY"),
        (0, "transfer --to 1 --amount 1 --currency CHF", "[EUR, USD, GBP, JPY]"),
        (0, "transfer --to 1 --amount 1 --currency EUR --id=", "the id is empty"),
        (0, "transfer --to 1 --amount 1 --currency EUR --payload large", "65536 bytes"),
        (0, "transfer --to 1 --amount 1 --currency EUR --receipt no/such", "cannot write no/such"),
        (0, "transfer --to 1 --amount 1.000 --currency EUR", "write 1.00 or 1000"),
        (0, "fund --member 1 --amount 1 --currency EUR --id F", "only the settlement operator"),
        (OPERATOR.0, "fund --member 1 --amount 1 --currency EUR", "--id <ID>"),
        (OPERATOR.0, "defund --member 1 --amount 1 --currency EUR", "--id <ID>"),
        (OPERATOR.0, "submit large", "names the operator"),
        (OPERATOR.0, "transfer --to 1 --amount 1 --currency EUR", "use `pelham fund`"),
        (0, "balance --validator 6", "6"),
        (0, "block 0", "invalid value"),
    ];
    for (member, arguments, message) in cases {
        test.run_as(member, arguments).expect_error(2, message);
    }
    test.run_command("balance --config none.toml").expect_error(2, "cannot read none.toml");
    assert_eq!(test.run_as(0, "balance --all --json").expect_json(0)["members"], opening_balances);
}

#[test]
fn evidence_is_valid_only_for_a_conflict_and_its_signer() {
    let test = TestCluster::create();
    let key_file = test.get_path("cluster/members/3/validator.key");
    let keys: ValidatorKeys = pelham_config::load_secret(&key_file).unwrap();
    let sign_vote = |digest_byte, is_finalize| {
        let block = BlockId { round: 9, digest: Digest([digest_byte; 32]) };
        let votes = vec![CastVote { block, is_finalize }];
        let statement = Statement::sign(&test.cluster.get_network().id, &keys.identity, 1, &votes);
        SignedVotes { statement, votes }
    };
    for (signer, is_finalize, exit_code) in [(3, true, 0), (3, false, 1), (2, true, 1)] {
        let statements = [sign_vote(1, false), sign_vote(2, is_finalize)];
        let content = serde_json::to_vec(&Evidence {
            signer: ValidatorIndex(signer),
            statements,
            epoch_proof: Vec::new(),
        })
        .unwrap();
        fs::write(test.get_path("proof"), content).unwrap();
        test.run_command("evidence proof --genesis cluster/genesis.json").expect_exit(exit_code);
    }
}
