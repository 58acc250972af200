//! `pelham transfer`: pays another member and waits for the certified outcome.

use anyhow::ensure;
use pelham_client::Transfer;
use pelham_iso20022::Parties;
use pelham_payments::settlement::check_attachment;
use pelham_types::{
    TransferId,
    input::{parse_deadline, parse_transfer_id},
};

use crate::{
    exit::Exit,
    output::print_note,
    payment::{PaymentArguments, TermsArguments},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The creditor: an index, a BIC or a clearing-system id, or an identifier in the directory.
    #[arg(long, value_name = "BANK")]
    to: String,
    /// Pay on behalf of this indirect participant of the member.
    #[arg(long, value_name = "BANK")]
    from: Option<String>,
    /// A UUID or any other unique reference. Repeating it is safe [default: a new UUID].
    #[arg(long, value_name = "ID", value_parser = |text: &str| parse_transfer_id(text).map(|_| text.to_owned()))]
    id: Option<String>,
    /// Do not settle after this time, such as 2027-01-04T17:00:00+01:00 [default: in 10 minutes,
    /// or after --timeout-ms].
    #[arg(long, value_name = "TIME", value_parser = parse_deadline)]
    deadline: Option<u64>,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    terms: TermsArguments,
}

pub async fn run(
    Arguments { to, from, id, deadline, payment, terms }: Arguments,
) -> anyhow::Result<Exit> {
    let terms = terms.to_terms(false)?;
    let session = payment.client.open_member_session().await?;
    let refuse = |message| session.qualify_refusal(anyhow::Error::msg(message));
    let routing = session.read_routing().await?;
    let build_transfer = |parties: Parties| {
        let creditor = parties.creditor;
        ensure!(creditor != session.member, "--to {to} is the paying member; name another member");
        let mut transfer = payment.build_transfer(&session, TransferId::now_v7(), creditor)?;
        parties
            .check_limit(session.find_currency(transfer.currency)?, transfer.amount)
            .map_err(refuse)?;
        let payload = parties.encode_payload(transfer.payload.into(), Default::default());
        (transfer.payload, transfer.expires_at_ms) =
            (payload.map_err(anyhow::Error::msg)?.into(), deadline);
        transfer.has_indirect_creditor = parties.has_indirect_creditor();
        Ok(id.iter().fold(transfer, |transfer, text| transfer.with_reference(text)))
    };
    let parties = Parties::parse(routing, session.member, from.as_deref(), &to).map_err(refuse);
    let check_payload = |transfer: Transfer| {
        let (configuration, copy) = (session.get_configuration(), terms.apply_to(transfer.clone()));
        check_attachment(configuration, session.member, &copy).map(|()| transfer).map_err(refuse)
    };
    let list_forms = || {
        let (configuration, member) = (session.get_configuration(), session.member);
        let forms =
            Parties::list_retry_forms(configuration, member, from.as_deref(), &to).into_iter();
        Vec::from_iter(forms.filter(|_| id.is_some()).filter_map(|x| build_transfer(x).ok()))
    };
    let transfer = match parties.and_then(build_transfer).and_then(check_payload) {
        Ok(transfer) => transfer,
        Err(refusal) => {
            return payment.report_retry(&session, &list_forms(), terms).await?.ok_or(refusal);
        }
    };
    if id.is_none() {
        // Printed first, so that the id survives a crash or a failure of standard output.
        print_note(format_args!("to retry this payment, add --id {}", transfer.id));
    }
    payment.submit_transfer(&session, terms.apply_to(transfer), terms, list_forms).await
}
