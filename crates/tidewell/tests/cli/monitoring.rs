//! What is in `monitoring/`, tried with a real Prometheus on a real cluster.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::{Value, json};
use tidewell_auth::Scope;
use tidewell_emulator::{Control, Faults};
use tidewell_local::{Node, Port};
use tokio::process::{Child, Command};

use crate::shell::{Site, eventually, http, root};

/// `scripts/test` unpacks them here, since installing them would start a service.
fn tool(name: &str) -> Command {
    let unpacked = root().join("target/prometheus/usr/bin").join(name);
    Command::new(if unpacked.exists() { unpacked } else { PathBuf::from(name) })
}

async fn promtool(arguments: &[&str], input: Stdio) {
    let output = tool("promtool").args(arguments).stdin(input).output().await;
    let output = output.expect("promtool is missing; scripts/test gets it");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

async fn scrape(site: &Site, node: Node) -> String {
    let url = format!("{}/metrics", site.cluster.url_of(node));
    http().get(url).send().await.unwrap().text().await.unwrap()
}

/// Makes a tenant, and reads it from the store and from memory.
async fn use_tenant(Site { shell, .. }: &Site, name: &str) {
    for line in
        ["tenant create T", "append T --page 7 --patch a", "tenant evict T", "get T 7", "get T 7"]
    {
        shell.text(&line.replace('T', name)).await;
    }
}

struct Prometheus {
    url: String,
    _process: Child,
    _port: Port,
}

impl Prometheus {
    fn watch(site: &Site) -> Prometheus {
        let job = |name: &str, node| {
            json!({
                "job_name": name,
                "scheme": "https",
                "tls_config": {"ca_file": site.cluster.keys().unwrap().keyring.authority()},
                "authorization": {"credentials": site.token(Scope::Metrics)},
                "static_configs": [{"targets": [site.cluster.url_of(node).replace("https://", "")]}],
            })
        };
        let config = json!({
            "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
            "rule_files": [root().join("monitoring/alerts.yml")],
            "scrape_configs": [
                job("tidewell-controller", Node::Controller),
                job("tidewell-server", Node::Server(0)),
            ],
        });
        let (dir, _port) = (site.dir.path(), Port::reserve(0).unwrap());
        let address = _port.address.to_string();
        fs::write(dir.join("prometheus.yml"), config.to_string()).unwrap();
        let mut command = tool("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=samples"]);
        command.args(["--web.listen-address", &address, "--log.level=warn"]);
        let process = command.current_dir(dir).kill_on_drop(true).spawn();
        let _process = process.expect("prometheus is missing; scripts/test gets it");
        Prometheus { url: format!("http://{address}/api/v1"), _process, _port }
    }

    /// Nothing, until it has started.
    async fn ask(&self, path: &str, query: &str) -> Value {
        let request = http().get(format!("{}/{path}", self.url)).query(&[("query", query)]);
        let answer = async { request.send().await?.json::<Value>().await };
        let answer = answer.await.unwrap_or_default();
        assert_ne!(answer["errorType"], "bad_data", "{query}: {answer}");
        answer["data"].clone()
    }

    async fn has_data(&self, query: &str) -> bool {
        self.ask("query", query).await["result"][0].is_object()
    }

    /// Those that are firing, or will be if things stay so.
    async fn alerts(&self) -> BTreeSet<String> {
        let alerts = self.ask("alerts", "").await;
        let name = |alert: &Value| alert["labels"]["alertname"].as_str().unwrap().to_owned();
        alerts["alerts"].as_array().unwrap().iter().map(name).collect()
    }
}

#[tokio::test]
async fn promtool_accepts_the_metrics_of_every_process_and_the_rules() {
    let site = Site::new(1).await;
    use_tenant(&site, "a").await;
    for node in site.cluster.nodes() {
        let file = site.dir.path().join("metrics");
        fs::write(&file, scrape(&site, node).await).unwrap();
        promtool(&["check", "metrics"], fs::File::open(file).unwrap().into()).await;
    }
    let files = ["prometheus.yml", "alerts.yml"].map(|name| root().join("monitoring").join(name));
    let [config, rules] = files.each_ref().map(|file| file.to_str().unwrap());
    promtool(&["check", "config", "--syntax-only", config], Stdio::null()).await;
    promtool(&["check", "rules", rules], Stdio::null()).await;
}

#[tokio::test]
async fn every_read_is_counted_by_its_source_and_no_label_names_a_tenant() {
    let site = Site::new(1).await;
    for name in ["walrus", "narwhal"] {
        use_tenant(&site, name).await;
    }
    for node in site.cluster.nodes() {
        assert!(!scrape(&site, node).await.contains("walrus"), "{node}");
    }
    let metrics = scrape(&site, Node::Server(0)).await;
    for (source, count) in [("memory", 2), ("disk", 0), ("store", 2)] {
        let line = format!("tidewell_read_wait_seconds_count{{source=\"{source}\"}} {count}");
        assert!(metrics.lines().any(|it| it == line), "no {line} in {metrics}");
    }
}

#[tokio::test]
async fn every_panel_has_data_and_every_rule_its_metrics_and_trouble_raises_alerts() {
    let site = Site::secure(1).await;
    use_tenant(&site, "a").await;
    let prometheus = Prometheus::watch(&site);

    let dashboard: Value = serde_json::from_str(&read("monitoring/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    for target in panels.filter_map(|panel| panel["targets"].as_array()).flatten() {
        let query = target["expr"].as_str().unwrap();
        let query = query.replace("$server", ".*").replace("$__rate_interval", "5m");
        eventually(&query, async || prometheus.has_data(&query).await).await;
    }
    let mut texts = read("monitoring/alerts.yml");
    for page in fs::read_dir(root().join("docs/operating")).unwrap() {
        texts += &read(page.unwrap().path());
    }
    let words = texts.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let packages = ["tidewell_", "tidewell_sqlite"];
    for metric in words.filter(|word| word.starts_with("tidewell_") && !packages.contains(word)) {
        assert!(prometheus.has_data(metric).await, "there is no {metric}");
    }
    // A rule may have been judged before the first scrape, and this server has too little memory.
    let is_quiet = async || prometheus.alerts().await.iter().all(|it| it.ends_with("ItsMemory"));
    eventually("no alert is left", is_quiet).await;

    let store = Control::new(&site.cluster.url_of(Node::Emulator)).unwrap();
    // So far the only layer is inside an index. A compaction writes one as an object of its own.
    site.shell.text("tenant compact a").await;
    for object in store.list("objects/a/").await.unwrap() {
        store.delete(&object.key).await.unwrap();
    }
    site.shell.text("tenant evict a").await;
    site.shell.fails("get a 7", "corrupt").await;
    let raises = async |alert| prometheus.alerts().await.contains(alert);
    eventually("damage is told of", async || raises("TidewellMetDamage").await).await;

    store.set_faults(&Faults { down: true, ..Faults::default() }).await.unwrap();
    let _retrying = site.shell.spawn("get a 7 --timeout 10m");
    eventually("the outage is told of", async || raises("TidewellStoreFails").await).await;
    site.cluster.kill(Node::Controller).await;
    eventually("the loss is told of", async || raises("TidewellHasNoLeader").await).await;
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(root().join(path)).unwrap()
}
