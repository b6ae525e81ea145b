//! Keeps a role's credentials at hand, whether or not the service that issues them is up.
//!
//! `object_store` asks that service on the path of a request once the credentials have five minutes
//! left, and fails the request if the service fails. Here only the first request waits for it. A task
//! renews the credentials from then on, and requests use the newest that it has. The store is the
//! judge of whether those are still valid.
//!
//! The library works out the time that is left by the local clock, which may be wrong or stand still.
//! So the task also asks the service every minute, through a new source whose cache is empty.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use tokio::sync::{OnceCell, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::answer::{classify_credential_error, unsettled};

/// The library answers from its own cache, except in the credentials' last five minutes.
const RENEWAL_PERIOD: Duration = Duration::from_secs(1);
const RENEWAL_LIMIT: Duration = Duration::from_secs(30);
/// AWS offers new credentials at least five minutes before the old ones expire.
const SOURCE_LIFETIME: Duration = Duration::from_mins(1);

/// Makes the library's clients of the credential service.
pub(crate) trait Sources: Debug + Send + Sync {
    /// One that has nothing in its cache. This may block, to load certificates.
    fn fresh(&self) -> object_store::Result<AwsCredentialProvider>;
}

impl Sources for AmazonS3Builder {
    fn fresh(&self) -> object_store::Result<AwsCredentialProvider> {
        // The library hands out its choice of a credential service only as part of a client.
        Ok(self.clone().build()?.credentials().clone())
    }
}

#[derive(Debug)]
pub(crate) struct RenewedCredentials {
    sources: Arc<dyn Sources>,
    source: AwsCredentialProvider,
    held: OnceCell<Held>,
}

#[derive(Debug)]
struct Held {
    newest: watch::Receiver<Arc<AwsCredential>>,
    _renewing: AbortOnDropHandle<()>,
}

impl RenewedCredentials {
    pub(crate) fn new(sources: Arc<dyn Sources>) -> object_store::Result<Self> {
        Ok(RenewedCredentials { source: sources.fresh()?, sources, held: OnceCell::new() })
    }

    async fn fetch_first(&self) -> object_store::Result<Held> {
        let first = self.source.get_credential().await.map_err(|error| {
            let source = Box::new(classify_credential_error(error));
            object_store::Error::Generic { store: "S3", source }
        })?;
        let (sender, newest) = watch::channel(first);
        let renewing =
            tokio::spawn(keep_renewing(self.sources.clone(), self.source.clone(), sender));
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

async fn keep_renewing(
    sources: Arc<dyn Sources>,
    mut source: AwsCredentialProvider,
    newest: watch::Sender<Arc<AwsCredential>>,
) {
    let (mut was_failing, mut made) = (false, Instant::now());
    loop {
        sleep(RENEWAL_PERIOD).await;
        let sources = sources.clone();
        if made.elapsed() >= SOURCE_LIFETIME
            && let Ok(Ok(fresh)) = spawn_blocking(move || sources.fresh()).await
        {
            (source, made) = (fresh, Instant::now());
        }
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

#[cfg(test)]
mod tests {
    use object_store::StaticCredentialProvider;
    use parking_lot::Mutex;

    use super::*;

    /// Its sources never see that their keys have expired, as if the clock stood still.
    #[derive(Debug)]
    struct Issuer(Mutex<&'static str>);

    impl Sources for Issuer {
        fn fresh(&self) -> object_store::Result<AwsCredentialProvider> {
            let key_id = (*self.0.lock()).into();
            let keys = AwsCredential { key_id, secret_key: String::new(), token: None };
            Ok(Arc::new(StaticCredentialProvider::new(keys)))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn new_keys_are_taken_up_although_the_old_ones_seem_valid() {
        let issuer = Arc::new(Issuer("first".into()));
        let credentials = RenewedCredentials::new(issuer.clone()).unwrap();
        assert_eq!(credentials.get_credential().await.unwrap().key_id, "first");
        *issuer.0.lock() = "second";
        sleep(Duration::from_secs(65)).await;
        assert_eq!(credentials.get_credential().await.unwrap().key_id, "second");
    }
}
