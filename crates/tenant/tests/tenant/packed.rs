//! A cached page is copied as a packed page, which gives exact bytes and shows nothing below the horizon.

use tidewell_types::{Change, Cursor, Lsn, PAGE_BYTES, PageNo, SyntheticRedo, unpack_page};

use crate::checked::{Checked, WAIT};
use crate::server::{Server, Setup, settle, simulate};

const PAGE: PageNo = PageNo(7);

/// A tenant whose one page is cached, and is mostly zeros.
async fn with_a_cached_page(server: &Server) -> Checked {
    let mut checked = Checked::create(server, "a").await;
    let mut data = vec![0; PAGE_BYTES];
    data[..100].fill(1);
    checked.append(vec![vec![(PAGE, Change::Image { data })]]).await;
    retire(&checked).await;
    checked.check_at(checked.tip()).await;
    checked
}

async fn shift(checked: &mut Checked, bytes: usize) -> Lsn {
    checked.append(vec![vec![(PAGE, Change::Shift { offset: 3, data: vec![2; bytes] })]]).await;
    checked.tip()
}

/// Moves the records in memory to the page cache.
async fn retire(checked: &Checked) {
    checked.flush().await;
    settle().await;
}

/// Reads the page, which must be cached and exact, and tells whether it came packed.
fn comes_packed(checked: &Checked, lsn: Lsn) -> bool {
    let (mut page, mut is_packed) = ([0xa5; PAGE_BYTES], [false]);
    let rest = checked.tenant.begin_read(lsn, &mut [(PAGE, &mut page, false)], &mut is_packed);
    assert!(rest.unwrap().is_none());
    if is_packed[0] {
        unpack_page(&mut Cursor::new(&page.clone()), &SyntheticRedo, &mut page).unwrap();
    }
    assert!(page[..] == checked.model.page(PAGE, lsn), "the page is wrong at {lsn}");
    is_packed[0]
}

#[test]
fn a_packed_page_has_the_records_up_to_its_position_unless_they_are_too_long() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = with_a_cached_page(&server).await;
        for _ in 0..2 {
            shift(&mut checked, 10).await;
            retire(&checked).await;
        }
        let cached = checked.tip();
        let in_memory = shift(&mut checked, 5000).await;
        let too_long = shift(&mut checked, 5000).await;
        let are_packed = [cached, in_memory, too_long].map(|lsn| comes_packed(&checked, lsn));
        assert_eq!(are_packed, [true, true, false]);
    });
}

#[test]
fn a_base_that_was_replaced_at_the_horizon_is_not_sent() {
    for is_retired in [false, true] {
        simulate(async {
            let server = Server::new(Setup::manual());
            let mut checked = with_a_cached_page(&server).await;
            let first = shift(&mut checked, 10).await;
            if is_retired {
                retire(&checked).await;
            }
            let second = shift(&mut checked, 10).await;
            checked.tenant.raise_horizon(Lsn(first.0 - 1), WAIT).await.unwrap();
            assert!(comes_packed(&checked, second));
            checked.tenant.raise_horizon(first, WAIT).await.unwrap();
            assert!(!comes_packed(&checked, second));
        });
    }
}
