//! The labels that an adoption writes.
//!
//! Each takes the number that directly follows the label which the adoption has last read or written.
//! If that number is taken, the adoption fails. So one that was paused never replaces a newer label.

use tidewell_store::Store;
use tidewell_types::{Generation, Nonce};

use super::{Label, LabelError, create, format, key_of, read_newest, read_number, why_unlabelled};

/// An adoption's place in the sequence of labels.
pub(crate) struct Succession<'a> {
    store: &'a Store,
    url: &'a str,
    /// The number of the label that it has last read or written, or else 0.
    number: u64,
    /// The label that was in force when it began, or why there was none.
    pub(crate) former: Result<Label, LabelError>,
    /// The time at which it began, which is above every generation of the former cluster (rule 15).
    pub(crate) generation_floor: Generation,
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
        let (number, former) = match read_newest(store).await? {
            Some(newest) => (newest.number, newest.into_label(url)),
            None => (0, Err(why_unlabelled(store, url).await?)),
        };
        let former_floor = former.as_ref().map_or(0, |label| label.generation_floor.0);
        let now_ms = store.unix_ms().max(store.latest_wall_seconds().saturating_mul(1000));
        let generation_floor = Generation(now_ms.max(former_floor.saturating_add(1)));
        Ok(Succession { store, url, number, former, generation_floor })
    }

    /// Writes a label that admits no server, and that stops backups and earlier adoptions.
    pub(crate) async fn claim(&mut self) -> Result<(), LabelError> {
        let former = self.former.clone().unwrap_or_else(|_| Label::new(self.store, self.url, None));
        let claim = Some(Nonce(self.store.nonce()));
        self.append(Label { is_backup: true, claim, ..former }).await.map(drop)
    }

    /// Fails if another label has followed the claim.
    pub(crate) async fn check_claim(&self) -> Result<(), LabelError> {
        let newest = read_newest(self.store).await?;
        newest.filter(|it| it.number == self.number).map(drop).ok_or_else(|| self.overtaken())
    }

    /// Writes the new cluster's label.
    pub(crate) async fn finish(mut self, name: Option<&str>) -> Result<Label, LabelError> {
        let former_name = self.former.as_ref().ok().and_then(|label| label.name.as_deref());
        let label = Label::new(self.store, self.url, name.or(former_name));
        self.append(label).await
    }

    async fn append(&mut self, label: Label) -> Result<Label, LabelError> {
        let label = Label { generation_floor: self.generation_floor, ..label };
        let (store, number) = (self.store, self.number + 1);
        // An earlier attempt of this request may have taken the key.
        let is_stored = create(store, &key_of(number), format::encode(&label, number).into())
            .await?
            || read_number(store, number).await?.is_some_and(|it| it.label.as_ref() == Ok(&label));
        self.number = number;
        if is_stored { Ok(label) } else { Err(self.overtaken()) }
    }

    pub(crate) fn overtaken(&self) -> LabelError {
        LabelError::Overtaken { url: self.url.to_owned() }
    }
}
