//! The frames that carry every request and response of the binary protocol.
//!
//! ```text
//! frame = length:u32 kind:u8 flags:u8 id:u64 body_crc:u32 header_crc:u32 body{length}
//! ```
//!
//! Both checksums are CRC-32C. `header_crc` covers the 18 bytes before it, so a receiver never waits
//! for, or reserves memory for, a length that was garbled. A [`Frame`] is handed out only after both
//! checksums have matched.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi as crc32c};
use tidewell_types::Error;

/// The longest body that a frame may have: 64 MiB of log, and room for the fields of its append.
pub const MAX_BODY_BYTES: usize = (64 << 20) + 1024;
/// A body that is still arriving is added to its checksum whenever this much more of it has come.
const CRC_STEP_BYTES: usize = 64 << 10;

/// Why a stream cannot be split into frames. The connection must be closed after either error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// A checksum does not match.
    #[error("a frame was garbled in transit: its CRC-32C does not match")]
    Garbled,
    /// A sound header announces more than [`MAX_BODY_BYTES`].
    #[error("a frame's length must be at most {MAX_BODY_BYTES} bytes")]
    TooLong,
}

impl From<FrameError> for Error {
    fn from(error: FrameError) -> Error {
        match error {
            FrameError::Garbled => Error::unavailable(error),
            FrameError::TooLong => Error::invalid(error),
        }
    }
}

/// What precedes the body of a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// The length of the body.
    pub body_bytes: u32,
    /// Which request or response the body holds.
    pub kind: u8,
    /// Options, whose meaning depends on the kind.
    pub flags: u8,
    /// Chosen by the client, to match responses with requests.
    pub id: u64,
    /// The CRC-32C of the body.
    pub body_crc: u32,
}

impl Header {
    /// The size of an encoded header.
    pub const BYTES: usize = 22;
    /// The part of it that its own checksum covers.
    const COVERED_BYTES: usize = Self::BYTES - size_of::<u32>();

    pub(crate) fn of(kind: u8, flags: u8, id: u64, body: &[u8]) -> Header {
        Header { body_bytes: body.len() as u32, kind, flags, id, body_crc: crc32c(body) }
    }

    /// The header as it is sent.
    pub fn encode(&self) -> [u8; Self::BYTES] {
        let mut encoded = [0; Self::BYTES];
        let (covered, crc) = encoded.split_at_mut(Self::COVERED_BYTES);
        let mut fields = &mut *covered;
        fields.put_u32_le(self.body_bytes);
        fields.put_u8(self.kind);
        fields.put_u8(self.flags);
        fields.put_u64_le(self.id);
        fields.put_u32_le(self.body_crc);
        crc.copy_from_slice(&crc32c(covered).to_le_bytes());
        encoded
    }

    /// Verifies and decodes the header that `buffer` starts with, if all of it has arrived.
    pub fn peek(buffer: &[u8]) -> Result<Option<Header>, FrameError> {
        let Some(encoded) = buffer.first_chunk::<{ Self::BYTES }>() else { return Ok(None) };
        let (mut fields, mut crc) = encoded.split_at(Self::COVERED_BYTES);
        if crc32c(fields) != crc.get_u32_le() {
            return Err(FrameError::Garbled);
        }
        let header = Header {
            body_bytes: fields.get_u32_le(),
            kind: fields.get_u8(),
            flags: fields.get_u8(),
            id: fields.get_u64_le(),
            body_crc: fields.get_u32_le(),
        };
        if header.body_bytes as usize > MAX_BODY_BYTES {
            return Err(FrameError::TooLong);
        }
        Ok(Some(header))
    }

    /// The size of the whole frame.
    pub fn frame_bytes(&self) -> usize {
        Self::BYTES + self.body_bytes as usize
    }
}

/// One frame whose body has not been decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Which request or response the body holds.
    pub kind: u8,
    /// Options, whose meaning depends on the kind.
    pub flags: u8,
    /// Chosen by the client, to match responses with requests.
    pub id: u64,
    /// It points into the buffer that the frame was received in.
    pub body: Bytes,
}

impl Frame {
    /// Takes the first frame out of `buffer` if all of it has arrived, and verifies it in one step.
    pub fn split_from(buffer: &mut BytesMut) -> Result<Option<Frame>, FrameError> {
        match Header::peek(buffer)? {
            Some(header) if buffer.len() >= header.frame_bytes() => {
                let body_crc = crc32c(&buffer[Header::BYTES..header.frame_bytes()]);
                Frame::take(header, body_crc, buffer).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// The frame as it is sent, whatever its body holds. This copies the body.
    pub fn encode(&self) -> Vec<u8> {
        [&Header::of(self.kind, self.flags, self.id, &self.body).encode()[..], &self.body].concat()
    }

    fn take(header: Header, body_crc: u32, buffer: &mut BytesMut) -> Result<Frame, FrameError> {
        if body_crc != header.body_crc {
            return Err(FrameError::Garbled);
        }
        buffer.advance(Header::BYTES);
        let body = buffer.split_to(header.body_bytes as usize).freeze();
        Ok(Frame { kind: header.kind, flags: header.flags, id: header.id, body })
    }
}

/// Splits a stream as [`Frame::split_from`] does, but checksums a large body while it arrives.
///
/// Each piece is then still in the processor's cache, and the last byte of a 64 MiB frame does not
/// hold up the thread's other connections for milliseconds.
#[derive(Default)]
pub struct FrameDecoder {
    /// The checksum of the start of the first frame's body, if that frame is large and incomplete.
    partial_crc: Option<Box<Digest>>,
}

impl FrameDecoder {
    /// Takes the first frame out of `buffer` if all of it has arrived. Between calls, the caller may
    /// only add to `buffer`.
    #[inline]
    pub fn split_from(&mut self, buffer: &mut BytesMut) -> Result<Option<Frame>, FrameError> {
        let Some(header) = Header::peek(buffer)? else { return Ok(None) };
        let checked_bytes = self.partial_crc.as_ref().map_or(0, |crc| crc.get_amount() as usize);
        let arrived_bytes = buffer.len().min(header.frame_bytes());
        let unchecked = &buffer[Header::BYTES + checked_bytes..arrived_bytes];
        if arrived_bytes < header.frame_bytes() {
            if unchecked.len() >= CRC_STEP_BYTES {
                let start = || Box::new(Digest::new(CrcAlgorithm::Crc32Iscsi));
                self.partial_crc.get_or_insert_with(start).update(unchecked);
            }
            return Ok(None);
        }
        let body_crc = match self.partial_crc.take() {
            None => crc32c(unchecked),
            Some(mut crc) => {
                crc.update(unchecked);
                crc.finalize() as u32
            }
        };
        Frame::take(header, body_crc, buffer).map(Some)
    }
}

/// Appends a frame to `out`. Its body is what `put_body` appends, and is checksummed in place.
pub(crate) fn put_frame(
    out: &mut BytesMut,
    kind: u8,
    flags: u8,
    id: u64,
    put_body: impl FnOnce(&mut BytesMut),
) {
    let start = out.len();
    out.put_slice(&[0; Header::BYTES]);
    put_body(out);
    let (header, body) = out[start..].split_at_mut(Header::BYTES);
    header.copy_from_slice(&Header::of(kind, flags, id, body).encode());
}
