//! The bucket's copies of the revocations.

use tidewell_index::testing::TestBucket;
use tidewell_index::{
    StoredRevocation, keys, list_revocations, read_revocation, remove_revocation, write_revocation,
};
use tidewell_types::{Generation, Revocation, RevocationId};

#[tokio::test(start_paused = true)]
async fn rule_s5_the_largest_revocation_is_written_listed_read_and_removed() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    let id = RevocationId(7);
    let entry = |number| (format!("{number:063}").parse().unwrap(), Generation(u64::MAX));
    let revocation = Revocation::new(id, (0..Revocation::MOST_NAMES).map(entry).collect());
    bucket.plant("revoked/notes.txt", "stray");
    for _ in 0..2 {
        write_revocation(&store, &revocation).await.unwrap();
    }
    assert_eq!(list_revocations(&store).await.unwrap(), [id]);
    assert_eq!(read_revocation(&store, id).await, Ok(StoredRevocation::Whole(revocation)));
    remove_revocation(&store, id).await.unwrap();
    assert_eq!(list_revocations(&store).await.unwrap(), []);
    assert_eq!(read_revocation(&store, id).await, Ok(StoredRevocation::Removed));
}

#[tokio::test(start_paused = true)]
async fn rule_s3_neither_an_outage_nor_damage_passes_for_the_lack_of_a_revocation() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    let id = RevocationId(7);
    bucket.plant(&keys::revocation(id), "damaged");
    assert_eq!(read_revocation(&store, id).await, Ok(StoredRevocation::Unreadable));
    bucket.set_down(true);
    assert!(list_revocations(&store).await.is_err());
    assert!(read_revocation(&store, id).await.is_err());
}
