//! Prepares a cluster's bucket with the commands that an operator would run.
//!
//! The cluster's id is kept in the file `cluster-id` in its directory. A directory that has none takes
//! the id from the bucket only if the bucket is known to be its own. Otherwise a second cluster that
//! was pointed at a live one's bucket would take over its tenants.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use serde::Deserialize;
use tidewell_types::ClusterId;

use super::{Cluster, file_error};
use crate::child::{NEEDS_UPGRADE_STATUS, PARENT_VARIABLE};
use crate::error::LaunchError;
use crate::options::{Node, Store};

/// What `tidewell init --json` prints.
#[derive(Deserialize)]
struct Initialized {
    cluster_id: ClusterId,
    is_new: bool,
}

impl Cluster {
    /// Permits the servers another endpoint of the cluster's store, as `tidewell endpoint add` does.
    pub async fn add_endpoint(&self, url: &str) -> Result<(), LaunchError> {
        let id = self.id.to_string();
        let command = self.bucket_command(&["endpoint", "add", url, "--cluster-id", &id]);
        self.run(command).await.map(drop)
    }

    /// Labels or upgrades the bucket if it needs that, and returns the cluster's id.
    pub(super) async fn prepare_bucket(&self) -> Result<ClusterId, LaunchError> {
        if let Some(id) = self.options.cluster_id {
            return self.follow_emulator(id).await;
        }
        if let Some(id) = self.saved_id()? {
            match self.follow_emulator(id).await {
                // The emulator's directory has been replaced by a backup from before the upgrade.
                Err(LaunchError::NeedsUpgrade(_)) => {}
                Err(why) => return Err(LaunchError::OtherStore(why.into(), self.id_file())),
                Ok(id) => return Ok(id),
            }
        }
        let Initialized { cluster_id, is_new } = self.init().await?;
        if !is_new && !self.owns_bucket() {
            return Err(LaunchError::BucketTaken { url: self.store_url(), owner: cluster_id });
        }
        self.save_id(cluster_id)?;
        if is_new { Ok(cluster_id) } else { self.follow_emulator(cluster_id).await }
    }

    /// Permits the emulator's endpoint, if the cluster has an emulator. It has another port in each
    /// run, and cannot be a replica, since it locks its directory.
    async fn follow_emulator(&self, id: ClusterId) -> Result<ClusterId, LaunchError> {
        if let Store::Emulator { .. } = self.options.store {
            let id = id.to_string();
            self.run(self.bucket_command(&["endpoint", "reset", "--cluster-id", &id])).await?;
        }
        Ok(id)
    }

    /// Replaces the file as a whole, so that a crash leaves no part of an id.
    pub(super) fn save_id(&self, id: ClusterId) -> Result<(), LaunchError> {
        let file = self.id_file();
        let new = file.with_extension("new");
        fs::write(&new, format!("{id}\n")).map_err(file_error(&new))?;
        fs::File::open(&new).and_then(|new| new.sync_all()).map_err(file_error(&new))?;
        fs::rename(new, &file).map_err(file_error(&file))
    }

    fn saved_id(&self) -> Result<Option<ClusterId>, LaunchError> {
        let file = self.id_file();
        match fs::read(&file) {
            Ok(saved) => Ok(String::from_utf8_lossy(&saved).trim().parse().ok()),
            Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
            Err(why) => Err(file_error(&file)(why)),
        }
    }

    async fn init(&self) -> Result<Initialized, LaunchError> {
        let answer = match self.run(self.bucket_command(&["init", "--json"])).await {
            Err(LaunchError::NeedsUpgrade(_)) if self.owns_bucket() => self.upgrade().await?,
            answer => answer?,
        };
        serde_json::from_slice(&answer).map_err(|why| {
            LaunchError::Bucket(format!("cannot read the answer of `tidewell init`: {why}"))
        })
    }

    async fn upgrade(&self) -> Result<Vec<u8>, LaunchError> {
        let mut command = self.bucket_command(&["init", "--json", "--upgrade"]);
        if let Some(etcd) = &self.options.etcd {
            command.args(["--etcd", etcd]);
        } else {
            let dir = self.dir_of(Node::Controller);
            fs::create_dir_all(&dir).map_err(file_error(&dir))?;
            command.arg("--dir").arg(dir);
        }
        self.run(command).await
    }

    fn owns_bucket(&self) -> bool {
        self.options.owns_bucket || matches!(self.options.store, Store::Emulator { .. })
    }

    fn id_file(&self) -> PathBuf {
        self.options.dir.join("cluster-id")
    }

    fn bucket_command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.options.executable);
        command.args(args).args(["--store", &self.store_url()]);
        command.env(PARENT_VARIABLE, std::process::id().to_string());
        self.add_store_variables("init", &mut command);
        command
    }

    /// Runs a command to its end, and returns its standard output.
    async fn run(&self, command: Command) -> Result<Vec<u8>, LaunchError> {
        let mut command = tokio::process::Command::from(command);
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
        let output = output.map_err(|why| {
            LaunchError::Bucket(format!("cannot run {}: {why}", self.options.executable.display()))
        })?;
        let said = String::from_utf8_lossy(&output.stderr);
        if output.status.success() {
            self.remarks.lock().push_str(&said);
            return Ok(output.stdout);
        }
        let failure = said.lines().rev().find_map(|line| line.strip_prefix("tidewell: "));
        let ending = || format!("preparing the bucket ended with {}: {said}", output.status);
        let message = failure.map_or_else(ending, str::to_owned);
        match output.status.code() == Some(NEEDS_UPGRADE_STATUS.into()) {
            true => Err(LaunchError::NeedsUpgrade(message)),
            false => Err(LaunchError::Bucket(message)),
        }
    }
}
