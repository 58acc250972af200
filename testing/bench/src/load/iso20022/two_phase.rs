//! A creditor's answers by pacs.002, and the final outcomes in a debtor's stream.

use std::{collections::HashMap, fmt::Write, sync::Arc};

use anyhow::Result;
use pelham_client::Cursor;
use pelham_types::{AccountId, Height, Outcome, Partition, ReasonCode, TransferId};
use serde::Deserialize;
use tokio::time::sleep;

use super::{Connector, RETRY_INTERVAL, http::MessageResponse};
use crate::load::Responder;

/// The most answers in one pacs.002.
const MAX_MESSAGE_ANSWERS: usize = 256;

/// A payment's debtor and `UETR`, and the reason if it is rejected.
type PaymentAnswer = (AccountId, TransferId, Option<ReasonCode>);

#[derive(Deserialize)]
struct OutcomeEvent {
    id: TransferId,
    outcome: Outcome,
    height: Height,
    position: u32,
}

impl Connector {
    /// Answers the reservations of `payments`, with one message for those that have one delay.
    pub fn answer_payments(
        self: &Arc<Self>,
        responder: &Responder,
        payments: &[(AccountId, TransferId)],
    ) {
        let mut answers_by_delay = HashMap::<_, Vec<_>>::new();
        for &(debtor, id) in payments {
            if let Some((reason_code, delay)) = responder.decide_payment((debtor, id)) {
                answers_by_delay.entry(delay).or_default().push((debtor, id, reason_code));
            }
        }
        for (delay, answers) in answers_by_delay {
            for chunk in answers.chunks(MAX_MESSAGE_ANSWERS) {
                let (connector, message) = (Arc::clone(self), self.format_answers(chunk));
                tokio::spawn(async move {
                    if !delay.is_zero() {
                        sleep(delay).await;
                    }
                    connector.post_answers(message).await;
                });
            }
        }
    }

    /// Repeats `message` until each of its payments has a final status.
    async fn post_answers(&self, message: String) {
        loop {
            match self.get_http().post_message(message.clone().into(), None).await {
                Ok(MessageResponse::Report(report))
                    if str::from_utf8(&report).is_ok_and(|text| !text.contains(">PDNG<")) =>
                {
                    return;
                }
                Ok(MessageResponse::Refused(delay)) => sleep(delay).await,
                _ => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    fn format_answers(&self, answers: &[PaymentAnswer]) -> String {
        let configuration = &self.client.get_network().genesis_configuration;
        let mut text = format!(
            "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10\"><FIToFIPmtStsRpt>\
             <GrpHdr><MsgId>{}</MsgId><CreDtTm>2027-01-04T09:15:00Z</CreDtTm></GrpHdr>",
            answers[0].1.simple()
        );
        for (debtor, id, reason_code) in answers {
            let bic = configuration.get_account(*debtor).and_then(|account| account.bic.as_deref());
            let status = reason_code.map_or("<TxSts>ACCP</TxSts>".into(), |code| {
                format!("<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>{code}</Cd></Rsn></StsRsnInf>")
            });
            write!(
                text,
                "<TxInfAndSts><OrgnlUETR>{id}</OrgnlUETR>{status}\
                 <InstdAgt><FinInstnId><BICFI>{}</BICFI></FinInstnId></InstdAgt></TxInfAndSts>",
                bic.unwrap_or_default()
            )
            .expect("writing to a String cannot fail");
        }
        text + "</FIToFIPmtStsRpt></Document>"
    }

    /// Follows the final outcomes of the member's payments in `partition` from the first block.
    pub async fn stream_outcomes(
        &self,
        partition: Partition,
        mut on_outcome: impl FnMut(TransferId, Cursor, Outcome),
    ) -> Result<()> {
        let query = "direction=outgoing&references=false&rejected=true";
        self.read_events(query, partition, |events| {
            for data in events {
                let OutcomeEvent { id, outcome, height, position } = serde_json::from_str(data)?;
                on_outcome(id, Cursor { height, position }, outcome);
            }
            Ok(())
        })
        .await
    }
}
