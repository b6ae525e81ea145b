//! Finds which process made a connection on loopback, by asking `/proc`.

use std::collections::HashMap;
use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use tidewell_local::Node;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

/// A survey reads every socket of the machine, so one serves all who asked before it began.
const SURVEY_INTERVAL: Duration = Duration::from_millis(50);

/// Who has each connection, by its local and its remote port.
type Owners = HashMap<(u16, u16), Node>;

#[derive(Debug, Default)]
pub(super) struct Callers(Mutex<Option<(Instant, Owners)>>);

impl Callers {
    /// Which of these processes has the connection, if any still has.
    pub async fn find(
        &self,
        from: SocketAddr,
        to: SocketAddr,
        processes: Vec<(Node, u32)>,
    ) -> Option<Node> {
        let (asked, mut last) = (Instant::now(), self.0.lock().await);
        let began = last.as_ref().map(|(began, _)| *began);
        if began.is_none_or(|began| began < asked) {
            sleep_until(began.map_or(asked, |began| began + SURVEY_INTERVAL)).await;
            *last = Some((Instant::now(), spawn_blocking(move || survey(&processes)).await.ok()?));
        }
        last.as_ref()?.1.get(&(from.port(), to.port())).copied()
    }
}

fn survey(processes: &[(Node, u32)]) -> Owners {
    let mut by_inode = HashMap::new();
    for (node, pid) in processes {
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        for target in descriptors.filter_map(|it| fs::read_link(it.path()).ok()) {
            let inode =
                target.to_str().and_then(|it| it.strip_prefix("socket:[")?.strip_suffix(']'));
            by_inode.extend(inode.map(|inode| (inode.to_owned(), *node)));
        }
    }
    let port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
    let owner = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().take(10).collect();
        let node = *by_inode.get(*fields.get(9)?)?;
        Some(((port(fields[1])?, port(fields[2])?), node))
    };
    fs::read_to_string("/proc/net/tcp").unwrap_or_default().lines().filter_map(owner).collect()
}
