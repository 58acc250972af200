//! The requests for receipts, headers, balances and payloads, and the checks of their responses.

use pelham_types::{
    AccountId, CertifiedBalances, EntryRange, FaultBounds, Header, HeaderProof, Height,
    Instruction, Receipt, TransferId,
    client_protocol::{ClientRequest, PayloadResult, ServerMessage},
};

use super::{
    Lookup, Reader,
    failover::{Answer, InvalidResponse, Query},
};
use crate::{CertifiedEntry, proof::ProvedRange};

pub(super) struct LookupQuery {
    pub debtor: AccountId,
    pub id: TransferId,
    pub min_height: Height,
}

/// The height that a read asks for: exactly `height`, or else the validator's newest from
/// `min_height` on.
#[derive(Clone, Copy)]
pub(super) struct HeightSelector {
    pub height: Option<Height>,
    pub min_height: Height,
}

pub(super) struct HeaderQuery(pub HeightSelector);

pub(super) struct BalancesQuery(pub HeightSelector);

/// Polls for the newest header. No certificate can show that a header is the newest, and neither
/// can its time, which a Byzantine proposer may postdate. So every answer is a claim, whose
/// verification raises the reader's known height.
pub(super) struct NewestHeaderQuery;

pub(super) struct PayloadsQuery<'a>(pub &'a [CertifiedEntry]);

const ANY_HEADER: HeaderQuery = HeaderQuery(HeightSelector { height: None, min_height: 0 });

impl Query for LookupQuery {
    type Output = Lookup;

    fn get_request(&self) -> ClientRequest {
        ClientRequest::Lookup { debtor: self.debtor, id: self.id, min_height: self.min_height }
    }

    async fn verify_response(
        &self,
        reader: &Reader,
        response: ServerMessage,
    ) -> Result<Answer<Lookup>, InvalidResponse> {
        match response {
            ServerMessage::Lookup { receipt: Some(receipt), .. } => {
                let Receipt { entry, position, merkle_path, proof, .. } = *receipt;
                reader.verify_header(&proof).await?;
                let entries = vec![entry];
                let range =
                    EntryRange { first_position: position, entries, merkle_proof: merkle_path };
                let entry = ProvedRange::new(&proof, range)?
                    .select_entries(|entry| {
                        (entry.debtor, entry.instruction.id) == (self.debtor, self.id)
                    })
                    .next();
                Ok(Answer::Proof(Lookup::Found(entry.ok_or(InvalidResponse::Mismatch)?)))
            }
            ServerMessage::Lookup { certified_height: height, .. } if height >= self.min_height => {
                Ok(Answer::Claim(Lookup::Absent { height }))
            }
            _ => Err(InvalidResponse::Mismatch),
        }
    }

    fn get_height(lookup: &Lookup) -> Height {
        match lookup {
            Lookup::Absent { height } => *height,
            Lookup::Found(entry) => entry.get_header().height,
        }
    }

    fn merge_claims(first: Lookup, second: Lookup) -> Lookup {
        std::cmp::min_by_key(first, second, Self::get_height)
    }
}

impl HeightSelector {
    fn check_answer<T>(self, header: &Header, output: T) -> Result<Answer<T>, InvalidResponse> {
        let is_matching =
            self.height.map_or(header.height >= self.min_height, |x| header.height == x);
        is_matching.then_some(Answer::Proof(output)).ok_or(InvalidResponse::Mismatch)
    }
}

impl Query for HeaderQuery {
    type Output = HeaderProof;

    fn get_request(&self) -> ClientRequest {
        ClientRequest::Header { height: self.0.height, min_height: self.0.min_height }
    }

    async fn verify_response(
        &self,
        reader: &Reader,
        response: ServerMessage,
    ) -> Result<Answer<HeaderProof>, InvalidResponse> {
        let ServerMessage::Header(proof) = response else { return Err(InvalidResponse::Mismatch) };
        reader.verify_header(&proof).await?;
        let header = proof.header;
        self.0.check_answer(&header, *proof)
    }
}

impl Query for NewestHeaderQuery {
    type Output = ();

    fn get_request(&self) -> ClientRequest {
        ANY_HEADER.get_request()
    }

    async fn verify_response(
        &self,
        reader: &Reader,
        response: ServerMessage,
    ) -> Result<Answer<()>, InvalidResponse> {
        ANY_HEADER.verify_response(reader, response).await.map(|_| Answer::Claim(()))
    }
}

impl Query for BalancesQuery {
    type Output = CertifiedBalances;

    fn get_request(&self) -> ClientRequest {
        ClientRequest::Balances { height: self.0.height, min_height: self.0.min_height }
    }

    async fn verify_response(
        &self,
        reader: &Reader,
        response: ServerMessage,
    ) -> Result<Answer<CertifiedBalances>, InvalidResponse> {
        let ServerMessage::Balances(state) = response else {
            return Err(InvalidResponse::Mismatch);
        };
        let header = state.proof.header;
        state.verify_root()?;
        reader.verify_header(&state.proof).await?;
        self.0.check_answer(&header, *state)
    }
}

impl Query for PayloadsQuery<'_> {
    type Output = Vec<PayloadResult>;
    const IS_CLAIM_COMMON: bool = false;

    fn get_request(&self) -> ClientRequest {
        ClientRequest::Payloads { cursors: self.0.iter().map(CertifiedEntry::get_cursor).collect() }
    }

    /// One honest validator's verdict holds, however far behind it is.
    fn count_required_claims(bounds: FaultBounds) -> usize {
        bounds.get_weak_quorum()
    }

    async fn verify_response(
        &self,
        _reader: &Reader,
        response: ServerMessage,
    ) -> Result<Answer<Vec<PayloadResult>>, InvalidResponse> {
        let ServerMessage::Payloads(payloads) = response else {
            return Err(InvalidResponse::Mismatch);
        };
        let mut pairs = Vec::with_capacity(self.0.len());
        for (entry, payload) in self.0.iter().zip(&payloads) {
            match payload {
                PayloadResult::Available(bytes) => {
                    pairs.push((&entry.get_entry().instruction, &bytes[..]));
                }
                PayloadResult::BadEncoding => {}
                PayloadResult::MissingKey => return Err(InvalidResponse::Mismatch),
            }
        }
        if payloads.len() != self.0.len() || Instruction::check_payloads(&pairs).contains(&false) {
            return Err(InvalidResponse::Mismatch);
        }
        let is_claim = payloads.contains(&PayloadResult::BadEncoding);
        Ok(if is_claim { Answer::Claim(payloads) } else { Answer::Proof(payloads) })
    }

    /// Keeps `BadEncoding` only where both validators claim it.
    fn merge_claims(first: Vec<PayloadResult>, second: Vec<PayloadResult>) -> Vec<PayloadResult> {
        let select_available = |(first, second)| match first {
            PayloadResult::BadEncoding => second,
            available => available,
        };
        first.into_iter().zip(second).map(select_available).collect()
    }
}
