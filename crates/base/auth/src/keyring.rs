//! A directory that holds a cluster's keys, and makes tokens and certificates with them.
//!
//! No file in it is ever replaced: a key that is overwritten locks everybody out.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::Ed25519KeyPair;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ED25519,
};
use tidewell_protocol::token::Token;

use crate::files::{KeyError, create_public, create_secret, read};
use crate::scope::Claims;
use crate::signing::Signer;

/// A certificate is valid from this long ago, for the sake of machines whose clocks are behind.
const CLOCK_SKEW: Duration = Duration::from_secs(3600);
const AUTHORITY_LIFETIME: Duration = Duration::from_secs(20 * 365 * 24 * 3600);

/// The directory. Its private keys belong with whoever runs the cluster, and on no server.
#[derive(Clone, Debug)]
pub struct Keyring(PathBuf);

impl Keyring {
    /// The keys that are in `directory`, or are about to be.
    pub fn at(directory: impl Into<PathBuf>) -> Keyring {
        Keyring(directory.into())
    }

    /// The private key that signs tokens.
    pub fn signing_key(&self) -> PathBuf {
        self.0.join("token.key")
    }

    /// The public key that verifies them.
    pub fn public_key(&self) -> PathBuf {
        self.0.join("token.pub")
    }

    /// The certificate of the authority that signs the cluster's certificates.
    pub fn authority(&self) -> PathBuf {
        self.certificate("ca")
    }

    /// The certificate with this name.
    pub fn certificate(&self, name: &str) -> PathBuf {
        self.0.join(format!("{name}.crt"))
    }

    /// Its private key.
    pub fn certificate_key(&self, name: &str) -> PathBuf {
        self.0.join(format!("{name}.key"))
    }

    /// Makes the directory, the pair of keys for tokens, and the authority.
    pub fn generate(&self) -> Result<(), KeyError> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        made.map_err(|why| KeyError::File(self.0.clone(), why))?;
        // OpenSSL 3.0, and so many a JWT library, reads only version 1 of PKCS #8.
        let der = Ed25519KeyPair::generate_pkcs8v1(&SystemRandom::new());
        let der = der.map_err(|_| rcgen::Error::RingUnspecified)?;
        let key = KeyPair::from_pkcs8_der_and_sign_algo(&der.as_ref().into(), &PKCS_ED25519)?;
        create_secret(&self.signing_key(), &key.serialize_pem())?;
        create_public(&self.public_key(), &key.public_key_pem())?;
        let key = certificate_key()?;
        create_secret(&self.certificate_key("ca"), &key.serialize_pem())?;
        create_public(&self.authority(), &authority().self_signed(&key)?.pem())
    }

    /// Makes the certificate `name` and its key, for these host names and addresses.
    pub fn certify(
        &self,
        name: &str,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<(), KeyError> {
        let path = self.certificate_key("ca");
        let authority_key = KeyPair::from_pem(&read(&path)?);
        let authority_key = authority_key.map_err(|_| KeyError::Contents(path, "a private key"))?;
        let mut params = described(CertificateParams::new(hosts)?, name, lifetime);
        // OpenSSL takes a certificate for self-signed if it has the same subject as its authority.
        params.distinguished_name.push(DnType::OrganizationalUnitName, "Nodes");
        // A controller shows its certificate to etcd, and a member of etcd to the other members.
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = certificate_key()?;
        let certificate = params.signed_by(&key, &Issuer::new(authority(), authority_key))?;
        create_secret(&self.certificate_key(name), &key.serialize_pem())?;
        create_public(&self.certificate(name), &certificate.pem())
    }

    /// Makes a token.
    pub fn issue(&self, claims: &Claims) -> Result<Token, KeyError> {
        Signer::read(&self.signing_key())?.sign(claims)
    }

    /// Makes a token, and writes it to a new file that only its owner can read.
    pub fn issue_to(&self, claims: &Claims, path: &Path) -> Result<(), KeyError> {
        create_secret(path, &format!("{}\n", self.issue(claims)?.expose()))
    }
}

fn authority() -> CertificateParams {
    let mut params = described(CertificateParams::default(), "Tidewell", AUTHORITY_LIFETIME);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

#[expect(clippy::disallowed_methods, reason = "a certificate is dated by real time")]
fn described(mut params: CertificateParams, name: &str, lifetime: Duration) -> CertificateParams {
    let now = SystemTime::now();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = (now - CLOCK_SKEW).into();
    params.not_after = (now + lifetime.min(AUTHORITY_LIFETIME)).into();
    params
}

/// The library's default is P-384, whose signatures take several times as long to verify.
/// Thousands of clients shake hands at once after a failover.
fn certificate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
