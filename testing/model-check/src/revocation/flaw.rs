//! Ways to break the rules of the serving lease.

/// A way to break one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// S1: a lease runs from the answer, and not from the sending of the request.
    LeaseRunsFromTheAnswer,
    /// S2: a new leader renews a lapsed lease with no head check.
    RenewsUnchecked,
    /// S2: the leader renews what it has revoked.
    RenewsRevoked,
    /// S2: the leader renews an owner again after it has opened a successor.
    RenewsReplaced,
    /// S3: a read of the revocations revives a lease that has lapsed.
    ExtendsLapsed,
    /// S3: it is enough that the lease was running when that read was sent.
    ExtendsIfRunningAtSending,
    /// S4: the head check alone gives a lease.
    HeadCheckAlone,
    /// S4: the head is checked before the revocations.
    HeadCheckFirst,
    /// S5: a revocation leaves the store while the leader relies on it.
    RemovedWhileReliedOn,
    /// S5: the wait begins before the store has the revocation.
    WaitsWithoutTheStore,
    /// S5: the wait begins before the records have it.
    WaitsWithoutTheRecords,
    /// S5: the leader does not read the records again after the wait.
    RecordsNotReadAgain,
    /// S5: the wait has no margin for drift.
    NoMargin,
    /// S5: there is no wait, as if a refused connection were proof of a crash.
    NoWait,
    /// S5: a leader relies on a revocation that was withdrawn, or is of an earlier term.
    ReliesOnInherited,
    /// S6: the leader opens an attachment whose attach is not confirmed.
    OpensUnconfirmed,
    /// S6: the end of any lower generation spares the wait.
    AnyLowerEndCounts,
    /// S6: the end of an attachment that never opened spares the wait.
    UnopenedEndCounts,
    /// S6: a successor opens by itself as soon as it has attached.
    SuccessorDoesNotWait,
    /// S6: an owner that has handed over answers for as long as its lease is renewed.
    RenewedAfterHandOver,
    /// S7: an owner commits a release and goes on answering.
    ServesAfterRelease,
    /// S7: an attachment that could not open commits a release.
    UnopenedReleases,
    /// S7: an attach copies the flag `released` into its own index.
    AttachKeepsRelease,
}
