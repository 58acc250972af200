//! Gives the validators an ID set that is large from the start.

use std::{fs, num::NonZeroU64, path::Path, sync::Arc};

use anyhow::Result;
use pelham_config::ValidatorConfig;
use pelham_execution::{
    StoreConfig,
    generated_store::{assign_generated_store, generate_store},
};
use pelham_runtime::Hooks;
use pelham_storage::DiskFileSystem;
use pelham_types::peer_protocol::{PeerRequest, PeerResponse};

use crate::deployment::Deployment;

const SEGMENT_BYTES: u32 = 256 << 20;
const STORE_PREFIX: &str = "store.";
const ID_CHAIN_PREFIX: &str = "store.history.ids";

/// Generates one store with `id_count` IDs. The other local validators share its immutable files.
pub fn install_initial_ids(deployment: &Deployment, id_count: u64) -> Result<()> {
    eprintln!("generating {id_count} transfer IDs");
    let (network, source) = (deployment.get_network(), deployment.directory.join("generated"));
    fs::create_dir(&source)?;
    let config = StoreConfig { segment_bytes: Some(SEGMENT_BYTES), ..StoreConfig::default() };
    generate_store(Arc::new(DiskFileSystem::open(&source)?), network, config, id_count)?;
    for index in deployment.local.iter() {
        let directory = deployment.cluster.get_data_directory(index);
        copy_store(&source, &directory)?;
        assign_generated_store(Arc::new(DiskFileSystem::open(&directory)?), network, index)?;
    }
    Ok(fs::remove_dir_all(source)?)
}

/// Sets `max_id_filter_bytes` on each local validator.
pub fn limit_id_filters(deployment: &Deployment, max_bytes: NonZeroU64) -> Result<()> {
    for index in deployment.local.iter() {
        let path = deployment.cluster.get_validator_config_file(index);
        let config = ValidatorConfig::load(&path)?;
        ValidatorConfig { max_id_filter_bytes: Some(max_bytes), ..config }.save(&path)?;
    }
    Ok(())
}

fn copy_store(source: &Path, destination: &Path) -> Result<()> {
    let mut names = Vec::new();
    for entry in fs::read_dir(source)? {
        names.extend(entry?.file_name().into_string().ok().filter(|x| x.starts_with(STORE_PREFIX)));
    }
    let is_id_segment =
        |name: &&String| name.starts_with(ID_CHAIN_PREFIX) && !name.contains(".format");
    let last_id_segment = names.iter().filter(is_id_segment).max();
    for name in &names {
        let (from, to) = (source.join(name), destination.join(name));
        match name.ends_with(".run") || (is_id_segment(&name) && Some(name) != last_id_segment) {
            true => fs::hard_link(from, to)?,
            false => _ = fs::copy(from, to)?,
        }
    }
    Ok(())
}

/// Makes a validator refuse backfills, because the blocks of the initial IDs do not exist.
pub fn refuse_backfills(hooks: &mut Hooks) {
    let inner = hooks.response_filter.take();
    hooks.response_filter =
        Some(Arc::new(move |peer, request, response| match (request, &inner) {
            (PeerRequest::Headers(_), _) => Some(PeerResponse::Unavailable),
            (_, Some(filter)) => filter(peer, request, response),
            (_, None) => Some(response),
        }));
}
