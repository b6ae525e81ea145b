//! The binary protocol: checksummed frames over TCP, answered in any order.
//!
//! Each side first sends [`GREETING`]. Everything after that is a [`Frame`], and a response repeats
//! the `id` of its request.

use bytes::{BufMut, Bytes, BytesMut};
use tidewell_types::{
    ChangedPages, ClusterId, Cursor, Digest, Error, ErrorCode, Generation, Incarnation, LogStretch,
    Lsn, Malformed, Mark, PageNo, Part, TenantName, scan_log,
};

use crate::changed_pages;
use crate::frame::put_frame;
pub use crate::frame::{Frame, FrameDecoder, FrameError, Header, MAX_BODY_BYTES};
pub use crate::pages::Pages;
use crate::token::Token;

/// Opens a connection in each direction: a magic word and the protocol's version.
pub const GREETING: [u8; 12] = *b"TIDEWELL\x02\0\0\0";
/// The most encoded log that one append may carry. A larger entry is sent in [parts](Part).
pub const MAX_APPEND_BYTES: usize = 64 << 20;
/// The most pages that one read may ask for.
pub const MAX_READ_PAGES: usize = 256;
/// The id of a refusal that answers no request: the server is closing the connection.
pub const CONNECTION_ID: u64 = 0;

/// The flag of a read whose answer may hold packed pages.
const ACCEPTS_PACKED_PAGES: u8 = 1;

pub(crate) mod kind {
    pub const PING: u8 = 1;
    pub const READ: u8 = 2;
    pub const APPEND: u8 = 3;
    pub const FLUSH: u8 = 4;
    pub const WATCH: u8 = 5;
    pub const TOKEN: u8 = 6;
    pub const APPEND_PART: u8 = 7;
    pub const CHANGED_PAGES: u8 = 8;
    pub const LOCK: u8 = 9;
    pub const CLUSTER: u8 = 10;
    pub const CHECK_OWNER: u8 = 11;
    pub const PONG: u8 = 0x81;
    pub const PAGES: u8 = 0x82;
    pub const MARKS: u8 = 0x83;
    pub const PAGE_LIST: u8 = 0x84;
    pub const REFUSED: u8 = 0xff;
}

impl Frame {
    /// Whether it asks for pages.
    pub fn is_read(&self) -> bool {
        self.kind == kind::READ
    }

    /// Whether it is an append that is not in parts.
    pub fn is_append(&self) -> bool {
        self.kind == kind::APPEND
    }

    /// The id in a [`Request::Cluster`]. `None` for any other frame.
    pub fn named_cluster(&self) -> Option<ClusterId> {
        let id = Some(&self.body[..]).filter(|_| self.kind == kind::CLUSTER)?;
        Some(ClusterId(u128::from_le_bytes(id.try_into().ok()?)))
    }

    /// Whether it is a read whose answer may hold packed pages.
    pub fn accepts_packed_pages(&self) -> bool {
        self.is_read() && self.flags == ACCEPTS_PACKED_PAGES
    }

    /// The answer to a ping. `boot` is the random number that identifies this run of the server.
    pub fn pong(id: u64, boot: u64) -> Frame {
        Frame { kind: kind::PONG, flags: 0, id, body: Bytes::copy_from_slice(&boot.to_le_bytes()) }
    }

    /// The boot of the server, if this is the answer to a ping. Only the controller needs it, to check
    /// that an address leads to the server that advertises it.
    pub fn boot(&self) -> Option<u64> {
        let boot = self.body[..].try_into().ok().filter(|_| self.kind == kind::PONG)?;
        Some(u64::from_le_bytes(boot))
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
    /// Adds what a token allows to the rights of this connection, before any later request.
    Token(Token),
    /// Says which cluster this connection is for. A server of another closes the connection, and
    /// carries out no later request.
    Cluster(ClusterId),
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
    /// Lists the pages that some entries have changed. Answered with [`Response::ChangedPages`].
    ChangedPages(LogStretch),
    /// Extends the log, wholly or not at all. Answered with [`Response::Marks`].
    Append {
        /// The history that the entries continue, which must be the ingested one.
        previous: Mark,
        /// The digest that the entries must lead to. It also catches damage that they suffered in
        /// the writer's memory, before the frame's CRC was computed.
        end_digest: Digest,
        /// Set if the entries are one part of a larger entry. Only the last part extends the log.
        part: Option<Part>,
        /// Whether it also flushes. A part must say `Later`, since its entry is saved anyway.
        flush: Flush,
        /// Entries as [`Entry::encode`](tidewell_types::Entry::encode) writes them.
        entries: Bytes,
    },
    /// Takes, renews or releases the advisory write lock. Answered with [`Response::Marks`].
    Lock {
        /// A random number by which the server knows the writer.
        writer: u64,
        /// For how long the lock is to be held. 0 releases it.
        hold_ms: u32,
        /// The request is a `conflict` once one other writer has held the lock for this long.
        patience_ms: u32,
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
    /// Answered with [`Response::Marks`] once the bucket has shown that the attachment had no
    /// successor when the request arrived. That rests on no lease, and so on no clock.
    CheckOwner {
        /// Whether the leader has just confirmed the route. It knows of every successor in its own
        /// term, so the bucket need only have ruled out earlier ones.
        is_route_confirmed: bool,
    },
}

/// When an append is made durable. The numbers are the flags of its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flush {
    /// When somebody asks, or the server chooses.
    Later = 0,
    /// At once. The append is answered as soon as it is readable.
    Begin = 1,
    /// At once, and the append is answered when it is durable, or else when its wait ends.
    Await = 2,
}

impl Operation {
    /// An append of encoded `entries`, for a caller that has not computed their digest yet. Fails if
    /// they are malformed.
    pub fn append(previous: Mark, entries: impl Into<Bytes>) -> Result<Operation, Error> {
        let entries = entries.into();
        let end_digest = scan_log(previous, &entries, |_| Ok(()))?.digest;
        Ok(Operation::Append { previous, end_digest, part: None, flush: Flush::Later, entries })
    }

    /// Whether it can take effect before it is answered. A lock is granted only with its answer, and
    /// a flush only hurries what the server would do unasked.
    pub fn takes_effect(&self) -> bool {
        match self {
            Operation::Append { .. } => true,
            Operation::Read { .. }
            | Operation::Lock { .. }
            | Operation::ChangedPages(_)
            | Operation::Flush { .. }
            | Operation::CheckOwner { .. }
            | Operation::Watch { .. } => false,
        }
    }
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
    /// Answers [`Operation::ChangedPages`].
    ChangedPages(ChangedPages),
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
        self.encode_with(id, false, out);
    }

    /// The same. If `accepts_packed_pages` is set and this is a read, the server may pack its pages.
    pub fn encode_with(&self, id: u64, accepts_packed_pages: bool, out: &mut BytesMut) {
        let (target, wait_ms, operation) = match self {
            Request::Tenant { target, wait_ms, operation } => (target, wait_ms, operation),
            Request::Ping => return put_frame(out, kind::PING, 0, id, |_| {}),
            Request::Cluster(cluster) => {
                return put_frame(out, kind::CLUSTER, 0, id, |out| out.put_u128_le(cluster.0));
            }
            Request::Token(token) => {
                let text = token.expose().as_bytes();
                return put_frame(out, kind::TOKEN, 0, id, |out| out.put_slice(text));
            }
        };
        let (kind, flags) = match operation {
            Operation::Read { .. } if accepts_packed_pages => (kind::READ, ACCEPTS_PACKED_PAGES),
            Operation::Read { .. } => (kind::READ, 0),
            Operation::ChangedPages(_) => (kind::CHANGED_PAGES, 0),
            Operation::Append { part: None, flush, .. } => (kind::APPEND, *flush as u8),
            Operation::Append { flush, .. } => (kind::APPEND_PART, *flush as u8),
            Operation::Lock { .. } => (kind::LOCK, 0),
            Operation::Flush { .. } => (kind::FLUSH, 0),
            Operation::Watch { .. } => (kind::WATCH, 0),
            Operation::CheckOwner { .. } => (kind::CHECK_OWNER, 0),
        };
        put_frame(out, kind, flags, id, |out| {
            put_target(out, target);
            out.put_u32_le(*wait_ms);
            match operation {
                Operation::Read { lsn, pages } => {
                    out.put_u64_le(lsn.0);
                    pages.iter().for_each(|page| out.put_u64_le(page.0));
                }
                Operation::ChangedPages(stretch) => changed_pages::put_stretch(out, stretch),
                Operation::Append { previous, end_digest, part, entries, .. } => {
                    put_mark(out, *previous);
                    out.put_u64_le(end_digest.0);
                    part.inspect(|&part| put_part(out, part));
                    out.put_slice(entries);
                }
                Operation::Lock { writer, hold_ms, patience_ms } => {
                    out.put_u64_le(*writer);
                    out.put_u32_le(*hold_ms);
                    out.put_u32_le(*patience_ms);
                }
                Operation::Flush { through } => put_mark(out, *through),
                Operation::Watch { durable_above } => out.put_u64_le(durable_above.0),
                Operation::CheckOwner { is_route_confirmed } => {
                    out.put_u8((*is_route_confirmed).into())
                }
            }
        });
    }

    /// The tenant, the position and the pages of each read that `received` begins with. No checksum
    /// is verified, so they can only be hints.
    pub fn peek_reads(
        received: &[u8],
    ) -> impl Iterator<Item = (&str, Lsn, impl Iterator<Item = PageNo>)> {
        Self::peek_frames(received, kind::READ).map_while(|(tenant, mut fields)| {
            fields.take(size_of::<(Incarnation, Generation)>() + size_of::<u32>()).ok()?;
            let lsn = Lsn(fields.u64().ok()?);
            Some((tenant, lsn, std::iter::from_fn(move || fields.u64().ok().map(PageNo))))
        })
    }

    /// Likewise the tenant of each append that `received` begins with.
    pub fn peek_appends(received: &[u8]) -> impl Iterator<Item = &str> {
        Self::peek_frames(received, kind::APPEND).map(|(tenant, _)| tenant)
    }

    /// The tenant and the other fields of each frame, for as long as those are whole and of this `kind`.
    fn peek_frames(received: &[u8], kind: u8) -> impl Iterator<Item = (&str, Cursor<'_>)> {
        let mut frames = Cursor::new(received);
        std::iter::from_fn(move || {
            let mut header = Cursor::new(frames.take(Header::BYTES).ok()?);
            let body = frames.take(header.u32().ok()? as usize).ok();
            let mut fields = Cursor::new(body.filter(|_| header.u8() == Ok(kind))?);
            let name_bytes = fields.u8().ok()?.into();
            Some((str::from_utf8(fields.take(name_bytes).ok()?).ok()?, fields))
        })
    }

    /// The tenant that a long frame names, from its unverified `start`. `None` if that is too short.
    pub fn peek_tenant(start: &[u8]) -> Option<Result<TenantName, Error>> {
        let (&name_bytes, rest) = start.get(Header::BYTES..)?.split_first()?;
        Some(String::from_utf8_lossy(rest.get(..name_bytes.into())?).parse())
    }

    /// Reads a request. An error concerns this frame alone; the connection can go on.
    pub fn decode(frame: &Frame) -> Result<Self, Malformed> {
        let mut fields = Cursor::new(&frame.body);
        let flush = match (frame.kind, frame.flags) {
            (_, 0) | (kind::READ, ACCEPTS_PACKED_PAGES) => Flush::Later,
            (kind::APPEND, 1) => Flush::Begin,
            (kind::APPEND, 2) => Flush::Await,
            _ => return Err(Malformed("it has a flag that its kind does not define")),
        };
        if frame.kind == kind::PING {
            return fields.finish().map(|()| Request::Ping);
        }
        if frame.kind == kind::CLUSTER {
            let cluster = frame.named_cluster().ok_or(Malformed("its body is not a cluster id"));
            return cluster.map(Request::Cluster);
        }
        if frame.kind == kind::TOKEN {
            let token = str::from_utf8(&frame.body).ok().and_then(|text| text.parse().ok());
            return token.map(Request::Token).ok_or(Malformed("its body is not a token"));
        }
        let target = take_target(&mut fields)?;
        let wait_ms = fields.u32()?;
        let operation = match frame.kind {
            kind::READ => {
                Operation::Read { lsn: Lsn(fields.u64()?), pages: take_pages(&mut fields)? }
            }
            kind::CHANGED_PAGES => {
                Operation::ChangedPages(changed_pages::take_stretch(&mut fields)?)
            }
            kind::APPEND | kind::APPEND_PART => {
                let previous = take_mark(&mut fields)?;
                let end_digest = Digest(fields.u64()?);
                let part = (frame.kind == kind::APPEND_PART)
                    .then(|| take_part(&mut fields))
                    .transpose()?;
                let entries = frame.body.slice_ref(fields.take(fields.rest().len())?);
                Operation::Append { previous, end_digest, part, flush, entries }
            }
            kind::LOCK => Operation::Lock {
                writer: fields.u64()?,
                hold_ms: fields.u32()?,
                patience_ms: fields.u32()?,
            },
            kind::FLUSH => Operation::Flush { through: take_mark(&mut fields)? },
            kind::WATCH => Operation::Watch { durable_above: Lsn(fields.u64()?) },
            kind::CHECK_OWNER => match fields.u8()? {
                byte @ (0 | 1) => Operation::CheckOwner { is_route_confirmed: byte == 1 },
                _ => return Err(Malformed("its `confirmed` is neither 0 nor 1")),
            },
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
            Response::Pong => put_frame(out, kind::PONG, 0, id, |_| {}),
            Response::ChangedPages(answer) => {
                put_frame(out, kind::PAGE_LIST, 0, id, |out| {
                    changed_pages::put_answer(out, &answer)
                });
            }
            Response::Pages(pages) => {
                pages.put_frame_start(id, out);
                return pages.slots;
            }
            Response::Marks(marks) => put_frame(out, kind::MARKS, 0, id, |out| marks.put(out)),
            Response::Refused { error, marks } => put_frame(out, kind::REFUSED, 0, id, |out| {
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
            kind::PONG if frame.boot().is_some() => Ok(Response::Pong),
            kind::PONG => fields.finish().map(|()| Response::Pong),
            kind::PAGES => {
                let generation = Generation(fields.u64()?);
                Pages::new(generation, frame.body.slice_ref(fields.rest())).map(Response::Pages)
            }
            kind::PAGE_LIST => changed_pages::take_answer(fields).map(Response::ChangedPages),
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

fn put_mark(out: &mut BytesMut, mark: Mark) {
    out.put_u64_le(mark.lsn.0);
    out.put_u64_le(mark.digest.0);
}

fn take_mark(fields: &mut Cursor) -> Result<Mark, Malformed> {
    Ok(Mark { lsn: Lsn(fields.u64()?), digest: Digest(fields.u64()?) })
}

fn put_part(out: &mut BytesMut, part: Part) {
    out.put_u64_le(part.after.0);
    out.put_u16_le(part.number);
    out.put_u8(part.is_last.into());
}

fn take_part(fields: &mut Cursor) -> Result<Part, Malformed> {
    match (Digest(fields.u64()?), fields.u16()?, fields.u8()?) {
        (after, number, last @ 0..=1) => Ok(Part { number, after, is_last: last == 1 }),
        _ => Err(Malformed("a part's `last` must be 0 or 1")),
    }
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
