//! Every frame, with every token that it must refuse.

use tidewell_auth::Scope;
use tidewell_protocol::wire::{Flush, Frame, Operation, Request, Response};
use tidewell_types::{ErrorCode, LogStretch, Lsn, Mark, PageNo, Part, scan_log};

use crate::rig::{Rig, entry, name};
use crate::wire::{Wire, code, encoded};

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Right {
    None,
    Read,
    Write,
}

/// A new kind of request does not compile until it is named here. Add it to `samples` as well.
fn needed_for(request: &Request) -> Right {
    match request {
        Request::Ping | Request::Token(_) | Request::Cluster(_) => Right::None,
        Request::Tenant { operation, .. } => match operation {
            Operation::Read { .. }
            | Operation::ChangedPages(_)
            | Operation::Watch { .. }
            | Operation::CheckOwner { .. } => Right::Read,
            Operation::Append { .. } | Operation::Flush { .. } | Operation::Lock { .. } => {
                Right::Write
            }
        },
    }
}

/// One request of each kind, all of which succeed for whoever may write to `shop`.
async fn samples(rig: &Rig) -> Vec<Request> {
    let shop = rig.client.tenant(&name("shop"));
    let state = shop.state().await.unwrap();
    let tip = Mark { lsn: state.ingested_lsn, digest: state.digest };
    let (mut entries, mut more) = (Vec::new(), Vec::new());
    entry(&shop, tip.lsn.0 + 1).encode(&mut entries).unwrap();
    entry(&shop, tip.lsn.0 + 2).encode(&mut more).unwrap();
    let middle = scan_log(tip, &entries, |_| Ok(())).unwrap();
    let (end, mut last) = (scan_log(middle, &more, |_| Ok(())).unwrap(), Vec::new());
    entry(&shop, tip.lsn.0 + 3).encode(&mut last).unwrap();
    let (part, end_digest) =
        (Some(Part { number: 0, after: end.digest, is_last: true }), end.digest.then(&last));
    let token = Request::Token(rig.token(Scope::Write(name("other"))));
    let mut samples =
        vec![Request::Ping, token, Request::Cluster(shop.route().await.unwrap().cluster)];
    for operation in [
        Operation::Read { lsn: tip.lsn, pages: vec![PageNo(0)] },
        Operation::Watch { durable_above: Lsn(0) },
        Operation::CheckOwner { is_route_confirmed: false },
        Operation::ChangedPages(LogStretch {
            after: Lsn(0),
            after_generation: None,
            through: Some(tip.lsn),
        }),
        Operation::Flush { through: tip },
        Operation::append(tip, entries).unwrap(),
        Operation::Lock { writer: 1, hold_ms: 1000, patience_ms: 0 },
        Operation::append(middle, more).unwrap(),
        Operation::Append {
            previous: end,
            end_digest,
            part,
            flush: Flush::Later,
            entries: last.into(),
        },
    ] {
        samples.push(rig.request("shop", operation).await);
    }
    samples
}

#[tokio::test]
async fn every_frame_refuses_no_token_an_expired_one_a_forged_one_and_another_tenants() {
    let rig = Rig::start().await;
    // Who calls, whether the token itself is accepted, and what it gives of `shop`.
    let mut callers = vec![("no token", None, true, Right::None)];
    for scope in [Scope::Admin, Scope::Write(name("shop"))] {
        let unsound = rig.unsound_tokens(&scope).into_iter();
        callers.extend(unsound.map(|(how, token)| (how, Some(token), false, Right::None)));
    }
    for (who, scope, is_accepted, right) in [
        ("for metrics", Scope::Metrics, false, Right::None),
        ("another tenant's", Scope::Write(name("bank")), true, Right::None),
        ("for reading", Scope::Read(name("shop")), true, Right::Read),
        ("for writing", Scope::Write(name("shop")), true, Right::Write),
        ("an administrator's", Scope::Admin, true, Right::Write),
    ] {
        callers.push((who, Some(rig.token(scope)), is_accepted, right));
    }

    // Its rights must not rub off on the other connections.
    let _bystander = Wire::with(&rig, &rig.token(Scope::Admin)).await;
    for (who, token, is_accepted, right) in callers {
        let mut wire = Wire::open(&rig).await;
        if let Some(token) = token {
            let refusal = (!is_accepted).then_some(ErrorCode::Unauthorized);
            assert_eq!(wire.present(&token).await, refusal, "token: {who}");
        }
        for request in samples(&rig).await {
            let refusal = (needed_for(&request) > right).then_some(ErrorCode::Unauthorized);
            let response = wire.ask(&request).await;
            assert_eq!(code(&response), refusal, "{request:?}, token: {who}");
            assert!(!matches!(response, Response::Refused { marks: Some(_), .. }));
        }
    }
    let state = rig.client.tenant(&name("shop")).state().await.unwrap();
    assert_eq!(state.ingested_lsn, Lsn(7), "only the last two callers may append");
}

#[tokio::test]
async fn no_other_kind_of_frame_is_answered_without_a_token() {
    const KIND: usize = 4;
    let rig = Rig::start().await;
    let (samples, mut wire) = (samples(&rig).await, Wire::open(&rig).await);
    let tried: Vec<u8> = samples.iter().map(|sample| encoded(sample)[KIND]).collect();
    for kind in (0..=u8::MAX).filter(|kind| !tried.contains(kind)) {
        for mut sample in samples.iter().map(encoded) {
            let frame = Frame { kind, ..Frame::split_from(&mut sample).unwrap().unwrap() };
            wire.send(&frame.encode()).await;
            let decoded = Request::decode(&frame);
            assert!(decoded.is_err(), "kind {kind} is a request, and has no sample");
            assert_eq!(code(&wire.next().await), Some(ErrorCode::Invalid), "kind {kind}");
        }
    }
}

#[tokio::test]
async fn a_token_holds_for_the_very_next_frame_and_many_share_a_connection() {
    let rig = Rig::start().await;
    let (mut wire, mut frames) = (Wire::open(&rig).await, Vec::new());
    for tenant in ["shop", "bank"] {
        frames.extend(encoded(&Request::Token(rig.token(Scope::Read(name(tenant))))));
        frames.extend(encoded(&rig.read(tenant, 1, 1).await));
    }
    frames.extend(encoded(&rig.read("shop", 1, 1).await));
    wire.send(&frames).await;
    for _ in 0..5 {
        assert_eq!(code(&wire.next().await), None);
    }
}
