//! Turns the JSON of an append into encoded log, one change at a time.
//!
//! The sender is charged for its text. Log is shorter than that, and the text is freed as it is read,
//! so decoding needs no more. A list of all the changes would take as much again, and their log a third time.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tidewell_types::{Digest, EntryHeader, Lsn};

use crate::compact_lists::Object;
use crate::http::{JsonChange, JsonPart};
use crate::serving::ReceivedBody;

/// An [`AppendLog`](crate::http::AppendLog) whose entries have been encoded.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "`AppendLog` describes each field")]
pub struct EncodedAppend {
    pub prev_lsn: Lsn,
    pub prev_digest: Option<Digest>,
    pub end_digest: Option<Digest>,
    pub part: Option<JsonPart>,
    #[serde(deserialize_with = "entries")]
    pub entries: Vec<u8>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EncodedEntry {
    lsn: Lsn,
    unix_ms: Option<u64>,
    /// How many there are, and their encoding.
    #[serde(deserialize_with = "changes")]
    changes: (u32, ReceivedBody),
}

fn entries<'de, D: Deserializer<'de>>(json: D) -> Result<Vec<u8>, D::Error> {
    let mut log = ReceivedBody::default();
    let mut header = Vec::new();
    let encode = |EncodedEntry { lsn, unix_ms, changes: (count, changes) }| {
        header.clear();
        EntryHeader { lsn, changes: count, unix_ms }
            .encode(&mut header)
            .map_err(|why| why.message)?;
        log.extend(&header);
        changes.pieces.into_iter().for_each(|piece| log.extend(&piece));
        Ok(())
    };
    json.deserialize_seq(ForEach(encode, PhantomData))?;
    Ok(log.join())
}

fn changes<'de, D: Deserializer<'de>>(json: D) -> Result<(u32, ReceivedBody), D::Error> {
    let (mut count, mut changes, mut record) = (0, ReceivedBody::default(), Vec::new());
    let encode = |change: JsonChange| {
        let (page, change) = <(_, tidewell_types::Change<_>)>::try_from(change)
            .map_err(|why| format!("data is not Base64: {why}"))?;
        change.check_at(page).map_err(|why| format!("the change to page {page}: {why}"))?;
        record.clear();
        change.encode_in_entry(page, &mut record);
        changes.extend(&record);
        count += 1;
        Ok(())
    };
    json.deserialize_seq(ForEach(encode, PhantomData))?;
    Ok((count, changes))
}

/// Hands each object of a list to a function, which may say what is wrong with it.
struct ForEach<T, F>(F, PhantomData<T>);

impl<'de, T: Deserialize<'de>, F: FnMut(T) -> Result<(), String>> Visitor<'de> for ForEach<T, F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<(), A::Error> {
        while let Some(Object(item)) = list.next_element()? {
            self.0(item).map_err(A::Error::custom)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidewell_types::{DatedEntry, LogEntry};

    use super::*;
    use crate::http::AppendLog;

    #[test]
    fn a_body_of_many_pieces_gives_the_log_that_its_entries_would() {
        let changes = [
            format!(r#"{{"kind":"image","page":1,"data":"{}Bwc="}}"#, "BwcH".repeat(2730)),
            r#"{"kind":"patch","page":2,"offset":9,"data":"AQ\u0049="}"#.into(),
            r#"{"kind":"shift","page":3,"offset":9,"data":"AQI="}"#.into(),
            r#"{"kind":"add","page":4,"offset":8,"value":5}"#.into(),
        ]
        .join(",");
        let entries = [1, 200, 3, 300].map(|times| {
            let time = if times > 2 { r#","unix_ms":77"# } else { "" };
            format!(r#"{{"changes":[{}],"lsn":{times}{time}}}"#, vec![&*changes; times].join(","))
        });
        let json = format!(r#"{{"entries":[{}],"prev_lsn":0}}"#, entries.join(","));
        let (mut body, mut expected) = (ReceivedBody::default(), Vec::new());
        body.extend(json.as_bytes());
        for entry in serde_json::from_str::<AppendLog>(&json).unwrap().entries {
            DatedEntry::try_from(entry).unwrap().encode(&mut expected).unwrap();
        }
        assert!(body.parse::<EncodedAppend>().unwrap().entries == expected);
    }
}
