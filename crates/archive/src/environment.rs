//! The variables that configure an `s3://` archive.

use std::{
    fs,
    io::{self, ErrorKind},
    path::Path,
};

/// Returns the process's variables. If they lack credentials, those of `path` precede them, so that
/// a command outside the systemd unit needs no setup.
pub fn read_environment(path: Option<&Path>) -> Result<Vec<(String, String)>, String> {
    let mut variables = Vec::new();
    if let Some(path) = path.filter(|_| std::env::var_os("AWS_ACCESS_KEY_ID").is_none()) {
        match read_assignments(path) {
            Ok(assignments) => variables = assignments,
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => {
                let path = path.display();
                return Err(format!("cannot read {path}: {error}; give it the owner of key_file"));
            }
        }
    }
    let inherited = std::env::vars_os();
    variables.extend(inherited.filter_map(|(x, y)| x.into_string().ok().zip(y.into_string().ok())));
    Ok(variables)
}

pub fn read_assignments(path: &Path) -> io::Result<Vec<(String, String)>> {
    Ok(fs::read_to_string(path)?.lines().filter_map(parse_assignment).collect())
}

/// Parses `NAME=VALUE`, whose value may be quoted, as in a systemd `EnvironmentFile`.
fn parse_assignment(line: &str) -> Option<(String, String)> {
    let (name, value) = line.split_once('=').map(|(name, value)| (name.trim(), value.trim()))?;
    let unquoted = ['"', '\''].into_iter().find_map(|x| value.strip_prefix(x)?.strip_suffix(x));
    Some((name.into(), unquoted.unwrap_or(value).into()))
}
