//! The controller's promises, with the test deciding when and how each server answers.

mod lifecycle;
mod requests;
mod rig;
mod saving;
