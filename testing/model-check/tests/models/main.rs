//! Each model keeps its promises in every order, and each of its flaws is caught.

mod adoption;
mod ancestry;
mod branches;
mod election;
mod eras;
mod hand_over;
mod index;
mod lapse;
mod race;
mod renumbering;
mod replacement;
mod revocation;
mod suspension;
mod upgrade;

use std::collections::HashSet;
use std::fmt::Debug;
use std::hash::Hash;

use stateright::Model;

/// Asserts the model's properties in every state, and shows `visit` each action that a state offers.
/// A visitor of `stateright` would replay the whole path to each state.
fn visit_all<M>(model: &M, mut visit: impl FnMut(&M::Action, &M::State))
where
    M: Model<State: Clone + Debug + Eq + Hash> + Debug,
{
    let properties = model.properties();
    let mut open = model.init_states();
    let mut seen = HashSet::<M::State>::from_iter(open.clone());
    while let Some(state) = open.pop() {
        for property in &properties {
            assert!((property.condition)(model, &state), "not \"{}\": {state:?}", property.name);
        }
        let mut actions = Vec::new();
        model.actions(&state, &mut actions);
        for action in actions {
            visit(&action, &state);
            open.extend(model.next_state(&state, action).filter(|next| seen.insert(next.clone())));
        }
    }
    println!("{model:?}: {} states", seen.len());
}
