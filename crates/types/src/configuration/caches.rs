//! What is derived from a configuration on its first use.

use std::{fmt, sync::OnceLock};

use super::{ConfigurationParts, PartHash, encoding::EncodedSize, name_index::NameIndex};

/// No part of the value of a [`Configuration`](super::Configuration): a clone starts without any.
/// Whoever changes a configuration after a use must replace this by the default.
#[derive(Default)]
pub struct ConfigurationCaches {
    pub(super) name_index: OnceLock<NameIndex>,
    pub(super) encoded_size: OnceLock<EncodedSize>,
    pub(super) parts: OnceLock<(ConfigurationParts, Vec<PartHash>)>,
}

impl Clone for ConfigurationCaches {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for ConfigurationCaches {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for ConfigurationCaches {}

impl fmt::Debug for ConfigurationCaches {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("..")
    }
}
