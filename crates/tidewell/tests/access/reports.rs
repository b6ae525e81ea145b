//! Any token may say that its tenant's owner is out of reach, and may be lying.

use reqwest::Method;
use tidewell_auth::Scope;
use tidewell_local::Node;
use tidewell_protocol::http::{CreateTenant, Health};
use tidewell_types::{Lsn, PageNo, ServerId};

use crate::rig::{Rig, assert_holds, eventually, name};

#[tokio::test]
async fn a_false_report_moves_its_own_tenant_and_leaves_the_server_and_the_others_alone() {
    let rig = Rig::start_with(2, |_| {}).await;
    let elsewhere = CreateTenant { server: Some(ServerId(1)), ..Default::default() };
    let busy = rig.client.create_tenant(&name("busy"), &elsewhere).await.unwrap();
    let [shop, bank] = ["shop", "bank"].map(|it| rig.client.tenant(&name(it)));
    let (before, token) = (bank.state().await.unwrap(), rig.token(Scope::Read(name("shop"))));

    let has_moved = async || {
        busy.read_page(Lsn(0), PageNo(0)).await.unwrap();
        let report = (&Method::POST, "/v1/routes?unreachable=0", r#"["shop"]"#);
        let routes = rig.ask(Node::Controller, report, Some(&token)).await;
        routes.json::<serde_json::Value>().await.unwrap()[0]["server"] == 1
    };
    eventually("its tenant had moved", has_moved).await;
    assert_eq!(rig.client.servers().await.unwrap()[0].health, Health::Well);
    assert_eq!(bank.state().await.unwrap(), before);
    assert_holds(&shop, 1).await;
}
