//! Decides which answers were wrong, by replaying each tenant's log from its seed.
//!
//! It shares no redo or storage code with the server, and never sees what was sent to it. The work
//! is split by tenant and by page, so one thread holds a bounded number of pages.

use std::cmp::Reverse;

use rayon::prelude::*;
use tidewell_types::{Lsn, PAGE_BYTES};

use crate::plan::{Kind, Log, Plan};
use crate::record::{Outcome, Sheet, fingerprint};

/// The most pages that one replay keeps in memory.
const PAGES_A_SHARD: u32 = 8192;
/// Every shard draws all of its tenant's records, so a long log is split only so far.
const LOG_BYTES_A_SHARD: u64 = 1 << 30;
const MOST_SHARDS_FOR_LENGTH: u64 = 8;

/// That a page had this fingerprint at this position.
#[derive(Clone, Copy)]
struct Claim {
    lsn: Lsn,
    fingerprint: u64,
    page: u32,
    sheet: u32,
    read: u32,
}

/// Turns each answer in `sheets` whose bytes are not the model's into [`Outcome::Wrong`].
pub fn check(plan: &Plan, sheets: &mut [&mut Sheet]) {
    let mut first_shard = vec![0];
    for (tenant, each) in plan.tenants.iter().enumerate() {
        let for_length = each.log.bytes_through(plan.tip(tenant, plan.end_s())) / LOG_BYTES_A_SHARD;
        let for_length = for_length.min(MOST_SHARDS_FOR_LENGTH) as u32;
        let shards = each.log.pages().div_ceil(PAGES_A_SHARD).max(for_length);
        first_shard.push(first_shard[tenant] + shards);
    }
    let shards_of = |tenant: usize| first_shard[tenant]..first_shard[tenant + 1];

    let claims_of = |(number, sheet): (usize, &&mut Sheet)| {
        let mut claims = vec![Vec::new(); first_shard[plan.tenants.len()] as usize];
        for query in &sheet.queries {
            let (shards, lsn) = (shards_of(query.tenant as usize), query.lsn);
            let reads = query.reads.clone().zip(sheet.reads_of(query));
            for (read, answer) in reads.filter(|(_, read)| read.outcome == Outcome::Answered) {
                let (fingerprint, page) = (answer.fingerprint, answer.page);
                let index = plan.tenants[query.tenant as usize].log.index_of(page);
                let shard = shards.start + index.unwrap_or(page) % shards.len() as u32;
                let claim = Claim { lsn, fingerprint, page, sheet: number as u32, read };
                claims[shard as usize].push(claim);
            }
        }
        claims
    };
    let claims: Vec<Vec<Vec<Claim>>> = sheets.par_iter().enumerate().map(claims_of).collect();

    let mut tenants: Vec<usize> = (0..plan.tenants.len()).collect();
    tenants.sort_by_cached_key(|&tenant| Reverse(plan.tip(tenant, plan.end_s())));
    let jobs = tenants.iter().flat_map(|&tenant| shards_of(tenant).map(move |each| (tenant, each)));
    let wrong: Vec<Claim> = (jobs.par_bridge())
        .flat_map_iter(|(tenant, shard)| {
            let claims = claims.iter().flat_map(|of_sheet| &of_sheet[shard as usize]);
            false_claims(&plan.tenants[tenant].log, claims.copied().collect())
        })
        .collect();
    for claim in wrong {
        sheets[claim.sheet as usize].reads[claim.read as usize].outcome = Outcome::Wrong;
    }
}

fn false_claims(log: &Log, mut claims: Vec<Claim>) -> Vec<Claim> {
    claims.sort_unstable_by_key(|claim| claim.lsn);
    let is_forged = |claim: &Claim| {
        log.forged.is_some() && (claim.lsn < log.images_end() || log.index_of(claim.page).is_none())
    };
    let replayed = claims.iter().filter(|claim| !is_forged(claim));
    let mut replay = Replay::new(log, replayed.map(|claim| claim.page));
    claims.retain(|claim| {
        if is_forged(claim) {
            return fingerprint(&first_page(log, claim.page, claim.lsn)) != claim.fingerprint;
        }
        replay.advance_to(claim.lsn);
        replay.fingerprint(claim.page) != claim.fingerprint
    });
    claims
}

/// A page as of `lsn`, without any of the log that is sent to its tenant.
fn first_page(log: &Log, page: u32, lsn: Lsn) -> [u8; PAGE_BYTES] {
    let mut bytes = [0; PAGE_BYTES];
    log.forged.as_ref().inspect(|history| history.write_page(page.into(), lsn.0, &mut bytes));
    bytes
}

/// Some of a tenant's pages, at a position that only rises.
struct Replay<'a> {
    log: &'a Log,
    lsn: Lsn,
    records_applied: u64,
    /// Where each page is in `pages`, if it is followed at all.
    places: Vec<Option<u32>>,
    /// Each page, and its fingerprint if that was taken since it last changed.
    pages: Vec<([u8; PAGE_BYTES], Option<u64>)>,
    payload: [u8; PAGE_BYTES],
}

impl<'a> Replay<'a> {
    fn new(log: &'a Log, followed: impl Iterator<Item = u32>) -> Self {
        let (mut places, mut pages) = (vec![None; log.pages() as usize], Vec::new());
        for page in followed {
            places[log.index_of(page).expect("it is the log's") as usize].get_or_insert_with(
                || {
                    pages.push((first_page(log, page, log.images_end()), None));
                    pages.len() as u32 - 1
                },
            );
        }
        let records_applied = log.forged.as_ref().map_or(0, |_| log.pages().into());
        Replay { log, lsn: Lsn(0), records_applied, places, pages, payload: [0; _] }
    }

    fn place_of(&self, page: u32) -> Option<u32> {
        self.places[self.log.index_of(page)? as usize]
    }

    fn advance_to(&mut self, lsn: Lsn) {
        if lsn == self.lsn {
            return;
        }
        let records = self.log.records_in(self.log.entries_through(lsn));
        for number in self.records_applied..records {
            let record = self.log.record(number);
            let Some(place) = self.place_of(record.page) else { continue };
            let (page, fingerprint) = &mut self.pages[place as usize];
            let (offset, payload) = self.log.payload(&record, &mut self.payload);
            apply(page, record.kind, offset.into(), payload);
            *fingerprint = None;
        }
        (self.lsn, self.records_applied) = (lsn, records);
    }

    fn fingerprint(&mut self, page: u32) -> u64 {
        let place = self.place_of(page).expect("every claimed page is followed");
        let (page, known) = &mut self.pages[place as usize];
        *known.get_or_insert_with(|| fingerprint(page))
    }
}

fn apply(page: &mut [u8; PAGE_BYTES], kind: Kind, offset: usize, payload: &[u8]) {
    let end = offset + payload.len();
    if kind == Kind::Shift {
        page.copy_within(offset..PAGE_BYTES - payload.len(), end);
    }
    if kind != Kind::Add {
        return page[offset..end].copy_from_slice(payload);
    }
    let mut carry = 0;
    for (byte, &addend) in page[offset..end].iter_mut().zip(payload) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Query;
    use crate::workload::Workload;

    #[test]
    fn each_kind_does_what_the_interface_says() {
        let mut page = [0; PAGE_BYTES];
        apply(&mut page, Kind::Image, 0, &[0xff; PAGE_BYTES]);
        apply(&mut page, Kind::Add, 8183, &0x0302_u64.to_le_bytes());
        assert_eq!(page[8182..], [0xff, 1, 3, 0, 0, 0, 0, 0, 0, 0xff]);
        apply(&mut page, Kind::Shift, 8184, &[7, 8]);
        apply(&mut page, Kind::Patch, 8190, &[9]);
        assert_eq!(page[8182..], [0xff, 1, 7, 8, 3, 0, 0, 0, 9, 0]);
    }

    #[test]
    fn an_answer_is_right_from_its_entry_until_the_next_and_nowhere_else() {
        let text = "cluster = { disk_mb = 1, memory_mb = 1 }
            group = [{ name = 'a', pages = 1, history_mb = 0.1 }]
            phase = [{ name = 'p', seconds = 1 }]";
        let plan = Plan::new(Workload::parse(text).unwrap());
        let log = &plan.tenants[0].log;
        let (from, next) = (log.end_of(20), log.end_of(21));
        let mut replay = Replay::new(log, [0].into_iter());
        replay.advance_to(from);

        let mut sheet = Sheet::default();
        for lsn in [next.0, next.0 - 1, from.0, from.0 - 1] {
            sheet.push(Query { lsn: Lsn(lsn), ..Query::default() }, [0]);
        }
        for read in &mut sheet.reads {
            (read.outcome, read.fingerprint) = (Outcome::Answered, replay.fingerprint(0));
        }
        check(&plan, &mut [&mut sheet]);
        let outcomes: Vec<_> = sheet.reads.iter().map(|read| read.outcome).collect();
        assert_eq!(
            outcomes,
            [Outcome::Wrong, Outcome::Answered, Outcome::Answered, Outcome::Wrong]
        );
    }
}
