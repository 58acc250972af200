//! A copy of the network that an earlier release wrote.

use std::{collections::BTreeMap, fs, path::Path};

use pelham_cluster::Cluster;
use pelham_config::{ValidatorConfig, load_genesis, save_genesis};
use pelham_golden::{RELEASE_0_1, Release};
use pelham_types::{Genesis, ValidatorIndex};
use serde_json::Value;

use super::{TestCluster, wait_until};

/// The reference, debtor, creditor, amount and exit code of a certified transfer.
pub type ReleasedTransfer = (&'static str, u16, u16, u32, i32);

/// The transfers that the network of every release has.
const TRANSFERS: [ReleasedTransfer; 3] =
    [("first", 0, 1, 100, 0), ("rejected", 2, 1, 100, 1), ("after-checkpoint", 1, 3, 3, 0)];

/// Starts a cluster whose clients have a genesis file that an earlier release could have written.
pub fn start_upgraded_cluster() -> TestCluster {
    let cluster = TestCluster::start();
    let path = cluster.get_path("cluster/genesis.json");
    let genesis = Genesis { excludes_old_releases: false, ..load_genesis(&path).unwrap() };
    save_genesis(&path, &genesis).unwrap();
    cluster
}

pub fn read_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|x| (x.file_name().into_string().unwrap(), fs::read(x.path()).unwrap())).collect()
}

#[track_caller]
pub fn assert_unchanged(directory: &Path, expected: &BTreeMap<String, Vec<u8>>, context: &str) {
    let actual = read_files(directory);
    let names = actual.keys().chain(expected.keys());
    let changed = Vec::from_iter(names.filter(|name| actual.get(*name) != expected.get(*name)));
    assert!(changed.is_empty(), "{context} has changed {changed:?}");
}

/// A copy of the released network in `cluster/`, on free ports.
pub struct GoldenCluster {
    pub test: TestCluster,
    _port_owner: Cluster,
}

impl GoldenCluster {
    /// Copies the network of release 0.1.0.
    pub fn create() -> Self {
        Self::from_release(RELEASE_0_1)
    }

    pub fn from_release(release: Release) -> Self {
        Self::from_extractor(|directory| release.extract_network_into(directory))
    }

    /// Uses the network that `extract_network` writes into an empty directory.
    pub fn from_extractor(extract_network: impl FnOnce(&Path)) -> Self {
        let mut test = TestCluster::create();
        let (directory, template) = (test.get_path("cluster"), test.get_path("template"));
        fs::rename(&directory, &template).unwrap();
        fs::create_dir(&directory).unwrap();
        extract_network(&directory);

        let mut genesis = load_genesis(&directory.join("genesis.json")).unwrap();
        let free_addresses = &test.cluster.get_network().genesis.members;
        for (member, addresses) in genesis.members.iter_mut().zip(free_addresses) {
            member.mesh_address.clone_from(&addresses.mesh_address);
            member.service_address.clone_from(&addresses.service_address);
        }
        for name in ["genesis.json", "operator/genesis.json"] {
            save_genesis(&directory.join(name), &genesis).unwrap();
        }
        for index in 0..6 {
            save_genesis(&directory.join(format!("members/{index}/genesis.json")), &genesis)
                .unwrap();
            let name = format!("members/{index}/validator.toml");
            let address = ValidatorConfig::load(&template.join(&name)).unwrap().status_address;
            let text = fs::read_to_string(directory.join(&name)).unwrap();
            let text =
                text.replace(&format!("127.0.0.1:{}", 9402 + 3 * index), &address.to_string());
            fs::write(directory.join(&name), text).unwrap();
        }
        let port_owner = std::mem::replace(&mut test.cluster, Cluster::open(&directory).unwrap());
        Self { test, _port_owner: port_owner }
    }

    /// Kills each validator as soon as its first start has replaced the file `owner`.
    pub fn interrupt_upgrades(&mut self) {
        for index in 0..6 {
            let path = self.test.cluster.get_data_directory(ValidatorIndex(index)).join("owner");
            let released = fs::read(&path).ok();
            self.test.spawn_validator(index, &[]);
            wait_until("`owner` is replaced", || (fs::read(&path).ok() != released).then_some(()));
            self.test.kill_validators([index]);
        }
    }

    pub fn assert_balances(&self, expected: [&str; 6]) {
        for (member, amount) in (0..).zip(expected) {
            let output = self.test.run_as(member, "balance").expect_exit(0).stdout;
            assert!(output.split_whitespace().any(|word| word == amount), "{amount} in {output}");
        }
    }

    pub fn assert_payload(&self, reference: &str, debtor: u16, creditor: u16, validator: u16) {
        let (actual, options) = (self.test.get_path("payload"), "--payload payload --timeout 80");
        fs::remove_file(&actual).ok();
        let arguments =
            format!("lookup {reference} --debtor {debtor} --validator {validator} {options}");
        let result = self.test.run_as(creditor, &arguments);
        let expected = fs::read(self.test.get_path("cluster/payloads").join(reference)).unwrap();
        assert!(fs::read(actual).is_ok_and(|payload| payload == expected), "{result:#?}");
    }

    /// Runs [`Self::assert_transfers`] for release 0.1.0.
    pub fn assert_released_transfers(&self) {
        self.assert_transfers(("repaired", 1, 2, 20, 0));
    }

    /// Asserts that the common transfers and `extra_transfer` have their payloads, and that a retry
    /// gets the original outcome.
    pub fn assert_transfers(&self, extra_transfer: ReleasedTransfer) {
        let test = &self.test;
        for (reference, debtor, creditor, amount, exit_code) in
            TRANSFERS.into_iter().chain([extra_transfer])
        {
            let transfer = format!(
                "transfer --to {creditor} --amount {amount} --currency EUR --id {reference} \
             --payload cluster/payloads/{reference} --json"
            );
            let retry = test.run_as(debtor, &transfer).expect_json(exit_code);
            let receipt = fs::read(test.get_path(&format!("cluster/receipts/{reference}.json")));
            let receipt: Value = serde_json::from_slice(&receipt.unwrap()).unwrap();
            assert_eq!(retry["height"], receipt["proof"]["header"]["height"]);
            assert_eq!(retry["outcome"], receipt["entry"]["outcome"]);
            self.assert_payload(reference, debtor, creditor, creditor);
        }
        test.run_as(0, "submit cluster/inputs/payments.csv --intact-ids").expect_exit(0);
        self.assert_already_settled("pacs008");
    }

    /// Asserts that both transactions of member 0's message `name` get ACSC or, if their release had no
    /// registration, `ORIGINAL-ACSC`.
    pub fn assert_already_settled(&self, name: &str) {
        let result = self.test.run_as(0, &format!("submit cluster/inputs/{name}.xml"));
        assert!(result.stdout.contains(": 0 settled"), "{result:#?}");
        let report = self.test.get_path(&format!("cluster/inputs/{name}.pacs002.xml"));
        let report = fs::read_to_string(report).unwrap();
        let is_registered =
            self.test.run_as(0, "register --json").expect_json(0)["pacs.008"].is_string();
        let expected = if is_registered { "<TxSts>ACSC<" } else { ">ORIGINAL-ACSC<" };
        assert_eq!(report.matches(expected).count(), 2, "{report}");
    }
}
