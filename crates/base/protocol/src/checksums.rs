//! Checksums of answers, for a connection without TLS.
//!
//! Once a client has [asked](crate::wire::Request::AcceptChecksums), the server puts a frame in front
//! of each response:
//!
//! ```text
//! checksum = 25:u32 0x84:u8 0:u64 next_length:u32 next_crc:u32 queries_sum:u64
//! ```
//!
//! It comes first and repeats the response's length, so that a client never waits for the end of a
//! frame whose length was garbled. `queries_sum` covers every *query* that the server has received so
//! far, because the sound answer to a garbled read is a wrong page too. A query is any request
//! for a tenant. Of an append only the target counts, since digests cover the rest. A checksum for each
//! query, to be echoed with its answer, would take memory on the server for as long as the query waits.
//! The running sum takes none.
//!
//! The CRC is that of zlib, and not the CRC-32C of the stored formats, because the standard library
//! of nearly every language has it.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, BytesMut};
use crc_fast::crc32_iso_hdlc as crc32;
use tidewell_types::Malformed;

use crate::wire::{Frame, HEADER_BYTES, MAX_FRAME_BYTES, kind};

/// The size of a whole checksum frame.
const CHECKSUM_FRAME_BYTES: usize = 29;
/// The length, the kind and the id of every checksum frame.
const START: [u8; 4 + HEADER_BYTES] =
    [CHECKSUM_FRAME_BYTES as u8 - 4, 0, 0, 0, kind::CHECKSUM, 0, 0, 0, 0, 0, 0, 0, 0];
const KIND_OFFSET: usize = 4;
const GARBLED_ANSWER: Malformed = Malformed("an answer was garbled in transit");
const GARBLED_QUERY: Malformed = Malformed("a request was garbled in transit");

fn is_query(kind: u8) -> bool {
    is_append(kind) || matches!(kind, kind::READ | kind::WATCH | kind::FLUSH)
}

fn is_append(kind: u8) -> bool {
    matches!(kind, kind::APPEND | kind::CHECKED_APPEND)
}

fn add_query(sum: u64, kind: u8, id: u64, body: &[u8]) -> u64 {
    let covered = match body.first() {
        Some(&name_bytes) if is_append(kind) => &body[..target_bytes(name_bytes).min(body.len())],
        _ => body,
    };
    sum.wrapping_add(kind.into()).wrapping_add(id).wrapping_add(crc32(covered).into())
}

/// The name with its length, the incarnation and the generation.
const fn target_bytes(name_bytes: u8) -> usize {
    1 + name_bytes as usize + 2 * size_of::<u64>()
}

/// The server's side of a connection that has asked for checksums.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Checksummer {
    queries_sum: u64,
}

impl Checksummer {
    /// This much of the start of an append's frame holds all of it that counts.
    pub const APPEND_START_BYTES: usize = START.len() + target_bytes(u8::MAX);

    /// Must be told of each request before it is answered.
    pub fn note_request(&mut self, frame: &Frame) {
        if is_query(frame.kind) {
            self.queries_sum = add_query(self.queries_sum, frame.kind, frame.id, &frame.body);
        }
    }

    /// The same for a large request that is refused unread, and of which `start` has arrived.
    pub fn note_skipped_request(&mut self, id: u64, start: &[u8]) {
        if let Some((header, body)) = start.split_at_checked(START.len())
            && is_query(header[KIND_OFFSET])
        {
            self.queries_sum = add_query(self.queries_sum, header[KIND_OFFSET], id, body);
        }
    }

    /// Appends to `out` the frame that must precede `response`, which is a whole frame.
    pub fn encode(&self, response: &[u8], out: &mut BytesMut) {
        out.put_slice(&START);
        out.put_slice(&response[..4]);
        out.put_u32_le(crc32(response));
        out.put_u64_le(self.queries_sum);
    }
}

/// The client's side of a connection. The default is for one that has not asked for checksums.
#[derive(Debug, Default)]
pub struct Verifier {
    state: State,
    /// The sum that the server last confirmed, and then the sum after each later query, each with
    /// the id of the query that led to it.
    queries_sums: VecDeque<(u64, u64)>,
}

#[derive(Debug, Default, PartialEq)]
enum State {
    /// The server's first frame will show whether it sends checksums.
    Asked,
    Checked,
    /// A checksum frame is then malformed. So if the first one was garbled into a response, the
    /// second ends the connection, before the answer to any call.
    #[default]
    Unchecked,
}

impl Verifier {
    /// For a connection whose first request asks for checksums.
    pub fn asked() -> Verifier {
        Verifier { state: State::Asked, queries_sums: [(0, 0)].into() }
    }

    /// Must be told of all later requests, as whole frames, in the order in which they are sent.
    pub fn note_requests(&mut self, mut frames: &[u8]) {
        while let Some(&(sum, _)) = self.queries_sums.back()
            && let Some((id, bytes)) = Frame::announced(frames)
        {
            let (kind, body) = (frames[KIND_OFFSET], &frames[START.len()..bytes]);
            if is_query(kind) {
                self.queries_sums.push_back((add_query(sum, kind, id, body), id));
            }
            frames.advance(bytes);
        }
    }

    /// Takes the first response out of `buffer` if all of it has arrived. After an error the
    /// connection must be closed.
    pub fn split_from(&mut self, buffer: &mut BytesMut) -> Result<Option<Frame>, Malformed> {
        if self.state == State::Asked {
            match buffer.get(KIND_OFFSET) {
                None => return Ok(None),
                Some(&kind::CHECKSUM) => self.state = State::Checked,
                Some(_) => *self = Verifier::default(),
            }
        }
        if self.state == State::Unchecked {
            return Frame::split_from(buffer);
        }
        let Some((checksum, rest)) = buffer.split_first_chunk::<CHECKSUM_FRAME_BYTES>() else {
            return Ok(None);
        };
        let mut fields = checksum.strip_prefix(&START).ok_or(GARBLED_ANSWER)?;
        let (length, crc, sum) = (fields.get_u32_le(), fields.get_u32_le(), fields.get_u64_le());
        let differs = rest.first_chunk().is_some_and(|own| u32::from_le_bytes(*own) != length);
        if differs || length as usize > MAX_FRAME_BYTES {
            return Err(GARBLED_ANSWER);
        }
        let Some(response) = rest.get(..4 + length as usize) else { return Ok(None) };
        if crc32(response) != crc {
            return Err(GARBLED_ANSWER);
        }
        let reached =
            self.queries_sums.iter().position(|&(ours, _)| ours == sum).ok_or(GARBLED_QUERY)?;
        self.queries_sums.drain(..reached);
        buffer.advance(CHECKSUM_FRAME_BYTES);
        match Frame::split_from(buffer)? {
            Some(response) if self.answers_unconfirmed_query(&response) => Err(GARBLED_QUERY),
            response => Ok(response),
        }
    }

    /// A query whose kind was garbled may add nothing to the server's sum, so that its answer comes
    /// with a sum that was right before. Pages are spared the search, since only a read gets them.
    fn answers_unconfirmed_query(&self, response: &Frame) -> bool {
        response.kind != kind::PAGES
            && self.queries_sums.iter().skip(1).any(|&(_, id)| id == response.id)
    }
}
