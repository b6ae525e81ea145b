//! Tokens. An input is a header and claims, a line each, which are tried signed and unsigned.
//!
//! Only a token with the signature of the trusted key may be believed, and then only for what it says.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use tempfile::TempDir;
use tidewell_auth::{Claims, Grants, IssueTime, Scope, Token, Verifier};
use tidewell_protocol::wire::Operation;
use tidewell_types::Mark;

use crate::bucket::tenant;
use crate::{Target, parts};

const HEADER: &str = r#"{"typ":"JWT","alg":"EdDSA"}"#;
const NOW: Duration = Duration::from_secs(1000);

static TRUSTED: LazyLock<Ed25519KeyPair> = LazyLock::new(|| key(1));
static STRANGERS: LazyLock<Ed25519KeyPair> = LazyLock::new(|| key(2));
static VERIFIER: LazyLock<Arc<Verifier>> = LazyLock::new(|| {
    Arc::new(Verifier::read(&write_public_key(TempDir::new().unwrap().path()), || NOW).unwrap())
});

pub const TOKEN: Target = Target {
    name: "token",
    run: |input| parts::labelled(input).is_some_and(|(header, claims)| try_out(header, claims)),
    seeds: || {
        let wordy = r#"{"alg":"EdDSA","kid":"a","x5c":["a"],"cty":"b"}"#;
        let seeds = [
            (HEADER, r#"{"scope":"admin","exp":2000}"#),
            (HEADER, r#"{"scope":"read","tenant":"t","exp":2000}"#),
            (HEADER, r#"{"scope":"metrics","exp":2000}"#),
            (wordy, r#"{"scope":"write","tenant":"t","exp":2000,"nbf":1,"iss":"a","sub":"b"}"#),
        ];
        seeds.map(|(header, claims)| parts::label(header, claims.as_bytes())).into()
    },
};

fn try_out(header: &str, claims: &[u8]) -> bool {
    let message = message(header, claims);
    for forged in [format!("{message}."), sign(&message, &STRANGERS), header.to_owned()] {
        let Ok(forged) = forged.parse() else { continue };
        _ = Claims::unverified(&forged);
        assert!(VERIFIER.verify(&forged).is_err(), "a forgery is believed");
    }
    let Ok(token) = sign(&message, &TRUSTED).parse() else { return false };
    let Ok(claims) = VERIFIER.verify(&token) else { return false };
    assert_eq!(Claims::unverified(&token).as_ref(), Ok(&claims));

    let mut grants = Grants::new(VERIFIER.clone());
    _ = grants.present(&token, |_, _| Ok(()));
    let may_write = grants.check(&tenant(), &Operation::Flush { through: Mark::default() }).is_ok();
    let says_so = claims.scope == Scope::Admin || claims.scope == Scope::Write(tenant());
    assert_eq!(may_write, says_so && claims.expiry_unix_seconds > NOW.as_secs());
    true
}

/// A token that the key of [`write_public_key`] has signed, and that never expires.
pub fn issue(scope: Scope) -> Token {
    let claims = serde_json::to_vec(&Claims {
        scope,
        expiry_unix_seconds: u64::MAX,
        tenant_id: None,
        issued: IssueTime { unix_ms: u64::MAX },
    })
    .unwrap();
    sign(&message(HEADER, &claims), &TRUSTED).parse().unwrap()
}

pub fn write_public_key(directory: &Path) -> PathBuf {
    let key = BASE64_STANDARD.encode(TRUSTED.public_key().as_der().unwrap().as_ref());
    let pem = format!("-----BEGIN PUBLIC KEY-----\n{key}\n-----END PUBLIC KEY-----\n");
    let path = directory.join("token.pub");
    fs::write(&path, pem).unwrap();
    path
}

fn key(seed: u8) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).unwrap()
}

fn message(header: &str, claims: &[u8]) -> String {
    [header.as_bytes(), claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".")
}

fn sign(message: &str, key: &Ed25519KeyPair) -> String {
    format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(key.sign(message.as_bytes())))
}
