//! A secure cluster with the tenants `shop` and `bank`, and tokens of every kind for it.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use reqwest::{Method, Response};
use tempfile::TempDir;
use tidewell_auth::{Claims, Credentials, Keyring, Scope, Token, system_clock};
use tidewell_client::{Client, ClientOptions, Tenant, WriterOptions};
use tidewell_local::{Cluster, Node, Options};
use tidewell_net::{Http, HttpOptions};
use tidewell_protocol::http::CreateTenant;
use tidewell_protocol::wire::{Operation, Request, Target};
use tidewell_types::{Change, Entry, Lsn, PageNo, ServerId, TenantName};
use tokio::time::{sleep, timeout};

pub const TIDEWELL: &str = env!("CARGO_BIN_EXE_tidewell");
pub const SERVER: Node = Node::Server(0);
/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(90);
pub const AN_HOUR: Duration = Duration::from_secs(3600);

pub struct Rig {
    pub cluster: Cluster,
    /// An administrator's.
    pub client: Client,
    pub http: Http,
    _dir: TempDir,
}

pub fn name(text: &str) -> TenantName {
    text.parse().unwrap()
}

pub fn scratch() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

impl Rig {
    pub async fn start() -> Rig {
        Rig::start_with(1, |_| {}).await
    }

    /// Both tenants are on server 0, and have their own name in page 0 at position 1.
    pub async fn start_with(servers: u32, adjust: impl FnOnce(&mut Options)) -> Rig {
        let dir = scratch();
        let mut options = Options::new(TIDEWELL, dir.path(), servers);
        (options.secure, options.disk_mb) = (true, Some(256));
        adjust(&mut options);
        let cluster = Cluster::launch(options).await.unwrap();
        // Like `curl`, it sends no CRCs, and takes an answer only as it is asked for.
        let options = HttpOptions { uses_crcs: false, ..HttpOptions::default() };
        let http = cluster.network().http(&options).unwrap();
        let rig =
            Rig { client: connect(&cluster, cluster.credentials()), cluster, http, _dir: dir };
        for tenant in ["shop", "bank"] {
            let create = CreateTenant { server: Some(ServerId(0)), ..Default::default() };
            save(&rig.client.create_tenant(&name(tenant), &create).await.unwrap(), 1).await;
        }
        rig
    }

    pub fn keyring(&self) -> &Keyring {
        &self.cluster.keys().unwrap().keyring
    }

    pub fn token(&self, scope: Scope) -> Token {
        self.keyring().issue(&Claims::lasting(scope, AN_HOUR)).unwrap()
    }

    pub fn client_with(&self, credentials: Credentials) -> Client {
        connect(&self.cluster, credentials)
    }

    /// Tokens that claim `scope`, and that nobody may believe.
    pub fn unsound_tokens(&self, scope: &Scope) -> Vec<(&'static str, Token)> {
        let claims = Claims::lasting(scope.clone(), AN_HOUR);
        let past = Claims { expiry_unix_seconds: system_clock().as_secs() - 1, ..claims.clone() };
        let elsewhere = scratch();
        let foreign = Keyring::at(elsewhere.path());
        foreign.generate().unwrap();
        let lesser = self.token(Scope::Read(name("other")));
        let [head, _, signature] = lesser.expose().split('.').collect::<Vec<_>>()[..] else {
            panic!("a JWT has three parts")
        };
        let body = BASE64.encode(serde_json::to_vec(&claims).unwrap());
        let unsigned = BASE64.encode(r#"{"typ":"JWT","alg":"none"}"#);
        // The public key is no secret, so it must not pass for a shared one.
        let public_key = std::fs::read(self.keyring().public_key()).unwrap();
        let shared = jsonwebtoken::EncodingKey::from_secret(&public_key).unwrap();
        let header = jsonwebtoken::Header::new(jsonwebtoken::Algorithm::HS256);
        let by_hash = jsonwebtoken::encode(&header, &claims, &shared).unwrap();
        vec![
            ("expired", self.keyring().issue(&past).unwrap()),
            ("of another cluster", foreign.issue(&claims).unwrap()),
            ("altered", format!("{head}.{body}.{signature}").parse().unwrap()),
            ("unsigned", format!("{unsigned}.{body}.").parse().unwrap()),
            ("signed with the public key", by_hash.parse().unwrap()),
            ("nonsense", "nonsense".parse().unwrap()),
        ]
    }

    /// Replaces the settings of `shop` with this JSON.
    pub async fn configure(&self, settings: &str) {
        let version = self.client.tenant(&name("shop")).state().await.unwrap().version;
        let path = format!("/v1/tenants/shop/settings?version={version}");
        let token = self.token(Scope::Admin);
        let answer = self.ask(SERVER, (&Method::POST, &path, settings), Some(&token)).await;
        assert_eq!(answer.status(), 200);
    }

    /// One request, whose redirect is not followed.
    pub async fn ask(
        &self,
        node: Node,
        (method, path, body): (&Method, &str, &str),
        token: Option<&Token>,
    ) -> Response {
        let url = format!("{}{path}", self.cluster.url_of(node));
        let mut request = self.http.request(method.clone(), url).body(body.to_owned());
        if let Some(token) = token {
            request = request.bearer_auth(token.expose());
        }
        self.http.send(request.timeout(PATIENCE)).await.unwrap()
    }

    /// A request of the binary protocol that may wait for as long as it likes.
    pub async fn request(&self, tenant: &str, operation: Operation) -> Request {
        let route = self.client.tenant(&name(tenant)).route().await.unwrap();
        let (incarnation, generation) = (route.incarnation, route.generation);
        let target = Target { tenant: route.tenant, incarnation, generation };
        Request::Tenant { target, wait_ms: u32::MAX, operation }
    }

    pub async fn read(&self, tenant: &str, lsn: u64, pages: usize) -> Request {
        self.request(tenant, Operation::Read { lsn: Lsn(lsn), pages: vec![PageNo(0); pages] }).await
    }

    pub async fn metric(&self, name: &str) -> u64 {
        let text = self.cluster.get(SERVER, "/metrics").await.unwrap();
        let prefix = format!("tidewell_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }
}

fn connect(cluster: &Cluster, credentials: Credentials) -> Client {
    let options = ClientOptions { network: cluster.network(), credentials, ..Default::default() };
    Client::new(&cluster.url(), options).unwrap().with_deadline(PATIENCE)
}

/// An entry that puts the tenant's name and the position in page 0.
pub fn entry(tenant: &Tenant, lsn: u64) -> Entry {
    let data = format!("{} at {lsn}.", tenant.name()).into();
    Entry { lsn: Lsn(lsn), changes: vec![(PageNo(0), Change::Patch { offset: 0, data })] }
}

pub async fn save(tenant: &Tenant, lsn: u64) {
    let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();
    writer.append(&entry(tenant, lsn)).await.unwrap();
    timeout(PATIENCE, writer.flush()).await.unwrap().unwrap();
}

pub async fn assert_holds(tenant: &Tenant, lsn: u64) {
    let page = tenant.read_page(Lsn(lsn), PageNo(0)).await.unwrap();
    assert!(page.bytes.starts_with(format!("{} at {lsn}.", tenant.name()).as_bytes()));
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, waiting).await.unwrap_or_else(|_| panic!("it never happened that {what}"));
}
