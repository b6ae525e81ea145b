//! Decides which sessions may share a connection of the binary protocol.
//!
//! A server lets a connection do whatever any token that was presented on it allows, until that
//! token expires. So connections belong to *groups*, and within a group at most one token
//! covers a tenant at a time: a token gives way to its renewal once it has expired and is out of use.
//! A server whose clock is behind still honours the old one, so no request is made under a renewal
//! until a server has verified that.
//! The tokens of different tenants can share a group. A token that is not for one
//! tenant has a group to itself, and so have all sessions without a token.
//!
//! A server checks only a few forged tokens a second on each connection, and turns all others away
//! meanwhile. So a token that has been rejected shares a group only with other such tokens.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewell_auth::{Claims, Token, system_clock};
use tidewell_types::TenantName;

/// A group never forgets a tenant, so this bounds its memory, here and on the servers.
const MOST_TENANTS: usize = 4096;

/// A token that has a place in a group.
#[derive(Debug)]
struct Held {
    token: Token,
    /// Whether it has taken another's place, and no server has accepted it yet.
    needs_verifying: AtomicBool,
}

impl Held {
    fn new(token: &Token, is_renewal: bool) -> Arc<Held> {
        Arc::new(Held { token: token.clone(), needs_verifying: is_renewal.into() })
    }
}

#[derive(Debug)]
enum Tokens {
    Only(Option<Token>),
    /// Each member holds a reference to its token.
    ByTenant(Mutex<HashMap<TenantName, Arc<Held>>>),
}

#[derive(Debug)]
struct Group {
    /// It is never used again, so a new group gets new connections.
    id: u64,
    tokens: Tokens,
    has_rejected_tokens: bool,
}

impl Group {
    /// Takes a token in if it can. `tenant` is the one that the token is confined to.
    fn admit(
        self: Arc<Self>,
        token: Option<&Token>,
        tenant: Option<&TenantName>,
    ) -> Option<Membership> {
        let token = match (&self.tokens, token.zip(tenant)) {
            (Tokens::Only(only), _) if only.as_ref() == token => {
                token.map(|it| Held::new(it, false))
            }
            (Tokens::ByTenant(tokens), Some((token, tenant))) => {
                let mut tokens = tokens.lock();
                let has_room = match tokens.get(tenant) {
                    Some(old) => Arc::strong_count(old) == 1 && has_given_way(&old.token, token),
                    None => tokens.len() < MOST_TENANTS,
                };
                if has_room {
                    let held = Held::new(token, tokens.contains_key(tenant));
                    tokens.insert(tenant.clone(), held);
                }
                Some(tokens.get(tenant).filter(|held| held.token == *token)?.clone())
            }
            _ => return None,
        };
        Some(Membership { group: self, token })
    }
}

/// Whether `old` has expired, and `new` claims at least its rights. So no token that has been verified
/// gains by the old one's, even on a server whose clock is behind.
fn has_given_way(old: &Token, new: &Token) -> bool {
    let (Ok(old), Ok(new)) = (Claims::unverified(old), Claims::unverified(new)) else {
        return false;
    };
    (&old.scope, old.tenant_id) == (&new.scope, new.tenant_id)
        && old.issued.unix_ms <= new.issued.unix_ms
        && old.expiry_unix_seconds <= new.expiry_unix_seconds
        && old.time_left(system_clock()).is_err()
}

/// The right to use a group's connections, and to present one token on them.
#[derive(Debug)]
pub(crate) struct Membership {
    group: Arc<Group>,
    token: Option<Arc<Held>>,
}

impl Membership {
    pub fn group_id(&self) -> u64 {
        self.group.id
    }

    pub fn is_among_rejected_tokens(&self) -> bool {
        self.group.has_rejected_tokens
    }

    pub fn is_for(&self, token: &Token) -> bool {
        self.token.as_ref().is_some_and(|held| held.token == *token)
    }

    /// Whether a server must accept its token before any request is made.
    pub fn needs_verifying(&self) -> bool {
        self.token.as_ref().is_some_and(|held| held.needs_verifying.load(Relaxed))
    }

    pub fn note_verified(&self) {
        self.token.iter().for_each(|held| held.needs_verifying.store(false, Relaxed));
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
    pub fn join(&mut self, token: Option<Token>, is_rejected: bool) -> Membership {
        // A server rejects a token whose claims are forged, so they need no verifying here.
        let claims = token.as_ref().and_then(|token| Claims::unverified(token).ok());
        let tenant = claims.as_ref().and_then(|claims| claims.scope.tenant());
        self.groups.retain(|group| group.strong_count() > 0);
        let mut groups = self
            .groups
            .iter()
            .filter_map(Weak::upgrade)
            .filter(|group| group.has_rejected_tokens == is_rejected);
        if let Some(membership) = groups.find_map(|group| group.admit(token.as_ref(), tenant)) {
            return membership;
        }
        let held = token.as_ref().map(|token| Held::new(token, false));
        let tokens = match tenant.cloned().zip(held.clone()) {
            Some(entry) => Tokens::ByTenant(Mutex::new([entry].into())),
            None => Tokens::Only(token),
        };
        self.last_id += 1;
        let group = Arc::new(Group { id: self.last_id, tokens, has_rejected_tokens: is_rejected });
        self.groups.push(Arc::downgrade(&group));
        Membership { group, token: held }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_auth::{Keyring, Scope};

    use super::*;

    #[test]
    fn a_token_gives_way_only_to_its_renewal_once_it_has_expired_and_is_out_of_use() {
        let directory = tempfile::tempdir().unwrap();
        let keyring = Keyring::at(directory.path());
        keyring.generate().unwrap();
        let token = |scope: fn(TenantName) -> Scope, tenant: &str, expiry_unix_seconds| {
            let claims = Claims::lasting(scope(tenant.parse().unwrap()), Default::default());
            Some(keyring.issue(&Claims { expiry_unix_seconds, ..claims }).unwrap())
        };
        let (expired, valid) = (1, 1 << 40);
        let mut groups = TokenGroups::default();
        let neighbour = groups.join(token(Scope::Write, "inn", valid), false);
        let old = groups.join(token(Scope::Write, "shop", expired), false);
        let mut joins_neighbour =
            |token| groups.join(token, false).group_id() == neighbour.group_id();
        assert!(!joins_neighbour(token(Scope::Write, "shop", valid)), "the old one is in use");
        drop(old);
        assert!(!joins_neighbour(token(Scope::Read, "shop", valid)), "the rights differ");
        assert!(joins_neighbour(token(Scope::Write, "shop", valid)));
        assert!(
            !joins_neighbour(token(Scope::Write, "shop", valid + 1)),
            "the last is still valid"
        );
    }
}
