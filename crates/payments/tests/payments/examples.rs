//! The example messages, and edits of their text. The connector's tests share this file.

pub const PACS008: &str = include_str!("../../../../examples/messages/pacs008.xml");
pub const PACS004: &str = include_str!("../../../../examples/messages/pacs004.xml");
pub const PACS028: &str = include_str!("../../../../examples/messages/pacs028.xml");
pub const CAMT056: &str = include_str!("../../../../examples/messages/camt056.xml");
pub const CAMT029: &str = include_str!("../../../../examples/messages/camt029.xml");
/// The UETR of [`PACS008`].
pub const UETR: &str = "3f6c1b52-9d0e-4a77-8c35-51e2a4b7d908";

/// Returns a payment of 125.50 EUR in which all references follow from `index`. The
/// space-separated `names` select those beside `EndToEndId`.
pub fn build_message(index: u32, names: &str) -> String {
    let format_reference = |name| match name {
        "TxId" => format!("<TxId>TX-{index}</TxId>"),
        "UETR" => format!("<UETR>{index:08}{}</UETR>", &UETR[8..]),
        _ => format!("<UETR>{index:08}-0000{}</UETR>", &UETR[13..]),
    };
    let references: String = names.split_whitespace().map(format_reference).collect();
    let text = PACS008.replace(&format!("<UETR>{UETR}</UETR>"), &references);
    text.replace("EXAMPLE-0008", &format!("M-{index}")).replace("-4471", &format!("-{index}"))
}

/// Returns the first of `messages`, pacs.008 or pacs.004, with the one transaction of each.
pub fn combine_messages(messages: impl IntoIterator<Item = String>) -> String {
    let messages = Vec::from_iter(messages);
    let get_transaction = |message: &String| {
        let (_, body) = message.split_once("</GrpHdr>").unwrap();
        body[..body.find("</FIToFI").or(body.find("</PmtRtr>")).unwrap()].to_owned()
    };
    let transactions = String::from_iter(messages.iter().map(get_transaction));
    let first = messages[0].replace("Txs>1<", &format!("Txs>{}<", messages.len()));
    first.replace(&get_transaction(&first), &transactions)
}

/// Replaces the first element called `name`.
pub fn replace_element(message: &str, name: &str, replacement: &str) -> String {
    let (before, remainder) = message.split_once(&format!("<{name}")).unwrap();
    format!("{before}{replacement}{}", remainder.split_once(&format!("</{name}>")).unwrap().1)
}

pub fn format_agent(role: &str, bic: &str) -> String {
    format!("<{role}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{role}>")
}

pub fn build_return(id: &str, amount: &str) -> String {
    PACS004.replace("RETURN-1", id).replace("EXAMPLE-0004", id).replace("120.00", amount)
}

/// Replaces what `template` states about the original with the space-separated `NAME=TEXT` items.
pub fn name_original(template: &str, items: &str) -> String {
    let format_item = |item: &str| match item.split_once('=').unwrap() {
        (name @ ("pacs.008" | "pacs.004"), id) => format!(
            "<OrgnlGrpInf><OrgnlMsgId>{id}</OrgnlMsgId><OrgnlMsgNmId>{name}</OrgnlMsgNmId></OrgnlGrpInf>"
        ),
        ("Amount", text) => {
            format!("<OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>{text}</IntrBkSttlmAmt></OrgnlTxRef>")
        }
        ("InstdAgt", bic) => format_agent("InstdAgt", bic),
        ("ClrSysRef", text) => format!("<ClrSysRef>{text}</ClrSysRef>"),
        (name, text) => format!("<Orgnl{name}>{text}</Orgnl{name}>"),
    };
    let names = ["OrgnlGrpInf", "OrgnlEndToEndId", "OrgnlIntrBkSttlmAmt"].into_iter();
    let message = (names.filter(|name| template.contains(name)))
        .fold(template.to_owned(), |message, name| replace_element(&message, name, ""));
    replace_element(&message, "OrgnlUETR", &String::from_iter(items.split(' ').map(format_item)))
}

pub fn add_element(message: &str, element: &str) -> String {
    message.replace("<ChrgBr>", &format!("{element}<ChrgBr>"))
}
