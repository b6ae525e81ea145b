//! Holds one request to the generation of its caller's position.
//!
//! A caller may give another tenant's position, such as a parent's to its branch. So that generation
//! binds only the request that names it. Only servers and routes raise the one that all handles share.
//! Such a request is never refused for good, since even a confirmed route can be behind an attach.

use tidewell_protocol::wire::{Operation, Response};
use tidewell_types::{Error, ErrorCode, Generation};

use crate::routes::Owner;
use crate::tenant::{Setback, Tenant, Timing};

impl Tenant {
    /// As [`Tenant::send`], but no generation below `floor` may answer.
    pub(crate) async fn send_above(
        &self,
        floor: Generation,
        owner: &Owner,
        operation: Operation,
        timing: Timing,
    ) -> Result<Response, Setback> {
        let response = self.request(owner, operation, floor, timing).await?;
        let is_below = match &response {
            Response::Pages(pages) => pages.generation < floor,
            Response::ChangedPages(changed) => changed.generation < floor,
            Response::Refused { error, .. } => {
                error.code == ErrorCode::Moved && self.whereabouts.generation() < floor
            }
            _ => false,
        };
        if is_below {
            return Err(Setback::from(Error::moved(format!(
                "no owner of {} is known in generation {floor}, which the position names; \
                 a branch takes the bare LSN, and not its parent's position",
                self.name()
            ))));
        }
        self.interpret(owner, response)
    }
}
