//! Decides which sessions may share a connection of the binary protocol.
//!
//! A server lets a connection do whatever any token that was presented on it allows, until that
//! token expires. So connections belong to *groups*, and within a group at most one token ever
//! covers a tenant. The tokens of different tenants can share a group. A token that is not for one
//! tenant has a group to itself, and so have all sessions without a token.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewell_auth::{Claims, Token};
use tidewell_types::TenantName;

/// A group never forgets a tenant, so this bounds its memory, here and on the servers.
const MOST_TENANTS: usize = 4096;

#[derive(Debug)]
enum Tokens {
    Only(Option<Token>),
    ByTenant(Mutex<HashMap<TenantName, Token>>),
}

#[derive(Debug)]
struct Group {
    /// It is never used again, so a new group gets new connections.
    id: u64,
    tokens: Tokens,
}

impl Group {
    /// Takes a token in if it can. `tenant` is the one that the token is confined to.
    fn admit(&self, token: Option<&Token>, tenant: Option<&TenantName>) -> bool {
        match (&self.tokens, token.zip(tenant)) {
            (Tokens::Only(only), _) => only.as_ref() == token,
            (Tokens::ByTenant(_), None) => false,
            (Tokens::ByTenant(tokens), Some((token, tenant))) => {
                let mut tokens = tokens.lock();
                if tokens.len() < MOST_TENANTS {
                    tokens.entry(tenant.clone()).or_insert_with(|| token.clone());
                }
                tokens.get(tenant) == Some(token)
            }
        }
    }
}

/// The right to use a group's connections, and to present one token on them.
#[derive(Debug)]
pub(crate) struct Membership {
    group: Arc<Group>,
    token: Option<Token>,
}

impl Membership {
    pub fn group_id(&self) -> u64 {
        self.group.id
    }

    pub fn is_for(&self, token: &Token) -> bool {
        self.token.as_ref() == Some(token)
    }
}

/// The groups of one client. A group lives for as long as it has a member.
#[derive(Debug, Default)]
pub(crate) struct TokenGroups {
    groups: Vec<Weak<Group>>,
    last_id: u64,
}

impl TokenGroups {
    /// Joins the oldest group that can take the token, or else a new one.
    pub fn join(&mut self, token: Option<Token>) -> Membership {
        // A server rejects a token whose claims are forged, so they need no verifying here.
        let claims = token.as_ref().and_then(|token| Claims::unverified(token).ok());
        let tenant = claims.as_ref().and_then(|claims| claims.scope.tenant());
        self.groups.retain(|group| group.strong_count() > 0);
        let mut groups = self.groups.iter().filter_map(Weak::upgrade);
        if let Some(group) = groups.find(|group| group.admit(token.as_ref(), tenant)) {
            return Membership { group, token };
        }
        let tokens = match tenant.cloned().zip(token.clone()) {
            Some(entry) => Tokens::ByTenant(Mutex::new([entry].into())),
            None => Tokens::Only(token.clone()),
        };
        self.last_id += 1;
        let group = Arc::new(Group { id: self.last_id, tokens });
        self.groups.push(Arc::downgrade(&group));
        Membership { group, token }
    }
}
