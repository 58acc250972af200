//! Six members in separate directories, driven through the command line.

mod completion;
mod exclusion;
mod faults;
mod policy;

use std::path::PathBuf;
use std::sync::Arc;

use clap::Parser;
use pelham_config::{load_network, load_secret};
use pelham_crypto::Digest;
use pelham_types::{Cryptography, Network, ValidatorCryptography, ValidatorIndex};
use tempfile::TempDir;

use crate::{Arguments, CeremonyError, Report, run};

const MEMBER_COUNT: u16 = 6;

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    arguments: Arguments,
}

struct Fixture {
    root: TempDir,
    plan_hash: Digest,
    member_count: u16,
}

fn assert_error(result: Result<Report, CeremonyError>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}

impl Fixture {
    /// Generates all keys and the plan.
    fn new() -> Self {
        Self::with_member_count(MEMBER_COUNT)
    }

    fn with_member_count(member_count: u16) -> Self {
        let mut fixture =
            Self { root: TempDir::new().unwrap(), plan_hash: Digest::ZERO, member_count };
        fixture.run_command("operator-keygen --directory ROOT/operator").unwrap();
        for index in 0..member_count {
            fixture.generate_keys(index, "").unwrap();
        }
        fixture.replace_plan();
        fixture
    }

    /// Splits `command` at spaces, and substitutes the root directory for `ROOT`.
    fn run_command(&self, command: &str) -> Result<Report, CeremonyError> {
        let root = self.root.path().to_str().unwrap();
        let words = ["ceremony"].into_iter().chain(command.split_whitespace());
        let command_line =
            CommandLine::try_parse_from(words.map(|word| word.replace("ROOT", root)));
        run(command_line.unwrap().arguments, |_| ())
    }

    fn generate_keys(&self, index: u16, options: &str) -> Result<Report, CeremonyError> {
        self.run_command(&format!(
            "keygen --directory ROOT/{index} --name Bank{index} {options} \
             --mesh-address 127.0.0.1:740{index} --service-address 127.0.0.1:750{index}"
        ))
    }

    fn create_plan(&self, options: &str) -> Result<Report, CeremonyError> {
        let cards: String =
            (0..self.member_count).map(|index| format!(" ROOT/{index}/member.json")).collect();
        self.run_command(&format!(
            "plan --exchange ROOT/exchange --name Test --currency EUR:2 --round-trip-ms 5 \
             --operator ROOT/operator/operator.json --operator-threshold 1 {cards} {options}"
        ))
    }

    fn replace_plan(&mut self) {
        if self.get_path("exchange").exists() {
            std::fs::remove_dir_all(self.get_path("exchange")).unwrap();
        }
        let Ok(Report::PlanCreated { plan_hash, .. }) = self.create_plan("") else {
            panic!("no plan")
        };
        self.plan_hash = plan_hash;
    }

    fn get_path(&self, name: impl ToString) -> PathBuf {
        self.root.path().join(name.to_string())
    }

    /// Runs a command that takes the exchange and the plan hash.
    fn run_with_plan(&self, command: &str) -> Result<Report, CeremonyError> {
        self.run_command(&format!(
            "{command} --exchange ROOT/exchange --plan-hash {}",
            self.plan_hash
        ))
    }

    fn run_member(&self, index: u16) -> Result<Report, CeremonyError> {
        self.run_with_plan(&format!("run --directory ROOT/{index}"))
    }

    /// Runs `members` in turn with `--without`, and checks that their keys certify.
    fn complete_without(&self, members: &[u16], without: &str) -> Arc<Network> {
        let run_member = |index| {
            self.run_with_plan(&format!("run --directory ROOT/{index} --without {without}"))
                .unwrap()
        };
        for index in members.iter().cycle().take(7 * members.len()) {
            run_member(index);
        }
        let network = load_network(&self.get_path(format!("{}/genesis.json", members[0]))).unwrap();
        let sign_share = |index| {
            assert!(
                matches!(run_member(index), Report::Confirmed { network_id, .. } if network_id == network.id)
            );
            let keys = load_secret(&self.get_path(format!("{index}/validator.key"))).unwrap();
            let validator = ValidatorCryptography::new(network.clone(), keys).unwrap().unwrap();
            (ValidatorIndex(*index), validator.sign_share(&Digest::ZERO))
        };
        let shares: Vec<_> = members.iter().map(sign_share).collect();
        assert!(network.committee.combine_shares(&Digest::ZERO, &shares).is_some());
        network
    }

    /// Runs the members in turn until all have finished, and returns their common network id.
    fn complete_ceremony(&self) -> Digest {
        for index in (0..MEMBER_COUNT).cycle().take(4 * usize::from(MEMBER_COUNT)) {
            self.run_member(index).unwrap();
        }
        let get_network_id = |index| match self.run_member(index).unwrap() {
            Report::Confirmed { network_id, .. } => network_id,
            report => panic!("member {index} reports {report:?}"),
        };
        let network_id = get_network_id(0);
        assert!((1..MEMBER_COUNT).all(|index| get_network_id(index) == network_id));
        network_id
    }
}
