//! A cached page is copied as a packed page, which gives exact bytes and shows nothing that a plain
//! read could not.

use tidewell_types::{
    Change, Cursor, Lsn, PAGE_BYTES, PageNo, Record, SyntheticRedo, packed_page_bytes, unpack_page,
};

use crate::checked::{Checked, WAIT};
use crate::server::{Server, Setup, settle, simulate};

pub const PAGE: PageNo = PageNo(7);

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

#[test]
fn a_miss_comes_packed_under_the_same_rules_and_leaves_its_base_cached() {
    for (is_replaced_at_horizon, bytes) in [(false, 10), (true, 10), (false, 5000)] {
        simulate(async {
            let server = Server::new(Setup::manual());
            let mut checked = with_a_cached_page(&server).await;
            checked.tenant.evict().await;
            let first = shift(&mut checked, bytes).await;
            if is_replaced_at_horizon {
                checked.tenant.raise_horizon(first, WAIT).await.unwrap();
            }
            let lsn = shift(&mut checked, bytes).await;

            let (mut page, mut is_packed) = ([0xa5; PAGE_BYTES], [false]);
            let pages = &mut [(PAGE, &mut page, false)];
            let rest = checked.tenant.begin_read(lsn, pages, &mut is_packed).unwrap();
            let rest = rest.expect("it is a miss");
            checked.tenant.finish_read(rest, pages, &mut is_packed, WAIT).await.unwrap();
            assert_eq!(is_packed[0], !is_replaced_at_horizon && bytes == 10);
            if is_packed[0] {
                unpack_page(&mut Cursor::new(&page.clone()), &SyntheticRedo, &mut page).unwrap();
            }
            assert!(page[..] == checked.model.page(PAGE, lsn));
            assert!(checked.tenant.has_cached(lsn, &[PAGE]));
            comes_packed(&checked, lsn);
        });
    }
}

/// Asserts that a packed answer shows only versions that plain reads can return too: as its base,
/// and after each of its changes.
pub fn assert_shows_only_readable_versions(checked: &Checked) {
    let (mut packed, mut is_packed) = ([0xa5; PAGE_BYTES], [false]);
    let pages = &mut [(PAGE, &mut packed, false)];
    assert!(checked.tenant.begin_read(checked.tip(), pages, &mut is_packed).unwrap().is_none());
    if !is_packed[0] {
        return assert!(packed[..] == checked.model.page(PAGE, checked.tip()));
    }
    let positions = [Lsn(0)].into_iter().chain(checked.model.positions(PAGE));
    let readable = Vec::from_iter(positions.map(checked.model.replay(PAGE)));
    let mut records = Cursor::new(&packed[2..packed_page_bytes(&packed)]);
    let (mut page, mut steps) = ([0; PAGE_BYTES], 0);
    while let Ok(length) = records.u16() {
        let bytes = records.take(length.into()).unwrap();
        let record = if steps == 0 { Record::PackedBase(bytes) } else { Record::Plain(bytes) };
        record.apply(&SyntheticRedo, &mut page).unwrap();
        assert!(readable.iter().any(|it| it[..] == page), "step {steps} lies within an entry");
        steps += 1;
    }
}

#[test]
fn a_packed_page_shows_no_state_from_the_middle_of_an_entry() {
    let patch = |byte| (PAGE, Change::Patch { offset: 0, data: vec![byte; 20] });
    let mut data = vec![0; PAGE_BYTES];
    data[..20].fill(8);
    let image = (PAGE, Change::Image { data });
    for entry in [vec![image, patch(9)], vec![patch(8), patch(9)]] {
        for has_earlier_change in [false, true] {
            simulate(async {
                let server = Server::new(Setup::manual());
                let mut checked = with_a_cached_page(&server).await;
                if has_earlier_change {
                    shift(&mut checked, 10).await;
                    retire(&checked).await;
                }
                // The entry is in a memtable, then in the cached page, and then read from a file.
                checked.append(vec![entry.clone()]).await;
                shift(&mut checked, 10).await;
                assert_shows_only_readable_versions(&checked);
                retire(&checked).await;
                assert_shows_only_readable_versions(&checked);
                checked.tenant.evict().await;
                checked.check_at(checked.tip()).await;
                assert_shows_only_readable_versions(&checked);
                assert!(comes_packed(&checked, checked.tip()));
            });
        }
    }
}
