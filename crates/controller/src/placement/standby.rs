//! Names for each busy tenant the server that would take it over, so that it can be kept warm there.
//!
//! A standby is kept for as long as it can take tenants, since its worth is what it has fetched.
//! None of this is saved: it is only a preference.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use tidewell_protocol::control::Warm;
use tidewell_types::{ServerId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::records::Life;
use crate::weight::IDLE;

impl Placement {
    /// What to ask of each standby, by its URL, busiest tenant first.
    pub(crate) fn name_standbys(&mut self, now: Instant) -> BTreeMap<String, Vec<Warm>> {
        let mut standbys: HashMap<TenantName, ServerId> = HashMap::new();
        let mut requests: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (owner, owned) in &self.owned {
            // What each of the others would carry if this owner died.
            let others = self.roster.takers(now).filter(|id| id != owner);
            let mut weights: BTreeMap<_, _> =
                others.map(|id| (id, self.roster.burden(id).weight)).collect();
            let mut busy: Vec<_> = owned.iter().filter(|&(_, &weight)| weight > IDLE).collect();
            busy.sort_by_key(|&(_, &weight)| Reverse(weight));
            for (name, weight) in busy {
                let Life::Attached(incarnation) = self.tenants[name].life else { continue };
                let kept = self.standbys.get(name).filter(|id| weights.contains_key(id));
                let lightest = weights.iter().min_by_key(|&(_, weight)| weight).map(|(id, _)| id);
                let Some(&standby) = kept.or(lightest) else { break };
                let Some(run) = self.roster.record(standby) else { continue };
                *weights.entry(standby).or_default() += weight;
                standbys.insert(name.clone(), standby);
                let warm = Warm { tenant: name.clone(), incarnation };
                requests.entry(run.url.clone()).or_default().push(warm);
            }
        }
        self.standbys = standbys;
        requests
    }
}
