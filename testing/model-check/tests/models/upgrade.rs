//! The upgrade loses nothing beside old servers, but only with all of its steps.

use stateright::{Checker, Model};
use tidewell_model::upgrade::{Flaw, Upgrade};

use crate::visit_all;

#[test]
fn nothing_is_lost_and_a_damaged_name_can_be_repaired() {
    let mut is_repaired = false;
    for has_tenant in [true, false] {
        for has_old_leader in [true, false] {
            let model = Upgrade { has_tenant, has_old_leader, flaw: None };
            visit_all(&model, |_, world| is_repaired |= world.is_repaired());
        }
    }
    assert!(is_repaired);
}

#[test]
fn every_flaw_is_caught() {
    use Flaw::*;
    for flaw in [
        NoFreeze,
        UnconditionalFreeze,
        DeletesTheRoot,
        NoNameKey,
        NameKeyLooksDamaged,
        NoStopMarker,
        NoWait,
        NoCheck,
        EarlyCheck,
        UncheckedRepair,
    ] {
        let search = |has_old_leader| {
            let model = Upgrade { has_tenant: flaw != NoNameKey, has_old_leader, flaw: Some(flaw) };
            model.checker().spawn_bfs().join().discoveries().into_values().next()
        };
        let path = search(true).or_else(|| search(false));
        let path = path.unwrap_or_else(|| panic!("{flaw:?} was not caught"));
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
