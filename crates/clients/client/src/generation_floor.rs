//! Holds one request to the generation of its caller's position.
//!
//! A caller may give another tenant's position, such as a parent's to its branch. So that generation
//! binds only the request that names it. Only servers and routes raise the one that all handles share.

use tidewell_protocol::wire::{Operation, Response};
use tidewell_types::{Error, ErrorCode, Generation};

use crate::routes::Owner;
use crate::tenant::{Setback, Tenant, Timing};

/// The lowest generation that may answer a request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct GenerationFloor {
    generation: Generation,
    /// The serial number of the first lookup that began after the caller had its position, unless the
    /// generation was known to have begun. An earlier lookup may rightly give a lower one.
    first_later_lookup: Option<u64>,
}

impl Tenant {
    /// The floor of a request that begins now.
    pub(crate) fn floor(&self, generation: Generation) -> GenerationFloor {
        let is_unproved = generation > self.whereabouts.proved_generation();
        let first_later_lookup = is_unproved.then(|| self.context.router.next_lookup());
        GenerationFloor { generation, first_later_lookup }
    }

    /// As [`Tenant::send`], but no generation below the floor may answer. The request is `invalid`
    /// once the controller has confirmed that the tenant has not reached the floor.
    pub(crate) async fn send_above(
        &self,
        floor: GenerationFloor,
        owner: &Owner,
        operation: Operation,
        timing: Timing,
    ) -> Result<Response, Setback> {
        let (name, lowest) = (self.name(), floor.generation);
        let too_old =
            || Error::moved(format!("an owner of {name} below generation {lowest} answered"));
        let moved = match self.request(owner, operation, lowest, timing).await? {
            Response::Pages(pages) if pages.generation < lowest => too_old(),
            Response::ChangedPages(changed) if changed.generation < lowest => too_old(),
            Response::Refused { error, .. } if error.code == ErrorCode::Moved => error,
            response => return self.interpret(owner, response),
        };
        let confirmed = floor
            .first_later_lookup
            .and_then(|first| self.whereabouts.generation_confirmed_since(first));
        Err(Setback::from(match confirmed {
            Some(newest) if newest < lowest => Error::invalid(format!(
                "the position is of generation {lowest}, but {name} has reached only generation \
                 {newest}; give a branch the bare LSN, and not its parent's position"
            )),
            _ => moved,
        }))
    }
}
