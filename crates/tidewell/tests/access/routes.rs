//! Every HTTP route, with every method and every token that it must refuse.
//!
//! The routes are found in the routers' source, so one that is added later is tried too. It must
//! then refuse all but an administrator, until it is named in one of the lists here.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use futures::future::join_all;
use reqwest::Method;
use tidewell_auth::Scope;
use tidewell_local::Node;
use tidewell_protocol::http::ErrorBody;
use tidewell_types::ErrorCode;

use crate::rig::{Rig, SERVER, name};

const OPEN: &[&str] =
    &["GET /healthz", "GET /readyz", "GET /", "GET /openapi.json", "GET /console/1"];
const FOR_METRICS: &[&str] = &["GET /metrics"];
const FOR_READERS: &[&str] = &[
    "POST /v1/routes",
    "GET /v1/tenants/shop",
    "GET /v1/tenants/shop/route",
    "GET /v1/tenants/shop/pages/1",
    "GET /v1/tenants/shop/pages/1/explain",
    "GET /v1/tenants/shop/layers",
    "GET /v1/tenants/shop/layers/deleting",
    "GET /v1/tenants/shop/lsn-at",
    "GET /v1/tenants/shop/commits",
    "GET /v1/tenants/shop/changed-pages",
    "GET /v1/tenants/shop/mark-before",
    "GET /v1/tenants/shop/slow-reads",
];
const FOR_WRITERS: &[&str] =
    &["POST /v1/tenants/shop/log", "POST /v1/tenants/shop/flush", "POST /v1/tenants/shop/lock"];
const METHODS: [&str; 7] = ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS"];

/// Every source file under `path` that has a router or a constant for one.
fn sources(path: &Path) -> String {
    let Ok(entries) = fs::read_dir(path) else {
        let text = fs::read_to_string(path).ok();
        return text
            .filter(|it| it.contains("Router") || it.contains("_PATH: &str"))
            .unwrap_or_default();
    };
    entries.map(|entry| sources(&entry.unwrap().path())).collect()
}

/// The path of every route of either role, with `tenant` and 1 in its gaps.
fn paths(tenant: &str) -> BTreeSet<String> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let source = ["cluster/server", "cluster/controller", "base/protocol"]
        .map(|it| sources(&crates.join(it).join("src")));
    let source = source.concat();
    for unseen in [".nest(", ".nest_service(", ".route_service(", "axum::serve("] {
        assert!(!source.contains(unseen), "this test cannot see the routes behind {unseen}");
    }
    let path_of = |call: &str| {
        let argument = call.split([',', ')']).next().unwrap().trim();
        let literal = match argument.strip_prefix('"') {
            Some(literal) => literal,
            None => {
                let constant = source.split_once(&format!("const {argument}: &str = \""));
                constant.unwrap_or_else(|| panic!("this test cannot tell what {argument} is")).1
            }
        };
        let fill = |part| match part {
            "{tenant}" => tenant,
            _ if part.starts_with('{') => "1",
            _ => part,
        };
        literal.split('"').next().unwrap().split('/').map(fill).collect::<Vec<_>>().join("/")
    };
    let mut paths: BTreeSet<_> = source.split(".route(").skip(1).map(path_of).collect();
    assert!(paths.contains("/v1/internal/attach") && paths.contains("/v1/servers/1/drain"));
    paths.insert("/no/such/route".into());
    paths
}

fn requests(tenant: &str) -> Vec<(Node, Method, String)> {
    let (mut requests, paths) = (Vec::new(), paths(tenant));
    for node in [Node::Controller, SERVER] {
        for method in METHODS {
            requests.extend(paths.iter().map(|it| (node, method.parse().unwrap(), it.clone())));
        }
    }
    requests
}

#[tokio::test]
async fn every_route_refuses_no_token_an_expired_one_a_forged_one_and_another_tenants() {
    let rig = Rig::start().await;
    let shop = rig.client.tenant(&name("shop"));
    let before = shop.state().await.unwrap();

    // Who calls, the status of a refusal, and what is not refused.
    let mut callers = vec![("no token", None, 401, vec![OPEN])];
    for scope in [Scope::Admin, Scope::Write(name("shop"))] {
        let unsound = rig.unsound_tokens(&scope).into_iter();
        callers.extend(unsound.map(|(how, token)| (how, Some(token), 401, vec![OPEN])));
    }
    for (who, scope, allowed) in [
        ("another tenant's", Scope::Write(name("bank")), vec![OPEN]),
        ("a shorter name's", Scope::Write(name("sho")), vec![OPEN]),
        ("for metrics", Scope::Metrics, vec![OPEN, FOR_METRICS]),
        ("for reading", Scope::Read(name("shop")), vec![OPEN, FOR_READERS]),
        ("for writing", Scope::Write(name("shop")), vec![OPEN, FOR_READERS, FOR_WRITERS]),
    ] {
        callers.push((who, Some(rig.token(scope)), 403, allowed));
    }

    let requests = requests("shop");
    let tries = callers.iter().map(async |(who, token, refusal, allowed)| {
        for (node, method, path) in &requests {
            let answer = rig.ask(*node, (method, path, r#"["shop"]"#), token.as_ref()).await;
            let line = format!("{method} {path}").replace("HEAD", "GET");
            let status = answer.status().as_u16();
            let what = format!("{node} answered {status} to {method} {path}, token: {who}");
            if allowed.concat().contains(&&*line) {
                assert!(![401, 403].contains(&status), "{what}");
            } else if (*node, &*line, *refusal) == (SERVER, "POST /v1/routes", 403) {
                assert_eq!(status, 400, "a server has no such route; {what}");
            } else {
                assert_eq!(status, *refusal, "{what}");
                if method != Method::HEAD {
                    let body: ErrorBody = answer.json().await.unwrap();
                    assert_eq!((body.code, body.state), (ErrorCode::Unauthorized, None), "{what}");
                }
            }
        }
    });
    join_all(tries).await;
    assert_eq!(shop.state().await.unwrap(), before);
}

#[tokio::test]
async fn no_route_refuses_an_administrator() {
    let rig = Rig::start().await;
    let token = rig.token(Scope::Admin);
    for (node, method, path) in requests("ghost") {
        let status = rig.ask(node, (&method, &path, "[]"), Some(&token)).await.status().as_u16();
        assert!(![401, 403].contains(&status), "{node} answered {status} to {method} {path}");
    }
}

#[tokio::test]
async fn a_tenant_cannot_look_up_another_beside_itself() {
    let rig = Rig::start().await;
    let token = rig.token(Scope::Write(name("shop")));
    for (names, status) in
        [(r#"["shop"]"#, 200), (r#"["shop", "bank"]"#, 403), (r#"["shop", "absent"]"#, 403)]
    {
        let request = (&Method::POST, "/v1/routes", names);
        assert_eq!(rig.ask(Node::Controller, request, Some(&token)).await.status(), status);
    }
}

#[tokio::test]
async fn the_owner_checks_the_token_again_after_a_redirect() {
    let rig = Rig::start().await;
    let token = rig.token(Scope::Read(name("shop")));
    let request = (&Method::GET, "/v1/tenants/shop/pages/0?lsn=1", "");
    let redirect = rig.ask(Node::Controller, request, Some(&token)).await;
    let location = redirect.headers()["location"].to_str().unwrap();
    assert!(!location.contains(token.expose()));
    let path = location.strip_prefix(&rig.cluster.url_of(SERVER)).unwrap();
    assert_eq!(rig.ask(SERVER, (&Method::GET, path, ""), None).await.status(), 401);
    let page = rig.ask(SERVER, (&Method::GET, path, ""), Some(&token)).await.bytes().await.unwrap();
    assert!(page.starts_with(b"shop at 1."));
}
