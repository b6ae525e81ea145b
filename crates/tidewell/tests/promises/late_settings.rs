//! A request for settings may be delayed past a later one, and must not undo that.

use std::sync::{Arc, Mutex};

use reqwest::redirect::Policy;
use tidewell_local::Node;
use tidewell_types::{Retention, TenantLimits, TenantSettings};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Rig, Subject};

const BRIEF: TenantSettings = TenantSettings {
    expires_unix_ms: None,
    layer_bytes: None,
    retention: Retention::Seconds(2),
    limits: TenantLimits::NONE,
};

/// A tenant whose server is behind a relay, which notes the target of each request for settings.
struct Watched {
    rig: Rig,
    shop: Subject,
    targets: Arc<Mutex<Vec<String>>>,
}

impl Watched {
    async fn start() -> Watched {
        let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let advertised = format!("--advertise-url=http://{}", door.local_addr().unwrap());
        let rig = Rig::start_with(1, |options| options.servers[0].args.push(advertised)).await;
        let behind = rig.cluster.url_of(Node::Server(0)).replace("http://", "");
        let targets = Arc::<Mutex<Vec<String>>>::default();
        let noted = targets.clone();
        tokio::spawn(async move {
            while let Ok((caller, _)) = door.accept().await {
                tokio::spawn(relay(caller, behind.clone(), noted.clone()));
            }
        });
        Watched { shop: rig.create("shop", 0).await, rig, targets }
    }

    /// Restores the default retention, and then delivers a copy of each request so far for a brief one.
    async fn assert_late_copies_change_nothing(&self) {
        let targets = self.targets.lock().unwrap().clone();
        assert!(!targets.is_empty());
        assert_eq!(self.shop.state().await.settings, BRIEF);
        self.shop.tenant.set_settings(TenantSettings::default()).await.unwrap();
        // Whoever sent a delayed request has gone, so nobody acts on its answer.
        let gone = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
        for target in targets {
            let url = self.rig.cluster.url_of(Node::Server(0)) + &target;
            gone.post(url).json(&BRIEF).send().await.unwrap();
            let settings = self.shop.state().await.settings;
            assert_eq!(settings, TenantSettings::default(), "a late copy took effect: {target}");
        }
    }

    async fn curl(&self, url: String) {
        let curl = reqwest::Client::builder().no_proxy().build().unwrap();
        assert_eq!(curl.post(url).json(&BRIEF).send().await.unwrap().status(), 200);
    }
}

/// The line of a request is sent in one piece, at the start of a write.
async fn relay(
    mut caller: TcpStream,
    server: String,
    targets: Arc<Mutex<Vec<String>>>,
) -> io::Result<()> {
    let mut server = TcpStream::connect(server).await?;
    let ((mut calls, mut to_caller), (mut answers, mut to_server)) =
        (caller.split(), server.split());
    let pass_calls = async {
        let mut bytes = Vec::with_capacity(64 << 10);
        while calls.read_buf(&mut bytes).await? > 0 {
            if bytes.starts_with(b"POST /v1/tenants/shop/settings") {
                let text = String::from_utf8_lossy(&bytes);
                targets.lock().unwrap().extend(text.split(' ').nth(1).map(str::to_owned));
            }
            to_server.write_all(&bytes).await?;
            bytes.clear();
        }
        Ok(())
    };
    tokio::select! {
        passed = pass_calls => passed,
        passed = io::copy(&mut answers, &mut to_caller) => passed.map(drop),
    }
}

#[tokio::test]
async fn late_settings_from_the_library_do_not_undo_later_ones() {
    let watched = Watched::start().await;
    watched.shop.tenant.set_settings(BRIEF).await.unwrap();
    watched.assert_late_copies_change_nothing().await;
}

#[tokio::test]
async fn late_settings_that_went_through_the_controller_do_not_undo_later_ones() {
    let watched = Watched::start().await;
    watched.curl(watched.rig.cluster.url() + "/v1/tenants/shop/settings").await;
    watched.assert_late_copies_change_nothing().await;
}

#[tokio::test]
async fn late_settings_that_went_straight_to_the_owner_do_not_undo_later_ones() {
    let watched = Watched::start().await;
    let owner = watched.shop.tenant.route().await.unwrap().url;
    watched.curl(owner + "/v1/tenants/shop/settings?incarnation=1&generation=1").await;
    watched.assert_late_copies_change_nothing().await;
}
