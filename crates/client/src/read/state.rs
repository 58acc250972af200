//! Reads of the certified state: headers, balances and the configuration.

use std::time::Duration;

use pelham_types::{
    AccountId, CertifiedAccount, CertifiedBalances, CertifiedConfiguration, Configuration,
    HeaderProof, Height, ValidatorIndex,
    client_protocol::{ClientRequest, ServerMessage},
};
use tokio::time::{Instant, timeout_at};

use super::{ReadOptions, Reader, check_height, fetch::InvalidResponse};
use crate::{ReadError, credentials::Credentials};

/// A poll for the newest header serves the reads that start within this time after it.
const MAX_POLL_AGE: Duration = Duration::from_secs(1);

impl crate::Client {
    /// Returns a configuration with every change up to `height`, which the business date of an entry at that height
    /// needs. After a stream's page, [`Self::get_configuration`] has those of its entries.
    pub async fn prove_configuration(
        &self,
        height: Height,
        options: ReadOptions,
    ) -> Result<std::sync::Arc<Configuration>, ReadError> {
        self.reader.prove_height(height, options.validator).await.map(|()| self.get_configuration())
    }
}

impl Reader {
    pub async fn get_header(
        &self,
        height: Option<Height>,
        options: ReadOptions,
    ) -> Result<HeaderProof, ReadError> {
        let deadline = self.get_deadline();
        let min_height = self.select_min_height(height, options, deadline).await?;
        self.read_header(height, ReadOptions { min_height, ..options }, deadline).await
    }

    /// Returns one validator's newest header, which is at least that of a poll within `max_age`.
    pub async fn get_recent_header(
        &self,
        max_age: Duration,
        options: ReadOptions,
    ) -> Result<HeaderProof, ReadError> {
        let deadline = self.get_deadline();
        self.poll_ahead(max_age).await?;
        let min_height = self.get_min_height(options);
        self.read_header(None, ReadOptions { min_height, ..options }, deadline).await
    }

    async fn read_header(
        &self,
        height: Option<Height>,
        ReadOptions { validator, min_height }: ReadOptions,
        deadline: Instant,
    ) -> Result<HeaderProof, ReadError> {
        let fetch = self.start_fetch(ClientRequest::Header { height, min_height }, validator);
        let verify = |response| self.verify_header_response(response, height, min_height);
        fetch.with_deadline(deadline).next_answer(1, verify).await
    }

    pub async fn get_balances(
        &self,
        height: Option<Height>,
        options: ReadOptions,
    ) -> Result<CertifiedBalances, ReadError> {
        let deadline = self.get_deadline();
        let min_height = self.select_min_height(height, options, deadline).await?;
        let verify = |response| async move {
            let ServerMessage::Balances(state) = response else {
                return Err(InvalidResponse::Mismatch);
            };
            state.verify_root()?;
            self.verify_height(&state.proof, height, min_height).await.map(|()| *state)
        };
        let request = ClientRequest::Balances { height, min_height };
        self.start_fetch(request, options.validator)
            .with_deadline(deadline)
            .next_answer(1, verify)
            .await
    }

    pub async fn get_account(
        &self,
        account: AccountId,
        options: ReadOptions,
    ) -> Result<CertifiedAccount, ReadError> {
        let deadline = self.get_deadline();
        let min_height = self.select_min_height(None, options, deadline).await?;
        let verify = |response| async move {
            let certified = match response {
                ServerMessage::Account(certified) if certified.account == account => certified,
                _ => return Err(InvalidResponse::Mismatch),
            };
            certified.verify_commitment()?;
            self.verify_height(&certified.proof, None, min_height).await.map(|()| *certified)
        };
        let fetch =
            self.start_fetch(ClientRequest::Account { account, min_height }, options.validator);
        fetch.with_deadline(deadline).next_answer(1, verify).await
    }

    pub async fn fetch_configuration(
        &self,
        options: ReadOptions,
    ) -> Result<CertifiedConfiguration, ReadError> {
        let (deadline, validator) = (self.get_deadline(), options.validator);
        let read = async {
            // Any certified configuration is adopted, even if too few validators answer the poll.
            let first = self.read_configuration(options.min_height, validator, deadline).await?;
            let min_height = self.select_min_height(None, options, deadline).await?;
            if first.proof.header.height >= min_height {
                return Ok(first);
            }
            self.read_configuration(min_height, validator, deadline).await
        };
        self.endpoint.run_until_refused(read).await
    }

    /// Reads the configuration of a new client, and returns the account whose current key it has.
    pub async fn fetch_first_configuration(
        &self,
        options: ReadOptions,
    ) -> Result<AccountId, ReadError> {
        let deadline = self.get_deadline();
        if options.validator.is_some() {
            // Any validator's configuration may reveal the new address of the named one.
            let read_any = async {
                self.read_configuration(0, None, deadline).await.ok();
                std::future::pending().await
            };
            tokio::select! {
                result = self.read_configuration(0, options.validator, deadline) => drop(result?),
                () = read_any => {}
            }
        } else {
            self.poll_validators(Duration::ZERO, deadline).await?;
        }
        let find_owner = |configuration: &Configuration, credentials: &Credentials| {
            let (owner, record) = configuration.find_key(&credentials.key.get_public_key())?;
            record.revoked_height.is_none().then_some(owner)
        };
        loop {
            let (credentials, configuration) =
                (self.endpoint.get_credentials(), self.endpoint.get_configuration());
            if configuration.find_key(&credentials.key.get_public_key()).is_some() {
                let owner = timeout_at(deadline, self.endpoint.wait_for_key(find_owner)).await;
                return owner.map_err(|_| self.build_timeout_error("the key is being replaced"));
            }
            // A validator accepts a key once it has executed its addition, before the certificate.
            let height = self.get_min_height(ReadOptions::default()) + 1;
            self.read_configuration(height, options.validator, deadline).await?;
        }
    }

    /// Like [`Self::refresh_configuration`], and returns whether that succeeded and lists the own
    /// key. A gateway's first header and pushed configuration may both precede a rotation.
    pub async fn refresh_keys(&self, min_height: Height) -> bool {
        let own_key = self.endpoint.get_credentials().key.get_public_key();
        let has_own_key = || self.endpoint.get_configuration().find_key(&own_key).is_some();
        if has_own_key() {
            return self.refresh_configuration(min_height).await.is_ok();
        }
        self.read_configuration(min_height, None, self.get_deadline()).await.is_ok()
            && has_own_key()
    }

    /// Adopts the configuration as of `min_height` or later. One validator's answer proves it.
    pub async fn refresh_configuration(&self, min_height: Height) -> Result<(), ReadError> {
        self.prove_height(min_height, None).await
    }

    /// Like [`Self::refresh_configuration`], from `validator` if there is one.
    pub(super) async fn prove_height(
        &self,
        min_height: Height,
        validator: Option<ValidatorIndex>,
    ) -> Result<(), ReadError> {
        if !self.endpoint.is_configuration_proved(min_height) {
            self.read_configuration(min_height, validator, self.get_deadline()).await?;
        }
        Ok(())
    }

    pub(super) async fn read_configuration(
        &self,
        min_height: Height,
        validator: Option<ValidatorIndex>,
        deadline: Instant,
    ) -> Result<CertifiedConfiguration, ReadError> {
        let base = &self.endpoint.get_configuration();
        let verify = |response| async move {
            match response {
                ServerMessage::Configuration(x) if x.proof.header.height >= min_height => {
                    let certified = self.endpoint.adopt_delta(base, &x).await?;
                    self.record_height(x.proof.header.height);
                    Ok(certified)
                }
                _ => Err(InvalidResponse::Mismatch),
            }
        };
        let known_parts = base.get_part_hashes().into();
        let fetch =
            self.start_fetch(ClientRequest::Configuration { min_height, known_parts }, validator);
        fetch.with_deadline(deadline).next_answer(1, verify).await
    }

    /// Returns the `min_height` for a read of `height`, or of the newest height if that is `None`.
    async fn select_min_height(
        &self,
        height: Option<Height>,
        options: ReadOptions,
        deadline: Instant,
    ) -> Result<Height, ReadError> {
        if height.is_some() || options.validator.is_some() {
            return check_height(height.unwrap_or(1)).map(|()| options.min_height);
        }
        self.poll_validators(MAX_POLL_AGE, deadline).await?;
        Ok(self.get_min_height(options))
    }

    pub(super) async fn verify_header_response(
        &self,
        response: ServerMessage,
        height: Option<Height>,
        min_height: Height,
    ) -> Result<HeaderProof, InvalidResponse> {
        let ServerMessage::Header(proof) = response else { return Err(InvalidResponse::Mismatch) };
        self.verify_height(&proof, height, min_height).await.map(|()| *proof)
    }

    /// Verifies that `proof` is for exactly `height`, or else for `min_height` or a later one.
    async fn verify_height(
        &self,
        proof: &HeaderProof,
        height: Option<Height>,
        min_height: Height,
    ) -> Result<(), InvalidResponse> {
        self.verify_header(proof).await?;
        let actual_height = proof.header.height;
        let is_matching = height.map_or(actual_height >= min_height, |x| actual_height == x);
        is_matching.then_some(()).ok_or(InvalidResponse::Mismatch)
    }
}
