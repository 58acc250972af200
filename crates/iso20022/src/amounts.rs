//! Checks that the other amounts of a message agree with the settlement amounts.

use crate::{
    Reason, Rejection,
    document::{find_text, get_text},
    message_type::AmountNames,
    tree::Node,
};

/// The schemas allow 18 digits in all, of which up to 17 are decimal digits.
const SCALE: usize = 17;

/// No rate between two of these is quoted for 100 units. They are near parity, so that reading
/// would accept an amount in minor units.
const UNIT_QUOTED_CURRENCIES: [&str; 8] = ["AUD", "CAD", "CHF", "EUR", "GBP", "NZD", "SGD", "USD"];

/// Checks `CtrlSum` and the total amount against `transactions`.
pub(crate) fn check_totals(
    group_header: Node,
    transactions: &[Node],
    AmountNames { settled, total, .. }: AmountNames,
) -> Result<(), Rejection> {
    let iter_amounts = || transactions.iter().map(|item| item.find_element(settled));
    for name in ["CtrlSum", total] {
        let Some(total) = group_header.find_element(name) else { continue };
        let Some(text) = get_text(total) else { continue };
        let problem =
            if sum_amounts(iter_amounts()).is_none_or(|sum| parse_value(total) != Some(sum)) {
                format!("is not the sum of the {settled} values")
            } else if name != "CtrlSum"
                && !iter_amounts().flatten().all(|amount| has_same_currency(amount, total))
            {
                format!("has another currency than an {settled}")
            } else {
                continue;
            };
        return Err(Rejection::new(Reason::WrongControlSum, format!("{name} {text} {problem}")));
    }
    Ok(())
}

/// Checks that charges, a return's compensation or an exchange rate explain any difference between
/// the instructed amount and the settlement amount.
pub(crate) fn check_instructed_amount(
    transaction: Node,
    names: AmountNames,
) -> Result<(), Rejection> {
    let find_amount =
        |name| transaction.find_element(name).filter(|item| get_text(*item).is_some());
    let (Some(settled), Some(instructed)) =
        (find_amount(names.settled), find_amount(names.instructed))
    else {
        return Ok(());
    };
    let rate = find_text(transaction, "XchgRate")
        .or_else(|| find_text(transaction, "AgrdRate/PreAgrdXchgRate"));
    let charges: Vec<_> = transaction
        .iter_children("ChrgsInf")
        .filter_map(|charge| charge.find_element("Amt").or(charge.find_element("ChrgsAmt")))
        .chain(find_amount("CompstnAmt"))
        .filter(|charge| parse_value(*charge) != Some(0))
        .collect();
    let AmountNames { settled: settled_name, instructed: instructed_name, .. } = names;
    let problem = match (has_same_currency(settled, instructed), rate) {
        (false, None) => {
            format!(
                "{instructed_name} has another currency than {settled_name}, but XchgRate is absent"
            )
        }
        (false, Some(rate)) if !is_converted(settled, instructed, &rate, &charges) => {
            format!("XchgRate and ChrgsInf do not convert {instructed_name} to {settled_name}")
        }
        (true, Some(rate)) if parse_decimal(&rate) != parse_decimal("1") => {
            format!("XchgRate is not 1, but {instructed_name} has the currency of {settled_name}")
        }
        (true, _) if !is_explained_by_charges(settled, instructed, &charges) => {
            format!(
                "{settled_name} differs from {instructed_name} by more than the charges in ChrgsInf"
            )
        }
        _ => return Ok(()),
    };
    Err(Rejection::new(Reason::WrongAmount, problem))
}

/// A charge is deducted, prepaid or billed separately, so the sum is only an upper bound. Charges in
/// another currency have no rate, and count as half of the instructed amount. A malformed `settled` passes, because the payment's own checks give the more exact reason.
fn is_explained_by_charges(settled: Node, instructed: Node, charges: &[Node]) -> bool {
    let Some(settled_value) = parse_value(settled) else { return true };
    let (comparable, foreign): (Vec<_>, Vec<_>) =
        charges.iter().copied().partition(|charge| has_same_currency(*charge, settled));
    let bound = sum_amounts(comparable.into_iter().map(Some));
    parse_value(instructed).zip(bound).is_some_and(|(value, bound)| {
        let foreign_bound = if foreign.is_empty() { 0 } else { value / 2 };
        value.abs_diff(settled_value) <= bound.saturating_add(foreign_bound)
    })
}

/// Rates are rounded, and quoted in either direction for 1 or 100 units, so this detects only a
/// gross error. No result of this floating-point arithmetic is paid.
fn is_converted(settled: Node, instructed: Node, rate: &str, charges: &[Node]) -> bool {
    const RELATIVE_TOLERANCE: f64 = 0.02;
    let to_float = |value: Option<u128>| value.map_or(f64::NAN, |value| value as f64 / 1e17);
    let get_value = |amount: Node| to_float(parse_value(amount));
    let rate = to_float(parse_decimal(rate));
    let is_unit_quoted = |amount: Node| {
        let code = amount.get_currency().unwrap_or_default();
        UNIT_QUOTED_CURRENCIES.iter().any(|listed| listed.eq_ignore_ascii_case(code))
    };
    let (comparable, foreign): (Vec<_>, Vec<_>) = (charges.iter().copied()).partition(|charge| {
        has_same_currency(*charge, settled) || has_same_currency(*charge, instructed)
    });
    let factor_count = if is_unit_quoted(settled) && is_unit_quoted(instructed) { 2 } else { 4 };
    [rate, 1.0 / rate, rate / 100.0, 100.0 / rate].into_iter().take(factor_count).any(|factor| {
        let convert = |amount: &Node| {
            get_value(*amount) * if has_same_currency(*amount, settled) { 1.0 } else { factor }
        };
        let rounding = 1.0 + get_value(settled) * RELATIVE_TOLERANCE;
        let foreign_bound = if foreign.is_empty() { 0.0 } else { convert(&instructed) / 2.0 };
        let tolerance = rounding + foreign_bound + comparable.iter().map(convert).sum::<f64>();
        (convert(&instructed) - get_value(settled)).abs() <= tolerance
    })
}

fn has_same_currency(left: Node, right: Node) -> bool {
    left.get_currency().zip(right.get_currency()).is_some_and(|(a, b)| a.eq_ignore_ascii_case(b))
}

/// Returns `None` if an amount is absent or malformed, or the sum overflows.
fn sum_amounts<'a, 'input: 'a>(
    mut amounts: impl Iterator<Item = Option<Node<'a, 'input>>>,
) -> Option<u128> {
    amounts.try_fold(0_u128, |sum, amount| sum.checked_add(parse_value(amount?)?))
}

fn parse_value(amount: Node) -> Option<u128> {
    parse_decimal(&get_text(amount)?)
}

/// Converts a non-negative `xs:decimal` of any currency to units of 10^-[`SCALE`].
pub(crate) fn parse_decimal(text: &str) -> Option<u128> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let fraction = Some(fraction.trim_end_matches('0')).filter(|digits| digits.len() <= SCALE)?;
    format!("{whole}{fraction:0<SCALE$}").parse().ok()
}
