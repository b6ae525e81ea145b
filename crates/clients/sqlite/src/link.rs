//! The way to a tenant's present owner, and the token that opens it.
//!
//! A replaced server whose clock has stood still may go on answering, and its marks would say that
//! nothing has changed. A writer finds out when it saves, but a reader has to ask the controller.

use std::sync::Arc;
use std::time::Duration;

use tidewell_auth::{Claims, Scope};
use tidewell_client::{RouteCheck, Tenant};
use tidewell_protocol::http::CreateTenant;
use tidewell_protocol::wire::Marks;
use tidewell_types::{Error, ErrorCode};
use tokio::time::Instant;

use crate::address::Address;
use crate::process::Process;
use crate::tokens::DatabaseToken;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct Link {
    pub tenant: Tenant,
    token: Arc<DatabaseToken>,
    reload_due: Instant,
    check_due: Instant,
}

impl Link {
    /// Also returns the tenant's marks.
    pub async fn open(
        process: &Process,
        address: &Address,
        may_create: bool,
    ) -> Result<(Link, Marks), Error> {
        let now = Instant::now();
        let token = process.token_files.open(address.token.clone())?;
        let session = process.client(address)?.session(token.credentials.clone());
        let session = session.with_deadline(address.timeout);
        let tenant = session.tenant(&address.tenant);
        let mut link = Link { tenant, token, reload_due: now + CHECK_INTERVAL, check_due: now };
        let marks = async {
            link.check_route().await?;
            link.tenant.marks().await
        };
        let marks = match marks.await {
            Err(error) if error.code == ErrorCode::NoSuchTenant && may_create => {
                let create = CreateTenant::default();
                link.tenant = session.create_tenant(&address.tenant, &create).await?;
                link.tenant.marks().await?
            }
            marks => marks?,
        };
        Ok((link, marks))
    }

    pub fn renew_token(&self) {
        self.token.reload();
    }

    /// Whether the present token says that it is only for reading.
    pub fn has_read_token(&self) -> bool {
        let token = self.token.credentials.token(Some(self.tenant.name()));
        let claims = token.and_then(|token| Claims::unverified(&token).ok());
        claims.is_some_and(|claims| matches!(claims.scope, Scope::Read(_)))
    }

    /// Renews the token and checks the route, unless that was done lately.
    pub async fn keep_fresh(&mut self) {
        let now = Instant::now();
        if now >= self.reload_due {
            self.renew_token();
            self.reload_due = now + CHECK_INTERVAL;
        }
        if now >= self.check_due {
            // If the refusal matters, the request that follows meets it too.
            _ = self.check_route().await;
        }
    }

    /// A check that was skipped stays due, so that it is made as soon as a controller is back.
    async fn check_route(&mut self) -> Result<(), Error> {
        let began = Instant::now();
        let outcome = self.tenant.check_route().await;
        if outcome != Ok(RouteCheck::Skipped) {
            self.check_due = began + CHECK_INTERVAL;
        }
        outcome.map(drop)
    }
}
