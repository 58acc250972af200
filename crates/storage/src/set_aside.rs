//! Keeps unusable files under other names, because parts of them may exist nowhere else.

use crate::{FileSystem, IoContext, Result};

/// Durably renames `names` in order, which all start with `group_name`. They get the prefix
/// `damaged-`, or `damaged-N-` if an earlier call for that group has used it.
pub fn set_aside_files(
    file_system: &dyn FileSystem,
    group_name: &str,
    names: &[String],
) -> Result<()> {
    let existing_names = file_system.list_files().for_file(group_name)?;
    let is_unused = |prefix: &String| {
        !existing_names.iter().any(|name| name.starts_with(&format!("{prefix}{group_name}")))
    };
    let numbered = (2..=existing_names.len() + 1).map(|number| format!("damaged-{number}-"));
    let prefix = std::iter::once("damaged-".to_owned()).chain(numbered).find(is_unused);
    let prefix = prefix.expect("there are more prefixes than files");
    for name in names {
        file_system.rename_file(name, &format!("{prefix}{name}")).for_file(name)?;
        file_system.sync_directory().for_file(name)?;
    }
    Ok(())
}
