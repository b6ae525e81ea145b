//! Lets every flag of every role come from the environment or from a TOML file as well.
//!
//! A role declares only its flags. `--memory-mb` is then also `TIDEWELL_MEMORY_MB`, and `memory_mb`
//! in the file that `--config` names. A flag wins over the environment, and that over the file.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::{Arg, ArgMatches, Command, value_parser};
use tidewell_net::settings::variable_value;
use toml::Value;

use crate::logging;

const ROLES: [&str; 3] = ["server", "controller", "emulator"];
const CONFIG: &str = "config";
const NO_CLUSTER_ID: &str = "give --cluster-id, or set TIDEWELL_CLUSTER_ID; \
    `tidewell init --store s3://BUCKET` prints the id, and makes one for a new cluster, and \
    `tidewell init --upgrade` does that for a bucket of an earlier version";

/// Replaces each `TIDEWELL_*` variable by its [`variable_value`], for all who read it later. It must
/// be called before the process has a second thread.
#[expect(unsafe_code, reason = "clap reads the environment itself")]
pub fn tidy_environment() {
    for (name, text) in env::vars_os() {
        let Some((name, text)) = name.to_str().zip(text.to_str()) else { continue };
        // An empty prefix is a prefix, under which a cluster may have its records.
        if !name.starts_with("TIDEWELL_") || (name, text) == ("TIDEWELL_ETCD_PREFIX", "") {
            continue;
        }
        // SAFETY: no other thread exists that could read the environment.
        unsafe {
            match variable_value(text) {
                Some(value) => env::set_var(name, value),
                None => env::remove_var(name),
            }
        }
    }
}

/// Gives each role the flags that all roles have, and a variable for every flag.
pub fn for_roles(command: Command) -> Command {
    command.mut_subcommands(|subcommand| {
        if ROLES.contains(&subcommand.get_name()) {
            with_environment(subcommand.arg(logging::format_flag()))
        } else {
            subcommand
        }
    })
}

/// Fails if the file is wrong or a role has no cluster id. The inner error is any other misuse of
/// the command line, or a call for help.
pub fn parse(mut command: Command, args: Vec<OsString>) -> Result<clap::error::Result<ArgMatches>> {
    // A first pass that demands nothing finds the file, which may supply what the second demands.
    let lenient = command.clone().ignore_errors(true).try_get_matches_from(&args);
    if let Some((name, matches)) = lenient.as_ref().ok().and_then(ArgMatches::subcommand)
        && let Ok(Some(path)) = matches.try_get_one::<PathBuf>(CONFIG)
        && let Some(role) = command.find_subcommand_mut(name)
    {
        *role = with_file(role.clone(), path).with_context(|| path.display().to_string())?;
    }
    let parsed = command.try_get_matches_from(args);
    ensure!(!parsed.as_ref().is_err_and(lacks_only_the_cluster_id), NO_CLUSTER_ID);
    Ok(parsed)
}

fn lacks_only_the_cluster_id(misuse: &clap::Error) -> bool {
    let Some(ContextValue::Strings(flags)) = misuse.get(ContextKind::InvalidArg) else {
        return false;
    };
    misuse.kind() == ErrorKind::MissingRequiredArgument
        && flags.iter().all(|flag| flag.starts_with("--cluster-id"))
}

fn with_environment(role: Command) -> Command {
    let config = Arg::new(CONFIG)
        .long(CONFIG)
        .value_name("FILE")
        .value_parser(value_parser!(PathBuf))
        .help_heading(None)
        .help("A TOML file with a key for any flag, such as listen = \"0.0.0.0:7400\"");
    role.arg(config).mut_args(|arg| match arg.get_long() {
        Some(flag) => {
            let variable = format!("TIDEWELL_{}", flag.to_uppercase().replace('-', "_"));
            arg.env(variable)
        }
        None => arg,
    })
}

fn with_file(mut role: Command, path: &Path) -> Result<Command> {
    let table: toml::Table = toml::from_str(&fs::read_to_string(path)?)?;
    for (key, value) in table {
        let flag = key.replace('_', "-");
        let arg = role.get_arguments().find(|arg| arg.get_long() == Some(&flag) && flag != CONFIG);
        let Some(arg) = arg else {
            bail!("there is no setting {key}; see `tidewell {} --help`", role.get_name());
        };
        let text = match value {
            Value::String(text) => text,
            Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => value.to_string(),
            _ => bail!("{key} must be a string, a number or a boolean"),
        };
        // A default that does not parse counts as a bug in the program, so try it as a value first.
        let trial =
            Arg::new("value").long(flag.clone()).value_parser(arg.get_value_parser().clone());
        let trial = Command::new("trial").no_binary_name(true).arg(trial);
        if trial.try_get_matches_from([format!("--{flag}={text}")]).is_err() {
            bail!("{key} cannot be {text:?}; see `tidewell {} --help`", role.get_name());
        }
        let id = arg.get_id().clone();
        role = role.mut_arg(id, |arg| arg.default_value(text).required(false));
    }
    Ok(role)
}
