//! The kernel's requests, and the mount.
//!
//! The kernel's write-back cache stays off, because it would reorder and tear the writes. Nothing
//! changes behind the kernel's back, so it may keep names, attributes and pages for as long as it
//! likes. Links of both kinds are refused: a tablespace outside the tenant would be in no cut.
//!
//! The kernel answers `sync` and `syncfs` by itself. PostgreSQL does not rely on them, but other
//! programs may, so their changes to its configuration and the like are durable before they return.
//!
//! The mount's own root lists as empty, and has the data directory as an entry that only its name
//! finds. So a program that cleans the directories above, such as `rm -r`, never reaches the database.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use fuser::{
    BackgroundSession, Config, FallocateFlags, FileAttr, FileHandle, FileType, FopenFlags,
    Generation, INodeNo, InitFlags, KernelConfig, LockOwner, Mode, MountOption, OpenFlags,
    RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry,
    ReplyOpen, ReplyWrite, Request, SecurityContext, Session, SessionACL, SetAttr, WriteFlags,
};
use futures::FutureExt;
use rustix::io::Errno;

use crate::busy_poll::BusyPoll;
use crate::layout::{BLOCK_BYTES, Ino, NO_PARENT, ROOT, Record};
use crate::role::Role;
use crate::tree::{Node, Tree};
use crate::{Error, FileSystem};

/// The name of the data directory inside a mount.
pub const DATA_DIRECTORY: &str = "data";
/// What the kernel calls the mount's root, and the data directory. PostgreSQL derives the key of its
/// shared memory from the low half of the latter, which must not be 0.
const COVER_NODE: INodeNo = INodeNo(1);
const DATA_NODE: INodeNo = INodeNo(1 << 63 | 1);
const TTL: Duration = Duration::from_secs(24 * 3600);
/// How many reads the kernel may have in flight. Its default of 12 would queue the backends' misses.
const MAX_BACKGROUND: u16 = 1024;
/// A listing's positions 1 and 2 follow `.` and `..`. An entry's is its inode's number plus this.
const DOT_ENTRIES: u64 = 2;

/// Who owns every file of a mount.
#[derive(Clone, Copy, Debug)]
pub struct Owner {
    /// The user's id.
    pub uid: u32,
    /// The group's id.
    pub gid: u32,
}

/// Fails unless this process may use FUSE. Call it before fencing a primary that does work.
pub fn check_fuse() -> Result<(), Error> {
    File::options().read(true).write(true).open("/dev/fuse").map_err(|why| {
        Error::Local(format!(
            "cannot open /dev/fuse: {why}; load the module `fuse`, and give this user or container \
             access to the device"
        ))
    })?;
    let helper = Command::new("fusermount3").arg("--version").output();
    helper
        .map(drop)
        .map_err(|why| Error::Local(format!("cannot run fusermount3: {why}; install fuse3")))
}

/// A file system in a directory. Dropping this unmounts it, and saves nothing.
///
/// The process that has the mount should reach its files only through [`FileSystem`]. If it were
/// killed inside a request to itself, it could never end.
pub struct Mount {
    is_mounted: Arc<AtomicBool>,
    _session: BackgroundSession,
}

impl Drop for Mount {
    fn drop(&mut self) {
        // A process or a mount namespace may keep the session alive, but can do nothing more with it.
        self.is_mounted.store(false, Ordering::SeqCst);
    }
}

impl FileSystem {
    /// Mounts the file system, which must have no other mount, so that its files are in
    /// [`DATA_DIRECTORY`] below `directory`. What the processes on an earlier one
    /// left half written is discarded.
    pub fn mount(&self, directory: &Path, owner: Owner) -> Result<Mount, Error> {
        self.shared.state.lock().files.begin_mount();
        let mut config = Config::default();
        // One thread would queue the misses, and each further one slows a stream of writes.
        config.n_threads = Some(2);
        config.mount_options = vec![
            MountOption::FSName(self.shared.tenant.to_string()),
            MountOption::Subtype("tidewell".into()),
            MountOption::DefaultPermissions,
            MountOption::NoAtime,
        ];
        if owner.uid != rustix::process::geteuid().as_raw() {
            config.acl = SessionACL::All;
        }
        let (is_mounted, busy_poll) = (Arc::new(AtomicBool::new(true)), Arc::<BusyPoll>::default());
        let adapter = Adapter {
            files: FileSystem { is_mounted: Some(is_mounted.clone()), ..self.clone() },
            owner,
            busy_poll: busy_poll.clone(),
        };
        let session = Session::new(adapter, directory, &config).and_then(|session| {
            _ = busy_poll.device.set(session.as_fd().try_clone_to_owned()?);
            session.spawn()
        });
        let _session = session.map_err(Error::at("mount", directory))?;
        Ok(Mount { is_mounted, _session })
    }
}

#[derive(Clone)]
struct Adapter {
    files: FileSystem,
    owner: Owner,
    busy_poll: Arc<BusyPoll>,
}

fn code(errno: Errno) -> fuser::Errno {
    fuser::Errno::from_i32(errno.raw_os_error())
}

/// The inode that the kernel means. The mount's root is none, so nothing can be changed in it.
fn ino_of(node: INodeNo) -> Ino {
    match node {
        COVER_NODE => NO_PARENT,
        DATA_NODE => ROOT,
        INodeNo(ino) => ino,
    }
}

fn kind(record: &Record) -> FileType {
    if record.is_directory { FileType::Directory } else { FileType::RegularFile }
}

fn acknowledge(reply: ReplyEmpty, outcome: Result<(), Errno>) {
    match outcome {
        Ok(()) => reply.ok(),
        Err(errno) => reply.error(code(errno)),
    }
}

fn is_postgres(request: &Request) -> bool {
    std::fs::read(format!("/proc/{}/comm", request.pid())).is_ok_and(|name| name == b"postgres\n")
}

impl Adapter {
    fn tree<T>(&self, operation: impl FnOnce(&mut Tree) -> Result<T, Errno>) -> Result<T, Errno> {
        self.files.with(|files| operation(&mut files.tree))
    }

    /// Whether a request's change to this file or directory must be durable before it is answered.
    fn is_synchronous(&self, request: &Request, ino: Ino) -> bool {
        let role = self.tree(|tree| Ok(tree.node(ino)?.role));
        matches!(role, Ok(Role::Root | Role::Durable)) && !is_postgres(request)
    }

    /// Passes on the outcome of a change, once that is durable if it `is_synchronous`.
    fn settle<T: Send + 'static>(
        &self,
        is_synchronous: bool,
        outcome: Result<T, Errno>,
        reply: impl FnOnce(Result<T, Errno>) + Send + 'static,
    ) {
        match outcome {
            Ok(changed) if is_synchronous => {
                let files = self.files.clone();
                self.answer(async move { reply(files.sync(ROOT).await.map(|()| changed)) });
            }
            outcome => reply(outcome),
        }
    }

    /// Answers on this thread if that takes no waiting, and otherwise on a lane.
    fn answer(&self, request: impl Future<Output = ()> + Send + 'static) {
        let mut request = Box::pin(request);
        if request.as_mut().now_or_never().is_none() {
            self.files.shared.lane().spawn(request);
        }
    }

    /// No times are stored. The kernel asks again after each write, so the time of asking is never
    /// before the last change, and a backup tool that goes by times misses nothing.
    fn attributes(&self, record: &Record, size: u64, is_linked: bool) -> FileAttr {
        let now = SystemTime::now();
        FileAttr {
            ino: if record.ino == ROOT { DATA_NODE } else { INodeNo(record.ino) },
            size,
            blocks: size.div_ceil(512),
            atime: now,
            mtime: now,
            ctime: now,
            crtime: now,
            kind: kind(record),
            perm: record.mode,
            nlink: is_linked.into(),
            uid: self.owner.uid,
            gid: self.owner.gid,
            rdev: 0,
            blksize: BLOCK_BYTES as u32,
            flags: 0,
        }
    }

    fn describe(&self, node: &Node) -> FileAttr {
        self.attributes(&node.record, node.size(), node.is_linked())
    }

    fn send_attributes(&self, node: INodeNo, reply: ReplyAttr) {
        let cover = || Record { ino: node.0, is_directory: true, mode: 0o500, ..Record::default() };
        let found = self.tree(|tree| match node {
            COVER_NODE => Ok(FileAttr { ino: node, ..self.attributes(&cover(), 0, true) }),
            _ => Ok(self.describe(tree.node(ino_of(node))?)),
        });
        match found {
            Ok(attributes) => reply.attr(&TTL, &attributes),
            Err(errno) => reply.error(code(errno)),
        }
    }

    fn make(&self, at: INodeNo, name: &OsStr, is_dir: bool, mode: Mode) -> Result<FileAttr, Errno> {
        self.tree(|tree| {
            let ino = tree.create(ino_of(at), name.as_bytes(), is_dir, mode.bits())?;
            Ok(self.describe(tree.hold(ino)?))
        })
    }

    fn sync(&self, node: INodeNo, reply: ReplyEmpty) {
        let files = self.files.clone();
        self.answer(async move { acknowledge(reply, files.sync(ino_of(node)).await) });
    }
}

impl fuser::Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // With this, the parts of a direct write could come in any order, and no fragment be completed.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        // `FUSE_HAS_SYNCFS` stays off, since it would make every `sync` on the machine wait for the bucket.
        // These only add speed, so a kernel may refuse them.
        _ = config.add_capabilities(InitFlags::FUSE_PARALLEL_DIROPS);
        _ = config.set_max_write(1 << 20);
        _ = config.set_max_background(MAX_BACKGROUND);
        _ = config.set_congestion_threshold(MAX_BACKGROUND);
        Ok(())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let found = self.tree(|tree| match tree.find(ino_of(parent), name.as_bytes()) {
            _ if parent == COVER_NODE && name == DATA_DIRECTORY => {
                Ok(self.describe(tree.hold(ROOT)?))
            }
            _ if parent == COVER_NODE => Err(Errno::NOENT),
            // Inode 0 lets the kernel remember that the name is absent, as most forks are.
            Err(Errno::NOENT) => Ok(self.attributes(&Record::default(), 0, false)),
            found => Ok(self.describe(tree.hold(found?)?)),
        });
        match found {
            Ok(attributes) => reply.entry(&TTL, &attributes, Generation(0)),
            Err(errno) => reply.error(code(errno)),
        }
    }

    fn forget(&self, _: &Request, ino: INodeNo, references: u64) {
        _ = self.tree(|tree| {
            tree.forget(ino_of(ino), references);
            Ok(())
        });
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.send_attributes(ino, reply);
        self.busy_poll.await_request();
    }

    fn setattr(
        &self,
        request: &Request,
        node: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let ino = ino_of(node);
        let (this, is_synchronous) = (self.clone(), self.is_synchronous(request, ino));
        self.answer(async move {
            let change = async {
                if let Some(size) = changes.size {
                    this.files.resize(ino, size).await?;
                }
                if let Some(mode) = changes.mode {
                    this.tree(|tree| tree.edit(ino).map(|record| record.mode = mode.bits()))?;
                }
                if is_synchronous { this.files.sync(ROOT).await } else { Ok(()) }
            };
            match change.await {
                Ok(()) => this.send_attributes(node, reply),
                Err(errno) => reply.error(code(errno)),
            }
        });
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: fuser::Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let made = self.make(parent, name, true, mode);
        self.settle(self.is_synchronous(request, ino_of(parent)), made, |made| match made {
            Ok(attributes) => reply.entry(&TTL, &attributes, Generation(0)),
            Err(errno) => reply.error(code(errno)),
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: fuser::Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let flags = FopenFlags::FOPEN_KEEP_CACHE;
        let made = self.make(parent, name, false, mode);
        self.settle(self.is_synchronous(request, ino_of(parent)), made, move |made| match made {
            Ok(made) => reply.created(&TTL, &made, Generation(0), FileHandle(0), flags),
            Err(errno) => reply.error(code(errno)),
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let removed = self.tree(|tree| tree.remove(ino_of(parent), name.as_bytes()));
        self.settle(self.is_synchronous(request, ino_of(parent)), removed, |it| {
            acknowledge(reply, it)
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, parent, name, reply);
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<fuser::Owner>,
        reply: ReplyEmpty,
    ) {
        let (from, to) =
            ((ino_of(parent), name.as_bytes()), (ino_of(new_parent), new_name.as_bytes()));
        let rename = |tree: &mut Tree| tree.rename(from, to);
        let renamed = if flags.is_empty() { self.tree(rename) } else { Err(Errno::INVAL) };
        let is_synchronous = [from.0, to.0].iter().any(|&ino| self.is_synchronous(request, ino));
        self.settle(is_synchronous, renamed, |it| acknowledge(reply, it));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        // After this answer the kernel opens and closes files by itself, and keeps their pages.
        reply.error(fuser::Errno::ENOSYS);
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.error(fuser::Errno::ENOSYS);
    }

    fn read(
        &self,
        _: &Request,
        INodeNo(ino): INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.files.read_then(ino, offset, length, |read| match read {
            Ok(pieces) => {
                reply.data_vectored(&Vec::from_iter(pieces.iter().map(|it| IoSlice::new(it))));
            }
            Err(errno) => reply.error(code(errno)),
        });
    }

    fn write(
        &self,
        request: &Request,
        INodeNo(ino): INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let attempt = self.files.try_write(ino, offset, data);
        let is_synchronous = self.is_synchronous(request, ino);
        if attempt.is_ok() && !is_synchronous {
            reply.written(data.len() as u32);
            return self.busy_poll.await_request();
        }
        let (files, data) = (self.files.clone(), data.to_vec());
        self.answer(async move {
            let again = async {
                if let Err(blocked) = attempt {
                    files.unblock(blocked).await?;
                    files.write(ino, offset, &data).await?;
                }
                if is_synchronous { files.sync(ROOT).await } else { Ok(()) }
            };
            match again.await {
                Ok(()) => reply.written(data.len() as u32),
                Err(errno) => reply.error(code(errno)),
            }
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let grow = || self.files.grow(ino.0, offset.saturating_add(length));
        let grown = if mode.is_empty() { grow() } else { Err(Errno::OPNOTSUPP) };
        self.settle(self.is_synchronous(request, ino.0), grown, |it| acknowledge(reply, it));
    }

    fn fsync(&self, _: &Request, ino: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.sync(ino, reply);
    }

    fn fsyncdir(&self, _: &Request, ino: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.sync(ino, reply);
    }

    fn readdir(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        after: u64,
        mut reply: ReplyDirectory,
    ) {
        let listed = self.tree(|tree| {
            for (position, name) in [(1, "."), (DOT_ENTRIES, "..")] {
                if position > after {
                    _ = reply.add(ino, position, FileType::Directory, name);
                }
            }
            if ino == COVER_NODE {
                return Ok(());
            }
            for Node { record, .. } in
                tree.list(ino_of(ino), after.saturating_sub(DOT_ENTRIES) + 1)?
            {
                let name = OsStr::from_bytes(&record.name);
                if reply.add(INodeNo(record.ino), record.ino + DOT_ENTRIES, kind(record), name) {
                    break;
                }
            }
            Ok(())
        });
        match listed {
            Ok(()) => reply.ok(),
            Err(errno) => reply.error(code(errno)),
        }
    }
}
