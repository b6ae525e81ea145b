//! Finds all the states that a name keeps of one tenant, which a purge gives up together.
//!
//! A namespace belongs to one tenant, but a tenant gets a new namespace when it is reset, or deleted
//! and restored. Only the id tells, and that is in each state's own index.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use tidewell_store::Found;
use tidewell_types::{Generation, TenantId};

use crate::attach::Attached;
use crate::index::{Header, Retired};
use crate::layer_copy::READS_IN_FLIGHT;

impl Attached {
    /// The namespaces in which `header` keeps states of the tenant that has the namespace `created`.
    /// Each goes by the generation that created it.
    pub(super) async fn namespaces_of_tenant(
        &self,
        header: &Header,
        created: Generation,
    ) -> BTreeSet<Generation> {
        let mut states = BTreeMap::<_, Vec<_>>::new();
        for &Retired { created, number, .. } in header.kept_states().rev() {
            states.entry(created).or_default().push(number);
        }
        states.remove(&header.namespace.created);
        let read = |(created, numbers)| async move { (created, self.read_id(numbers).await) };
        let reads = stream::iter(states).map(read).buffered(READS_IN_FLIGHT);
        let mut ids: BTreeMap<_, _> = reads.collect().await;
        ids.insert(header.namespace.created, Some(header.succession.id));

        let meant = ids.get(&created).copied().flatten();
        let same = ids.into_iter().filter(|(_, id)| meant.is_some() && *id == meant);
        same.map(|(created, _)| created).chain([created]).collect()
    }

    /// The id in the first of these indexes that can be read, however long it takes to tell.
    async fn read_id(&self, numbers: Vec<u64>) -> Option<TenantId> {
        for number in numbers {
            if let Found::Whole(_, root) =
                self.store.retry_forever(|| self.indexes().read(number)).await
            {
                return Some(root.header.succession.id);
            }
        }
        None
    }
}
