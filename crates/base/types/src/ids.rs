//! A newtype for each kind of number, and the tenant's name.

use std::borrow::Borrow;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::Error;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, ToSchema)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

number! {
    /// A position in a tenant's log. Positions rise strictly, with gaps; 0 is the empty tenant.
    Lsn(u64)
}
number! {
    /// A page's number within its tenant.
    PageNo(u64)
}
number! {
    /// Rises each time that a tenant's name is attached, deleted or created. The first is 1.
    Generation(u64)
}
number! {
    /// Tells apart the histories that a name has had: the generation that created, restored or
    /// undeleted this one.
    Incarnation(u64)
}
number! {
    /// A page server's number within its cluster.
    ServerId(u32)
}
number! {
    /// Names, in an owner's last index, the one process that may finish the move by itself. It is
    /// random, since several processes can have the same [`ServerId`].
    SuccessorId(u32)
}

/// Gives an id its text, which has a fixed number of digits.
macro_rules! hexadecimal {
    ($name:ident($inner:ty), $digits:literal, $what:literal) => {
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:01$x}", self.0, $digits)
            }
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self, Error> {
                match <$inner>::from_str_radix(text, 16) {
                    Ok(id) if text.len() == $digits && !text.starts_with('+') => Ok(Self(id)),
                    _ => {
                        Err(Error::invalid(concat!($what, " is ", $digits, " hexadecimal digits")))
                    }
                }
            }
        }

        impl From<$name> for String {
            fn from(id: $name) -> String {
                id.to_string()
            }
        }

        impl TryFrom<String> for $name {
            type Error = Error;

            fn try_from(text: String) -> Result<Self, Error> {
                text.parse()
            }
        }
    };
}

macro_rules! random_id {
    ($(#[$doc:meta])* $name:ident, $what:literal) => {
        $(#[$doc])*
        ///
        /// It is random. As text it is 32 hexadecimal digits.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, ToSchema)]
        #[serde(into = "String", try_from = "String")]
        #[schema(value_type = String, pattern = "^[0-9a-f]{32}$")]
        pub struct $name(pub u128);

        hexadecimal!($name(u128), 32, $what);
    };
}

random_id! {
    /// Identifies a cluster. `tidewell init` makes it and writes it to the bucket's label.
    ClusterId, "a cluster id"
}
random_id! {
    /// Identifies one attachment, even if two were wrongly given the same generation.
    Nonce, "a nonce"
}
random_id! {
    /// Identifies a [`Revocation`](crate::Revocation), in the records and in the bucket.
    RevocationId, "a revocation's id"
}

/// Tells a tenant from all others that have its name, at any time and in any cluster. Restores,
/// undeletes and adoptions keep it.
///
/// It is random. As text it is 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9a-f]{16}$")]
pub struct TenantId(pub u64);

hexadecimal!(TenantId(u64), 16, "a tenant's id");

impl From<Nonce> for TenantId {
    fn from(nonce: Nonce) -> TenantId {
        TenantId(nonce.0 as u64)
    }
}

/// A running hash of a log, which tells apart two histories that reach the same position.
///
/// It guards against accidents, not against forgery. As text it is 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9a-f]{16}$")]
pub struct Digest(pub u64);

impl Digest {
    /// The digest of this log followed by one encoded entry.
    #[must_use]
    pub fn then(self, encoded_entry: &[u8]) -> Digest {
        Digest(xxhash_rust::xxh3::xxh3_64_with_seed(encoded_entry, self.0))
    }
}

hexadecimal!(Digest(u64), 16, "a digest");

/// Names one history: a position and the digest of the log up to it. The default is the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    /// The position of the last entry.
    pub lsn: Lsn,
    /// The digest of every entry up to and including that one.
    pub digest: Digest,
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (digest {})", self.lsn, self.digest)
    }
}

/// A name that matches `[a-z0-9][a-z0-9_-]{0,62}`, and so is safe in paths, keys and URLs.
///
/// Every request has one. Up to 23 bytes are stored inline, and take no allocation and no load from memory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String, pattern = "^[a-z0-9][a-z0-9_-]{0,62}$")]
pub struct TenantName(SmolStr);

impl TenantName {
    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for TenantName {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        let plain = |byte: &u8| byte.is_ascii_lowercase() || byte.is_ascii_digit();
        let bytes = name.as_bytes();
        let valid = bytes.len() <= 63
            && bytes.first().is_some_and(plain)
            && bytes.iter().all(|byte| plain(byte) || b"_-".contains(byte));
        if !valid {
            return Err(Error::invalid("a tenant's name must match [a-z0-9][a-z0-9_-]{0,62}"));
        }
        Ok(TenantName(name.into()))
    }
}

impl TryFrom<String> for TenantName {
    type Error = Error;

    fn try_from(name: String) -> Result<Self, Error> {
        name.parse()
    }
}

impl Borrow<str> for TenantName {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for TenantName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_that_are_safe_in_a_path_are_accepted() {
        for good in ["a", "0", "a_b-c", &"x".repeat(63)] {
            assert!(good.parse::<TenantName>().is_ok(), "{good}");
        }
        for bad in ["", "_a", "-a", "A", "a.b", "a/b", "é", &"x".repeat(64)] {
            assert!(bad.parse::<TenantName>().is_err(), "{bad}");
            assert!(serde_json::from_value::<TenantName>(bad.into()).is_err(), "{bad}");
        }
    }
}
