//! Reads the certified configuration.

use pelham_types::{
    CertifiedConfiguration, Height,
    client_protocol::{ClientRequest, ServerMessage},
};

use super::{
    ReadOptions, Reader,
    failover::{Answer, InvalidResponse, Query},
};
use crate::ReadError;

struct ConfigurationQuery {
    min_height: Height,
}

impl Reader {
    /// Like [`Self::refresh_configuration`], and returns whether that succeeded and lists the own
    /// key. A gateway's first header and pushed configuration may both precede a rotation.
    pub async fn refresh_keys(&self, min_height: Height) -> bool {
        let own_key = self.endpoint.get_credentials().key.get_public_key();
        let has_own_key = || self.endpoint.get_configuration().find_key(&own_key).is_some();
        match has_own_key() {
            true => self.refresh_configuration(min_height).await.is_ok(),
            false => {
                self.run_query(&ConfigurationQuery { min_height }, None).await.is_ok()
                    && has_own_key()
            }
        }
    }

    /// Adopts the configuration as of `min_height` or later. One validator's answer proves it.
    pub async fn refresh_configuration(&self, min_height: Height) -> Result<(), ReadError> {
        if self.endpoint.is_configuration_proved(min_height) {
            return Ok(());
        }
        self.run_query(&ConfigurationQuery { min_height }, None).await.map(drop)
    }

    pub async fn fetch_configuration(
        &self,
        options: ReadOptions,
    ) -> Result<CertifiedConfiguration, ReadError> {
        let deadline = self.get_deadline();
        let read = async {
            // Any certified configuration is adopted, even if too few validators answer the poll.
            let mut query = ConfigurationQuery { min_height: options.min_height };
            let first =
                self.run_query_until(&query, options.validator, deadline).await?.into_inner();
            query.min_height =
                self.select_current_height(None, options, deadline).await?.min_height;
            if first.proof.header.height >= query.min_height {
                return Ok(first);
            }
            Ok(self.run_query_until(&query, options.validator, deadline).await?.into_inner())
        };
        tokio::select! {
            biased;
            result = read => result,
            () = self.endpoint.wait_until_refused() => Err(ReadError::KeyRefused),
        }
    }
}

impl Query for ConfigurationQuery {
    type Output = CertifiedConfiguration;

    fn get_request(&self) -> ClientRequest {
        ClientRequest::Configuration { min_height: self.min_height }
    }

    async fn verify_response(
        &self,
        reader: &Reader,
        response: ServerMessage,
    ) -> Result<Answer<CertifiedConfiguration>, InvalidResponse> {
        match response {
            ServerMessage::Configuration(certified)
                if certified.proof.header.height >= self.min_height =>
            {
                reader.endpoint.adopt_configuration(&certified).await?;
                reader.record_height(certified.proof.header.height);
                Ok(Answer::Proof(*certified))
            }
            _ => Err(InvalidResponse::Mismatch),
        }
    }
}
