//! Searches the tenants for the console. It decides nothing.

use std::cmp::Reverse;

use tidewell_protocol::control::{LOAD_PERIOD, Load};
use tidewell_protocol::survey::{MOST_TENANTS, Survey, SurveyQuery, TenantLoad};
use tidewell_types::TenantName;

use super::Placement;
use super::placed::Placed;
use crate::weight::Weight;

impl Placement {
    /// It looks once at each tenant, and sorts only as far as the end of the page.
    pub(crate) fn survey(&self, query: &SurveyQuery) -> Survey {
        // The commits of its creation do not make a tenant busy.
        let rank = |name, &Placed { weight, reported_commits, .. }: &Placed| {
            let counts = query.by_load && weight != Weight::IDLE;
            let is_used = || reported_commits > 2 || self.load(name) != Load::default();
            if counts && is_used() { weight.rank() } else { 0 }
        };
        let is_tombstone = |name: &TenantName| {
            self.census.is_attached_vacant(name) && self.tenants[name].job().is_none()
        };
        let servers = self.owned.iter().filter(|(id, _)| query.server.is_none_or(|it| it == **id));
        let mut found: Vec<(Reverse<u64>, &TenantName)> = (servers.flat_map(|(_, owned)| owned))
            .filter(|(name, _)| name.as_str().contains(&query.text))
            .filter(|(name, _)| !is_tombstone(name))
            .map(|(name, it)| (Reverse(rank(name, it)), name))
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
        let tenants = page.iter().map(|(_, name)| self.describe(name)).collect();
        let undecided = self.tenants.iter().filter(|(name, it)| self.census.is_undecided(name, it));
        let undecided = undecided.filter(|(name, _)| name.as_str().contains(&query.text)).count();
        Survey { matching, tenants, undecided, unscanned: !self.census.is_scanned }
    }

    fn load(&self, name: &TenantName) -> Load {
        let loads = self.loads.get(&self.tenants[name].server());
        loads.and_then(|loads| loads.get(name)).copied().unwrap_or_default()
    }

    fn describe(&self, name: &TenantName) -> TenantLoad {
        let tenant = &self.tenants[name];
        let Load { reads_per_second, ingest_kb_per_second, stored_mb, .. } = self.load(name);
        let placed = self.owned.get(&tenant.server()).and_then(|owned| owned.get(name));
        let commits = placed.map_or(0, |it| u32::from(it.reported_commits));
        TenantLoad {
            tenant: name.clone(),
            server: tenant.server(),
            generation: tenant.generation(),
            attached: tenant.is_at_rest(),
            reads_per_second,
            ingest_kb_per_second,
            commits_per_minute: commits * 60 / LOAD_PERIOD.as_secs() as u32,
            stored_mb,
        }
    }
}
