//! The usage of each column. One that is not standard must be declared, because it may name the
//! beneficiary or say that a row is not due.

use std::collections::BTreeMap;

use pelham_types::normalize_reference;

use super::FileError;

pub(super) const REQUIRED_COLUMNS: [&str; 4] = ["id", "creditor", "amount", "currency"];
const OPTIONAL_COLUMNS: [&str; 3] = ["debtor", "payload", "deadline"];

/// The usage of further columns, by name. A file need not have all of them.
#[derive(Clone, Debug, Default)]
pub struct DeclaredColumns(BTreeMap<String, ColumnUsage>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ColumnUsage {
    Standard,
    Payload,
    Ignored,
    /// It has no name and is not declared, so its fields must be blank.
    Padding,
}

pub(super) struct Column {
    /// The result of [`normalize_name`] for `label`.
    pub(super) name: String,
    /// The header's field, or `column N` if that is blank.
    pub(super) label: String,
    pub(super) usage: ColumnUsage,
}

impl DeclaredColumns {
    /// No declaration.
    pub const EMPTY: &Self = &Self(BTreeMap::new());

    /// Adds the names in `ignored` and `payload`, which override earlier calls.
    pub fn declare_columns(
        &mut self,
        ignored: &[String],
        payload: &[String],
    ) -> Result<(), FileError> {
        let mut added = BTreeMap::new();
        for (labels, usage) in [(ignored, ColumnUsage::Ignored), (payload, ColumnUsage::Payload)] {
            for label in labels {
                let name = normalize_name(label);
                if is_standard(&name) {
                    return Err(FileError::DeclaredStandardColumn(name));
                }
                if added.insert(name, usage).is_some_and(|other| other != usage) {
                    return Err(FileError::ConflictingDeclarations(label.clone()));
                }
            }
        }
        self.0.extend(added);
        Ok(())
    }

    /// Returns the column of each of the header's `labels`.
    pub(super) fn resolve_columns(&self, labels: &[String]) -> Result<Vec<Column>, FileError> {
        let (mut columns, mut undeclared) = (Vec::<Column>::new(), Vec::new());
        for (number, label) in (1..).zip(labels) {
            let is_unnamed = label.is_empty();
            let label = if is_unnamed { format!("column {number}") } else { label.clone() };
            let name = normalize_name(&label);
            let usage = match self.0.get(&name) {
                Some(usage) => *usage,
                None if is_standard(&name) => ColumnUsage::Standard,
                None if is_unnamed => ColumnUsage::Padding,
                None if label.contains('\u{fffd}') => return Err(FileError::HeaderEncoding(label)),
                None => {
                    undeclared.push(label);
                    continue;
                }
            };
            let column = Column { name, label, usage };
            if column.is_read() && columns.iter().any(|other| other.name == column.name) {
                return Err(FileError::RepeatedColumn(column.name));
            }
            columns.push(column);
        }
        if undeclared.is_empty() { Ok(columns) } else { Err(FileError::Undeclared(undeclared)) }
    }
}

impl Column {
    /// Returns whether the column's value affects the payment.
    pub(super) fn is_read(&self) -> bool {
        matches!(self.usage, ColumnUsage::Standard | ColumnUsage::Payload)
    }
}

/// Returns `label` trimmed, in lower case and in Unicode NFC. Payloads contain the result.
pub(super) fn normalize_name(label: &str) -> String {
    convert_to_nfc(&label.trim().to_lowercase())
}

pub(super) fn convert_to_nfc(text: &str) -> String {
    normalize_reference(text).unwrap_or_else(|| text.into())
}

fn is_standard(name: &str) -> bool {
    REQUIRED_COLUMNS.contains(&name) || OPTIONAL_COLUMNS.contains(&name)
}
