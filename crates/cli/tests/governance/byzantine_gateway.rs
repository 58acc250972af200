//! A validator seals bundles that an honest gateway would refuse.

use std::{env, fs, path::PathBuf, process::Command, sync::Arc, thread, time::Duration};

use pelham_config::{ValidatorConfig, load_network};
use pelham_crypto::signature::SigningKey;
use pelham_runtime::{Hooks, RunOptions, run_validator};
use pelham_types::{
    AccountId, Action, Bundle, CurrencyCode, EncodedBundle, OPERATOR, Operation, ProposedAction,
    ValidatorIndex, wire,
};

use crate::support::{TestCluster, wait_until};

const BUNDLE_VARIABLE: &str = "PELHAM_TEST_BUNDLE";

/// Runs a validator that queues the bundle in a file without checking its authority.
#[test]
#[ignore = "the entry point of a child process"]
fn run_byzantine_validator() {
    let Some(path) = env::var_os(BUNDLE_VARIABLE) else { return };
    let (bundle, payloads): (Bundle, Vec<u8>) =
        wire::decode_message(&fs::read(path).unwrap()).unwrap();
    let config =
        ValidatorConfig::load(&PathBuf::from(env::args_os().next_back().unwrap())).unwrap();
    let network = load_network(&config.genesis_file).unwrap();
    let encoded = Arc::new(EncodedBundle::new(&network, bundle, &payloads).unwrap());
    let hooks = Hooks {
        wrap_bundle_sink: Some(Box::new(move |sink| {
            let queue = sink.clone();
            thread::spawn(move || {
                // A batch may expire, so the bundle is queued again as a client would resubmit it.
                loop {
                    _ = queue.submit_bundle(encoded.clone(), u32::MAX.into(), 0);
                    thread::sleep(Duration::from_secs(2));
                }
            });
            sink
        })),
        ..Hooks::default()
    };
    run_validator(config, RunOptions::default(), hooks).unwrap();
}

fn count_unauthorized_bundles(test: &TestCluster) -> u64 {
    let metrics = test.fetch_page(0, "/metrics").unwrap().1;
    metrics
        .lines()
        .find_map(|line| line.strip_prefix("pelham_unauthorized_bundles_total "))
        .unwrap()
        .parse()
        .unwrap()
}

#[test]
fn bundles_without_authority_reach_a_block_but_change_nothing_and_use_no_id() {
    let mut test = TestCluster::start();
    let network = test.cluster.get_network().clone();
    let [revoked_key, operator_key] = [AccountId(0), OPERATOR]
        .map(|owner| test.cluster.load_credentials(owner).unwrap().get_signing_key().clone());
    let unknown_key = SigningKey::generate(&mut rand::rng());
    test.run_as(0, "key rotate").expect_exit(0);
    test.require_two_operators();

    let payment =
        Action::Fund { member: AccountId(5), currency: CurrencyCode(*b"EUR"), amount: 700 };
    let rotation = Operation::build_rotation(&network.id, AccountId(0), &unknown_key);
    let takeover =
        Operation::ChangeOperators { added: vec![], revoked: vec![], threshold: Some(1) };
    let cases = [
        (AccountId(0), &revoked_key, payment.clone()),
        (AccountId(0), &revoked_key, Action::Change(rotation)),
        (AccountId(0), &unknown_key, payment.clone()),
        (OPERATOR, &operator_key, payment),
        (OPERATOR, &operator_key, Action::Change(takeover)),
    ];
    // One validator at a time is Byzantine. Peers suspend it once its first such batch executes.
    for (index, (debtor, key, action)) in (1..).zip(cases) {
        let proposed = ProposedAction {
            reference: "next".into(),
            expires_at_ms: u64::MAX,
            action,
            approvals: vec![],
        };
        let bundle = proposed.sign_bundle(&network, debtor, key);
        let previous_count = count_unauthorized_bundles(&test);
        fs::write(test.get_path("bundle"), wire::encode_message(&bundle)).unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--ignored", "--exact", "--", "byzantine_gateway::run_byzantine_validator"]);
        command.env(BUNDLE_VARIABLE, test.get_path("bundle"));
        test.kill_validators([index]);
        test.validators[usize::from(index)] =
            Some(test.cluster.start_child(ValidatorIndex(index), command).unwrap());
        wait_until("validator 0 has executed the bundle", || {
            (count_unauthorized_bundles(&test) > previous_count).then_some(())
        });
        test.kill_validators([index]);
        test.start_validators([index]);
    }

    assert_eq!(test.run_json("cluster/members/5", "balance", 0)["balances"]["EUR"], "1000000.00");
    assert_eq!(test.run_json("second", "configuration", 0)["operator_threshold"], 2);
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR --id next").expect_exit(0);
    test.run_json(
        "second",
        "fund --member 1 --amount 1 --currency EUR --id next --proposal next.json",
        0,
    );
    assert_eq!(test.run_json("third", "approve next.json", 0)["outcome"], "settled");
    let count = count_unauthorized_bundles(&test);
    assert_eq!(test.stop_and_audit(0)["verified"]["unauthorized_bundle_count"], count);
}
