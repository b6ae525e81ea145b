//! A writer chooses its positions, and must be able neither to erase history nor to end the log.

use reqwest::Method;
use serde_json::json;
use tidewell_auth::{Credentials, Scope};
use tidewell_protocol::wire::Operation;
use tidewell_types::{ErrorCode, Lsn, Mark};

use crate::rig::{Rig, SERVER, assert_holds, entry, name, save};
use crate::wire::{Wire, code};

#[tokio::test]
async fn a_writer_that_appends_far_ahead_erases_no_history() {
    let rig = Rig::start().await;
    let settings = r#"{"retention": {"positions": 1000000000000}}"#;
    rig.configure(settings).await;

    let writing = Credentials::of(rig.token(Scope::Write(name("shop")))).unwrap();
    let as_writer = rig.client_with(writing).tenant(&name("shop"));
    for lsn in [2, 1 << 63, (1 << 63) + 1] {
        save(&as_writer, lsn).await;
    }
    let shop = rig.client.tenant(&name("shop"));
    assert_eq!(shop.compact().await.unwrap().horizon_lsn, Lsn(0));
    assert_holds(&shop, 1).await;
}

#[tokio::test]
async fn a_writer_cannot_use_up_the_positions_of_a_log() {
    let rig = Rig::start().await;
    let (shop, token) = (rig.client.tenant(&name("shop")), rig.token(Scope::Write(name("shop"))));
    let mut wire = Wire::with(&rig, &token).await;
    for allowed in [1 << 63, (1 << 63) + 65_536] {
        let state = shop.state().await.unwrap();
        let previous = Mark { lsn: state.ingested_lsn, digest: state.digest };
        let append = async |lsn| {
            let mut entries = Vec::new();
            entry(&shop, lsn).encode(&mut entries).unwrap();
            rig.request("shop", Operation::append(previous, entries).unwrap()).await
        };
        for too_far in [u64::MAX, u64::MAX - 1, allowed + (1 << 20)] {
            assert_eq!(code(&wire.ask(&append(too_far).await).await), Some(ErrorCode::Invalid));
            let changes = json!([{"page": 0, "kind": "add", "offset": 0, "value": 1}]);
            let log = json!({"prev_lsn": previous.lsn, "entries": [{"lsn": too_far, "changes": changes}]});
            let request = (&Method::POST, "/v1/tenants/shop/log", &*log.to_string());
            let refusal = rig.ask(SERVER, request, Some(&token)).await.text().await.unwrap();
            assert!(refusal.contains("may reach"), "{refusal}");
        }
        assert_eq!(code(&wire.ask(&append(allowed).await).await), None);
        assert_holds(&shop, allowed).await;
    }
}
