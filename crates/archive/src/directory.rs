//! Durable writes to a `file://` archive.
//!
//! A file that exists may not be durable, because an fsync of its directory may have failed or not
//! have run. Linux reports such a failure only once, so a retry writes the file again.

use std::{fs, io, os::unix::fs::MetadataExt, sync::Arc};

use bytes::Bytes;
use object_store::{
    Error, ObjectStore, ObjectStoreExt, PutMode, Result, local::LocalFileSystem, path::Path,
};

/// Makes `content` durable at `path`, unless a file with other content is there. `store` must fsync
/// each file that it writes, and that file's directory.
pub async fn create_file(store: Arc<dyn ObjectStore>, path: Path, content: Bytes) -> Result<()> {
    match store.put_opts(&path, content.clone().into(), PutMode::Create.into()).await {
        Err(Error::AlreadyExists { .. }) if store.get(&path).await?.bytes().await? != content => {
            return Ok(());
        }
        Err(Error::AlreadyExists { .. }) => store.put(&path, content.into()).await,
        result => result,
    }?;
    let file_path = LocalFileSystem::new().path_to_filesystem(&path)?;
    let result = tokio::task::spawn_blocking(move || sync_ancestors(&file_path)).await?;
    result.map_err(|error| Error::Generic { store: "directory", source: error.into() })
}

/// Syncs the directories above `file_path` on its device. An earlier attempt may have created them.
fn sync_ancestors(file_path: &std::path::Path) -> io::Result<()> {
    let device = fs::metadata(file_path)?.dev();
    for path in file_path.ancestors().skip(2) {
        match fs::File::open(path) {
            Ok(directory) if directory.metadata()?.dev() == device => directory.sync_all()?,
            // The validator has created neither this directory nor any above it.
            Ok(_) => break,
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => break,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
