//! A receipt with a new nonce replaces a poll of the validators, and no other receipt does.

use std::time::Duration;

use pelham_client::{Client, ClientOptions, ReadOptions, Transfer, TransferResult};
use pelham_types::{AccountId, CurrencyCode, ValidatorIndex};
use tokio::time::Instant;

use crate::support::TestCluster;

const LONG_AGE: Duration = Duration::from_secs(3600);

#[test]
fn only_an_entry_with_its_own_nonce_shows_that_a_configuration_is_recent() {
    let (mut test, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    let _context = runtime.enter();
    let (payer, nonce_time) = (test.cluster.create_client(AccountId(0)).unwrap(), Instant::now());
    let transfer = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1);
    let [own, repeat] = [(); 2].map(|()| {
        match runtime.block_on(payer.transfer(transfer.clone().with_nonce())).unwrap() {
            TransferResult::Certified(entry) => entry,
            result => panic!("{result:?}"),
        }
    });
    let (validator, min_height) = (Some(ValidatorIndex(0)), own.get_header().height);
    runtime.block_on(payer.get_header(None, ReadOptions { validator, min_height })).unwrap();
    test.kill_validators(1..6);

    // It submits nothing, and so makes no poll of its own.
    let credentials = test.cluster.load_credentials(AccountId(0)).unwrap();
    let options = ClientOptions { read_timeout: Duration::from_secs(2), ..Default::default() };
    let reader = Client::new(credentials.network, AccountId(0), credentials.key, options).unwrap();
    let is_recent = |max_age| runtime.block_on(reader.fetch_recent_configuration(max_age)).is_ok();
    reader.record_nonce_time(&repeat, nonce_time);
    assert!(!is_recent(LONG_AGE));
    reader.record_nonce_time(&own, nonce_time);
    assert!(!is_recent(nonce_time.elapsed() / 2));
    crate::support::wait_until("the configuration is read", || is_recent(LONG_AGE).then_some(()));
    assert!(!is_recent(nonce_time.elapsed() / 2) && !is_recent(Duration::ZERO));
}
