//! Reads and writes the files of keys. An error names the file, and never quotes it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustls::pki_types::pem::PemObject;
use tidewell_protocol::token::Token;

/// Why keys, certificates or a token cannot be used or made.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// A file cannot be read or written.
    #[error("cannot use {0}: {1}")]
    File(PathBuf, io::Error),
    /// A file holds something else than it should.
    #[error("{0} does not hold {1}")]
    Contents(PathBuf, &'static str),
    /// A key or a certificate cannot be made.
    #[error("cannot make a key or a certificate: {0}")]
    Make(#[from] rcgen::Error),
    /// A token cannot be signed.
    #[error("cannot sign a token: {0}")]
    Sign(#[from] jsonwebtoken::errors::Error),
    /// Certificates and keys do not fit together.
    #[error("cannot set up TLS: {0}")]
    Tls(#[from] rustls::Error),
}

/// The token that is all of a file, apart from white space.
pub fn read_token(path: &Path) -> Result<Token, KeyError> {
    read(path)?.trim().parse().map_err(|_| KeyError::Contents(path.into(), "a token"))
}

pub(crate) fn read(path: &Path) -> Result<String, KeyError> {
    fs::read_to_string(path).map_err(|why| KeyError::File(path.into(), why))
}

/// Every PEM section of one kind, of which there must be at least one.
///
/// The file must be text. PEM allows anything between its sections, so a statement of SQL could
/// otherwise put an authority into a database or a journal, which always have a zero byte.
pub(crate) fn read_pem<T: PemObject>(path: &Path, what: &'static str) -> Result<Vec<T>, KeyError> {
    // Files that were joined may have had byte order marks, or lacked their last newlines.
    let text = read(path)?.replace('\u{feff}', "").replace("----------BEGIN", "-----\n-----BEGIN");
    // The parser would pass over such a section without a word.
    if text
        .lines()
        .any(|line| !line.trim_start().starts_with('#') && line.rfind("-----BEGIN") > Some(0))
    {
        return Err(KeyError::Contents(path.into(), "PEM in which each BEGIN starts its line"));
    }
    let sections = T::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<T>, _>>();
    sections
        .ok()
        .filter(|all| !all.is_empty() && !text.contains('\0'))
        .ok_or_else(|| KeyError::Contents(path.into(), what))
}

/// Makes a file that only its owner can read. One that exists is never replaced.
pub(crate) fn create_secret(path: &Path, text: &str) -> Result<(), KeyError> {
    create(path, text, 0o600)
}

/// The same for a file that anybody may read.
pub(crate) fn create_public(path: &Path, text: &str) -> Result<(), KeyError> {
    create(path, text, 0o644)
}

fn create(path: &Path, text: &str, mode: u32) -> Result<(), KeyError> {
    let write = || {
        let mut file = File::options().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    write().map_err(|why| KeyError::File(path.into(), why))
}
