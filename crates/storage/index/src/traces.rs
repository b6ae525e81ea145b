//! Tells whether an index has gone back, for those who act on its word without attaching it (rule F9).
//!
//! A floor, a marker and an object each come about only after a write of the index. All are gathered
//! before the index is read, so only a restore can leave the index behind one of them.

use tidewell_types::{FloorSet, Generation, Incarnation};

use crate::index::Decoded;
use crate::markers::Markers;
use crate::stored::{Found, IndexKey};
use crate::tombstone::newest_object;

/// All that shows how far a name has got, apart from its index.
pub(crate) struct Traces {
    floors: FloorSet,
    markers: Markers,
    /// See [`newest_object`].
    pub(crate) newest_object: Option<(Incarnation, Generation)>,
}

impl Traces {
    /// Gathers them and then reads the index, however long that takes. `ordered` has the controller's floors.
    pub(crate) async fn read(key: IndexKey<'_>, ordered: &FloorSet) -> (Traces, Found<Decoded>) {
        Traces::read_with(key, ordered, newest_object(key)).await
    }

    /// The same without the objects, whose walk takes a request for each generation. That is for
    /// looking again and again, after one whole look.
    pub(crate) async fn read_without_objects(
        key: IndexKey<'_>,
        ordered: &FloorSet,
    ) -> (Traces, Found<Decoded>) {
        Traces::read_with(key, ordered, async { None }).await
    }

    async fn read_with(
        key: IndexKey<'_>,
        ordered: &FloorSet,
        newest_object: impl Future<Output = Option<(Incarnation, Generation)>>,
    ) -> (Traces, Found<Decoded>) {
        let (own, _) = key.store.floors().of(key.tenant, Generation(0));
        let floors = own.iter().chain(ordered.iter()).collect();
        let (markers, newest_object) =
            tokio::join!(biased; Markers::list(key.store, key.tenant), newest_object);
        (Traces { floors, markers, newest_object }, key.read().await)
    }

    /// Whether `index` has gone back. Incarnations prove nothing here, since an accepted rollback can
    /// bring a deleted tenant back to life.
    pub(crate) fn refute(&self, index: &Decoded) -> bool {
        index.floor() < self.markers.demand_of(&self.floors)
            || self.markers.refuting(index).is_some()
            || self.newest_object.is_some_and(|(_, written)| written > index.generation())
    }

    /// The lowest generation of a tombstone that none of them would refute.
    pub(crate) fn next_generation(&self) -> Generation {
        let floor = self.floors.highest().max(self.markers.demand_of(&self.floors));
        let written = self.newest_object.map(|(_, written)| written).unwrap_or_default();
        let reached = floor.generation.max(self.markers.generation()).max(written);
        Generation(reached.0.saturating_add(1))
    }
}
