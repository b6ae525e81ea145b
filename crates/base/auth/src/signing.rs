//! Makes tokens and verifies them. A token is a JWT that is signed with Ed25519.
//!
//! Only whoever issues tokens has the private key. Servers and controllers have public ones.

use std::path::Path;

use aws_lc_rs::digest::{SHA256, digest};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use quick_cache::sync::Cache;
use rustls::pki_types::{PrivatePkcs8KeyDer, SubjectPublicKeyInfoDer};
use tidewell_protocol::token::Token;
use tidewell_types::Error;

use crate::files::{KeyError, read_pem};
use crate::scope::{Claims, Clock};

/// Enough for a token to read and one to write, old and renewed, for each tenant of a server.
const REMEMBERED_TOKENS: usize = 32 << 10;
/// What precedes the 32 bytes of every Ed25519 public key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The private key that tokens are made with.
pub struct Signer(EncodingKey);

impl Signer {
    /// Reads a key in PEM, as `tidewell token keys` or `openssl genpkey -algorithm ed25519` makes.
    pub fn read(path: &Path) -> Result<Signer, KeyError> {
        let keys = read_pem::<PrivatePkcs8KeyDer>(path, "a private key")?;
        Ok(Signer(EncodingKey::from_ed_der(keys[0].secret_pkcs8_der())))
    }

    /// Makes a token.
    pub fn sign(&self, claims: &Claims) -> Result<Token, KeyError> {
        let text = jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), claims, &self.0)?;
        Ok(text.parse().expect("claims are short, and a JWT is Base64 with dots"))
    }
}

/// The public keys that are trusted, and the tokens that they have been found to have signed.
pub struct Verifier {
    keys: Vec<DecodingKey>,
    validation: Validation,
    /// By the token's hash, so that the process holds no client's token for longer than a request.
    verified: Cache<[u8; 32], Claims>,
    pub(crate) clock: Clock,
}

impl Verifier {
    /// Reads public keys in PEM. There are several while one is being replaced.
    pub fn read(path: &Path, clock: Clock) -> Result<Verifier, KeyError> {
        const WHAT: &str = "Ed25519 public keys";
        let key = |der: &SubjectPublicKeyInfoDer| {
            der.strip_prefix(PUBLIC_KEY_PREFIX).map(DecodingKey::from_ed_der)
        };
        let keys = read_pem(path, WHAT)?.iter().map(key).collect::<Option<_>>();
        let keys = keys.ok_or_else(|| KeyError::Contents(path.into(), WHAT))?;
        let mut validation = Validation::new(Algorithm::EdDSA);
        // Expiry is checked at every use, and not only at the first.
        (validation.validate_exp, validation.validate_nbf) = (false, true);
        Ok(Verifier { keys, validation, verified: Cache::new(REMEMBERED_TOKENS), clock })
    }

    /// What a token says, if a trusted key has signed it. It may have expired.
    pub fn verify(&self, token: &Token) -> Result<Claims, Error> {
        let text = token.expose().as_bytes();
        let hash: [u8; 32] = digest(&SHA256, text).as_ref().try_into().expect("SHA-256 is so long");
        if let Some(claims) = self.verified.get(&hash) {
            return Ok(claims);
        }
        let claims = self.decode(token.expose())?;
        self.verified.insert(hash, claims.clone());
        Ok(claims)
    }

    fn decode(&self, text: &str) -> Result<Claims, Error> {
        for key in &self.keys {
            match jsonwebtoken::decode::<Claims>(text, key, &self.validation)
                .map_err(|why| why.into_kind())
            {
                Ok(decoded) => return Ok(decoded.claims),
                Err(ErrorKind::InvalidSignature) => {}
                Err(flaw) if is_signed_by(key, text) => return Err(wrong_claims(flaw)),
                Err(_) => {}
            }
        }
        Err(Error::unauthorized("the token is not one that this cluster's key signed"))
    }
}

fn is_signed_by(key: &DecodingKey, token: &str) -> bool {
    token.rsplit_once('.').is_some_and(|(message, signature)| {
        jsonwebtoken::crypto::verify(signature, message.as_bytes(), key, Algorithm::EdDSA)
            .unwrap_or(false)
    })
}

fn wrong_claims(flaw: ErrorKind) -> Error {
    let why = match flaw {
        ErrorKind::InvalidAudience => {
            "it has the claim aud, so it is meant for another service".into()
        }
        ErrorKind::ImmatureSignature => "the time in its claim nbf has yet to come".into(),
        other => format!("its claims cannot be read: {}", jsonwebtoken::errors::Error::from(other)),
    };
    Error::unauthorized(format!("the token's signature is sound, but {why}"))
}
