//! Integration tests of `pelham-storage`.

mod files;
mod id_index;
mod id_index_model;
mod id_index_version_1;
mod log;
mod moved_directory;
mod segments;
