//! Ways to break one rule, each of which must cost a promise.

/// A mistake that every process of a run makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Rule 1: an owner starts work once it has sent its fence, before that is settled.
    ServesBeforeTheFence,
    /// Rule 1: an attach replaces an index of its own generation.
    AcceptsAnEqualGeneration,
    /// Rule 1: two attaches of one generation write the same bytes.
    HasNoNonce,
    /// Rule 1: an attach that lost a race sends what it first read, under a new condition.
    AttachesFromAStaleRead,
    /// Rule 2: a refused commit is sent again under a new condition.
    TakesAFreshToken,
    /// Rule 2: a commit that timed out is given up, and its outputs are deleted.
    TakesATimeoutForFailure,
    /// Rule 2: a 412 is taken to show that an earlier copy of the commit landed.
    TakesARefusalForSuccess,
    /// Rule 2: a fenced owner deletes the outputs of its last proposal.
    DiscardsAnUnknownOutcome,
    /// Rule 3: names leave the generation out.
    ReusesNames,
    /// Rule 4: a position is reported durable when its commit is sent.
    ReportsBeforeTheCommit,
    /// Rule 4: a commit may lower the horizon.
    LetsTheHorizonFall,
    /// Rule 4: compaction goes by a horizon that is only proposed.
    CollectsBeforeTheHorizonIsCommitted,
    /// Rule 5: a compaction's inputs are deleted when its commit is sent.
    DeletesBeforeTheCommit,
    /// Rule 5: the deleter does not wait for readers.
    DeletesUnderAReader,
    /// Rule 6: a read passes over a layer that is missing.
    SkipsAMissingLayer,
    /// Rule 7: the sweep takes its own generation's uploads that wait for their commit.
    SweepsItsOwnUploads,
    /// Rule 7: the sweep takes the outputs of the open proposal.
    SweepsAnOpenProposal,
    /// Rule 7: the sweep takes objects of a higher generation.
    SweepsAHigherGeneration,
    /// Rule 7: the sweep does not wait for readers.
    SweepsUnderAReader,
    /// Rule 7: the sweep leaves lower generations alone.
    SweepsOnlyItsOwnGeneration,
    /// Rule 9: deleting a tenant removes its index.
    RemovesTheIndex,
    /// Rule 9: a purge takes whatever is under the tenant's name.
    PurgesEveryIncarnation,
    /// Rule 9: a purge starts when the tombstone is sent.
    PurgesBeforeTheTombstone,
    /// Rule 9: a tombstone replaces the generation before it, whatever its incarnation.
    BuriesALaterIncarnation,
    /// Rule 9: an attach takes any lower generation, whatever its incarnation.
    AttachesAnotherIncarnation,
}

/// The protocol as it is written, or with one flaw.
#[derive(Clone, Copy)]
pub(crate) struct Rules(pub(crate) Option<Flaw>);

impl Rules {
    pub(crate) fn has(self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }
}
