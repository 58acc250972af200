//! A validator that returns after a whole epoch, in which another key may have held its index.

use pelham_config::ValidatorConfig;
use pelham_types::ValidatorIndex;
use serde_json::Value;

use crate::support::TestCluster;

#[test]
fn validator_that_skipped_an_epoch_is_ready_only_with_its_chunks() {
    let mut test = TestCluster::start();
    // Routine repair never starts, as under a heavy load.
    let path = test.cluster.get_validator_config_file(ValidatorIndex(2));
    let config = ValidatorConfig::load(&path).unwrap();
    ValidatorConfig { min_repair_interval_ms: Some(3_600_000), ..config }.save(&path).unwrap();
    // The validator learns the epoch from its peers, or has it when it replays its log.
    for (last_epoch, has_proof) in [(2, false), (4, true)] {
        test.kill_validators([2]);
        for epoch in last_epoch - 1..=last_epoch {
            test.pay_one_euro(0, 1);
            test.apply_change("committee change --step-timeout 2");
            test.wait_for_epoch([0, 1, 3, 4, 5], epoch);
        }
        if has_proof {
            let get_path =
                |index| test.cluster.get_data_directory(ValidatorIndex(index)).join("epoch");
            std::fs::copy(get_path(0), get_path(2)).unwrap();
        }
        test.spawn_validator(2, &[]);
        test.wait_for_epoch([2], last_epoch);
        let status: Value =
            serde_json::from_str(&test.fetch_page(2, "/status").unwrap().1).unwrap();
        assert_eq!(status["unrepaired_batch_count"], 0, "epoch {last_epoch}: {status}");
    }
}
