//! Searches the tenants for the console. It decides nothing.

use std::cmp::Reverse;

use tidewell_protocol::control::Load;
use tidewell_protocol::survey::{MOST_TENANTS, Survey, SurveyQuery, TenantLoad};
use tidewell_types::TenantName;

use super::Placement;
use crate::weight::Weight;

impl Placement {
    /// It looks once at each tenant, and sorts only as far as the end of the page.
    pub(crate) fn survey(&self, query: &SurveyQuery) -> Survey {
        // A weight also counts commits, such as those of a creation, which the list does not show.
        let rank = |name, weight: Weight| {
            let counts = query.by_load && weight != Weight::IDLE;
            if counts && self.load(name) != Load::default() { weight.rank() } else { 0 }
        };
        let servers = self.owned.iter().filter(|(id, _)| query.server.is_none_or(|it| it == **id));
        let mut found: Vec<(Reverse<u64>, &TenantName)> = (servers.flat_map(|(_, owned)| owned))
            .filter(|(name, _)| name.as_str().contains(&query.text))
            .map(|(name, it)| (Reverse(rank(name, it.weight)), name))
            .collect();
        let matching = found.len();
        let end = query.skip.saturating_add(query.limit.unwrap_or(MOST_TENANTS).min(MOST_TENANTS));
        if end < matching {
            found.select_nth_unstable(end);
            found.truncate(end);
        }
        let page = match query.skip < found.len() {
            true => {
                found.select_nth_unstable(query.skip);
                &mut found[query.skip..]
            }
            false => &mut [],
        };
        page.sort_unstable();
        Survey { matching, tenants: page.iter().map(|(_, name)| self.describe(name)).collect() }
    }

    fn load(&self, name: &TenantName) -> Load {
        let loads = self.loads.get(&self.tenants[name].server());
        loads.and_then(|loads| loads.get(name)).copied().unwrap_or_default()
    }

    fn describe(&self, name: &TenantName) -> TenantLoad {
        let tenant = &self.tenants[name];
        let Load { reads_per_second, ingest_kb_per_second, stored_mb } = self.load(name);
        TenantLoad {
            tenant: name.clone(),
            server: tenant.server(),
            generation: tenant.generation(),
            attached: tenant.is_at_rest(),
            reads_per_second,
            ingest_kb_per_second,
            stored_mb,
        }
    }
}
