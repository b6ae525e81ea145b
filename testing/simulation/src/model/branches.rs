//! What a branch or a restored tenant must be: its source's saved history up to one position.

use tidewell_index::RootSummary;
use tidewell_types::{Incarnation, Lsn, TenantName};

use super::{Id, Name, Retirement, Tenant};
use crate::tally::{count, demand, fail};
use crate::world;

/// The tenant that `root` must describe, if it is the first index of a branch.
pub(super) fn new_branch(head: Option<&RootSummary>, root: &RootSummary) -> Option<Tenant> {
    let is_new = head?.incarnation.is_none() && root.restored_from.is_none();
    let source = root.source.as_ref().filter(|_| is_new && root.incarnation.is_some())?;
    let (name, lsn) = (&root.tenant, source.branch_point);
    let parent = Id(source.namespace.tenant.clone(), source.incarnation);
    count("done: branches");
    if super::name(&parent.0, |it| it.living) != Some(parent.1) {
        count("reached: a branch was made of a parent that had just gone");
    }
    let is_asked_for = |(asked, at): &(TenantName, Option<Lsn>)| {
        *asked == parent.0 && at.is_none_or(|at| at == lsn)
    };
    demand!(
        super::name(name, |it| it.requests.branches_sent.iter().any(is_asked_for)),
        "Names",
        "{name} was branched from {parent} at {lsn}, which nobody asked for"
    );
    let branch = super::tenant(&parent, |parent| {
        if parent.source.is_some() {
            count("reached: a branch of a branch");
        }
        // The parent may have moved on since it lent.
        let is_inherited =
            root.horizon <= parent.horizon && parent.settings.contains(&root.settings);
        demand!(
            is_inherited,
            "Horizon",
            "{name} has a horizon or settings that its parent had not"
        );
        Tenant { horizon: root.horizon, settings: vec![root.settings], ..parent.cut(root, lsn) }
    });
    Some(Tenant { source: Some((parent, lsn)), ..branch })
}

impl Name {
    /// Notes a restore to `lsn`, or else an undo, that is about to be sent. Returns the version.
    pub fn begin_restoring(&mut self, lsn: Option<Lsn>, grace_seconds: u64) -> u64 {
        self.requests.restores_sent.push((lsn, world::wall_seconds(0) + grace_seconds));
        self.version
    }

    /// Confirms the living tenant, and returns what it was branched from.
    pub fn branched(&mut self, name: &TenantName) -> (Id, Lsn) {
        let source = self.confirm_living(name).source.clone();
        source.unwrap_or_else(|| fail("Names", format!("{name} was branched, but is no branch")))
    }

    /// Whether the living tenant's last restore is still within its grace.
    pub fn must_be_undoable(&self) -> bool {
        let last = self.last_replaced().map(|number| &self.retired[&number]);
        last.is_some_and(|last| world::wall_seconds(0) < last.kept_until_seconds)
    }

    fn last_replaced(&self) -> Option<u64> {
        let is_own = |(_, it): &(_, &Retirement)| it.restored_in == Some(self.created);
        self.retired.iter().rfind(is_own).map(|(&number, _)| number)
    }

    pub(super) fn restore_written(
        &mut self,
        old: Incarnation,
        head: &RootSummary,
        root: &RootSummary,
    ) {
        let unasked = || -> ! {
            fail("Names", format!("{}/{old} is gone, which nobody asked for", root.tenant))
        };
        let (Some(from), Some(new)) = (root.restored_from, root.incarnation) else { unasked() };
        let is_undo = from.number != head.number;
        let asked = (!is_undo).then_some(from.lsn);
        let request = self.requests.restores_sent.iter().find(|(lsn, _)| *lsn == asked);
        let &(_, kept_until_seconds) = request.unwrap_or_else(|| unasked());
        let (source, lsn) = if is_undo {
            count("done: undoes of a restore");
            let last = self.last_replaced().filter(|&number| number == from.number);
            let undone = last.and_then(|it| self.retired.remove(&it)).unwrap_or_else(|| unasked());
            (undone.incarnation, self.tenants[&undone.incarnation].durable().lsn)
        } else {
            count("done: restores to a position");
            (old, from.lsn)
        };
        let mut tenant = self.tenants[&source].cut(root, lsn);
        // An undo must not take back a change of the settings that followed the restore.
        tenant.settings = Vec::from_iter(self.tenants[&old].settings.last().copied());
        demand!(tenant.settings == [root.settings], "Names", "{} lost its settings", root.tenant);
        tenant.may_be_deleted = self.is_being_deleted;
        tenant.taken_over(root);
        self.tenants.insert(new, tenant);
        self.tenants.entry(old).and_modify(|old| old.may_be_deleted = true);
        self.confirmed = self.confirmed.and(Some(new));
        let restored_in = Some(root.created);
        self.retired
            .insert(head.number, Retirement { incarnation: old, kept_until_seconds, restored_in });
    }
}

impl Tenant {
    /// The saved history up to `lsn`, which goes on from the durable mark of `root`.
    fn cut(&self, root: &RootSummary, lsn: Lsn) -> Tenant {
        demand!(
            root.durable.lsn == lsn && lsn <= self.durable().lsn,
            "Durability",
            "{} begins at {}, which is not {lsn} of a log that was saved up to {}",
            root.tenant,
            root.durable,
            self.durable()
        );
        let (mut history, end) = self.history.up_to(self.history.at(self.durable, lsn));
        Tenant {
            durable: history.fork(end, root.durable),
            history,
            horizon: self.horizon,
            settings: Vec::from_iter(self.settings.last().copied()),
            landings: self.landings.up_to(lsn),
            source: self.source.clone(),
            ..Tenant::default()
        }
    }

    /// Whether some owner began with a log that ended below `lsn`.
    pub fn has_had_less_than(&self, lsn: Lsn) -> bool {
        self.owners.values().any(|owner| owner.first_durable < lsn)
    }
}
