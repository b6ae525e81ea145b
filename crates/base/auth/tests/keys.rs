//! Files of keys, and tokens, as other programs write them.

use std::fs;
use std::time::Duration;

use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_auth::{Keyring, Token, Verifier, system_clock};

fn generate(directory: &TempDir, name: &str) -> Keyring {
    let keyring = Keyring::at(directory.path().join(name));
    keyring.generate().unwrap();
    keyring
}

fn sign(keyring: &Keyring, claims: &Value) -> Token {
    let key = PrivatePkcs8KeyDer::from_pem_file(keyring.signing_key()).unwrap();
    let key = EncodingKey::from_ed_der(key.secret_pkcs8_der());
    jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), claims, &key).unwrap().parse().unwrap()
}

#[test]
fn an_appended_key_is_trusted_or_its_file_is_refused() {
    let directory = TempDir::new().unwrap();
    let keyrings = ["old", "new"].map(|name| generate(&directory, name));
    let [old, new] = keyrings.each_ref().map(|it| fs::read_to_string(it.public_key()).unwrap());
    let tokens = keyrings.each_ref().map(|it| sign(it, &json!({"scope": "admin", "exp": 9})));
    let trusted = |text: String| {
        let path = directory.path().join("both.pub");
        fs::write(&path, text).unwrap();
        let verifier = Verifier::read(&path, system_clock).ok()?;
        Some(tokens.each_ref().map(|token| verifier.verify(token).is_ok()))
    };
    assert_eq!(trusted(format!("{}{new}", old.trim())), Some([true, true]));
    assert_eq!(trusted(format!("\u{feff}{old}\u{feff}{new}")), Some([true, true]));
    assert_eq!(trusted(format!("{old}  {new}")), None);
    assert_eq!(trusted(format!("# {old}{new}")), Some([false, true]));
}

#[test]
fn a_soundly_signed_token_is_taken_or_refused_for_its_true_flaw() {
    let directory = TempDir::new().unwrap();
    let [ours, foreign] = ["ours", "foreign"].map(|name| generate(&directory, name));
    let verifier = Verifier::read(&ours.public_key(), system_clock).unwrap();
    let fraction = sign(&ours, &json!({"scope": "admin", "exp": 9.75}));
    assert_eq!(verifier.verify(&fraction).unwrap().expiry_unix_seconds, 9);
    for (claims, flaw) in [
        (json!({"scope": "admin", "exp": 9, "aud": "other"}), "aud"),
        (json!({"scope": "admin", "exp": 9, "nbf": 1_u64 << 40}), "nbf"),
        (json!({"scope": "root", "exp": 9}), "root"),
        (json!({"scope": "admin"}), "exp"),
    ] {
        let refusal = |keyring| verifier.verify(&sign(keyring, &claims)).unwrap_err().message;
        assert!(refusal(&ours).contains(flaw), "{}", refusal(&ours));
        assert!(refusal(&foreign).contains("not one that this cluster's key signed"));
    }
}

/// OpenSSL would take it for self-signed, and compares names without regard to case.
#[test]
fn no_certificate_has_the_subject_of_its_authority() {
    let directory = TempDir::new().unwrap();
    let keyring = generate(&directory, "keys");
    keyring.certify("tidewell", &["here".into()], Duration::from_hours(1)).unwrap();
    let [authority, own] = [keyring.authority(), keyring.certificate("tidewell")].map(|path| {
        let mut parsed = RootCertStore::empty();
        parsed.add(CertificateDer::from_pem_file(path).unwrap()).unwrap();
        parsed.roots[0].subject.to_ascii_lowercase()
    });
    assert_ne!(own, authority);
}
