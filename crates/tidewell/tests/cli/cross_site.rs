//! What a web page can make a browser send to a cluster without keys.

use reqwest::Method;
use tempfile::TempDir;
use tidewell_local::{Cluster, Node};

use crate::shell::{Shell, Site, http, lines, next_line, small_cluster};

async fn status(method: Method, url: &str, headers: &[(&str, &str)]) -> u16 {
    let request = headers
        .iter()
        .fold(http().request(method, url), |it, (name, value)| it.header(*name, *value));
    request.send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn no_role_obeys_a_page_of_another_site_or_a_rebound_name() {
    let Site { cluster, shell, .. } = &Site::new(1).await;
    let created = shell.json("tenant create a").await;
    for (node, method, path) in [
        (Node::Controller, Method::DELETE, "/v1/tenants/a"),
        (Node::Controller, Method::GET, "/v1/tenants"),
        (Node::Server(0), Method::POST, "/v1/tenants/a/evict"),
        (Node::Server(0), Method::GET, "/v1/tenants/a/pages/0?lsn=0"),
        (Node::Emulator, Method::POST, "/_emulator/holds"),
        (Node::Emulator, Method::GET, "/_emulator/objects"),
    ] {
        let url = format!("{}{path}", cluster.url_of(node));
        for headers in [
            &[("origin", "https://evil.example")][..],
            &[("origin", "null")],
            &[("origin", "http://127.0.0.1:1")],
            &[("sec-fetch-site", "cross-site")],
            &[("sec-fetch-site", "same-site")],
            &[("host", "evil.example")],
            &[
                ("host", "127.0.0.1.evil.example:80"),
                ("origin", "http://127.0.0.1.evil.example:80"),
            ],
            &[("host", "localhost.evil.example")],
        ] {
            assert_eq!(
                status(method.clone(), &url, headers).await,
                403,
                "{node} {path} {headers:?}"
            );
        }
    }
    assert_eq!(shell.json("tenant show a").await, created);
}

#[tokio::test]
async fn a_cluster_without_keys_answers_its_own_pages_and_its_own_names() {
    let dir = TempDir::new().unwrap();
    let mut options = small_cluster(&dir, 0);
    options.controller.args = vec!["--allowed-hosts=one.example,two.example".into()];
    let cluster = Cluster::launch(options).await.unwrap();
    let (own, metrics) = (cluster.url(), format!("{}/metrics", cluster.url()));
    for host in
        ["localhost:1", "a.localhost", "[::1]:7400", "10.0.0.1", "control-1", "Two.example:1"]
    {
        assert_eq!(status(Method::GET, &metrics, &[("host", host)]).await, 200, "{host}");
    }
    let from_the_console = [("origin", &*own), ("sec-fetch-site", "same-origin")];
    assert_eq!(status(Method::GET, &metrics, &from_the_console).await, 200);
    assert_eq!(status(Method::GET, &own, &[("sec-fetch-site", "cross-site")]).await, 200);

    let port = tidewell_local::Port::reserve(0).unwrap();
    let (address, records) = (port.address, dir.path().join("other"));
    let id = cluster.id();
    let flags =
        format!("--cluster-id {id} --listen {address} --advertise-url http://own.example:1");
    let mut other =
        Shell::default().spawn(&format!("controller --dir {} {flags}", records.display()));
    next_line(&mut lines(other.stdout.take()), "ready ").await;
    let metrics = format!("http://{address}/metrics");
    assert_eq!(status(Method::GET, &metrics, &[("host", "own.example:1")]).await, 200);
    assert_eq!(status(Method::GET, &metrics, &[("host", "one.example")]).await, 403);
}
