//! Decides what a confirmed commit allows to be deleted without a sweep (rules 7 to 9).

use std::sync::{Arc, Weak};

use foldhash::HashSet;
use tidewell_layer::{Layer, ObjectName};

use crate::index::Header;
use crate::keys;

/// Objects that a confirmed commit left unnamed. Nothing else can make one.
#[derive(Debug)]
pub struct Dropped {
    pub(crate) layers: Vec<Arc<Layer>>,
    /// Those of the layers whose objects must stay for now. Only their local copies can go.
    pub(crate) spared: HashSet<ObjectName>,
    /// The keys of chunks and of superseded indexes, which no reader holds.
    pub(crate) unpinned: Vec<String>,
    /// Lives as long as the committer.
    pub(crate) committer: Weak<()>,
}

impl Dropped {
    pub(crate) fn nothing() -> Dropped {
        Dropped {
            layers: Vec::new(),
            spared: HashSet::default(),
            unpinned: Vec::new(),
            committer: Weak::new(),
        }
    }

    /// The layers among them.
    pub fn layers(&self) -> &[Arc<Layer>] {
        &self.layers
    }

    /// Whether there is nothing to delete, not even a superseded index.
    pub fn is_empty(&self) -> bool {
        self.layers.is_empty() && self.unpinned.is_empty()
    }

    /// Adds what the commit of `header` dropped, and the indexes that it has made old enough.
    pub(crate) fn add(
        &mut self,
        header: &Header,
        layers: Vec<Arc<Layer>>,
        chunks: Vec<ObjectName>,
        spent: &mut SpentIndexes,
    ) {
        for layer in layers {
            let place = layer.place.index_number();
            if may_be_named_elsewhere(header, &layer.object) {
                self.spared.insert(layer.object.clone());
            } else if let Some(number) = place.filter(|&it| is_among_newest_two(header, it)) {
                self.spared.insert(layer.object.clone());
                spent.0.push((number, Arc::downgrade(&layer)));
            }
            self.layers.push(layer);
        }
        let chunks = chunks.iter().filter(|chunk| !may_be_named_elsewhere(header, chunk));
        self.unpinned.extend(chunks.map(keys::chunk));

        let is_free = |(number, layer): &mut (u64, Weak<Layer>)| {
            !is_among_newest_two(header, *number) && layer.strong_count() == 0
        };
        for (number, _) in spent.0.extract_if(.., is_free) {
            if header.retired.iter().all(|retired| retired.number != number) {
                self.unpinned.push(keys::index(header.tenant(), number));
            }
        }
    }
}

/// Whether a retired index or a branch may name the object. Only a sweep can find that out.
fn may_be_named_elsewhere(header: &Header, object: &ObjectName) -> bool {
    object.namespace != header.namespace
        || header.may_have_borrowers()
        || header.retired.iter().any(|retired| object.generation <= retired.highest_generation)
}

/// Rule 9 always keeps these. A number above the header's counts too.
pub(crate) fn is_among_newest_two(header: &Header, number: u64) -> bool {
    number.saturating_add(1) >= header.number
}

/// An attachment's indexes that hold no layer that is still named, and are too new to be deleted.
/// Each comes with the inline layer that it had, which a reader may still hold.
pub(crate) struct SpentIndexes(Vec<(u64, Weak<Layer>)>);

impl SpentIndexes {
    /// For a committer that begins with an attach index, or with the change that follows one.
    pub(crate) fn starting_at(header: &Header) -> SpentIndexes {
        SpentIndexes(Vec::from_iter(
            (!header.is_attach_index()).then(|| (header.number, Weak::new())),
        ))
    }

    pub(crate) fn add_without_layer(&mut self, number: u64) {
        self.0.push((number, Weak::new()));
    }
}
