//! `tidewell-local`, which needs this binary to launch.

use std::fs;

use rustix::thread::{CpuSet, sched_getaffinity};
use tempfile::TempDir;
use tidewell_local::{Cluster, LaunchError, Node};

use crate::shell::{Site, has_ended, small_cluster, status};

#[tokio::test]
async fn nodes_come_back_at_their_addresses_and_end_with_the_cluster() {
    let site = Site::new(0).await;
    let cluster = site.cluster;
    let cycle = async |node| {
        let (before, marker) = (cluster.pid(node).unwrap(), cluster.dir_of(node).join("marker"));
        assert!(matches!(cluster.start(node).await, Err(LaunchError::Running(_))));
        fs::write(&marker, "").unwrap();
        cluster.wipe(node).await.unwrap();
        assert!(has_ended(before) && cluster.pid(node).is_none() && !marker.exists());
        cluster.start(node).await.unwrap();
        cluster.wait_ready(node).await.unwrap();
        cluster.pid(node).unwrap()
    };
    let (emulator, controller) = tokio::join!(cycle(Node::Emulator), cycle(Node::Controller));

    cluster.pause(Node::Controller).await.unwrap();
    assert!(status(controller, "State").unwrap().starts_with('T'));
    cluster.resume(Node::Controller).unwrap();
    cluster.wait_ready(Node::Controller).await.unwrap();
    cluster.pause(Node::Emulator).await.unwrap();
    drop(cluster);
    assert!(has_ended(emulator) && has_ended(controller));
}

#[tokio::test]
async fn a_node_keeps_to_its_cpus_and_its_limit_on_open_files() {
    let allowed = sched_getaffinity(None).unwrap();
    let cpu = (0..CpuSet::MAX_CPU).rfind(|&cpu| allowed.is_set(cpu)).unwrap();
    let dir = TempDir::new().unwrap();
    let mut options = small_cluster(&dir, 0);
    (options.controller.cpus, options.controller.open_files) = (vec![cpu], Some(123));
    let cluster = Cluster::launch(options).await.unwrap();

    let pid = cluster.pid(Node::Controller).unwrap();
    for thread in fs::read_dir(format!("/proc/{pid}/task")).unwrap() {
        let thread = thread.unwrap().file_name().to_str().unwrap().parse().unwrap();
        assert!(status(thread, "Cpus_allowed_list").is_none_or(|list| list == cpu.to_string()));
    }
    assert_eq!(status(pid, "Cpus_allowed_list"), Some(cpu.to_string()));
    let limits = fs::read_to_string(format!("/proc/{pid}/limits")).unwrap();
    let limit = limits.lines().find_map(|line| line.strip_prefix("Max open files")).unwrap();
    assert_eq!(limit.split_whitespace().collect::<Vec<_>>(), ["123", "123", "files"]);
    assert_eq!(sched_getaffinity(None).unwrap(), allowed);
}

#[tokio::test]
async fn a_node_that_cannot_start_is_quoted() {
    let dir = TempDir::new().unwrap();
    let mut options = small_cluster(&dir, 0);
    options.controller.args.push("--nonsense".into());
    let why = Cluster::launch(options).await.err().unwrap().to_string();
    assert!(why.starts_with("controller ended") && why.contains("--nonsense"), "{why}");
}
