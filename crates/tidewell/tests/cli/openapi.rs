//! `/openapi.json` against what a running cluster takes and answers.

use std::collections::BTreeSet;
use std::fs;

use boon::{Compiler, Schemas};
use serde_json::{Value, json};
use tidewell_local::Node;

use crate::shell::{Site, http, root};

const JSON: &str = "content/application~1json/schema";
const LOG: &str = r#"{"prev_lsn": 0, "entries": [{"lsn": 10, "changes": [
    {"page": 7, "kind": "patch", "offset": 0, "data": "aGVsbG8="},
    {"page": 8, "kind": "add", "offset": 0, "value": 1}]}]}"#;

/// Every operation, in an order in which each has the status shown.
const TOUR: &[(&str, &str, u16)] = &[
    ("put /v1/tenants/{tenant}", r#"{"server": 0}"#, 200),
    ("post /v1/tenants/{tenant}/log", LOG, 200),
    ("post /v1/tenants/{tenant}/log", LOG, 409),
    ("post /v1/tenants/{tenant}/flush", "", 200),
    ("post /v1/tenants/{tenant}/lock", r#"{"writer": 1, "hold_ms": 60000}"#, 200),
    ("post /v1/tenants/{tenant}/lock", r#"{"writer": 2, "hold_ms": 9, "patience_ms": 9}"#, 409),
    ("post /v1/tenants/{tenant}/lock", r#"{"writer": 1, "hold_ms": 60001}"#, 400),
    ("post /v1/tenants/{tenant}/lock", r#"{"writer": 1, "hold_ms": 0}"#, 200),
    ("post /v1/tenants/{tenant}/lock", r#"{"writer": 2, "hold_ms": 9}"#, 200),
    ("post /v1/tenants/{tenant}/compact", "", 200),
    ("post /v1/tenants/{tenant}/evict", "", 200),
    ("post /v1/tenants/{tenant}/sweep", "", 200),
    ("post /v1/tenants/{tenant}/pin", "", 200),
    ("post /v1/tenants/{tenant}/unpin", r#"{"index": 1}"#, 200),
    ("get /v1/tenants/{tenant}/pages/{page}/explain?lsn=10", "", 200),
    ("get /v1/tenants/{tenant}/pages/{page}?lsn=10&wait_ms=1", "", 200),
    ("get /v1/tenants/{tenant}/lsn-at?unix_seconds=9000000000", "", 200),
    ("get /v1/tenants/{tenant}/mark-before?lsn=11", "", 200),
    ("post /v1/tenants/{tenant}/horizon", r#"{"lsn": 10}"#, 200),
    ("get /v1/tenants/{tenant}/pages/{page}?lsn=5", "", 410),
    (
        "post /v1/tenants/{tenant}/settings",
        r#"{"retention": {"positions": 9}, "limits": {"reads_per_second": 900}}"#,
        200,
    ),
    ("get /v1/tenants/{tenant}", "", 200),
    ("get /v1/tenants/{tenant}/layers?newest=1", "", 200),
    ("get /v1/tenants/{tenant}/layers/deleting", "", 200),
    ("get /v1/tenants/{tenant}/route", "", 200),
    ("post /v1/routes", r#"["shop"]"#, 200),
    ("get /v1/tenants", "", 200),
    ("get /v1/tenants/{tenant}/usage", "", 200),
    ("post /v1/tenants/{tenant}/usage", "", 200),
    ("get /v1/usage?after=a", "", 200),
    ("get /v1/survey?text=s&server=0&by_load=true&skip=0&limit=9", "", 200),
    ("get /v1/survey/{tenant}", "", 200),
    ("post /v1/tenants/{tenant}/migrate", r#"{"server": 1}"#, 200),
    ("get /v1/tenants/{tenant}/version", "", 200),
    ("post /v1/tenants/{tenant}/restore?version=1", r#"{"from": "s3://vault"}"#, 409),
    ("post /v1/tenants/{tenant}/restore", r#"{"from": "index:newest", "force": true}"#, 200),
    ("post /v1/tenants/{tenant}/restore", r#"{"lsn": 10, "undo": true}"#, 400),
    ("post /v1/tenants/{tenant}/restore", r#"{"lsn": 10}"#, 200),
    ("post /v1/tenants/{tenant}/restore", r#"{"undo": true}"#, 200),
    ("get /v1/tenants/{tenant}/commits?before=11&limit=5", "", 200),
    ("get /v1/tenants/{tenant}/changed-pages?after=0&through=10", "", 200),
    ("post /v1/tenants/{tenant}/branch", r#"{"parent": "nobody", "lsn": 10}"#, 404),
    ("post /v1/tenants/{tenant}/reset", r#"{"parent": "bank"}"#, 400),
    ("get /v1/branches", "", 200),
    ("get /v1/moves?tenant=shop&server=1&limit=5", "", 200),
    ("get /v1/tenants/{tenant}/slow-reads", "", 200),
    ("get /v1/leader", "", 200),
    ("get /v1/cluster", "", 200),
    ("get /v1/servers", "", 200),
    ("post /v1/servers/{server}/drain", "", 200),
    ("post /v1/servers/{server}/fill", "", 200),
    ("get /v1/status", "", 200),
    ("put /v1/compaction", r#"{"paused": true}"#, 200),
    ("delete /v1/servers/{server}", "", 200),
    ("delete /v1/tenants/{tenant}?incarnation=first", "", 400),
    ("delete /v1/tenants/{tenant}", "", 200),
    ("get /v1/deleted-tenants", "", 200),
    ("post /v1/tenants/{tenant}/undelete", r#"{"index": 1}"#, 404),
    ("post /v1/tenants/{tenant}/undelete", "", 200),
    ("delete /v1/tenants/{tenant}?purge=true", "", 200),
    ("get /v1/tenants/{tenant}", "", 404),
    ("get /v1/survey?limit=many", "", 400),
    ("get /healthz", "", 200),
    ("get /readyz", "", 200),
    ("get /metrics", "", 200),
];

async fn document(site: &Site) -> Value {
    let url = format!("{}/openapi.json", site.cluster.url());
    http().get(url).send().await.unwrap().json().await.unwrap()
}

/// Judges `value` by the schema that `pointer` finds in `document`, with another's validator.
fn assert_fits(document: &Value, pointer: &str, value: &Value) {
    let (mut compiler, mut schemas) = (Compiler::new(), Schemas::new());
    compiler.add_resource("file:///openapi.json", document.clone()).unwrap();
    let fragment = pointer.replace('{', "%7B").replace('}', "%7D");
    let schema = compiler.compile(&format!("file:///openapi.json#{fragment}"), &mut schemas);
    let schema = schema.unwrap();
    if let Err(misfit) = schemas.validate(value, schema) {
        panic!("{pointer}: {misfit:#}");
    }
    assert!(schemas.validate(&json!([7]), schema).is_err(), "{pointer} accepts anything");
}

#[tokio::test]
async fn every_operation_takes_and_answers_what_the_document_says() {
    let site = Site::new(2).await;
    let (document, mut toured) = (document(&site).await, BTreeSet::new());
    for &(line, body, status) in TOUR {
        let (method, target) = line.split_once(' ').unwrap();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let pointer = format!("/paths/{}/{method}", path.replace('/', "~1"));
        let operation = document.pointer(&pointer).expect(line);
        toured.insert(operation["operationId"].as_str().unwrap());
        for (name, _) in query.split('&').filter_map(|pair| pair.split_once('=')) {
            let known = operation["parameters"].as_array().unwrap();
            assert!(known.iter().any(|it| it["name"] == name), "{line}: {name}");
        }
        if let Ok(body) = serde_json::from_str(body) {
            assert_fits(&document, &format!("{pointer}/requestBody/{JSON}"), &body);
        }

        let is_for_server = operation["tags"][0] == "a server's own address";
        let node = if is_for_server { Node::Server(0) } else { Node::Controller };
        let target = target.replace("{tenant}", "shop").replace("{page}", "7");
        let url = site.cluster.url_of(node) + &target.replace("{server}", "0");
        let request = http().request(method.to_uppercase().parse().unwrap(), url);
        let answer = request.body(body).send().await.unwrap();
        assert_eq!(answer.status(), status, "{line}");
        let response = if status == 200 { "200" } else { "default" };
        let kind = answer.headers()["content-type"].to_str().unwrap().split(';').next().unwrap();
        assert!(operation["responses"][response]["content"][kind].is_object(), "{line}: {kind}");
        if kind == "application/json" {
            let answer = answer.json().await.unwrap();
            assert_fits(&document, &format!("{pointer}/responses/{response}/{JSON}"), &answer);
        }
    }
    let paths = document["paths"].as_object().unwrap().values();
    assert_eq!(toured.len(), paths.map(|path| path.as_object().unwrap().len()).sum::<usize>());
}

/// A router cannot be asked for its paths, so they are taken from its source.
#[tokio::test]
async fn every_public_path_of_a_router_is_in_the_document() {
    let document = document(&Site::new(0).await).await;
    for file in ["controller/src/api.rs", "controller/src/console.rs", "server/src/http/mod.rs"] {
        let source = fs::read_to_string(root().join("crates/cluster").join(file)).unwrap();
        let paths = source.split(".route(\"").skip(1).map(|it| it.split('"').next().unwrap());
        let others = ["/", "/console/{file}", "/v1/tenants/{tenant}/{*rest}"];
        let paths: Vec<_> = paths.filter(|path| !others.contains(path)).collect();
        assert!(!paths.is_empty(), "{file} has no routes any more");
        for path in paths {
            assert!(document["paths"][path].is_object(), "{path} of {file}");
        }
    }
}
