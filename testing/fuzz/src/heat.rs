//! A heat map. Whatever is read must survive being written back.

use tidewell_index::testing::TestBucket;
use tidewell_index::{HeatVersion, MOST_ZONES, Zone, keys, read_heat, write_heat};
use tidewell_types::{Generation, Lsn, PageNo};

use crate::bucket::{checksum, namespace};
use crate::{Target, paused};

pub const HEAT: Target = Target {
    name: "heat",
    run: |content| paused::run(read_and_rewrite(content)),
    seeds: || vec![paused::run(seed())],
};

async fn read_and_rewrite(content: &[u8]) -> bool {
    let (bucket, namespace) = (TestBucket::new(1), namespace());
    bucket.plant(&keys::heat(&namespace), [content, &checksum(content)].concat());
    let store = bucket.store();
    let Ok((version, mut map)) = read_heat(&store, &namespace).await else { return false };
    assert!(map.zones.len() <= MOST_ZONES);
    assert!(map.zones.iter().all(|(zone, _)| Zone::of(*zone.pages().end(), zone.past()) == *zone));

    write_heat(&store, &namespace, map.generation, map.zones.clone(), &version).await.unwrap();
    let (_, mut again) = read_heat(&store, &namespace).await.unwrap();
    map.zones.sort();
    again.zones.sort();
    assert_eq!((map.generation, &map.zones), (again.generation, &again.zones));
    !map.zones.is_empty()
}

async fn seed() -> Vec<u8> {
    let (bucket, namespace) = (TestBucket::new(1), namespace());
    let zones =
        vec![(Zone::of(PageNo(5), None), 17), (Zone::of(PageNo(u64::MAX), Some(Lsn(9))), 3)];
    write_heat(&bucket.store(), &namespace, Generation(1), zones, &HeatVersion::ABSENT)
        .await
        .unwrap();
    let body = bucket.object(&keys::heat(&namespace)).unwrap();
    body[..body.len() - size_of::<u32>()].to_vec()
}
