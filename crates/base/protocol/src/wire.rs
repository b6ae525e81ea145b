//! The binary protocol: length-prefixed frames over TCP, answered in any order.
//!
//! Each side first sends [`GREETING`]. After that, a frame is
//! `length:u32 kind:u8 id:u64 body`, where `length` counts what follows it and a response
//! repeats the `id` of its request.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tidewell_types::{
    Cursor, Digest, Error, ErrorCode, Generation, Incarnation, Lsn, Malformed, Mark, PageNo,
    TenantName,
};

pub use crate::pages::Pages;
use crate::token::Token;

/// Opens a connection in each direction: a magic word and the protocol's version.
pub const GREETING: [u8; 12] = *b"TIDEWELL\x01\0\0\0";
/// The most encoded log that one append may carry, and so the size of the largest entry.
pub const MAX_APPEND_BYTES: usize = 64 << 20;
/// The largest `length` that a frame may have.
pub const MAX_FRAME_BYTES: usize = MAX_APPEND_BYTES + 1024;
/// The most pages that one read may ask for.
pub const MAX_READ_PAGES: usize = 256;
/// The id of a refusal that answers no request: the server is closing the connection.
pub const CONNECTION_ID: u64 = 0;

pub(crate) const HEADER_BYTES: usize = 9;

pub(crate) mod kind {
    pub const PING: u8 = 1;
    pub const READ: u8 = 2;
    pub const APPEND: u8 = 3;
    pub const FLUSH: u8 = 4;
    pub const WATCH: u8 = 5;
    pub const TOKEN: u8 = 6;
    pub const CHECKED_APPEND: u8 = 7;
    pub const ACCEPT_PACKED_PAGES: u8 = 8;
    pub const PING_RUN: u8 = 9;
    pub const ACCEPT_CHECKSUMS: u8 = 10;
    pub const ANNOUNCE_APPEND: u8 = 11;
    pub const PONG: u8 = 0x81;
    pub const PAGES: u8 = 0x82;
    pub const MARKS: u8 = 0x83;
    pub const CHECKSUM: u8 = 0x84;
    pub const REFUSED: u8 = 0xff;
}

/// One frame whose body has not been decoded.
#[derive(Clone, Debug)]
pub struct Frame {
    /// Chosen by the client, to match responses with requests.
    pub id: u64,
    pub(crate) kind: u8,
    pub(crate) body: Bytes,
}

impl Frame {
    /// Whether it asks for pages.
    pub fn is_read(&self) -> bool {
        self.kind == kind::READ
    }

    /// Whether it is the [checksum](crate::checksums) of the next frame, and so no response.
    pub fn is_checksum(&self) -> bool {
        self.kind == kind::CHECKSUM
    }

    /// The id and the whole size of the frame that `buffer` starts with, once its header is there.
    pub fn announced(buffer: &[u8]) -> Option<(u64, usize)> {
        let mut fields = Cursor::new(buffer);
        let (length, _kind, id) = (fields.u32().ok()?, fields.u8().ok()?, fields.u64().ok()?);
        Some((id, 4 + length as usize))
    }

    /// Takes the first frame out of `buffer` if all of it has arrived.
    ///
    /// After an error the frames' boundaries are lost, and the connection must be closed.
    pub fn split_from(buffer: &mut BytesMut) -> Result<Option<Frame>, Malformed> {
        let Ok(length) = Cursor::new(buffer).u32().map(|length| length as usize) else {
            return Ok(None);
        };
        if !(HEADER_BYTES..=MAX_FRAME_BYTES).contains(&length) {
            return Err(Malformed("a frame's length must be between 9 bytes and 64 MiB"));
        }
        if buffer.len() < 4 + length {
            return Ok(None);
        }
        buffer.advance(4);
        let (kind, id) = (buffer.get_u8(), buffer.get_u64_le());
        Ok(Some(Frame { id, kind, body: buffer.split_to(length - HEADER_BYTES).freeze() }))
    }
}

/// The tenant that a request is for, and how recent its owner must be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// The tenant's name.
    pub tenant: TenantName,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
    /// The highest generation that the client has seen. An owner with a lower one refuses.
    pub generation: Generation,
}

/// A client's request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Asks whether the server is alive.
    Ping,
    /// Asks whether this is the run of a server that has this boot. Any other refuses as `moved`, and
    /// a server that predates the question as `invalid`.
    PingRun(u64),
    /// Adds what a token allows to the rights of this connection, before any later request.
    Token(Token),
    /// Lets the server send packed pages in answer to this connection's later reads. A server that
    /// predates them refuses this as `invalid`, and goes on sending plain pages.
    AcceptPackedPages,
    /// Has the server put a [checksum](crate::checksums) in front of each response, from the one to
    /// this request on. A server that predates checksums refuses this as `invalid`.
    AcceptChecksums,
    /// Has the server refuse this connection's next append unless it has this target, so that no other
    /// tenant ingests one that was garbled. A server that predates this refuses it as `invalid`.
    AnnounceAppend(Target),
    /// Asks something of one tenant.
    Tenant {
        /// Which tenant.
        target: Target,
        /// How long the server may wait for log, for room or for a commit before it refuses.
        wait_ms: u32,
        /// What to do.
        operation: Operation,
    },
}

/// What a client can ask of a tenant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Reads pages at one position. Answered with [`Response::Pages`].
    Read {
        /// The position.
        lsn: Lsn,
        /// From 1 to [`MAX_READ_PAGES`] pages.
        pages: Vec<PageNo>,
    },
    /// Extends the log, wholly or not at all. Answered with [`Response::Marks`].
    Append {
        /// The history that the entries continue, which must be the ingested one.
        previous: Mark,
        /// The digest that the entries must lead to. With it, the server refuses entries that were
        /// garbled in transit.
        end_digest: Option<Digest>,
        /// Entries as [`Entry::encode`](tidewell_types::Entry::encode) writes them.
        entries: Bytes,
    },
    /// Makes a history durable now. Answered with [`Response::Marks`] once it is.
    Flush {
        /// The mark that an append was acknowledged with.
        through: Mark,
    },
    /// Answered with [`Response::Marks`] once the durable position is above `durable_above`, or
    /// else when the wait ends. It hurries nothing.
    Watch {
        /// The durable position that the client already knows.
        durable_above: Lsn,
    },
}

/// Where a tenant's log stands: `horizon <= durable <= ingested`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// The generation of the attachment that says so.
    pub generation: Generation,
    /// The end of what can be read.
    pub ingested: Mark,
    /// The end of what is saved.
    pub durable: Mark,
    /// The lowest position that can be read.
    pub horizon: Lsn,
}

/// A server's response.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// Answers every request that is not for a tenant.
    Pong,
    /// Answers [`Operation::Read`].
    Pages(Pages),
    /// Answers every other operation.
    Marks(Marks),
    /// Refuses any request.
    Refused {
        /// Why.
        error: Error,
        /// Present with a `conflict`, so that the writer can see where to resume.
        marks: Option<Marks>,
    },
}

impl Request {
    /// Appends the request's frame to `out`.
    pub fn encode(&self, id: u64, out: &mut BytesMut) {
        let (target, wait_ms, operation) = match self {
            Request::Tenant { target, wait_ms, operation } => (target, wait_ms, operation),
            Request::Ping => return put_frame(out, kind::PING, id, |_| {}),
            Request::PingRun(boot) => {
                return put_frame(out, kind::PING_RUN, id, |out| out.put_u64_le(*boot));
            }
            Request::AcceptPackedPages => {
                return put_frame(out, kind::ACCEPT_PACKED_PAGES, id, |_| {});
            }
            Request::AcceptChecksums => return put_frame(out, kind::ACCEPT_CHECKSUMS, id, |_| {}),
            Request::AnnounceAppend(target) => {
                return put_frame(out, kind::ANNOUNCE_APPEND, id, |out| put_target(out, target));
            }
            Request::Token(token) => {
                let text = token.expose().as_bytes();
                return put_frame(out, kind::TOKEN, id, |out| out.put_slice(text));
            }
        };
        let kind = match operation {
            Operation::Read { .. } => kind::READ,
            Operation::Append { end_digest: None, .. } => kind::APPEND,
            Operation::Append { end_digest: Some(_), .. } => kind::CHECKED_APPEND,
            Operation::Flush { .. } => kind::FLUSH,
            Operation::Watch { .. } => kind::WATCH,
        };
        put_frame(out, kind, id, |out| {
            put_target(out, target);
            out.put_u32_le(*wait_ms);
            match operation {
                Operation::Read { lsn, pages } => {
                    out.put_u64_le(lsn.0);
                    pages.iter().for_each(|page| out.put_u64_le(page.0));
                }
                Operation::Append { previous, end_digest, entries } => {
                    put_mark(out, *previous);
                    end_digest.inspect(|digest| out.put_u64_le(digest.0));
                    out.put_slice(entries);
                }
                Operation::Flush { through } => put_mark(out, *through),
                Operation::Watch { durable_above } => out.put_u64_le(durable_above.0),
            }
        });
    }

    /// Reads a request. An error concerns this frame alone; the connection can go on.
    pub fn decode(frame: &Frame) -> Result<Self, Malformed> {
        let mut fields = Cursor::new(&frame.body);
        if frame.kind == kind::PING {
            return fields.finish().map(|()| Request::Ping);
        }
        if frame.kind == kind::PING_RUN {
            let boot = fields.u64()?;
            return fields.finish().map(|()| Request::PingRun(boot));
        }
        if frame.kind == kind::ACCEPT_PACKED_PAGES {
            return fields.finish().map(|()| Request::AcceptPackedPages);
        }
        if frame.kind == kind::ACCEPT_CHECKSUMS {
            return fields.finish().map(|()| Request::AcceptChecksums);
        }
        if frame.kind == kind::TOKEN {
            let token = str::from_utf8(&frame.body).ok().and_then(|text| text.parse().ok());
            return token.map(Request::Token).ok_or(Malformed("its body is not a token"));
        }
        let target = take_target(&mut fields)?;
        if frame.kind == kind::ANNOUNCE_APPEND {
            return fields.finish().map(|()| Request::AnnounceAppend(target));
        }
        let wait_ms = fields.u32()?;
        let operation = match frame.kind {
            kind::READ => {
                Operation::Read { lsn: Lsn(fields.u64()?), pages: take_pages(&mut fields)? }
            }
            kind::APPEND | kind::CHECKED_APPEND => {
                let previous = take_mark(&mut fields)?;
                let end_digest = match frame.kind {
                    kind::CHECKED_APPEND => Some(Digest(fields.u64()?)),
                    _ => None,
                };
                let entries = frame.body.slice_ref(fields.take(fields.rest().len())?);
                Operation::Append { previous, end_digest, entries }
            }
            kind::FLUSH => Operation::Flush { through: take_mark(&mut fields)? },
            kind::WATCH => Operation::Watch { durable_above: Lsn(fields.u64()?) },
            _ => return Err(Malformed("its kind is not that of a request")),
        };
        fields.finish()?;
        Ok(Request::Tenant { target, wait_ms, operation })
    }
}

impl Response {
    /// Appends the start of the response's frame to `out`, and returns the bytes that must follow
    /// it. Pages are returned, not appended, so that they can be sent without another copy.
    #[must_use]
    pub fn encode(self, id: u64, out: &mut BytesMut) -> Bytes {
        match self {
            Response::Pong => put_frame(out, kind::PONG, id, |_| {}),
            Response::Pages(Pages { generation, slots, .. }) => {
                out.put_slice(&Pages::frame_start(id, generation, slots.len()));
                return slots;
            }
            Response::Marks(marks) => put_frame(out, kind::MARKS, id, |out| marks.put(out)),
            Response::Refused { error, marks } => put_frame(out, kind::REFUSED, id, |out| {
                out.put_u8(error.code as u8);
                out.put_u8(marks.is_some().into());
                marks.inspect(|marks| marks.put(out));
                out.put_slice(error.message.as_bytes());
            }),
        }
        Bytes::new()
    }

    /// Reads a response.
    pub fn decode(frame: &Frame) -> Result<Self, Malformed> {
        let mut fields = Cursor::new(&frame.body);
        match frame.kind {
            kind::PONG => fields.finish().map(|()| Response::Pong),
            kind::PAGES => {
                let generation = Generation(fields.u64()?);
                Pages::new(generation, frame.body.slice_ref(fields.rest())).map(Response::Pages)
            }
            kind::MARKS => {
                let marks = Marks::take(&mut fields)?;
                fields.finish().map(|()| Response::Marks(marks))
            }
            kind::REFUSED => {
                let code = ErrorCode::from_wire(fields.u8()?)
                    .ok_or(Malformed("its error code is unknown"))?;
                let marks = (fields.u8()? != 0).then(|| Marks::take(&mut fields)).transpose()?;
                let message = String::from_utf8_lossy(fields.rest()).into_owned();
                Ok(Response::Refused { error: Error { code, message }, marks })
            }
            _ => Err(Malformed("its kind is not that of a response")),
        }
    }
}

impl Marks {
    fn put(&self, out: &mut BytesMut) {
        out.put_u64_le(self.generation.0);
        put_mark(out, self.ingested);
        put_mark(out, self.durable);
        out.put_u64_le(self.horizon.0);
    }

    fn take(fields: &mut Cursor) -> Result<Self, Malformed> {
        Ok(Marks {
            generation: Generation(fields.u64()?),
            ingested: take_mark(fields)?,
            durable: take_mark(fields)?,
            horizon: Lsn(fields.u64()?),
        })
    }
}

/// Writes a frame whose body is what `body` appends.
fn put_frame(out: &mut BytesMut, kind: u8, id: u64, body: impl FnOnce(&mut BytesMut)) {
    let start = out.len();
    out.put_u32_le(0);
    out.put_u8(kind);
    out.put_u64_le(id);
    body(out);
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

fn put_mark(out: &mut BytesMut, mark: Mark) {
    out.put_u64_le(mark.lsn.0);
    out.put_u64_le(mark.digest.0);
}

fn take_mark(fields: &mut Cursor) -> Result<Mark, Malformed> {
    Ok(Mark { lsn: Lsn(fields.u64()?), digest: Digest(fields.u64()?) })
}

fn put_target(out: &mut BytesMut, target: &Target) {
    out.put_u8(target.tenant.as_str().len() as u8);
    out.put_slice(target.tenant.as_str().as_bytes());
    out.put_u64_le(target.incarnation.0);
    out.put_u64_le(target.generation.0);
}

fn take_target(fields: &mut Cursor) -> Result<Target, Malformed> {
    let length = fields.u8()?;
    let name = str::from_utf8(fields.take(length.into())?).ok().and_then(|name| name.parse().ok());
    Ok(Target {
        tenant: name.ok_or(Malformed("a tenant's name must match [a-z0-9][a-z0-9_-]{0,62}"))?,
        incarnation: Incarnation(fields.u64()?),
        generation: Generation(fields.u64()?),
    })
}

fn take_pages(fields: &mut Cursor) -> Result<Vec<PageNo>, Malformed> {
    let count = fields.rest().len() / size_of::<u64>();
    if !(1..=MAX_READ_PAGES).contains(&count) {
        return Err(Malformed("a read must ask for 1 to 256 pages"));
    }
    (0..count).map(|_| fields.u64().map(PageNo)).collect()
}
