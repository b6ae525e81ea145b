//! The broken variants of the rules.

/// A way to break one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Rule 2: a listing counts however long it took.
    BelievesASlowListing,
    /// Rule 2: the time limit does not cover the GET.
    BelievesASlowRead,
    /// Rule 3: a 409 counts as success.
    Takes409ForSuccess,
    /// Rule 3: a 412 counts as the owner's own earlier attempt, without a read.
    Takes412ForSuccess,
    /// Rule 3: after a timeout, other bytes are proposed under the same number.
    ProposesOtherBytes,
    /// Rule 3: a fenced owner deletes the uploads of its proposal.
    DiscardsUploadsWhenFenced,
    /// Rule 3: a fenced owner tries the next number.
    SkipsATakenNumber,
    /// Rule 4: a commit does not wait for its uploads.
    CommitsBeforeUploading,
    /// Rule 5: an attach does not list again.
    DoesNotListAgain,
    /// Rule 5: an attach checks that its predecessor still exists, and does not list.
    ChecksItsPredecessor,
    /// Rule 5: an attach ignores the stored generation.
    IgnoresTheGeneration,
    /// Rule 7: an attach index is deleted like any other.
    DeletesAttachIndexes,
    /// Rule 7: a purge deletes the attach indexes of the deleted tenant.
    PurgesAttachIndexes,
    /// Rule 8: a superseded index is deleted although its inline layer is named.
    ForgetsInlineLayers,
    /// Rule 8: a retired index does not keep its layers.
    ForgetsRetiredLayers,
    /// Rule 8: garbage is judged by a proposal that is not confirmed.
    SweepsByAProposal,
    /// Rule 8: a sweep takes objects of higher generations.
    SweepsHigherGenerations,
    /// Rule 8: a sweep takes indexes above its own, whose keys show no generation.
    SweepsLaterIndexes,
    /// Rule 8: a sweep takes the owner's upload that awaits its commit.
    SweepsItsOwnUpload,
    /// Rule 9: a superseded index is deleted at once.
    DeletesIndexesAtOnce,
    /// Rule 11: a change is written with no attach before it.
    ChangesWithoutAnAttach,
    /// Rule 11: the leader does not check that it still leads.
    DeposedLeaderOrders,
    /// Rule 11: an attachment passes a head check while its change is on its way.
    PassesACheckDuringAChange,
    /// Rule 12: a new leader answers from a head that is not released.
    AnswersFromAnUnreleasedHead,
}
