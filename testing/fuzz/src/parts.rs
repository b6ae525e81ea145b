//! Several things in one input. A divider, unlike a length, survives the insertion of bytes.

use memchr::memmem;

const DIVIDER: &[u8] = b"\n~~~\n";

pub fn join(parts: impl IntoIterator<Item = impl Into<Vec<u8>>>) -> Vec<u8> {
    parts.into_iter().map(Into::into).collect::<Vec<_>>().join(DIVIDER)
}

pub fn split(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    let ends = memmem::find_iter(input, DIVIDER).chain([input.len()]);
    ends.map(move |end| &input[std::mem::replace(&mut start, end + DIVIDER.len())..end])
}

/// The first line of `part` if it is text, and the rest.
pub fn labelled(part: &[u8]) -> Option<(&str, &[u8])> {
    let end = memchr::memchr(b'\n', part)?;
    Some((str::from_utf8(&part[..end]).ok()?, &part[end + 1..]))
}

pub fn label(label: &str, rest: &[u8]) -> Vec<u8> {
    [label.as_bytes(), b"\n", rest].concat()
}
