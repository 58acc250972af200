//! Points at which a test harness can alter a validator. `pelham` uses none.

use std::{path::Path, sync::Arc};

use pelham_execution::Store;
use pelham_gateway::{BundleSink, MessageFilter};
use pelham_mesh::PacketFilter;
use pelham_storage::{FileSystem, StorageError};
use pelham_sync::ResponseFilter;
use pelham_types::{Cryptography, Network, ValidatorKeys};
use pelham_validator::{Node, Validator};

type OpenFileSystem = dyn FnOnce(&Path) -> Result<Arc<dyn FileSystem>, StorageError>;
type WrapNode = dyn FnOnce(Validator, HookContext) -> Box<dyn Node>;
type WrapBundleSink = dyn FnOnce(Arc<dyn BundleSink>) -> Arc<dyn BundleSink>;

/// Replacements for parts of a validator. The default replaces nothing.
#[derive(Default)]
pub struct Hooks {
    /// Opens and locks the data directory, in place of `DiskFileSystem::open`.
    pub open_file_system: Option<Box<OpenFileSystem>>,
    /// Wraps the core.
    pub wrap_node: Option<Box<WrapNode>>,
    /// Wraps the queue into which the gateway puts clients' bundles.
    pub wrap_bundle_sink: Option<Box<WrapBundleSink>>,
    /// Alters or drops the responses to peers' peer requests.
    pub response_filter: Option<ResponseFilter>,
    /// Delays or drops the gateway's messages to clients.
    pub message_filter: Option<MessageFilter>,
    /// Alters the plaintext of the mesh's outgoing packets.
    pub packet_filter: Option<PacketFilter>,
    /// Added to the Unix time that the core sees.
    pub clock_offset_ms: i64,
}

/// What a wrapper of the core may use.
#[derive(Clone)]
pub struct HookContext {
    /// The checked genesis.
    pub network: Arc<Network>,
    /// The validator's secret keys.
    pub keys: ValidatorKeys,
    /// The validator's cryptography, without the cache of tickets.
    pub cryptography: Arc<dyn Cryptography>,
    /// The validator's history.
    pub store: Arc<Store>,
}
