//! A member's limits and flags: the request that sets one, and the certified state of all.

use std::{collections::BTreeMap, fmt};

use pelham_iso20022::{DEFAULT_ANSWER_TIMEOUT_MS, format_date, format_time};
use pelham_payments::{check_timeout, find_business_date};
use pelham_types::{
    AccountId, CertifiedAccount, Configuration, Control, Currency, CurrencyCode, Instruction,
    NO_LIMIT, TransferId,
    input::{Notation, parse_amount, parse_member},
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a request sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ControlName {
    /// The largest payment.
    PaymentLimit,
    /// The largest net outflow within any window.
    OutflowLimit,
    /// The same toward one creditor.
    BilateralLimit,
    /// The lowest available balance after a payment.
    BalanceFloor,
    /// The available balance below which the stream gets an event.
    LowBalanceAlert,
    /// Refuses all of the member's payments.
    Freeze,
    /// Makes every incoming payment await the member's answer.
    Acceptance,
    /// Refuses new payments that would await the member's answer.
    SignOff,
}

/// Sets or removes one control. Each takes only its own fields.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with control")]
pub struct ControlRequest {
    /// The control.
    pub control: ControlName,
    /// Of a limit, the floor or the alert.
    #[schema(example = "EUR")]
    pub currency: Option<String>,
    /// Their amount in major units, unless `off`.
    #[schema(example = "1000000.00")]
    pub amount: Option<String>,
    /// Of a bilateral limit: a BIC, a clearing id or a member index.
    pub creditor: Option<String>,
    /// Of an outflow or bilateral limit, unless `off`.
    #[schema(format = Int64, maximum = 4_294_967_295_u32)]
    pub window_ms: Option<u32>,
    /// Of `acceptance`: the time for an answer. The default is 20,000.
    pub timeout_ms: Option<u32>,
    /// Whether to remove the control.
    #[serde(default)]
    pub off: bool,
}

/// One member's account after a certified block. Amounts are decimal strings.
#[derive(Serialize, ToSchema)]
#[schema(as = Account)]
pub struct AccountView {
    member: u16,
    height: u64,
    #[schema(format = DateTime)]
    time: String,
    /// Present if the network has a cut-over.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = Date)]
    business_date: Option<String>,
    frozen: bool,
    signed_off: bool,
    /// Present if every incoming payment awaits the member's answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    acceptance_timeout_ms: Option<u32>,
    /// The member's reserved and queued payments, and the most that it may have.
    open_payment_count: u32,
    open_payment_limit: u32,
    /// By currency code.
    positions: BTreeMap<String, PositionView>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Position)]
struct PositionView {
    booked: String,
    /// The part of `booked` that open reservations hold.
    reserved: String,
    available: String,
    queued_count: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    payment_limit: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    balance_floor: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    low_balance_alert: Option<String>,
    /// Whether `available` is below `low_balance_alert`.
    balance_low: bool,
    /// The outflow limit, and the bilateral ones.
    window_limits: Vec<WindowLimitView>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = WindowLimit)]
struct WindowLimitView {
    #[serde(skip_serializing_if = "Option::is_none")]
    creditor: Option<u16>,
    amount: String,
    #[schema(format = Int64)]
    window_ms: u32,
    /// The net outflow that counts against `amount`, without open reservations.
    used: String,
}

impl ControlRequest {
    /// Returns the instruction `id` of `member`, or the cause and the fix.
    pub fn to_instruction(
        &self,
        configuration: &Configuration,
        id: TransferId,
    ) -> Result<Instruction, String> {
        use ControlName::*;
        let Self { control: name, off, .. } = *self;
        let has_amount = !matches!(name, Freeze | Acceptance | SignOff);
        let has_window = matches!(name, OutflowLimit | BilateralLimit) && !off;
        for (field, is_present, is_expected) in [
            ("a currency", self.currency.is_some(), has_amount),
            ("an amount", self.amount.is_some(), has_amount && !off),
            ("a creditor", self.creditor.is_some(), name == BilateralLimit),
            ("a window above 0", self.window_ms.is_some_and(|ms| ms > 0), has_window),
            (
                "a timeout",
                self.timeout_ms.is_some(),
                self.timeout_ms.is_some() && name == Acceptance && !off,
            ),
        ] {
            if is_present != is_expected {
                let verb = if is_expected { "needs" } else { "cannot have" };
                return Err(format!("this control {verb} {field}"));
            }
        }
        check_timeout(self.timeout_ms)?;
        let window_ms = self.window_ms.unwrap_or(u32::MAX);
        let timeout_ms = self.timeout_ms.unwrap_or(DEFAULT_ANSWER_TIMEOUT_MS as u32);
        let (control, removing_amount) = match name {
            PaymentLimit => (Control::PaymentLimit, NO_LIMIT),
            OutflowLimit => (Control::OutflowLimit { window_ms }, NO_LIMIT),
            BilateralLimit => (Control::BilateralLimit { window_ms }, NO_LIMIT),
            BalanceFloor => (Control::BalanceFloor, 0),
            LowBalanceAlert => (Control::LowBalanceAlert, 0),
            Freeze => (Control::Freeze { is_frozen: !off }, 0),
            Acceptance => (Control::Acceptance { timeout_ms: (!off).then_some(timeout_ms) }, 0),
            SignOff => (Control::SignOff { is_signed_off: !off }, 0),
        };
        let Some(code) = &self.currency else { return Ok(Instruction::new_control(id, control)) };
        let currency = find_currency(configuration, code)?;
        let amount = self.amount.as_ref().map(|text| parse_amount(text, currency, Notation::Plain));
        let amount = amount.transpose().map_err(|error| error.to_string())?;
        let creditor = self.creditor.as_ref().map(|text| parse_member(configuration, text));
        let creditor = creditor.transpose().map_err(|error| format!("creditor {error}"))?;
        let amount = amount.unwrap_or(removing_amount);
        Ok(Instruction::new_limit(id, control, creditor, currency.code, amount))
    }
}

fn find_currency(configuration: &Configuration, text: &str) -> Result<Currency, String> {
    let code: CurrencyCode = text.parse().map_err(|error| format!("{error}"))?;
    let currency = configuration.find_currency(code).map(|(_, currency)| currency);
    currency.ok_or_else(|| format!("the network does not settle {code}"))
}

/// Describes what `instruction`, which sets `control`, does to an account.
pub fn describe_control(
    configuration: &Configuration,
    control: Control,
    &Instruction { creditor, currency, amount, .. }: &Instruction,
) -> String {
    let value = format!(
        "{} {currency}",
        configuration.find_display_currency(currency).format_amount(amount)
    );
    let describe_limit = |name: &str, window_ms: Option<u32>| match (amount, window_ms) {
        (NO_LIMIT, _) => format!("remove the {currency} limit on {name}"),
        (_, Some(window_ms)) => format!("limit {name} to {value} within {window_ms} ms"),
        (_, None) => format!("limit {name} to {value}"),
    };
    match control {
        Control::PaymentLimit => describe_limit("each payment", None),
        Control::OutflowLimit { window_ms } => describe_limit("the net outflow", Some(window_ms)),
        Control::BilateralLimit { window_ms } => {
            describe_limit(&format!("the net outflow toward member {creditor}"), Some(window_ms))
        }
        Control::BalanceFloor => format!("keep at least {value} available"),
        Control::LowBalanceAlert => format!("report an available balance below {value}"),
        Control::Freeze { is_frozen: true } => "refuse all outgoing payments".into(),
        Control::Freeze { is_frozen: false } => "allow outgoing payments again".into(),
        Control::Acceptance { timeout_ms: Some(timeout_ms) } => {
            format!("reserve each incoming payment for up to {timeout_ms} ms, until it is answered")
        }
        Control::Acceptance { timeout_ms: None } => "require no answer to incoming payments".into(),
        Control::SignOff { is_signed_off: true } => "refuse payments that need an answer".into(),
        Control::SignOff { is_signed_off: false } => "admit payments that need an answer".into(),
    }
}

impl AccountView {
    /// Describes `certified`, whose currencies `configuration` must have.
    pub fn new(configuration: &Configuration, certified: &CertifiedAccount) -> Self {
        let CertifiedAccount { account, balances, state, proof, .. } = certified;
        let time_ms = proof.header.time_ms;
        let build_position = |(currency, &booked): (&Currency, &i64)| {
            let position = state.get_position(currency.code);
            let format_unless =
                |amount, absent| (amount != absent).then(|| currency.format_amount(amount));
            let limits = state.window_limits.iter().filter(|limit| limit.currency == currency.code);
            let limits = limits.map(|limit| WindowLimitView {
                creditor: limit.creditor.map(|AccountId(index)| index),
                amount: currency.format_amount(limit.amount),
                window_ms: limit.window_ms,
                used: currency.format_amount(limit.get_usage(time_ms)),
            });
            let view = PositionView {
                booked: currency.format_amount(booked),
                reserved: currency.format_amount(position.reserved),
                available: currency.format_amount(booked - position.reserved),
                queued_count: position.queued_count,
                payment_limit: format_unless(position.payment_limit, NO_LIMIT),
                balance_floor: format_unless(position.balance_floor, 0),
                low_balance_alert: format_unless(position.alert_threshold, 0),
                balance_low: position.is_low,
                window_limits: limits.collect(),
            };
            (currency.code.to_string(), view)
        };
        Self {
            member: account.0,
            height: proof.header.height,
            time: format_time(time_ms),
            business_date: find_business_date(configuration, proof.header.height, time_ms)
                .map(format_date),
            frozen: state.is_frozen,
            signed_off: state.is_signed_off,
            acceptance_timeout_ms: state.acceptance_timeout_ms,
            open_payment_count: state.open_payment_count,
            open_payment_limit: configuration.get_open_payment_limit(*account),
            positions: configuration.currencies.iter().zip(balances).map(build_position).collect(),
        }
    }
}

impl fmt::Display for AccountView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { member, height, time, open_payment_count, open_payment_limit, .. } = self;
        write!(formatter, "member {member}, certified at height {height}, {time}")?;
        self.business_date
            .iter()
            .try_for_each(|date| write!(formatter, ", business date {date}"))?;
        write!(
            formatter,
            "\n{open_payment_count} of at most {open_payment_limit} payments are open"
        )?;
        let acceptance = self.acceptance_timeout_ms.map(|ms| format!("answers within {ms} ms"));
        let flags = [
            self.frozen.then_some("FROZEN"),
            self.signed_off.then_some("signed off"),
            acceptance.as_deref(),
        ];
        flags.iter().flatten().try_for_each(|flag| write!(formatter, "; {flag}"))?;
        for (code, position) in &self.positions {
            let PositionView { booked, reserved, available, queued_count, .. } = position;
            let note = if position.balance_low { " (LOW)" } else { "" };
            write!(
                formatter,
                "\n{code} {available:>22} available{note}, {reserved} reserved, {booked} booked, {queued_count} queued"
            )?;
            for (name, amount) in [
                ("payment limit", &position.payment_limit),
                ("balance floor", &position.balance_floor),
                ("low-balance alert", &position.low_balance_alert),
            ] {
                amount.iter().try_for_each(|amount| write!(formatter, "\n    {name} {amount}"))?;
            }
            for WindowLimitView { creditor, amount, window_ms, used } in &position.window_limits {
                let name =
                    creditor.map_or("outflow limit".into(), |x| format!("limit toward member {x}"));
                write!(formatter, "\n    {name} {amount} within {window_ms} ms, {used} used")?;
            }
        }
        Ok(())
    }
}
