//! Checks that a data directory holds all of its own configuration. What stays behind on one machine
//! would be missing on the next, and settings such as the time zone change what queries answer.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

pub fn check_self_contained(directory: &Path) -> Result<()> {
    let shown = directory.display();
    for name in ["pg_hba.conf", "postgresql.conf"] {
        ensure!(
            directory.join(name).exists(),
            "{shown} has no {name}; copy the server's into it first"
        );
    }
    let mut unread = ["postgresql.conf", "postgresql.auto.conf"].map(PathBuf::from).to_vec();
    let mut seen = BTreeSet::new();
    while let Some(file) = unread.pop() {
        let path = directory.join(&file);
        if !path.exists() || !seen.insert(path.canonicalize()?) {
            continue;
        }
        let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        for (name, value) in String::from_utf8_lossy(&text).lines().filter_map(setting_in) {
            let named = file.with_file_name(value);
            let problem = match name.as_str() {
                // PostgreSQL takes these from its working directory, and not from the data directory.
                "data_directory" | "hba_file" | "ident_file" => "names a place on this machine",
                "include" | "include_if_exists" | "include_dir" if !stays_inside(&named) => {
                    "leads out of the data directory"
                }
                "include" | "include_dir" if !directory.join(&named).exists() => "is missing",
                "include" | "include_if_exists" => {
                    unread.push(named);
                    continue;
                }
                "include_dir" => {
                    let names = fs::read_dir(directory.join(&named))?.flatten();
                    let paths = names.map(|entry| named.join(entry.file_name()));
                    unread.extend(paths.filter(|it| it.extension().is_some_and(|it| it == "conf")));
                    continue;
                }
                _ => continue,
            };
            bail!(
                "{} has {name} = '{value}', which {problem}; copy what it names into {shown}, and \
                 change or remove that line",
                path.display()
            );
        }
    }
    Ok(())
}

fn stays_inside(relative: &Path) -> bool {
    let step =
        |depth: usize, name| if name == ".." { depth.checked_sub(1) } else { Some(depth + 1) };
    relative.is_relative() && relative.iter().try_fold(0, step).is_some()
}

/// The name and the value in a line like `name = 'value'  # comment`. The `=` and the quotes are optional.
fn setting_in(line: &str) -> Option<(String, &str)> {
    let (name, rest) = line.trim_start().split_at(line.trim_start().find([' ', '\t', '=', '\''])?);
    let rest = rest.trim_start_matches([' ', '\t', '=']);
    let value = match rest.strip_prefix('\'') {
        Some(quoted) => quoted.split('\'').next(),
        None => rest.split([' ', '\t', '#']).next(),
    };
    Some((name.to_lowercase(), value?))
}
