//! A data directory whose sealed segments may be in an archive.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::{Mutex, RwLock};
use pelham_execution::Store;
use pelham_storage::{Access, File, FileSystem, IoContext, Result, Series};

use crate::{
    ArchiveBackend, ArchiveOwner,
    archived_file::{ArchivedFile, BlockReader},
    catalog::{Catalog, CatalogEntry, Damage},
    object::SegmentObjects,
};

/// A [`FileSystem`] that also opens archived segments. It lists only local files.
///
/// A series ends when its format file and the copy of that are removed or renamed. The catalog then forgets it, so that a
/// new series of the same name never reads the old one's objects.
#[derive(Debug)]
pub struct ArchivedFileSystem {
    pub(crate) local: Arc<dyn FileSystem>,
    pub(crate) reader: Arc<BlockReader>,
    pub(crate) owner: ArchiveOwner,
    catalog: Arc<RwLock<Arc<Catalog>>>,
    /// Whether the files hold `catalog`. The lock also serializes updates.
    is_catalog_saved: Mutex<bool>,
    is_following: AtomicBool,
}

impl ArchivedFileSystem {
    /// Reads the catalog in `local`. Without a `backend`, archived segments are unavailable.
    pub fn open(
        local: Arc<dyn FileSystem>,
        backend: Option<Arc<dyn ArchiveBackend>>,
        owner: ArchiveOwner,
    ) -> Result<Arc<Self>> {
        let (catalog, is_saved) = Catalog::read_files(&*local)?;
        let catalog = Arc::new(RwLock::new(Arc::new(catalog)));
        let file_system = Self {
            local,
            reader: Arc::new(BlockReader::new(backend, owner, catalog.clone())),
            owner,
            catalog,
            is_catalog_saved: Mutex::new(is_saved),
            is_following: AtomicBool::new(false),
        };
        file_system.forget_ended_series().for_file("archive.catalog")?;
        Ok(Arc::new(file_system))
    }

    /// Makes a missing file reload the catalog, for a reader beside the process that moves segments.
    pub fn follow_catalog(&self) {
        self.is_following.store(true, Ordering::Relaxed);
    }

    /// Returns the total length of the archived segments.
    pub fn get_archived_bytes(&self) -> u64 {
        self.get_catalog().entries.iter().map(|entry| entry.archived_bytes).sum()
    }

    /// Durably reports to `store` the damage that the moves have found.
    pub fn report_damage(&self, store: &Store) -> Result<()> {
        let catalog = self.get_catalog();
        for Damage { file_name, reason } in &catalog.unreported_damage {
            store.report_segment(file_name, true, reason);
        }
        if !catalog.unreported_damage.is_empty() {
            store.damage.save_report()?;
            self.update_catalog(|updated| {
                updated.unreported_damage.retain(|it| !catalog.unreported_damage.contains(it));
            });
        }
        self.save_catalog()
    }

    pub(crate) fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.read().clone()
    }

    pub(crate) fn locate_segment(&self, entry: &CatalogEntry, index: u32) -> SegmentObjects {
        SegmentObjects::new(self.owner, &entry.series, entry.get_generation(index), index)
    }

    /// Changes the catalog in memory. [`Self::save_catalog`] makes that durable.
    pub(crate) fn update_catalog(&self, update: impl FnOnce(&mut Catalog)) {
        let mut is_saved = self.is_catalog_saved.lock();
        update(Arc::make_mut(&mut self.catalog.write()));
        *is_saved = false;
    }

    pub(crate) fn save_catalog(&self) -> Result<()> {
        let mut is_saved = self.is_catalog_saved.lock();
        if !*is_saved {
            self.get_catalog().write_files(&*self.local)?;
            *is_saved = true;
        }
        Ok(())
    }

    /// Durably removes `series`, whose segments must all be local, from the catalog.
    pub(crate) fn forget_series(&self, series: &Series) -> Result<()> {
        self.local.sync_directory().for_file(&series.name)?;
        self.update_catalog(|catalog| catalog.entries.retain(|entry| entry.series != *series));
        self.save_catalog()
    }

    fn forget_ended_series(&self) -> io::Result<()> {
        let mut is_saved = self.is_catalog_saved.lock();
        let mut catalog = Catalog::clone(&self.get_catalog());
        if !catalog.entries.is_empty() {
            let names = self.local.list_files()?;
            catalog.entries.retain(|entry| names.iter().any(|x| entry.series.owns_format_file(x)));
        }
        if catalog != *self.get_catalog() {
            self.local.sync_directory()?;
            (*self.catalog.write(), *is_saved) = (Arc::new(catalog), false);
        }
        Ok(())
    }

    fn handle_removal(&self, name: &str) -> io::Result<()> {
        if Series::is_format_name(name) { self.forget_ended_series() } else { Ok(()) }
    }
}

impl FileSystem for ArchivedFileSystem {
    fn create_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.local.create_file(name, access)
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        // The catalog lists a segment before its file is removed, so this order cannot miss it.
        match self.local.open_file(name, access) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let mut catalog = self.get_catalog();
                if self.is_following.load(Ordering::Relaxed) && catalog.find_segment(name).is_none()
                {
                    catalog =
                        Arc::new(Catalog::read_files(&*self.local).map_err(io::Error::other)?.0);
                    *self.catalog.write() = catalog.clone();
                }
                let (entry, index) = catalog.find_segment(name).ok_or(error)?;
                let objects = self.locate_segment(entry, index);
                Ok(Arc::new(ArchivedFile { reader: self.reader.clone(), objects }))
            }
            result => result,
        }
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        if Series::is_format_name(to) {
            // This may start a series, whose predecessor must not return after a crash.
            self.save_catalog().map_err(io::Error::other)?;
        }
        if self.get_catalog().entries.iter().any(|entry| entry.series.get_format_name() == from) {
            // Only the catalog locates the objects of the series that is set aside.
            let name = format!("{to}.catalog");
            self.get_catalog().write_file(&*self.local, &name).map_err(io::Error::other)?;
        }
        self.local.rename_file(from, to)?;
        self.handle_removal(from)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.local.remove_file(name)?;
        self.handle_removal(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.local.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.local.sync_directory()
    }

    fn get_written_bytes(&self) -> u64 {
        self.local.get_written_bytes()
    }

    fn generate_salt(&self) -> u64 {
        self.local.generate_salt()
    }
}
