//! A token as it travels. `tidewell-auth` makes them and knows what they mean.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use tidewell_types::Error;

/// The longest token that is accepted.
pub const MAX_TOKEN_BYTES: usize = 2048;

/// A secret. It has no `Display` and its `Debug` hides it, so it cannot be logged by accident.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Token(Arc<str>);

impl Token {
    /// Its text, to be sent and never shown.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Token, Error> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        match (1..=MAX_TOKEN_BYTES).contains(&text.len()) && text.bytes().all(is_allowed) {
            true => Ok(Token(text.into())),
            false => Err(Error::unauthorized("that is not a token")),
        }
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}
