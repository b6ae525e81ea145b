//! Decodes S3's reply to a deletion of several objects.
//!
//! `object_store`'s decoder panics if the reply refuses a key that is not spelt as in the request.

use serde::Deserialize;
use serde::de::IgnoredAny;
use tidewell_net::excerpt;

use crate::bucket::Failure;

/// What the library is shown in place of a reply that refuses no key.
pub(crate) const NONE_REFUSED: &str = "<DeleteResult><Deleted><Key/></Deleted></DeleteResult>";

#[derive(Deserialize)]
enum Document {
    DeleteResult {
        #[serde(rename = "$value")]
        entries: Vec<Entry>,
    },
}

#[derive(Deserialize)]
enum Entry {
    Deleted(IgnoredAny),
    Error(Refusal),
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Refusal {
    key: String,
    code: String,
    message: String,
}

/// Fails unless the reply is one to a deletion, and refuses no key. Keys are spelt as in the reply.
pub(crate) fn check(body: &str) -> Result<(), Failure> {
    let Ok(Document::DeleteResult { entries }) = quick_xml::de::from_str(body) else {
        // The whole request may fail after its reply has begun with 200.
        return Err(Failure::of_reply(200, body));
    };
    let refusals = Vec::from_iter(entries.into_iter().filter_map(|entry| match entry {
        Entry::Deleted(_) => None,
        Entry::Error(refusal) => Some(refusal),
    }));
    let Some(Refusal { key, code, message }) = refusals.first() else { return Ok(()) };
    let why = excerpt(&format!("{code} for {key}: {message}"));
    Err(Failure::NotDeleted { keys: refusals.into_iter().map(|it| it.key).collect(), why })
}
