//! Members as users and their systems name them: by BIC, clearing id or index.

use super::is_digits;
use crate::{AccountId, Configuration};

/// Marks a number as an index, for a member whose bare index is ambiguous.
const INDEX_PREFIX: &str = "index:";

/// A text that does not name exactly one member.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum MemberError {
    #[error(
        "{text:?} is not a member; write a BIC, a clearing id or an index below {member_count}"
    )]
    Unknown { text: String, member_count: usize },
    #[error(
        "{text:?} may be the clearing id {clearing_id} without its leading zeros; write a BIC, the \
         full clearing id, or index:N for the member with index N"
    )]
    Ambiguous { text: String, clearing_id: String },
    #[error(
        "{text:?} is the clearing id of member {owner}, and also names member {other}; write a BIC, \
         index:{owner} or index:{other}"
    )]
    SharedName { text: String, owner: AccountId, other: AccountId },
}

/// Returns the member with the BIC, clearing id or index `text`, ignoring letter case.
///
/// Spreadsheets and JSON numbers turn the clearing id `000000010` into `10`, so a number that may
/// be another member's shortened clearing id is an error. So is a clearing id that is also the index
/// or a BIC of another member, which may have joined later.
pub fn parse_member(configuration: &Configuration, text: &str) -> Result<AccountId, MemberError> {
    let member_count = configuration.members.len();
    let name = text.trim();
    let index_text = name.strip_prefix(INDEX_PREFIX).unwrap_or(name);
    let by_clearing_id = find_member_by_clearing_id(configuration, name);
    let by_other_name = find_member_by_bic(configuration, name).or_else(|| {
        let index = AccountId(index_text.parse().ok()?);
        (usize::from(index) < member_count && index.to_string() == index_text).then_some(index)
    });
    if let Some((owner, other)) = by_clearing_id.zip(by_other_name).filter(|(x, y)| x != y) {
        return Err(MemberError::SharedName { text: text.into(), owner, other });
    }
    let found = by_clearing_id.or(by_other_name);
    let mut padded_ids = configuration.get_name_index().iter_padded_ids(name);
    let shortened = padded_ids.find(|(member, _)| found != Some(*member)).map(|(_, id)| id);
    match shortened.filter(|_| is_digits(name)) {
        Some(id) => Err(MemberError::Ambiguous { text: text.into(), clearing_id: id.clone() }),
        None => found.ok_or_else(|| MemberError::Unknown { text: text.into(), member_count }),
    }
}

/// Returns the member with `bic`. A branch's BIC names its institution, unless that branch is
/// itself a member.
pub fn find_member_by_bic(configuration: &Configuration, bic: &str) -> Option<AccountId> {
    configuration.get_name_index().find_bic(bic)
}

/// Returns the member whose clearing id is exactly `clearing_id`, ignoring letter case.
pub fn find_member_by_clearing_id(
    configuration: &Configuration,
    clearing_id: &str,
) -> Option<AccountId> {
    configuration.get_name_index().find_clearing_id(clearing_id)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FaultBounds, development::DevelopmentNetwork};

    #[test]
    fn a_name_resolves_to_one_member_or_is_refused() {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let mut configuration = Configuration::from_genesis(
            &DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis,
        );
        configuration.members[2].bic = Some("BKABZZ00LON".into());
        configuration.members[2].clearing_id = Some("000000002".into());
        configuration.members[3].clearing_id = Some("12345678".into());
        configuration.members[4].clearing_id = Some("000000000".into());
        configuration.members[5].clearing_id = Some("000000004".into());
        for (text, expected) in [
            ("1", 1),
            ("2", 2),
            ("index:4", 4),
            ("000000004", 5),
            ("bkabzz00", 1),
            ("BKABZZ00XXX", 1),
            ("BKABZZ00FRA", 1),
            ("BKABZZ00LON", 2),
        ] {
            assert_eq!(parse_member(&configuration, text), Ok(AccountId(expected)), "{text}");
        }
        for text in ["4", "0", "004"] {
            let result = parse_member(&configuration, text);
            assert!(matches!(result, Err(MemberError::Ambiguous { .. })), "{text}");
        }
        for text in ["", "6", "01", "+1", "1.0", "12345678901", "BKABZZ00 -1", "index:6"] {
            let result = parse_member(&configuration, text);
            assert!(matches!(result, Err(MemberError::Unknown { .. })), "{text}");
        }
    }

    #[test]
    fn a_clearing_id_that_is_another_members_index_is_refused() {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let mut configuration = Configuration::from_genesis(
            &DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis,
        );
        configuration.members[1].clearing_id = Some("1".into());
        configuration.members[2].former_clearing_ids = vec!["4".into()];
        configuration.members[3].clearing_id = Some("5".into());
        for text in ["4", "5", " 5"] {
            let result = parse_member(&configuration, text);
            assert!(matches!(result, Err(MemberError::SharedName { .. })), "{text}: {result:?}");
        }
        for (text, expected) in [("1", 1), ("index:5", 5), ("index:3", 3)] {
            assert_eq!(parse_member(&configuration, text), Ok(AccountId(expected)), "{text}");
        }
    }
}
