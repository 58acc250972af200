//! The checks that every input format applies to a payment before it is signed.

use pelham_types::{
    AccountId, Configuration, Currency, Instruction, OPERATOR, TransferId,
    input::{Notation, parse_amount},
};

use crate::{Reason, Rejection};

/// A payment that the ledger can reject only because of balances, time or an earlier use of its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Payment {
    /// The transfer id.
    pub id: TransferId,
    /// The member who is paid.
    pub creditor: AccountId,
    /// The currency.
    pub currency: Currency,
    /// Minor units, above zero.
    pub amount: i64,
}

impl Payment {
    /// Calls [`Self::parse`] for the amount of an XML message.
    pub fn new(
        configuration: &Configuration,
        id: TransferId,
        debtor: AccountId,
        creditor: AccountId,
        currency_text: &str,
        amount_text: &str,
    ) -> Result<Self, Rejection> {
        Self::parse(
            configuration,
            id,
            debtor,
            creditor,
            currency_text,
            amount_text,
            Notation::XmlDecimal,
        )
    }

    /// Returns whether `instruction` has the same creditor, currency and amount.
    pub fn has_values(&self, instruction: &Instruction) -> bool {
        (self.creditor, self.currency.code, self.amount)
            == (instruction.creditor, instruction.currency, instruction.amount)
    }

    /// Checks the parties, the currency code and the amount against `configuration`.
    pub fn parse(
        configuration: &Configuration,
        id: TransferId,
        debtor: AccountId,
        creditor: AccountId,
        currency_text: &str,
        amount_text: &str,
        notation: Notation,
    ) -> Result<Self, Rejection> {
        if debtor == OPERATOR {
            let detail =
                "the debtor is the operator, whose transfers create money; sign as a member";
            return Err(Rejection::new(Reason::Forbidden, detail));
        }
        if creditor == debtor {
            let detail = format!("the creditor is member {debtor}, which is also the debtor");
            return Err(Rejection::new(Reason::Forbidden, detail));
        }
        let (currency, amount) =
            parse_positive_amount(configuration, currency_text, amount_text, notation)?;
        Ok(Self { id, creditor, currency, amount })
    }
}

/// Returns a currency of `configuration`, and an amount above zero in its minor units.
pub fn parse_positive_amount(
    configuration: &Configuration,
    currency_text: &str,
    amount_text: &str,
    notation: Notation,
) -> Result<(Currency, i64), Rejection> {
    let code = currency_text.parse()?;
    let (_, currency) = configuration.find_currency(code).ok_or_else(|| {
        let codes: Vec<_> = configuration.currencies.iter().map(|c| c.code.to_string()).collect();
        let detail = format!("currency {code} is not settled; use {}", codes.join(", "));
        Rejection::new(Reason::UnknownCurrency, detail)
    })?;
    match parse_amount(amount_text, currency, notation)? {
        0 => Err(Rejection::new(Reason::ZeroAmount, "the amount is 0; it must be positive")),
        amount => Ok((currency, amount)),
    }
}
