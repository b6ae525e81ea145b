//! Keys made and used from the command line, and the refusal to go without them.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::LazyLock;

use tidewell_local::Port;
use tidewell_types::ClusterId;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::rig::{PATIENCE, TIDEWELL, scratch};

const TOKENS: &str = "--token-keys tidewell-keys/token.pub --token-file admin.token";
const TLS: &str = "--tls-cert tidewell-keys/node.crt --tls-key tidewell-keys/node.key \
                   --tls-ca tidewell-keys/ca.crt";

fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(TIDEWELL);
    command.args(line.split_whitespace()).current_dir(dir).kill_on_drop(true);
    let role = line.split_whitespace().next();
    if matches!(role, Some("server" | "controller")) {
        command.args(["--cluster-id", &ClusterId(1).to_string()]);
    }
    if role == Some("server") {
        // A server that fails to refuse its flags must reach no real store or controller.
        static SILENT: LazyLock<TcpListener> =
            LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());
        let url = format!("http://{}", SILENT.local_addr().unwrap());
        command.args(["--controller", &url]).env("AWS_ENDPOINT_URL", url);
        command.envs([("AWS_ACCESS_KEY_ID", "none"), ("AWS_SECRET_ACCESS_KEY", "none")]);
    }
    command
}

/// What it printed, or else its complaint.
async fn run(dir: &Path, line: &str) -> Result<String, String> {
    let output = timeout(PATIENCE, command(dir, line).output()).await.unwrap().unwrap();
    let text = |bytes: Vec<u8>| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// Starts something that goes on, and returns its URL once it is ready.
async fn start(dir: &Path, line: &str) -> (Child, String) {
    let mut child =
        command(dir, line).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let ready = timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().expect(line);
    (child, ready.strip_prefix("ready ").unwrap().into())
}

async fn make_keys(dir: &Path) {
    run(dir, "token keys").await.unwrap();
    run(dir, "token certificate node 127.0.0.1").await.unwrap();
    fs::write(dir.join("admin.token"), run(dir, "token issue admin").await.unwrap()).unwrap();
}

#[tokio::test]
async fn no_role_listens_beyond_loopback_without_tokens_and_tls_unless_told_to() {
    let dir = scratch();
    let dir = dir.path();
    make_keys(dir).await;
    let server = "server --id 0 --dir cache --store s3://bucket";
    let mut exposed = vec!["emulator --dir store --listen 0.0.0.0:0".to_owned()];
    for keys in ["", TOKENS, TLS] {
        exposed.push(format!("controller --dir records --listen 0.0.0.0:0 {keys}"));
        exposed.push(format!("{server} --listen 0.0.0.0:0 {keys}"));
        exposed.push(format!("{server} --http-listen [::]:0 {keys}"));
    }
    for line in exposed {
        let complaint = run(dir, &line).await.unwrap_err();
        assert!(
            complaint.contains("beyond loopback") && complaint.contains("--insecure"),
            "{line}"
        );
    }
    // This address is reserved for examples, so a role that goes on to listen there cannot.
    for line in [
        "emulator --dir store --insecure".to_owned(),
        "controller --dir records --insecure".to_owned(),
        format!("controller --dir records {TOKENS} {TLS}"),
    ] {
        let complaint = run(dir, &format!("{line} --listen 192.0.2.1:0")).await.unwrap_err();
        assert!(complaint.contains("cannot listen on 192.0.2.1"), "{line}: {complaint}");
    }
}

#[tokio::test]
async fn a_controller_leads_on_an_etcd_that_admits_only_the_clusters_certificates() {
    let dir = scratch();
    let dir = dir.path();
    make_keys(dir).await;
    let ports = [0; 2].map(|port| Port::reserve(port).unwrap());
    let (client, peer) = (ports[0].address, ports[1].address);
    let line = format!(
        "--pdeathsig KILL etcd --data-dir etcd --client-cert-auth --trusted-ca-file tidewell-keys/ca.crt \
         --cert-file tidewell-keys/node.crt --key-file tidewell-keys/node.key \
         --listen-client-urls https://{client} --advertise-client-urls https://{client} \
         --listen-peer-urls http://{peer} --initial-advertise-peer-urls http://{peer} \
         --initial-cluster default=http://{peer}"
    );
    let mut etcd = Command::new("setpriv");
    etcd.args(line.split_whitespace()).current_dir(dir).stderr(Stdio::null()).kill_on_drop(true);
    let _etcd = etcd.spawn().unwrap();

    let line = format!("controller --etcd https://{client} --listen 127.0.0.1:0 {TOKENS} {TLS}");
    let (_controller, url) = start(dir, &line).await;
    let access = "--token-file admin.token --tls-ca tidewell-keys/ca.crt --timeout 50s";
    run(dir, &format!("node list --url {url} {access}")).await.unwrap();
    let mut stranger = Command::new("curl");
    stranger.args(["--silent", "--noproxy", "*", "--cacert", "tidewell-keys/ca.crt"]);
    let stranger = stranger.arg(format!("https://{client}/health")).current_dir(dir).output();
    assert!(!stranger.await.unwrap().status.success());
}

#[tokio::test]
async fn a_tenants_id_is_asked_without_tls_of_a_cluster_that_has_none() {
    let dir = scratch();
    let dir = dir.path();
    make_keys(dir).await;
    let line = format!("controller --dir records --listen 127.0.0.1:0 {TOKENS}");
    let (_controller, url) = start(dir, &line).await;
    let complaint = run(dir, &format!("token issue read shop --url {url}")).await.unwrap_err();
    assert!(complaint.contains("unavailable") && !complaint.contains("TLS"), "{complaint}");
}

#[tokio::test]
async fn a_role_whose_keys_do_not_fit_says_so_and_does_not_start() {
    let dir = scratch();
    let dir = dir.path();
    make_keys(dir).await;
    fs::write(dir.join("shop.token"), run(dir, "token issue write shop").await.unwrap()).unwrap();
    for (flags, words) in [
        ("--token-keys tidewell-keys/token.pub".into(), "needs --token-file"),
        (TOKENS.replace("admin.token", "shop.token"), "not for administration"),
        (TOKENS.replace("token.pub", "token.key"), "does not hold Ed25519 public keys"),
        (TLS.replace("node.key", "ca.key"), "cannot set up TLS"),
        (format!("{TLS} --advertise-url http://here"), "must start with https://"),
    ] {
        let line = format!("controller --dir records --listen 127.0.0.1:0 {flags}");
        let complaint = run(dir, &line).await.unwrap_err();
        assert!(complaint.contains(words), "{flags}: {complaint}");
    }
}

#[tokio::test]
async fn private_keys_are_private_and_never_replaced() {
    let dir = scratch();
    make_keys(dir.path()).await;
    let keys = ["token", "ca", "node"].map(|it| dir.path().join(format!("tidewell-keys/{it}.key")));
    let before = keys.each_ref().map(|key| fs::read(key).unwrap());
    for line in ["token keys", "token certificate node here", "token certificate ca here"] {
        assert!(run(dir.path(), line).await.unwrap_err().contains("exists"), "{line}");
    }
    assert!(keys.each_ref().map(|key| fs::read(key).unwrap()) == before);
    assert!(keys.iter().all(|key| fs::metadata(key).unwrap().permissions().mode() & 0o77 == 0));
}

#[tokio::test]
async fn commands_reach_a_secure_cluster_with_the_token_that_each_needs() {
    let dir = scratch();
    let dir = dir.path();
    let (_up, url) = start(dir, "up --secure --dir . --port 0 --servers 1 --memory-mb 256").await;
    let reach = format!("--url {url} --tls-ca keys/ca.crt --timeout 90s");
    let with = async |token: &str, line: &str| run(dir, &format!("{line} {reach} {token}")).await;
    let issue = async |scope| {
        format!("--token {}", run(dir, &format!("token issue {scope} --dir keys")).await.unwrap())
    };
    let (reader, writer) = (issue("read shop").await, issue("write shop").await);

    let admin = "--token-file keys/admin.token";
    with(admin, "tenant create shop").await.unwrap();
    with(admin, "status").await.unwrap();
    with(&writer, "append shop --page 7 --patch hello").await.unwrap();
    assert!(with(&reader, "get shop 7").await.unwrap().starts_with("hello"));
    with(&writer, "tenant flush shop").await.unwrap();
    for line in
        ["tenant show shop", "tenant layers shop", "tenant lsn-at shop now", "get shop 7 --explain"]
    {
        with(&reader, line).await.unwrap();
    }
    for (token, line) in [
        ("", "get shop 7"),
        (&reader, "append shop --page 7 --patch bye"),
        (&writer, "tenant delete shop"),
        (&writer, "status"),
    ] {
        let complaint = with(token, line).await.unwrap_err();
        assert!(
            complaint.contains("unauthorized") && complaint.contains("tidewell token"),
            "{line}"
        );
    }

    let help = command(dir, "get --help").env("TIDEWELL_TOKEN", "a.secret").output().await;
    assert!(!String::from_utf8(help.unwrap().stdout).unwrap().contains("a.secret"));
}

#[tokio::test]
async fn a_token_flag_wins_over_both_variables() {
    let dir = scratch();
    let dir = dir.path();
    let (_up, url) = start(dir, "up --secure --dir . --port 0 --servers 1 --memory-mb 256").await;
    let reader = run(dir, "token issue read shop --dir keys").await.unwrap();
    fs::write(dir.join("reader.token"), &reader).unwrap();
    let admin = fs::read_to_string(dir.join("keys/admin.token")).unwrap();
    let both_flags = format!("--token {reader} --token-file keys/admin.token");

    for (flags, token, file, is_admin) in [
        ("--token-file reader.token", &admin, "keys/admin.token", false),
        ("--token-file keys/admin.token", &reader, "reader.token", true),
        (&both_flags, &admin, "keys/admin.token", false),
        ("", &reader, "keys/admin.token", false),
        ("", &admin, "reader.token", true),
    ] {
        let line = format!("tenant create shop --url {url} --tls-ca keys/ca.crt {flags}");
        let mut create = command(dir, &line);
        create.env("TIDEWELL_TOKEN", token).env("TIDEWELL_TOKEN_FILE", file);
        let output = timeout(PATIENCE, create.output()).await.unwrap().unwrap();
        let complaint = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.success(), is_admin, "{flags}: {complaint}");
        assert_eq!(complaint.contains("unauthorized"), !is_admin, "{flags}: {complaint}");
    }
}
