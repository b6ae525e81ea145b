//! A request that has taken effect is never refused, even if its tenant moves before the answer.

use serde_json::{Value, json};
use tidewell_emulator::{Hold, Method};
use tidewell_protocol::http::TenantState;
use tidewell_types::{Lsn, Retention};

use crate::rig::Rig;

/// Sends one request as `curl -L` does, and moves the tenant by force once its commit has landed.
/// Returns the answer, and the tenant's state at its next owner.
async fn move_during_the_commit_of(path: &str, body: Value) -> (Value, TenantState) {
    let rig = Rig::start(2).await;
    let shop = rig.create("shop", 0).await;
    let replies = Hold::after(Method::Put, "index/shop/").sent_by("server-0");
    let hold = rig.store().hold(replies).await.unwrap();
    let curl = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = format!("{}/v1/tenants/shop/{path}?wait_ms=120000", rig.cluster.url());
    let replace = async {
        rig.store().wait_until_held(hold, 1).await.unwrap();
        rig.migrate(&shop, 1, true).await;
    };
    let (answer, ()) = tokio::join!(curl.post(url).json(&body).send(), replace);
    (answer.unwrap().json().await.unwrap(), shop.state().await)
}

fn assert_not_refused(answer: &Value) {
    assert!(answer["code"].is_null() || answer["code"] == "unavailable", "{answer}");
}

#[tokio::test]
async fn settings_are_not_redirected_into_a_conflict_with_themselves() {
    let settings = json!({"retention": {"seconds": 3600}});
    let (answer, state) = move_during_the_commit_of("settings", settings).await;
    assert_eq!(state.settings.retention, Retention::Seconds(3600));
    assert_not_refused(&answer);
}

#[tokio::test]
async fn a_drop_is_not_redirected_into_a_conflict_with_itself() {
    let entry = json!({"lsn": 10, "changes": [{"page": 0, "kind": "drop", "last_page": 5}]});
    let append = json!({"prev_lsn": 0, "entries": [entry]});
    let (answer, state) = move_during_the_commit_of("log", append).await;
    assert_eq!(state.durable_lsn, Lsn(10));
    assert_not_refused(&answer);
}
