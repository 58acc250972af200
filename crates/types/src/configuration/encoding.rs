//! The Borsh encoding of a [`Configuration`], to whose hash every header commits.
//!
//! Replay must reproduce the digests of old headers, so the fields of release 0.6.0 keep their bytes.
//! Each later field is an [`Extension`], which is absent while the field has its default value.
//!
//! To add a field to [`Configuration`] or [`Account`](super::Account), append a variant, and extend
//! `list_extensions` and `apply_extension`. A field of an account also needs `#[borsh(skip)]`.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::Configuration;
use crate::{AccountId, FIRST_RULE_VERSION, IdElements, RuleVersion};

/// Precedes an encoding with extensions. Any other starts with the length of the network's name.
const EXTENDED_PREFIX: [u8; 4] = u32::MAX.to_le_bytes();

/// A field that release 0.6.0 lacks. The order of the variants is a stored format.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
enum Extension {
    IdElements(Vec<(AccountId, IdElements)>),
    RuleVersion(RuleVersion),
}

impl Configuration {
    /// Returns the fields that differ from their defaults, in the order of the variants.
    fn list_extensions(&self) -> Vec<Extension> {
        let id_elements = self.iter_accounts().map(|(id, account)| (id, account.id_elements));
        let id_elements = Vec::from_iter(id_elements.filter(|item| !item.1.is_empty()));
        let extensions = [
            (!id_elements.is_empty()).then_some(Extension::IdElements(id_elements)),
            (self.rule_version != FIRST_RULE_VERSION)
                .then_some(Extension::RuleVersion(self.rule_version)),
        ];
        extensions.into_iter().flatten().collect()
    }

    /// Returns `None` if `extension` names an unknown account.
    fn apply_extension(&mut self, extension: &Extension) -> Option<()> {
        match extension {
            Extension::RuleVersion(rule_version) => self.rule_version = *rule_version,
            Extension::IdElements(items) => {
                for &(member, id_elements) in items {
                    self.members.get_mut(usize::from(member))?.id_elements = id_elements;
                }
            }
        }
        Some(())
    }

    fn read_base_fields(reader: &mut impl Read) -> io::Result<Self> {
        Ok(Self {
            network_name: BorshDeserialize::deserialize_reader(reader)?,
            height: BorshDeserialize::deserialize_reader(reader)?,
            currencies: BorshDeserialize::deserialize_reader(reader)?,
            members: BorshDeserialize::deserialize_reader(reader)?,
            operator_keys: BorshDeserialize::deserialize_reader(reader)?,
            operator_threshold: BorshDeserialize::deserialize_reader(reader)?,
            supervisor: BorshDeserialize::deserialize_reader(reader)?,
            timing: BorshDeserialize::deserialize_reader(reader)?,
            committee: BorshDeserialize::deserialize_reader(reader)?,
            rule_version: FIRST_RULE_VERSION,
        })
    }
}

impl BorshSerialize for Configuration {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let extensions = self.list_extensions();
        if !extensions.is_empty() {
            (EXTENDED_PREFIX, extensions).serialize(writer)?;
        }
        // The pattern names every field, so that a new one cannot be omitted by mistake.
        let Self {
            network_name,
            height,
            currencies,
            members,
            operator_keys,
            operator_threshold,
            supervisor,
            timing,
            committee,
            rule_version: _,
        } = self;
        (network_name, height, currencies, members, operator_keys).serialize(writer)?;
        (operator_threshold, supervisor, timing, committee).serialize(writer)
    }
}

impl BorshDeserialize for Configuration {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 4]>::deserialize_reader(reader)?;
        if prefix != EXTENDED_PREFIX {
            return Self::read_base_fields(&mut prefix.chain(reader));
        }
        let extensions = Vec::<Extension>::deserialize_reader(reader)?;
        let mut configuration = Self::read_base_fields(reader)?;
        let is_canonical = !extensions.is_empty()
            && extensions.iter().all(|item| configuration.apply_extension(item).is_some())
            && configuration.list_extensions() == extensions;
        let message = "the configuration's extensions are not canonical";
        is_canonical
            .then_some(configuration)
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message))
    }
}
