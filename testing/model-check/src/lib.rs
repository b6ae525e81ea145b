//! Models of `docs/index-protocol.md`, which `stateright` runs in every order.
//!
//! Each model can be given a *flaw*, which breaks one rule. The tests demand that the rules hold,
//! and that every flaw is caught. The models share no code with the server, and each takes the
//! others' results for granted.

pub mod adoption;
pub mod ancestry;
pub mod branches;
pub mod election;
pub mod eras;
pub mod hand_over;
pub mod index;
pub mod lapse;
pub mod race;
pub mod renumbering;
pub mod replacement;
pub mod revocation;
pub mod suspension;
pub mod upgrade;
