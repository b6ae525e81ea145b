//! The way to a tenant's present owner, and the token that opens it.
//!
//! A server that has been replaced may never hear of it, and its marks would then say for ever that
//! nothing has changed. A writer finds out when it saves, but a reader has to ask the controller.

use std::time::Duration;

use tidewell_auth::{Claims, Credentials, Scope, read_token, trusting};
use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_protocol::http::CreateTenant;
use tidewell_types::{Error, ErrorCode};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::address::{Address, TokenSource};

const TOKEN_INTERVAL: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Nothing depends on the controller, so one that does not answer is soon given up, and left alone.
const CHECK_DEADLINE: Duration = Duration::from_secs(1);
const INTERVAL_AFTER_SILENCE: Duration = Duration::from_secs(20);

pub struct Link {
    pub tenant: Tenant,
    token: Option<TokenSource>,
    credentials: Credentials,
    check_due: Instant,
    /// The writer needs a valid token to resend and save log, also while no transaction begins.
    _token_renewal: Option<AbortOnDropHandle<()>>,
}

impl Link {
    pub async fn open(address: &Address, may_create: bool) -> Result<Link, Error> {
        let check_due = Instant::now() + CHECK_INTERVAL;
        let (token, credentials) = (address.token.clone(), Credentials::default());
        load(token.as_ref(), &credentials)?;
        let file = token.clone().filter(|source| matches!(source, TokenSource::File(_)));
        let _token_renewal = file
            .map(|file| AbortOnDropHandle::new(tokio::spawn(follow(file, credentials.clone()))));
        let network =
            address.tls_ca.as_deref().map(trusting).transpose().map_err(Error::invalid)?;
        let options = ClientOptions {
            seed: std::process::id().into(),
            network: network.unwrap_or_default(),
            credentials: credentials.clone(),
            ..ClientOptions::default()
        };
        let client = Client::new(&address.url, options)?.with_deadline(address.timeout);
        let tenant = client.tenant(&address.tenant);
        let tenant = match tenant.route().await {
            Err(error) if error.code == ErrorCode::NoSuchTenant && may_create => {
                client.create_tenant(&address.tenant, &CreateTenant::default()).await?
            }
            route => route.map(|_| tenant)?,
        };
        Ok(Link { tenant, token, credentials, check_due, _token_renewal })
    }

    /// The file may be in the middle of being replaced, and the old token may still do.
    pub fn renew_token(&self) {
        _ = load(self.token.as_ref(), &self.credentials);
    }

    /// Whether the present token says that it is only for reading.
    pub fn has_read_token(&self) -> bool {
        let token = self.credentials.token(Some(self.tenant.name()));
        let claims = token.and_then(|token| Claims::unverified(&token).ok());
        claims.is_some_and(|claims| matches!(claims.scope, Scope::Read(_)))
    }

    /// Renews the token and checks the route, unless that was done lately.
    pub async fn keep_fresh(&mut self) {
        let now = Instant::now();
        if now >= self.check_due {
            self.renew_token();
            let route = self.tenant.with_deadline(CHECK_DEADLINE).route().await;
            let has_answered = !route.is_err_and(|error| error.code.is_retryable());
            self.check_due =
                now + if has_answered { CHECK_INTERVAL } else { INTERVAL_AFTER_SILENCE };
        }
    }
}

async fn follow(file: TokenSource, into: Credentials) {
    loop {
        sleep(TOKEN_INTERVAL).await;
        _ = load(Some(&file), &into);
    }
}

fn load(source: Option<&TokenSource>, into: &Credentials) -> Result<(), Error> {
    match source {
        Some(TokenSource::Given(token)) => into.replace(token.clone()),
        Some(TokenSource::File(path)) => into.replace(read_token(path).map_err(Error::invalid)?),
        None => Ok(()),
    }
}
