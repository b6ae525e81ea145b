//! What every handler is given, and what it returns.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use tidewell_protocol::serving::Refusal;
use tidewell_types::ClusterId;
use tokio::sync::{Semaphore, watch};

use super::registrations::Registrations;
use crate::claim_keeper::RenewalLimit;
use crate::lifecycle::Lifecycle;

pub(crate) struct Api {
    /// The base URL of this controller.
    pub(crate) url: String,
    pub(crate) cluster: ClusterId,
    pub(crate) lifecycle: Arc<Lifecycle>,
    /// Bounds the lookups that wait for a new route, since each takes a connection.
    pub(crate) held_lookups: Semaphore,
    pub(crate) renews_until: watch::Receiver<RenewalLimit>,
    pub(crate) registrations: Registrations,
}

pub(super) type Shared = State<Arc<Api>>;
pub(super) type Answer<T> = Result<Json<T>, Refusal>;
