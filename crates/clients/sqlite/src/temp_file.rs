//! A temporary file without a name, which gathers consecutive writes into one system call.
//!
//! A write that succeeded can always be read back, even after a later one has failed.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::{io, thread};

const BUFFER_BYTES: usize = 256 << 10;

pub struct TempFile {
    /// `None` only while it is dropped.
    file: Option<File>,
    /// The newest bytes from `buffer_offset` on.
    buffer: Vec<u8>,
    buffer_offset: u64,
}

impl TempFile {
    pub fn create() -> io::Result<TempFile> {
        Ok(TempFile { file: Some(tempfile::tempfile()?), buffer: Vec::new(), buffer_offset: 0 })
    }

    pub fn write_at(&mut self, data: &[u8], offset: u64) -> io::Result<()> {
        if offset != self.buffer_end() || self.buffer.len() >= BUFFER_BYTES {
            self.file().write_all_at(&self.buffer, self.buffer_offset)?;
            self.buffer.clear();
            self.buffer_offset = offset;
        }
        self.buffer.extend_from_slice(data);
        Ok(())
    }

    /// Reads bytes that have all been written.
    pub fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        let [start, end] = [self.buffer_offset, self.buffer_end()]
            .map(|edge| edge.saturating_sub(offset).min(into.len() as u64) as usize);
        if start < end {
            let skipped = offset.saturating_sub(self.buffer_offset) as usize;
            into[start..end].copy_from_slice(&self.buffer[skipped..][..end - start]);
        }
        self.file().read_exact_at(&mut into[..start], offset)?;
        self.file().read_exact_at(&mut into[end..], offset + end as u64)
    }

    pub fn bytes(&self) -> io::Result<u64> {
        Ok(self.file().metadata()?.len().max(self.buffer_end()))
    }

    pub fn truncate(&mut self, bytes: u64) -> io::Result<()> {
        self.buffer_offset = self.buffer_offset.min(bytes);
        self.buffer.truncate((bytes - self.buffer_offset) as usize);
        self.file().set_len(bytes.min(self.file().metadata()?.len()))
    }

    fn buffer_end(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    fn file(&self) -> &File {
        self.file.as_ref().expect("it has not been dropped")
    }
}

impl Drop for TempFile {
    /// The kernel takes about 0.3 s to free a gigabyte, which no commit should wait for.
    fn drop(&mut self) {
        let file = self.file.take();
        _ = thread::Builder::new().name("tidewell-close".into()).spawn(|| drop(file));
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;

    use super::*;

    proptest::proptest! {
        #[test]
        fn it_reads_like_a_vector(steps in vec((0..4_u8, 0..1_000_000_usize, 0..150_000_usize), 0..20)) {
            let (mut file, mut model) = (TempFile::create().unwrap(), Vec::new());
            for (fill, (kind, at, length)) in (1..).zip(steps) {
                let at = if kind == 0 { model.len() } else { at % (model.len() + 1) };
                let mut data = vec![fill; length];
                if kind <= 1 {
                    file.write_at(&data, at as u64).unwrap();
                    model = [&model[..at], &data, model.get(at + length..).unwrap_or(&[])].concat();
                } else if kind == 2 {
                    file.truncate(at as u64).unwrap();
                    model.truncate(at);
                } else {
                    let read = file.read_at(&mut data, at as u64).ok().map(|()| &data[..]);
                    assert!(read == model.get(at..at + length));
                }
                let mut all = vec![0; file.bytes().unwrap() as usize];
                file.read_at(&mut all, 0).unwrap();
                assert!(all == model);
            }
        }
    }
}
