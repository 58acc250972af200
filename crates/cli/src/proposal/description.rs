//! What an approver reads. It is derived from the signed values, and shows all of them.

use anyhow::{Context, bail, ensure};
use pelham_crypto::signature::PublicKey;
use pelham_scheme::controls::describe_control;
use pelham_types::{
    AccountId, AccountStatus, Action, Administrators, Configuration, Currency, Cutover,
    DirectoryEntry, Instruction, Kind, MemberIdentity, NewMember, Operation, ValidatorAddresses,
    ValidatorInfo, ValidatorSetChange,
    input::{find_member_by_bic, find_member_by_clearing_id},
};

use crate::views::{format_member, format_time};

const DAY_MS: u64 = 86_400_000;

/// Fails for an action that cannot be shown faithfully, or that breaks a rule for new names and
/// currencies. The ledger cannot enforce those rules, because their tables change between releases.
pub fn describe_action(action: &Action, configuration: &Configuration) -> anyhow::Result<String> {
    let name = |member: &_| {
        let bic = configuration.get_account(*member).and_then(|account| account.bic.as_ref());
        format_member(configuration, *member)
            + &bic.map_or(String::new(), |bic| format!(" ({bic})"))
    };
    let operation = match action {
        Action::Change(operation) => operation,
        Action::Answer(instruction) => {
            return describe_answer(instruction, &name(&instruction.creditor), configuration);
        }
        Action::Control { member, instruction } => {
            let Kind::SetControl { control } = instruction.kind else {
                bail!("the action sets no control")
            };
            return Ok(format!(
                "for {}, {}",
                name(member),
                describe_control(configuration, control, instruction)
            ));
        }
        Action::Fund { member, currency: code, amount, .. } => {
            let (_, currency) = (configuration.find_currency(*code))
                .with_context(|| format!("the network does not settle {code}"))?;
            let magnitude = currency.format_amount(amount.unsigned_abs());
            let verb = if *amount < 0 { "defund" } else { "fund" };
            return Ok(format!("{verb} {} by {magnitude} {code}", name(member)));
        }
    };
    Ok(match operation {
        Operation::WithEncryptionKeys { operation, encryption_keys } => {
            let base =
                describe_action(&Action::Change(Operation::clone(operation)), configuration)?;
            encryption_keys.iter().fold(base, |text, (key, encryption_key)| {
                format!("{text}; encrypt the payloads of {key} to {encryption_key}")
            })
        }
        Operation::RotateKey { key, .. } => format!("rotate the client key to {key}"),
        Operation::ReplaceKey { member, key: None }
            if configuration.supervisor == Some(*member) =>
        {
            format!(
                "revoke the key of the supervisor {}, which stops all payments with a payload or a reference until it has a new key",
                name(member)
            )
        }
        Operation::ReplaceKey { member, key: None } => {
            format!("revoke the key of {}", name(member))
        }
        Operation::ReplaceKey { member, key: Some(key) } => {
            format!("give control of {} to the key {key}", name(member))
        }
        Operation::RegisterIdElements(id_elements) => format!("identify {id_elements}"),
        Operation::AddRegisteredMember { identity, key, id_element } => format!(
            "add the member {}, key {key}, whose messages are identified by {}",
            describe_identity(identity)?,
            id_element.get_name()
        ),
        Operation::AddMember { identity, key } => {
            let names = describe_identity(identity)?;
            let Some(member) = configuration.find_reopened_account(identity) else {
                return Ok(format!("add the member {names}, key {key}"));
            };
            let account = name(&member);
            ensure!(
                is_same_bank(configuration, member, identity),
                "{names} would take over the removed account of {account}, with its identifiers and \
                 transfer ids; the same bank needs that account's BIC, or without one its name and \
                 clearing id, and another bank needs a clearing id that names no account"
            );
            format!("reopen the removed account of {account} as {names}, key {key}")
        }
        Operation::RenameMember { member, identity } => {
            format!("rename {} to {}", name(member), describe_identity(identity)?)
        }
        Operation::ChangeNames { member, name: new_name, bic, clearing_id } => {
            // An offline approver may not know the account.
            let identity = match configuration.get_account(*member) {
                Some(account) => account.merge_names(new_name, bic, clearing_id),
                None => MemberIdentity {
                    name: new_name.clone().unwrap_or(member.to_string()),
                    bic: bic.clone(),
                    clearing_id: clearing_id.clone(),
                },
            };
            pelham_ceremony::check_identity(&identity)?;
            let fields = [("name", new_name), ("BIC", bic), ("clearing id", clearing_id)];
            let changes = fields
                .iter()
                .filter_map(|(label, value)| Some(format!("{label} {:?}", value.as_ref()?)));
            format!("rename {}: new {}", name(member), Vec::from_iter(changes).join(", "))
        }
        Operation::SetStatus { member, status } => {
            let verb = match status {
                AccountStatus::Active => "resume all payments of",
                AccountStatus::DebitsSuspended => "allow credits but suspend debits of",
                AccountStatus::CreditsSuspended => "allow debits but suspend credits of",
                AccountStatus::Suspended => "suspend debits and credits of",
                AccountStatus::Removed => "revoke the key and close the account of",
            };
            format!("{verb} {}", name(member))
        }
        Operation::SetRateLimit { member, max_transfers_per_second: Some(rate) } => {
            format!("limit {} to {rate} transfers a second", name(member))
        }
        Operation::SetRateLimit { member, .. } => {
            format!("lift the rate limit of {}", name(member))
        }
        Operation::SetSupervisor { member: Some(member) } => {
            format!("make {} the supervisor, who can read every later payload", name(member))
        }
        Operation::SetSupervisor { member: None } => {
            "end the supervisor's access to payloads".into()
        }
        Operation::ResetLedgerTime => {
            "set ledger time to the validators' wall clocks, even to an earlier time".into()
        }
        Operation::AddCurrency(currency @ Currency { code, exponent }) => {
            let is_standard = Currency::from_iso_4217(*code) == Some(*currency);
            ensure!(is_standard, "ISO 4217 has no currency {code} with {exponent} decimal digits");
            format!("add the currency {code} with {exponent} decimal digits")
        }
        Operation::ChangeOperators { added, revoked, threshold }
        | Operation::ChangeOperatorsWithSpareKey { added, revoked, threshold } => {
            let (key_count, new_threshold) =
                compute_operator_rule(configuration, added, revoked, *threshold);
            let mut parts =
                Vec::from_iter(added.iter().map(|key| format!("add the operator key {key}")));
            parts.extend(revoked.iter().map(|key| format!("revoke the operator key {key}")));
            parts.extend(
                threshold.map(|count| format!("require {count} of {key_count} operator keys")),
            );
            if key_count == usize::from(new_threshold) {
                parts.push("no key is spare, so losing one ends all funding and changes".into());
            }
            parts.join("; ")
        }
        Operation::PlanCommittee(change) => describe_validator_set_change(change),
        Operation::ActivateCommittee(activation) => {
            let Some(plan) = &configuration.committee.plan else {
                return Ok(format!("start epoch {}", activation.epoch_number));
            };
            let confirmers = activation.get_confirmers();
            let validators = plan.validator_set.iter_validators().map(|(index, _)| index);
            let absent = Vec::from_iter(validators.filter(|index| !confirmers.contains(*index)));
            format!(
                "start epoch {} with the planned committee; {} validators have confirmed their new shares, and these have not: {absent:?}",
                activation.epoch_number,
                confirmers.len()
            )
        }
        Operation::SetValidatorAddresses { validator_key, addresses } => {
            format!(
                "move the validator with the key {validator_key} to {}",
                describe_addresses(addresses)
            )
        }
        Operation::ActivateRules(activation) => format!(
            "activate rule version {}, for which validators {:?} are ready and {:?} are waived",
            activation.rule_version,
            Vec::from_iter(activation.confirmations.iter().map(|(index, _)| index.0)),
            Vec::from_iter(activation.waived.iter().map(|index| index.0)),
        ),
        Operation::AddMembers(members) => {
            let lines: anyhow::Result<Vec<_>> = members.iter().map(describe_new_member).collect();
            format!("add {} members: {}", members.len(), lines?.join("; "))
        }
        Operation::SetAdministrators { member, administrators: None } => {
            format!(
                "remove the administration keys of {}, so that nobody can loosen its limits",
                name(member)
            )
        }
        Operation::SetAdministrators {
            member,
            administrators: Some(Administrators { keys, threshold }),
        } => {
            let keys = Vec::from_iter(keys.iter().map(PublicKey::to_string)).join(", ");
            format!("let {threshold} of the keys {keys} loosen the limits of {}", name(member))
        }
        Operation::SetOpenPaymentLimit { member, limit } => {
            let limit = limit.map_or("the default number of".into(), |count| count.to_string());
            format!("limit {} to {limit} reserved and queued payments", name(member))
        }
        &Operation::SetCutover(Cutover { first_date, offset_ms }) => {
            let end_ms = (i64::from(first_date) + 1) * DAY_MS as i64 + i64::from(offset_ms);
            format!(
                "end the business day {} at {}, and each later one 24 hours after the one before",
                format_date(first_date),
                jiff::Timestamp::from_millisecond(end_ms)?
            )
        }
        Operation::ChangeDirectory { added, removed } => {
            let removals = removed.iter().map(|x| format!("remove {x:?} from the directory"));
            let additions = added
                .iter()
                .map(|entry| describe_route(entry, &name(&entry.member), configuration));
            Vec::from_iter(removals.chain(additions)).join("; ")
        }
        Operation::Extension { code, .. } => {
            anyhow::bail!("upgrade required: this program has no operation with the code {code}")
        }
        Operation::SetTiming(timing) => format!(
            "set a round trip of {} ms and a tick of {} ms, from each validator's next start",
            timing.round_trip_ms, timing.tick_ms
        ),
    })
}

/// Returns the number of operator keys after a change, and how many of them must approve.
pub fn compute_operator_rule(
    configuration: &Configuration,
    added: &[PublicKey],
    revoked: &[PublicKey],
    threshold: Option<u8>,
) -> (usize, u8) {
    let keys = configuration.operator_keys.iter_current().chain(added.iter().copied());
    let keys = std::collections::BTreeSet::from_iter(keys.filter(|key| !revoked.contains(key)));
    (keys.len(), threshold.unwrap_or(configuration.operator_threshold))
}

fn describe_identity(identity: &MemberIdentity) -> anyhow::Result<String> {
    pelham_ceremony::check_identity(identity)?;
    let [bic, clearing_id] =
        [&identity.bic, &identity.clearing_id].map(|text| text.as_deref().unwrap_or("none"));
    Ok(format!("{:?}, BIC {bic}, clearing id {clearing_id}", identity.name))
}

fn describe_new_member(
    NewMember { identity, key, id_element }: &NewMember,
) -> anyhow::Result<String> {
    let element = id_element.map_or("none", |element| element.get_name());
    Ok(format!("{}, key {key}, id element {element}", describe_identity(identity)?))
}

fn describe_route(entry: &DirectoryEntry, member: &str, configuration: &Configuration) -> String {
    let DirectoryEntry { identifier, name, first_date, last_date, payment_limits, .. } = entry;
    let end = last_date.map_or(String::new(), |date| format!(" to {}", format_date(date)));
    let limits = payment_limits.iter().map(|&(code, amount)| {
        let amount = configuration.find_display_currency(code).format_amount(amount);
        format!(", at most {amount} {code} a payment")
    });
    let (start, limits) = (format_date(*first_date), String::from_iter(limits));
    format!("let {member} settle for {identifier:?} ({name:?}) from {start}{end}{limits}")
}

fn format_date(date: u32) -> String {
    format_time(u64::from(date) * DAY_MS).split('T').take(1).collect()
}

fn describe_addresses(
    ValidatorAddresses { mesh_address, service_address }: &ValidatorAddresses,
) -> String {
    format!("{mesh_address:?} (mesh) and {service_address:?} (service)")
}

fn describe_validator_set_change(change: &ValidatorSetChange) -> String {
    let ValidatorSetChange { epoch_number, validators, byzantine_count, silenced_count } = change;
    let mut parts = vec![format!(
        "plan epoch {epoch_number} with f = {byzantine_count} and k = {silenced_count}"
    )];
    parts.extend(validators.iter().map(
        |(index, validator_info)| match validator_info.as_deref() {
            None => format!("remove validator {index}"),
            Some(ValidatorInfo { name, addresses, validator_key, ring_key, .. }) => format!(
            "give index {index} to {name:?}, key {validator_key}, ring key {ring_key}, at {}",
            addresses.as_ref().map_or("the addresses in the genesis".into(), describe_addresses)
        ),
        },
    ));
    parts.join("; ")
}

/// A clearing id alone is no evidence: clearing systems reassign them, and it may equal an index.
fn is_same_bank(
    configuration: &Configuration,
    member: AccountId,
    identity: &MemberIdentity,
) -> bool {
    let account = &configuration.members[usize::from(member)];
    if account.iter_bics().next().is_some() {
        let bic = identity.bic.as_deref();
        return bic.and_then(|bic| find_member_by_bic(configuration, bic)) == Some(member);
    }
    let clearing_id = identity.clearing_id.as_deref();
    account.name == identity.name
        && clearing_id.and_then(|id| find_member_by_clearing_id(configuration, id)) == Some(member)
}

fn describe_answer(
    answer: &Instruction,
    member: &str,
    configuration: &Configuration,
) -> anyhow::Result<String> {
    let (decision, id) = match answer.kind {
        Kind::Accept { payment_id, .. } => ("accept".to_owned(), payment_id),
        Kind::Reject { payment_id, reason_code, .. } => {
            (format!("reject with {reason_code}"), payment_id)
        }
        _ => bail!("the action is no answer"),
    };
    let amount = configuration
        .find_display_currency(answer.currency)
        .format_amount(answer.amount.unsigned_abs());
    let verb = if answer.amount < 0 { "fund" } else { "defund" };
    Ok(format!("{decision} the request {id} to {verb} {member} by {amount} {}", answer.currency))
}
