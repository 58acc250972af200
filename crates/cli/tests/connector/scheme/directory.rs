use super::*;
use crate::{examples::build_message, files::write_files};

const DIRECTORY: &str = include_str!("../../../../../examples/messages/directory.csv");
const PAIN013: &str = include_str!("../../../../../examples/messages/pain013.xml");

#[test]
fn messages_reach_an_indirect_participant_through_its_member() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let build_payment = |index| {
        build_message(index, "UETR").replace("BKABZZ00", "CREDZZ00").replace("BKAAZZ00", "SAVEZZ00")
    };
    assert_eq!(submit_message(&debtor, "", &build_payment(1)), "RJCT AG01");
    write_files(&cluster, &[("directory.csv", DIRECTORY)]);
    cluster.run_as(OPERATOR, "directory change --add directory.csv").expect_exit(0);
    let entry = debtor.get_path("/v1/directory?identifier=CREDZZ00XXX").expect_json(200);
    assert_eq!(entry["participants"][0]["member"], 1);
    assert_eq!(submit_message(&debtor, "", &build_payment(1)), "ACSC");
    assert_eq!(
        submit_message(&debtor, "", &build_payment(2).replace("125.50", "200.01")),
        "RJCT AM02"
    );
    assert_eq!(list_fields(&wait_for_items(&creditor, "", 1), "amount"), ["125.50"]);

    let request = PAIN013.replace("BKAAZZ00", "SAVEZZ00");
    for _ in 0..2 {
        assert_eq!(submit_message(&creditor, "", &request), "ACTC");
    }
    let items = wait_for_items(&debtor, "payloads=true&direction=incoming", 1);
    assert_eq!(list_fields(&items, "outcome"), ["delivered"]);
    assert_eq!(items[0]["message_type"], "pain.013.001.07");
    cluster.run_as(OPERATOR, "directory change --remove CREDZZ00").expect_exit(0);
    assert_eq!(
        cluster.run_as(2, "directory show --json").expect_json(0)["participants"][0]["identifier"],
        "SAVEZZ00"
    );
    wait_for_position(&cluster, 0, ["999874.50", "0.00"]);
}
