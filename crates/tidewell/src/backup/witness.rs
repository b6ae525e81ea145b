//! Asks the running cluster which tenants it has, and what their owners have confirmed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use tidewell_client::Client;
use tidewell_index::{ConfirmedHead, Witness, read_label};
use tidewell_store::Store;
use tidewell_types::{ClusterId, Error, ErrorCode, TenantName};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::operator::connect::Connect;

/// A backup goes on without a cluster that is silent for this long.
const QUESTION_DEADLINE: Duration = Duration::from_secs(5);
/// Half the tenants that a backup has in flight. A few unavailable ones say nothing of their server.
const MOST_UNANSWERED: u32 = 32;

/// Asks the owners, if the cluster answers when it is first needed.
pub(super) struct ClusterWitness<'a> {
    connect: &'a Connect,
    from: &'a Store,
    from_url: &'a str,
    cluster: OnceCell<Option<Cluster>>,
}

struct Cluster {
    client: Client,
    id: ClusterId,
    /// Where each tenant was when the backup began.
    owners: BTreeMap<TenantName, Arc<Respondent>>,
    /// It answers for all other names.
    controller: Respondent,
}

/// A process that is asked until it has left too many questions in a row unanswered.
#[derive(Default)]
struct Respondent {
    unanswered: AtomicU32,
}

impl Respondent {
    async fn ask(
        &self,
        question: impl Future<Output = Result<ConfirmedHead, Error>>,
    ) -> Result<ConfirmedHead, Error> {
        if self.unanswered.load(Relaxed) >= MOST_UNANSWERED {
            return Err(Error::unavailable("its server has stopped answering"));
        }
        let answer = question.await;
        match &answer {
            Err(error) if error.code.is_retryable() => _ = self.unanswered.fetch_add(1, Relaxed),
            _ => self.unanswered.store(0, Relaxed),
        }
        answer
    }
}

impl<'a> ClusterWitness<'a> {
    pub(super) fn new(connect: &'a Connect, from: &'a Store, from_url: &'a str) -> Self {
        ClusterWitness { connect, from, from_url, cluster: OnceCell::new() }
    }

    async fn cluster(&self) -> Option<&Cluster> {
        let warn = |error: &anyhow::Error| {
            eprintln!("warning: no index is compared with what its owner has confirmed: {error}");
        };
        self.cluster
            .get_or_init(|| async { self.reach().await.inspect_err(warn).ok() })
            .await
            .as_ref()
    }

    async fn reach(&self) -> anyhow::Result<Cluster> {
        // Waiting for the cluster must not look like a stalled copy.
        let deadline = QUESTION_DEADLINE.min(self.connect.patience() / 4);
        let client = timeout(deadline, self.connect.client()).await??.with_deadline(deadline);
        let id = read_label(self.from, self.from_url).await?.id;
        let routes = client.partial_tenants().await.map(|listing| listing.listed);
        let routes = routes.inspect_err(|error| {
            eprintln!("warning: the bucket's tenants are not compared with the cluster's: {error}");
        });
        let mut servers = BTreeMap::<_, Arc<Respondent>>::new();
        let owners = (routes.into_iter().flatten())
            .filter(|route| route.cluster == id)
            .map(|route| (route.tenant, servers.entry(route.server).or_default().clone()))
            .collect();
        Ok(Cluster { client, id, owners, controller: Respondent::default() })
    }
}

#[async_trait]
impl Witness for ClusterWitness<'_> {
    async fn tenants(&self) -> Vec<TenantName> {
        self.cluster().await.iter().flat_map(|it| it.owners.keys().cloned()).collect()
    }

    async fn confirmed_head(&self, name: &TenantName) -> Result<Option<ConfirmedHead>, Error> {
        let Some(Cluster { client, id, owners, controller }) = self.cluster().await else {
            return Ok(None);
        };
        let tenant = client.tenant(name);
        let question = async {
            if tenant.route().await?.cluster != *id {
                return Err(Error::invalid("--url leads to another cluster than --store"));
            }
            let it = tenant.state().await?;
            Ok(ConfirmedHead {
                generation: it.generation,
                version: it.version,
                durable: it.durable_lsn,
            })
        };
        match owners.get(name).map_or(controller, Arc::as_ref).ask(question).await {
            Ok(head) => Ok(Some(head)),
            Err(error) if error.code == ErrorCode::Corrupt => Err(error),
            Err(error) if error.code == ErrorCode::NoSuchTenant => Ok(None),
            Err(error) => {
                eprintln!("warning: the index of {name} is not compared with its owner's: {error}");
                Ok(None)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 questions are put to a server that answers one in each `period`.
    async fn questions_put(period: u32) -> u32 {
        let (server, mut asked) = (Respondent::default(), 0);
        for _ in 0..1000 {
            let question = async {
                asked += 1;
                Err(if asked % period == 0 { Error::invalid("no") } else { Error::unavailable("") })
            };
            server.ask(question).await.unwrap_err();
        }
        asked
    }

    #[tokio::test]
    async fn a_dead_server_is_not_waited_for_at_each_of_its_tenants() {
        assert_eq!(questions_put(u32::MAX).await, MOST_UNANSWERED);
        assert_eq!(questions_put(10).await, 1000);
    }
}
