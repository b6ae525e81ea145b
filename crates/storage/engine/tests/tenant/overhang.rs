//! A branch point inside a layer keeps the parent's later entries stored only while the parent is.

use tidewell_index::{AttachOptions, DEFAULT_GRACE, TenantChange, attach};
use tidewell_types::{Generation, Incarnation, PageNo, TenantName};
use tokio::time::sleep;

use crate::checked::{Checked, read};
use crate::server::{HOUR, MINUTE, Server, Setup, simulate_for};

#[test]
fn a_branch_lets_go_of_its_parents_later_entries_once_the_parent_is_purged() {
    simulate_for(4 * HOUR, async {
        let server = Server::new(Setup::roomy());
        let change = async |name: &TenantName, generation, change| {
            let options = AttachOptions::default();
            let attached = attach(&server.store, name, Generation(generation), options);
            attached.await.unwrap().change(change, None).await.unwrap();
        };
        let [a, b]: [TenantName; 2] = ["a", "b"].map(|name| name.parse().unwrap());
        let mut parent = Checked::create(&server, "a").await;
        parent.touch([1]).await;
        let (lsn, pages) = (parent.tip(), [PageNo(1), PageNo(2)]);
        parent.fill(2..4).await;
        parent.flush().await;
        let expected = read(&parent.tenant, &pages, lsn).await.unwrap();
        let loan = parent.tenant.lend(b.clone(), Generation(1)).await.unwrap();
        change(&b, 1, TenantChange::Branch { parent: a.clone(), loan, lsn, is_at_end: false })
            .await;
        let branch = server.host.attach_alone(b, Generation(2), None).await.unwrap();
        let borrows = || branch.layers().iter().any(|it| it.layer.object.namespace.tenant == a);

        let incarnation: Incarnation = parent.tenant.incarnation();
        change(&a, 10, TenantChange::Delete { grace: Some(DEFAULT_GRACE) }).await;
        sleep(130 * MINUTE).await;
        assert!(borrows(), "the branch has copied a layer that is kept anyway");
        change(&a, 11, TenantChange::Purge(incarnation)).await;
        sleep(61 * MINUTE).await;
        assert!(!borrows());
        assert!(branch.index().map().bytes() < 1000, "the parent's later pages were copied");
        branch.evict().await;
        assert!(read(&branch, &pages, lsn).await.unwrap() == expected);
    });
}
