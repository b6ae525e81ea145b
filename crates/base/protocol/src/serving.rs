//! What the controller's and the servers' HTTP handlers share, so that both refuse alike.

use std::collections::HashMap;
use std::io::{self, BufReader, Cursor, Read};
use std::net::IpAddr;

use axum::Json;
use axum::body::Body;
use axum::extract::{FromRequestParts, Path};
use axum::http::header::{HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::de::DeserializeOwned;
use tidewell_types::{Error, TenantName};

use crate::http::ErrorBody;

/// Enough for any body that is not a list or log.
pub const SMALL_BODY_BYTES: usize = 64 << 10;
/// A body is kept in pieces of this size, so that making room for more of it copies little.
const PIECE_BYTES: usize = 1 << 20;
/// The longest string that any body needs is a page in Base64, which takes half of this even if
/// every character is escaped.
const MOST_STRING_BYTES: usize = 128 << 10;
/// A refusal may quote its request, and is kept until the client takes it.
const MOST_MESSAGE_BYTES: usize = 4 << 10;

/// An error as an HTTP response.
#[derive(Debug)]
pub struct Refusal(pub Box<ErrorBody>);

impl From<Error> for Refusal {
    fn from(mut error: Error) -> Refusal {
        if error.message.len() > MOST_MESSAGE_BYTES {
            let end = error.message.floor_char_boundary(MOST_MESSAGE_BYTES);
            error.message = format!("{}…", &error.message[..end]);
        }
        Refusal(Box::new(error.into()))
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.http_status());
        (status.unwrap_or(StatusCode::INTERNAL_SERVER_ERROR), Json(self.0)).into_response()
    }
}

/// The tenant that a path names as `{tenant}`.
pub struct Named(pub TenantName);

impl<S: Send + Sync> FromRequestParts<S> for Named {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Named, Refusal> {
        let path = Path::<HashMap<String, String>>::from_request_parts(parts, state).await;
        let path = path.map_err(Error::invalid)?;
        Ok(Named(path.get("tenant").map_or("", String::as_str).parse()?))
    }
}

/// Fails if a browser sent the request for a page of another site.
///
/// A process without keys obeys whoever can reach it, and a browser on the same machine or network
/// would lend that reach to any page. Other clients send neither of these headers.
pub fn check_same_origin(headers: &HeaderMap) -> Result<(), Error> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or("?"));
    let is_own = |origin: &str| {
        let both = origin.split_once("://").zip(text(HOST.as_str()));
        both.is_some_and(|((_, origin), host)| origin.eq_ignore_ascii_case(host))
    };
    // A GET for an image or a link has no `Origin`. "none" is an address that the user entered.
    let is_own_site = matches!(text("sec-fetch-site"), None | Some("same-origin" | "none"));
    match is_own_site && text(ORIGIN.as_str()).is_none_or(is_own) {
        true => Ok(()),
        false => Err(Error::unauthorized("a page of another site may not make this request")),
    }
}

/// Fails if the request's `Host` is a name that a stranger could own, and not one of `allowed`.
///
/// A page can make its own name resolve to this process (DNS rebinding), and is then of the same
/// origin. No stranger can do that with an IP address, a name under `localhost`, or a name without
/// a dot.
pub fn check_host(headers: &HeaderMap, allowed: &[String]) -> Result<(), Error> {
    let Some(header) = headers.get(HOST) else { return Ok(()) };
    let is_safe = |authority: Authority| {
        let host = authority.host().to_ascii_lowercase();
        host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || !host.contains('.')
            || host.ends_with(".localhost")
            || allowed.iter().any(|name| name.eq_ignore_ascii_case(&host))
    };
    match Authority::try_from(header.as_bytes()).is_ok_and(is_safe) {
        true => Ok(()),
        false => Err(Error::unauthorized(format!("{header:?} is not one of the allowed hosts"))),
    }
}

/// Why a body could not be read. One that is metered or checksummed fails with a refusal of its own,
/// which may be one to retry.
pub fn body_error(why: &(dyn std::error::Error + 'static)) -> Error {
    let mut causes = std::iter::successors(Some(why), |cause| cause.source());
    let refusal = causes.find_map(|cause| cause.downcast_ref::<Error>().cloned());
    refusal.unwrap_or_else(|| Error::invalid(format!("the body cannot be read: {why}")))
}

/// Reads a JSON body, whatever its content type, since `curl -d` names another. None counts as `{}`.
pub async fn parse_body<T: DeserializeOwned>(body: Body, most_bytes: usize) -> Result<T, Error> {
    read_body(body, most_bytes).await?.parse()
}

/// A whole body, which may be too large to be copied or decoded on a thread that others need.
#[derive(Default)]
pub struct ReceivedBody {
    /// Each but the last has [`PIECE_BYTES`].
    pub(crate) pieces: Vec<Vec<u8>>,
    bytes: usize,
}

impl ReceivedBody {
    /// Its length.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether it begins as a JSON object does. Serde would also take an array for a struct.
    pub fn is_object(&self) -> bool {
        self.pieces.iter().flatten().find(|byte| !byte.is_ascii_whitespace()) == Some(&b'{')
    }

    /// Puts it in one buffer, and frees each piece as soon as that is copied.
    pub(crate) fn join(self) -> Vec<u8> {
        let mut whole = Vec::with_capacity(self.bytes);
        self.pieces.into_iter().for_each(|piece| whole.extend_from_slice(&piece));
        whole
    }

    /// Decodes it as [`parse_body`] does, and frees each piece as soon as that has been read.
    pub fn parse<T: DeserializeOwned>(self) -> Result<T, Error> {
        let text = self.pieces.iter().flatten();
        // Serde's error would quote a misplaced string, at up to six times its length.
        if self.bytes > MOST_STRING_BYTES && has_string_above(MOST_STRING_BYTES, text.clone()) {
            let why = format!("the body has a string of more than {MOST_STRING_BYTES} bytes");
            return Err(Error::invalid(why));
        }
        let parsed = match &self.pieces[..] {
            _ if text.clone().all(u8::is_ascii_whitespace) => serde_json::from_slice(b"{}"),
            [only] => serde_json::from_slice(only),
            _ => {
                let reader = Unread(Cursor::default(), self.pieces.into_iter());
                serde_json::from_reader(BufReader::new(reader))
            }
        };
        parsed.map_err(|why| Error::invalid(format!("the body is wrong: {why}")))
    }

    pub(crate) fn extend(&mut self, mut part: &[u8]) {
        while !part.is_empty() {
            let (at, filled) = (self.bytes / PIECE_BYTES, self.bytes % PIECE_BYTES);
            if filled == 0 {
                self.pieces.push(Vec::with_capacity(if at == 0 { 0 } else { PIECE_BYTES }));
            }
            let (fitting, rest) = part.split_at(part.len().min(PIECE_BYTES - filled));
            self.pieces[at].extend_from_slice(fitting);
            self.bytes += fitting.len();
            part = rest;
        }
    }
}

/// Reads a body. Each part is copied, because even a part of one byte keeps the whole buffer that it
/// was received in.
pub async fn read_body(body: Body, most_bytes: usize) -> Result<ReceivedBody, Error> {
    let (mut stream, mut received) = (body.into_data_stream(), ReceivedBody::default());
    while let Some(part) = stream.try_next().await.map_err(|why| body_error(&why))? {
        if received.bytes + part.len() > most_bytes {
            return Err(Error::invalid(format!("the body is longer than {most_bytes} bytes")));
        }
        received.extend(&part);
    }
    Ok(received)
}

/// The piece of a body that is being read, and those after it.
struct Unread(Cursor<Vec<u8>>, std::vec::IntoIter<Vec<u8>>);

impl Read for Unread {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.0.position() == self.0.get_ref().len() as u64 {
            self.0 = Cursor::new(self.1.next().unwrap_or_default());
        }
        self.0.read(into)
    }
}

/// Whether any string or name in `json` is longer than `most_bytes`, as it is written there.
fn has_string_above<'a>(most_bytes: usize, json: impl IntoIterator<Item = &'a u8>) -> bool {
    let mut json = json.into_iter();
    while json.any(|&byte| byte == b'"') {
        let mut bytes = 0;
        while let Some(&byte) = json.next().filter(|&&byte| byte != b'"') {
            bytes += 1;
            if byte == b'\\' {
                json.next();
                bytes += 1;
            }
            if bytes > most_bytes {
                return true;
            }
        }
    }
    false
}

/// The metrics in Prometheus's text format, which every scraper and `promtool` read.
///
/// The library writes OpenMetrics. That differs in its last line, and in that it describes a counter
/// without the `_total` of its samples.
pub fn exposition(registry: &Registry) -> Result<String, Error> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode_registry(&mut text, registry)
        .map_err(Error::unavailable)?;
    let counters =
        text.lines().filter_map(|it| it.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    Ok(counters.fold(text.clone(), |text, name| {
        text.replace(&format!("# HELP {name} "), &format!("# HELP {name}_total "))
            .replace(&format!("# TYPE {name} "), &format!("# TYPE {name}_total "))
    }))
}

/// The version of Tidewell that this process runs.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Adds the gauge `build_info`, which is always 1 and has the [`VERSION`] as a label.
pub fn register_version(registry: &mut Registry) {
    let labelled = registry.sub_registry_with_label(("version".into(), VERSION.into()));
    labelled.register("build_info", "The version that it runs", ConstGauge::new(1));
}

#[cfg(test)]
mod tests {
    use axum::body::Bytes;
    use futures::{FutureExt, stream};

    use super::*;

    #[test]
    fn a_body_that_arrives_in_tiny_parts_keeps_none_of_their_buffers() {
        let buffer = Bytes::from(b"[1,2,3]".to_vec());
        let parts = (0..buffer.len()).map(move |at| {
            assert!(buffer.is_unique(), "a part before byte {at} is still kept");
            Ok::<_, Error>(buffer.slice(at..=at))
        });
        let parsed = parse_body(Body::from_stream(stream::iter(parts)), SMALL_BODY_BYTES);
        assert_eq!(parsed.now_or_never(), Some(Ok(vec![1, 2, 3])));
    }

    #[test]
    fn a_body_of_several_pieces_is_joined_exactly() {
        let whole = Vec::from_iter((0..3 * PIECE_BYTES).map(|at| (at % 251) as u8));
        for part_bytes in [1000, PIECE_BYTES, 2 * PIECE_BYTES + 1] {
            let mut received = ReceivedBody::default();
            whole.chunks(part_bytes).for_each(|part| received.extend(part));
            assert!(received.join() == whole);
        }
    }

    #[test]
    fn long_strings_are_found_whatever_is_escaped_and_even_if_they_never_end() {
        for json in [r#"["abcde"]"#, r#"{"\"\"\"":1}"#, r#"["\\","abcde"#, r#""abcd\"#] {
            assert!(has_string_above(4, json.as_bytes()), "{json}");
        }
        for json in [r#"["abcd",      "\\",      ""]"#, r#""a\"#, "\"", ""] {
            assert!(!has_string_above(4, json.as_bytes()), "{json}");
        }
    }
}
