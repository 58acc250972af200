//! The banks of a payment that is no message. Either may be an indirect participant.

use std::collections::BTreeMap;

use pelham_types::{
    AccountId, AccountStatus, Configuration, Currency, DirectoryEntry, MAX_PAYLOAD_BYTES, OPERATOR,
    input::{MemberError, find_member_by_bic, find_member_by_clearing_id, parse_member},
};

use crate::{Reason, Rejection, Routing, Transaction};

/// The length of `MmbId`.
const MAX_CLEARING_ID_LENGTH: usize = 35;
const BRANCH_BIC_LENGTH: usize = 11;

/// The paid member, and the indirect participants for which the two members settle.
pub struct Parties<'a> {
    /// The member who is paid.
    pub creditor: AccountId,
    indirect_debtor: Option<&'a DirectoryEntry>,
    /// The identifier of each indirect participant, by its role.
    identifiers: BTreeMap<&'static str, String>,
}

impl<'a> Parties<'a> {
    /// Resolves the names `debtor`, which must be `signer` or one of its indirect participants, and `creditor`.
    pub fn parse(
        routing: Routing<'a>,
        signer: AccountId,
        debtor: Option<&str>,
        creditor: &str,
    ) -> Result<Self, String> {
        let mut identifiers = BTreeMap::new();
        let mut resolve_role = |role, text: &str| {
            let (member, entry) = routing.parse_bank(text).map_err(|x| format!("{role} {x}"))?;
            identifiers.extend(entry.map(|_| (role, text.trim().to_ascii_uppercase())));
            Ok::<_, String>((member, entry))
        };
        let (member, indirect_debtor) =
            debtor.map_or(Ok((signer, None)), |text| resolve_role("debtor", text))?;
        if member != signer {
            let text = debtor.unwrap_or_default();
            return Err(format!("debtor {text:?} is not the signing member {signer}"));
        }
        let (creditor, _) = resolve_role("creditor", creditor)?;
        Ok(Self { creditor, indirect_debtor, identifiers })
    }

    /// Lists the parties that an earlier payment of `signer` with these names may have, whatever the directory has
    /// now: each name may have been a member's or an indirect participant's. The first has the most members.
    /// They serve only to compare that payment.
    pub fn list_retry_forms(
        configuration: &Configuration,
        signer: AccountId,
        debtor: Option<&str>,
        creditor: &str,
    ) -> Vec<Self> {
        let build_identifier = |role, text: &str| (role, text.trim().to_ascii_uppercase());
        let is_signer = debtor.is_none_or(|text| parse_member(configuration, text) == Ok(signer));
        let debtors = is_signer.then_some(None).into_iter();
        let debtors = debtors.chain(debtor.map(|text| Some(build_identifier("debtor", text))));
        let members =
            parse_member(configuration, creditor).map(|member| (member, None)).into_iter();
        let creditors = members.chain([(OPERATOR, Some(build_identifier("creditor", creditor)))]);
        let forms = creditors.flat_map(|(creditor, identifier)| {
            debtors.clone().map(move |debtor| {
                let identifiers = debtor.into_iter().chain(identifier.clone()).collect();
                Self { creditor, indirect_debtor: None, identifiers }
            })
        });
        forms.collect()
    }

    /// Returns whether the creditor is paid on behalf of an indirect participant.
    pub fn has_indirect_creditor(&self) -> bool {
        self.identifiers.contains_key("creditor")
    }

    /// Checks `amount` against the directory's limit for an indirect debtor.
    pub fn check_limit(&self, currency: Currency, amount: i64) -> Result<(), String> {
        let check = |entry| check_participant_limit(entry, currency, amount);
        self.indirect_debtor.map_or(Ok(()), check).map_err(|rejection| rejection.detail)
    }

    /// Returns `payload` if there is no indirect participant and none of `fields`. Otherwise returns a JSON
    /// object of all three, sorted by name. A retry must have the same bytes, so this is a stored format.
    pub fn encode_payload(
        &self,
        mut payload: Vec<u8>,
        mut fields: BTreeMap<&str, String>,
    ) -> Result<Vec<u8>, String> {
        fields.extend(self.identifiers.clone());
        if !fields.is_empty() {
            if !payload.is_empty() && !fields.contains_key("payload") {
                let error = "the payload of an indirect participant's payment must be UTF-8 text";
                fields.insert("payload", String::from_utf8(payload).map_err(|_| error)?);
            }
            payload = serde_json::to_vec(&fields).map_err(|error| error.to_string())?;
        }
        match payload.len() {
            ..=MAX_PAYLOAD_BYTES => Ok(payload),
            length => Err(format!("the payload has {length} bytes; the limit is 65536")),
        }
    }
}

impl Transaction {
    /// Returns whether the debtor is a member other than `signer`, whatever the directory has.
    pub fn names_other_debtor(&self, configuration: &Configuration, signer: AccountId) -> bool {
        (self.agents.as_ref()).map_or(true, |x| x.names_other_debtor(configuration.into(), signer))
    }
}

impl<'a> Routing<'a> {
    /// Returns the member that `text` names, or else the one that settles for it with the directory's entry.
    pub fn parse_bank(self, text: &str) -> Result<(AccountId, Option<&'a DirectoryEntry>), String> {
        let name = text.trim();
        let (member, entry) =
            match (parse_member(self.configuration, text), self.find_participant(name)) {
                (Err(MemberError::Unknown { .. }), Some(entry)) => (entry.member, Some(entry)),
                (Ok(_), Some(entry)) if self.find_account(name).is_some() => {
                    (entry.member, Some(entry))
                }
                (result, _) => (result.map_err(|error| error.to_string())?, None),
            };
        let is_other_bank = |other: &&DirectoryEntry| match entry {
            Some(entry) => other.identifier != entry.identifier,
            None => other.member != member,
        };
        match (self.iter_padded_entries(name).find(is_other_bank), entry) {
            (None, _) => Ok((member, entry)),
            (Some(DirectoryEntry { identifier, .. }), None) => Err(format!(
                "{text:?} names member {member}, and may be {identifier} of the directory; write \
                 index:{member}, or that bank's BIC or full clearing id"
            )),
            (Some(DirectoryEntry { identifier, .. }), Some(_)) => Err(format!(
                "{text:?} is in the directory, and may also be its {identifier} without leading zeros; \
                 write the bank's BIC or its SYSTEM/ID"
            )),
        }
    }

    /// Returns the entry by which payments to `identifier` are routed, unless an account precedes it.
    pub fn find_participant(self, identifier: &str) -> Option<&'a DirectoryEntry> {
        let entry = self.find_entry(identifier)?;
        (self.find_account(identifier).is_none_or(|x| self.precedes_account(entry, x)))
            .then_some(entry)
    }

    pub(crate) fn find_account(self, identifier: &str) -> Option<AccountId> {
        find_member_by_clearing_id(self.configuration, identifier)
            .or_else(|| find_member_by_bic(self.configuration, identifier))
    }

    /// Returns whether `entry` routes an identifier that also names `member`. It does if that account is removed, or
    /// if the entry is that of a branch, which the account's BIC only covers.
    pub(crate) fn precedes_account(self, entry: &DirectoryEntry, member: AccountId) -> bool {
        let Some(account) = self.configuration.get_account(member) else { return false };
        let identifier = &entry.identifier;
        let mut own_identifiers = account.iter_bics().chain(account.iter_clearing_ids());
        self.prefers_entries
            || account.status == AccountStatus::Removed
            || (identifier.len() == BRANCH_BIC_LENGTH
                && find_member_by_bic(self.configuration, identifier) == Some(member)
                && !own_identifiers.any(|own| own.eq_ignore_ascii_case(identifier)))
    }

    /// Iterates over the entries whose identifier is the number `name`, with any leading zeros that a spreadsheet drops.
    fn iter_padded_entries(self, name: &str) -> impl Iterator<Item = &'a DirectoryEntry> {
        let is_number =
            self.business_date.is_some() && name.bytes().all(|byte| byte.is_ascii_digit());
        let widths = name.len()..=if is_number { MAX_CLEARING_ID_LENGTH } else { 0 };
        widths.filter_map(move |width| self.find_entry(&format!("{name:0>width$}")))
    }
}

/// Checks a payment of `amount` against the limit of its indirect debtor `entry`.
pub(crate) fn check_participant_limit(
    entry: &DirectoryEntry,
    currency: Currency,
    amount: i64,
) -> Result<(), Rejection> {
    let mut limits = entry.payment_limits.iter();
    limits.find(|&&(code, limit)| code == currency.code && amount > limit).map_or(Ok(()), |limit| {
        let (name, limit) = (&entry.identifier, currency.format_amount(limit.1));
        let detail = format!("the directory limits {name} to {limit} {} a payment", currency.code);
        Err(Rejection::new(Reason::AmountTooLarge, detail))
    })
}
