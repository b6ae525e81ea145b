//! The bucket's label, which says which bucket this is and whose. `docs/formats.md` has its bytes.

use bytes::Bytes;
use tidewell_layer::checksum;
use tidewell_types::Malformed;

use crate::keys::LABEL;
use crate::store::{Condition, Found, Lane, Operation, Payload, Request, Store, Tries};

const MOST_BYTES: u64 = 64 << 10;

/// What the object `cluster` holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// Tells this bucket from others. It is random, and never changes.
    pub id: String,
    /// The URL under which the bucket was labelled. A copy of the bucket has another.
    pub url: String,
    /// The cluster's name, if its operator has given it one.
    pub name: Option<String>,
    /// The URLs by which the cluster's servers have reached its controllers, oldest first.
    pub controllers: Vec<String>,
}

impl Label {
    /// A label with a new id.
    pub fn new(store: &Store, url: String) -> Label {
        Label { id: format!("{:032x}", store.nonce()), url, ..Label::default() }
    }

    fn encode(&self) -> Bytes {
        let mut text = format!("id {}\nstore {}\n", self.id, self.url);
        text.extend(self.name.iter().map(|name| format!("name {name}\n")));
        text.extend(self.controllers.iter().map(|url| format!("controller {url}\n")));
        format!("{text}crc32c {:08x}\n", checksum(text.as_bytes())).into()
    }

    fn decode(body: &[u8]) -> Result<Label, Malformed> {
        let sealed = str::from_utf8(body).ok().and_then(|text| text.rsplit_once("crc32c "));
        let (text, _) = sealed
            .filter(|(text, sum)| *sum == format!("{:08x}\n", checksum(text.as_bytes())))
            .ok_or(Malformed("its checksum is wrong"))?;
        let mut label = Label::default();
        for (field, value) in text.lines().filter_map(|line| line.split_once(' ')) {
            match field {
                "id" => label.id = value.into(),
                "store" => label.url = value.into(),
                "name" => label.name = Some(value.into()),
                "controller" => label.controllers.push(value.into()),
                _ => {}
            }
        }
        Ok(label)
    }
}

/// Reads the label, however long that takes. A damaged one counts as none.
pub async fn read_label(store: &Store) -> Option<Label> {
    read(store).await.1
}

/// Stores what `revise` makes of the present label, however long that takes, and returns that.
pub async fn revise_label(store: &Store, revise: impl Fn(Option<Label>) -> Label) -> Label {
    loop {
        let (condition, stored) = read(store).await;
        let label = revise(stored.clone());
        if stored.as_ref() == Some(&label) {
            return label;
        }
        let payload = Payload::from(label.encode());
        let put = || store.bucket().put(LABEL, payload.clone(), condition.clone());
        if store.send(request(Operation::Put), put).await.is_ok() {
            return label;
        }
        store.pause(1).await;
    }
}

async fn read(store: &Store) -> (Condition, Option<Label>) {
    loop {
        match store.get_decoded(request(Operation::Get), MOST_BYTES, Label::decode).await {
            Ok(Found::Whole(version, label)) => return (Condition::Matches(version), Some(label)),
            Ok(absent) => return (absent.condition(), None),
            Err(_) => store.pause(u32::MAX).await,
        }
    }
}

fn request(operation: Operation) -> Request<'static> {
    let tries = Tries::ForEver;
    Request { operation, lane: Lane::Index, tenant: None, key: LABEL, bytes: 1024, tries }
}
