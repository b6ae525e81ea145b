//! The tokens that a client has.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;
use reqwest::RequestBuilder;
use tidewell_protocol::token::Token;
use tidewell_types::{Error, TenantName};

use crate::scope::Claims;

/// At most one token for each tenant, and one that is not for a tenant. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Credentials(Arc<RwLock<Tokens>>);

#[derive(Debug, Default)]
struct Tokens {
    general: Option<Token>,
    tenants: HashMap<TenantName, Token>,
}

impl Credentials {
    /// Credentials with one token.
    pub fn of(token: Token) -> Result<Credentials, Error> {
        let credentials = Credentials::default();
        credentials.add(token).map(|()| credentials)
    }

    /// Adds a token, in place of any for the same tenant. This is also how one is renewed: clients
    /// that are running turn to the new one by themselves.
    pub fn add(&self, token: Token) -> Result<(), Error> {
        match Claims::unverified(&token)?.scope.tenant() {
            Some(tenant) => _ = self.0.write().tenants.insert(tenant.clone(), token),
            None => self.0.write().general = Some(token),
        }
        Ok(())
    }

    /// Makes this the only token. After [`Credentials::add`], an expired token for a tenant would
    /// still be preferred to a new one that is not for a tenant.
    pub fn replace(&self, token: Token) -> Result<(), Error> {
        let only = Credentials::of(token)?;
        *self.0.write() = std::mem::take(&mut only.0.write());
        Ok(())
    }

    /// The token for `tenant`, or else the one that is not for a tenant.
    pub fn token(&self, tenant: Option<&TenantName>) -> Option<Token> {
        let Tokens { general, tenants } = &*self.0.read();
        tenant.and_then(|tenant| tenants.get(tenant)).or(general.as_ref()).cloned()
    }

    /// Adds that token to a request, if there is one.
    pub fn authorize(
        &self,
        request: RequestBuilder,
        tenant: Option<&TenantName>,
    ) -> RequestBuilder {
        match self.token(tenant) {
            Some(token) => request.bearer_auth(token.expose()),
            None => request,
        }
    }
}
