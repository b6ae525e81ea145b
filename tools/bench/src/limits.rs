//! What this machine can do at all, with nothing of Tidewell in the way.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use tidewell_types::PAGE_BYTES;

use crate::Error;
use crate::machine::{Scratch, default_data_parent, require_disk};
use crate::report::table::{align, number};
use crate::workload::MB;

const REQUEST_BYTES: usize = 64;
const PIPELINE_DEPTH: usize = 16;
const WRITE_BYTES: usize = 1 << 20;
const WRITERS: usize = 4;
const READERS: usize = 128;

/// What was measured, by key. `tools/bench/README.md` says how each figure is taken.
#[derive(Clone, Debug)]
pub struct Limits(pub BTreeMap<&'static str, f64>);

impl Limits {
    /// Measures the loopback, and the disk under `dir` with a file of `file_mb`. Each rate other
    /// than that of writing the file is measured for `each`.
    pub fn measure(dir: Option<&Path>, file_mb: u32, each: Duration) -> Result<Limits, Error> {
        let parent = dir.map_or_else(default_data_parent, Into::into);
        require_disk(&parent, file_mb.into())?;
        let scratch = Scratch::within(&parent)?;
        let path = scratch.path().join("file");
        let disk = disk(&path, file_mb, each).map_err(Error::file(&parent))?;
        let loopback = loopback(each).map_err(Error::System)?;
        Ok(Limits(disk.into_iter().chain(loopback).collect()))
    }

    /// The figures as text for a person.
    pub fn table(&self) -> String {
        let rows = self.0.iter().map(|(&key, &value)| vec![key.into(), number(value)]);
        align(&rows.collect::<Vec<_>>())
    }
}

fn loopback(each: Duration) -> io::Result<[(&'static str, f64); 3]> {
    let pairs = (thread::available_parallelism()?.get() / 2).max(1);
    let answers_s = |pairs, depth| {
        let exchanges = together(pairs, |_| exchange(depth, each))?;
        io::Result::Ok(exchanges * depth as f64)
    };
    Ok([
        ("loopback.connections", pairs as f64),
        ("loopback.answers_s", answers_s(pairs, PIPELINE_DEPTH)?),
        ("loopback.lone_answer_us", 1e6 / answers_s(1, 1)?),
    ])
}

/// How many times a second one connection can send `depth` requests and receive their answers.
fn exchange(depth: usize, time: Duration) -> io::Result<f64> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut asker = TcpStream::connect(listener.local_addr()?)?;
    let (mut answerer, _) = listener.accept()?;
    asker.set_nodelay(true)?;
    answerer.set_nodelay(true)?;
    let buffers = move || (vec![1; depth * REQUEST_BYTES], vec![1; depth * PAGE_BYTES]);
    thread::spawn(move || {
        let (mut requests, answers) = buffers();
        while answerer.read_exact(&mut requests).and_then(|()| answerer.write_all(&answers)).is_ok()
        {
        }
    });
    let (requests, mut answers) = buffers();
    rate(time, || asker.write_all(&requests).and_then(|()| asker.read_exact(&mut answers)))
}

fn disk(path: &Path, file_mb: u32, each: Duration) -> io::Result<[(&'static str, f64); 3]> {
    let mut direct = File::options();
    direct.read(true).write(true).create_new(true).custom_flags(libc::O_DIRECT);
    let file = direct.open(path)?;
    let writes = ((f64::from(file_mb) * MB) as usize / WRITE_BYTES / WRITERS).max(1);
    let bytes = writes * WRITERS * WRITE_BYTES;
    file.set_len(bytes as u64)?;

    let start = Instant::now();
    together(WRITERS, |writer| {
        let mut buffer = Vec::new();
        let block = aligned(&mut buffer, WRITE_BYTES);
        fastrand::fill(block);
        for write in writer * writes..(writer + 1) * writes {
            file.write_all_at(block, (write * WRITE_BYTES) as u64)?;
        }
        Ok(0.0)
    })?;
    file.sync_all()?;
    let write_mb_s = bytes as f64 / MB / start.elapsed().as_secs_f64();

    let read = |_| {
        let mut buffer = Vec::new();
        let page = aligned(&mut buffer, PAGE_BYTES);
        let anywhere = || (fastrand::usize(..bytes / PAGE_BYTES) * PAGE_BYTES) as u64;
        rate(each, || file.read_exact_at(page, anywhere()))
    };
    Ok([
        ("disk.sequential_write_mb_s", write_mb_s),
        ("disk.random_reads_s", together(READERS, read)?),
        ("disk.lone_read_us", 1e6 / together(1, read)?),
    ])
}

/// A part of `buffer` that direct I/O accepts.
pub(crate) fn aligned(buffer: &mut Vec<u8>, bytes: usize) -> &mut [u8] {
    buffer.resize(bytes + PAGE_BYTES, 0);
    let start = buffer.as_ptr().align_offset(PAGE_BYTES);
    &mut buffer[start..start + bytes]
}

/// How many times a second `step` can be done.
fn rate(time: Duration, mut step: impl FnMut() -> io::Result<()>) -> io::Result<f64> {
    let (start, mut steps) = (Instant::now(), 0.0);
    while steps == 0.0 || start.elapsed() < time {
        step()?;
        steps += 1.0;
    }
    Ok(steps / start.elapsed().as_secs_f64())
}

/// The sum of what `work` returns on each of several threads.
pub(crate) fn together(
    threads: usize,
    work: impl Fn(usize) -> io::Result<f64> + Sync,
) -> io::Result<f64> {
    let work = &work;
    thread::scope(|scope| {
        let all: Vec<_> = (0..threads).map(|number| scope.spawn(move || work(number))).collect();
        all.into_iter().map(|thread| thread.join().expect("the work does not panic")).sum()
    })
}
