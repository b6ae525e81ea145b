//! An etcd on loopback, for trying controllers out. `etcd` and `setpriv` must be on the path.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use futures::future::try_join_all;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::port::Port;
use crate::process::Process;

const READY_POLL: Duration = Duration::from_millis(20);

/// The members of one etcd. Dropping it kills them, and leaves their directories.
pub struct Etcd {
    dir: PathBuf,
    members: Vec<Member>,
}

struct Member {
    client: Port,
    peer: Port,
    process: Option<Process>,
}

impl Etcd {
    /// Starts this many members with their data under `dir`, and returns once they work.
    pub async fn launch(dir: &Path, members: usize) -> io::Result<Etcd> {
        let member =
            |_| Ok(Member { client: Port::reserve(0)?, peer: Port::reserve(0)?, process: None });
        let members = (0..members).map(member).collect::<io::Result<_>>()?;
        let mut etcd = Etcd { dir: dir.into(), members };
        etcd.start().await?;
        Ok(etcd)
    }

    /// The members' base URLs, with commas between them.
    pub fn urls(&self) -> String {
        self.members.iter().map(|member| url(&member.client)).collect::<Vec<_>>().join(",")
    }

    /// Where each member listens for clients.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.members.iter().map(|member| member.client.address).collect()
    }

    /// Starts every member that is not running, and returns once all work.
    pub async fn start(&mut self) -> io::Result<()> {
        fs::create_dir_all(&self.dir)?;
        for number in 0..self.members.len() {
            if self.members[number].process.is_none() {
                self.members[number].process =
                    Some(Process::spawn(self.command(number)?, Vec::new())?);
            }
        }
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build();
        let http = &http.map_err(io::Error::other)?;
        let ready = self.members.iter().map(|member| async move {
            let health = format!("{}/health", url(&member.client));
            while !http
                .get(&health)
                .timeout(100 * READY_POLL)
                .send()
                .await
                .is_ok_and(|it| it.status().is_success())
            {
                if !member.process.as_ref().is_some_and(Process::is_running) {
                    return Err(io::Error::other("etcd ended at once; is it installed?"));
                }
                sleep(READY_POLL).await;
            }
            Ok(())
        });
        try_join_all(ready).await.map(drop)
    }

    /// Kills a member, and returns once it is gone.
    pub fn kill(&mut self, member: usize) {
        self.members[member].process = None;
    }

    /// Freezes a member, or wakes it.
    pub fn freeze(&self, member: usize, frozen: bool) {
        match &self.members[member].process {
            Some(process) if frozen => process.pause(),
            Some(process) => process.signal(Signal::CONT),
            None => {}
        }
    }

    /// A member's data, which may be copied, replaced or erased while it is not running.
    pub fn dir_of(&self, member: usize) -> PathBuf {
        self.dir.join(format!("etcd-{member}"))
    }

    fn command(&self, number: usize) -> io::Result<Command> {
        let (client, peer) = (url(&self.members[number].client), url(&self.members[number].peer));
        let all = self
            .members
            .iter()
            .enumerate()
            .map(|(it, member)| format!("etcd-{it}={}", url(&member.peer)));
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "etcd", "--name", &format!("etcd-{number}")]);
        command.args(["--listen-client-urls", &client, "--advertise-client-urls", &client]);
        command.args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer]);
        command.args(["--initial-cluster", &all.collect::<Vec<_>>().join(",")]);
        command.arg("--data-dir").arg(self.dir_of(number));
        let log = self.dir.join(format!("etcd-{number}.log"));
        command.stderr(File::options().create(true).append(true).open(log)?);
        Ok(command)
    }
}

fn url(port: &Port) -> String {
    format!("http://{}", port.address)
}
