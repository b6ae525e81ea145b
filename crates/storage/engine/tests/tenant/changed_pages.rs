//! The list of changed pages leaves none out, or says why there is no list.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tidewell_types::{ErrorCode, LogStretch, Lsn, MAX_CHANGED_PAGES, PageNo, Unlisted};
use tokio::time::{Instant, sleep};

use crate::checked::{Checked, WAIT, refusal};
use crate::server::{MINUTE, SECOND, Server, Setup, is_layer_read, simulate};

fn since(after: Lsn) -> LogStretch {
    LogStretch { after, after_generation: None, through: None }
}

async fn list(checked: &Checked, stretch: LogStretch) -> Result<Vec<u64>, Unlisted> {
    let changed = checked.tenant.changed_pages(stretch, Duration::ZERO).await.unwrap();
    Ok(changed.pages?.into_iter().map(|page| page.0).collect())
}

#[test]
fn each_new_commit_is_listed_exactly_before_and_after_its_flush() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        for round in 1..100 {
            let (after, pages) = (checked.tip(), [0, 1 + round % 7, 10 + round]);
            checked.fill(pages).await;
            assert_eq!(list(&checked, since(after)).await.unwrap(), pages);
            checked.flush().await;
            let through = Some(checked.tip());
            checked.touch([9]).await;
            assert_eq!(
                list(&checked, LogStretch { through, ..since(after) }).await.unwrap(),
                pages
            );
        }
    });
}

#[test]
fn it_waits_for_new_log_and_gives_an_empty_list_if_none_comes() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        checked.touch([1]).await;
        let (tenant, tip, began) = (checked.tenant.clone(), checked.tip(), Instant::now());
        let quiet = tenant.changed_pages(since(tip), SECOND).await.unwrap();
        assert_eq!((quiet.through, quiet.pages), (tip, Ok(Vec::new())));
        assert!(began.elapsed() >= SECOND);

        let write = async {
            sleep(SECOND).await;
            checked.touch([7]).await;
        };
        let news = tokio::join!(tenant.changed_pages(since(tip), WAIT), write).0.unwrap();
        assert_eq!((news.through, news.pages), (checked.tip(), Ok(vec![PageNo(7)])));
        assert!(began.elapsed() < MINUTE);

        let through = |lsn| LogStretch { through: Some(Lsn(lsn)), ..since(tip) };
        for (stretch, code) in [
            (through(0), ErrorCode::Invalid),
            (through(99), ErrorCode::NotYetIngested),
            (since(Lsn(u64::MAX)), ErrorCode::NotYetIngested),
        ] {
            assert_eq!(refusal(tenant.changed_pages(stretch, SECOND).await), code);
        }
    });
}

#[test]
fn it_says_why_it_cannot_list_the_pages() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        checked.touch([u64::MAX]).await;
        let start = checked.tip();
        checked.touch(0..MAX_CHANGED_PAGES as u64).await;
        assert_eq!(list(&checked, since(start)).await.unwrap().len(), MAX_CHANGED_PAGES);
        assert_eq!(list(&checked, since(Lsn(0))).await, Err(Unlisted::TooMany));

        checked.touch((0..9000).chain(0..9000)).await;
        let late = checked.tip();
        checked.touch([3]).await;
        let named =
            LogStretch { after_generation: Some(checked.tenant.generation()), ..since(late) };
        assert_eq!(list(&checked, named).await, Ok(vec![3]));
        checked.flush().await;
        checked.reattach(&server).await;
        assert_eq!(list(&checked, named).await, Err(Unlisted::NewOwner));
        assert_eq!(list(&checked, since(late)).await, Err(Unlisted::Merged));
        assert_eq!(list(&checked, since(Lsn(0))).await, Err(Unlisted::TooMany));
        checked.tenant.raise_horizon(late, WAIT).await.unwrap();
        assert_eq!(list(&checked, since(start)).await, Err(Unlisted::BelowHorizon));
    });
}

#[test]
fn only_as_many_lists_are_built_at_once_as_there_is_memory_for() {
    simulate(async {
        let server = Server::new(Setup::manual().with(|config| config.load_memory_bytes = 2 << 20));
        let mut checked = Checked::create(&server, "a").await;
        checked.touch(0..8000).await;
        let lists = join_all((0..30).map(|_| list(&checked, since(Lsn(0))))).await;
        assert!(lists.iter().all(|pages| pages.as_ref().is_ok_and(|pages| pages.len() == 8000)));

        // Only the lists that have begun by now can still reach below the new horizon.
        let mut lists = Vec::from_iter((0..30).map(|_| Box::pin(list(&checked, since(Lsn(0))))));
        assert!(lists.iter_mut().all(|list| list.now_or_never().is_none()));
        checked.flush().await;
        checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
        let begun = join_all(lists).await.iter().flatten().count();
        assert!((1..=6).contains(&begun), "{begun} lists were being built at once");
    });
}

#[test]
fn a_list_loads_only_a_few_large_tables_at_a_time() {
    const LAYERS: usize = 24;
    simulate(async {
        let server =
            Server::new(Setup::manual().without_cache().without_disk().without_inline_layers());
        let mut checked = Checked::create(&server, "a").await;
        let mut pages = Vec::from_iter((0..1000).map(|_| checked.random.u64(..)));
        pages.sort_unstable();
        for _ in 0..LAYERS {
            checked.touch(pages.clone()).await;
            checked.flush().await;
        }
        checked.reattach(&server).await;
        checked.tenant.evict().await;
        let store = server.bucket.hold(is_layer_read);
        let count_loads = async {
            sleep(SECOND / 100).await;
            let loads = store.count();
            store.release();
            loads
        };
        let (listed, loads) = tokio::join!(list(&checked, since(Lsn(0))), count_loads);
        assert_eq!(listed, Ok(pages));
        assert!((1..LAYERS / 2).contains(&loads), "{loads} tables were loaded at once");
    });
}
