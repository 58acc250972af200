//! Generates payments from member 0, and the operations on them.

pub use pelham_iso20022::IdElement as Element;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

/// The number of a return that an earlier release has settled.
pub const RELEASED_RETURN_NUMBER: usize = 9;

/// The references that a message has beside `EndToEndId`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Elements {
    pub has_uetr: bool,
    pub has_transaction_id: bool,
}

/// One payment, as its debtor means it. No other has its amount.
#[derive(Clone, Debug)]
pub struct Payment {
    pub index: u32,
    pub creditor: u16,
    pub cents: u64,
    /// `pacs.008` or `pacs.009`.
    pub type_name: &'static str,
    pub message_id: String,
    pub uetr: String,
    /// The references that no copy omits. Only those can link a transfer or another `MsgId` to it.
    pub fixed: Elements,
    /// The one of those that is its id outside messages. Nothing links two transfers with two ids.
    pub transfer_element: Option<Element>,
    /// Whether an earlier release has paid it.
    pub is_released: bool,
}

/// A return of `cents` in the message with `number`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Return {
    pub number: usize,
    pub has_id: bool,
    pub cents: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Submit(Elements),
    SubmitWithNewMessageId(Elements),
    ResolveMessage(Elements),
    /// A CSV row, a JSON transfer, a command or a call of the library, whose id is this reference.
    Transfer(Element),
    Resolve {
        element: Element,
        is_transfer_id: bool,
    },
    Lookup(Element),
    RequestStatus {
        elements: Elements,
        has_message_id: bool,
    },
    SubmitReturn(Return, Elements),
    RequestReturnStatus(Return, Elements),
}

/// Operations that run at the same time, each with a number that selects its interface.
pub type Step = Vec<(Operation, usize)>;

impl Elements {
    pub const ALL: Self = Self { has_uetr: true, has_transaction_id: true };

    pub fn add_random(self, rng: &mut StdRng) -> Self {
        Self {
            has_uetr: self.has_uetr | rng.random::<bool>(),
            has_transaction_id: self.has_transaction_id | rng.random::<bool>(),
        }
    }

    pub fn intersect_with(self, other: Self) -> Self {
        Self {
            has_uetr: self.has_uetr && other.has_uetr,
            has_transaction_id: self.has_transaction_id && other.has_transaction_id,
        }
    }

    pub fn list_elements(self) -> Vec<Element> {
        let elements =
            [(self.has_transaction_id, Element::TransactionId), (self.has_uetr, Element::Uetr)];
        elements
            .into_iter()
            .filter_map(|(is_present, element)| is_present.then_some(element))
            .collect()
    }
}

impl Return {
    pub fn format_message_id(self) -> String {
        match self.number {
            RELEASED_RETURN_NUMBER => "RELEASED-RETURN".into(),
            number => format!("RETURN-MESSAGE-{number}"),
        }
    }
}

impl Payment {
    pub fn generate(index: u32, rng: &mut StdRng) -> Self {
        Self {
            index,
            creditor: 1,
            cents: 4001 + u64::from(index),
            type_name: ["pacs.008", "pacs.009"].choose(rng).unwrap(),
            message_id: format!("MESSAGE-{index}"),
            uetr: format!("{index:08}{}", &crate::UETR[8..]),
            fixed: Elements::default(),
            transfer_element: None,
            is_released: false,
        }
        .fix_references(Elements::default().add_random(rng), rng)
    }

    pub fn fix_references(self, fixed: Elements, rng: &mut StdRng) -> Self {
        Self { fixed, transfer_element: fixed.list_elements().choose(rng).copied(), ..self }
    }

    pub fn format_reference(&self, element: Element) -> String {
        match element {
            Element::Uetr => self.uetr.clone(),
            Element::TransactionId => format!("TX-{}", self.index),
            Element::EndToEndId => format!("E2E-{}", self.index),
        }
    }

    /// The last step submits the complete message. The payment with index 0 also starts with that.
    pub fn generate_steps(&self, rng: &mut StdRng) -> Vec<Step> {
        let returns = [0, 1, 2].map(|number| Return {
            number,
            has_id: rng.random(),
            cents: self.cents / rng.random_range(2..=3),
        });
        let mut generate_step = |_| {
            let operation_count = rng.random_range(1..=3);
            (0..operation_count)
                .map(|_| (self.generate_operation(&returns, rng), rng.random_range(0..60)))
                .collect()
        };
        let complete = vec![(Operation::Submit(Elements::ALL), 0)];
        let first = (self.index == 0).then(|| complete.clone());
        first.into_iter().chain((0..10).map(&mut generate_step)).chain([complete]).collect()
    }

    fn generate_operation(&self, returns: &[Return], rng: &mut StdRng) -> Operation {
        let (copy, stated) = (self.fixed.add_random(rng), Elements::default().add_random(rng));
        let (any, fixed) = (*Element::ALL.choose(rng).unwrap(), self.transfer_element);
        let item = *returns.choose(rng).unwrap();
        match (rng.random_range(0..20), fixed) {
            (0..3, Some(element)) => Operation::Transfer(element),
            (3..5, Some(_)) => Operation::SubmitWithNewMessageId(copy),
            (5, Some(element)) if !self.is_released => {
                Operation::Resolve { element, is_transfer_id: true }
            }
            (6..8, _) => Operation::Resolve { element: any, is_transfer_id: false },
            (8, _) => Operation::ResolveMessage(copy),
            (9, _) => Operation::Lookup(any),
            (10..12, _) => {
                Operation::RequestStatus { elements: stated, has_message_id: rng.random() }
            }
            (12..16, _) => Operation::SubmitReturn(item, if rng.random() { stated } else { copy }),
            (16, _) => Operation::RequestReturnStatus(item, stated),
            _ => Operation::Submit(copy),
        }
    }
}
