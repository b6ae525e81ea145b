//! Faults of a process's directory. Its files may vanish at any moment, since it may be running.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use tokio::task::spawn_blocking;

/// Replaces the directory `to` with a copy of `from`.
pub(super) async fn copy(from: PathBuf, to: PathBuf) -> io::Result<()> {
    let work = move || {
        unless_gone(fs::remove_dir_all(&to))?;
        fs::create_dir_all(&to)?;
        files_under(&from).iter().try_for_each(|file| {
            let target = to.join(file.strip_prefix(&from).map_err(io::Error::other)?);
            fs::create_dir_all(target.parent().unwrap_or(&to))?;
            unless_gone(fs::copy(file, target).map(drop))
        })
    };
    spawn_blocking(work).await?
}

/// Damages about a third of the files under `dir`, each in one of five ways.
pub(super) async fn damage(dir: PathBuf, mut rng: Rng) -> io::Result<()> {
    let work = move || {
        let files = files_under(&dir);
        let chosen = rng.choose_multiple(&files, files.len().div_ceil(3));
        chosen.into_iter().try_for_each(|path| unless_gone(harm(path, &files, &mut rng)))
    };
    spawn_blocking(work).await?
}

fn harm(path: &Path, others: &[PathBuf], rng: &mut Rng) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let size = file.metadata()?.len();
    match rng.u8(..5) {
        0 => file.write_all_at(&[rng.u8(..)], rng.u64(..size.max(1))),
        1 => file.write_all_at(&vec![0; size as usize], 0),
        2 => file.set_len(rng.u64(..=size)),
        3 => fs::remove_file(path),
        _ => {
            let mut other = fs::read(&others[rng.usize(..others.len())])?;
            other.truncate(size as usize);
            file.write_all_at(&other, 0)
        }
    }
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn unless_gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|why| if why.kind() == ErrorKind::NotFound { Ok(()) } else { Err(why) })
}
