//! The labels that an adoption writes.
//!
//! Each takes the number that directly follows the label which the adoption has last read or written.
//! If that number is taken, the adoption fails. So one that was paused never replaces a newer label.
//! Numbers come again if an operator deletes the labels, so it also compares their contents.

use tidewell_store::{Era, Store};
use tidewell_types::{ClusterId, Generation, Malformed, Nonce};

use super::eras::record_eras;
use super::{
    Label, LabelError, apply_eras, create, format, key_of, read_newest, read_number, why_unlabelled,
};

/// The room that is left for generations which the former cluster has used since it was copied, so that
/// a request of its clients names no incarnation or version here. The time leaves more, unless a clock
/// was wrong. What the bucket holds depends on neither.
const UNSEEN_GENERATIONS: u64 = 1_000_000;

/// An adoption's place in the sequence of labels.
pub(crate) struct Relabelling<'a> {
    store: &'a Store,
    url: &'a str,
    /// The number of the label that it has last read or written, or else 0.
    number: u64,
    /// What that number held.
    last: Option<Result<Label, Malformed>>,
    /// The label that was in force when it began, or why there was none.
    pub(crate) former: Result<Label, LabelError>,
    /// The new cluster's id.
    id: ClusterId,
    /// The time at which it began, or more if the former cluster's floor was ahead of it.
    generation_floor: Generation,
}

impl<'a> Relabelling<'a> {
    /// Reads the label in force, and gives `store` the eras of the bucket.
    pub(crate) async fn begin(store: &'a Store, url: &'a str) -> Result<Self, LabelError> {
        let newest = read_newest(store).await?;
        let last = newest.as_ref().map(|it| it.label.clone());
        let (number, former) = match newest {
            Some(newest) => (newest.number, newest.into_label(url)),
            None => (0, Err(why_unlabelled(store, url).await?)),
        };
        let former = match apply_eras(store, former).await {
            Err(error @ (LabelError::Unavailable(_) | LabelError::DamagedEras { .. })) => {
                return Err(error);
            }
            former => former,
        };
        let former_floor = former.as_ref().map_or(0, |label| {
            // No cluster has run above the floor of an unfinished adoption.
            let room = if label.claim.is_some() { 1 } else { UNSEEN_GENERATIONS };
            label.generation_floor.0.saturating_add(room)
        });
        let now_ms = store.unix_ms().max(store.latest_wall_seconds().saturating_mul(1000));
        let generation_floor = Generation(now_ms.max(former_floor));
        let id = ClusterId(store.nonce());
        Ok(Relabelling { store, url, number, last, former, id, generation_floor })
    }

    /// Writes a label that admits no server, and that stops backups and earlier adoptions. It says
    /// whether the bucket is being adopted as a backup.
    pub(crate) async fn claim(&mut self, is_backup: bool) -> Result<(), LabelError> {
        let former = self.former.clone().unwrap_or_else(|_| Label::new(self.store, self.url, None));
        let claimed = Label { claim: Some(Nonce(self.store.nonce())), is_backup, ..former };
        let claimed =
            if is_backup { claimed.for_backup() } else { claimed.with_eras(self.store.eras()) };
        self.append(claimed).await.map(drop)
    }

    /// The bucket as the new cluster will see it. `former` sees it as the former cluster did, which has
    /// reached the generation `highest`.
    pub(crate) fn next_era(
        &self,
        former: &Store,
        highest: Generation,
        restored_unix_ms: u64,
    ) -> Store {
        let highest = highest.max(former.first_generation());
        let first =
            Generation(highest.0.saturating_add(UNSEEN_GENERATIONS)).max(self.generation_floor);
        let mut eras = former.eras();
        // A backup may lie in a prefix that `init` has labelled, where the first record is taken.
        if eras.0.len() < self.store.eras().0.len() {
            eras.0.push(Era { first: Generation(0), cluster: None, restored_unix_ms: 0 });
        }
        eras.0.push(Era { first, cluster: Some(self.id), restored_unix_ms });
        former.with_eras(eras)
    }

    /// Makes the eras of `next` the bucket's, unless another adoption has been faster.
    pub(crate) async fn begin_era(&self, next: &Store) -> Result<(), LabelError> {
        self.check_claim().await?;
        if !record_eras(self.store, &next.eras()).await? {
            return Err(self.overtaken());
        }
        self.store.set_eras(next.eras());
        Ok(())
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
        self.append(Label { id: self.id, ..label }).await
    }

    async fn append(&mut self, label: Label) -> Result<Label, LabelError> {
        self.check_claim().await?;
        let label =
            Label { generation_floor: self.generation_floor.max(label.generation_floor), ..label };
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
