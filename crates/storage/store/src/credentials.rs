//! Keeps a role's credentials at hand, whether or not the service that issues them is up.
//!
//! `object_store` asks that service on the path of a request once the credentials have five minutes
//! left, and fails the request if the service fails. Here only the first request waits for it. A task
//! renews the credentials from then on, and requests use the newest that it has. The store is the
//! judge of whether those are still valid.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use tokio::sync::{OnceCell, watch};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::answer::{classify_credential_error, unsettled};

/// The library answers from its own cache, except in the credentials' last five minutes.
const RENEWAL_PERIOD: Duration = Duration::from_secs(1);
const RENEWAL_LIMIT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct RenewedCredentials {
    source: AwsCredentialProvider,
    held: OnceCell<Held>,
}

#[derive(Debug)]
struct Held {
    newest: watch::Receiver<Arc<AwsCredential>>,
    _renewing: AbortOnDropHandle<()>,
}

impl RenewedCredentials {
    pub(crate) fn new(source: AwsCredentialProvider) -> Self {
        RenewedCredentials { source, held: OnceCell::new() }
    }

    async fn fetch_first(&self) -> object_store::Result<Held> {
        let first = self.source.get_credential().await.map_err(|error| {
            let source = Box::new(classify_credential_error(error));
            object_store::Error::Generic { store: "S3", source }
        })?;
        let (sender, newest) = watch::channel(first);
        let renewing = tokio::spawn(keep_renewing(self.source.clone(), sender));
        Ok(Held { newest, _renewing: AbortOnDropHandle::new(renewing) })
    }
}

#[async_trait]
impl CredentialProvider for RenewedCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let held = self.held.get_or_try_init(|| self.fetch_first()).await?;
        Ok(held.newest.borrow().clone())
    }
}

async fn keep_renewing(source: AwsCredentialProvider, newest: watch::Sender<Arc<AwsCredential>>) {
    let mut was_failing = false;
    loop {
        sleep(RENEWAL_PERIOD).await;
        let renewed = match timeout(RENEWAL_LIMIT, source.get_credential()).await {
            Ok(renewed) => renewed.map_err(classify_credential_error),
            Err(_) => Err(unsettled("the credential service did not answer in time")),
        };
        match (&renewed, was_failing) {
            (Err(why), false) => {
                tracing::warn!(%why, "cannot renew the store's credentials; using the last ones");
            }
            (Ok(_), true) => tracing::info!("the credential service answers again"),
            _ => {}
        }
        was_failing = renewed.is_err();
        if let Ok(credential) = renewed {
            newest.send_replace(credential);
        }
    }
}
