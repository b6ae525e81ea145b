//! Reads of pages at a position.

use bytes::Bytes;
use futures::StreamExt;
use tidewell_protocol::wire::{MAX_READ_PAGES, Operation, Pages, Response};
use tidewell_types::{Error, Generation, Lsn, PageNo};
use tokio::time::Instant;

use crate::routes::Owner;
use crate::tenant::{Retries, Setback, Tenant, Timing, misfit};

/// How many requests of one long batch are in flight at a time.
const PARTS_IN_FLIGHT: usize = 4;

/// What a writer hands to its readers: a position, and the generation that acknowledged it.
///
/// An owner that has been replaced may not know it yet, and may hold a different log above its
/// durable position. The generation keeps a read away from it. Each tenant counts its own
/// generations, so a parent's position is not one of its branch.
///
/// A bare [`Lsn`] converts into a position with generation 0, which is just as safe but slower. If
/// the server that answers has not made it durable, the client asks the controller whether that
/// server is still the owner, and waits while it cannot. That holds for log that this client wrote
/// too, because a later owner may have saved other log at the same position. A handle also needs
/// the controller once, before its first such read, to learn which tenant has the name now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// The position in the log.
    pub lsn: Lsn,
    /// The lowest generation that may answer.
    pub generation: Generation,
}

impl From<Lsn> for Position {
    fn from(lsn: Lsn) -> Self {
        Position { lsn, generation: Generation::default() }
    }
}

/// One page that was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageRead {
    /// Its 8,192 bytes. They keep the other pages of their request alive. Unless they arrived packed,
    /// they point into a receive buffer, commonly of 512 KiB: copy a page that is to be kept for long.
    pub bytes: Bytes,
    /// Whether the server had to wait for the object store.
    pub waited_on_store: bool,
    /// How many times the request that carried it was sent again.
    pub retries: u32,
}

/// The pages of one read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// The pages, in the order that they were asked for.
    pub pages: Vec<PageRead>,
    /// How many times its requests were sent again, in all.
    pub retries: u32,
    /// The size of the frames that carried the pages.
    pub wire_bytes: usize,
}

/// The answer to one request of a read.
#[derive(Default)]
struct Part {
    batch: Batch,
    generation: Generation,
    is_durable: bool,
}

/// A read that was refused for good, or that ran out of time.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{error}")]
pub struct ReadError {
    /// The refusal. At the deadline it is the last one that came, such as `not_yet_ingested`, or
    /// `unavailable` if none did.
    pub error: Error,
    /// How many times the read was sent again.
    pub retries: u32,
}

impl From<ReadError> for Error {
    fn from(failed: ReadError) -> Self {
        failed.error
    }
}

impl Tenant {
    /// The highest generation in which a server has answered. No lower one answers from
    /// now on, so if this is the same before and after a read, it is the one that answered.
    pub fn generation(&self) -> Generation {
        self.whereabouts.proved_generation()
    }

    /// Reads one page at an [`Lsn`] or a [`Position`].
    pub async fn read_page(
        &self,
        at: impl Into<Position>,
        page: PageNo,
    ) -> Result<PageRead, ReadError> {
        Ok(self.read(at, &[page]).await?.pages.swap_remove(0))
    }

    /// Reads any number of pages at one [`Lsn`] or [`Position`].
    ///
    /// It waits for a position that has not been ingested yet, follows the tenant if it moves, and
    /// retries whatever can be retried, until the handle's deadline. All the pages are from one
    /// history, however many requests they take.
    ///
    /// ```no_run
    /// use tidewell_types::{ErrorCode, Lsn, PageNo};
    ///
    /// # async fn example(tenant: tidewell_client::Tenant) {
    /// match tenant.read(Lsn(10), &[PageNo(1), PageNo(2)]).await {
    ///     Ok(batch) => assert_eq!(batch.pages.len(), 2),
    ///     Err(failed) if failed.error.code == ErrorCode::BelowHorizon => println!("too old"),
    ///     Err(failed) => println!("{failed}, after {} retries", failed.retries),
    /// }
    /// # }
    /// ```
    pub async fn read(
        &self,
        at: impl Into<Position>,
        pages: &[PageNo],
    ) -> Result<Batch, ReadError> {
        self.read_until(at, pages, Instant::now() + self.context.deadline).await
    }

    /// [`Tenant::read`] with a deadline of its own.
    pub async fn read_until(
        &self,
        at: impl Into<Position>,
        pages: &[PageNo],
        deadline: Instant,
    ) -> Result<Batch, ReadError> {
        let at = at.into();
        if at.generation == Generation(0) && !self.has_confirmed_incarnation() {
            let confirmed = Box::pin(self.confirmed_owner(deadline)).await;
            confirmed.map_err(|error| ReadError { error, retries: 0 })?;
        }
        if (1..=MAX_READ_PAGES).contains(&pages.len()) {
            self.read_part(at, pages, deadline).await.map(|part| part.batch)
        } else {
            Box::pin(self.read_in_parts(at, pages, deadline)).await
        }
    }

    /// Each part retries by itself, so different owners may answer. Log that is not durable may be
    /// written anew in a later generation, so a part that came from such log is then read again.
    async fn read_in_parts(
        &self,
        at: Position,
        pages: &[PageNo],
        deadline: Instant,
    ) -> Result<Batch, ReadError> {
        let requests = Vec::from_iter(pages.chunks(MAX_READ_PAGES));
        let mut parts = Vec::from_iter(requests.iter().map(|_| Part::default()));
        let (mut due, mut whole) = (Vec::from_iter(0..parts.len()), Batch::default());
        while !due.is_empty() {
            let reads: Vec<_> =
                due.iter().map(|&index| self.read_part(at, requests[index], deadline)).collect();
            let mut reads = futures::stream::iter(reads).buffered(PARTS_IN_FLIGHT).enumerate();
            while let Some((count, part)) = reads.next().await {
                let part = part.map_err(|failed| ReadError {
                    retries: whole.retries + failed.retries,
                    ..failed
                })?;
                whole.retries += part.batch.retries;
                whole.wire_bytes += part.batch.wire_bytes;
                parts[due[count]] = part;
            }
            let newest = parts.iter().map(|part| part.generation).max();
            let is_in_doubt = |part: &Part| !part.is_durable && Some(part.generation) < newest;
            due = (0..parts.len()).filter(|&index| is_in_doubt(&parts[index])).collect();
            whole.retries += due.len() as u32;
        }
        whole.pages.reserve(pages.len());
        whole.pages.extend(parts.into_iter().flat_map(|part| part.batch.pages));
        Ok(whole)
    }

    /// Fails unless the controller and the owner confirm that no other has followed `generation`.
    async fn confirm_owner(
        &self,
        owner: &Owner,
        generation: Generation,
        lsn: Lsn,
        deadline: Instant,
        timing: Timing,
    ) -> Result<(), Setback> {
        self.look_up(deadline).await?;
        if !self.whereabouts.is_confirmed() {
            return Err(self.unsure().into());
        }
        self.accept(owner, generation)?;
        self.check_owner(owner, generation, lsn, true, timing).await
    }

    async fn read_part(
        &self,
        at: Position,
        pages: &[PageNo],
        deadline: Instant,
    ) -> Result<Part, ReadError> {
        let attempts = self.persist(Retries::Budgeted, deadline, |owner, timing| async move {
            // An incarnation is the generation that created it, so a lower one was another tenant's.
            if (1..owner.route.incarnation.0).contains(&at.generation.0) {
                let (name, began) = (self.name(), owner.route.incarnation);
                let why = format!(
                    "the position is of generation {}, but the present {name} began in generation \
                     {began}, when it was created or restored",
                    at.generation
                );
                return Err(Error::no_such_tenant(why).into());
            }
            let read = Operation::Read { lsn: at.lsn, pages: pages.to_vec() };
            match self.send_above(at.generation, &owner, read, timing).await? {
                Response::Pages(answer) if answer.iter().len() == pages.len() => {
                    if at.generation == Generation(0) && !answer.is_durable() {
                        Box::pin(self.confirm_owner(
                            &owner,
                            answer.generation,
                            at.lsn,
                            deadline,
                            timing,
                        ))
                        .await?;
                    }
                    Ok(answer)
                }
                _ => Err(misfit(&owner)),
            }
        });
        let (answer, retries): (Result<Pages, _>, _) = attempts.await;
        let answer = answer.map_err(|error| ReadError { error, retries })?;
        let page = |(bytes, waited_on_store)| PageRead { bytes, waited_on_store, retries };
        let pages = answer.iter().map(page).collect();
        let batch = Batch { pages, retries, wire_bytes: answer.frame_bytes() };
        Ok(Part { batch, generation: answer.generation, is_durable: answer.is_durable() })
    }
}
