//! How much of a file is in the OS page cache. Neither call here needs privileges or reads a byte.

#![expect(unsafe_code, reason = "no safe wrapper exists for cachestat or mincore")]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use rustix::param::page_size;

/// The same number on every architecture.
const SYS_CACHESTAT: libc::c_long = 451;

pub fn cached_bytes(file: &File, length: u64) -> io::Result<u64> {
    if length == 0 {
        return Ok(0);
    }
    // `cachestat` came with Linux 6.5. It is preferred because `munmap` interrupts every thread.
    let pages = by_cachestat(file).or_else(|_| by_mincore(file, length as usize))?;
    Ok(pages * page_size() as u64)
}

fn by_cachestat(file: &File) -> io::Result<u64> {
    let (whole_file, mut counts) = ([0_u64; 2], [0_u64; 5]);
    // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
    let result = unsafe {
        libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), whole_file.as_ptr(), counts.as_mut_ptr(), 0)
    };
    if result == 0 { Ok(counts[0]) } else { Err(io::Error::last_os_error()) }
}

fn by_mincore(file: &File, length: usize) -> io::Result<u64> {
    let mut resident = vec![0_u8; length.div_ceil(page_size())];
    // SAFETY: the mapping is new, never dereferenced and removed before returning, and `resident`
    // has a byte for each of its pages.
    unsafe {
        let (anywhere, descriptor) = (std::ptr::null_mut(), file.as_raw_fd());
        let map = libc::mmap(anywhere, length, libc::PROT_READ, libc::MAP_SHARED, descriptor, 0);
        if map == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let failed = libc::mincore(map, length, resident.as_mut_ptr()) != 0;
        let error = failed.then(io::Error::last_os_error);
        libc::munmap(map, length);
        error.map_or(Ok(()), Err)?;
    }
    Ok(resident.iter().filter(|&&flags| flags & 1 != 0).count() as u64)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn an_older_kernel_counts_written_pages_and_not_holes() {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&vec![1; 4 * page_size()]).unwrap();
        file.set_len(1 << 24).unwrap();
        assert_eq!(by_mincore(&file, 1 << 24).unwrap(), 4);
    }
}
