//! The hooks that make a validator process Byzantine, or make it leak the proposer.

use std::{
    sync::{Arc, mpsc},
    thread,
};

use anyhow::Result;
use parking_lot::Mutex;
use pelham_adversary::{
    Coalition, Control, LeakyNode, Strategy, TagOracle, corrupt_response, create_byzantine_node,
    create_message_filter, rewrite_packet,
};
use pelham_cluster::Cluster;
use pelham_config::{ValidatorConfig, load_secret};
use pelham_runtime::{HookContext, Hooks};
use pelham_types::{AccountId, Round, ValidatorIndex, ValidatorKeys};
use serde::{Deserialize, Serialize};

use crate::{deployment::load_ring_keys, system::get_unix_us};

/// The tags are compared this many rounds ahead, so that the work does not delay a frame.
const ORACLE_LEAD_ROUNDS: usize = 16;

/// The validators below `honest_count` are not Byzantine. Those in `partially_cut` lose links.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Misbehavior {
    Byzantine {
        strategy: Strategy,
        honest_count: usize,
        seed: u64,
        partially_cut: Vec<ValidatorIndex>,
    },
    Leaky {
        control: Control,
        honest_count: usize,
    },
}

impl Misbehavior {
    /// Installs the innermost wrapper of the validator that `config` describes.
    pub fn install_hooks(
        self,
        hooks: &mut Hooks,
        cluster: &Cluster,
        config: &ValidatorConfig,
    ) -> Result<()> {
        let keys: ValidatorKeys = load_secret(&config.key_file)?;
        match self {
            Self::Byzantine { strategy, honest_count, seed, partially_cut } => {
                let (own_index, client_key) = (
                    keys.index,
                    cluster
                        .load_credentials(AccountId::from_genesis_validator(keys.index))?
                        .get_signing_key()
                        .clone(),
                );
                hooks.wrap_node =
                    Some(Box::new(move |validator, HookContext { network, cryptography, .. }| {
                        let members = network.bounds.iter_members().skip(honest_count).collect();
                        let coalition = Coalition {
                            network,
                            members,
                            partially_cut: partially_cut.into_iter().collect(),
                            seed,
                            own_index,
                            cryptography,
                            client_key,
                        };
                        create_byzantine_node(validator, strategy, coalition)
                    }));
                hooks.packet_filter =
                    Some(Box::new(move |now_us, packet| rewrite_packet(own_index, now_us, packet)));
                let timing = cluster.get_network().genesis.timing;
                hooks.message_filter = Some(Arc::new(create_message_filter(strategy, timing)));
                hooks.response_filter = Some(Arc::new(move |_, _, response| {
                    corrupt_response(strategy, response, &mut rand::rng())
                }));
            }
            Self::Leaky { control, honest_count } => {
                let has_low_tag = start_tag_oracle(cluster, keys, honest_count)?;
                hooks.wrap_node = Some(Box::new(move |validator, _| {
                    Box::new(LeakyNode::new(validator, control, has_low_tag, |_| get_unix_us()))
                }));
            }
        }
        Ok(())
    }
}

/// Returns whether `keys` has one of a round's k / 3 lowest honest tags. That leaves the attacker,
/// who has k suspects, some room for noise.
fn start_tag_oracle(
    cluster: &Cluster,
    keys: ValidatorKeys,
    honest_count: usize,
) -> Result<TagOracle> {
    let ring = cluster.get_network().build_ring()?;
    let honest_keys = load_ring_keys(cluster, ValidatorIndex::iter_first(honest_count).collect())?;
    let low_tag_count = (cluster.get_network().bounds.silenced_count / 3).max(1);
    let has_low_tag = move |round: Round| {
        let compute_rank = |key| ring.compute_tag(key, round).get_rank();
        let own_rank = compute_rank(&keys.ring);
        let mut lower_keys = honest_keys.iter().filter(|(_, key)| compute_rank(key) < own_rank);
        lower_keys.nth(low_tag_count - 1).is_none()
    };
    let (sender, receiver) = mpsc::sync_channel(ORACLE_LEAD_ROUNDS);
    let produce_answers =
        move || (1..).try_for_each(|round| sender.send((round, has_low_tag(round))));
    thread::Builder::new().name("tag-oracle".into()).spawn(produce_answers)?;
    let answers = Mutex::new(receiver.into_iter().peekable());
    Ok(Arc::new(move |round| {
        let mut answers = answers.lock();
        while answers.next_if(|(answered_round, _)| *answered_round < round).is_some() {}
        answers.peek() == Some(&(round, true))
    }))
}
