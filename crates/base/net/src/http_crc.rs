//! The checksums of HTTP requests and answers. `docs/http-api.md` specifies them.
//!
//! Like a binary frame, a message has one CRC-32C for its body and one for its head, and the second
//! covers the first. A server can therefore verify the method and the URL before it routes a request,
//! and the body while that streams in. An answer's head also covers the CRC of its request's head, so
//! the answer to one request cannot pass for the answer to another.

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi as crc32c};
use http::header::{AUTHORIZATION, HOST, LOCATION};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};

/// The header with the CRC of a message's head.
pub const HEAD_CRC: HeaderName = HeaderName::from_static("tidewell-head-crc32c");
/// The header with the CRC of a message's body.
pub const BODY_CRC: HeaderName = HeaderName::from_static("tidewell-body-crc32c");
/// The header with an answer's [`Rewritable::echo`].
pub const ECHO_CRC: HeaderName = HeaderName::from_static("tidewell-echo-crc32c");
/// The value of [`BODY_CRC`] in an answer whose CRC follows the body.
const TRAILING: &str = "trailing";
const CRC_DIGITS: usize = 8;

/// Why a message cannot be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CrcError {
    /// An answer with this status has no CRC.
    #[error(
        "the answer ({0}) has no CRC: it is from a proxy, from another program or from an earlier \
         version of Tidewell"
    )]
    Missing(StatusCode),
    /// A CRC does not match, or only one of the two is there.
    #[error("the message was garbled in transit: its CRC-32C does not match")]
    Garbled,
}

/// The CRCs that a request carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestCrcs {
    head: u32,
    /// What the CRC of its body must be.
    pub body: u32,
}

impl RequestCrcs {
    /// Computes the CRCs of a request, and adds them to its `headers`. `target` is the path and the
    /// query, as they are sent.
    pub fn add(method: &Method, target: &str, headers: &mut HeaderMap, body: &[u8]) -> RequestCrcs {
        let body = crc32c(body);
        headers.insert(BODY_CRC, header_value(body));
        let head = head_crc(method.as_str(), target, headers);
        headers.insert(HEAD_CRC, header_value(head));
        RequestCrcs { head, body }
    }

    /// Verifies the head of a request. Returns `None` if the request carries no CRC.
    pub fn verify_head(
        method: &Method,
        target: &str,
        headers: &HeaderMap,
    ) -> Result<Option<RequestCrcs>, CrcError> {
        if !has_crcs(headers) {
            return Ok(None);
        }
        let head = head_crc(method.as_str(), target, headers);
        let stated = RequestCrcs::stated(headers).filter(|stated| stated.head == head);
        stated.map(Some).ok_or(CrcError::Garbled)
    }

    /// The CRCs that a request states, right or wrong. Its refusal must cover them to be believed.
    pub fn stated(headers: &HeaderMap) -> Option<RequestCrcs> {
        let head = parse(value_of(headers, &HEAD_CRC))?;
        let body = parse(value_of(headers, &BODY_CRC))?;
        Some(RequestCrcs { head, body })
    }

    /// Adds the CRCs of an answer to this request to the answer's `headers`. If `body` is `None`, the
    /// body is streamed, and the sender must follow it with the [`digits`] of its CRC.
    pub fn add_to_answer(self, status: StatusCode, headers: &mut HeaderMap, body: Option<&[u8]>) {
        let body_crc = body.map(|body| header_value(crc32c(body)));
        headers.insert(BODY_CRC, body_crc.unwrap_or(HeaderValue::from_static(TRAILING)));
        headers.insert(HEAD_CRC, header_value(self.answer_head_crc(status, headers)));
    }

    /// Verifies an answer to this request, and returns its body without any trailing CRC.
    pub fn verify_answer(
        self,
        status: StatusCode,
        headers: &HeaderMap,
        mut body: Bytes,
    ) -> Result<Bytes, CrcError> {
        if !has_crcs(headers) {
            return Err(CrcError::Missing(status));
        }
        expect(value_of(headers, &HEAD_CRC), self.answer_head_crc(status, headers))?;
        let stated = value_of(headers, &BODY_CRC);
        if stated == TRAILING.as_bytes() {
            let trailer = body.split_off(body.len().saturating_sub(CRC_DIGITS));
            expect(&trailer, crc32c(&body))?;
        } else {
            expect(stated, crc32c(&body))?;
        }
        Ok(body)
    }

    fn answer_head_crc(self, status: StatusCode, headers: &HeaderMap) -> u32 {
        head_crc(status.as_str(), &digits(self.head), headers)
    }
}

/// The headers of a request that its CRCs do not cover, because a proxy may rewrite them.
#[derive(Clone, Debug)]
pub struct Rewritable([Option<HeaderValue>; 2]);

impl Rewritable {
    /// Takes them from a request's `headers`.
    pub fn of(headers: &HeaderMap) -> Rewritable {
        Rewritable([HOST, AUTHORIZATION].map(|name| headers.get(name).cloned()))
    }

    /// The CRC of those on which an answer with this status may rest. It shows a client whether the
    /// server has judged what the client sent. No such answer follows a change.
    pub fn echo(&self, status: StatusCode) -> Option<HeaderValue> {
        let judged = match status {
            StatusCode::TEMPORARY_REDIRECT => &self.0[..1],
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => &self.0[..],
            _ => return None,
        };
        let mut crc = Digest::new(CrcAlgorithm::Crc32Iscsi);
        for value in judged {
            crc.update(value.as_ref().map_or(&[], HeaderValue::as_bytes));
            crc.update(b"\n");
        }
        Some(header_value(crc.finalize() as u32))
    }
}

/// A CRC as it is written in a message.
pub fn digits(crc: u32) -> String {
    format!("{crc:0CRC_DIGITS$x}")
}

/// The CRC of the line `FIRST SECOND`, and of a line `NAME:VALUE` for each header that is covered.
fn head_crc(first: &str, second: &str, headers: &HeaderMap) -> u32 {
    let is_covered = |name: &HeaderName| {
        name == LOCATION || (name.as_str().starts_with("tidewell-") && name != HEAD_CRC)
    };
    let mut covered = Vec::from_iter(headers.iter().filter(|(name, _)| is_covered(name)));
    covered.sort_by_key(|(name, _)| name.as_str());
    let mut crc = Digest::new(CrcAlgorithm::Crc32Iscsi);
    let mut add_line = |parts: [&[u8]; 4]| parts.into_iter().for_each(|part| crc.update(part));
    add_line([first.as_bytes(), b" ", second.as_bytes(), b"\n"]);
    for (name, value) in covered {
        add_line([name.as_ref(), b":", value.as_bytes(), b"\n"]);
    }
    crc.finalize() as u32
}

/// Either header counts, so one garbled name does not turn the checks off.
fn has_crcs(headers: &HeaderMap) -> bool {
    headers.contains_key(HEAD_CRC) || headers.contains_key(BODY_CRC)
}

fn value_of<'a>(headers: &'a HeaderMap, name: &HeaderName) -> &'a [u8] {
    headers.get(name).map_or(&[], HeaderValue::as_bytes)
}

fn header_value(crc: u32) -> HeaderValue {
    HeaderValue::try_from(digits(crc)).expect("digits are valid in a header")
}

fn parse(digits: &[u8]) -> Option<u32> {
    let digits = str::from_utf8(digits).ok().filter(|digits| digits.len() == CRC_DIGITS)?;
    u32::from_str_radix(digits, 16).ok()
}

fn expect(stated: &[u8], computed: u32) -> Result<(), CrcError> {
    if parse(stated) == Some(computed) { Ok(()) } else { Err(CrcError::Garbled) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get(target: &str) -> RequestCrcs {
        RequestCrcs::add(&Method::GET, target, &mut HeaderMap::new(), b"")
    }

    #[test]
    fn a_requests_head_covers_its_method_its_target_and_tidewells_headers() {
        let mut headers = HeaderMap::new();
        headers.insert("tidewell-boot", 7.into());
        let sent = RequestCrcs::add(&Method::POST, "/a?b=1", &mut headers, b"{}");
        headers.insert("via", HeaderValue::from_static("a proxy"));
        let verify = RequestCrcs::verify_head;
        assert_eq!(verify(&Method::POST, "/a?b=1", &headers), Ok(Some(sent)));
        assert_eq!(verify(&Method::PUT, "/a?b=1", &headers), Err(CrcError::Garbled));
        assert_eq!(verify(&Method::POST, "/a?b=2", &headers), Err(CrcError::Garbled));
        for lost in [HeaderName::from_static("tidewell-boot"), HEAD_CRC, BODY_CRC] {
            let mut headers = headers.clone();
            headers.remove(lost);
            assert_eq!(verify(&Method::POST, "/a?b=1", &headers), Err(CrcError::Garbled));
        }
    }

    #[test]
    fn the_example_in_the_protocol_document_is_what_is_sent() {
        let document = include_str!("../../../../docs/http-api.md");
        let request = get("/v1/tenants/shop/pages/9?lsn=20");
        let mut answer = HeaderMap::new();
        request.add_to_answer(StatusCode::OK, &mut answer, Some(&[0; 8192]));
        for crc in [&digits(request.head), answer[HEAD_CRC].to_str().unwrap()] {
            assert!(document.contains(&format!("| `{crc}` |")), "{crc}");
        }
    }

    #[test]
    fn an_answer_holds_only_for_its_own_request() {
        let mut headers = HeaderMap::new();
        get("/pages/1").add_to_answer(StatusCode::OK, &mut headers, Some(b"page"));
        let verify = |target| get(target).verify_answer(StatusCode::OK, &headers, "page".into());
        assert_eq!(verify("/pages/1"), Ok("page".into()));
        assert_eq!(verify("/pages/2"), Err(CrcError::Garbled));
    }

    #[test]
    fn a_streamed_answer_that_is_cut_short_or_garbled_is_not_believed() {
        let mut headers = HeaderMap::new();
        get("/").add_to_answer(StatusCode::OK, &mut headers, None);
        let verify = |body: Vec<u8>| get("/").verify_answer(StatusCode::OK, &headers, body.into());
        let sent = b"123456789e3069283".to_vec();
        assert_eq!(verify(sent.clone()), Ok("123456789".into()));
        for offset in 0..sent.len() {
            let mut garbled = sent.clone();
            garbled[offset] ^= 1;
            assert_eq!(verify(garbled), Err(CrcError::Garbled));
            assert_eq!(verify(sent[..offset].to_vec()), Err(CrcError::Garbled));
        }
    }
}
