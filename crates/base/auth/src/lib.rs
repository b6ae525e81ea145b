//! Who may do what, and how much. `docs/operating/security.md` tells how to set it up.
//!
//! A token is signed, expires, and has one [`Scope`]. A [`Keyring`] makes tokens and certificates,
//! a client keeps its tokens in [`Credentials`], and a [`Verifier`] finds out whether to believe one.
//!
//! | Way in | Checked by | Bounded by |
//! |---|---|---|
//! | The binary protocol | [`Grants`], one for each connection | `serving::ConnectionLimiter` for connections, `serving::Budget` for frames |
//! | HTTP | `serving::AuthMiddleware`, which stands before every route | the same, for connections and bodies |

mod caller_id;
mod credentials;
mod files;
mod grants;
mod keyring;
mod scope;
#[cfg(feature = "serving")]
pub mod serving;
mod signing;
mod subject;
mod trust;

pub use caller_id::CallerId;
pub use credentials::Credentials;
pub use files::{KeyError, read_token};
pub use grants::{Grant, Grants};
pub use keyring::Keyring;
pub use scope::{Claims, Clock, Scope, highest_lsn_for_writer, system_clock};
pub use signing::{Signer, Verifier};
pub use subject::{IssueTime, Subject};
pub use tidewell_protocol::token::Token;
pub use trust::trusting;
