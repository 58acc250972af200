//! Validators are replaced, added, removed and moved, and rotate or lose their keys.

mod moves;
mod restart_at_handover;
mod share_erasure;

use std::{fs, net::TcpListener, time::Duration};

use pelham_types::{AccountId, ValidatorIndex};
use serde_json::Value;

use crate::{
    OPERATOR,
    support::{TestCluster, wait_until},
};

/// Returns unused addresses on a loopback IP address that no other test binds.
pub fn find_free_addresses() -> [String; 3] {
    let host = std::net::Ipv4Addr::new(127, 77, rand::random(), rand::random_range(1..255));
    [(); 3]
        .map(|()| TcpListener::bind((host, 0)).unwrap())
        .map(|it| it.local_addr().unwrap().to_string())
}

impl TestCluster {
    /// Starts a new validator at `index`, and returns its card and the process that it displaces.
    pub fn start_candidate(
        &mut self,
        index: u16,
    ) -> (String, Option<pelham_cluster::ChildProcess>) {
        let ([mesh, service, status], directory) = (find_free_addresses(), format!("new-{index}"));
        let operator =
            pelham_config::ClientConfig::load(&self.get_path("cluster/operator/client.toml"));
        let genesis = operator.unwrap().genesis_file;
        self.run_command(&format!(
            "validator keygen --genesis {} --index {index} --name New --mesh-address {mesh} \
             --service-address {service} --status-address {status} --directory {directory}",
            genesis.display()
        ))
        .expect_exit(0);
        let config =
            pelham_config::ValidatorConfig::load(&self.get_path(&directory).join("validator.toml"));
        config
            .unwrap()
            .save(&self.cluster.get_validator_config_file(ValidatorIndex(index)))
            .unwrap();
        self.validators.resize_with(self.validators.len().max(usize::from(index) + 1), || None);
        let previous = self.validators[usize::from(index)].take();
        self.spawn_validator(index, &[]);
        (format!("{directory}/validator.json"), previous)
    }

    pub fn wait_for_epoch(&self, indexes: impl IntoIterator<Item = u16>, epoch: u32) {
        for index in indexes {
            wait_until(&format!("validator {index} is ready in epoch {epoch}"), || {
                let status: Value =
                    serde_json::from_str(&self.fetch_page(index, "/status")?.1).ok()?;
                (status["epoch"] == epoch && self.fetch_page(index, "/readyz")?.0 == 200)
                    .then_some(())
            });
        }
    }

    pub fn read_key_file(&self, index: u16) -> String {
        let directory = self.cluster.get_member_directory(AccountId(index));
        fs::read_to_string(directory.join("validator.key")).unwrap()
    }

    /// Restarts validator `index` without its data and its share, and expects it to recover that share.
    pub fn assert_share_is_recovered(&mut self, index: u16, epoch: u32) {
        self.kill_validators([index]);
        fs::remove_dir_all(self.cluster.get_data_directory(ValidatorIndex(index))).unwrap();
        let share = self.read_secret(index, "share");
        let without_share = self.read_key_file(index).replace(&format!("\"{share}\""), "null");
        let key_file = self.get_path(&format!("cluster/members/{index}/validator.key"));
        fs::write(key_file, without_share).unwrap();
        self.spawn_validator(index, &[]);
        self.wait_for_epoch([index], epoch);
        assert_eq!(self.read_secret(index, "share"), share);
    }

    /// Restarts validator `index` with the documented backup of its key file, which has no shares.
    pub fn restore_key_backup(&mut self, index: u16) {
        self.kill_validators([index]);
        let mut file: Value = serde_json::from_str(&self.read_key_file(index)).unwrap();
        let secret = file["secret"].as_object_mut().unwrap();
        secret.retain(|name, _| name != "share" && name != "pending");
        let key_file = self.get_path(&format!("cluster/members/{index}/validator.key"));
        fs::write(key_file, file.to_string()).unwrap();
        self.start_validators([index]);
    }

    pub fn read_secret(&self, index: u16, name: &str) -> String {
        let file: Value = serde_json::from_str(&self.read_key_file(index)).unwrap();
        file["secret"][name].as_str().unwrap().into()
    }
}

#[test]
fn validators_are_replaced_added_and_removed_under_the_original_genesis() {
    let mut test = TestCluster::start();
    fs::write(test.get_path("invoice"), "before the change").unwrap();
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR --id OLD --payload invoice")
        .expect_exit(0);
    let old_shares = [0, 2].map(|index| (index, test.read_secret(index, "share")));
    let stolen_keys = test.read_key_file(2);

    let ((replacement, replaced), (addition, _)) =
        (test.start_candidate(2), test.start_candidate(6));
    test.run_as(OPERATOR, &format!("committee change --add {replacement}"))
        .expect_error(2, "occupied");
    test.run_as(OPERATOR, "committee change --remove 3").expect_error(2, "q <= n - f - k");
    let command = format!("committee change --remove 3 --add {addition}");
    test.run_as(OPERATOR, &command).expect_error(2, "too few holders");
    test.apply_change(&format!("committee change --replace {replacement} --add {addition}"));
    assert_eq!(replaced.unwrap().wait_for_exit(Duration::from_secs(60)).unwrap().code(), Some(1));
    test.wait_for_epoch(0..7, 1);
    assert!(old_shares.iter().all(|(index, share)| !test.read_key_file(*index).contains(share)));

    // A copy of the replaced validator's keys is refused.
    fs::write(test.get_path("cluster/members/2/validator.key"), stolen_keys).unwrap();
    let keys: pelham_types::ValidatorKeys =
        pelham_config::load_secret(&test.get_path("cluster/members/2/validator.key")).unwrap();
    let (network, runtime) = (test.cluster.get_network(), tokio::runtime::Runtime::new().unwrap());
    let (identity, peer) = (
        pelham_tls::Identity::new(&keys.identity.to_bytes(), network.id.0),
        &network.genesis.members[0],
    );
    let connection =
        pelham_tls::stream::connect(&peer.service_address, &identity, &peer.validator_key.0);
    assert!(runtime.block_on(connection).unwrap_err().is_key_refused());

    // q = 5 of 7, so both new validators are needed.
    test.kill_validators([3, 4]);
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR --receipt new.json").expect_exit(0);
    test.run_command("verify new.json --genesis cluster/genesis.json").expect_exit(0);
    test.apply_change("committee change --remove 3 --byzantine-count 0 --step-timeout 3");
    assert_eq!(test.pay_one_euro(3, 0), "settled");

    // Validator 4 has missed the resharing, and recovers its share.
    let missed_share = test.read_secret(4, "share");
    test.spawn_validator(4, &[]);
    test.wait_for_epoch([0, 1, 2, 4, 5, 6], 2);
    assert!(!test.read_key_file(4).contains(&missed_share));
    test.kill_validators([0, 1]);
    assert_eq!(test.pay_one_euro(2, 0), "settled");

    // The replacement has repaired the chunks of its index.
    pelham_cluster::stop_children([2, 6].map(|index| test.take_validator(index)));
    for index in [2, 6] {
        let command = format!("audit --config new-{index}/validator.toml --json");
        assert_eq!(
            test.run_command(&command).expect_json(0)["verified"]["unrepaired_batch_count"],
            0
        );
    }
}

#[test]
fn validator_rotates_its_keys_with_two_operators_moves_and_loses_its_disk() {
    let mut test = TestCluster::start();
    let [mesh, service, _] = find_free_addresses();
    test.apply_change(&format!(
        "committee set-addresses --index 5 --mesh-address {mesh} --service-address {service}"
    ));
    test.run_as(5, "balance --validator 5").expect_exit(0);
    test.require_two_operators();
    pelham_cluster::stop_children([test.take_validator(5)]);
    test.start_validators([5]);
    assert!(TcpListener::bind(&service).is_err());

    let old_identity = test.read_secret(1, "identity");
    test.run_command(
        "validator rotate-keys --config cluster/members/1/validator.toml --card card.json",
    )
    .expect_exit(0);
    test.run_as(OPERATOR, "committee change --replace card.json")
        .expect_error(2, "2 operator keys");
    test.run_as(OPERATOR, "committee change --replace card.json --proposal plan.json")
        .expect_exit(0);
    test.run_as(OPERATOR, "committee activate --proposal early.json")
        .expect_error(2, "no committee is planned");
    test.run_json("second", "approve plan.json", 0);
    test.run_as(OPERATOR, "committee activate --proposal activation.json").expect_exit(0);
    // The confirmed shares outlive their processes.
    test.kill_validators(0..6);
    test.start_validators(0..6);
    assert_eq!(test.run_json("third", "committee show", 0)["epoch"], 0);
    let report = test.run_json("third", "approve activation.json", 0);
    assert!(report["description"].as_str().unwrap().contains("6 validators have"), "{report}");
    test.wait_for_epoch(0..6, 1);
    assert!(!test.read_key_file(1).contains(&old_identity));

    test.assert_share_is_recovered(1, 1);
    test.kill_validators([0, 2]);
    assert_eq!(test.pay_one_euro(1, 5), "settled");
}
