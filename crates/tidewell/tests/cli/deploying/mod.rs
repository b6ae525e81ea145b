//! Wrong settings, missing permissions and failing services, as an operator meets them.

mod control_plane;
mod credentials;
mod rig;
mod store;
