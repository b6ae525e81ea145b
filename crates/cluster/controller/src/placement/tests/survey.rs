//! The list that the console pages through.

use tidewell_protocol::survey::{MOST_TENANTS, SurveyQuery};

use super::*;

const TENANTS: usize = 40_000;

/// Tenant `db-N` is on server N % 10, and each of the first seven of server 3 has N reads a second.
fn fleet() -> World {
    let mut world = World::new(10);
    for number in 0..TENANTS {
        world.create(&name(&format!("db-{number:05}")), Some(number as u32 % 10));
    }
    let busy = |number: u32| (name(&format!("db-{number:05}")), Load::from([number, 0, 0]));
    let loads = Some((3..70).step_by(10).map(busy).collect());
    world.report(3, HealthReport { loads, ..HealthReport::default() });
    world
}

fn numbers(world: &World, query: SurveyQuery) -> (usize, Vec<usize>) {
    let survey = world.placement.survey(&query);
    let numbers = survey.tenants.iter().map(|it| it.tenant.as_str()[3..].parse().unwrap());
    (survey.matching, numbers.collect())
}

#[test]
fn forty_thousand_tenants_are_paged_searched_and_ranked() {
    let world = fleet();
    let page = |skip, limit| SurveyQuery { skip, limit: Some(limit), ..SurveyQuery::default() };
    for (skip, limit) in
        [(0, 3), (20_000, 70), (39_990, 70), (0, usize::MAX), (usize::MAX, 9), (5, 0)]
    {
        let expected = (0..TENANTS).skip(skip).take(limit.min(MOST_TENANTS)).collect();
        assert_eq!(numbers(&world, page(skip, limit)), (TENANTS, expected), "{skip}");
    }

    let search = SurveyQuery { text: "-3999".into(), ..page(8, 9) };
    assert_eq!(numbers(&world, search.clone()), (10, vec![39_998, 39_999]));
    let on_one = SurveyQuery { server: Some(ServerId(4)), skip: 0, ..search };
    assert_eq!(numbers(&world, on_one), (1, vec![39_994]));

    let busiest = SurveyQuery { by_load: true, ..page(0, 9) };
    assert_eq!(world.placement.survey(&busiest).tenants[0].reads_per_second, 63);
    assert_eq!(numbers(&world, busiest).1, [63, 53, 43, 33, 23, 13, 3, 0, 1]);
}

#[test]
fn a_commit_without_traffic_makes_no_tenant_the_busiest() {
    let mut world = World::new(1);
    for tenant in ["db-0", "db-1"] {
        world.create(&name(tenant), Some(0));
    }
    world.placement.note_commits(&name("db-1"), ServerId(0), 1);
    world.report(0, HealthReport { loads: Some(Vec::new()), ..HealthReport::default() });
    assert!(world.placement.weight(&name("db-1")) != world.placement.weight(&name("db-0")));
    assert_eq!(numbers(&world, SurveyQuery { by_load: true, ..SurveyQuery::default() }).1, [0, 1]);
}

#[test]
fn the_pages_of_a_listing_have_every_route_once() {
    let world = World::with_tenants(&[2100], false);
    let CensusPage { routes: first, next, .. } = world.placement.census(None, usize::MAX);
    let CensusPage { routes: second, next, .. } = world.placement.census(next.as_ref(), usize::MAX);
    assert!(first.iter().chain(&second).map(|it| &it.tenant).eq(world.placement.tenants.keys()));
    assert_eq!(next, None);
}
