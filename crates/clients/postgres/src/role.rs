//! What each path of a data directory is to PostgreSQL, and so how it must be kept.
//!
//! A role follows from the path, and is not stored. All writes reach the tenant in their order, so a
//! sync has to wait for the bucket only if somebody outside may hear of what was written.

/// How a file is kept, or what a directory holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Root,
    /// A sync waits until every write so far is durable. Anything unknown has this role.
    Durable,
    /// In `pg_wal`. A sync waits for that file's writes, whoever has made them.
    Wal,
    /// A sync returns at once, since PostgreSQL needs only the order of the writes.
    Ordered,
    /// The same, and the file is stored in whole pages only.
    Relation,
    /// `pg_control` is durable, and is stored whole too, since half of it would fail its checksum.
    Control,
    /// A directory of relations.
    Database,
    /// A stored directory whose entries are local.
    Scratch,
    /// PostgreSQL would discard it at its next start, so it stays out of the tenant.
    Local,
}

impl Role {
    /// The role of an entry in a directory of this role.
    pub fn of_entry(self, name: &[u8], is_directory: bool) -> Role {
        match self {
            Role::Root => match name {
                b"postmaster.pid" | b"postmaster.opts" => Role::Local,
                _ if !is_directory => Role::Durable,
                b"base" | b"global" | b"pg_tblspc" => Role::Database,
                b"pg_wal" => Role::Wal,
                b"pg_xact" | b"pg_multixact" | b"pg_commit_ts" | b"pg_logical" => Role::Ordered,
                b"pg_subtrans" | b"pg_notify" | b"pg_serial" | b"pg_snapshots" => Role::Scratch,
                b"pg_stat_tmp" | b"pg_dynshmem" => Role::Scratch,
                _ => Role::Durable,
            },
            Role::Database if is_temporary(name) => Role::Local,
            Role::Database if is_directory => Role::Database,
            Role::Database if is_relation(name) => Role::Relation,
            Role::Database if name == b"pg_control" => Role::Control,
            Role::Database => Role::Durable,
            Role::Scratch => Role::Local,
            inherited => inherited,
        }
    }

    pub fn has_only_whole_pages(self) -> bool {
        matches!(self, Role::Relation | Role::Control)
    }
}

/// `NUMBER[_FORK][.SEGMENT]`
fn is_relation(name: &[u8]) -> bool {
    let Some(rest) = after_number(name) else { return false };
    let forks = [&b"_fsm"[..], b"_vm", b"_init"];
    let rest = forks.iter().find_map(|fork| rest.strip_prefix(*fork)).unwrap_or(rest);
    rest.is_empty() || rest.strip_prefix(b".").and_then(after_number) == Some(b"")
}

/// The files of sorts, the cache of the catalog, and temporary tables, which are `tBACKEND_RELATION`.
fn is_temporary(name: &[u8]) -> bool {
    let after_backend = name.strip_prefix(b"t").and_then(after_number);
    name.starts_with(b"pgsql_tmp")
        || name.starts_with(b"pg_internal.init")
        || after_backend.and_then(|rest| rest.strip_prefix(b"_")).is_some_and(is_relation)
}

fn after_number(text: &[u8]) -> Option<&[u8]> {
    let digits = text.iter().take_while(|byte| byte.is_ascii_digit()).count();
    (digits > 0).then(|| &text[digits..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_file_has_the_role_of_its_path() {
        for (path, role) in [
            ("postgresql.auto.conf", Role::Durable),
            ("pg_replslot/standby/state", Role::Durable),
            ("pg_twophase/000002E1", Role::Durable),
            ("global/pg_control", Role::Control),
            ("base/5/16384.bak", Role::Durable),
            ("base/5/table", Role::Durable),
            ("extension/16384", Role::Durable),
            ("pg_wal/000000010000000000000001", Role::Wal),
            ("pg_multixact/members/0000", Role::Ordered),
            ("global/1262", Role::Relation),
            ("base/5/16384_fsm.2", Role::Relation),
            ("pg_tblspc/9/PG_15_202209061/5/16384_init", Role::Relation),
            ("postmaster.pid", Role::Local),
            ("pg_subtrans/0000", Role::Local),
            ("base/5/t3_16384_vm", Role::Local),
            ("base/5/pg_internal.init.77", Role::Local),
            ("base/pgsql_tmp/pgsql_tmp7.0.fileset/0.0", Role::Local),
        ] {
            let (directories, file) = path.rsplit_once('/').unwrap_or(("", path));
            let directories = directories.split_terminator('/');
            let parent =
                directories.fold(Role::Root, |at, name| at.of_entry(name.as_bytes(), true));
            assert_eq!(parent.of_entry(file.as_bytes(), false), role, "{path}");
        }
    }
}
