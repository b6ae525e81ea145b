//! The certificate that a process shows, which can be replaced while it runs.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{
    ResolvesClientCert, verify_server_cert_signed_by_trust_anchor, verify_server_name,
};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{Error, RootCertStore, SignatureScheme};
use tidewell_net::{Network, is_about_dates, machine_authorities};

use crate::files::{KeyError, read_pem};
use crate::scope::system_clock;
use crate::trust::trusting_also;

#[derive(Debug)]
pub(crate) struct Certificate {
    /// Of the chain, and of its key.
    paths: [PathBuf; 2],
    /// The names under which others reach this process.
    hosts: Vec<ServerName<'static>>,
    /// The file of the authorities that this process trusts, as its peers are likely to. Without one,
    /// it trusts the machine's.
    authorities: Option<PathBuf>,
    /// What that file held when the certificate was last read.
    roots: RwLock<RootCertStore>,
    /// The machine's authorities, which take long to load.
    machine: OnceLock<Option<Box<dyn ServerCertVerifier>>>,
    current: RwLock<Arc<CertifiedKey>>,
}

impl Certificate {
    pub fn read(
        paths: [PathBuf; 2],
        hosts: Vec<ServerName<'static>>,
        authorities: Option<PathBuf>,
    ) -> Result<Certificate, KeyError> {
        let (current, roots) = (read(&paths)?.into(), read_roots(authorities.as_deref()).into());
        Ok(Certificate { paths, hosts, authorities, roots, machine: OnceLock::new(), current })
    }

    /// Keeps the old one unless both files are sound and belong together, and peers would take the new one.
    pub fn read_again(&self) -> Result<(), KeyError> {
        *self.roots.write() = read_roots(self.authorities.as_deref());
        let (fresh, current) = (read(&self.paths)?, self.current.read().clone());
        if fresh.cert != current.cert {
            self.check_renewal(&current, &fresh)?;
        }
        *self.current.write() = fresh;
        Ok(())
    }

    pub fn is_out_of_date(&self) -> bool {
        let current = self.current.read().clone();
        self.check_dates(&current).is_err()
    }

    /// A chain may go on past a trusted authority, as with a cross-signature. Peers never look at the
    /// dates of that part.
    fn check_dates(&self, key: &CertifiedKey) -> Result<(), Error> {
        let of_dates = |it: Result<(), Error>| it.err().filter(is_about_dates).map_or(Ok(()), Err);
        let Err(flaw) = of_dates(check_chain(key, &self.roots.read())) else { return Ok(()) };
        let load = || machine_authorities(Vec::new()).ok().map(|it| Box::new(it) as _);
        match (&self.authorities, self.hosts.first()) {
            (None, Some(host)) => match self.machine.get_or_init(load) {
                Some(machine) => of_dates(check_by(&**machine, key, host)),
                None => Err(flaw),
            },
            _ => Err(flaw),
        }
    }

    /// Peers may use other names and authorities than this process knows of. So apart from its dates,
    /// the new certificate is held only to the checks that the current one passes.
    fn check_renewal(&self, current: &CertifiedKey, fresh: &CertifiedKey) -> Result<(), Error> {
        self.check_dates(fresh)?;
        let roots = self.roots.read().clone();
        if check_chain(current, &roots).is_ok() {
            check_chain(fresh, &roots)?;
        }
        let mut covered = self.hosts.iter().filter(|host| check_host(current, host).is_ok());
        covered.try_for_each(|host| {
            if self.authorities.is_none()
                && let Ok(machine) = machine_authorities(Vec::new())
                && check_by(&machine, current, host).is_ok()
            {
                check_by(&machine, fresh, host)?;
            }
            check_host(fresh, host)
        })
    }
}

/// The dates are checked before the issuer is looked for, so they are checked without any roots too.
fn check_chain(key: &CertifiedKey, roots: &RootCertStore) -> Result<(), Error> {
    let own = ParsedCertificate::try_from(key.end_entity_cert()?)?;
    let algorithms = default_provider().signature_verification_algorithms.all;
    let now = UnixTime::since_unix_epoch(system_clock());
    verify_server_cert_signed_by_trust_anchor(&own, roots, &key.cert[1..], now, algorithms)
}

fn check_by(
    verifier: &dyn ServerCertVerifier,
    key: &CertifiedKey,
    host: &ServerName,
) -> Result<(), Error> {
    let now = UnixTime::since_unix_epoch(system_clock());
    verifier.verify_server_cert(key.end_entity_cert()?, &key.cert[1..], host, &[], now).map(drop)
}

fn read_roots(authorities: Option<&Path>) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    let known = authorities.and_then(|path| read_pem(path, "a certificate").ok());
    roots.add_parsable_certificates(known.unwrap_or_default());
    roots
}

fn check_host(key: &CertifiedKey, host: &ServerName) -> Result<(), Error> {
    verify_server_name(&ParsedCertificate::try_from(key.end_entity_cert()?)?, host)
}

fn read([chain, key]: &[PathBuf; 2]) -> Result<Arc<CertifiedKey>, KeyError> {
    let chain = read_pem(chain, "a certificate")?;
    let key = read_pem::<PrivateKeyDer>(key, "a private key")?.swap_remove(0);
    Ok(Arc::new(CertifiedKey::from_der(chain, key, &default_provider())?))
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }
}

/// Connections that a process opens to etcd are few and last, so each reads the files again.
impl ResolvesClientCert for Certificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        _ = self.read_again();
        Some(self.current.read().clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// A network that speaks only TLS, and shows the certificate in `paths`, which are those of its chain and
/// its key. It trusts the machine's authorities, and those in the file `authorities`.
pub fn showing(paths: [PathBuf; 2], authorities: Option<PathBuf>) -> Result<Network, KeyError> {
    let network = match &authorities {
        Some(path) => trusting_also(path)?,
        None => Network::default().with_tls(None)?,
    };
    Ok(network.with_certificate(Arc::new(Certificate::read(paths, Vec::new(), authorities)?)))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Duration;

    use rcgen::{
        BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd,
    };

    use super::*;
    use crate::keyring::Keyring;

    const AN_HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn only_the_dates_below_the_trusted_authority_count() {
        let dir = tempfile::tempdir().unwrap();
        let [chain, key, trusted] = ["chain", "key", "trusted"].map(|name| dir.path().join(name));
        let params = |name: &str, until| {
            let mut params = CertificateParams::new([name.into()]).unwrap();
            params.distinguished_name.push(DnType::CommonName, name);
            params.not_after = date_time_ymd(until, 1, 1);
            if name != "here" {
                params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            }
            params
        };
        let names = ["here", "middle", "root", "old-root"];
        let keys = names.map(|_| KeyPair::generate().unwrap());
        fs::write(&key, keys[0].serialize_pem()).unwrap();
        fs::write(&trusted, params("root", 3000).self_signed(&keys[2]).unwrap().pem()).unwrap();
        for expired in &names[..3] {
            let certify = |at: usize| {
                let own = params(names[at], if names[at] == *expired { 2001 } else { 3000 });
                let issuer = Issuer::new(params(names[at + 1], 3000), &keys[at + 1]);
                own.signed_by(&keys[at], &issuer).unwrap().pem()
            };
            fs::write(&chain, [0, 1, 2].map(certify).concat()).unwrap();
            let (paths, hosts) = ([chain.clone(), key.clone()], vec!["here".try_into().unwrap()]);
            let certificate = Certificate::read(paths, hosts, Some(trusted.clone())).unwrap();
            assert_eq!(certificate.is_out_of_date(), *expired != "root", "{expired}");
        }
    }

    #[test]
    fn a_certificate_that_peers_would_refuse_does_not_replace_a_good_one() {
        let dir = tempfile::tempdir().unwrap();
        let [ours, foreign] = ["ours", "foreign"].map(|name| Keyring::at(dir.path().join(name)));
        let paths = [ours.certificate("shown"), ours.certificate_key("shown")];
        let install = |keyring: &Keyring, host: &str| {
            keyring.certify("next", &[host.into()], AN_HOUR).unwrap();
            fs::rename(keyring.certificate("next"), &paths[0]).unwrap();
            fs::rename(keyring.certificate_key("next"), &paths[1]).unwrap();
        };
        [&ours, &foreign].iter().for_each(|keyring| keyring.generate().unwrap());
        install(&ours, "here");
        let open = |authorities| {
            let hosts = ["here", "never-certified"].map(|host| host.try_into().unwrap());
            Certificate::read(paths.clone(), hosts.into(), authorities).unwrap()
        };
        let (with_authority, without) = (open(Some(ours.authority())), open(None));
        let is_taken = |certificate: &Certificate| {
            let is_ok = certificate.read_again().is_ok();
            assert_eq!(certificate.current.read().cert == read(&paths).unwrap().cert, is_ok);
            is_ok
        };

        for (from, until) in [(2001, 2002), (3001, 3002)] {
            let mut params = CertificateParams::new(["here".into()]).unwrap();
            params.not_before = date_time_ymd(from, 1, 1);
            params.not_after = date_time_ymd(until, 1, 1);
            let key = KeyPair::generate().unwrap();
            fs::write(&paths[0], params.self_signed(&key).unwrap().pem()).unwrap();
            fs::write(&paths[1], key.serialize_pem()).unwrap();
            assert!(!is_taken(&with_authority) && !is_taken(&without), "one for {from}");
            assert!(open(None).is_out_of_date() && !without.is_out_of_date());
        }
        install(&ours, "elsewhere");
        assert!(!is_taken(&with_authority) && !is_taken(&without));
        install(&ours, "here");
        assert!(is_taken(&with_authority) && is_taken(&without));

        install(&foreign, "here");
        assert!(!is_taken(&with_authority) && is_taken(&without));
        let both = [&ours, &foreign].map(|it| fs::read_to_string(it.authority()).unwrap());
        fs::write(ours.authority(), both.concat()).unwrap();
        assert!(is_taken(&with_authority));
    }
}
