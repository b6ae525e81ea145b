//! Whose certificates are believed.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use tidewell_net::Network;

use crate::files::{KeyError, read_pem};

/// A network that speaks only TLS, and only to those whom an authority in this file has certified.
///
/// The file is read again before a certificate is refused, so a process that runs on, such as a
/// writer with unsaved log, takes up a new authority.
pub fn trusting(authorities: &Path) -> Result<Network, KeyError> {
    Authorities::network(authorities, read_verifier)
}

/// The same, but it trusts the machine's authorities too.
#[cfg(feature = "serving")]
pub(crate) fn trusting_also(authorities: &Path) -> Result<Network, KeyError> {
    Authorities::network(authorities, |path| {
        Ok(Arc::new(tidewell_net::machine_authorities(read_pem(path, "a certificate")?)?))
    })
}

type ReadVerifier = fn(&Path) -> Result<Arc<dyn ServerCertVerifier>, KeyError>;

fn read_verifier(path: &Path) -> Result<Arc<dyn ServerCertVerifier>, KeyError> {
    let mut roots = RootCertStore::empty();
    for certificate in read_pem(path, "a certificate")? {
        roots.add(certificate)?;
    }
    WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into())
        .build()
        .map(|verifier| verifier as _)
        .map_err(|_| KeyError::Contents(path.into(), "a certificate"))
}

/// Leaves every judgement to the standard verifier, and replaces only the authorities that it has.
#[derive(Debug)]
struct Authorities {
    path: PathBuf,
    read: ReadVerifier,
    known: Mutex<Arc<dyn ServerCertVerifier>>,
}

impl Authorities {
    fn network(path: &Path, read: ReadVerifier) -> Result<Network, KeyError> {
        let known = Mutex::new(read(path)?);
        let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
        Ok(Network::default().with_tls(Some(Arc::new(Authorities { path, read, known })))?)
    }

    fn known(&self) -> Arc<dyn ServerCertVerifier> {
        self.known.lock().clone()
    }
}

impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify = |by: &dyn ServerCertVerifier| {
            by.verify_server_cert(certificate, intermediates, name, ocsp, now)
        };
        verify(&*self.known()).or_else(|refusal| {
            // A file that is being rewritten must not replace authorities that are still good.
            let fresh = (self.read)(&self.path).map_err(|_| refusal)?;
            verify(&*fresh).inspect(|_| *self.known.lock() = fresh.clone())
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.known().verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.known().verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.known().supported_verify_schemes()
    }
}
