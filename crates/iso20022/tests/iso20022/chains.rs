//! Every position of the signing member in every chain of banks, against a simple model.

#![allow(clippy::unwrap_used, reason = "a failed setup fails the test")]

use pelham_iso20022::Message;
use pelham_types::{AccountId, Configuration, FaultBounds, development::DevelopmentNetwork};

const ROLES: [&str; 7] =
    ["Dbtr", "DbtrAgt", "IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3", "CdtrAgt", "Cdtr"];

/// The member in each role that is present. The signer is member 0.
type Chain = Vec<(&'static str, u16)>;

/// Returns the creditor, or the reason's code.
fn compute_expected(chain: &Chain) -> Result<u16, &'static str> {
    let has_role = |name: &str| chain.iter().any(|(role, _)| *role == name);
    if (has_role("IntrmyAgt2") && !has_role("IntrmyAgt1"))
        || (has_role("IntrmyAgt3") && !has_role("IntrmyAgt2"))
    {
        return Err("AGNT");
    }
    if !has_role("CdtrAgt") && !has_role("Cdtr") {
        return Err("FF01");
    }
    let Some(first) = chain.iter().position(|(_, member)| *member == 0) else {
        return Ok(chain.iter().find(|(role, _)| !role.starts_with("Dbtr")).unwrap().1);
    };
    // The banks after the signer's first position, and after a second one.
    let mut later = chain[first..].split(|(_, member)| *member == 0).filter(|x| !x.is_empty());
    match (later.next(), later.next()) {
        (None, _) => Err("AG01"),
        (Some(banks), None) => Ok(banks[0].1),
        (Some(_), Some(_)) => Err("AGNT"),
    }
}

fn build_message(configuration: &Configuration, chain: &Chain, is_return: bool) -> String {
    let format_bank = |&(role, member): &(&str, u16)| {
        let bic = configuration.members[usize::from(member)].bic.as_ref().unwrap();
        let bank = format!("<FinInstnId><BICFI>{bic}</BICFI></FinInstnId>");
        match is_return && ["Dbtr", "Cdtr"].contains(&role) {
            true => format!("<{role}><Agt>{bank}</Agt></{role}>"),
            false => format!("<{role}>{bank}</{role}>"),
        }
    };
    let (sender, banks) =
        (format_bank(&("InstgAgt", 0)), String::from_iter(chain.iter().map(format_bank)));
    let header = "<GrpHdr><MsgId>M</MsgId></GrpHdr>";
    match is_return {
        true => format!(
            "<PmtRtr>{header}<TxInf><OrgnlTxId>T</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy='EUR'>1\
             </RtrdIntrBkSttlmAmt>{sender}<RtrChain>{banks}</RtrChain></TxInf></PmtRtr>"
        ),
        false => format!(
            "<FICdtTrf>{header}<CdtTrfTxInf><PmtId><TxId>T</TxId></PmtId><IntrBkSttlmAmt \
             Ccy='EUR'>1</IntrBkSttlmAmt>{sender}{banks}</CdtTrfTxInf></FICdtTrf>"
        ),
    }
}

#[test]
fn the_bank_after_the_signing_member_is_paid_in_every_chain() {
    let bounds = FaultBounds::from_validator_count(8).unwrap();
    let network = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let configuration = Configuration::from_genesis(&network.genesis);
    // Digit `i` of `mix` makes role `i` absent, the signer, or member `i + 1`.
    for mix in 0..3usize.pow(ROLES.len() as u32) {
        let chain = Vec::from_iter((0..).zip(ROLES).filter_map(|(index, role)| {
            Some((role, [None, Some(0), Some(index + 1)][mix / 3usize.pow(index.into()) % 3]?))
        }));
        for is_return in [false, true] {
            let text = build_message(&configuration, &chain, is_return);
            let message = Message::parse(text.as_bytes()).unwrap();
            assert_eq!(message.rejection, None, "{text}");
            let payment = message.transactions[0].resolve_payment(&configuration, AccountId(0));
            let actual =
                payment.as_ref().map(|x| x.creditor.0).map_err(|error| error.reason.get_code());
            assert_eq!(actual, compute_expected(&chain), "{text}");
        }
    }
}
