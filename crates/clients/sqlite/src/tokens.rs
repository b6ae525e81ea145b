//! The token of each open database, and the one task that reads their files again.

use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};
use std::time::Duration;

use tidewell_auth::{Credentials, read_token};
use tidewell_types::Error;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::address::TokenSource;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub struct DatabaseToken {
    source: Option<TokenSource>,
    pub credentials: Credentials,
}

impl DatabaseToken {
    /// The file may be in the middle of being replaced, and the old token may still do.
    pub fn reload(&self) {
        _ = self.load();
    }

    fn load(&self) -> Result<(), Error> {
        self.credentials.replace(match &self.source {
            Some(TokenSource::Given(token)) => token.clone(),
            Some(TokenSource::File(path)) => read_token(path).map_err(Error::invalid)?,
            None => return Ok(()),
        })
    }
}

type Followed = Mutex<Vec<Weak<DatabaseToken>>>;

/// A writer needs a valid token to resend and save log, also while no transaction begins. So the
/// first token that comes from a file starts a task, which follows all such files from then on.
#[derive(Default)]
pub struct TokenFiles(OnceLock<Arc<Followed>>);

impl TokenFiles {
    /// Loads a token, and keeps it up to date until it is dropped.
    pub fn open(&self, source: Option<TokenSource>) -> Result<Arc<DatabaseToken>, Error> {
        let token = Arc::new(DatabaseToken { source, credentials: Credentials::default() });
        token.load()?;
        if let Some(TokenSource::File(_)) = token.source {
            let followed = self.0.get_or_init(|| {
                let followed = Arc::<Followed>::default();
                tokio::spawn(follow(followed.clone()));
                followed
            });
            followed.lock().unwrap_or_else(PoisonError::into_inner).push(Arc::downgrade(&token));
        }
        Ok(token)
    }
}

async fn follow(followed: Arc<Followed>) {
    loop {
        sleep(RELOAD_INTERVAL).await;
        let tokens = {
            let mut followed = followed.lock().unwrap_or_else(PoisonError::into_inner);
            followed.retain(|token| token.strong_count() > 0);
            Vec::from_iter(followed.iter().filter_map(Weak::upgrade))
        };
        // A file system that hangs must not stop the thread that all databases need.
        _ = spawn_blocking(move || tokens.iter().for_each(|token| token.reload())).await;
    }
}
