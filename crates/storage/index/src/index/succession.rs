//! Dates the passing of a name from one tenant to the next, so that servers can tell their tokens apart.

use tidewell_types::{Generation, IndexState, TenantName};

use super::header::Header;

/// Both times are 0 in a name that has had only one tenant and no deletion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Succession {
    /// Tokens that were issued before this are for earlier tenants. A tombstone keeps the last tenant's.
    pub tokens_from_unix_ms: u64,
    /// When the last tenant was deleted, or 0 while the name has a tenant.
    pub deleted_unix_ms: u64,
    /// The generation that created the last tenant, if a restore has since given it another namespace.
    pub origin: Option<Generation>,
}

impl Succession {
    /// The time of a change: the server's, unless the leader's is over a second nearer to the store's.
    /// The store's own reading is too coarse to use. A clock that is not known is 0.
    pub(crate) fn now_ms(server_ms: u64, leader_ms: u64, store_seconds: u64) -> u64 {
        let error = |ms: u64| (ms / 1000).abs_diff(store_seconds);
        let are_known = leader_ms > 0 && store_seconds > 0;
        if are_known && error(leader_ms) + 1 < error(server_ms) { leader_ms } else { server_ms }
    }

    /// What follows `previous` if a change at `now_ms` leaves `state`, with the tenant of `source`.
    pub(crate) fn after(
        previous: &Header,
        state: IndexState,
        source: &Header,
        now_ms: u64,
    ) -> Succession {
        let Succession { tokens_from_unix_ms, deleted_unix_ms, .. } = previous.succession;
        let is_same_tenant =
            source.state != IndexState::Tombstone && source.identity() == previous.identity();
        let origin = source.succession.origin.filter(|_| source.tenant() == previous.tenant());
        match (previous.state, state) {
            (IndexState::Tombstone, IndexState::Tombstone) => previous.succession,
            (_, IndexState::Tombstone) => {
                Succession { deleted_unix_ms: now_ms, ..previous.succession }
            }
            (IndexState::Live, _) => previous.succession,
            _ if is_same_tenant => Succession { tokens_from_unix_ms, deleted_unix_ms: 0, origin },
            _ => {
                // A damaged index may have lost both times.
                let known = previous.succession_with(source).tokens_from_unix_ms;
                // An earlier version's tombstone, or an adoption's, does not say when its tenant went.
                let had_tenant =
                    previous.state == IndexState::Tombstone && previous.incarnation.0 > 0;
                let deleted_unix_ms =
                    if had_tenant && deleted_unix_ms == 0 { now_ms } else { deleted_unix_ms };
                // A clock that was ahead at the deletion must not lock the new tenant's users out.
                let tokens_from_unix_ms = known.max(deleted_unix_ms).min(now_ms);
                Succession { tokens_from_unix_ms, deleted_unix_ms: 0, origin }
            }
        }
    }
}

impl Header {
    /// What tells its tenant from all others, even after a restore into another namespace.
    pub(crate) fn identity(&self) -> (&TenantName, Generation) {
        (self.tenant(), self.succession.origin.unwrap_or(self.namespace.created))
    }

    /// The later of each of its times and `other`'s, if that is an index of the same name.
    pub(super) fn succession_with(&self, other: &Header) -> Succession {
        let (own, theirs) = (self.succession, other.succession);
        if self.tenant() != other.tenant() {
            return own;
        }
        Succession {
            tokens_from_unix_ms: own.tokens_from_unix_ms.max(theirs.tokens_from_unix_ms),
            deleted_unix_ms: own.deleted_unix_ms.max(theirs.deleted_unix_ms),
            origin: theirs.origin,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewell_layer::Namespace;
    use tidewell_types::IndexState::{Damaged, Live, Tombstone};

    use super::*;

    fn unused() -> Header {
        Header::unused("shop".parse().unwrap())
    }

    fn changed(previous: &Header, state: IndexState, source: &Header, now_ms: u64) -> Header {
        let succession = Succession::after(previous, state, source, now_ms);
        Header { state, succession, ..previous.clone() }
    }

    fn created(previous: &Header, now_ms: u64) -> Header {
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
