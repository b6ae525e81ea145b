//! Reads and creates the index objects of one name (rules 1 to 3).

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use tidewell_resources::Charge;
use tidewell_store::{
    Condition, Failure, Found, Lane, Listed, MOST_INDEX_BYTES, Operation, Payload, ReadError,
    Request, Store, Tries, Version,
};
use tidewell_types::{IndexState, Malformed, TenantName};
use tokio::time::Instant;

use crate::errors::{Corruption, IndexError, MARKED_DAMAGED, Required};
use crate::index::{
    Chunk, ChunkRef, Header, Index, IndexBudget, LayerMap, NoRoom, Root, Succession, decode_chunk,
    decode_root, first_number_after_loss,
};
use crate::kept_chunks::KeptChunks;
use crate::keys;

/// Nearly every root fits in this much of the end of its object.
pub(crate) const TAIL_BYTES: u64 = 64 << 10;
/// The size assumed for an index object that has not been listed.
pub(crate) const USUAL_INDEX_BYTES: u64 = 16 << 10;
const CHUNK_READS_IN_FLIGHT: usize = 64;
const CHUNK_WRITES_IN_FLIGHT: usize = 16;

/// The index with the highest number.
pub(crate) struct Head {
    pub(crate) number: u64,
    pub(crate) version: Version,
    pub(crate) root: Result<Root, Corruption>,
}

impl Head {
    /// Tells this head from any other. The store's ETag alone does not, since two indexes can be
    /// damaged in the same way, as when both are cut to no bytes.
    pub(crate) fn etag(&self) -> String {
        format!("{}-{}", self.number, self.version.bare())
    }
}

/// What became of the attempt to create an index.
pub(crate) enum Creation {
    /// The key holds the proposed bytes.
    Stored(Version),
    /// The key was taken, and this is what it held a moment later.
    Taken(Box<Found<Root>>),
}

impl Creation {
    /// The ETag of the new index, if that is stored.
    pub(crate) fn stored(self) -> Option<Version> {
        match self {
            Creation::Stored(version) => Some(version),
            Creation::Taken(_) => None,
        }
    }
}

/// One name's indexes in the store.
#[derive(Clone, Copy)]
pub(crate) struct Indexes<'a> {
    pub(crate) store: &'a Store,
    pub(crate) tenant: &'a TenantName,
    /// When a read gives up. A write never does.
    pub(crate) tries: Tries,
}

impl<'a> Indexes<'a> {
    pub(crate) fn request(self, operation: Operation, key: &'a str, bytes: u64) -> Request<'a> {
        let tries = if operation == Operation::Put { Tries::ForEver } else { self.tries };
        Request { operation, lane: Lane::Index, tenant: Some(self.tenant), key, bytes, tries }
    }

    /// The number of a name's first index. Those below it are a former cluster's, and are no heads.
    pub(crate) fn first_number(self) -> u64 {
        first_number_after_loss(self.store.first_generation()).max(1)
    }

    /// What the name's first index follows. It is never stored.
    pub(crate) fn unused(self) -> Root {
        Root::empty(Header {
            number: self.first_number() - 1,
            // The former cluster may have used the name after its backup.
            succession: Succession {
                deleted_unix_ms: self.store.restored_unix_ms(),
                ..Succession::default()
            },
            ..Header::unused(self.tenant.clone())
        })
    }

    /// The head's number and its entry in the listing, without reading it.
    pub(crate) async fn list_head(self) -> Result<Option<(u64, Listed)>, ReadError> {
        let prefix = keys::indexes_of(self.tenant);
        let request = self.request(Operation::List, &prefix, 0);
        let began = Instant::now();
        let mut stray = None::<String>;
        loop {
            // Only a key that somebody else has put there can come before the head.
            let most_keys = stray.is_none().then_some(1);
            let page = self.store.list_page_as(request, stray.as_deref(), most_keys).await;
            let (page, more) = page.map_err(|why| ReadError::unavailable(&prefix, why))?;
            stray = page.last().map(|listed| listed.key.clone());
            let head = page.into_iter().find_map(|it| Some((keys::parse_index(&it.key)?.1, it)));
            if head.is_some() || !more {
                let head = head.filter(|(number, _)| *number >= self.first_number());
                return self.in_time(began).map(|()| head);
            }
        }
    }

    /// Reads the head by rule 2. The index `guess` is read beside the listing, which saves a round
    /// trip if it turns out to be the head.
    pub(crate) async fn read_head(self, mut guess: Option<u64>) -> Result<Option<Head>, ReadError> {
        for failures in 1..=self.store.options().read_attempts {
            let began = Instant::now();
            let guessed = async { self.read(guess.take()?).await.ok() };
            let (listed, guessed) = tokio::join!(biased; self.list_head(), guessed);
            let Some((number, listed)) = listed? else { return Ok(None) };
            let is_head = |found: &Found<Root>| {
                matches!(found, Found::Whole(version, root)
                    if root.header.number == number && version.bare() == listed.version.bare())
            };
            let found = match guessed.filter(is_head) {
                Some(found) => found,
                None => self.read_listed(number, listed.bytes).await?,
            };
            self.in_time(began)?;
            match found {
                Found::Whole(version, root) => {
                    return Ok(Some(Head { number, version, root: Ok(root) }));
                }
                Found::Unreadable(version, why) => {
                    let root = Err(Corruption { key: listed.key, why });
                    return Ok(Some(Head { number, version, root }));
                }
                Found::Missing => self.store.pause(failures).await,
            }
        }
        Err(self.unavailable("the store lists an index that it does not return"))
    }

    /// A slower read may have missed the head, which can be deleted meanwhile (rules 2 and 9).
    fn in_time(self, began: Instant) -> Result<(), ReadError> {
        let is_in_time = began.elapsed() < self.store.options().index_deletion_delay / 4;
        if is_in_time { Ok(()) } else { Err(self.unavailable("reading the head took too long")) }
    }

    fn unavailable(self, why: &str) -> ReadError {
        ReadError::unavailable(&keys::indexes_of(self.tenant), why)
    }

    /// Reads the root of one index.
    pub(crate) async fn read(self, number: u64) -> Result<Found<Root>, ReadError> {
        let key = keys::index(self.tenant, number);
        let request = self.request(Operation::Get, &key, USUAL_INDEX_BYTES);
        // Boxing keeps the futures of attaches and commits small, and a server has thousands.
        Box::pin(self.store.get_decoded(request, MOST_INDEX_BYTES, |it| self.decode(number, it)))
            .await
    }

    /// The same for an object of known size, without downloading a large inline layer.
    pub(crate) async fn read_listed(
        self,
        number: u64,
        bytes: u64,
    ) -> Result<Found<Root>, ReadError> {
        if bytes > TAIL_BYTES {
            let key = keys::index(self.tenant, number);
            let request = self.request(Operation::Get, &key, TAIL_BYTES);
            match self.store.get_part(request, bytes - TAIL_BYTES..bytes).await {
                Ok((version, tail)) if let Ok(root) = self.decode(number, &tail) => {
                    return Ok(Found::Whole(version, root));
                }
                Err(why) if !why.is_answer() => return Err(ReadError::unavailable(&key, why)),
                // Only the whole object shows whether the root is long, garbled or damaged.
                _ => {}
            }
        }
        self.read(number).await
    }

    fn decode(self, number: u64, object: &[u8]) -> Result<Root, Malformed> {
        let root = decode_root(object)?;
        if root.header.tenant() != self.tenant {
            return Err(Malformed("it is another tenant's index"));
        }
        if root.header.number != number {
            return Err(Malformed("it is an index of another number"));
        }
        Ok(root)
    }

    /// [`Indexes::create`] for the two indexes of a planned move, for which appends wait. A copy that
    /// is still on its way afterwards is like any attempt that has timed out.
    pub(crate) async fn create_for_move(self, header: &Header, object: &Payload) -> Creation {
        Box::pin(self.store.hedge(|| self.create(header, object))).await
    }

    /// Sends an index object until the store settles whether it is stored (rule 3).
    pub(crate) async fn create(self, header: &Header, object: &Payload) -> Creation {
        let key = header.key();
        let request = self.request(Operation::Put, &key, object.bytes());
        let put = || async {
            match self.store.bucket().put(&key, object.clone(), Condition::Absent).await {
                // Whichever attempt hears that, no other can land any more.
                Err(Failure::ConditionFailed) => Ok(None),
                outcome => outcome.map(Some),
            }
        };
        if let Ok(Some(version)) = Box::pin(self.store.upload(request, put)).await {
            return Creation::Stored(version);
        }
        // An earlier attempt may have landed. The header has the attachment's nonce and the number,
        // and an attachment proposes each number once, so an equal header means equal bytes.
        match self.store.retry_forever(|| self.read(header.number)).await {
            Found::Whole(version, root) if root.header == *header => Creation::Stored(version),
            other => Creation::Taken(Box::new(other)),
        }
    }

    /// Writes chunks, given as keys and bodies, however long that takes.
    pub(crate) async fn write_chunks(self, chunks: Vec<(String, Bytes)>) {
        let put = |(key, body): (String, Bytes)| async move {
            self.store.put(Lane::Index, self.tenant, &key, body.into()).await;
        };
        futures::stream::iter(chunks).for_each_concurrent(CHUNK_WRITES_IN_FLIGHT, put).await;
    }

    /// Reads the chunks that `root` names, and checks the whole.
    pub(crate) async fn load(self, root: Root) -> Result<Index, IndexError> {
        self.load_keeping(root, None).await
    }

    /// The same, but it downloads only the chunks that are not `kept`, and adds them to those.
    pub(crate) async fn load_keeping(
        self,
        root: Root,
        kept: Option<&KeptChunks>,
    ) -> Result<Index, IndexError> {
        let Root { header, chunks, top } = root;
        let key = header.key();
        kept.inspect(|kept| kept.keep_only(&chunks));
        let chunks = self.read_chunks(chunks, kept).try_collect().await?;
        let index = LayerMap::assemble(chunks, top).and_then(|map| Index::new(header, map));
        Ok(index.map_err(|why| Corruption { key, why })?)
    }

    pub(crate) fn read_chunks(
        self,
        chunks: Vec<ChunkRef>,
        kept: Option<&KeptChunks>,
    ) -> impl Stream<Item = Result<Chunk, IndexError>> {
        let reads = futures::stream::iter(chunks).map(move |stored| self.read_chunk(stored, kept));
        reads.buffered(CHUNK_READS_IN_FLIGHT)
    }

    async fn read_chunk(
        self,
        stored: ChunkRef,
        kept: Option<&KeptChunks>,
    ) -> Result<Chunk, IndexError> {
        let decode = |body: &[u8]| match decode_chunk(body)? {
            (strata, checksum) if checksum == stored.checksum => Ok(strata),
            _ => Err(Malformed("it is not the chunk that the root names")),
        };
        if let Some(Ok(strata)) = kept.and_then(|kept| kept.get(&stored)).map(|it| decode(&it)) {
            tokio::task::yield_now().await;
            return Ok(Chunk { stored, strata: strata.into() });
        }
        let key = stored.key();
        let request = self.request(Operation::Get, &key, stored.bytes);
        let keep =
            |body: &[u8]| decode(body).inspect(|_| _ = kept.inspect(|it| it.keep(&stored, body)));
        let found = self.store.get_decoded(request, stored.bytes, keep).await?;
        let (_, strata) = found.required(|| key)?;
        Ok(Chunk { stored, strata: strata.into() })
    }
}

/// Reads the whole head of a name, in any state, without attaching it. An owner may be committing
/// meanwhile. It does not test the head for a rollback, as [`lookup`](crate::lookup) does.
pub async fn read_head(store: &Store, tenant: &TenantName) -> Result<Index, IndexError> {
    let indexes = Indexes { store, tenant, tries: Tries::Many };
    let mut failed = None;
    loop {
        let head = indexes.read_head(None).await?;
        let head = head.ok_or_else(|| IndexError::Missing(tenant.clone()))?;
        // A chunk may have been deleted since the root was read, unless that root is still the head.
        if let Some((_, corruption)) = failed.take_if(|(number, _)| *number == head.number) {
            return Err(corruption);
        }
        match indexes.load(head.root?).await {
            Err(corruption @ IndexError::Corrupt(_)) => failed = Some((head.number, corruption)),
            result => return result,
        }
    }
}

/// As [`read_head`], but a tombstone or a damaged index is an error.
pub async fn read_index(store: &Store, tenant: &TenantName) -> Result<Index, IndexError> {
    let index = read_head(store, tenant).await?;
    match index.header().state {
        IndexState::Tombstone => {
            Err(IndexError::Deleted { tenant: tenant.clone(), stored: index.generation() })
        }
        IndexState::Damaged => {
            Err(Corruption { key: index.header().key(), why: MARKED_DAMAGED }.into())
        }
        IndexState::Live | IndexState::Pending | IndexState::Failed => Ok(index),
    }
}

/// Reads the whole index of this number, in any state. Unless it is the head or is retired, the
/// objects that it names may have been deleted.
pub async fn read_index_at(
    store: &Store,
    tenant: &TenantName,
    number: u64,
) -> Result<Index, IndexError> {
    read_index_keeping(store, tenant, number, None).await
}

/// As [`read_index_at`], but it downloads only the chunks that are not `kept`, and adds them to those.
pub async fn read_index_keeping(
    store: &Store,
    tenant: &TenantName,
    number: u64,
    kept: Option<&KeptChunks>,
) -> Result<Index, IndexError> {
    let indexes = Indexes { store, tenant, tries: Tries::Many };
    let (_, root) = indexes.read(number).await?.required(|| keys::index(tenant, number))?;
    indexes.load_keeping(root, kept).await
}

/// Sets aside the memory for [`read_index`], and gives the head's header too.
/// `None` if the store shows no index that could be read.
pub async fn reserve_for_index(
    store: &Store,
    tenant: &TenantName,
    budget: IndexBudget<'_>,
) -> Result<Option<(Charge, Header)>, NoRoom> {
    match (Indexes { store, tenant, tries: Tries::Few }).read_head(None).await {
        Ok(Some(Head { root: Ok(root), .. })) => {
            Ok(Some((budget.reserve(root.memory_bytes())?, root.header)))
        }
        _ => Ok(None),
    }
}
