//! Validator processes whose segments move to one shared S3 bucket.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{fs, num::NonZeroU64};

use futures_util::future::join_all;
use pelham_archive::s3_server::{S3Server, SECRET_KEY, ServerFault};
use pelham_client::{
    CertifiedEntry, Client, Lookup, PayloadResult, ReadOptions, Transfer, TransferResult,
};
use pelham_config::ValidatorConfig;
use pelham_types::{AccountId, CurrencyCode, Kind, ValidatorIndex};
use rand::Rng;
use serde_json::Value;

use crate::support::{TestCluster, wait_until};
use tokio::runtime::Runtime;

type Settled = Vec<(Transfer, CertifiedEntry)>;

struct ArchivedCluster {
    client: Client,
    runtime: Runtime,
    test: TestCluster,
    server: S3Server,
}

impl ArchivedCluster {
    /// Returns the transfers that settled before the archive was configured.
    fn start(max_hot_bytes: u64) -> (Self, Settled) {
        let (test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
        let client = runtime.block_on(async { test.cluster.create_client(AccountId(0)).unwrap() });
        let mut cluster = Self { client, runtime, test, server: S3Server::start() };
        let early = cluster.settle_transfers(200);
        cluster.test.kill_validators(0..6);
        let url = cluster.server.get_url();
        cluster.test.environment = cluster.server.build_environment(SECRET_KEY).into();
        (0..6).for_each(|index| configure_archive(&cluster.test, index, &url, max_hot_bytes));
        cluster.test.start_validators(0..6);
        (cluster, early)
    }

    fn settle_transfers(&self, count: usize) -> Settled {
        let settle_transfer = |_| async {
            let mut payload = vec![0; 2048];
            rand::rng().fill(&mut payload[..]);
            let transfer =
                Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1).with_payload(payload);
            let result = self.client.transfer(transfer.clone()).await.unwrap();
            let TransferResult::Certified(entry) = result else { panic!("{result:?}") };
            (transfer, entry)
        };
        self.runtime.block_on(join_all((0..count).map(settle_transfer)))
    }

    /// Returns the length of the files of validator `index`, without its ID index.
    fn measure_directory(&self, index: u16) -> u64 {
        let files = fs::read_dir(self.test.cluster.get_data_directory(ValidatorIndex(index)))
            .unwrap()
            .flatten();
        let files =
            files.filter(|file| !file.file_name().to_string_lossy().starts_with("store.ids"));
        files.filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum()
    }

    /// Heights seal a segment, so the limit is a height and not a time.
    fn wait_for_moved_segments(&self, name: &str) {
        const MAX_HEIGHT: u64 = 4096;
        let is_local = |index| self.test.cluster.get_data_directory(index).join(name).exists();
        while ValidatorIndex::iter_first(6).any(is_local) {
            let height = self.settle_transfers(1)[0].1.get_cursor().height;
            assert!(height < MAX_HEIGHT, "{name} is still local at height {height}");
        }
    }

    /// Removes the objects of validator `index`, and returns their directories. A rename cannot
    /// conflict with a concurrent write.
    fn delete_objects(&self, index: u16) -> Vec<std::path::PathBuf> {
        let network_id = self.test.cluster.get_network().id;
        let directory = self.server.get_object_directory().join(format!("{network_id}/{index}"));
        let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let paths = Vec::from_iter(paths.filter(|path| path.is_dir()));
        for path in &paths {
            fs::rename(path, format!("{}-deleted", path.display())).unwrap();
        }
        paths
    }

    fn fetch_status(&self, index: u16) -> Value {
        serde_json::from_str(&self.test.fetch_page(index, "/status").unwrap().1).unwrap()
    }

    fn check_transfers(&self, validator: u16, settled: &Settled) {
        let entries: Vec<_> = settled.iter().map(|(_, entry)| entry.clone()).collect();
        let min_height = entries.iter().map(|entry| entry.get_cursor().height).max().unwrap();
        let options = ReadOptions { validator: Some(ValidatorIndex(validator)), min_height };
        for (transfer, original) in settled.iter().step_by(10) {
            let lookup = self.runtime.block_on(self.client.lookup_transfer(
                AccountId(0),
                transfer.id,
                options,
            ));
            let Ok(Lookup::Found(found)) = lookup else { panic!("{options:?}: {lookup:?}") };
            assert_eq!(
                (found.get_cursor(), found.get_header()),
                (original.get_cursor(), original.get_header())
            );
        }
        let payloads = self.runtime.block_on(self.client.get_payloads(&entries, options)).unwrap();
        assert!(
            settled.iter().map(|(x, _)| PayloadResult::Available(x.payload.clone())).eq(payloads)
        );
    }
}

fn configure_archive(test: &TestCluster, index: u16, url: &str, max_hot_bytes: u64) {
    let path = test.cluster.get_validator_config_file(ValidatorIndex(index));
    let config = ValidatorConfig::load(&path).unwrap();
    let (archive_url, max_hot_bytes) = (Some(url.into()), NonZeroU64::new(max_hot_bytes));
    ValidatorConfig { archive_url, max_hot_bytes, ..config }.save(&path).unwrap();
}

#[test]
fn early_transfers_move_to_the_archive_and_an_outage_stops_no_payment() {
    const MAX_HOT_BYTES: u64 = 4 << 20;
    let (mut cluster, early) = ArchivedCluster::start(MAX_HOT_BYTES);
    for index in 0..3 {
        cluster.settle_transfers(1500);
        cluster.test.kill_validators([index]);
        cluster.test.start_validators([index]);
    }
    for index in 0..6 {
        let first_segments = ["log.00000000.segment", "votes.00000000.segment"]
            .map(|name| cluster.test.cluster.get_data_directory(ValidatorIndex(index)).join(name));
        wait_until("the directory is under its limit", || {
            cluster.settle_transfers(1);
            (cluster.measure_directory(index) < MAX_HOT_BYTES
                && !first_segments.iter().any(|path| path.exists()))
            .then_some(())
        });
    }

    cluster.test.kill_validators(0..6);
    *cluster.server.fault.lock() = Some(ServerFault::Disconnect);
    let audit = "audit --config cluster/members/0/validator.toml";
    cluster.test.run_command(audit).expect_error(3, "the archive is unavailable");
    cluster.test.start_validators(0..6);
    let late = cluster.settle_transfers(200);
    cluster.check_transfers(0, &late);
    // The entry is still in the local history, but its bundle is in the archived log.
    // The command's timeout must exceed the validator's own for an archive request, of 3 s or more.
    let lookup = format!("lookup {} --payload payload --validator 0 --timeout 10", early[0].0.id);
    cluster.test.run_as(0, &lookup).expect_error(3, "archive");
    wait_until("the metrics show the outage", || {
        cluster
            .test
            .fetch_page(0, "/metrics")
            .filter(|(_, body)| body.contains("pelham_archive_failing 1"))
    });

    *cluster.server.fault.lock() = None;
    for index in 0..6 {
        wait_until("the outage has ended", || {
            cluster.fetch_status(index)["archive_error"].as_null()
        });
    }
    (0..6).for_each(|index| cluster.check_transfers(index, &early));
    cluster.test.run_command(audit).expect_exit(0);
    cluster.test.kill_validators([0]);
    cluster.test.run_command(audit).expect_exit(0);
    fs::remove_dir_all(cluster.test.cluster.get_data_directory(ValidatorIndex(0))).unwrap();

    // The restore of the empty disk waits for the archive, instead of filling the disk.
    *cluster.server.fault.lock() = Some(ServerFault::FullBucket);
    configure_archive(&cluster.test, 0, &cluster.server.get_url(), 1);
    cluster.test.spawn_validator(0, &[]);
    let get_height = || {
        let status: Value = serde_json::from_str(&cluster.test.fetch_page(0, "/status")?.1).ok()?;
        status["certified_height"].as_u64().filter(|_| status["phase"] == "ready")
    };
    let end_height = wait_until("the validator votes", get_height) + 200;
    wait_until("200 more heights are certified", || {
        cluster.settle_transfers(1);
        get_height().filter(|height| *height >= end_height)
    });
    assert_eq!(cluster.test.fetch_page(0, "/readyz").unwrap().0, 503);
    *cluster.server.fault.lock() = None;
    cluster
        .test
        .cluster
        .wait_until_ready([0].map(ValidatorIndex), crate::support::TIMEOUT)
        .unwrap();
    cluster.check_transfers(0, &early);
}

#[test]
fn expired_objects_lower_the_margin_and_are_restored_from_the_peers() {
    let (mut cluster, early) = ArchivedCluster::start(2 << 20);
    cluster.settle_transfers(3000);
    cluster.wait_for_moved_segments("log.00000002.segment");
    let wait_for_margin = |cluster: &ArchivedCluster, margin: u64| {
        wait_until(&format!("disk_loss_margin is {margin}"), || {
            (cluster.fetch_status(0)["disk_loss_margin"] == margin).then_some(())
        })
    };
    wait_for_margin(&cluster, 2);

    // A batch needs only four chunks, and all must come from the two intact archives.
    let height = cluster.settle_transfers(1)[0].1.get_cursor().height;
    for index in 4..6 {
        wait_until("the validator has the chunks that it has missed", || {
            let status = cluster.fetch_status(index);
            let is_current = status["certified_height"].as_u64() >= Some(height);
            (is_current && status["unrepaired_batch_count"] == 0).then_some(())
        });
    }

    // The two validators with intact archives are stopped, so that the repair waits.
    cluster.test.kill_validators(4..6);
    (0..4).for_each(|index| _ = cluster.delete_objects(index));
    for index in 0..4 {
        let status = wait_until("the loss is reported", || {
            Some(cluster.fetch_status(index)).filter(|status| status["lost_segment_count"] != 0)
        });
        assert!(status["archive_error"].is_string(), "{status}");
        assert_eq!(status["peers"][usize::from(index)]["is_repaired"], false);
        assert_eq!(status["is_ready"], false);
    }
    wait_until("validator 0 reports the damage of its three connected peers", || {
        let status = cluster.fetch_status(0);
        let mut peers = (1..4).map(|index| &status["peers"][index]);
        peers
            .all(|peer| peer["is_repair_known"] == true && peer["is_repaired"] == false)
            .then_some(())
    });
    cluster.test.start_validators(4..6);
    wait_for_margin(&cluster, 2);

    // From here on, the credentials come from archive.env, as under `sudo -u pelham`.
    let variables = std::mem::take(&mut cluster.test.environment);
    let lines = Vec::from_iter(variables.iter().map(|(name, value)| format!("{name}=\"{value}\"")));
    for index in 0..6 {
        let path = cluster.test.get_path(&format!("cluster/members/{index}/archive.env"));
        fs::write(path, lines.join("\n")).unwrap();
    }
    cluster.test.kill_validators(0..6);
    cluster.test.start_validators(0..5);
    cluster.test.kill_validators([4]);
    (0..4).for_each(|index| cluster.check_transfers(index, &early));
    cluster.test.run_command("audit --config cluster/members/0/validator.toml").expect_exit(0);
}

#[test]
fn outage_delays_neither_a_snapshot_nor_the_new_ids_beside_an_archived_one() {
    let (mut cluster, early) = ArchivedCluster::start(1);
    // This fills a segment of the ID chain.
    cluster.settle_transfers(4000);
    cluster.wait_for_moved_segments("store.history.records");
    *cluster.server.fault.lock() = Some(ServerFault::Disconnect);
    // A restart empties the caches.
    cluster.test.kill_validators(0..6);
    cluster.test.start_validators(0..6);

    let ids = (0..49).map(|index| format!("NEW-{index}")).chain([early[0].0.id.to_string()]);
    let rows = String::from_iter(ids.map(|id| format!("{id},1,0.01,EUR\n")));
    fs::write(cluster.test.get_path("rows.csv"), format!("id,creditor,amount,currency\n{rows}"))
        .unwrap();
    let result = cluster.test.run_as(0, "submit rows.csv --timeout 10");
    assert!(result.stdout.contains("49 settled, 0 rejected, 1 unknown"), "{result:?}");
    result.expect_error(3, "unavailable archive");

    cluster.test.kill_validators([0]);
    fs::remove_dir_all(cluster.test.cluster.get_data_directory(ValidatorIndex(0))).unwrap();
    cluster.test.spawn_validator(0, &[]);
    wait_until("the validator votes", || {
        cluster
            .test
            .fetch_page(0, "/status")
            .filter(|(_, body)| body.contains(r#""phase":"ready""#))
    });
}

#[test]
fn outage_stops_no_message_of_a_member_whose_registration_is_archived() {
    let (mut cluster, _) = ArchivedCluster::start(1);
    cluster.test.run_as(0, "register UETR").expect_exit(0);
    cluster.wait_for_moved_segments("store.history.records");
    *cluster.server.fault.lock() = Some(ServerFault::Disconnect);
    // A restart empties the caches.
    cluster.test.kill_validators(0..6);
    cluster.test.start_validators(0..6);
    let message = include_str!("../../../../examples/messages/pacs008.xml");
    fs::write(cluster.test.get_path("a.xml"), message).unwrap();
    cluster.test.run_as(0, "submit a.xml").expect_exit(0);
}

#[test]
fn a_statement_shows_the_return_of_an_archived_payment_during_an_outage() {
    let (mut cluster, early) = ArchivedCluster::start(1);
    cluster.wait_for_moved_segments("store.history.records");
    *cluster.server.fault.lock() = Some(ServerFault::Disconnect);
    // A restart empties the caches.
    cluster.test.kill_validators(0..6);
    cluster.test.start_validators(0..6);
    let original_id = early[0].0.id;
    let transfer = Transfer::new(AccountId(0), CurrencyCode(*b"EUR"), 1);
    let transfers =
        [transfer.clone().with_reference("A"), transfer.with_kind(Kind::Return { original_id })];
    // The statement's opening block must follow the outage too.
    let [_, height] = transfers.map(|transfer| {
        let submit = async {
            cluster.test.cluster.create_client(AccountId(1)).unwrap().transfer(transfer).await
        };
        let result = tokio::runtime::Runtime::new().unwrap().block_on(submit).unwrap();
        let TransferResult::Certified(entry) = result else { panic!("{result:?}") };
        entry.get_cursor().height
    });
    let range = format!("--from-height {height} --to-height {height} --min-height {height}");
    let statement = cluster.test.run_as(0, &format!("statement {range} --timeout 60"));
    assert!(statement.expect_exit(0).stdout.contains(&format!(",{original_id}\n")));
}

#[test]
fn invalid_archive_url_is_a_configuration_error() {
    let test = TestCluster::create();
    configure_archive(&test, 0, "archive", 1 << 30);
    let result = test.run_command("validator run --config cluster/members/0/validator.toml");
    result.expect_error(2, "invalid archive_url");
}

/// Returns the result of validator 5, which reports last, and so derives the plan.
fn report_for_restart(test: &TestCluster, incident: &str) -> crate::support::CommandResult {
    let run_restart_step = |index: u16| {
        test.run_command(&format!(
            "validator restart-network --config cluster/members/{index}/validator.toml \
             --directory {incident} --incident {incident} --receipts-complete --json"
        ))
    };
    (0..5).for_each(|index| _ = run_restart_step(index).expect_exit(3));
    run_restart_step(5)
}

#[track_caller]
fn assert_restart_is_approved(test: &TestCluster, incident: &str) {
    assert_eq!(report_for_restart(test, incident).expect_json(3)["step"], "awaiting_approvals");
}

fn wipe_disk(test: &TestCluster, index: u16) {
    fs::remove_dir_all(test.cluster.get_data_directory(ValidatorIndex(index))).unwrap();
}

#[test]
fn network_restart_is_refused_if_only_lost_segments_hold_a_height() {
    let (mut cluster, _) = ArchivedCluster::start(2 << 20);
    cluster.settle_transfers(3000);
    cluster.wait_for_moved_segments("log.00000002.segment");
    cluster.test.kill_validators(0..5);
    cluster.delete_objects(5);
    wait_until("the loss is reported", || {
        (cluster.fetch_status(5)["lost_segment_count"] != 0).then_some(())
    });
    cluster.test.kill_validators([5]);
    (0..5).for_each(|index| wipe_disk(&cluster.test, index));
    report_for_restart(&cluster.test, "loss")
        .expect_error(1, "validator 5 has lost archive segments");
    *cluster.server.fault.lock() = Some(ServerFault::Disconnect);
    report_for_restart(&cluster.test, "outage").expect_error(1, "validator 5 has lost");
    let result = cluster.test.run_command(
        "validator restart-network --config cluster/members/5/validator.toml --directory outage \
         --incident outage --receipts-complete --accept-lost-history --json",
    );
    assert_eq!(result.expect_json(3)["step"], "awaiting_approvals");
}

/// See `journal/restart-with-lost-segments.md`.
#[test]
#[should_panic(expected = "the plan relies on heights that no disk has")]
fn known_issue_network_restart_misses_damage_that_no_scan_or_probe_has_found() {
    /// Exceeds the header and one block. A probe reads only an object's first and last block.
    const INTACT_BYTES: usize = 33 << 10;
    let (mut cluster, _) = ArchivedCluster::start(2 << 20);
    cluster.settle_transfers(3000);
    cluster.wait_for_moved_segments("log.00000002.segment");
    cluster.test.kill_validators(0..6);
    let test = &cluster.test;
    (0..5).for_each(|index| wipe_disk(test, index));
    let mut paths = vec![cluster.server.get_object_directory()];
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else if path.ends_with("log.00000000.segment.part0000") {
            let mut content = fs::read(&path).unwrap();
            let end_offset = content.len() - INTACT_BYTES;
            content[INTACT_BYTES..end_offset].fill(0xff);
            fs::write(path, content).unwrap();
        }
    }
    let audit = test.run_command("audit --config cluster/members/5/validator.toml").expect_exit(1);
    assert!(audit.stdout.contains("is damaged"), "{audit:?}");
    let result = report_for_restart(test, "loss");
    assert!(
        !result.stdout.contains("awaiting_approvals"),
        "the plan relies on heights that no disk has"
    );
}

#[test]
fn network_restart_probes_the_archive_and_counts_no_outage_as_a_loss() {
    let (mut cluster, _) = ArchivedCluster::start(2 << 20);
    cluster.settle_transfers(3000);
    cluster.wait_for_moved_segments("log.00000002.segment");
    cluster.test.kill_validators(0..6);
    let test = &cluster.test;
    (0..4).for_each(|index| wipe_disk(test, index));
    let deleted_directories = cluster.delete_objects(5);
    assert_restart_is_approved(test, "second-disk");
    wipe_disk(test, 4);
    report_for_restart(test, "loss").expect_error(1, "validator 5 has lost archive segments");
    for path in deleted_directories {
        fs::rename(format!("{}-deleted", path.display()), path).unwrap();
    }
    assert_restart_is_approved(test, "restored");
    *cluster.server.fault.lock() = Some(ServerFault::Disconnect);
    assert_restart_is_approved(test, "outage");
    let plan = &report_for_restart(test, "unconfirmed").expect_json(3)["plan"];
    assert_eq!(plan["unconfirmed_history"]["first_height"], 1);
    assert_eq!(plan["unconfirmed_history"]["validators"], serde_json::json!([5]));
    *cluster.server.fault.lock() = None;
    let plan = &report_for_restart(test, "confirmed").expect_json(3)["plan"];
    assert_eq!(plan.get("unconfirmed_history"), Some(&Value::Null));
}

#[test]
fn segments_move_while_a_listing_is_stalled() {
    let (mut cluster, _) = ArchivedCluster::start(1 << 30);
    *cluster.server.fault.lock() = Some(ServerFault::StalledListing);
    // Only validator 0 has archived segments, so only it lists.
    cluster.test.kill_validators([0]);
    configure_archive(&cluster.test, 0, &cluster.server.get_url(), 1);
    cluster.test.start_validators([0]);
    let get_archived_bytes = || cluster.fetch_status(0)["archived_bytes"].as_u64().unwrap();
    // Heights seal a segment, so the limit is a height and not a time.
    while !cluster.server.has_stalled_listing() {
        assert!(cluster.settle_transfers(20)[0].1.get_cursor().height < 20_000);
    }
    wait_until("a segment has moved during a listing", || {
        let (was_stalled, archived_bytes) =
            (cluster.server.has_stalled_listing(), get_archived_bytes());
        (0..10).for_each(|_| drop(cluster.settle_transfers(50)));
        let has_moved = get_archived_bytes() > archived_bytes;
        (was_stalled && has_moved && cluster.server.has_stalled_listing()).then_some(())
    });
}
