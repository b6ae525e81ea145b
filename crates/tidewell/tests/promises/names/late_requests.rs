//! A late request undoes no later answer, even one that left the name's version as it was.

use reqwest::redirect::Policy;
use serde_json::{Value, json};
use tidewell_emulator::{Faults, Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::http::{Duty, Point};
use tidewell_types::{ErrorCode, Lsn, ServerId};

use super::relay::Fault::DelayRequest;
use super::repeats::{abandon, deliver_late_copies, name, with_relayed_client};
use crate::rig::{Rig, eventually, outage, refusal};

#[tokio::test]
async fn a_creation_that_timed_out_does_not_land_after_a_deletion_found_no_tenant() {
    let (rig, relay, client) = with_relayed_client(1).await;
    abandon(&relay, 1, "PUT", client.create_tenant(&name(), &Default::default())).await;
    assert_eq!(refusal(rig.client.purge_tenant(&name()).await), ErrorCode::NoSuchTenant);
    deliver_late_copies(&rig, &relay, "PUT", json!({})).await;
    assert!(rig.client.route(&name()).await.is_err(), "the late creation was made");
}

#[tokio::test]
async fn nor_does_a_plain_put_land_after_a_lookup_found_no_tenant_under_any_leader() {
    for is_new_leader in [false, true] {
        let (rig, relay, _) = with_relayed_client(1).await;
        let curl = reqwest::Client::builder().no_proxy().build().unwrap();
        let put = || curl.put(format!("{}/v1/tenants/shop", relay.url)).send();
        // The request that is lost has followed its redirect, and copies of both arrive late.
        abandon(&relay, 2, "PUT", put()).await;
        assert_eq!(refusal(rig.client.route(&name()).await), ErrorCode::NoSuchTenant);
        if is_new_leader {
            rig.restart(Node::Controller).await;
            rig.create("other", 0).await;
        }
        deliver_late_copies(&rig, &relay, "PUT", json!({})).await;
        assert_eq!(refusal(rig.client.route(&name()).await), ErrorCode::NoSuchTenant);
    }
}

#[tokio::test]
async fn a_late_branch_does_not_take_the_next_tenant_of_its_parents_name() {
    let point = Point::Lsn(Lsn(0));
    for has_parent in [true, false] {
        let (rig, relay, client) = with_relayed_client(1).await;
        let (parent, child) = (name(), "copy".parse().unwrap());
        if has_parent {
            rig.create("shop", 0).await;
        }
        let reuse = async {
            assert_eq!(rig.client.delete_tenant(&parent).await.is_ok(), has_parent);
            rig.create("shop", 0).await;
        };
        let branch = client.branch_tenant(&parent, &child, point, None);
        let branched = relay.interrupt("POST /v1/tenants/copy/branch", DelayRequest, branch, reuse);
        assert_eq!(refusal(branched.await), ErrorCode::Conflict);
        assert_eq!(refusal(rig.client.route(&child).await), ErrorCode::NoSuchTenant);
        // A new call means the new tenant.
        client.branch_tenant(&parent, &child, point, None).await.unwrap();
    }
}

#[tokio::test]
async fn a_late_drain_removal_or_fill_does_not_undo_a_later_one() {
    let (rig, relay, client) = with_relayed_client(2).await;
    let server = ServerId(1);
    let duty = async || {
        let servers = rig.client.servers().await.unwrap();
        servers.iter().find(|it| it.server == server).expect("it was removed").duty
    };
    client.drain(server).await.unwrap();
    client.fill(server).await.unwrap();
    deliver_late_copies(&rig, &relay, "POST /v1/servers/1/drain", json!({})).await;
    assert_eq!(duty().await, Duty::Serving);

    abandon(&relay, 2, "DELETE", client.remove_server(server)).await;
    rig.client.fill(server).await.unwrap();
    deliver_late_copies(&rig, &relay, "DELETE", json!({})).await;
    assert_eq!(duty().await, Duty::Serving);

    rig.client.drain(server).await.unwrap();
    deliver_late_copies(&rig, &relay, "POST /v1/servers/1/fill", json!({})).await;
    assert_eq!(duty().await, Duty::Draining);
}

#[tokio::test]
async fn a_redirected_branch_waits_for_no_read_or_flush_before_it_uses_its_ticket() {
    let rig = Rig::start(1).await;
    let mut parent = rig.create("parent", 0).await;
    let point = parent.save(3).await.lsn;
    rig.create("shop", 0).await;
    rig.client.delete_tenant(&name()).await.unwrap();
    let curl = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
    let post = |url: &str| curl.post(url).json(&json!({"parent": "parent"})).send();
    let redirect = post(&(rig.cluster.url() + "/v1/tenants/shop/branch")).await.unwrap();

    parent.append(3).await;
    rig.store().set_faults(&outage()).await.unwrap();
    let branch = tokio::spawn(post(redirect.headers()["location"].to_str().unwrap()));
    let has_begun = async || rig.client.servers().await.unwrap()[0].tenants == 2;
    eventually("the branch has begun", has_begun).await;
    rig.store().set_faults(&Faults::default()).await.unwrap();
    let state: Value = branch.await.unwrap().unwrap().json().await.unwrap();
    assert_eq!(state["source"]["lsn"], point.0, "{state}");
}

#[tokio::test]
async fn a_branch_at_the_end_is_made_although_the_horizon_rises_during_its_redirect() {
    let rig = Rig::start(1).await;
    let mut parent = rig.create("parent", 0).await;
    parent.save(3).await;
    let curl = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
    let post = |url: &str| curl.post(url).json(&json!({"parent": "parent"})).send();
    let redirect = post(&(rig.cluster.url() + "/v1/tenants/shop/branch")).await.unwrap();
    let end = parent.save(3).await.lsn;
    parent.tenant.raise_horizon(end).await.unwrap();
    let answer = post(redirect.headers()["location"].to_str().unwrap()).await.unwrap();
    let state: Value = answer.json().await.unwrap();
    assert_eq!(state["source"]["lsn"], end.0, "{state}");
}

#[tokio::test]
async fn so_it_is_if_the_horizon_rises_before_the_parent_lends() {
    let rig = Rig::start(1).await;
    let mut parent = rig.create("parent", 0).await;
    let curl = reqwest::Client::builder().no_proxy().build().unwrap();
    for (name, has_position) in [("shop", false), ("inn", true)] {
        let lsn = Some(parent.save(3).await.lsn).filter(|_| has_position);
        let attach = Hold::before(Method::Put, format!("index/{name}/"));
        let attach = rig.store().hold(attach).await.unwrap();
        let branch = curl.post(format!("{}/v1/tenants/{name}/branch", rig.cluster.url()));
        let (answer, end) =
            tokio::join!(branch.json(&json!({"parent": "parent", "lsn": lsn})).send(), async {
                rig.store().wait_until_held(attach, 1).await.unwrap();
                let end = parent.save(3).await.lsn;
                parent.tenant.raise_horizon(end).await.unwrap();
                rig.store().release(attach).await.unwrap();
                end
            });
        let state: Value = answer.unwrap().json().await.unwrap();
        if has_position {
            assert_eq!(state["code"], "below_horizon", "{state}");
        } else {
            assert_eq!(state["source"]["lsn"], end.0, "{state}");
        }
    }
}
