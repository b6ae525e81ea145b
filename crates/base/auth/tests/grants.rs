//! The rights of one connection, on a clock that the test moves.

use std::cell::Cell;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use tidewell_auth::{
    Claims, Grants, IssueTime, Keyring, Scope, Subject, Token, Verifier, trusting,
};
use tidewell_protocol::wire::Operation;
use tidewell_types::{ErrorCode, Lsn, Mark, TenantId, TenantName};

const READ: Operation = Operation::Read { lsn: Lsn(0), pages: Vec::new() };

thread_local! {
    static NOW: Cell<Duration> = const { Cell::new(Duration::from_secs(1)) };
}

struct Keys(Keyring, #[expect(dead_code, reason = "it is kept until the end")] TempDir);

impl Keys {
    fn new() -> Keys {
        let directory = TempDir::new().unwrap();
        let keyring = Keyring::at(directory.path());
        keyring.generate().unwrap();
        Keys(keyring, directory)
    }

    fn grants(&self) -> Grants {
        Grants::new(Arc::new(Verifier::read(&self.0.public_key(), || NOW.get()).unwrap()))
    }

    fn token(&self, scope: Scope, expiry_unix_seconds: u64) -> Token {
        self.0
            .issue(&Claims {
                scope,
                tenant_id: None,
                expiry_unix_seconds,
                issued: IssueTime { unix_ms: NOW.get().as_millis() as u64 },
            })
            .unwrap()
    }
}

fn shop() -> TenantName {
    "shop".parse().unwrap()
}

fn present(grants: &mut Grants, token: &Token) -> Result<(), ErrorCode> {
    grants.present(token, |_, _| Ok(())).map_err(|error| error.code)
}

#[test]
fn a_token_holds_until_the_moment_that_it_names_even_once_it_is_remembered() {
    let keys = Keys::new();
    for scope in [Scope::Read(shop()), Scope::Admin] {
        let (mut grants, token) = (keys.grants(), keys.token(scope, 100));
        NOW.set(Duration::from_millis(99_999));
        present(&mut grants, &token).unwrap();
        assert_eq!(grants.check(&shop(), &READ).unwrap().time_left, Duration::from_millis(1));
        NOW.set(Duration::from_secs(100));
        assert!(grants.check(&shop(), &READ).is_err() && !grants.may_write());
        assert_eq!(present(&mut grants, &token), Err(ErrorCode::Unauthorized));
    }
}

#[test]
fn a_long_token_to_read_does_not_prolong_a_short_one_to_write() {
    let (keys, flush) = (Keys::new(), Operation::Flush { through: Mark::default() });
    let mut tokens = [keys.token(Scope::Write(shop()), 10), keys.token(Scope::Read(shop()), 100)];
    for _ in 0..2 {
        NOW.set(Duration::from_secs(1));
        let mut grants = keys.grants();
        tokens.iter().for_each(|token| present(&mut grants, token).unwrap());
        assert!(grants.check(&shop(), &flush).is_ok() && grants.may_write());
        NOW.set(Duration::from_secs(10));
        assert!(grants.check(&shop(), &flush).is_err() && !grants.may_write());
        assert!(grants.check(&shop(), &READ).is_ok());
        tokens.reverse();
    }
}

#[test]
fn a_token_whose_caller_is_not_admitted_gives_no_rights() {
    let keys = Keys::new();
    let (mut grants, full) = (keys.grants(), tidewell_types::Error::overloaded("full"));
    assert!(grants.present(&keys.token(Scope::Write(shop()), 10), |_, _| Err(full)).is_err());
    assert!(grants.check(&shop(), &READ).is_err() && !grants.may_write());
}

#[test]
fn a_connection_that_keeps_forging_has_nothing_verified_for_the_rest_of_the_second() {
    let keys = Keys::new();
    let (mut grants, sound) = (keys.grants(), keys.token(Scope::Admin, 100));
    let forged = Keys::new().token(Scope::Admin, 100);
    for _ in 0..8 {
        assert_eq!(present(&mut grants, &forged), Err(ErrorCode::Unauthorized));
    }
    assert_eq!(present(&mut grants, &sound), Err(ErrorCode::Overloaded));
    NOW.set(NOW.get() + Duration::from_secs(1));
    present(&mut grants, &sound).unwrap();
}

#[test]
fn while_a_key_is_being_replaced_the_tokens_of_both_are_good() {
    let (old, new) = (Keys::new(), Keys::new());
    let both = [&old, &new].map(|keys| fs::read_to_string(keys.0.public_key()).unwrap());
    fs::write(old.0.public_key(), both.concat()).unwrap();
    let tokens = [&old, &new].map(|keys| keys.token(Scope::Admin, 100));
    assert!(tokens.iter().all(|token| present(&mut old.grants(), token).is_ok()));
    assert!(present(&mut new.grants(), &tokens[0]).is_err());
}

#[test]
fn claims_are_as_the_protocol_shows_them_and_doubtful_ones_are_refused() {
    let read = |json: &str| serde_json::from_str::<Claims>(json).ok();
    let (_, shown) =
        include_str!("../../../../docs/protocol.md").split_once("```json claims").unwrap();
    let claims = Claims {
        scope: Scope::Write(shop()),
        tenant_id: Some(TenantId(0x9c41_e07b_5d2a_36f8)),
        expiry_unix_seconds: 1_798_761_600,
        issued: IssueTime { unix_ms: 1_798_758_000_250 },
    };
    assert_eq!(read(shown.split_once("```").unwrap().0), Some(claims));
    for doubtful in [
        r#"{"scope": "admin"}"#,
        r#"{"scope": "read", "exp": 9}"#,
        r#"{"scope": "admin", "tenant": "shop", "exp": 9}"#,
        r#"{"scope": "read", "tenant": "shop", "tenant_id": "7", "exp": 9}"#,
        r#"{"scope": "root", "exp": 9}"#,
        r#"{"tenant": "shop", "exp": 9}"#,
    ] {
        assert_eq!(read(doubtful), None, "{doubtful}");
    }
}

#[test]
fn the_key_that_signs_tokens_is_in_the_form_that_openssl_reads() {
    // RFC 8410, section 10.3: version 1 of PKCS #8, which ends with the 32 bytes of the seed.
    let pem = fs::read_to_string(Keys::new().0.signing_key()).unwrap();
    assert!(pem.lines().nth(1).unwrap().starts_with("MC4CAQAwBQYDK2VwBCIEI"));
}

/// A statement can make a database that is valid UTF-8, and then name it as `tls_ca`.
#[test]
fn a_certificate_inside_a_database_is_not_trusted() {
    let keys = Keys::new();
    let (path, pem) = (keys.0.authority(), fs::read_to_string(keys.0.authority()).unwrap());
    fs::write(&path, format!("Our authority\n{pem}")).unwrap();
    assert!(trusting(&path).is_ok());
    fs::write(&path, format!("SQLite format 3\0\n{pem}")).unwrap();
    assert!(trusting(&path).is_err());
}

#[test]
fn a_new_token_does_not_lend_its_date_to_an_older_one_that_allows_more_or_lasts_longer() {
    let (keys, flush) = (Keys::new(), Operation::Flush { through: Mark::default() });
    let old = keys.token(Scope::Write(shop()), 100);
    NOW.set(Duration::from_secs(5));
    let mut tokens = [old, keys.token(Scope::Read(shop()), 10)];
    for _ in 0..2 {
        NOW.set(Duration::from_secs(5));
        let mut grants = keys.grants();
        tokens.iter().for_each(|token| present(&mut grants, token).unwrap());
        let subject = |operation: &Operation| grants.check(&shop(), operation).unwrap().subject;
        let as_of = |unix_ms| Subject::AsOf(IssueTime { unix_ms });
        assert_eq!([&READ, &flush].map(subject), [5000, 1000].map(as_of));
        NOW.set(Duration::from_secs(10));
        assert_eq!(subject(&READ), as_of(1000));
        tokens.reverse();
    }
}

#[test]
fn of_two_tenants_tokens_the_last_counts_and_lends_its_id_to_no_other() {
    let (keys, flush) = (Keys::new(), Operation::Flush { through: Mark::default() });
    let token = |scope, id, expiry_unix_seconds| {
        let (tenant_id, issued) = (Some(TenantId(id)), IssueTime::default());
        keys.0.issue(&Claims { scope, tenant_id, expiry_unix_seconds, issued }).unwrap()
    };
    NOW.set(Duration::from_secs(1));
    let mut grants = keys.grants();
    present(&mut grants, &token(Scope::Write(shop()), 9, 100)).unwrap();
    present(&mut grants, &token(Scope::Read(shop()), 2, 10)).unwrap();
    let subject = |operation: &Operation| grants.check(&shop(), operation).unwrap().subject;
    assert_eq!([&READ, &flush].map(subject), [2, 9].map(TenantId).map(Subject::Id));
    NOW.set(Duration::from_secs(10));
    assert_eq!(subject(&READ), Subject::Id(TenantId(9)));
}
