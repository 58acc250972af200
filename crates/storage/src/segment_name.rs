//! The file names of a *series*: the segments of one log or of one segmented file.

use std::io::ErrorKind;

use crate::{Access, FileSystem};

/// Bounds the result of [`Series::list_missing_files`].
const MAX_MISSING_COUNT: usize = 1024;

/// Returns the name of the state file whose removal ends the series `series_name`.
pub fn get_format_name(series_name: &str) -> String {
    format!("{series_name}.format")
}

/// Returns the name of the segment with `index`.
pub fn get_segment_name(series_name: &str, index: u32) -> String {
    format!("{series_name}.{index:08}.segment")
}

/// The inverse of [`get_segment_name`].
pub fn parse_segment_name(series_name: &str, file_name: &str) -> Option<u32> {
    let number =
        file_name.strip_prefix(series_name)?.strip_prefix('.')?.strip_suffix(".segment")?;
    number.parse().ok().filter(|index| get_segment_name(series_name, *index) == file_name)
}

/// The names of the segments of one series.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Series {
    /// The name of the log or of the segmented file.
    pub name: String,
    /// The name of segment 0. That of a segmented file is `name` itself.
    first_file_name: String,
}

impl Series {
    /// Returns the series of the log `name`.
    pub fn from_log_name(name: &str) -> Self {
        Self { name: name.into(), first_file_name: get_segment_name(name, 0) }
    }

    /// Returns the series of the segmented file `name`.
    pub fn from_file_name(name: &str) -> Self {
        Self { name: name.into(), first_file_name: name.into() }
    }

    /// Returns whether `file_name` is the name of some series' format file, or of its copy.
    pub fn is_format_name(file_name: &str) -> bool {
        file_name.strip_suffix(".copy").unwrap_or(file_name).ends_with(&get_format_name(""))
    }

    /// Returns the name of the series' format file.
    pub fn get_format_name(&self) -> String {
        get_format_name(&self.name)
    }

    /// Returns whether `file_name` is the series' format file or its copy.
    pub fn owns_format_file(&self, file_name: &str) -> bool {
        file_name.strip_suffix(".copy").unwrap_or(file_name) == self.get_format_name()
    }

    /// Returns the name of the segment with `index`.
    pub fn get_file_name(&self, index: u32) -> String {
        match index {
            0 => self.first_file_name.clone(),
            _ => get_segment_name(&self.name, index),
        }
    }

    /// Returns the segments before the last local one that are neither local nor archived.
    /// `local_names` is the result of [`FileSystem::list_files`].
    pub fn list_missing_files(
        &self,
        file_system: &dyn FileSystem,
        local_names: &[String],
    ) -> Vec<String> {
        let is_missing = |name: &String| {
            local_names.binary_search(name).is_err()
                && (file_system.open_file(name, Access::Buffered))
                    .is_err_and(|error| error.kind() == ErrorKind::NotFound)
        };
        let indexes = local_names.iter().filter_map(|name| self.parse_file_name(name));
        let Some((first, last)) = indexes.clone().min().zip(indexes.max()) else {
            return Vec::new();
        };
        // The archive holds a prefix of the series.
        let earlier = (0..first).rev().map(|x| self.get_file_name(x)).take_while(is_missing);
        let gaps = (first..last).map(|x| self.get_file_name(x)).filter(is_missing);
        gaps.chain(earlier).take(MAX_MISSING_COUNT).collect()
    }

    /// The inverse of [`Self::get_file_name`].
    pub fn parse_file_name(&self, file_name: &str) -> Option<u32> {
        match file_name == self.first_file_name {
            true => Some(0),
            false => parse_segment_name(&self.name, file_name).filter(|index| *index > 0),
        }
    }
}
