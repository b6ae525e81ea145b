//! Each model keeps its promises in every order, and each of its flaws is caught.

mod ancestry;
mod index;
mod race;
mod renumbering;
