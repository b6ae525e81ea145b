//! Finds out from the bucket whether another controller has replaced a lone one.
//!
//! Two controllers without a common etcd share only the bucket. Each stores a [`Claim`] whose number
//! is above all that it has listed, and a lone controller stops leading once it lists a higher one.
//! A dead controller's late write follows a listing from before its death. So it can equal the number
//! of its successor's claim, and cannot exceed it.

use tidewell_protocol::control::{Claim, GiveWay};
use tidewell_types::{ClusterId, RevocationId};
use tokio_util::sync::CancellationToken;

/// All controllers on etcd have this nonce, since their election keeps two from leading at once.
const ELECTED_NONCE: u32 = 0;

/// What one run of a controller has claimed. It outlasts the run's terms.
pub(crate) struct Claimant {
    cluster: ClusterId,
    /// Controllers on etcd elect their leader there, and claim only to stop a lone predecessor.
    pub(crate) is_alone: bool,
    nonce: u32,
    own: Option<Claim>,
    has_listed: bool,
    pub(crate) replaced: CancellationToken,
}

impl Claimant {
    pub(crate) fn new(cluster: ClusterId, is_alone: bool, nonce: u32) -> Claimant {
        let nonce = if is_alone { nonce.max(ELECTED_NONCE + 1) } else { ELECTED_NONCE };
        let replaced = CancellationToken::new();
        Claimant { cluster, is_alone, nonce, own: None, has_listed: false, replaced }
    }

    pub(crate) fn is_replaced(&self) -> bool {
        self.replaced.is_cancelled()
    }

    pub(crate) fn own_id(&self) -> Option<RevocationId> {
        self.own.map(|it| it.id(self.cluster))
    }

    /// Whether a claim was made on these records, or on a snapshot of their disk.
    pub(crate) fn has_same_records(&self, id: RevocationId) -> bool {
        Claim::from_id(id, self.cluster).is_some_and(|it| it.nonce == self.nonce)
    }

    /// The claims in a listing whose controllers may still run, because no election keeps them from it.
    pub(crate) fn predecessors(&self, listed: &[RevocationId]) -> Vec<RevocationId> {
        let is_anothers = |&id: &_| {
            Claim::from_id(id, self.cluster)
                .is_some_and(|it| self.is_alone || it.nonce != self.nonce)
        };
        listed.iter().copied().filter(is_anothers).collect()
    }

    /// Takes in a successor's word of its claim, as a listing would. Says whether it was meant, and stops.
    pub(crate) fn give_way(&mut self, &GiveWay { replaced, by }: &GiveWay) -> bool {
        let [replaced, by] = [replaced, by].map(|id| Claim::from_id(id, self.cluster));
        let is_meant = self.is_alone && replaced.is_some_and(|it| it.nonce == self.nonce);
        let is_later = self.own.zip(by).is_some_and(|(own, by)| by.number > own.number);
        if is_meant && is_later {
            self.replaced.cancel();
        }
        is_meant && self.is_replaced()
    }

    /// Whether a controller outside its etcd may be attaching tenants too. Nothing shows that a lone
    /// predecessor has stopped, so this lasts for as long as the bucket has a claim.
    pub(crate) fn may_have_rival(&self) -> bool {
        self.is_alone || !self.has_listed || self.own.is_some()
    }

    /// Takes in a listing of `revoked/`, and leaves in it only what may be removed. It returns the id of a
    /// claim that must be stored before that removal, unless the bucket has it already.
    pub(crate) fn review(&mut self, listed: &mut Vec<RevocationId>) -> Option<RevocationId> {
        self.has_listed = true;
        let claims =
            Vec::from_iter(listed.iter().filter_map(|&id| Claim::from_id(id, self.cluster)));
        let rival = claims.iter().filter(|&&it| Some(it) != self.own).map(|it| it.number).max();
        let own = match self.own {
            Some(own) if self.is_alone && rival > Some(own.number) => {
                self.replaced.cancel();
                listed.clear();
                return None;
            }
            Some(own) if rival < Some(own.number) => own,
            None if rival.is_none() && !self.is_alone => return None,
            _ => Claim { number: rival.unwrap_or(0).saturating_add(1), nonce: self.nonce },
        };
        self.own = Some(own);
        let stored = own.id(self.cluster);
        listed.retain(|&id| id != stored);
        (!claims.contains(&own)).then_some(stored)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER: ClusterId = ClusterId(7);

    /// Has the controller list the bucket, and store and remove what it then would.
    fn check(claimant: &mut Claimant, bucket: &mut Vec<RevocationId>) {
        let mut removed = bucket.clone();
        bucket.extend(claimant.review(&mut removed));
        bucket.retain(|id| !removed.contains(id));
    }

    #[test]
    fn a_lone_controller_makes_way_for_one_that_began_later_with_or_without_etcd() {
        for is_alone in [true, false] {
            let (mut old, mut new) =
                (Claimant::new(CLUSTER, true, 9), Claimant::new(CLUSTER, is_alone, 1));
            let bucket = &mut Vec::new();
            for _ in 0..3 {
                check(&mut old, bucket);
                check(&mut new, bucket);
            }
            assert_eq!((old.is_replaced(), new.is_replaced(), bucket.len()), (true, false, 1));
        }
    }

    #[test]
    fn it_goes_on_after_a_late_write_of_its_predecessor_and_beside_another_clusters_claim() {
        let late = Claimant::new(CLUSTER, true, 9).review(&mut Vec::new()).unwrap();
        let foreign = Claim { number: 50, nonce: 1 }.id(ClusterId(8));
        let (mut living, bucket) = (Claimant::new(CLUSTER, true, 1), &mut Vec::new());
        for stray in [foreign, late, late, foreign] {
            bucket.push(stray);
            check(&mut living, bucket);
            assert_eq!((living.is_replaced(), bucket.len()), (false, 1));
        }
    }

    #[test]
    fn only_an_election_rules_a_predecessor_out_and_only_a_later_claim_stops_it() {
        let (mut old, bucket) = (Claimant::new(CLUSTER, true, 9), &mut Vec::new());
        check(&mut old, bucket);
        let replaced = bucket[0];
        assert_eq!(Claimant::new(CLUSTER, true, 9).predecessors(bucket), [replaced]);
        let mut new = Claimant::new(CLUSTER, false, 9);
        assert_eq!(new.predecessors(bucket), [replaced]);
        check(&mut new, bucket);
        assert_eq!(Claimant::new(CLUSTER, false, 5).predecessors(bucket), []);

        let (by, equal) = (bucket[0], Claim { number: 1, nonce: 4 }.id(CLUSTER));
        assert!(!old.give_way(&GiveWay { replaced, by: equal }));
        assert!(!old.give_way(&GiveWay { replaced: equal, by }) && !old.is_replaced());
        assert!(old.give_way(&GiveWay { replaced, by }) && old.is_replaced());
    }

    #[test]
    fn controllers_on_etcd_store_no_claim_of_their_own_accord_and_never_give_way() {
        let (mut elected, bucket) = (Claimant::new(CLUSTER, false, 1), &mut Vec::new());
        assert!(elected.may_have_rival());
        check(&mut elected, bucket);
        assert!(bucket.is_empty() && !elected.may_have_rival());
        for nonce in [2, 3] {
            let mut lone = Claimant::new(CLUSTER, true, nonce);
            check(&mut lone, bucket);
            check(&mut elected, bucket);
            check(&mut lone, bucket);
            assert_eq!((lone.is_replaced(), elected.is_replaced()), (true, false));
            assert!(elected.may_have_rival());
        }
    }
}
