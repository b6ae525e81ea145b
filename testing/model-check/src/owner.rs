//! What a process does once it has attached: upload, commit, read, delete and sweep.
//!
//! It mirrors `commit.rs`, `ledger.rs`, `deleter.rs` and `sweep.rs` of `tidewell-index`. An owner
//! judges by what it remembers and never looks at the stored index, except in [`Owner::refused`].

use crate::bucket::{Bucket, Index, Layer, Log, Name, Names, Put, Root, Who};
use crate::flaw::{Flaw, Rules};

/// A layer that has been uploaded, and waits for its turn to be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Uploaded {
    output: Name,
    inputs: Names,
    new_log: Log,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Owner {
    /// The last index that the store confirmed.
    pub(crate) confirmed: Root,
    /// What its writer has been told is durable.
    pub(crate) reported: Log,
    pub(crate) uploaded: Option<Uploaded>,
    /// The one open proposal. It stays for good if the owner is fenced.
    pub(crate) open: Option<Put>,
    /// Dropped by confirmed commits, and not yet deleted.
    pub(crate) dropped: Names,
    /// The layers of the snapshot that a read in progress holds.
    pub(crate) pinned: Names,
    pub(crate) is_fenced: bool,
    next_counter: u8,
}

impl Owner {
    pub(crate) fn new(confirmed: Root) -> Owner {
        Owner {
            confirmed,
            reported: confirmed.durable,
            uploaded: None,
            open: None,
            dropped: Names::default(),
            pinned: Names::default(),
            is_fenced: false,
            next_counter: 0,
        }
    }

    /// The index as it will be if the open proposal is committed.
    pub(crate) fn proposed(&self) -> Root {
        self.open.and_then(|put| put.body.live()).unwrap_or(self.confirmed)
    }

    fn outputs_of_proposal(&self) -> Names {
        self.proposed().layers.without(self.confirmed.layers)
    }

    /// Ingests one more change, and uploads it.
    pub(crate) fn flush(&mut self, who: Who, bucket: &mut Bucket, rules: Rules) {
        let changes = Log::only(self.proposed().durable.end() + 1, who);
        let output = self.upload(changes, 0, bucket, rules);
        self.uploaded = Some(Uploaded { output, inputs: Names::default(), new_log: changes });
    }

    /// Rewrites every layer as one, with an image at the horizon.
    pub(crate) fn compact(&mut self, bucket: &mut Bucket, rules: Rules) {
        let Root { layers: inputs, durable, mut horizon, .. } = self.confirmed;
        if rules.has(Flaw::CollectsBeforeTheHorizonIsCommitted) {
            horizon = durable.end().min(horizon + 1);
        }
        let images = inputs.iter().filter_map(|name| bucket.get(name)).map(|it| it.image_at);
        let image_at = images.fold(horizon, u8::max);
        let output = self.upload(bucket.replay(inputs, durable.end()), image_at, bucket, rules);
        self.uploaded = Some(Uploaded { output, inputs, new_log: Log::default() });
    }

    fn upload(&mut self, changes: Log, image_at: u8, bucket: &mut Bucket, rules: Rules) -> Name {
        let generation = if rules.has(Flaw::ReusesNames) { 1 } else { self.confirmed.generation };
        let name = Name { generation, counter: self.next_counter };
        self.next_counter += 1;
        bucket.upload(name, Layer { incarnation: self.confirmed.incarnation, changes, image_at });
        name
    }

    /// Proposes the uploaded layer, unless another commit has taken its inputs out meanwhile.
    pub(crate) fn propose_layer(&mut self, bucket: &mut Bucket, rules: Rules) {
        let Root { layers, durable, .. } = self.confirmed;
        let is_current = |it: &Uploaded| it.inputs.without(layers).is_empty();
        let Some(uploaded) = self.uploaded.take().filter(is_current) else { return };
        let layers = layers.without(uploaded.inputs).and(Names::from_iter([uploaded.output]));
        self.propose(Root { layers, durable: durable.with(uploaded.new_log), ..self.confirmed });
        if rules.has(Flaw::ReportsBeforeTheCommit) {
            self.reported = self.proposed().durable;
        }
        if rules.has(Flaw::DeletesBeforeTheCommit) {
            bucket.delete(uploaded.inputs);
        }
    }

    pub(crate) fn propose_horizon(&mut self, horizon: u8) {
        self.propose(Root { horizon, ..self.confirmed });
    }

    fn propose(&mut self, root: Root) {
        let body = Index::Live(Root { sequence: root.sequence + 1, ..root });
        self.open = Some(Put::new(Index::Live(self.confirmed), body));
    }

    pub(crate) fn confirm(&mut self) {
        let root = self.proposed();
        self.dropped = self.dropped.and(self.confirmed.layers.without(root.layers));
        (self.confirmed, self.reported, self.open) = (root, root.durable, None);
    }

    /// A copy of the proposal has drawn a 412, and the owner reads the index.
    pub(crate) fn refused(&mut self, bucket: &mut Bucket, rules: Rules) {
        let body = Index::Live(self.proposed());
        if bucket.index == body || rules.has(Flaw::TakesARefusalForSuccess) {
            self.confirm();
        } else if rules.has(Flaw::TakesAFreshToken) {
            self.open = Some(Put::new(bucket.index, body));
        } else {
            (self.is_fenced, self.uploaded) = (true, None);
            if rules.has(Flaw::DiscardsAnUnknownOutcome) {
                bucket.delete(self.outputs_of_proposal());
            }
        }
    }

    /// No reply has come. That settles nothing.
    pub(crate) fn timed_out(&self, bucket: &mut Bucket, rules: Rules) {
        if rules.has(Flaw::TakesATimeoutForFailure) {
            bucket.delete(self.outputs_of_proposal());
        }
    }

    pub(crate) fn delete_dropped(&mut self, bucket: &mut Bucket, rules: Rules) {
        let held =
            if rules.has(Flaw::DeletesUnderAReader) { Names::default() } else { self.pinned };
        let released = self.dropped.without(held);
        bucket.delete(released);
        self.dropped = self.dropped.without(released);
    }

    /// What a sweep would delete now. The real one first checks that it still owns the tenant, but
    /// may be fenced just after, so here even an owner that knows itself fenced may sweep.
    pub(crate) fn orphans(&self, bucket: &Bucket, rules: Rules) -> Names {
        let unless = |flaw, names| if rules.has(flaw) { Names::default() } else { names };
        let waiting = self.uploaded.iter().map(|it| it.output).collect();
        let needed = (self.confirmed.layers)
            .and(unless(Flaw::SweepsItsOwnUploads, waiting))
            .and(unless(Flaw::SweepsAnOpenProposal, self.outputs_of_proposal()))
            .and(unless(Flaw::SweepsUnderAReader, self.pinned));
        let ours = self.confirmed.generation;
        let judged = bucket.list(|name, _| match rules.0 {
            Some(Flaw::SweepsAHigherGeneration) => true,
            Some(Flaw::SweepsOnlyItsOwnGeneration) => name.generation == ours,
            _ => name.generation <= ours,
        });
        judged.without(needed)
    }
}
