//! The part of RFC 7512 that selects one private key.

use std::{
    collections::BTreeMap, ffi::OsString, os::unix::ffi::OsStringExt, path::PathBuf, str::FromStr,
};

use cryptoki::slot::{Slot, TokenInfo};
use percent_encoding::percent_decode_str;

use crate::TokenError;

const PATH_NAMES: &[&str] =
    &["token", "manufacturer", "model", "serial", "slot-id", "object", "id", "type"];
const QUERY_NAMES: &[&str] = &["module-path", "pin-source", "pin-value"];

/// A `pkcs11:` URI with a `module-path`. It may contain a PIN.
#[derive(Clone)]
pub struct TokenUri {
    /// The values are still percent-encoded.
    attributes: BTreeMap<&'static str, String>,
}

impl FromStr for TokenUri {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        let build_error = |reason: &str| Err(TokenError(format!("invalid URI: {reason}")));
        let Some(text) = text.strip_prefix("pkcs11:") else {
            return build_error("expected pkcs11:token=LABEL?module-path=LIBRARY&pin-source=FILE");
        };
        let (path, query) = text.split_once('?').unwrap_or((text, ""));
        let mut attributes = BTreeMap::new();
        for (part, separator, names) in [(path, ';', PATH_NAMES), (query, '&', QUERY_NAMES)] {
            for item in part.split(separator).filter(|item| !item.is_empty()) {
                let attribute = item.split_once('=').and_then(|(name, value)| {
                    Some((*names.iter().find(|known| **known == name)?, value))
                });
                // An ignored attribute could select another key than the intended one.
                let Some((name, value)) = attribute else {
                    let [path_names, query_names] = [PATH_NAMES.join(";"), QUERY_NAMES.join("&")];
                    return build_error(&format!("the attributes are {path_names}?{query_names}"));
                };
                if attributes.insert(name, value.to_owned()).is_some() {
                    return build_error(&format!("{name} is repeated"));
                }
            }
        }
        let uri = Self { attributes };
        if uri.get_value("type").is_some_and(|value| value != b"private") {
            build_error("type must be private")
        } else if !uri.get_module_path().is_absolute() {
            build_error("module-path must be the absolute path of the token's library")
        } else if uri.get_pin_path().is_some_and(|path| !path.is_absolute()) {
            build_error("pin-source must be an absolute path")
        } else if uri.get_pin_path().is_some() && uri.get_value("pin-value").is_some() {
            build_error("pin-source and pin-value exclude each other")
        } else {
            Ok(uri)
        }
    }
}

impl TokenUri {
    pub(crate) fn get_value(&self, name: &str) -> Option<Vec<u8>> {
        Some(percent_decode_str(self.attributes.get(name)?).collect())
    }

    pub(crate) fn get_module_path(&self) -> PathBuf {
        OsString::from_vec(self.get_value("module-path").unwrap_or_default()).into()
    }

    pub(crate) fn get_pin_path(&self) -> Option<PathBuf> {
        let value = self.get_value("pin-source")?;
        let path = value.strip_prefix(b"file:").unwrap_or(&value);
        Some(OsString::from_vec(path.into()).into())
    }

    pub(crate) fn matches_token(&self, slot: Slot, token: &TokenInfo) -> bool {
        let attributes = [
            ("token", token.label()),
            ("manufacturer", token.manufacturer_id()),
            ("model", token.model()),
            ("serial", token.serial_number()),
            ("slot-id", &slot.id().to_string()),
        ];
        attributes.iter().all(|(name, actual)| {
            self.get_value(name).is_none_or(|expected| expected == actual.as_bytes())
        })
    }

    /// Returns whether `other` has all attributes of this URI.
    pub(crate) fn is_refined_by(&self, other: &Self) -> bool {
        self.attributes.keys().all(|name| self.get_value(name) == other.get_value(name))
    }

    pub(crate) fn without_object(mut self) -> Self {
        self.attributes.retain(|name, _| !["object", "id"].contains(name));
        self
    }

    /// Selects the key with `label`, unless the URI already selects one.
    pub(crate) fn with_default_object(&self, label: &str) -> Self {
        let mut uri = self.clone();
        if !uri.attributes.contains_key("id") {
            uri.attributes.entry("object").or_insert_with(|| label.into());
        }
        uri
    }

    /// Returns the whole URI, with any PIN.
    pub(crate) fn to_text(&self) -> String {
        format!("{}?{}", self.format_path(), self.join_attributes(QUERY_NAMES, "&"))
    }

    /// Adds the token and the key to `error`.
    pub(crate) fn explain_error(&self, TokenError(reason): TokenError) -> TokenError {
        TokenError(format!("cannot use {}: {reason}", self.format_path()))
    }

    fn format_path(&self) -> String {
        format!("pkcs11:{}", self.join_attributes(PATH_NAMES, ";"))
    }

    fn join_attributes(&self, names: &[&str], separator: &str) -> String {
        let format_item = |name: &&str| Some(format!("{name}={}", self.attributes.get(name)?));
        Vec::from_iter(names.iter().filter_map(format_item)).join(separator)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_decoded_and_no_error_has_the_pin() {
        let text = "pkcs11:token=My%20Bank;id=%01%ff?module-path=/lib/a.so&pin-value=4711";
        let uri: TokenUri = text.parse().unwrap();
        assert_eq!(uri.get_value("token").unwrap(), b"My Bank");
        assert_eq!(uri.get_value("id").unwrap(), [1, 255]);
        assert_eq!(uri.with_default_object("new").to_text(), text);
        assert!(!uri.explain_error(TokenError(String::new())).to_string().contains("4711"));
        let successor = uri.without_object().with_default_object("new");
        assert_eq!(successor.format_path(), "pkcs11:token=My%20Bank;object=new");
    }

    #[test]
    fn an_ambiguous_uri_is_refused() {
        for (text, expected) in [
            ("client.key", "expected pkcs11:"),
            ("pkcs11:token=a", "module-path must"),
            ("pkcs11:?module-path=a.so", "module-path must"),
            ("pkcs11:pin-value=4711?module-path=/a.so", "the attributes are"),
            ("pkcs11:label=a?module-path=/a.so", "the attributes are"),
            ("pkcs11:id=1;id=2?module-path=/a.so", "id is repeated"),
            ("pkcs11:type=cert?module-path=/a.so", "must be private"),
            ("pkcs11:?module-path=/a.so&pin-source=file:pin", "pin-source must"),
            ("pkcs11:?module-path=/a.so&pin-source=/pin&pin-value=4711", "exclude each other"),
        ] {
            let message = text.parse::<TokenUri>().err().unwrap().to_string();
            assert!(message.contains(expected) && !message.contains("4711"), "{text}: {message}");
        }
    }
}
