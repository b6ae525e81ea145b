//! Whose certificates are believed.

use std::path::Path;

use rustls::RootCertStore;
use tidewell_net::Network;

use crate::files::{KeyError, read_pem};

/// A network that speaks only TLS, and only to those whom an authority in this file has certified.
pub fn trusting(authorities: &Path) -> Result<Network, KeyError> {
    let mut roots = RootCertStore::empty();
    for certificate in read_pem(authorities, "a certificate")? {
        roots.add(certificate)?;
    }
    Ok(Network::default().with_tls(Some(roots))?)
}
