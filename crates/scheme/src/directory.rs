//! The directory of indirect participants, as users read and write it.

use std::{collections::BTreeMap, fmt, io};

use pelham_iso20022::{format_date, parse_date, parse_positive_amount};
use pelham_types::{
    Configuration, DirectoryEntry,
    input::{Notation, parse_member},
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Banks that are no members.
#[derive(Serialize, ToSchema)]
#[schema(as = Directory)]
pub struct DirectoryView {
    participants: Vec<Participant>,
}

#[derive(Serialize, ToSchema)]
struct Participant {
    /// A BIC, a clearing id, or `SYSTEM/ID`.
    identifier: String,
    name: String,
    /// The index of the member that settles for it.
    member: u16,
    /// The first and the last business date of the entry.
    #[schema(format = Date)]
    first_date: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = Date)]
    last_date: Option<String>,
    /// Its largest payment, by currency code.
    payment_limits: BTreeMap<String, String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CsvRow {
    identifier: String,
    name: String,
    member: String,
    first_date: Option<String>,
    last_date: Option<String>,
    /// Such as `EUR 1000.00;USD 500`.
    payment_limits: Option<String>,
}

impl DirectoryView {
    /// Lists all entries, or only the one that has `identifier` at the Unix time `now_ms`.
    pub fn new(configuration: &Configuration, identifier: Option<&str>, now_ms: u64) -> Self {
        let (directory, date) = (&configuration.directory, configuration.get_business_date(now_ms));
        let entries = match identifier {
            Some(identifier) => {
                directory.find_entry(identifier, date).map_or(&[][..], std::slice::from_ref)
            }
            None => directory.get_entries(),
        };
        let format_limit = |&(code, amount): &(_, i64)| {
            (format!("{code}"), configuration.find_display_currency(code).format_amount(amount))
        };
        let participants = entries.iter().map(|entry| Participant {
            identifier: entry.identifier.clone(),
            name: entry.name.clone(),
            member: entry.member.0,
            first_date: format_date(entry.first_date),
            last_date: entry.last_date.map(format_date),
            payment_limits: entry.payment_limits.iter().map(format_limit).collect(),
        });
        Self { participants: participants.collect() }
    }
}

/// Reads the entries of a CSV file with a header. The error names the line.
pub fn read_entries(
    configuration: &Configuration,
    input: impl io::Read,
) -> Result<Vec<DirectoryEntry>, String> {
    let rows = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(input).into_deserialize();
    let parse_row = |(number, row): (u64, csv::Result<CsvRow>)| {
        let entry = row.map_err(|error| error.to_string())?.into_entry(configuration);
        entry.map_err(|error| format!("row {number}: {error}"))
    };
    (1..).zip(rows).map(parse_row).collect()
}

impl CsvRow {
    fn into_entry(self, configuration: &Configuration) -> Result<DirectoryEntry, String> {
        let parse_optional_date = |text: Option<String>| {
            let parse = |text: String| {
                parse_date(&text).ok_or(format!("{text:?} is no date such as 2027-01-04"))
            };
            text.map(parse).transpose()
        };
        let parse_limit = |text: &str| {
            let (code, amount) = (text.trim().split_once(' '))
                .ok_or_else(|| format!("{text:?} is no limit such as `EUR 1000.00`"))?;
            let limit = parse_positive_amount(configuration, code, amount, Notation::Plain);
            limit.map(|(currency, amount)| (currency.code, amount)).map_err(|x| x.detail)
        };
        let limits = self.payment_limits.iter().flat_map(|text| text.split(';')).map(parse_limit);
        Ok(DirectoryEntry {
            payment_limits: limits.collect::<Result<_, _>>()?,
            member: parse_member(configuration, &self.member).map_err(|error| error.to_string())?,
            first_date: parse_optional_date(self.first_date)?.unwrap_or(0),
            last_date: parse_optional_date(self.last_date)?,
            identifier: self.identifier,
            name: self.name,
        })
    }
}

impl fmt::Display for DirectoryView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for participant in &self.participants {
            let Participant { identifier, name, member, first_date, last_date, .. } = participant;
            write!(
                formatter,
                "{identifier:?} ({name:?}) through member {member} from {first_date}"
            )?;
            last_date.iter().try_for_each(|date| write!(formatter, " to {date}"))?;
            let mut limits = participant.payment_limits.iter();
            limits.try_for_each(|(code, limit)| {
                write!(formatter, ", at most {limit} {code} a payment")
            })?;
            writeln!(formatter)?;
        }
        write!(formatter, "{} entries", self.participants.len())
    }
}
