//! The errors that clients see, sorted by what the caller should do.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

macro_rules! codes {
    ($($(#[$doc:meta])* $code:ident = $wire:literal, $name:ident, $http:literal, $retry:literal;)*) => {
        /// Why a request was refused. HTTP and the binary protocol share these codes.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
        #[serde(rename_all = "snake_case")]
        pub enum ErrorCode {
            $($(#[$doc])* $code = $wire,)*
        }

        impl ErrorCode {
            /// The code with this number in the binary protocol.
            pub fn from_wire(number: u8) -> Option<Self> {
                match number { $($wire => Some(Self::$code),)* _ => None }
            }

            /// The code as it is spelled in JSON.
            pub fn as_str(self) -> &'static str {
                match self { $(Self::$code => stringify!($name),)* }
            }

            /// The status of an HTTP response with this code.
            pub fn http_status(self) -> u16 {
                match self { $(Self::$code => $http,)* }
            }

            /// Whether the same request may succeed later or elsewhere.
            pub fn is_retryable(self) -> bool {
                match self { $(Self::$code => $retry,)* }
            }
        }

        impl Error {
            $(
                $(#[$doc])*
                pub fn $name(message: impl fmt::Display) -> Self {
                    Error { code: ErrorCode::$code, message: message.to_string() }
                }
            )*
        }
    };
}

codes! {
    /// The position is ahead of the log that the server holds.
    NotYetIngested = 1, not_yet_ingested, 503, true;
    /// Something that the request needs is out of reach for now.
    Unavailable = 2, unavailable, 503, true;
    /// A budget is spent, and nothing was changed.
    Overloaded = 3, overloaded, 429, true;
    /// This server does not own the tenant; the controller knows which does.
    Moved = 4, moved, 307, true;
    /// The position is older than the history that the tenant keeps.
    BelowHorizon = 5, below_horizon, 410, false;
    /// The tenant, or that incarnation of it, does not exist.
    NoSuchTenant = 6, no_such_tenant, 404, false;
    /// The request names a history that the server does not hold.
    Conflict = 7, conflict, 409, false;
    /// The request can never succeed as it is.
    Invalid = 8, invalid, 400, false;
    /// The caller may not do this.
    Unauthorized = 9, unauthorized, 401, false;
    /// An object that the request needs is damaged or missing in the store.
    Corrupt = 10, corrupt, 500, false;
    /// The tenant is over its limit on reads or log a second, and nothing was changed.
    RateLimited = 11, rate_limited, 429, true;
    /// The tenant has reached its limit on stored bytes, and nothing was changed.
    Full = 12, full, 507, false;
    /// A writer has met another writer's log, and cannot tell whether its own was saved. No server sends this.
    OutcomeUnknown = 13, outcome_unknown, 500, false;
}

impl ErrorCode {
    /// Whether a writer has stopped because of another writer, whatever has become of its own log.
    pub fn is_overtaken(self) -> bool {
        matches!(self, ErrorCode::Conflict | ErrorCode::OutcomeUnknown)
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

/// The words by which a controller knows that a server has refused a tenant for its size.
pub const NO_ROOM_FOR_TENANT: &str = "the server has no memory left for the tenant";

/// A refusal: a code for programs and a sentence for people.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Error {
    /// What the caller should do.
    pub code: ErrorCode,
    /// What happened.
    pub message: String,
}

impl Error {
    /// The answer to a request that met this error after it could have taken effect. Any other code
    /// would tell its sender that nothing changed, or have an HTTP client repeat it unasked.
    pub fn in_doubt(self) -> Error {
        Error::unavailable(format!("{}; the request may have been carried out", self.message))
    }
}
