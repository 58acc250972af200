//! `pelham cutover` and `pelham directory`: the business days, and the indirect participants.

use std::{fs::File, path::PathBuf};

use anyhow::Context;
use pelham_iso20022::parse_date;
use pelham_scheme::directory::{DirectoryView, read_entries};
use pelham_types::{
    Configuration, Cutover, DirectoryEntry, Operation, RULE_VERSION_5, input::parse_deadline,
};

use crate::{exit::Exit, proposal::OperatorArguments, session::ClientArguments};

const DAY_MS: i64 = 86_400_000;

#[derive(clap::Subcommand)]
pub enum CutoverAction {
    /// End one business day at a given time, and each later one 24 hours after the one before.
    Set {
        /// The end of the day whose date it has, such as 2027-01-04T18:00:00+01:00. Midnight ends the
        /// day before.
        #[arg(long, value_name = "TIME", value_parser = parse_cutover)]
        end: Cutover,
        #[command(flatten)]
        operator: OperatorArguments,
    },
}

#[derive(clap::Subcommand)]
pub enum DirectoryAction {
    /// List the entries, or show the one that has a BIC or clearing id today.
    Show {
        identifier: Option<String>,
        #[command(flatten)]
        client: ClientArguments,
    },
    /// As the operator: remove entries, and then add others, in one step.
    #[command(group(clap::ArgGroup::new("changes").required(true).multiple(true)))]
    Change {
        /// A CSV file with identifier,name,member, and optionally first_date,last_date,payment_limits.
        #[arg(long, value_name = "FILE", group = "changes")]
        add: Option<PathBuf>,
        /// Remove all entries of this identifier. Repeat it for each one.
        #[arg(long, value_name = "IDENTIFIER", group = "changes")]
        remove: Vec<String>,
        #[command(flatten)]
        operator: OperatorArguments,
    },
}

pub async fn set_cutover(
    CutoverAction::Set { end, operator }: CutoverAction,
) -> anyhow::Result<Exit> {
    let session = operator.client.open_operator_session().await?;
    check_first_cutover(session.get_configuration())?;
    operator.run_operation(&session, Operation::SetCutover(end)).await
}

/// Rule version 4 records no height at which the first business day starts.
fn check_first_cutover(configuration: &Configuration) -> anyhow::Result<()> {
    anyhow::ensure!(
        configuration.rule_version >= RULE_VERSION_5 || !configuration.cutovers.is_empty(),
        "under rule version 4, the first cut-over would give all earlier payments a business date, and change \
         their documents; run `pelham rules activate --rule-version 5` first"
    );
    Ok(())
}

pub async fn run_directory_action(action: DirectoryAction) -> anyhow::Result<Exit> {
    match action {
        DirectoryAction::Show { identifier, client } => {
            let session = client.open_session().await?;
            let now_ms = session.read_routing().await?.time_ms;
            let view =
                DirectoryView::new(session.get_configuration(), identifier.as_deref(), now_ms);
            session.output.print_value(&view).map(|()| Exit::Success)
        }
        DirectoryAction::Change { add, remove: removed, operator } => {
            let session = operator.client.open_operator_session().await?;
            let read_file = |path: PathBuf| {
                let entries = File::open(&path).map_err(|error| error.to_string());
                let entries =
                    entries.and_then(|file| read_entries(session.get_configuration(), file));
                entries
                    .map_err(anyhow::Error::msg)
                    .with_context(|| format!("cannot use {}", path.display()))
            };
            let added = add.map(read_file).transpose()?.unwrap_or_default();
            let configuration = session.get_configuration();
            if configuration.rule_version < RULE_VERSION_5 && !removed.is_empty() {
                let date = configuration.get_business_date(session.read_routing().await?.time_ms);
                check_removal(configuration, &added, &removed, date)?;
            }
            operator.run_operation(&session, Operation::ChangeDirectory { added, removed }).await
        }
    }
}

/// Rule version 4 leaves no tombstone, by which banks recognize the payments that a removed entry has routed.
fn check_removal(
    configuration: &Configuration,
    added: &[DirectoryEntry],
    removed: &[String],
    business_date: u32,
) -> anyhow::Result<()> {
    match configuration.find_erased_entry(added, removed, business_date) {
        None => Ok(()),
        Some(DirectoryEntry { identifier, member, .. }) => anyhow::bail!(
            "under rule version 4, banks could give wrong answers about the payments that member {member} has \
             settled for {identifier}; add that entry again with a last_date of yesterday or later, or run \
             `pelham rules activate --rule-version 5` first"
        ),
    }
}

fn parse_cutover(text: &str) -> anyhow::Result<Cutover> {
    let invalid = "expected a time with a UTC offset, such as 2027-01-04T18:00:00+01:00";
    let end_ms = parse_deadline(text).ok().context(invalid)?.cast_signed();
    let local_date = text.get(.."2027-01-04".len()).and_then(parse_date).context(invalid)?;
    let is_midnight = text.parse::<jiff::civil::DateTime>().map_or_else(
        |_| end_ms % DAY_MS == 0,
        |local_time| local_time.time() == jiff::civil::Time::midnight(),
    );
    let first_date = local_date.saturating_sub(is_midnight.into());
    let offset_ms = end_ms - (i64::from(first_date) + 1) * DAY_MS;
    Ok(Cutover { first_date, offset_ms: offset_ms.try_into()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_configuration() -> Configuration {
        let bounds = pelham_types::FaultBounds::from_validator_count(4).unwrap();
        let network =
            pelham_types::development::DevelopmentNetwork::generate(bounds, &mut rand::rng());
        Configuration::from_genesis(&network.genesis)
    }

    fn build_entry((member, first_date, last_date): (u16, u32, Option<u32>)) -> DirectoryEntry {
        DirectoryEntry {
            identifier: "SAVEZZ00".into(),
            name: String::new(),
            member: pelham_types::AccountId(member),
            first_date,
            last_date,
            payment_limits: Vec::new(),
        }
    }

    #[test]
    fn a_removal_without_a_trace_needs_rule_version_5() {
        const TODAY: u32 = 100;
        let undated = (1, 0, None);
        for (former, added, is_allowed) in [
            (undated, vec![], false),
            (undated, vec![(2, 0, None)], false),
            (undated, vec![(1, 0, Some(TODAY - 2))], false),
            (undated, vec![(1, TODAY + 1, None)], false),
            (undated, vec![undated], true),
            (undated, vec![(1, 0, Some(TODAY - 1)), (2, TODAY, None)], true),
            ((1, 0, Some(9)), vec![(1, 0, Some(9))], true),
            ((1, TODAY, None), vec![(1, TODAY, None)], true),
            ((1, TODAY + 1, None), vec![], true),
        ] {
            let mut configuration = build_configuration();
            let entries = serde_json::to_value([build_entry(former)]).unwrap();
            configuration.directory = serde_json::from_value(entries).unwrap();
            let added = Vec::from_iter(added.into_iter().map(build_entry));
            for (rule_version, is_allowed) in [(RULE_VERSION_5, true), (4, is_allowed)] {
                configuration.rule_version = rule_version;
                let result = check_removal(&configuration, &added, &["savezz00".into()], TODAY);
                assert_eq!(result.is_ok(), is_allowed, "{former:?} {added:?}");
            }
        }
    }

    /// The ledger refuses an entry for a removed member, so the removal cannot leave a trace.
    #[test]
    fn an_entry_of_a_removed_member_can_be_removed_under_rule_version_4() {
        let mut configuration = Configuration { rule_version: 4, ..build_configuration() };
        let entries = serde_json::to_value([build_entry((1, 0, None))]).unwrap();
        configuration.directory = serde_json::from_value(entries).unwrap();
        configuration.members[1].status = pelham_types::AccountStatus::Removed;
        check_removal(&configuration, &[], &["SAVEZZ00".into()], 100).unwrap();
    }

    #[test]
    fn a_first_cutover_needs_rule_version_5() {
        let mut configuration = build_configuration();
        for (rule_version, is_allowed) in [(RULE_VERSION_5, true), (4, false)] {
            configuration.rule_version = rule_version;
            assert_eq!(check_first_cutover(&configuration).is_ok(), is_allowed);
        }
        configuration.cutovers = vec![parse_cutover("2027-01-04T18:00:00Z").unwrap()];
        check_first_cutover(&configuration).unwrap();
    }

    #[test]
    fn a_cutover_ends_the_day_of_its_local_date() {
        const HOUR_MS: i32 = 3_600_000;
        for (text, date, offset_ms) in [
            ("2027-01-04T18:00:00+01:00", "2027-01-04", -7 * HOUR_MS),
            ("2027-01-04T19:01:00-05:00", "2027-01-04", 60_000),
            ("2027-01-05T00:00:00Z", "2027-01-04", 0),
            ("2027-01-05T00:00:00+09:00", "2027-01-04", -9 * HOUR_MS),
        ] {
            let first_date = parse_date(date).unwrap();
            assert_eq!(parse_cutover(text).unwrap(), Cutover { first_date, offset_ms }, "{text}");
        }
        assert!(parse_cutover("2027-01-04T18:00:00").is_err());
    }
}
