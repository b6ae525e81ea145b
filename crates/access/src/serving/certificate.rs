//! The certificate that a process shows, which can be replaced while it runs.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::RwLock;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::PrivateKeyDer;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::files::{KeyError, read_pem};

#[derive(Debug)]
pub(crate) struct Certificate {
    /// Of the chain, and of its key.
    paths: [PathBuf; 2],
    current: RwLock<Arc<CertifiedKey>>,
}

impl Certificate {
    pub fn read(paths: [PathBuf; 2]) -> Result<Certificate, KeyError> {
        Ok(Certificate { current: RwLock::new(read(&paths)?), paths })
    }

    /// Keeps the old one unless both files are sound and belong together.
    pub fn read_again(&self) -> Result<(), KeyError> {
        let fresh = read(&self.paths)?;
        *self.current.write() = fresh;
        Ok(())
    }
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
