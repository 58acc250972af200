//! The ISO 20022 element from which a member's transfer ids follow.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The names of the message types whose transactions are credit transfers.
pub const CREDIT_TRANSFER_TYPES: [&str; 2] = ["pacs.008", "pacs.009"];

/// An element of `PmtId` from which a transfer id can follow, in the order of precedence.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[allow(missing_docs, reason = "the names document the variants")]
pub enum IdElement {
    #[serde(rename = "UETR")]
    Uetr,
    #[serde(rename = "TxId")]
    TransactionId,
    EndToEndId,
}

/// A member's registration: its element for each credit transfer type. An element never changes.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct IdElements {
    #[serde(rename = "pacs.008")]
    customer: Option<IdElement>,
    #[serde(rename = "pacs.009")]
    institution: Option<IdElement>,
}

impl IdElement {
    /// All elements, in the order of precedence.
    pub const ALL: [Self; 3] = [Self::Uetr, Self::TransactionId, Self::EndToEndId];

    /// Returns the element's XML name.
    pub fn get_name(self) -> &'static str {
        ["UETR", "TxId", "EndToEndId"][self as usize]
    }
}

impl std::str::FromStr for IdElement {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let element = Self::ALL.into_iter().find(|item| item.get_name().eq_ignore_ascii_case(text));
        element.ok_or("expected UETR, TxId or EndToEndId")
    }
}

impl IdElements {
    /// Builds a registration from the element of each of [`CREDIT_TRANSFER_TYPES`].
    pub fn from_fn(select_element: impl FnMut(&'static str) -> Option<IdElement>) -> Self {
        let [customer, institution] = CREDIT_TRANSFER_TYPES.map(select_element);
        Self { customer, institution }
    }

    /// Iterates over [`CREDIT_TRANSFER_TYPES`] with their elements.
    pub fn iter(self) -> impl Iterator<Item = (&'static str, Option<IdElement>)> {
        CREDIT_TRANSFER_TYPES.into_iter().zip([self.customer, self.institution])
    }

    /// Returns the element of the message type `type_name`, such as `pacs.008`.
    pub fn get_element(self, type_name: &str) -> Option<IdElement> {
        self.iter().find(|item| item.0 == type_name)?.1
    }

    /// Returns whether no type has an element.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns these elements, and for each type without one, that of `other`.
    pub fn merge_missing(self, other: Self) -> Self {
        Self::from_fn(|type_name| self.get_element(type_name).or(other.get_element(type_name)))
    }
}

/// Lists the registered types, as in `pacs.008 by UETR, pacs.009 by TxId`.
impl std::fmt::Display for IdElements {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let texts = self.iter().filter_map(|(type_name, element)| {
            Some(format!("{type_name} by {}", element?.get_name()))
        });
        formatter.write_str(&Vec::from_iter(texts).join(", "))
    }
}
