//! A branch without log of its own copies nothing for a small drop.

use tidewell_index::{AttachOptions, TenantChange, attach};
use tidewell_types::{Generation, PageNo, TenantName};
use tokio::time::sleep;

use super::drop_of;
use crate::checked::{Checked, WAIT, read};
use crate::server::{MINUTE, Server, Setup, simulate};

/// The shares of its bytes that a branch keeps, and has copied, once its horizon has passed a drop of
/// so many of its 100 pages.
async fn after_dropping(pages: u64) -> (f64, f64) {
    let server = Server::new(Setup::roomy());
    let mut parent = Checked::create(&server, "a").await;
    parent.fill(0..100).await;
    parent.append(vec![vec![drop_of(0, pages - 1)]]).await;
    let (name, lsn): (TenantName, _) = ("b".parse().unwrap(), parent.tip());
    let options = AttachOptions::default();
    let attached = attach(&server.store, &name, Generation(1), options).await.unwrap();
    let loan = parent.tenant.lend(name.clone(), Generation(1)).await.unwrap();
    let change = TenantChange::Branch { parent: "a".parse().unwrap(), loan, lsn, is_at_end: false };
    attached.change(change, None).await.unwrap();
    let branch = server.host.attach_alone(name.clone(), Generation(2), None).await.unwrap();
    let bytes = branch.index().map().bytes() as f64;
    branch.raise_horizon(lsn, WAIT).await.unwrap();
    sleep(10 * MINUTE).await;
    for page in (0..100).map(|page| [PageNo(page)]) {
        let expected = read(&parent.tenant, &page, lsn).await.unwrap();
        assert!(read(&branch, &page, lsn).await.unwrap() == expected);
    }
    let own = branch.layers().into_iter().filter(|it| it.layer.object.namespace.tenant == name);
    let copied_bytes: u64 = own.map(|it| it.layer.bytes).sum();
    (branch.index().map().bytes() as f64 / bytes, copied_bytes as f64 / bytes)
}

#[test]
fn an_unwritten_branch_copies_nothing_for_a_small_drop() {
    assert_eq!(simulate(after_dropping(5)).1, 0.0);
}

/// A known issue.
#[test]
#[should_panic(expected = "the dropped pages are still stored")]
fn a_large_drop_is_freed_in_an_unwritten_branch() {
    assert!(simulate(after_dropping(80)).0 < 0.25, "the dropped pages are still stored");
}
