//! The broken variants of the model.

/// A way to break one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The parent lends before the branch's name has been attached.
    LendsBeforeTheAttach,
    /// A branch is made from an index that does not list it.
    LoanIsNotListed,
    /// A loan is reported before its key is stored.
    LoanHasNoKey,
    /// A branch's first commit lands although its name has been attached again.
    BranchIgnoresLaterAttaches,
    /// A commit deletes what it drops although there are borrowers.
    CommitIgnoresBorrowers,
    /// A branch deletes the borrowed layers that it drops.
    CommitDeletesBorrowed,
    /// A deletion drops the borrowers and their keys.
    TombstoneForgetsBorrowers,
    /// A forced change does not list the borrowers again.
    ForceIgnoresKeys,
    /// A walk takes a branch that is being made for one that names nothing.
    WalkPassesPending,
    /// A walk does not go on to the borrowers' borrowers.
    WalkReadsOnlyChildren,
    /// A walk does not go on below a deleted branch.
    WalkEndsAtTombstones,
    /// A walk leaves out the borrowers' retired indexes.
    WalkIgnoresRetired,
    /// A borrower is dropped although it names layers of the lender's ancestors.
    OnlyOwnLayersAreLent,
    /// A purge counts as the last although there are borrowers.
    PurgeIsNotRepeated,
    /// No borrower is ever dropped.
    BorrowersStay,
}

impl Flaw {
    /// Every flaw.
    pub const ALL: [Flaw; 15] = [
        Flaw::LendsBeforeTheAttach,
        Flaw::LoanIsNotListed,
        Flaw::LoanHasNoKey,
        Flaw::BranchIgnoresLaterAttaches,
        Flaw::CommitIgnoresBorrowers,
        Flaw::CommitDeletesBorrowed,
        Flaw::TombstoneForgetsBorrowers,
        Flaw::ForceIgnoresKeys,
        Flaw::WalkPassesPending,
        Flaw::WalkReadsOnlyChildren,
        Flaw::WalkEndsAtTombstones,
        Flaw::WalkIgnoresRetired,
        Flaw::OnlyOwnLayersAreLent,
        Flaw::PurgeIsNotRepeated,
        Flaw::BorrowersStay,
    ];

    /// Whether it leaves garbage, and loses nothing.
    pub fn only_leaks(self) -> bool {
        matches!(self, Flaw::PurgeIsNotRepeated | Flaw::BorrowersStay)
    }
}
