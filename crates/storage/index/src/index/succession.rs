//! Tells the tenants of a name apart, so that a token reaches only its own.
//!
//! A tenant's id goes wherever its index goes. The times serve only tokens that name no id.

use tidewell_types::{Generation, HistoryGaps, IndexState, TenantId, TokenRule};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::header::Header;

/// Which tenant a name has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Succession {
    /// The tenant's id. A tombstone keeps the last tenant's, or has 0.
    pub id: TenantId,
    /// Tokens that were issued before this are for earlier tenants. A tombstone keeps the last tenant's.
    pub tokens_from_unix_ms: u64,
    /// When the tenant got the name, or 0 if an earlier version gave it.
    pub named_unix_ms: u64,
    /// When the last tenant was deleted, or 0 while the name has a tenant.
    pub deleted_unix_ms: u64,
    /// Tokens that were issued within these may be for a tenant that only a former cluster knew.
    pub gaps: HistoryGaps,
}

impl Succession {
    /// The time of a change: the server's, unless the leader's is over a second nearer to the store's.
    /// The store's own reading is too coarse to use. A clock that is not known is 0.
    pub(crate) fn now_ms(server_ms: u64, leader_ms: u64, store_seconds: u64) -> u64 {
        let error = |ms: u64| (ms / 1000).abs_diff(store_seconds);
        let are_known = leader_ms > 0 && store_seconds > 0;
        if are_known && error(leader_ms) + 1 < error(server_ms) { leader_ms } else { server_ms }
    }

    /// What follows the attach index `previous` if a change at `now_ms` leaves `state`, with the
    /// tenant of `source`. A live tenant stays the same tenant, whatever is restored into it.
    pub(crate) fn after(
        previous: &Header,
        state: IndexState,
        source: &Header,
        now_ms: u64,
    ) -> Succession {
        let is_restored =
            source.state != IndexState::Tombstone && source.tenant() == previous.tenant();
        match (previous.state, state) {
            (IndexState::Tombstone, IndexState::Tombstone) => previous.succession,
            (_, IndexState::Tombstone) => {
                Succession { deleted_unix_ms: now_ms, ..previous.succession }
            }
            (IndexState::Live, _) => previous.succession,
            _ if is_restored && previous.has_tenant_of(source) => {
                Succession { deleted_unix_ms: 0, ..previous.succession }
            }
            _ => {
                let id = if is_restored { source.succession.id } else { previous.nonce().into() };
                let deleted_unix_ms = previous.succession.deleted_unix_ms;
                // A damaged index may have lost both times.
                let known = previous.succession_with(source);
                // An earlier version's tombstone, or an adoption's, does not say when its tenant went.
                let had_tenant =
                    previous.state == IndexState::Tombstone && previous.incarnation.0 > 0;
                let deleted_unix_ms =
                    if had_tenant && deleted_unix_ms == 0 { now_ms } else { deleted_unix_ms };
                // A clock that was ahead at the deletion must not lock the new tenant's users out.
                let tokens_from_unix_ms =
                    known.tokens_from_unix_ms.max(deleted_unix_ms).min(now_ms);
                let gaps = if is_restored { known.gaps } else { HistoryGaps::default() };
                Succession {
                    id,
                    tokens_from_unix_ms,
                    named_unix_ms: now_ms,
                    deleted_unix_ms: 0,
                    gaps,
                }
            }
        }
    }

    /// This, for a tenant that takes the pages of `source`. Those come from the backup of another
    /// cluster, where they are known to have had the name until `named_until_ms`.
    ///
    /// A token from before this tenant got the name may be for any tenant that had it over there, so
    /// it stays valid only if it is sure to be for `source`.
    pub(crate) fn importing(
        self,
        source: Succession,
        named_until_ms: u64,
        now_ms: u64,
    ) -> Succession {
        let named_unix_ms = if self.named_unix_ms == 0 { now_ms } else { self.named_unix_ms };
        let gaps = source.gaps.iter().chain([[named_until_ms, named_unix_ms]]);
        let from_unix_ms = source.tokens_from_unix_ms.min(named_unix_ms);
        Succession {
            tokens_from_unix_ms: self.tokens_from_unix_ms.max(from_unix_ms),
            named_unix_ms,
            gaps: self.gaps.with(gaps.map(|[from, until]| [from, until.min(named_unix_ms)])),
            ..self
        }
    }
}

impl Header {
    /// Whether a restore of `source` over this index brings in a tenant of whose name this cluster
    /// does not know the history.
    pub(crate) fn would_import(&self, source: &Header) -> bool {
        let is_foreign = self.succession.id != source.succession.id
            && !self.ancestry.contains(&source.attachment());
        match self.state {
            IndexState::Live => is_foreign,
            state => state == IndexState::Tombstone && (is_foreign || self.incarnation.0 == 0),
        }
    }

    /// Which tokens are for its tenant.
    pub fn token_rule(&self) -> TokenRule {
        let Succession { id, tokens_from_unix_ms: from_unix_ms, gaps, .. } = self.succession;
        TokenRule { id, from_unix_ms, gaps }
    }

    /// The id of a tenant whose index was stored without one, and that was first created in `origin`.
    ///
    /// A generation tells tenants apart only within one cluster, so the oldest listed attachment adds
    /// the randomness. All indexes of a name's first 32 attachments agree on it, in backups too.
    pub(super) fn derived_id(&self, origin: Generation) -> TenantId {
        let oldest = self.ancestry.first().copied().unwrap_or_default();
        TenantId(xxh3_64_with_seed(&oldest.nonce.0.to_le_bytes(), origin.0))
    }

    /// Whether `earlier` describes the same tenant. Two [derived](Header::derived_id) ids of one
    /// tenant can differ, so an ancestor in the same namespace counts too.
    fn has_tenant_of(&self, earlier: &Header) -> bool {
        self.succession.id == earlier.succession.id
            || self.namespace == earlier.namespace && self.ancestry.contains(&earlier.attachment())
    }

    /// The id of `other`, the later of each of their times and the gaps of both, if that is an index
    /// of the same name.
    pub(super) fn succession_with(&self, other: &Header) -> Succession {
        let (own, theirs) = (self.succession, other.succession);
        if self.tenant() != other.tenant() {
            return own;
        }
        Succession {
            id: theirs.id,
            named_unix_ms: theirs.named_unix_ms,
            tokens_from_unix_ms: own.tokens_from_unix_ms.max(theirs.tokens_from_unix_ms),
            deleted_unix_ms: own.deleted_unix_ms.max(theirs.deleted_unix_ms),
            gaps: own.gaps.with(theirs.gaps.iter()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewell_layer::Namespace;
    use tidewell_types::IndexState::{Damaged, Live, Tombstone};
    use tidewell_types::Nonce;

    use super::*;

    fn unused() -> Header {
        Header::unused("shop".parse().unwrap())
    }

    fn changed(previous: &Header, state: IndexState, source: &Header, now_ms: u64) -> Header {
        let succession = Succession::after(previous, state, source, now_ms);
        Header { state, succession, ..previous.clone() }
    }

    fn created(previous: &Header, now_ms: u64) -> Header {
        let previous = &previous.attached(Generation(now_ms), Nonce(now_ms.into()));
        let namespace =
            Arc::new(Namespace { tenant: previous.tenant().clone(), created: Generation(now_ms) });
        Header { namespace, ..changed(previous, Live, &unused(), now_ms) }
    }

    fn deleted(previous: &Header, now_ms: u64) -> Header {
        changed(previous, Tombstone, &unused(), now_ms)
    }

    fn tokens_from(header: &Header) -> u64 {
        header.succession.tokens_from_unix_ms
    }

    #[test]
    fn a_tenant_takes_the_tokens_since_the_deletion_of_the_last_other_tenant() {
        let first = created(&unused(), 10);
        assert_eq!(tokens_from(&first), 0);
        assert_eq!(tokens_from(&changed(&deleted(&first, 20), Live, &first, 30)), 0);

        let second = created(&deleted(&deleted(&first, 20), 25), 30);
        assert_eq!(tokens_from(&second), 20);
        assert_eq!(tokens_from(&changed(&second, Live, &first, 40)), 20);
        assert_eq!(tokens_from(&changed(&deleted(&second, 40), Live, &second, 50)), 20);
        assert_eq!(tokens_from(&changed(&deleted(&second, 40), Live, &first, 50)), 40);

        let lost = Header { state: Damaged, ..unused() };
        assert_eq!(tokens_from(&changed(&lost, Live, &second, 50)), 20);
        assert_eq!(tokens_from(&unused().with_tenant_of(&second)), 20);
        let branch = Header::unused("branch".parse().unwrap());
        assert_eq!(tokens_from(&changed(&branch, Live, &second, 50)), 0);
    }

    #[test]
    fn only_a_creation_or_a_branch_makes_a_new_id() {
        let id = |header: &Header| header.succession.id;
        let first = created(&unused(), 10);
        let second = created(&deleted(&first, 20), 30);
        assert_ne!(id(&first), id(&second));
        let lost = Header { state: Damaged, ..unused() };
        for vacant in [unused(), deleted(&first, 20), deleted(&second, 40), lost] {
            assert_eq!(id(&changed(&vacant, Live, &first, 50)), id(&first));
        }
        assert_eq!(id(&changed(&second, Live, &first, 50)), id(&second));
        assert_eq!(id(&unused().with_tenant_of(&second)), id(&second));
        let branch = Header::unused("branch".parse().unwrap()).attached(Generation(1), Nonce(7));
        assert_eq!(id(&changed(&branch, Live, &second, 50)), TenantId(7));
    }

    #[test]
    fn a_derived_id_differs_between_clusters_and_between_the_tenants_of_a_name() {
        let (here, there) = (created(&unused(), 10), created(&unused(), 11));
        let id = here.derived_id(Generation(1));
        assert_eq!(here.attached(Generation(12), Nonce(12)).derived_id(Generation(1)), id);
        assert_ne!(there.derived_id(Generation(1)), id);
        assert_ne!(here.derived_id(Generation(2)), id);
    }

    #[test]
    fn an_ancestor_with_another_derived_id_is_still_the_same_tenant() {
        let mut kept = created(&unused(), 10);
        let tombstone = deleted(&kept.attached(Generation(11), Nonce(11)), 20);
        kept.succession.id = TenantId(99);
        let undeleted = changed(&tombstone, Live, &kept, 30);
        assert_eq!(undeleted.token_rule(), tombstone.token_rule());
    }

    #[test]
    fn after_an_undated_deletion_a_tenant_takes_only_tokens_since_its_creation() {
        let undated = Header { incarnation: tidewell_types::Incarnation(3), ..unused() };
        assert_eq!(tokens_from(&created(&undated, 30)), 30);
    }

    #[test]
    fn a_server_whose_clock_alone_is_wrong_dates_a_change_by_the_others() {
        let dated =
            [1000, 50_400, 650_000].map(|server_ms| Succession::now_ms(server_ms, 50_390, 50));
        assert_eq!(dated, [50_390, 50_400, 50_390]);
        assert_eq!(
            [1000, 650_000].map(|leader| Succession::now_ms(50_400, leader, 50)),
            [50_400; 2]
        );
        assert_eq!([1, 650].map(|store| Succession::now_ms(50_400, 49_990, store)), [50_400; 2]);
    }

    #[test]
    fn a_deletion_that_was_dated_in_the_future_does_not_lock_the_next_tenant_out() {
        assert_eq!(tokens_from(&created(&deleted(&created(&unused(), 10), 9000), 30)), 30);
    }
}
