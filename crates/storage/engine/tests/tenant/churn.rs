//! Writers that are refused, go away or lose their attachment leave no charge or unsaved log behind.

use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use futures::poll;
use tidewell_engine::Tenant;
use tidewell_types::{Change, Entry, Error, Generation, Lsn, PageNo};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::checked::{Checked, read};
use crate::server::{MINUTE, SECOND, Server, Setup, settle, simulate};

const LOG_MEMORY_BYTES: u64 = 1 << 20;
/// A small append, a large one that may fit, one that hardly does, and one above all the memory for log.
const RECORDS: [u64; 4] = [1, 2000, 15_000, 40_000];

/// Appends one entry, which leaves its own position in page 0.
async fn append(tenant: &Tenant, records: u64, wait: Duration) -> Result<(), Error> {
    let (end, mut encoded) = (tenant.progress().ingested, Vec::new());
    let lsn = Lsn(end.lsn.0 + 1);
    let stamp = |page| (PageNo(page), Change::Patch { offset: 0, data: vec![lsn.0 as u8] });
    Entry { lsn, changes: (0..records).map(stamp).collect() }.encode(&mut encoded).unwrap();
    tenant.append(end.lsn, Some(end.digest), &encoded, wait).await.map(drop)
}

/// Attaches the next generation, which must have all that was reported durable.
async fn succeed(server: &Server, tenant: &Tenant) -> Tenant {
    let (namespace, durable) = (tenant.namespace(), tenant.progress().durable.lsn);
    let generation = Generation(tenant.generation().0 + 1);
    let next = server.host.attach_alone(namespace.tenant.clone(), generation, None).await.unwrap();
    assert!(next.progress().durable.lsn >= durable);
    next
}

async fn write_at_random(server: &Server, other: &Server, name: String, seed: u64) -> Tenant {
    let (mut tenant, mut random) =
        (Checked::create(server, &name).await.tenant, Rng::with_seed(seed));
    for _ in 0..30 {
        let (records, wait) = (RECORDS[random.usize(..4)], SECOND * random.u32(..3));
        match random.u8(..12) {
            0 => tenant = succeed(server, &tenant).await,
            1 => {
                server.host.detach(&tenant.namespace().tenant, tenant.generation()).await;
                tenant = succeed(server, &tenant).await;
            }
            2 => {
                let fencer = succeed(other, &tenant).await;
                drop(append(&tenant, records, wait).await);
                drop(tenant.flush(None, wait).await);
                tenant = succeed(server, &fencer).await;
            }
            3 => drop(tenant.flush(None, wait).await),
            4 => sleep(SECOND * random.u32(..20)).await,
            5..9 => {
                let mut abandoned = Box::pin(append(&tenant, records, wait));
                for _ in 0..random.u32(..120) {
                    if poll!(&mut abandoned).is_ready() {
                        break;
                    }
                    yield_now().await;
                }
            }
            _ => drop(append(&tenant, records, wait).await),
        }
    }
    tenant
}

#[test]
fn whatever_writers_and_the_store_have_done_all_log_is_saved_unasked_and_nothing_stays_charged() {
    // With memory for one written-through append at a time, a reservation that leaks stops the last appends.
    for (seed, is_contended) in (0..9).flat_map(|seed| [(seed, false), (seed, true)]) {
        simulate(async {
            let setup = Setup::manual().without_disk().with(|config| {
                config.log_memory_bytes = LOG_MEMORY_BYTES;
                if is_contended {
                    config.write_through_memory_bytes = 1;
                }
                // The two largest kinds of append are above the smaller limit.
                config.max_undurable_bytes =
                    if seed < 6 { LOG_MEMORY_BYTES << (seed % 3) } else { LOG_MEMORY_BYTES / 8 };
            });
            let mut server = Server::new(setup);
            let (other, mut random) = (server.neighbour(), Rng::with_seed(seed));
            let write = |it| write_at_random(&server, &other, format!("t{it}"), 10 * seed + it);
            let outages = async {
                loop {
                    server.bucket.set_down(random.bool());
                    sleep(SECOND / 10 * random.u32(1..100)).await;
                }
            };
            let tenants = tokio::select! {
                biased;
                tenants = join_all((0..5).map(write)) => tenants,
                () = outages => unreachable!(),
            };
            server.bucket.set_down(false);
            sleep(MINUTE).await;
            let usage = server.host.usage();
            assert_eq!((usage.undurable_bytes, usage.log_memory_bytes), (0, 0), "seed {seed}");

            for tenant in &tenants {
                assert_eq!(tenant.progress().durable, tenant.progress().ingested, "seed {seed}");
                // To be written through, it must wait for its commit.
                append(tenant, RECORDS[3], SECOND).await.unwrap();
                settle().await;
            }
            server.wipe();
            for tenant in &tenants {
                let end = tenant.progress().ingested.lsn;
                let pages = read(&succeed(&server, tenant).await, &[PageNo(0)], end).await;
                assert_eq!(pages.unwrap()[0][0], end.0 as u8, "seed {seed}");
            }
        });
    }
}
