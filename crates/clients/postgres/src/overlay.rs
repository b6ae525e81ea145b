//! The pages written to a mount of the past. They stay in a temporary file, and end with the mount.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use foldhash::HashMap;
use tidewell_types::{PAGE_BYTES, PageNo};

pub struct Overlay {
    file: File,
    offsets: HashMap<PageNo, u64>,
}

impl Overlay {
    pub fn new() -> io::Result<Overlay> {
        Ok(Overlay { file: tempfile::tempfile()?, offsets: HashMap::default() })
    }

    pub fn get(&self, page: PageNo) -> io::Result<Option<Bytes>> {
        let Some(&offset) = self.offsets.get(&page) else { return Ok(None) };
        let mut bytes = vec![0; PAGE_BYTES];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(Some(bytes.into()))
    }

    pub fn put(&mut self, page: PageNo, bytes: &[u8]) -> io::Result<()> {
        let end = (self.offsets.len() * PAGE_BYTES) as u64;
        let offset = self.offsets.get(&page).copied().unwrap_or(end);
        self.file.write_all_at(bytes, offset)?;
        self.offsets.insert(page, offset);
        Ok(())
    }
}
