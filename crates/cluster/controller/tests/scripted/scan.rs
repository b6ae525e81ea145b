//! A controller without records finds the tenants in the bucket.

use std::time::Duration;

use serde_json::Value;
use tidewell_controller::Timing;
use tidewell_protocol::control::{INSPECT_PATH, SCAN_PATH};
use tokio::time::{sleep, timeout};

use super::rig::{BRIEF, Rig, TIMELESS};
use super::server::{Request, Server};

/// How many connections to the store the smallest server has for indexes.
const CONNECTIONS: usize = 112;

/// Answers the reads of sound heads. Any other occupies a connection until its caller gives up.
async fn read_heads(server: &mut Server) {
    let mut hanging = Vec::<Request>::new();
    loop {
        let read = server.expect(INSPECT_PATH, None).await;
        match read.body["tenant"].as_str().unwrap().starts_with("sound") {
            true => read.obey(),
            false => hanging.push(read),
        }
        while hanging.len() >= CONNECTIONS {
            sleep(BRIEF).await;
            hanging.retain(|read| !read.is_abandoned());
        }
    }
}

#[tokio::test]
async fn sound_tenants_are_listed_beside_200_heads_that_get_no_answer() {
    let sound = Vec::from_iter((0..20).map(|number| format!("sound-{number}")));
    let mut lost = Rig::new(TIMELESS).await;
    let _creator = lost.add_server(0).await;
    for name in &sound {
        assert_eq!(lost.ask("PUT", &format!("/v1/tenants/{name}"), Value::Null).await.status, 200);
    }
    lost.stop().await.unwrap();

    let mut rig = Rig::new(Timing { silence: Duration::from_secs(3), ..TIMELESS }).await;
    rig.bucket = lost.bucket.clone();
    let mut server = Server::start(0, rig.bucket.clone()).await;
    server.script(&[SCAN_PATH, INSPECT_PATH]);
    assert_eq!(rig.register(&server, 2).await.unwrap().status, 200);
    let _heartbeats = rig.keep_in_touch(&server);
    let hung = (0..200).map(|number| format!("hung-{number}"));
    server.expect(SCAN_PATH, None).await.answer(Vec::from_iter(hung.chain(sound.clone())));

    let all_are_listed = async {
        loop {
            let list = rig.get("/v1/tenants?partial=true").await.body;
            let count = |field: &str| list[field].as_array().unwrap().len();
            if (count("listed"), count("unavailable")) == (sound.len(), 200) {
                break;
            }
            sleep(BRIEF).await;
        }
        assert_eq!(rig.get("/v1/tenants").await.status, 503);
    };
    tokio::select! {
        biased;
        listed = timeout(Duration::from_secs(50), all_are_listed) => listed.unwrap(),
        () = read_heads(&mut server) => unreachable!(),
    }
}
