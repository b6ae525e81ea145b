//! Pins an index, so that a backup can copy it while compaction replaces its layers.
//!
//! A pin is a retired index. It is stored, so it outlasts a change of owner.

use std::sync::Arc;
use std::time::Duration;

use tidewell_index::{Edit, TooManyRetired};
use tidewell_types::Error;

use super::sweep::sweep;
use crate::state::attachment::Attachment;
use crate::tenant::Tenant;

/// A backup that is killed leaves its pin for this long.
const PIN_LIFE: Duration = Duration::from_hours(24);

impl Tenant {
    /// Keeps the present index and all that it names, and returns the number of that index. A call with
    /// the `nonce` of an earlier one gets that call's pin, while it lasts.
    pub async fn pin(&self, nonce: Option<u64>) -> Result<u64, Error> {
        let pin = async move |attachment: Arc<Attachment>| {
            let mut committer = attachment.writer.committer.lock().await;
            let pins = &attachment.writer.pins;
            pins.lock().retain(|&(_, number)| committer.index().header().has_pin(number));
            if let Some(&(_, number)) = pins.lock().iter().find(|(it, _)| Some(*it) == nonce) {
                return Ok(number);
            }
            if !committer.index().header().has_room_for_pin() {
                return Err(Error::conflict(TooManyRetired));
            }
            let edit = Edit { retire_for: Some(PIN_LIFE), ..Edit::default() };
            attachment.commit_with(&mut committer, edit, || ()).await?;
            let number = committer.index().number() - 1;
            pins.lock().extend(nonce.map(|nonce| (nonce, number)));
            Ok(number)
        };
        self.0.spawn(pin).await
    }

    /// Ends the pin of an index, if it has one, and begins to delete what only that index named.
    pub async fn unpin(&self, number: u64) -> Result<(), Error> {
        let unpin = async move |attachment: Arc<Attachment>| {
            let mut committer = attachment.writer.committer.lock().await;
            if committer.index().header().has_pin(number) {
                let edit = Edit { unpin: Some(number), ..Edit::default() };
                attachment.commit_with(&mut committer, edit, || ()).await?;
                drop(attachment.spawn(|attachment| async move { sweep(&attachment).await }));
            }
            Ok(())
        };
        self.0.spawn(unpin).await
    }
}
