//! Who has one share of a process's connections and memory.

use std::fmt;

use tidewell_types::TenantId;

use crate::scope::Scope;

/// All who come with tokens of one scope for one tenant. The id keeps the tokens of a name's
/// earlier tenant from spending the share of its present one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CallerId {
    /// What their tokens allow.
    pub scope: Scope,
    /// The id that their tokens name.
    pub tenant_id: Option<TenantId>,
}

impl CallerId {
    /// All administrators, and everybody who calls a process without keys.
    pub const ADMIN: CallerId = CallerId { scope: Scope::Admin, tenant_id: None };
}

impl From<Scope> for CallerId {
    fn from(scope: Scope) -> CallerId {
        CallerId { scope, tenant_id: None }
    }
}

impl fmt::Display for CallerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.scope.fmt(f)
    }
}
