//! Every JSON body that a server, a controller or a client reads, and the controller's records.
//!
//! The first line names the type. Whatever parses must print as something that parses the same.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_controller::{ServerRecord, TenantRecord};
use tidewell_protocol::control::{
    Admission, Attach, Commit, Detach, Heartbeat, HeartbeatReply, Inspect, Outcome,
    ReadRevocations, Register, Revocations, Stop, Warm,
};
use tidewell_protocol::http::{
    AppendLog, CreateTenant, ErrorBody, Flush, LayerInfo, Located, Migrate, RaiseHorizon, Restore,
    ServerInfo, TenantState, Undelete,
};
use tidewell_protocol::json_log::EncodedAppend;
use tidewell_types::{DatedEntry, LogEntry, Lsn, Mark, Redo, SyntheticRedo, scan_log};

use crate::{Target, parts};

pub const BODIES: Target = Target {
    name: "bodies",
    run: |input| {
        let Some((name, json)) = parts::labelled(input) else { return false };
        KINDS.iter().any(|(its, parse, _)| *its == name && parse(json))
    },
    seeds: || KINDS.iter().map(|(name, _, json)| parts::label(name, json.as_bytes())).collect(),
};

pub const LOG: &str = r#"{"prev_lsn":0,"prev_digest":"0000000000000000","entries":[{"lsn":10,
    "changes":[{"page":0,"kind":"patch","offset":8187,"data":"aGVsbG8="},{"page":1,"kind":"add",
    "offset":8184,"value":1},{"page":0,"kind":"shift","offset":0,"data":"aGk="}]}]}"#;
pub const REGISTER: &str = r#"{"cluster":"00000000000000000000000000000007","store":"s3://b",
    "server":1,"boot":7,"attempt":1,"address":"a:1","url":"http://a:2","receipts":[],
    "generation_floor":0,"profile":{"version":"1","capacity":{"cores":1,"memory_mb":500,"disk_mb":100}},
    "holding":[{"tenant":"t","incarnation":1,"generation":2,
    "token_rule":{"id":"00000000000000cc","from_unix_ms":0}}]}"#;
macro_rules! status {
    () => {
        r#"{"attached_tenants":1,"undurable_bytes":1,"log_memory_bytes":1,
        "cache_memory_bytes":1,"disk_bytes":1,"disk_budget_bytes":1,
        "disk_stalled":false,"disk_reads_stalled":false,"memory_budget_bytes":1,
        "durable_lag_ms":1,"uptime_ms":1,"memory_reads":1,
        "disk_reads":1,"store_reads":1,"ingested_bytes":1,
        "read_p99_us":1,"refused_requests":1,"waiting_compactions":1,
        "throttled_tenants":1,"throttled":[]}"#
    };
}
pub const HEARTBEAT: &str = concat!(
    r#"{"server":1,"session":7,"serial":0,"checked":[["t",2]],
    "ended":[{"tenant":"t","generation":2,"had_opened":true,"was_stopped":false}],
    "receipts":[["t",{"generation":1,
    "nonce":"00000000000000000000000000000009","attach_number":1,"number":2}]],
    "health":{"status":"#,
    status!(),
    r#",
    "requests":{"succeeded":[]},"has_expired_certificate":false,
    "store":"lost","has_clients":true,"loads":[["t",[1,2,3]]]}}"#
);
const OUTCOME: &str = r#"{"committed":{"receipt":{"generation":1,"attach_number":1,"number":2,
    "nonce":"00000000000000000000000000000009"},"incarnation":1,"version":1,"is_released":false,
    "durable_lsn":5,"retired":[{"index":1,"incarnation":1,"expires_unix_ms":9}],
    "last_incarnation":1,"has_borrowers":false,"token_rule":{"id":"00000000000000cc","from_unix_ms":0}}}"#;
const REVOCATIONS: &str = r#"{"cluster":"00000000000000000000000000000007",
    "known":["00000000000000000000000000000001"],
    "new":[{"id":"00000000000000000000000000000002","names":{"t":3}}]}"#;
const STATE: &str = r#"{"code":"conflict","retryable":false,"message":"no","tenant":"t","server":0,
    "incarnation":1,"generation":1,"ingested_lsn":2,"digest":"00000000000000aa","durable_lsn":1,
    "durable_digest":"00000000000000bb","horizon_lsn":0,"undurable_bytes":1,"layers":1,
    "layer_bytes":1,"inherited_lsn":0,"settings":{},"version":1,"tenant_id":"00000000000000cc"}"#;

/// A name, its parser, and an example.
type Kind = (&'static str, fn(&[u8]) -> bool, &'static str);

const KINDS: &[Kind] = &[
    ("log", log, LOG),
    ("register", parses::<Register>, REGISTER),
    ("heartbeat", parses::<Heartbeat>, HEARTBEAT),
    ("state", parses::<TenantState>, STATE),
    ("error", parses::<ErrorBody>, STATE),
    ("flush", parses::<Flush>, r#"{"lsn":1,"digest":"00000000000000aa"}"#),
    ("horizon", parses::<RaiseHorizon>, r#"{"lsn":1}"#),
    ("migrate", parses::<Migrate>, r#"{"server":1,"force":true}"#),
    (
        "reply",
        parses::<HeartbeatReply>,
        r#"{"renewed":{"serial":2,"changes":[["t",3],["u",null]],"try_store":false,"unix_ms":9}}"#,
    ),
    ("detach", parses::<Detach>, r#"{"tenant":"t","generation":1}"#),
    ("stop", parses::<Stop>, r#"{"tenant":"t","generation":1,"session":7}"#),
    (
        "commit",
        parses::<Commit>,
        r#"{"tenant":"t","generation":2,"session":7,"change":{"delete":{"grace_ms":5}},"unix_ms":9}"#,
    ),
    ("inspect", parses::<Inspect>, r#"{"tenant":"t","receipts":[]}"#),
    ("warm", parses::<Warm>, r#"{"tenant":"t","incarnation":1}"#),
    ("outcome", parses::<Outcome>, OUTCOME),
    ("read revocations", parses::<ReadRevocations>, REVOCATIONS),
    ("revocations", parses::<Revocations>, REVOCATIONS),
    ("undelete", parses::<Undelete>, r#"{"index":5}"#),
    ("restore", parses::<Restore>, r#"{"from":"index:newest","force":true}"#),
    (
        "create",
        parses::<CreateTenant>,
        r#"{"server":0,"settings":{"layer_bytes":1,"retention":{"positions":5}}}"#,
    ),
    (
        "attach",
        parses::<Attach>,
        r#"{"tenant":"t","generation":1,"session":7,"purpose":"serve","receipts":[],"force":"e"}"#,
    ),
    (
        "admission",
        parses::<Admission>,
        r#"{"admitted":{"version":"1","session":7,"servers":1,"attach":[{"tenant":"t","generation":2,"session":7,
            "purpose":"replace","receipts":[]}]}}"#,
    ),
    (
        "routes",
        parses::<Vec<Located>>,
        r#"[{"undecided":"u"},{"tenant":"t","incarnation":1,"generation":1,"server":0,
            "address":"a:1","url":"http://a:2",
            "cluster":"00000000000000000000000000000007","unconfirmed":true}]"#,
    ),
    (
        "layers",
        parses::<Vec<LayerInfo>>,
        r#"[{"object":"o","kind":"delta","first_page":0,"last_page":1,"start_lsn":0,"end_lsn":1,
            "bytes":1,"local_bytes":1,"fetching_bytes":0,"durable":true}]"#,
    ),
    (
        "servers",
        parses::<Vec<ServerInfo>>,
        concat!(
            r#"[{"server":0,"address":"a:1","url":"http://a:2","alive":true,"health":"well",
            "load_percent":1,"standbys":0,
            "profile":{"version":"1","capacity":{"cores":1,"memory_mb":500,"disk_mb":100}},
            "duty":"serving","tenants":1,"weight":1,"status":"#,
            status!(),
            "}]"
        ),
    ),
    (
        "tenant record",
        parses::<TenantRecord>,
        r#"{"life":{"attached":1},"server":0,"generation":2,"pin":0,"former":[[1,1]],"purges":2}"#,
    ),
    (
        "server record",
        parses::<ServerRecord>,
        r#"{"boot":7,"replaced_boots":[6],"address":"a:1","url":"http://a:2","duty":"draining"}"#,
    ),
];

fn parses<T: Serialize + DeserializeOwned>(json: &[u8]) -> bool {
    let Ok(parsed) = serde_json::from_slice::<T>(json) else { return false };
    let printed = serde_json::to_string(&parsed).unwrap();
    let again: T = serde_json::from_str(&printed).unwrap();
    assert_eq!(serde_json::to_string(&again).unwrap(), printed);
    true
}

/// An entry that encodes must be one that ingest can take apart. A server, which encodes as it
/// reads, must get the same log.
fn log(json: &[u8]) -> bool {
    let servers = serde_json::from_slice(json).ok().map(|it: EncodedAppend| it.entries);
    let Ok(AppendLog { entries, .. }) = serde_json::from_slice(json) else {
        assert_eq!(servers, None);
        return false;
    };
    let encode =
        |mut log, entry| DatedEntry::try_from(entry).ok()?.encode(&mut log).ok().map(|()| log);
    assert_eq!(servers, entries.iter().cloned().try_fold(Vec::new(), encode));
    for entry in entries.into_iter().flat_map(DatedEntry::try_from) {
        let mut encoded = Vec::new();
        if entry.encode(&mut encoded).is_ok() && entry.lsn() > Lsn(0) {
            let mut records = Vec::new();
            let end = scan_log(Mark::default(), &encoded, |it| {
                records.push(SyntheticRedo.check(it.record));
                Ok(())
            });
            assert_eq!(end.unwrap().lsn, entry.lsn());
            assert_eq!(records, vec![Ok(()); entry.entry.changes.len()]);
        }
    }
    parses::<AppendLog>(json)
}
