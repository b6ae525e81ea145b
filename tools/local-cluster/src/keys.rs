//! The keys of a secure cluster. All of its processes share one certificate and one token.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewell_auth::{Claims, KeyError, Keyring, Scope};

const LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);
const CERTIFICATE: &str = "local";

/// The keys in a cluster's `keys/`.
#[derive(Clone, Debug)]
pub struct Keys {
    /// Makes more tokens.
    pub keyring: Keyring,
    /// Holds a token for administration.
    pub admin_token: PathBuf,
}

impl Keys {
    /// Keeps the keys of an earlier run, so that its tokens stay good, and renews what expires.
    pub(crate) fn prepare(directory: &Path) -> Result<Keys, KeyError> {
        let (keyring, admin_token) = (Keyring::at(directory), directory.join("admin.token"));
        // The authority's certificate is made last, and no token is issued before it.
        let is_whole = fs::metadata(keyring.authority()).is_ok_and(|file| file.len() > 0);
        if !is_whole && !admin_token.exists() {
            set_aside_unfinished(&keyring);
        }
        if !keyring.signing_key().exists() {
            keyring.generate()?;
        }
        let certificate = [keyring.certificate(CERTIFICATE), keyring.certificate_key(CERTIFICATE)];
        certificate.iter().for_each(|path| _ = fs::remove_file(path));
        keyring.certify(CERTIFICATE, &["127.0.0.1".into(), "localhost".into()], LIFETIME)?;
        _ = fs::remove_file(&admin_token);
        keyring.issue_to(&Claims::lasting(Scope::Admin, LIFETIME), &admin_token)?;
        Ok(Keys { keyring, admin_token })
    }

    /// The flags of a server or a controller.
    pub(crate) fn flags(&self) -> [(&'static str, PathBuf); 5] {
        [
            ("--token-keys", self.keyring.public_key()),
            ("--token-file", self.admin_token.clone()),
            ("--tls-cert", self.keyring.certificate(CERTIFICATE)),
            ("--tls-key", self.keyring.certificate_key(CERTIFICATE)),
            ("--tls-ca", self.keyring.authority()),
        ]
    }
}

/// Makes way for new keys. They are not deleted, in case somebody has put them there.
fn set_aside_unfinished(keyring: &Keyring) {
    let authority = [keyring.certificate_key("ca"), keyring.authority()];
    for path in authority.into_iter().chain([keyring.public_key(), keyring.signing_key()]) {
        let mut aside = path.clone().into_os_string();
        aside.push(".unfinished");
        _ = fs::rename(path, aside);
    }
}
