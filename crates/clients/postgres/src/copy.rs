//! Access by path and without a mount: small files, imports and exports.
//!
//! The kernel would not hear of a change made here, so make none while the file system is mounted.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io::{Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use crate::layout::{BLOCK_BYTES, Ino, ROOT};
use crate::role::Role;
use crate::tree::Tree;
use crate::{Error, FileSystem, Label};

const CHUNK_BYTES: u32 = 1 << 20;

/// A file or a directory to copy. A list of them has each directory before its entries.
struct Item {
    /// Relative to the data directory.
    path: PathBuf,
    is_directory: bool,
    mode: u16,
    size: u64,
}

/// A data directory on this machine that can be imported. Nothing may change it meanwhile.
pub struct Source {
    root: PathBuf,
    items: Vec<Item>,
}

impl Source {
    /// Lists the directory, without the files that stay out of a tenant. Links are followed.
    pub fn scan(root: &Path) -> Result<Source, Error> {
        let (mut items, mut directories) = (Vec::new(), vec![(PathBuf::new(), Role::Root)]);
        while let Some((directory, parent_role)) = directories.pop() {
            let listed = root.join(&directory);
            for entry in fs::read_dir(&listed).map_err(Error::at("list", &listed))? {
                let entry = entry.map_err(Error::at("list", &listed))?;
                let (name, found) = (entry.file_name(), entry.path());
                let metadata = fs::metadata(&found).map_err(Error::at("read", &found))?;
                let (is_directory, size) = (metadata.is_dir(), metadata.len());
                let role = parent_role.of_entry(name.as_bytes(), is_directory);
                let refusal = match role {
                    Role::Local => continue,
                    _ if directory == Path::new("pg_tblspc") && found.is_symlink() => {
                        Some("it is a tablespace outside the data directory")
                    }
                    _ if !is_directory && !metadata.is_file() => Some("it is not a regular file"),
                    _ if role.has_only_whole_pages() && size % BLOCK_BYTES != 0 => {
                        Some("it ends inside a page")
                    }
                    _ => None,
                };
                if let Some(why) = refusal {
                    return Err(Error::Local(format!("cannot import {}: {why}", found.display())));
                }
                let (path, mode) = (directory.join(name), metadata.permissions().mode() as u16);
                directories.extend(is_directory.then(|| (path.clone(), role)));
                items.push(Item { path, is_directory, mode: mode & 0o777, size });
            }
        }
        Ok(Source { root: root.into(), items })
    }
}

fn total_bytes(items: &[Item]) -> u64 {
    items.iter().filter(|item| !item.is_directory).map(|item| item.size).sum()
}

fn resolve(tree: &Tree, path: &Path) -> Result<Ino, Errno> {
    path.iter().try_fold(ROOT, |directory, name| tree.find(directory, name.as_bytes()))
}

/// The directory that a path is in, and its name there.
fn locate<'a>(tree: &Tree, path: &'a Path) -> Result<(Ino, &'a [u8]), Errno> {
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
    Ok((resolve(tree, parent)?, name.as_bytes()))
}

/// Everything below a directory.
fn walk(tree: &Tree, top: &Path) -> Result<Vec<Item>, Errno> {
    let (mut items, mut directories) = (Vec::new(), vec![(top.to_owned(), resolve(tree, top)?)]);
    while let Some((directory, ino)) = directories.pop() {
        for node in tree.list(ino, 0)? {
            let (record, size) = (&node.record, node.size());
            let path = directory.join(OsStr::from_bytes(&record.name));
            directories.extend(record.is_directory.then(|| (path.clone(), record.ino)));
            items.push(Item { path, is_directory: record.is_directory, mode: record.mode, size });
        }
    }
    Ok(items)
}

fn remove(tree: &mut Tree, path: &Path) -> Result<(), Errno> {
    locate(tree, path).and_then(|(parent, name)| tree.remove(parent, name))
}

fn empty(tree: &mut Tree, directory: &Path) -> Result<(), Errno> {
    walk(tree, directory)?.iter().rev().try_for_each(|item| remove(tree, &item.path))
}

/// Paths are relative to the data directory.
impl FileSystem {
    fn tree<T>(&self, operation: impl FnOnce(&mut Tree) -> Result<T, Errno>) -> Result<T, Errno> {
        self.shared.with(|files| operation(&mut files.tree))
    }

    /// The file system's own failure, if it has one, says more than the `EIO` that it causes.
    fn explain(&self, act: &str, path: &Path) -> impl FnOnce(Errno) -> Error {
        move |errno| self.shared.failure.get().cloned().unwrap_or(Error::at(act, path)(errno))
    }

    /// Reads a whole file, or returns `None` if there is none. This is safe during a mount.
    pub async fn read_file(&self, path: &str) -> Result<Option<Vec<u8>>, Error> {
        let path = Path::new(path);
        let read = async { self.read(self.tree(|tree| resolve(tree, path))?, 0, u32::MAX).await };
        match read.await {
            Ok(pieces) => Ok(Some(pieces.concat())),
            Err(Errno::NOENT | Errno::STALE) => Ok(None),
            Err(errno) => Err(self.explain("read", path)(errno)),
        }
    }

    /// The names in a directory, or none if there is no such directory.
    pub fn list_directory(&self, path: &str) -> Result<Vec<String>, Error> {
        let path = Path::new(path);
        let names = self.tree(|tree| {
            let nodes = tree.list(resolve(tree, path)?, 0)?;
            Ok(nodes.map(|node| String::from_utf8_lossy(&node.record.name).into()).collect())
        });
        match names {
            Err(Errno::NOENT) => Ok(Vec::new()),
            names => names.map_err(self.explain("list", path)),
        }
    }

    /// Adds to the end of a file, which is created if there is none.
    pub async fn append_to_file(&self, path: &str, data: &[u8]) -> Result<(), Error> {
        self.write_by_path(Path::new(path), None, data).await
    }

    /// Writes at an offset of a file, which is created with its directories if there is none.
    pub async fn write_file_at(&self, path: &str, offset: u64, data: &[u8]) -> Result<(), Error> {
        self.write_by_path(Path::new(path), Some(offset), data).await
    }

    async fn write_by_path(&self, path: &Path, at: Option<u64>, data: &[u8]) -> Result<(), Error> {
        let write = async {
            let (ino, size) = self.tree(|tree| {
                let (mut ino, mut names) = (ROOT, path.iter().map(OsStr::as_bytes).peekable());
                while let Some(name) = names.next() {
                    let is_directory = names.peek().is_some();
                    let mode = if is_directory { 0o700 } else { 0o600 };
                    ino = tree
                        .find(ino, name)
                        .or_else(|_| tree.create(ino, name, is_directory, mode))?;
                }
                Ok((ino, tree.node(ino)?.size()))
            })?;
            self.write(ino, at.unwrap_or(size), data).await
        };
        write.await.map_err(self.explain("write", path))
    }

    /// Removes a file, if there is one.
    pub fn remove_file(&self, path: &str) -> Result<(), Error> {
        let path = Path::new(path);
        match self.tree(|tree| remove(tree, path)) {
            Err(Errno::NOENT) => Ok(()),
            removed => removed.map_err(self.explain("remove", path)),
        }
    }

    /// Removes everything in a directory, in one cut.
    pub fn empty_directory(&self, path: &str) -> Result<(), Error> {
        let path = Path::new(path);
        self.tree(|tree| empty(tree, path)).map_err(self.explain("empty", path))
    }

    /// Removes a directory with everything in it, in one cut.
    pub fn remove_directory(&self, path: &str) -> Result<(), Error> {
        let path = Path::new(path);
        let removed = self.tree(|tree| empty(tree, path).and_then(|()| remove(tree, path)));
        removed.map_err(self.explain("remove", path))
    }

    /// Copies a data directory into a file system that has no label, in place of whatever an
    /// interrupted import has left. The label comes last, so the database exists wholly or not at
    /// all. `progress` is told how many bytes have been copied, and of how many.
    pub async fn import(
        &self,
        source: &Source,
        label: Label,
        progress: impl Fn(u64, u64),
    ) -> Result<(), Error> {
        if self.label().is_some() {
            return Err(Error::Local(format!("{} has a database already", self.shared.tenant)));
        }
        self.empty_directory("")?;
        let (mut copied, total) = (0, total_bytes(&source.items));
        let mut buffer = vec![0; CHUNK_BYTES as usize];
        for Item { path, is_directory, mode, size } in &source.items {
            let created = self.tree(|tree| {
                let (parent, name) = locate(tree, path)?;
                tree.create(parent, name, *is_directory, *mode)
            });
            let ino = created.map_err(self.explain("create", path))?;
            if *is_directory {
                continue;
            }
            let from = source.root.join(path);
            let mut file = File::open(&from).map_err(Error::at("read", &from))?;
            for offset in (0..*size).step_by(buffer.len()) {
                let chunk = &mut buffer[..(size - offset).min(CHUNK_BYTES.into()) as usize];
                file.read_exact(chunk).map_err(Error::at("read", &from))?;
                self.write(ino, offset, chunk).await.map_err(self.explain("write", path))?;
                copied += chunk.len() as u64;
                progress(copied, total);
            }
        }
        self.set_label(label).await
    }

    /// Copies everything into a new directory on this machine, and syncs it. The directory gets its
    /// name only once it is complete. `progress` is as in [`FileSystem::import`].
    pub async fn export(&self, target: &Path, progress: impl Fn(u64, u64)) -> Result<(), Error> {
        if target.symlink_metadata().is_ok() {
            return Err(Error::at("create", target)(Errno::EXIST));
        }
        let top = Path::new("");
        let items = self.tree(|tree| walk(tree, top)).map_err(self.explain("list", top))?;
        let staging = tempfile::Builder::new()
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir_in(target.parent().unwrap_or(target))
            .map_err(Error::at("create", target))?;
        let (mut copied, total) = (0, total_bytes(&items));
        for Item { path, is_directory, mode, size } in items {
            let (to, mode) = (staging.path().join(&path), u32::from(mode & 0o777));
            if is_directory {
                DirBuilder::new().mode(mode).create(&to).map_err(Error::at("create", &to))?;
                continue;
            }
            let ino =
                self.tree(|tree| resolve(tree, &path)).map_err(self.explain("read", &path))?;
            let created = File::options().write(true).create_new(true).mode(mode).open(&to);
            let mut file = created.map_err(Error::at("create", &to))?;
            for offset in (0..size).step_by(CHUNK_BYTES as usize) {
                let read = self.read(ino, offset, CHUNK_BYTES).await;
                let chunk = read.map_err(self.explain("read", &path))?.concat();
                file.write_all(&chunk).map_err(Error::at("write", &to))?;
                copied += chunk.len() as u64;
                progress(copied, total);
            }
        }
        let publish = || {
            let directory = File::open(&staging)?;
            rustix::fs::syncfs(&directory)?;
            fs::rename(staging.keep(), target)?;
            Ok::<_, std::io::Error>(rustix::fs::syncfs(&directory)?)
        };
        publish().map_err(Error::at("write", target))
    }
}
