//! The directory of indirect participants, as users read and write it.

use std::{collections::BTreeMap, fmt, io};

use pelham_iso20022::{Routing, format_date, parse_date, parse_positive_amount};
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
    /// Lists all entries, or only the one that routes `identifier` at the Unix time `now_ms`.
    pub fn new(configuration: &Configuration, identifier: Option<&str>, now_ms: u64) -> Self {
        let routing = Routing::new(configuration, now_ms);
        let entries = match identifier {
            Some(identifier) => {
                routing.find_participant(identifier).map_or(&[][..], std::slice::from_ref)
            }
            None => configuration.directory.get_entries(),
        };
        let format_limit = |&(code, amount): &(_, i64)| {
            (format!("{code}"), configuration.find_display_currency(code).format_amount(amount))
        };
        let participants =
            entries.iter().filter(|entry| !entry.is_tombstone()).map(|entry| Participant {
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

/// Reads the entries of a CSV file, whose first line is its header. The error names the line.
pub fn read_entries(
    configuration: &Configuration,
    input: impl io::Read,
) -> Result<Vec<DirectoryEntry>, String> {
    let text =
        io::read_to_string(input).map_err(|x| format!("{x}; save the file as \"CSV UTF-8\""))?;
    // No column name has a delimiter.
    let delimiter = text.bytes().find(|byte| b",;\t|".contains(byte)).unwrap_or(b',');
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
    let records = builder.from_reader(text.as_bytes()).into_records();
    let mut records = records.collect::<Result<Vec<_>, _>>().map_err(|error| error.to_string())?;
    records.retain(|record| record.iter().any(|field| !field.is_empty()));
    let Some((header, rows @ [_, ..])) = records.split_first() else {
        return Err("the file has no entry below a header".into());
    };
    let parse_row = |row: &csv::StringRecord| {
        let entry = CsvRow::parse(header, row).and_then(|row| row.into_entry(configuration));
        entry.map_err(|error| format!("line {}: {error}", row.position().map_or(0, |x| x.line())))
    };
    rows.iter().map(parse_row).collect()
}

impl CsvRow {
    /// Ignores the letter case of `header`, and the empty fields that have no name.
    fn parse(header: &csv::StringRecord, row: &csv::StringRecord) -> Result<Self, String> {
        let (field_count, column_count) = (row.len(), header.len());
        if field_count != column_count {
            return Err(format!(
                "the row has {field_count} fields, but the header has {column_count}; put a value that \
                 contains the delimiter in double quotes"
            ));
        }
        let cells = header.iter().map(str::to_lowercase).zip(row);
        let (names, values): (Vec<_>, Vec<_>) =
            cells.filter(|(name, value)| !name.is_empty() || !value.is_empty()).unzip();
        let values = csv::StringRecord::from(values);
        values.deserialize(Some(&names.into())).map_err(|error| error.to_string())
    }

    fn into_entry(self, configuration: &Configuration) -> Result<DirectoryEntry, String> {
        if !self.identifier.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(format!("{:?} is no BIC, clearing id or SYSTEM/ID", self.identifier));
        }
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
        write!(formatter, "entries: {}", self.participants.len())
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::{FaultBounds, development::DevelopmentNetwork};

    use super::*;

    #[test]
    fn every_way_of_saving_gives_the_same_entries_or_names_the_line() {
        let bounds = FaultBounds::from_validator_count(4).unwrap();
        let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
        let configuration = Configuration::from_genesis(&genesis);
        let read_text = |text: &str| read_entries(&configuration, text.as_bytes());
        let plain = "identifier,name,member,payment_limits\nCREDZZ00,Harbor,1,\"EUR 2.00;USD 3\"\n";
        let expected = read_text(plain).unwrap();
        assert_eq!(expected[0].payment_limits.len(), 2);
        for variant in [
            format!("\u{feff}{}", plain.replace('\n', "\r\n")),
            plain.replace(',', ";"),
            plain.replace(',', "\t"),
            plain.replace('\n', ",\n"),
            plain.replace('\n', "\n,,,\n  \n").replace("identifier", "Identifier"),
        ] {
            assert_eq!(read_text(&variant).as_ref(), Ok(&expected), "{variant}");
        }
        for (variant, error) in [
            (plain.replace(',', ";").replace('"', ""), "line 2: the row has 5 fields"),
            (plain.replace("payment_limits", "limits"), "unknown field `limits`"),
            (plain.replace("payment_limits", ""), "unknown field ``"),
            (plain.replace("CREDZZ00", "CRED\u{a0}ZZ00"), "line 2: \"CRED"),
            (String::new(), "no entry"),
        ] {
            assert!(read_text(&variant).unwrap_err().contains(error), "{variant}");
        }
    }
}
