//! Uploads one layer: by one PUT if it is small, and otherwise in parts, a few at a time.
//!
//! Every request is sent again until it is answered. That is safe because a name is only ever
//! written with one content. An upload that is dropped leaves its remains to the sweep.
//!
//! The layer's writer computed a CRC-32C of the layer as it made the bytes. The upload checks what
//! it was given against that checksum, and the store verifies the same checksum before the object
//! exists. So the check covers the memory, the disk and the network in between.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_layer::{Layer, ObjectName};
use tidewell_store::{
    Condition, Failure, Lane, Operation, Payload, Request, Store, StoredPart, Tries,
    UnfinishedUpload,
};
use tidewell_types::TenantName;
use tokio::task::JoinSet;

use crate::ledger::NewObject;

/// The size of the largest layer that an index object carries itself.
pub const MOST_INLINE_BYTES: u64 = 1 << 20;

/// The proof that a layer is in the store, or will be stored by the commit that names it. Only a
/// commit can make it part of the tenant.
#[derive(Debug)]
pub struct Uploaded {
    pub(crate) object: NewObject,
    pub(crate) layer: Arc<Layer>,
    /// The layer's bytes, if the commit is to carry them.
    pub(crate) inline: Option<Vec<Bytes>>,
}

impl Uploaded {
    /// Prepares a layer to be stored at the start of the index object that first names it (rule 4).
    /// It sends nothing, and the store does not have the layer until that commit is confirmed.
    ///
    /// It fails unless `layer` describes `pieces`, and has at most [`MOST_INLINE_BYTES`].
    pub fn inline(
        object: NewObject,
        layer: Arc<Layer>,
        pieces: Vec<Bytes>,
    ) -> Result<Uploaded, UploadError> {
        let payload = Payload::new(pieces);
        let given = (object.name(), object.id(), payload.bytes(), payload.checksum);
        if (&layer.object, layer.id, layer.bytes, layer.checksum) != given
            || layer.bytes > MOST_INLINE_BYTES
        {
            return Err(UploadError::WrongLayer(object.name().clone(), payload.checksum));
        }
        Ok(Uploaded { object, layer, inline: Some(payload.pieces) })
    }

    /// Whether the commit is to carry the layer.
    pub fn is_inline(&self) -> bool {
        self.inline.is_some()
    }

    /// The layer.
    pub fn layer(&self) -> &Arc<Layer> {
        &self.layer
    }
}

/// An upload that no retry can finish.
#[derive(Debug, thiserror::Error)]
pub enum UploadError {
    /// The store has forgotten the parts that it was sent: a newer owner swept them, or the store
    /// lost or altered them. The same bytes may be uploaded again under the name that is handed back.
    #[error("the store has lost the parts of {}", .0.name())]
    PartsLost(NewObject),
    /// The layer has another name, identity, size or checksum than what was pushed, which had this
    /// checksum.
    #[error("the layer given for {0} does not describe what was uploaded")]
    WrongLayer(ObjectName, u32),
    /// The key of a conditional upload has been written, perhaps by an attempt whose reply was lost.
    #[error("{0} has been written meanwhile")]
    KeyTaken(ObjectName),
}

/// See the module's description. After a cancelled call it can only be dropped.
pub struct Upload {
    store: Store,
    object: NewObject,
    condition: Condition,
    pushed_bytes: u64,
    /// The CRC-32C of the bytes that have left `unsent`.
    taken_checksum: u32,
    unsent: Vec<Bytes>,
    unsent_bytes: usize,
    multipart: Option<Arc<UnfinishedUpload>>,
    most_in_flight: usize,
    /// Each gives its part's number, and its acknowledgement unless the store has lost the upload.
    in_flight: JoinSet<(usize, Option<StoredPart>)>,
    parts: Vec<Option<StoredPart>>,
}

fn request<'a>(tenant: &'a TenantName, key: &'a str, bytes: u64) -> Request<'a> {
    let (operation, tries) = (Operation::Put, Tries::ForEver);
    Request { operation, lane: Lane::Upload, tenant: Some(tenant), key, bytes, tries }
}

impl Upload {
    /// Prepares to upload a layer under a fresh name.
    pub fn new(store: &Store, object: NewObject) -> Upload {
        Upload {
            store: store.clone(),
            object,
            condition: Condition::None,
            pushed_bytes: 0,
            taken_checksum: 0,
            unsent: Vec::new(),
            unsent_bytes: 0,
            multipart: None,
            most_in_flight: store.options().parts_in_flight,
            in_flight: JoinSet::new(),
            parts: Vec::new(),
        }
    }

    /// Gives up an upload to which nothing has been pushed, in favour of [`Uploaded::inline`].
    pub fn into_inline(
        self,
        layer: Arc<Layer>,
        pieces: Vec<Bytes>,
    ) -> Result<Uploaded, UploadError> {
        Uploaded::inline(self.object, layer, pieces)
    }

    /// Has no more parts in flight than fit in `bytes`, but at least one.
    #[must_use]
    pub fn sending_at_most(mut self, bytes: u64) -> Upload {
        let parts = bytes / self.store.options().part_bytes.max(1) as u64;
        self.most_in_flight = parts.min(self.most_in_flight as u64) as usize;
        self
    }

    /// Stores the layer only if `condition` holds, for a key that others may write too.
    pub(crate) fn only_if(self, condition: Condition) -> Upload {
        Upload { condition, ..self }
    }

    /// The most that it keeps of what has been pushed.
    pub fn held_bytes(&self) -> u64 {
        (self.unsent_bytes + self.in_flight.len() * self.store.options().part_bytes) as u64
    }

    /// Adds the next bytes of the layer. It waits while too many parts are in flight.
    pub async fn push(&mut self, piece: Bytes) {
        self.pushed_bytes += piece.len() as u64;
        self.unsent_bytes += piece.len();
        self.unsent.push(piece);
        let part_bytes = self.store.options().part_bytes.max(1);
        if self.pushed_bytes > 2 * part_bytes as u64 {
            while self.unsent_bytes >= part_bytes {
                let part = self.take_unsent(part_bytes);
                self.send_part(part).await;
            }
        }
    }

    /// Returns once the store has the whole of `layer`, which must describe what was pushed.
    pub async fn finish(mut self, layer: Arc<Layer>) -> Result<Uploaded, UploadError> {
        let name = self.object.name().clone();
        self.store.wait_to_upload(&name.namespace.tenant, self.unsent_bytes as u64).await;
        let rest = self.take_unsent(self.unsent_bytes);
        let pushed = (&name, self.object.id(), self.pushed_bytes, self.taken_checksum);
        if (&layer.object, layer.id, layer.bytes, layer.checksum) != pushed {
            return Err(UploadError::WrongLayer(name, self.taken_checksum));
        }
        let tenant = &name.namespace.tenant;
        let is_stored = match self.multipart.clone() {
            None => {
                self.store
                    .put_if(Lane::Upload, tenant, &name.to_string(), rest, &self.condition)
                    .await
            }
            Some(upload) => match self.complete(tenant, &upload, rest).await {
                Some(is_own) => is_own,
                None => return Err(UploadError::PartsLost(self.object)),
            },
        };
        if !is_stored {
            return Err(UploadError::KeyTaken(name));
        }
        // From now on readers may ask the store for it, even if it is never committed.
        self.store.pins().watch(std::slice::from_ref(&layer));
        Ok(Uploaded { object: self.object, layer, inline: None })
    }

    async fn send_part(&mut self, payload: Payload) {
        let (store, tenant) = (self.store.clone(), self.object.name().namespace.tenant.clone());
        let upload = match &self.multipart {
            Some(upload) => upload.clone(),
            None => {
                let key = self.object.name().to_string();
                let begin = || store.bucket().begin_upload(&key);
                let upload = store.insist(request(&tenant, &key, 0), begin).await;
                self.multipart.insert(Arc::new(upload)).clone()
            }
        };
        self.wait_for_parts(self.most_in_flight.saturating_sub(1)).await;
        let part = self.parts.len();
        self.parts.push(None);
        self.in_flight.spawn(async move {
            let put = || store.bucket().put_part(&upload, part, payload.clone());
            (part, store.upload(request(&tenant, &upload.key, payload.bytes()), put).await.ok())
        });
    }

    fn take_unsent(&mut self, mut bytes: usize) -> Payload {
        self.unsent_bytes -= bytes;
        let take = |piece: &mut Bytes| {
            let taken = piece.split_to(piece.len().min(bytes));
            bytes -= taken.len();
            (!taken.is_empty()).then_some(taken)
        };
        let payload = Payload::new(self.unsent.iter_mut().filter_map(take).collect());
        self.unsent.retain(|piece| !piece.is_empty());
        self.taken_checksum = payload.checksum_after(self.taken_checksum);
        payload
    }

    async fn wait_for_parts(&mut self, most_in_flight: usize) {
        while self.in_flight.len() > most_in_flight {
            if let Some(Ok((part, stored_part))) = self.in_flight.join_next().await {
                self.parts[part] = stored_part;
            }
        }
    }

    /// If the object now exists, returns whether it is known to be this upload's.
    async fn complete(
        &mut self,
        tenant: &TenantName,
        upload: &UnfinishedUpload,
        last_part: Payload,
    ) -> Option<bool> {
        if last_part.bytes() > 0 {
            self.send_part(last_part).await;
        }
        self.wait_for_parts(0).await;
        let parts = self.parts.iter().cloned().collect::<Option<Vec<_>>>()?;
        let (store, end) = (&self.store, self.pushed_bytes);
        // The store does a piece of work for each part, so this is given time like a transfer.
        let request = request(tenant, &upload.key, (parts.len() as u64) << 16);
        let complete = || async {
            match store
                .bucket()
                .complete_upload(upload, &parts, self.taken_checksum, self.condition.clone())
                .await
            {
                // The store holds other parts than it was sent, so asking again cannot succeed.
                Err(Failure::ChecksumMismatch) => Err(Failure::Missing),
                outcome => outcome,
            }
        };
        match store.send(request, complete).await {
            Ok(()) => return Some(true),
            Err(Failure::ConditionFailed) => _ = Box::pin(store.abort_upload(tenant, upload)).await,
            Err(_) => {}
        }
        // An upload is also unknown once an attempt whose reply was lost has completed it.
        let look = Request { operation: Operation::Get, bytes: 0, ..request };
        store.send(look, || store.get_range(&upload.key, end - 1..end)).await.ok()?;
        Some(self.condition == Condition::None)
    }
}
