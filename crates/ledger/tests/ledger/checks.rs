//! Every check, for every kind of payment, in every phase, under both rule versions.
//!
//! Bank 0 pays 100 to bank 1. A row's condition arises before the payment's first entry, or else while it is open.

use pelham_types::{
    AccountId, AccountStatus, Control, CurrencyCode, Instruction, Kind, Link, LinkLeg, OPERATOR,
    Operation, Outcome, Outcome::*, TransferId, client_protocol::Cursor,
};

use self::{Condition::*, PaymentKind::*};
use crate::{
    EUR,
    banks::{Banks, RESERVED, START_MS},
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum PaymentKind {
    Transfer,
    Funding,
    Defunding,
    Reservation,
    DefundingRequest,
    FundingRequest,
    QueuedTransfer,
    LinkedTransfer,
    LinkedReservation,
}

#[derive(Clone, Copy, Debug)]
enum Condition {
    Nothing,
    DeadlineAt(u64),
    Debtor(AccountId),
    Creditor(u16),
    Currency([u8; 3]),
    Amount(i64),
    Status(u16, AccountStatus),
    Flag(u16, Control),
    Limit(Control, i64),
    Funds(u16, i64),
    NoCapacity,
    OpenDefundingAboveLimit,
    ReplacedKey(u16),
    RotatedKey(u16),
}

/// The columns before the bar, with the first outcome of a valid payment.
const NEW_COLUMNS: [(PaymentKind, Outcome); 9] = [
    (Transfer, Settled),
    (Funding, Settled),
    (Defunding, Settled),
    (Reservation, Reserved),
    (DefundingRequest, Reserved),
    (FundingRequest, Reserved),
    (QueuedTransfer, Settled),
    (LinkedTransfer, Settled),
    (LinkedReservation, Reserved),
];
/// The columns after the bar. A valid payment settles.
const OPEN_COLUMNS: [PaymentKind; 5] =
    [Reservation, DefundingRequest, FundingRequest, QueuedTransfer, LinkedReservation];

const OUTFLOW: Control = Control::OutflowLimit { window_ms: 1000 };

/// A condition, its outcome, the cells under rule version 5, and those under version 4 if they differ.
/// A cell is `x` for that outcome, `.` for a valid payment's, `q` for `queued` and `r` for `reserved`.
#[rustfmt::skip]
const TABLE: &[(Condition, Outcome, &str, Option<&str>)] = &[
    (Nothing,                                   Settled,              ".........|.....", None),
    (DeadlineAt(START_MS - 1),                  Expired,              "...xxxx.x|", None),
    (DeadlineAt(START_MS + 8 * 86_400_000),     LimitExceeded,        "...xxxx.x|", None),
    (Debtor(OPERATOR),                          NotAuthorized,        "...xxxxxx|", None),
    (Creditor(99),                              UnknownCreditor,      "xx.x..xxx|", None),
    (Currency(*b"CHF"),                         UnknownCurrency,      "xxxxxxxxx|", None),
    (Amount(0),                                 InvalidAmount,        "xxxxxxxxx|", None),
    (Creditor(0),                               SelfTransfer,         "x..x..xxx|", None),
    (Status(0, AccountStatus::DebitsSuspended), DebtorSuspended,      "x..x..xxx|x..xx", None),
    (Status(1, AccountStatus::CreditsSuspended), CreditorSuspended,   "x..x..xxx|x..xx", None),
    (Status(1, AccountStatus::Removed),         CreditorRemoved,      "xx.x..xxx|x..xx", Some("xx.x..xxx|r..xx")),
    (ReplacedKey(0),                            DebtorKeyRevoked,     ".........|xxxxx", Some(".........|.....")),
    (ReplacedKey(1),                            CreditorKeyRevoked,   ".........|x..xx", Some(".........|.....")),
    (RotatedKey(0),                             Settled,              ".........|.....", None),
    (RotatedKey(1),                             Settled,              ".........|.....", None),
    (Flag(0, Control::Freeze { is_frozen: true }), DebtorFrozen,      "x..xx.xxx|...q.", None),
    (Limit(Control::PaymentLimit, 99),          PaymentLimitExceeded, "x..x..xxx|...q.", None),
    (Flag(1, Control::SignOff { is_signed_off: true }), CreditorSignedOff, "...x.....|.....", None),
    (Flag(1, Control::Acceptance { timeout_ms: Some(1000) }), AcceptanceRequired, "r.....xx.|...xx", Some("r.....xx.|....x")),
    (Funds(0, -901),                            InsufficientFunds,    "x.xxx.qxx|.....", None),
    (Limit(Control::BalanceFloor, 901),         LimitExceeded,        "x..x..qxx|...q.", None),
    (Limit(OUTFLOW, 99),                        LimitExceeded,        "x..x..qxx|...q.", None),
    (Limit(Control::BilateralLimit { window_ms: 1000 }, 99), LimitExceeded, "x..x..qxx|...q.", None),
    (OpenDefundingAboveLimit,                   LimitExceeded,        ".........|.....", Some("x..x..qxx|...q.")),
    (Funds(1, i64::MAX),                        BalanceOverflow,      "xx....qx.|x..qx", None),
    (Funds(0, i64::MAX - 1000),                 BalanceOverflow,      ".........|..x..", None),
    (NoCapacity,                                TooManyOpenPayments,  "...xxx..x|.....", None),
];

const PAYMENT_ID: TransferId = TransferId::from_u128(1 << 64);

fn apply_condition(banks: &mut Banks, condition: Condition) {
    let id = TransferId::nil();
    match condition {
        Status(member, status) => {
            banks.add_operation(Operation::SetStatus { member: AccountId(member), status });
        }
        Flag(member, control) => {
            banks.add_instruction(member, Instruction::new_control(id, control))
        }
        Limit(control, amount) => {
            let creditor =
                matches!(control, Control::BilateralLimit { .. }).then_some(AccountId(1));
            banks.add_instruction(0, Instruction::new_limit(id, control, creditor, EUR, amount));
        }
        Funds(member, amount) => banks.add_funding(member, amount),
        NoCapacity => banks
            .add_operation(Operation::SetOpenPaymentLimit { member: AccountId(0), limit: Some(0) }),
        OpenDefundingAboveLimit => {
            banks.add_funding(0, 500);
            banks.add_payment(RESERVED, 0, OPERATOR.0, 500);
            apply_condition(banks, Limit(OUTFLOW, 200));
        }
        ReplacedKey(member) => banks.replace_key(member),
        RotatedKey(member) => banks.rotate_key(member),
        Nothing | DeadlineAt(_) | Debtor(_) | Creditor(_) | Currency(_) | Amount(_) => {}
    }
}

/// Adds the payment. Returns the other leg of a linked reservation, which bank 2 has yet to send.
fn add_payment(banks: &mut Banks, kind: PaymentKind, condition: Condition) -> Option<Instruction> {
    let (debtor, creditor) = (AccountId(0), AccountId(1));
    let mut terms = LinkLeg { debtor, id: PAYMENT_ID, creditor, currency: EUR, amount: 100 };
    let mut deadline_ms = START_MS + 10_000;
    match condition {
        DeadlineAt(time_ms) => deadline_ms = time_ms,
        Debtor(debtor) => terms.debtor = debtor,
        Creditor(creditor) => terms.creditor = AccountId(creditor),
        Currency(code) => terms.currency = CurrencyCode(code),
        Amount(amount) => terms.amount = amount,
        _ => {}
    }
    let terms = match kind {
        Funding => LinkLeg { debtor: OPERATOR, ..terms },
        Defunding => LinkLeg { debtor: OPERATOR, creditor: debtor, amount: -terms.amount, ..terms },
        DefundingRequest => LinkLeg { creditor: OPERATOR, ..terms },
        FundingRequest => LinkLeg { creditor: OPERATOR, amount: -terms.amount, ..terms },
        _ => terms,
    };
    let other = LinkLeg {
        debtor: if kind == LinkedTransfer { terms.debtor } else { AccountId(2) },
        id: TransferId::from_u128(2 << 64),
        creditor: AccountId(3),
        currency: EUR,
        amount: 1,
    };
    let build_instruction = |LinkLeg { debtor, id, creditor, currency, amount }| {
        let kind = match kind {
            Transfer | Funding | Defunding => Kind::Transfer,
            Reservation | DefundingRequest | FundingRequest => Kind::Reservation { deadline_ms },
            QueuedTransfer => Kind::QueuedTransfer { deadline_ms, is_urgent: false },
            LinkedTransfer => Kind::LinkedTransfer { link: Link::new(&[terms, other]).unwrap() },
            LinkedReservation => {
                Link::build_reservation_kind(&[terms, other], debtor, id, deadline_ms).unwrap()
            }
        };
        Instruction { kind, ..Instruction::new(id, creditor, currency, amount, &[]) }
    };
    let legs = [terms, other].map(build_instruction);
    banks.add_bundle(terms.debtor.0, legs[..if kind == LinkedTransfer { 2 } else { 1 }].to_vec());
    (kind == LinkedReservation).then_some(legs[1])
}

fn find_first_outcome(mut banks: Banks, kind: PaymentKind, condition: Condition) -> Outcome {
    banks.add_funding(0, 1000);
    apply_condition(&mut banks, condition);
    banks.execute_block(0);
    add_payment(&mut banks, kind, condition);
    banks.execute_block(0)[0].outcome
}

/// Opens the payment, applies `condition`, and then supplies what the payment waits for.
fn find_last_outcome(mut banks: Banks, kind: PaymentKind, condition: Condition) -> Outcome {
    banks.add_funding(2, 1);
    if kind != QueuedTransfer {
        banks.add_funding(0, 1000);
    }
    banks.execute_block(0);
    let other_leg = add_payment(&mut banks, kind, condition);
    let first = banks.execute_block(0)[0];
    assert!(!first.outcome.is_final());
    apply_condition(&mut banks, condition);
    let mut entries = [vec![first], banks.execute_block(0)].concat();
    match other_leg {
        Some(leg) => banks.add_bundle(2, vec![leg]),
        None if kind == QueuedTransfer => banks.add_funding(0, 1000),
        None => {
            let answer = Instruction::new_accept(&first, Cursor { height: 2, position: 0 });
            banks.add_instruction(first.instruction.creditor.0, answer);
        }
    }
    entries.extend(banks.execute_block(0));
    assert!(banks.fixture.ledger.has_consistent_reservations());
    entries.iter().rfind(|entry| entry.instruction.id == PAYMENT_ID).unwrap().outcome
}

#[test]
fn each_cell_has_its_outcome() {
    let mut errors = Vec::new();
    for &(condition, outcome, cells, old_cells) in TABLE {
        for (rule_version, cells) in [(5, cells), (4, old_cells.unwrap_or(cells))] {
            let (new_cells, open_cells) = cells.split_once('|').unwrap();
            assert!(new_cells.len() == 9 && [0, 5].contains(&open_cells.len()), "{cells}");
            let new_cases = NEW_COLUMNS.into_iter().map(|(kind, valid)| (kind, valid, false));
            let open_cases = OPEN_COLUMNS.into_iter().map(|kind| (kind, Settled, true));
            for ((kind, valid, is_open), cell) in
                new_cases.chain(open_cases).zip(new_cells.chars().chain(open_cells.chars()))
            {
                let expected = match cell {
                    'x' => outcome,
                    'q' => Queued,
                    'r' => Reserved,
                    _ => valid,
                };
                let find_outcome = if is_open { find_last_outcome } else { find_first_outcome };
                let actual = find_outcome(Banks::with_rule_version(rule_version), kind, condition);
                errors.extend((actual != expected).then(|| {
                    format!("{condition:?}, {kind:?}, is_open {is_open}, version {rule_version}: {actual:?}")
                }));
            }
        }
    }
    assert_eq!(errors, [""; 0]);
}
