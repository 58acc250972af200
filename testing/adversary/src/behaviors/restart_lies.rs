//! Answers restart queries at once, claiming that nothing has happened or that too much has.

use pelham_types::{
    Statement, ValidatorIndex,
    frame::{Message, RestartAnswer},
};
use rand::Rng;

use super::{AddressedMessage, Behavior, Context};
use crate::Coalition;

#[derive(Default)]
pub(crate) struct RestartLies {
    queries: Vec<(ValidatorIndex, u128)>,
}

impl Behavior for RestartLies {
    fn observe_message(&mut self, _: &Coalition, peer: ValidatorIndex, message: &Message) {
        if let Message::RestartQuery(nonce) = message {
            self.queries.push((peer, *nonce));
        }
    }

    fn prepare_poll(&mut self, context: &mut Context) {
        let Coalition { network, client_key, .. } = context.coalition;
        for (peer, nonce) in self.queries.drain(..) {
            let mut notarization = network.get_first_notarization();
            if context.rng.random_ratio(1, 8) {
                notarization.block.round = u64::MAX - 1;
            }
            let forged = Statement::sign(&network.epoch_id, client_key, u64::MAX, &[]);
            let answer = RestartAnswer {
                nonces: vec![nonce],
                notarization,
                statement: context.rng.random::<bool>().then_some(forged),
                is_log_confirmed: true,
            };
            context.send_after(
                0,
                AddressedMessage::for_peer(peer, Message::RestartAnswer(Box::new(answer))),
            );
        }
    }
}
