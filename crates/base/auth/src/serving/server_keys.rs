//! A process's keys: those that it checks others by, and those that it proves itself with.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::http::Uri;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::ServerName;
use tidewell_net::{Network, Stream};
use tidewell_types::Error;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::certificate::Certificate;
use super::config::{AccessConfig, AccessError};
use crate::credentials::Credentials;
use crate::files::{KeyError, read_token};
use crate::grants::Grants;
use crate::scope::{Claims, Scope, system_clock};
use crate::signing::Verifier;
use crate::trust::trusting;

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
const RENEWAL_PERIOD: Duration = Duration::from_secs(2);

/// A process's keys. The default has none: it speaks in the clear, and lets anybody do anything.
#[derive(Clone, Default)]
pub struct ServerKeys {
    /// Its own token, for its calls to the others.
    pub credentials: Credentials,
    pub(crate) verifier: Option<Arc<Verifier>>,
    /// The names that HTTP requests may be addressed to, if there is no verifier.
    pub(crate) allowed_hosts: Vec<String>,
    token_file: Option<PathBuf>,
    tls: Option<(Arc<Certificate>, Arc<ServerConfig>)>,
}

impl ServerKeys {
    /// Reads the keys of a process that is about to listen on `ports`, unless they are too few. Each
    /// port comes with the address or URL that it is advertised as, and HTTP requests may name those
    /// hosts. Also returns the network on which the process is to call the others.
    pub fn open(
        config: &AccessConfig,
        ports: &[(SocketAddr, Option<&str>)],
    ) -> Result<(ServerKeys, Network), AccessError> {
        config.check(&Vec::from_iter(ports.iter().map(|(address, _)| *address)))?;
        let mut keys =
            ServerKeys { token_file: config.token_file.clone(), ..ServerKeys::default() };
        let advertised = ports.iter().filter_map(|(_, advertised)| advertised.and_then(host_of));
        keys.allowed_hosts = config.allowed_hosts.iter().cloned().chain(advertised).collect();
        if let Some(path) = &config.token_keys {
            keys.verifier = Some(Arc::new(Verifier::read(path, system_clock)?));
        }
        if let Some(path) = &config.token_file {
            keys.take_token(path)?;
        }
        let Some(paths) = config.tls_cert.clone().zip(config.tls_key.clone()) else {
            return Ok((keys, Network::default()));
        };
        let hosts = Vec::from_iter(ports.iter().filter_map(|(address, advertised)| {
            match advertised.and_then(host_of) {
                Some(host) => host.trim_matches(['[', ']']).to_owned().try_into().ok(),
                None => Some(ServerName::from(address.ip())),
            }
        }));
        let certificate = Arc::new(Certificate::read(paths.into(), hosts, config.tls_ca.clone())?);
        let tls = ServerConfig::builder_with_provider(default_provider().into());
        let tls = tls.with_safe_default_protocol_versions().map_err(KeyError::Tls)?;
        let tls = tls.with_no_client_auth().with_cert_resolver(certificate.clone());
        keys.tls = Some((certificate, Arc::new(tls)));
        let network = match &config.tls_ca {
            Some(path) => trusting(path)?,
            None => Network::default().with_tls(None).map_err(KeyError::Tls)?,
        };
        Ok((keys, network))
    }

    /// The base URL of an HTTP port of this process.
    pub fn url_of(&self, address: SocketAddr) -> String {
        format!("{}{address}", self.scheme())
    }

    /// Fails unless every URL speaks TLS if this process does, and only then.
    pub fn check_urls<'a>(
        &self,
        urls: impl IntoIterator<Item = &'a String>,
    ) -> Result<(), AccessError> {
        let misfit = urls.into_iter().find(|url| !url.starts_with(self.scheme()));
        misfit.map_or(Ok(()), |url| Err(AccessError::Scheme(url.clone())))
    }

    fn scheme(&self) -> &'static str {
        if self.tls.is_some() { "https://" } else { "http://" }
    }

    /// Shakes hands on a connection that has been accepted, if this process speaks TLS.
    pub async fn secure(&self, stream: Stream) -> io::Result<Stream> {
        let Some((_, tls)) = &self.tls else { return Ok(stream) };
        Box::pin(timeout(HANDSHAKE_LIMIT, stream.accept_tls(tls.clone()))).await?
    }

    /// The rights of a new connection, or `None` if it needs none.
    pub fn grants(&self) -> Option<Grants> {
        self.verifier.clone().map(Grants::new)
    }

    /// For how many more seconds its own token is good, if it has one.
    pub fn token_seconds_left(&self) -> Option<u64> {
        let claims = Claims::unverified(&self.credentials.token(None)?).ok()?;
        Some(claims.time_left(system_clock()).map_or(0, |left| left.as_secs()))
    }

    /// Whether this process's clock is outside the dates of its certificate, so that it would refuse
    /// a handshake with itself.
    pub fn has_expired_certificate(&self) -> bool {
        self.tls.as_ref().is_some_and(|(certificate, _)| certificate.is_out_of_date())
    }

    /// Takes up a new token or certificate once its file has one. Ends if there are no such files.
    pub async fn keep_renewing(self) {
        let mut last_complaint = None;
        while self.token_file.is_some() || self.tls.is_some() {
            sleep(RENEWAL_PERIOD).await;
            let keys = self.clone();
            let renewed = spawn_blocking(move || keys.renew()).await;
            let complaint = renewed.ok().and_then(Result::err).map(|why| why.to_string());
            if let Some(why) = complaint.as_ref().filter(|_| complaint != last_complaint) {
                tracing::warn!(why, "cannot renew this process's token or certificate");
            }
            last_complaint = complaint;
        }
    }

    fn renew(&self) -> Result<(), AccessError> {
        let certificate = self.tls.as_ref().map_or(Ok(()), |(it, _)| it.read_again());
        self.token_file.as_ref().map_or(Ok(()), |path| self.take_token(path))?;
        Ok(certificate?)
    }

    /// A token that the others would refuse does not replace one that may still be good.
    fn take_token(&self, path: &Path) -> Result<(), AccessError> {
        let token = read_token(path)?;
        let take = || {
            let claims = match &self.verifier {
                Some(verifier) => verifier.verify(&token)?,
                None => Claims::unverified(&token)?,
            };
            claims.scope.allows(&Scope::Admin)?;
            claims.time_left(system_clock())?;
            self.credentials.add(token)
        };
        take().map_err(|why: Error| AccessError::OwnToken(path.into(), why.message))
    }
}

/// The host in a URL, or in `HOST:PORT`.
fn host_of(address: &str) -> Option<String> {
    Some(address.parse::<Uri>().ok()?.host()?.into())
}

#[cfg(test)]
mod tests {
    use std::{env, fs, process};

    use super::*;
    use crate::keyring::Keyring;

    /// Makes the certificate `shown` in `directory`, and gives the settings of a process that shows it.
    fn install(directory: &Keyring, authority: &Keyring, hosts: &[&str]) -> AccessConfig {
        let hosts = Vec::from_iter(hosts.iter().map(|&host| host.to_owned()));
        authority.certify("next", &hosts, Duration::from_hours(1)).unwrap();
        let (chain, key) = (directory.certificate("shown"), directory.certificate_key("shown"));
        fs::rename(authority.certificate("next"), &chain).unwrap();
        fs::rename(authority.certificate_key("next"), &key).unwrap();
        AccessConfig { tls_cert: Some(chain), tls_key: Some(key), ..AccessConfig::default() }
    }

    fn generate(directory: &Path) -> Keyring {
        let keyring = Keyring::at(directory);
        keyring.generate().unwrap();
        keyring
    }

    #[test]
    fn a_renewal_must_cover_the_host_of_each_port() {
        let directory = tempfile::tempdir().unwrap();
        let (keyring, address) = (generate(directory.path()), "127.0.0.1:1".parse().unwrap());
        for (advertised, host) in [(Some("pages:1"), "pages"), (None, "127.0.0.1")] {
            let config = install(&keyring, &keyring, &["web", host, "spare"]);
            let ports = [(address, advertised), (address, Some("https://web:2"))];
            let (keys, _) = ServerKeys::open(
                &AccessConfig { tls_ca: Some(keyring.authority()), ..config },
                &ports,
            )
            .unwrap();
            for (hosts, is_taken) in
                [(&["web"][..], false), (&[host], false), (&["web", host], true)]
            {
                install(&keyring, &keyring, hosts);
                assert_eq!(keys.renew().is_ok(), is_taken, "{hosts:?}");
            }
        }
    }

    /// The environment names the machine's authorities, so the test runs itself again in another one.
    #[test]
    fn without_an_authority_of_its_own_a_renewal_must_satisfy_the_machines() {
        const KEYS: &str = "TIDEWELL_TEST_MACHINE_KEYS";
        let directory = tempfile::tempdir().unwrap();
        let fresh = generate(directory.path());
        let Some(trusted) = env::var_os(KEYS).map(Keyring::at) else {
            let mut again = process::Command::new(env::current_exe().unwrap());
            again.arg("without_an_authority_of_its_own").env(KEYS, directory.path());
            let output = again.env("SSL_CERT_FILE", fresh.authority()).output().unwrap();
            let said = String::from_utf8_lossy(&output.stdout);
            return assert!(said.contains("ok. 1 passed"), "{said}");
        };
        let config = install(&trusted, &trusted, &["127.0.0.1"]);
        let (keys, _) =
            ServerKeys::open(&config, &[("127.0.0.1:1".parse().unwrap(), None)]).unwrap();
        for (authority, is_taken) in [(&fresh, false), (&trusted, true)] {
            install(&trusted, authority, &["127.0.0.1"]);
            assert_eq!(keys.renew().is_ok(), is_taken);
        }
    }
}
