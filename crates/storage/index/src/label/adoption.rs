//! The labels that an adoption writes.
//!
//! Each takes the number that directly follows the label which the adoption has last read or written.
//! If that number is taken, the adoption fails. So one that was paused never replaces a newer label.
//! Numbers come again if an operator deletes the labels, so it also compares their contents.

use tidewell_store::Store;
use tidewell_types::{Generation, Malformed, Nonce};

use super::{Label, LabelError, create, format, key_of, read_newest, read_number, why_unlabelled};

/// The room that is left for generations which the former cluster has used since it was copied. The
/// time leaves more, unless a clock was wrong.
pub(crate) const UNSEEN_GENERATIONS: u64 = 1_000_000;

/// An adoption's place in the sequence of labels.
pub(crate) struct Succession<'a> {
    store: &'a Store,
    url: &'a str,
    /// The number of the label that it has last read or written, or else 0.
    number: u64,
    /// What that number held.
    last: Option<Result<Label, Malformed>>,
    /// The label that was in force when it began, or why there was none.
    pub(crate) former: Result<Label, LabelError>,
    /// The time at which it began, which is above every generation of the former cluster (rule 15).
    pub(crate) generation_floor: Generation,
    /// As [`Label::first_generation`]. A cluster that is only moved keeps its own.
    pub(crate) first_generation: Generation,
}

/// Gives the bucket to a new cluster: a new id, this URL, and only this endpoint. It also replaces a
/// damaged label. The cluster that used this bucket before must have stopped.
pub async fn adopt_label(
    store: &Store,
    url: &str,
    name: Option<&str>,
) -> Result<Label, LabelError> {
    let succession = Succession::begin(store, url).await?;
    match &succession.former {
        Ok(_) | Err(LabelError::Damaged { .. }) => succession.finish(name).await,
        Err(error) => Err(error.clone()),
    }
}

impl<'a> Succession<'a> {
    /// Reads the label in force.
    pub(crate) async fn begin(store: &'a Store, url: &'a str) -> Result<Self, LabelError> {
        let newest = read_newest(store).await?;
        let last = newest.as_ref().map(|it| it.label.clone());
        let (number, former) = match newest {
            Some(newest) => (newest.number, newest.into_label(url)),
            None => (0, Err(why_unlabelled(store, url).await?)),
        };
        let former_floor = former.as_ref().map_or(0, |label| {
            // No cluster has run above the floor of an unfinished adoption.
            let room = if label.claim.is_some() { 1 } else { UNSEEN_GENERATIONS };
            label.generation_floor.0.saturating_add(room)
        });
        let now_ms = store.unix_ms().max(store.latest_wall_seconds().saturating_mul(1000));
        let generation_floor = Generation(now_ms.max(former_floor));
        let first_generation = former.as_ref().map_or(Generation(0), |it| it.first_generation);
        Ok(Succession { store, url, number, last, former, generation_floor, first_generation })
    }

    /// Writes a label that admits no server, and that stops backups and earlier adoptions.
    pub(crate) async fn claim(&mut self) -> Result<(), LabelError> {
        let former = self.former.clone().unwrap_or_else(|_| Label::new(self.store, self.url, None));
        let claim = Some(Nonce(self.store.nonce()));
        self.append(Label { claim, ..former.for_backup() }).await.map(drop)
    }

    /// Fails unless the label that it has last read or written is still in force.
    pub(crate) async fn check_claim(&self) -> Result<(), LabelError> {
        let newest = read_newest(self.store).await?;
        if newest.map(|it| it.label) == self.last { Ok(()) } else { Err(self.overtaken()) }
    }

    /// Writes the new cluster's label.
    pub(crate) async fn finish(mut self, name: Option<&str>) -> Result<Label, LabelError> {
        let former_name = self.former.as_ref().ok().and_then(|label| label.name.as_deref());
        let label = Label::new(self.store, self.url, name.or(former_name));
        self.append(Label { first_generation: self.first_generation, ..label }).await
    }

    async fn append(&mut self, label: Label) -> Result<Label, LabelError> {
        self.check_claim().await?;
        let label = Label { generation_floor: self.generation_floor, ..label };
        let (store, number) = (self.store, self.number + 1);
        // An earlier attempt of this request may have taken the key.
        let is_stored = create(store, &key_of(number), format::encode(&label, number).into())
            .await?
            || read_number(store, number).await?.is_some_and(|it| it.label.as_ref() == Ok(&label));
        if !is_stored {
            return Err(self.overtaken());
        }
        (self.number, self.last) = (number, Some(Ok(label.clone())));
        Ok(label)
    }

    pub(crate) fn overtaken(&self) -> LabelError {
        LabelError::Overtaken { url: self.url.to_owned() }
    }
}
