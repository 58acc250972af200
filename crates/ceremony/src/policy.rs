//! The rules for new cards and plans, beyond what a genesis needs in order to run.
//!
//! Names, identifiers, currencies and fault bounds are part of the network id, so a mistake in one
//! is permanent. Existing plans and networks are not held to these rules.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;

use pelham_types::{Currency, MemberIdentity};

use crate::CeremonyError;
use crate::card::Profile;
use crate::plan::Plan;

/// The limits of a name and of a clearing-system member id in ISO 20022.
const MAX_NAME_CHARACTERS: usize = 140;
const MAX_CLEARING_ID_BYTES: usize = 35;

pub fn check_profile(profile: &Profile) -> Result<(), CeremonyError> {
    let Profile { name, bic, clearing_id, mesh_address, service_address } = profile.clone();
    check_identity(&MemberIdentity { name, bic, clearing_id })?;
    check_addresses([&mesh_address, &service_address])
}

/// Checks the form of a bank's name, BIC and clearing id.
pub fn check_identity(
    MemberIdentity { name, bic, clearing_id }: &MemberIdentity,
) -> Result<(), CeremonyError> {
    check_name(name)?;
    if let Some(bic) = bic.as_ref().filter(|bic| !is_bic(bic.as_bytes())) {
        return refuse(format!(
            "the bic {bic:?} of {name:?} must have 8 or 11 upper-case letters and digits, with a \
             country code as the 5th and 6th"
        ));
    }
    let is_clearing_id = |text: &str| {
        (1..=MAX_CLEARING_ID_BYTES).contains(&text.len())
            && text.bytes().all(|byte| byte.is_ascii_graphic())
    };
    if let Some(text) = clearing_id.as_ref().filter(|text| !is_clearing_id(text)) {
        return refuse(format!(
            "the clearing_id {text:?} of {name:?} must have 1 to {MAX_CLEARING_ID_BYTES} ASCII \
             characters, without spaces"
        ));
    }
    let is_reserved = |text: String| text.starts_with("INDEX:") || text == "OPERATOR";
    match clearing_id.as_ref().filter(|text| is_reserved(text.to_ascii_uppercase())) {
        Some(text) => refuse(format!("the clearing_id {text:?} of {name:?} names another party")),
        None => Ok(()),
    }
}

/// Checks everything except the currencies and the fault bounds, which have explicit overrides.
pub fn check_plan(plan: &Plan) -> Result<(), CeremonyError> {
    check_name(&plan.name)?;
    let profiles = || plan.members.iter().map(|card| &card.identity.profile);
    let mut names = BTreeSet::new();
    for profile in profiles() {
        check_profile(profile)?;
        check_clearing_id(profile, profiles())?;
        if !names.insert(profile.name.to_lowercase()) {
            return refuse(format!("the name {:?} occurs more than once", profile.name));
        }
    }
    check_ip_versions(profiles().map(|it| [&*it.mesh_address, &*it.service_address]))?;
    check_addresses(
        profiles().flat_map(|profile| [&profile.mesh_address, &profile.service_address]),
    )
}

/// Checks that the validators' mesh addresses, and their service addresses, do not mix IPv4 and
/// IPv6. A validator sends from its own IP address, which reaches none of the other version.
pub fn check_ip_versions<'a>(
    validator_addresses: impl Iterator<Item = [&'a str; 2]> + Clone,
) -> Result<(), CeremonyError> {
    for kind_index in 0..2 {
        let [ipv4, ipv6] = [true, false].map(|is_ipv4| {
            let has_version = |address: &&str| {
                address
                    .parse::<SocketAddr>()
                    .is_ok_and(|it| it.ip().to_canonical().is_ipv4() == is_ipv4)
            };
            validator_addresses.clone().map(|addresses| addresses[kind_index]).find(has_version)
        });
        if let Some((ipv4, ipv6)) = ipv4.zip(ipv6) {
            return refuse(format!(
                "the validators at {ipv4:?} and {ipv6:?} could not reach each other; use one IP \
                 version, or DNS names of machines that have both"
            ));
        }
    }
    Ok(())
}

/// A clearing id takes precedence over a branch's BIC and over `index:N`, so its member would get
/// the payments to those names.
fn check_clearing_id<'a>(
    profile: &Profile,
    members: impl Iterator<Item = &'a Profile>,
) -> Result<(), CeremonyError> {
    let Some(clearing_id) = &profile.clearing_id else { return Ok(()) };
    let text = clearing_id.to_ascii_uppercase();
    let is_foreign_branch = is_bic(text.as_bytes())
        && profile.bic.as_ref() != Some(&text)
        && (members.filter(|other| other.name != profile.name))
            .any(|other| other.bic.as_ref().is_some_and(|bic| bic.starts_with(&text[..8])));
    if is_foreign_branch {
        let name = &profile.name;
        return refuse(format!("the clearing_id {clearing_id:?} of {name:?} names another party"));
    }
    Ok(())
}

pub fn check_currency(Currency { code, exponent }: Currency) -> Result<(), CeremonyError> {
    let defect = match Currency::from_iso_4217(code).map(|standard| standard.exponent) {
        Some(expected) if expected == exponent => return Ok(()),
        Some(expected) => format!("ISO 4217 gives {code} the exponent {expected}, not {exponent}"),
        None => format!("{code} is not a current ISO 4217 currency with a minor unit"),
    };
    refuse(format!(
        "{defect}; if that is intended, pass --nonstandard-currency {code}:{exponent} instead"
    ))
}

/// Fails if the loss of one of `key_count` operator keys would leave fewer than `threshold`.
pub fn check_spare_operator(key_count: usize, threshold: u8) -> Result<(), CeremonyError> {
    if key_count != usize::from(threshold) {
        return Ok(());
    }
    refuse(format!(
        "{threshold} of {key_count} operator keys would have to approve, so losing one would end all \
         funding and changes for ever; add another key holder, or pass --allow-no-spare-key"
    ))
}

pub fn check_operator_count(card_count: usize, threshold: u8) -> Result<(), CeremonyError> {
    if card_count >= threshold.into() {
        return Ok(());
    }
    refuse(format!(
        "{threshold} operator keys must approve, but --operator names {card_count}; pass one card \
         for each key holder and a spare one, or accept the risk with a lower --operator-threshold"
    ))
}

pub fn check_byzantine_count(byzantine_count: u16) -> Result<(), CeremonyError> {
    match byzantine_count {
        0 => refuse(
            "with f = 0, one Byzantine validator can fork the ledger; use at least 6 members \
                     and the default bounds, or pass --allow-no-byzantine"
                .into(),
        ),
        _ => Ok(()),
    }
}

/// A name appears in XML, in terminals and on the status page.
fn check_name(name: &str) -> Result<(), CeremonyError> {
    // `escape_debug` escapes control, format, private-use and unassigned characters, and separators.
    let is_printable =
        name.replace(['\'', '"', '\\'], "_").escape_debug().all(|letter| letter != '\\');
    let has_valid_length = (1..=MAX_NAME_CHARACTERS).contains(&name.chars().count());
    if is_printable
        && has_valid_length
        && name.trim() == name
        && !name.contains(char::REPLACEMENT_CHARACTER)
    {
        return Ok(());
    }
    refuse(format!(
        "the name {name:?} must have 1 to {MAX_NAME_CHARACTERS} printable characters, without leading or \
         trailing spaces"
    ))
}

/// The pattern of ISO 9362.
fn is_bic(bytes: &[u8]) -> bool {
    matches!(bytes.len(), 8 | 11)
        && bytes.iter().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
        && bytes[4..6].iter().all(u8::is_ascii_uppercase)
}

fn check_addresses<'a>(
    addresses: impl IntoIterator<Item = &'a String>,
) -> Result<(), CeremonyError> {
    let (mut endpoints, mut has_loopback) = (BTreeSet::new(), None);
    for address in addresses {
        let (host, port) = require_address(address)?;
        let is_loopback = host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        if *has_loopback.get_or_insert(is_loopback) != is_loopback {
            return refuse(format!(
                "the address {address:?} and an earlier one must both be loopback addresses, or neither"
            ));
        }
        if !endpoints.insert((host, port)) {
            return refuse(format!("the address {address:?} occurs more than once"));
        }
    }
    Ok(())
}

/// Checks that `address` is well-formed, and that no spelling of it is in `other_addresses`.
pub fn check_new_address<'a>(
    address: &str,
    mut other_addresses: impl Iterator<Item = &'a str>,
) -> Result<(), CeremonyError> {
    let endpoint = Some(require_address(address)?);
    match other_addresses.any(|other| parse_address(other) == endpoint) {
        true => refuse(format!("the address {address:?} belongs to another validator")),
        false => Ok(()),
    }
}

fn require_address(address: &str) -> Result<(String, NonZeroU16), CeremonyError> {
    parse_address(address).ok_or_else(|| {
        CeremonyError::InvalidValue(format!(
            "the address {address:?} must be HOST:PORT, with a DNS name or a unicast IP address, \
             and a port from 1 to 65535"
        ))
    })
}

/// Returns the host in a canonical spelling, and the port.
fn parse_address(address: &str) -> Option<(String, NonZeroU16)> {
    if let Ok(socket) = address.parse::<SocketAddr>() {
        let ip = socket.ip().to_canonical();
        let is_unicast = !ip.is_unspecified() && !ip.is_multicast() && ip != IpAddr::from([255; 4]);
        return Some((is_unicast.then(|| ip.to_string())?, socket.port().try_into().ok()?));
    }
    let (host, port) = address.rsplit_once(':')?;
    let host = host.strip_suffix('.').unwrap_or(host).to_ascii_lowercase();
    let is_label = |label: &str| {
        (1..=63).contains(&label.len())
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    // Resolvers read a name with a numeric last label as an abbreviated or octal IPv4 address.
    let is_numeric = host.rsplit('.').next()?.bytes().all(|byte| byte.is_ascii_digit());
    let host = (host.split('.').all(is_label) && !is_numeric).then_some(host)?;
    Some((if host == "localhost" { "127.0.0.1".into() } else { host }, port.parse().ok()?))
}

fn refuse(reason: String) -> Result<(), CeremonyError> {
    Err(CeremonyError::InvalidValue(reason))
}
