//! The Borsh encoding of a [`Configuration`], to whose hash every header commits.
//!
//! Replay must reproduce the digests of old headers, so the fields of release 0.6.0 keep their bytes.
//! Each later field is an [`Extension`], which is absent while the field has its default value.
//!
//! To add a field to [`Configuration`] or [`Account`](super::Account), append a variant, and extend
//! `list_extensions` and `apply_extension`. A field of an account also needs `#[borsh(skip)]`.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::signature::PublicKey;

use super::{Account, Configuration, Cutover, Directory, KeyHistory};
use crate::{
    AccountId, Administrators, EncryptionKeys, FIRST_RULE_VERSION, Height, IdElements, RuleVersion,
};

/// Precedes an encoding with extensions. Any other starts with the length of the network's name.
const EXTENDED_PREFIX: [u8; 4] = u32::MAX.to_le_bytes();

/// A field that release 0.6.0 lacks. The order of the variants is a stored format.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
enum Extension {
    IdElements(Vec<(AccountId, IdElements)>),
    RuleVersion(RuleVersion),
    Administrators(Vec<(AccountId, Administrators)>),
    OpenPaymentLimits(Vec<(AccountId, u32)>),
    Cutovers(Vec<Cutover>),
    Directory(Directory),
    EncryptionKeys(EncryptionKeys),
    TimeResetHeight(Height),
    FirstDayHeight(Height),
}

/// The length of an encoding, and whether it starts with [`EXTENDED_PREFIX`].
#[derive(Clone, Copy)]
pub(super) struct EncodedSize {
    pub size_bytes: usize,
    is_extended: bool,
}

impl Configuration {
    pub(super) fn count_encoded_bytes(&self) -> usize {
        borsh::object_length(self).expect("every configuration has an encoding")
    }

    /// Returns the size after a new key in `keys`. Only the first call takes time for each account.
    pub(super) fn compute_size_with_key(
        &self,
        keys: &KeyHistory,
        has_encryption_key: bool,
    ) -> EncodedSize {
        const TAG_BYTES: usize = 1;
        const LENGTH_BYTES: usize = size_of::<u32>();
        let EncodedSize { mut size_bytes, is_extended } =
            *self.caches.encoded_size.get_or_init(|| EncodedSize {
                size_bytes: self.count_encoded_bytes(),
                is_extended: !self.list_extensions().is_empty(),
            });
        size_bytes += size_of::<PublicKey>() + size_of::<Height>() + TAG_BYTES;
        if keys.0.last().is_some_and(|record| record.revoked_height.is_none()) {
            size_bytes += size_of::<Height>();
        }
        if has_encryption_key {
            size_bytes += 2 * size_of::<PublicKey>();
            if self.encryption_keys.is_empty() {
                size_bytes += TAG_BYTES + LENGTH_BYTES;
            }
            if !is_extended {
                size_bytes += EXTENDED_PREFIX.len() + LENGTH_BYTES;
            }
        }
        EncodedSize { size_bytes, is_extended: is_extended || has_encryption_key }
    }

    /// Returns the fields that differ from their defaults, in the order of the variants.
    fn list_extensions(&self) -> Vec<Extension> {
        let extensions = [
            self.list_values(|account| Some(account.id_elements).filter(|x| !x.is_empty()))
                .map(Extension::IdElements),
            (self.rule_version != FIRST_RULE_VERSION)
                .then_some(Extension::RuleVersion(self.rule_version)),
            self.list_values(|account| account.administrators.clone())
                .map(Extension::Administrators),
            self.list_values(|account| account.open_payment_limit)
                .map(Extension::OpenPaymentLimits),
            (!self.cutovers.is_empty()).then(|| Extension::Cutovers(self.cutovers.clone())),
            (!self.directory.is_empty()).then(|| Extension::Directory(self.directory.clone())),
            (!self.encryption_keys.is_empty())
                .then(|| Extension::EncryptionKeys(self.encryption_keys.clone())),
            self.time_reset_height.map(Extension::TimeResetHeight),
            self.first_day_height.map(Extension::FirstDayHeight),
        ];
        extensions.into_iter().flatten().collect()
    }

    /// Returns the accounts for which `get_value` has a value, or `None` if there are none.
    fn list_values<T>(&self, get_value: fn(&Account) -> Option<T>) -> Option<Vec<(AccountId, T)>> {
        let values =
            self.iter_accounts().filter_map(|(id, account)| Some((id, get_value(account)?)));
        Some(Vec::from_iter(values)).filter(|values| !values.is_empty())
    }

    /// Returns `None` if `values` name an unknown account.
    fn set_values<T>(
        &mut self,
        values: &[(AccountId, T)],
        set_value: fn(&mut Account, &T),
    ) -> Option<()> {
        for (member, value) in values {
            set_value(self.members.get_mut(usize::from(*member))?, value);
        }
        Some(())
    }

    /// Returns `None` if `extension` names an unknown account.
    fn apply_extension(&mut self, extension: &Extension) -> Option<()> {
        match extension {
            Extension::EncryptionKeys(keys) => self.encryption_keys = keys.clone(),
            Extension::RuleVersion(rule_version) => self.rule_version = *rule_version,
            Extension::IdElements(values) => {
                self.set_values(values, |account, value| account.id_elements = *value)?;
            }
            Extension::Administrators(values) => {
                self.set_values(values, |account, value| {
                    account.administrators = Some(value.clone())
                })?;
            }
            Extension::OpenPaymentLimits(values) => {
                self.set_values(values, |account, value| {
                    account.open_payment_limit = Some(*value)
                })?;
            }
            Extension::TimeResetHeight(height) => self.time_reset_height = Some(*height),
            Extension::FirstDayHeight(height) => self.first_day_height = Some(*height),
            Extension::Cutovers(cutovers) => self.cutovers.clone_from(cutovers),
            Extension::Directory(directory) => self.directory = directory.clone(),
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
            encryption_keys: EncryptionKeys::new(),
            cutovers: Vec::new(),
            directory: Directory::default(),
            time_reset_height: None,
            first_day_height: None,
            caches: Default::default(),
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
            encryption_keys: _,
            cutovers: _,
            directory: _,
            time_reset_height: _,
            first_day_height: _,
            caches: _,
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
