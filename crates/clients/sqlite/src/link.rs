//! The way to a tenant's present owner, and the token that opens it.
//!
//! A replaced server whose clock has stood still may go on answering, and its marks would say that
//! nothing has changed. A writer finds out when it saves, but a reader has to ask the controller.

use std::sync::Arc;
use std::time::Duration;

use tidewell_auth::{Claims, Scope};
use tidewell_client::{Client, RouteCheck, Tenant};
use tidewell_protocol::http::CreateTenant;
use tidewell_protocol::wire::Marks;
use tidewell_types::{Error, ErrorCode, Incarnation, TenantId};
use tokio::time::Instant;

use crate::address::Address;
use crate::process::Process;
use crate::tokens::DatabaseToken;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct Link {
    pub tenant: Tenant,
    /// Which tenant that is, once a controller has told.
    pub identity: Option<(TenantId, Incarnation)>,
    /// Whether the last check of the route said so of its server.
    pub is_storeless: bool,
    session: Client,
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
        let token = process.token_files.open(address.token.clone())?;
        let session = process.client(address)?.session(token.credentials.clone());
        let session = session.with_deadline(address.timeout);
        let mut link = Link::new(session.tenant(&address.tenant), &session, token);
        let marks = match link.first_marks().await {
            Err(error) if error.code == ErrorCode::NoSuchTenant && may_create => {
                let create = CreateTenant::default();
                link.tenant = session.create_tenant(&address.tenant, &create).await?;
                link.first_marks().await?
            }
            marks => marks?,
        };
        Ok((link, marks))
    }

    fn new(tenant: Tenant, session: &Client, token: Arc<DatabaseToken>) -> Link {
        let (now, session) = (Instant::now(), session.clone());
        let (reload_due, check_due) = (now + CHECK_INTERVAL, now);
        Link { tenant, identity: None, is_storeless: false, session, token, reload_due, check_due }
    }

    async fn first_marks(&mut self) -> Result<Marks, Error> {
        self.check_route().await?;
        let marks = self.tenant.marks().await?;
        self.note_identity();
        Ok(marks)
    }

    /// The link to the name's present tenant and its marks, if that has this tenant's id. Restores and
    /// undeletes keep the id, and a new tenant gets another.
    pub async fn successor(&self) -> Result<Option<(Link, Marks)>, Error> {
        let Some((id, _)) = self.identity else { return Ok(None) };
        let tenant = self.session.tenant(self.tenant.name());
        let mut link = Link::new(tenant, &self.session, self.token.clone());
        let marks = match link.first_marks().await {
            // A new tenant of the name refuses this one's token.
            Err(error) if !error.code.is_retryable() => return Ok(None),
            marks => marks?,
        };
        Ok(link.identity.is_some_and(|(found, _)| found == id).then_some((link, marks)))
    }

    fn note_identity(&mut self) {
        let told =
            self.tenant.last_route().and_then(|it| Some((it.tenant_id?, it.route.incarnation)));
        self.identity = told.or(self.identity);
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
        self.note_identity();
        self.is_storeless = outcome == Ok(RouteCheck::Made)
            && self.tenant.last_route().is_some_and(|it| it.storeless);
        if outcome != Ok(RouteCheck::Skipped) {
            self.check_due = began + CHECK_INTERVAL;
        }
        outcome.map(drop)
    }
}
