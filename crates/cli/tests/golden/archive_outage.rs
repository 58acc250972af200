//! On an upgraded network, neither an open payment nor its debtor's registration needs the archive.

use std::{fs, num::NonZeroU64};

use pelham_config::ValidatorConfig;
use pelham_golden::RELEASE_0_6;
use pelham_types::ValidatorIndex;

use crate::repeated_requests::{extract_payments, summarize_report};

/// Heights seal a segment, so the limit is a height and not a time.
const MAX_HEIGHT: u64 = 16_384;

#[test]
fn archived_reservations_are_answered_by_reference_and_by_location_during_an_outage() {
    let mut golden = extract_payments(RELEASE_0_6);
    let test = &mut golden.test;
    let archive = test.get_path("archive");
    fs::create_dir(&archive).unwrap();
    fs::write(archive.join("local-archive"), "").unwrap();
    for index in ValidatorIndex::iter_first(6) {
        let path = test.cluster.get_validator_config_file(index);
        let config = ValidatorConfig::load(&path).unwrap();
        let archive_url = Some(format!("file://{}", archive.display()));
        let max_hot_bytes = NonZeroU64::new(1);
        ValidatorConfig { archive_url, max_hot_bytes, ..config }.save(&path).unwrap();
    }
    test.start_validators(0..6);
    let message = fs::read_to_string(test.get_path("cluster/requests/uetr-only.xml")).unwrap();
    let [_, location] = ["9000-", "a000-"].map(|prefix| {
        let message = message.replace("8000-", prefix).replace("E2E-", prefix);
        fs::write(test.get_path("new.xml"), message).unwrap();
        test.run_as(0, "submit new.xml --mode two-phase --no-wait --timeout-ms 86400000");
        let report = fs::read_to_string(test.get_path("new.pacs002.xml")).unwrap();
        let summary = summarize_report(&report);
        assert!(summary.starts_with("ACSP"), "{report}");
        summary.rsplit(' ').next().unwrap().to_owned()
    });
    let is_local =
        |index| test.cluster.get_data_directory(index).join("store.history.records").exists();
    while ValidatorIndex::iter_first(6).any(is_local) {
        let transfer = test.run_as(0, "transfer --to 2 --amount 0.01 --currency EUR --json");
        assert!(transfer.expect_json(0)["height"].as_u64().unwrap() < MAX_HEIGHT);
    }
    // A restart empties the caches.
    test.kill_validators(0..6);
    fs::rename(&archive, test.get_path("unmounted")).unwrap();
    fs::write(&archive, "").unwrap();
    test.start_validators(0..6);

    let uetr = "<OrgnlUETR>00000000-0000-4000-9000-000000000002</OrgnlUETR><TxSts>ACCP</TxSts>";
    for elements in [uetr.into(), format!("<TxSts>ACCP</TxSts><ClrSysRef>{location}</ClrSysRef>")] {
        let answer = format!(
            "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10\"><FIToFIPmtStsRpt>\
             <GrpHdr><MsgId>ANSWER-1</MsgId></GrpHdr><TxInfAndSts>{elements}<InstdAgt><FinInstnId>\
             <BICFI>GLDAZZ00</BICFI></FinInstnId></InstdAgt></TxInfAndSts></FIToFIPmtStsRpt></Document>"
        );
        fs::write(test.get_path("answer.xml"), answer).unwrap();
        let result = test.run_as(1, "submit answer.xml");
        assert_eq!(result.exit_code, Some(0), "{elements}: {result:#?}");
    }
}
