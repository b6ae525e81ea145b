//! Searches the tenants for the console. It decides nothing.

use std::cmp::Reverse;

use tidewell_protocol::control::Load;
use tidewell_protocol::survey::{MOST_TENANTS, Survey, SurveyQuery, TenantLoad};
use tidewell_types::TenantName;

use super::Placement;

impl Placement {
    /// It looks once at each tenant, and sorts only as far as the end of the page.
    pub(crate) fn survey(&self, query: &SurveyQuery) -> Survey {
        let servers = self.owned.iter().filter(|(id, _)| query.server.is_none_or(|it| it == **id));
        let mut found: Vec<(Reverse<u64>, &TenantName)> = (servers.flat_map(|(_, owned)| owned))
            .filter(|(name, _)| name.as_str().contains(&query.text))
            .map(|(name, it)| (Reverse(if query.by_load { it.weight.rank() } else { 0 }), name))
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

    fn describe(&self, name: &TenantName) -> TenantLoad {
        let tenant = &self.tenants[name];
        let load = self.loads.get(&tenant.server()).and_then(|loads| loads.get(name));
        let Load { reads_per_second, ingest_kb_per_second, stored_mb } =
            load.copied().unwrap_or_default();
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
