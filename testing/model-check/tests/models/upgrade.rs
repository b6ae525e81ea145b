//! The upgrade loses nothing beside old servers, but only with all of its steps.

use stateright::{Checker, Model};
use tidewell_model::upgrade::{Flaw, Upgrade};

use crate::visit_all;

#[test]
fn nothing_is_lost_and_a_damaged_name_can_be_repaired() {
    let mut is_repaired = false;
    for has_tenant in [true, false] {
        let model = Upgrade { has_tenant, flaw: None };
        visit_all(&model, |_, world| is_repaired |= world.is_repaired());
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
        NoCheck,
        EarlyCheck,
        UncheckedRepair,
    ] {
        let model = Upgrade { has_tenant: flaw != NoNameKey, flaw: Some(flaw) };
        let path = model.checker().spawn_bfs().join().discoveries().into_values().next();
        let path = path.unwrap_or_else(|| panic!("{flaw:?} was not caught"));
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
