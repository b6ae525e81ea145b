//! The bucket's label, which says which cluster the bucket belongs to and how it may be reached.
//!
//! Labels are numbered and only ever created, like indexes, and the one with the highest number is
//! in force. A cluster's labels count from 1 and a backup's label has the number 0, so a backup that
//! is copied over the bucket neither replaces the label nor sets it back.
//! Only the operator's commands write a label. Servers check it, and never change what it says.

mod adoption;
mod endpoint;
mod eras;
mod error;
mod format;
mod watch;

use tidewell_store::{
    Condition, Era, Eras, Failure, Found, Lane, Operation, Payload, ReadError, Request, Store,
    Tries,
};
use tidewell_types::{ClusterId, Generation, Malformed, Nonce};

pub(crate) use self::adoption::Relabelling;
pub use self::endpoint::{add_endpoint, remove_endpoint, reset_endpoints};
pub(crate) use self::eras::{ERAS, check_record, decode_eras, encode_eras};
pub use self::error::LabelError;
pub(crate) use self::format::Fields;
pub use self::watch::{BucketAdopted, LabelWatch};
use crate::attach::FORCED_GENERATION_ROOM;
use crate::keys;

/// What the key of every label starts with.
pub(crate) const LABELS: &str = "label/";
/// The one label of a bucket in the old format.
const OLD_LABEL: &str = "cluster";
const BACKUP_NUMBER: u64 = 0;
const MOST_BYTES: u64 = 1 << 20;

/// The contents of a label.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Label {
    /// The cluster that owns the bucket.
    #[serde(rename = "cluster_id")]
    pub id: ClusterId,
    /// The bucket, as `s3://BUCKET[/PREFIX]`. A copy of the bucket has another URL.
    #[serde(rename = "store")]
    pub url: String,
    /// The cluster's name, if its operator has given it one.
    pub name: Option<String>,
    /// The endpoints that are known to lead to this bucket, and not to a replica of it.
    pub endpoints: Vec<String>,
    /// Whether the bucket is a backup of that cluster and URL, on which no server may run.
    #[serde(skip)]
    pub is_backup: bool,
    /// Set while the bucket is being adopted. It identifies that run of the adoption.
    #[serde(skip)]
    pub claim: Option<Nonce>,
    /// Tells a backup from the others that have been in its prefix. Earlier versions wrote none.
    #[serde(skip)]
    pub series: Option<Nonce>,
    /// A former cluster may have used the generations up to this one, so no attach uses them again.
    #[serde(skip)]
    pub generation_floor: Generation,
    /// They say which keys are the cluster's (rule 17). A backup has them in its manifest instead.
    #[serde(skip)]
    pub eras: Eras,
    /// The version that made the id. Versions before 0.2.0 did not record it.
    #[serde(skip)]
    pub made_by: Option<String>,
}

/// What a process has been told about its cluster.
#[derive(Clone, Copy, Debug)]
pub struct Membership<'a> {
    /// Its `--cluster-id`.
    pub cluster_id: ClusterId,
    /// Its `--store`.
    pub url: &'a str,
    /// Its `--cluster`, if it has one.
    pub name: Option<&'a str>,
}

impl Label {
    /// A label with a new id, which has the eras of `store` and permits only its endpoint.
    fn new(store: &Store, url: &str, name: Option<&str>) -> Label {
        Label {
            id: ClusterId(store.nonce()),
            url: url.trim_end_matches('/').to_owned(),
            name: name.map(str::to_owned),
            endpoints: store.endpoint().into_iter().map(str::to_owned).collect(),
            is_backup: false,
            claim: None,
            series: None,
            generation_floor: Generation(0),
            eras: Eras::default(),
            made_by: Some(env!("CARGO_PKG_VERSION").to_owned()),
        }
        .with_eras(store.eras())
    }

    fn with_eras(self, eras: Eras) -> Label {
        // A name may lose every index and receipt. A forced attach then knows only the floor.
        let least = match eras.first_generation() {
            Generation(0) => 0,
            Generation(first) => first.saturating_add(FORCED_GENERATION_ROOM),
        };
        Label { generation_floor: self.generation_floor.max(Generation(least)), eras, ..self }
    }

    /// The same label for a cluster that inherits nothing, and so begins an era. An emptied bucket
    /// may still have the record of a former cluster's eras.
    fn with_own_era(self) -> Label {
        let mut eras = self.eras.clone();
        let first = Generation(eras.0.last().map_or(0, |era| era.first.0.saturating_add(1)));
        eras.0.push(Era { first, cluster: Some(self.id), restored_unix_ms: 0 });
        self.with_eras(eras)
    }

    /// The same label for a backup, in which the manifest alone says which indexes count.
    fn for_backup(self) -> Label {
        Label { is_backup: true, eras: Eras::default(), ..self }
    }

    /// Whether `url` is the cluster's bucket, or for a backup the bucket that it copies.
    pub(crate) fn has_url(&self, url: &str) -> bool {
        normal_url(&self.url) == normal_url(url)
    }

    /// Fails if the label was written for another bucket than `url`, as in a copy or a backup, or
    /// if an adoption is under way.
    pub fn check_url(&self, url: &str) -> Result<(), LabelError> {
        if self.is_backup {
            return Err(LabelError::Backup { url: url.to_owned(), original: self.url.clone() });
        }
        if self.claim.is_some() {
            return Err(LabelError::Claimed { url: url.to_owned() });
        }
        if self.has_url(url) {
            return Ok(());
        }
        Err(LabelError::Copy { url: url.to_owned(), original: self.url.clone() })
    }

    /// Fails unless the label permits the endpoint of `store`. A bucket in memory has none.
    pub fn check_endpoint(&self, store: &Store) -> Result<(), LabelError> {
        match store.endpoint() {
            Some(endpoint) if !self.endpoints.iter().any(|it| it == endpoint) => {
                Err(LabelError::UnknownEndpoint {
                    url: self.url.clone(),
                    endpoint: endpoint.to_owned(),
                    permitted: self.endpoints.clone(),
                })
            }
            _ => Ok(()),
        }
    }

    fn check_membership(&self, membership: &Membership<'_>) -> Result<(), LabelError> {
        let url = membership.url.to_owned();
        if self.id != membership.cluster_id {
            let given = membership.cluster_id;
            return Err(LabelError::OtherCluster { url, owner: self.id, given });
        }
        self.check_url(&url)?;
        match (&self.name, membership.name) {
            (Some(name), Some(given)) if name != given => {
                Err(LabelError::OtherName { url, name: name.clone(), given: given.to_owned() })
            }
            _ => Ok(()),
        }
    }
}

/// Checks that the bucket is this cluster's, that it is no copy, and that the endpoint is permitted.
/// A server calls this before it touches any index. It waits out an outage of the store.
pub async fn check_label(store: &Store, membership: &Membership<'_>) -> Result<Label, LabelError> {
    let label = loop {
        match read_label(store, membership.url).await {
            Err(LabelError::Unavailable(why)) => tracing::warn!(%why, "cannot read the label"),
            outcome => break outcome?,
        }
        store.pause(u32::MAX).await;
    };
    label.check_membership(membership)?;
    label.check_endpoint(store)?;
    if label.made_by.is_none()
        && let Err(why) = copy_first_label(store).await
    {
        tracing::warn!(%why, "an earlier version's backup could still replace the label");
    }
    Ok(label)
}

/// Repeats label 1 as label 2, if it is in force. The backups of earlier versions have a label 1 too,
/// which would replace it if one of them were copied over the bucket.
async fn copy_first_label(store: &Store) -> Result<(), LabelError> {
    if let Some(Newest { number: 1, label: Ok(label) }) = read_newest(store).await?
        && !label.is_backup
    {
        create(store, &key_of(2), format::encode(&label, 2).into()).await?;
    }
    Ok(())
}

/// Reads the label that is in force in the bucket at `url`. If there is none, the error says which
/// command makes one. Even then it gives `store` the bucket's eras, by which that finds the heads.
pub async fn read_label(store: &Store, url: &str) -> Result<Label, LabelError> {
    apply_eras(store, find_label(store, url).await).await
}

/// Gives `store` the eras of a bucket in which `found` is in force, and returns `found` with them.
async fn apply_eras(store: &Store, found: Result<Label, LabelError>) -> Result<Label, LabelError> {
    let labelled = match &found {
        Ok(label) => label.eras.clone(),
        Err(LabelError::Unavailable(_) | LabelError::LaterFormat { .. }) => return found,
        Err(_) => Eras::default(),
    };
    store.set_eras(eras::read_eras(store, labelled).await?);
    found.map(|label| if label.is_backup { label } else { label.with_eras(store.eras()) })
}

/// As [`read_label`], but it leaves the eras of `store` as they are.
pub(crate) async fn find_label(store: &Store, url: &str) -> Result<Label, LabelError> {
    match read_newest(store).await? {
        Some(newest) => newest.into_label(url),
        None => Err(why_unlabelled(store, url).await?),
    }
}

/// Labels an empty bucket for a new cluster, or returns the label that the bucket has. The flag says
/// whether the cluster is new. If `name` is given, it becomes the cluster's name.
pub async fn init_label(
    store: &Store,
    url: &str,
    name: Option<&str>,
) -> Result<(Label, bool), LabelError> {
    match read_label(store, url).await {
        Ok(_) | Err(LabelError::Empty { .. }) => {}
        Err(error) => return Err(error),
    }
    let (label, is_new) =
        label_unless_labelled(store, url, Label::new(store, url, name).with_own_era()).await?;
    // A first backup may have found the prefix empty too. Its label has another key, so each of the
    // two looks for the other's label after it has written its own.
    if is_new && let Some(backup) = read_number(store, BACKUP_NUMBER).await? {
        store.delete(None, &[key_of(1)]).await;
        backup.into_label(url)?.check_url(url)?;
    }
    // A run that was killed may have written only the label, and a record may be lost later.
    eras::repair_record(store, &label.eras).await?;
    Ok((apply_eras(store, Ok(label)).await?, is_new))
}

/// As [`init_label`], but it keeps whatever the bucket holds, and so begins no era. This is the last
/// step of an upgrade.
pub(crate) async fn ensure_label(
    store: &Store,
    url: &str,
    name: Option<&str>,
) -> Result<(Label, bool), LabelError> {
    label_unless_labelled(store, url, Label::new(store, url, name)).await
}

/// Writes `new` as the first label, or else gives its name to the label in force.
async fn label_unless_labelled(
    store: &Store,
    url: &str,
    new: Label,
) -> Result<(Label, bool), LabelError> {
    let label = revise(store, |newest| {
        let Some(newest) = newest else { return Ok(new.clone()) };
        let label = newest.into_label(url)?;
        label.check_url(url)?;
        Ok(Label { name: new.name.clone().or(label.name), ..label })
    })
    .await?;
    let is_new = label.id == new.id;
    Ok((label, is_new))
}

/// Labels an unlabelled bucket as a backup of the cluster `source`, and returns the label in force.
pub(crate) async fn label_as_backup(
    store: &Store,
    url: &str,
    source: &Label,
    series: Nonce,
) -> Result<Label, LabelError> {
    let new = Label { series: Some(series), endpoints: Vec::new(), ..source.clone().for_backup() };
    let newest = read_newest(store).await?;
    // Earlier versions gave a backup's label the key of a cluster's first.
    let must_move = matches!(&newest, Some(Newest { number: 1, label: Ok(label) })
        if label.is_backup && label.claim.is_none() && label.id == source.id);
    if newest.is_none() || must_move {
        create(store, &key_of(BACKUP_NUMBER), format::encode(&new, BACKUP_NUMBER).into()).await?;
    }
    if must_move {
        store.delete(None, &[key_of(1)]).await;
    }
    find_label(store, url).await
}

/// The series in a backup's own label, whichever label is in force. It is zero if that label names
/// none, and `None` if that label is lost.
pub(crate) async fn read_backup_series(store: &Store) -> Result<Option<Nonce>, ReadError> {
    let label = read_number(store, BACKUP_NUMBER).await?.and_then(|it| it.label.ok());
    Ok(label.map(|label| label.series.unwrap_or_default()))
}

/// A field of the label of the old format, if there is such a label and it can be read.
pub(crate) async fn read_old_label(
    store: &Store,
    field: &str,
) -> Result<Option<String>, ReadError> {
    let decode = |body: &[u8]| Ok(Fields::verify(body)?.values(field).next().map(str::to_owned));
    match store.get_decoded(request(Operation::Get, OLD_LABEL), MOST_BYTES, decode).await? {
        Found::Whole(_, name) => Ok(name),
        Found::Missing | Found::Unreadable(..) => Ok(None),
    }
}

/// The label with the highest number. An unreadable one is never passed over.
struct Newest {
    number: u64,
    label: Result<Label, Malformed>,
}

impl Newest {
    fn into_label(self, url: &str) -> Result<Label, LabelError> {
        let url = url.to_owned();
        self.label.map_err(|why| match why == Malformed::LATER_FORMAT {
            true => LabelError::LaterFormat { url },
            false => LabelError::Damaged { url, key: key_of(self.number), why },
        })
    }
}

async fn read_newest(store: &Store) -> Result<Option<Newest>, ReadError> {
    let Some(number) = newest_number(store, LABELS).await? else { return Ok(None) };
    read_number(store, number).await?.ok_or_else(|| vanished(&key_of(number))).map(Some)
}

async fn newest_number(store: &Store, prefix: &str) -> Result<Option<u64>, ReadError> {
    let listed = store.list(None, prefix, Tries::Many).await;
    let listed = listed.map_err(|why| ReadError::unavailable(prefix, why))?;
    Ok(listed.iter().filter_map(|object| keys::number_in(prefix, &object.key)).max())
}

fn vanished(key: &str) -> ReadError {
    ReadError::unavailable(key, "it is listed, but not found")
}

async fn read_number(store: &Store, number: u64) -> Result<Option<Newest>, ReadError> {
    let key = key_of(number);
    let decode = |body: &[u8]| format::decode(body, number);
    let label = match store.get_decoded(request(Operation::Get, &key), MOST_BYTES, decode).await? {
        Found::Whole(_, label) => Ok(label),
        Found::Unreadable(_, why) => Err(why),
        Found::Missing => return Ok(None),
    };
    Ok(Some(Newest { number, label }))
}

/// Creates the next label from the newest one, until `change` has nothing more to change.
///
/// A PUT whose key is taken may have lost to a rival, or to its own earlier attempt. Either way
/// `change` is applied to what is there now, so it must be idempotent.
async fn revise(
    store: &Store,
    change: impl Fn(Option<Newest>) -> Result<Label, LabelError>,
) -> Result<Label, LabelError> {
    loop {
        let newest = read_newest(store).await?;
        let number = newest.as_ref().map_or(1, |newest| newest.number + 1);
        let present = newest.as_ref().and_then(|newest| newest.label.clone().ok());
        let label = change(newest)?;
        if present.as_ref() == Some(&label) {
            return Ok(label);
        }
        let key = key_of(number);
        if create(store, &key, format::encode(&label, number).into()).await? {
            return Ok(label);
        }
    }
}

/// Writes an object if its key is free. False means that the store found the key taken.
pub(crate) async fn create(store: &Store, key: &str, payload: Payload) -> Result<bool, LabelError> {
    let put = || store.bucket().put(key, payload.clone(), Condition::Absent);
    match store.send(request(Operation::Put, key), put).await {
        Ok(_) => Ok(true),
        Err(Failure::ConditionFailed) => Ok(false),
        Err(why) => Err(LabelError::NotWritten { key: key.to_owned(), why }),
    }
}

/// Tells a bucket that nobody has used from a backup, and from one that has tenants or an old label.
async fn why_unlabelled(store: &Store, url: &str) -> Result<LabelError, ReadError> {
    let url = url.to_owned();
    let has_old_label = async {
        match store.get(request(Operation::Get, OLD_LABEL), 0).await {
            Ok(_) => Ok(true),
            Err(Failure::Missing) => Ok(false),
            Err(why) => Err(ReadError::unavailable(OLD_LABEL, why)),
        }
    };
    let (old_label, names, manifests, indexes, objects) = tokio::try_join!(
        biased;
        has_old_label,
        has_keys(store, keys::NAMES),
        has_keys(store, keys::MANIFESTS),
        has_keys(store, keys::INDEXES),
        has_keys(store, keys::OBJECTS),
    )?;
    Ok(match (old_label || names, manifests, indexes || objects) {
        (false, false, false) => LabelError::Empty { url },
        (false, true, _) => LabelError::UnlabelledBackup { url },
        _ => LabelError::Unlabelled { url },
    })
}

/// Whether any key starts with `prefix`.
pub(crate) async fn has_keys(store: &Store, prefix: &str) -> Result<bool, ReadError> {
    let page = store.list_page_as(request(Operation::List, prefix), None, Some(1)).await;
    Ok(!page.map_err(|why| ReadError::unavailable(prefix, why))?.0.is_empty())
}

fn key_of(number: u64) -> String {
    keys::numbered(LABELS, number)
}

/// A text that is equal for all spellings of a store's URL, and ends in a slash. The store ignores a
/// slash before or after the prefix, and a label keeps the spelling that it was made with.
pub(crate) fn normal_url(url: &str) -> String {
    url.split('/').filter(|segment| !segment.is_empty()).flat_map(|it| [it, "/"]).collect()
}

pub(crate) fn request(operation: Operation, key: &str) -> Request<'_> {
    Request { operation, lane: Lane::Index, tenant: None, key, bytes: 1024, tries: Tries::Many }
}
