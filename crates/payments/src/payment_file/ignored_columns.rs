//! Refuses a column that Pelham does not read, if it may say "not now" or "not at all".
//!
//! Its name shows that, or in any language its values: dates, states and flags.

use std::collections::BTreeMap;

use super::{FileError, id_damage::is_date, record::Field};

/// Parts of the names of such columns, in lower case and without separators.
const NAME_PARTS: &str = "date datum fecha valuta time sched when until before after expir cutoff \
    execut ausführ fällig faellig échéance echeance scadenza vencim status statut estado cancel \
    annul anula storn revok revers reject delet approv authori freiga releas block suspen skip \
    exclu ignor draft pending active enabled disabled dryrun settled";
/// Words of such names that are also parts of harmless ones, as in `holder` or `statement`.
const NAME_WORDS: &str = "due day dt at on data hold held onhold state stato état etat void voided \
    paid pay test action flag stop valid start end ttl";
/// Values that describe a state or a flag.
const STATE_VALUES: &str = "cancelled canceled cancel void voided hold held onhold pending draft \
    rejected declined deleted revoked reversed stopped stop blocked suspended skip paid scheduled \
    deferred expired unapproved donotpay canc rjct pdng storniert annulé cancelado true false yes no \
    ja nein oui non";

/// The columns that have no effect, and that the caller has not named.
pub(super) struct ColumnCheck {
    /// Each column's index and name, and whether that name is a condition's.
    columns: Vec<(usize, String, bool)>,
    /// The description of each refused column, by index.
    refusals: BTreeMap<usize, String>,
}

impl ColumnCheck {
    /// `columns` are the indexes and names of the columns that no payment uses.
    pub(super) fn new(columns: &[(usize, String)], ignored_names: &[String]) -> Self {
        let ignored_names =
            Vec::from_iter(ignored_names.iter().map(|name| name.trim().to_lowercase()));
        let columns =
            columns.iter().filter(|(_, name)| !ignored_names.contains(&name.to_lowercase()));
        let columns = columns.map(|(index, name)| (*index, name.clone(), is_condition_name(name)));
        Self { columns: columns.collect(), refusals: BTreeMap::new() }
    }

    pub(super) fn check_fields(&mut self, line: u64, fields: &[Field]) {
        self.columns.retain(|(index, name, has_condition_name)| {
            let value =
                String::from_utf8_lossy(fields.get(*index).map_or(&[], |field| &field.value));
            let value = value.trim();
            let is_refused =
                !value.is_empty() && (*has_condition_name || is_condition_value(value));
            if is_refused {
                self.refusals.insert(*index, format!("{name:?} (\"{value:.40}\" on line {line})"));
            }
            !is_refused
        });
    }

    pub(super) fn into_result(self) -> Result<(), FileError> {
        let refusals = Vec::from_iter(self.refusals.into_values());
        if refusals.is_empty() {
            Ok(())
        } else {
            Err(FileError::UnreadConditions(refusals.join(", ")))
        }
    }
}

fn is_condition_name(name: &str) -> bool {
    let (joined, lower_case) = (join_letters(name), name.to_lowercase());
    let mut words = lower_case.split(|character: char| !character.is_alphabetic());
    // A mandate is a direct debit's reference.
    NAME_PARTS.split_whitespace().any(|part| joined.replace("mandate", "").contains(part))
        || words.any(|word| has_word(NAME_WORDS, word))
}

fn is_condition_value(value: &str) -> bool {
    if !value.contains(|character: char| character.is_ascii_digit()) {
        return has_word(STATE_VALUES, &join_letters(value));
    }
    let date = value.split([' ', 'T']).next().unwrap_or(value);
    let is_iso_date = || date.replace(['/', '.'], "-").parse::<jiff::civil::Date>().is_ok();
    is_date(value) || is_date(date) || (date.starts_with("20") && is_iso_date())
}

fn join_letters(text: &str) -> String {
    text.to_lowercase().replace(|character: char| !character.is_alphabetic(), "")
}

fn has_word(words: &str, word: &str) -> bool {
    words.split_whitespace().any(|listed| listed == word)
}
