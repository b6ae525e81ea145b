//! One page of a listing, by S3's rules.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use super::file::Meta;

pub type KeyMap = BTreeMap<Arc<str>, KeyEntry>;

pub struct KeyEntry {
    pub meta: Arc<Meta>,
    /// The key's place in the order of creation, from 1. Overwriting its object does not change it,
    /// and the keys that were loaded at the start all have 0.
    pub ordinal: u64,
}

pub struct ListQuery<'a> {
    pub prefix: &'a str,
    /// Keys with this after the prefix are rolled up into one entry. Empty means none.
    pub delimiter: &'a str,
    /// Only entries whose name sorts after this.
    pub after: &'a str,
    pub limit: usize,
    /// Keys with a higher [`KeyEntry::ordinal`] are left out.
    pub max_ordinal: u64,
}

impl<'a> ListQuery<'a> {
    pub fn all_under(prefix: &'a str) -> Self {
        Self { prefix, delimiter: "", after: "", limit: usize::MAX, max_ordinal: u64::MAX }
    }
}

pub enum Listed {
    Object(Arc<Meta>),
    CommonPrefix(String),
}

impl Listed {
    pub fn name(&self) -> &str {
        match self {
            Self::Object(meta) => &meta.key,
            Self::CommonPrefix(prefix) => prefix,
        }
    }
}

pub struct Listing {
    pub entries: Vec<Listed>,
    pub truncated: bool,
}

impl Listing {
    pub fn into_objects(self) -> impl Iterator<Item = Arc<Meta>> {
        self.entries.into_iter().filter_map(|entry| match entry {
            Listed::Object(meta) => Some(meta),
            Listed::CommonPrefix(_) => None,
        })
    }
}

pub fn list(map: &KeyMap, query: &ListQuery) -> Listing {
    let &ListQuery { prefix, delimiter, after, limit, max_ordinal } = query;
    let mut entries: Vec<Listed> = Vec::new();
    let mut keys = map.range::<str, _>((Included(prefix.max(after)), Unbounded));
    while let Some((key, KeyEntry { meta, ordinal })) = keys.next() {
        let Some(rest) = key.strip_prefix(prefix) else { break };
        if *ordinal > max_ordinal {
            continue;
        }
        let entry = match rest.find(delimiter).filter(|_| !delimiter.is_empty()) {
            None => Listed::Object(meta.clone()),
            Some(at) => {
                let common = &key[..prefix.len() + at + delimiter.len()];
                let nearly_last = format!("{common}{}", char::MAX);
                keys = map.range::<str, _>((Excluded(nearly_last.as_str().max(key)), Unbounded));
                Listed::CommonPrefix(common.to_owned())
            }
        };
        if entry.name() <= entries.last().map_or(after, Listed::name) {
            continue;
        }
        if entries.len() == limit {
            return Listing { entries, truncated: limit > 0 };
        }
        entries.push(entry);
    }
    Listing { entries, truncated: false }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn pages_add_up_to_what_brute_force_lists() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut word = |lengths| -> String {
            (0..rng.usize(lengths)).map(|_| ['a', 'b', '/', char::MAX][rng.usize(..4)]).collect()
        };
        for round in 0..2_000 {
            let meta = |key| {
                let (etag, crc32c, forged) = (String::new(), None, None);
                Arc::new(Meta { key, size: 0, etag, modified_unix_s: 0, crc32c, forged })
            };
            let map: KeyMap = (0..40)
                .map(|_| Arc::<str>::from(word(1..6)))
                .map(|key| (key.clone(), KeyEntry { meta: meta(key), ordinal: 0 }))
                .collect();
            let (prefix, delimiter, start) = (&word(0..3), &word(0..3), word(0..3));
            let expected: BTreeSet<String> = (map.keys())
                .filter_map(|key| key.strip_prefix(prefix))
                .map(|rest| match rest.split_once(delimiter) {
                    Some((head, _)) if !delimiter.is_empty() => [prefix, head, delimiter].concat(),
                    _ => [prefix, rest].concat(),
                })
                .filter(|name| *name > start)
                .collect();

            let mut names: Vec<String> = Vec::new();
            loop {
                let after = names.last().unwrap_or(&start);
                let limit = 1 + round % 5;
                let page =
                    list(&map, &ListQuery { prefix, delimiter, after, limit, max_ordinal: 0 });
                names.extend(page.entries.iter().map(|entry| entry.name().to_owned()));
                if !page.truncated {
                    break;
                }
            }
            assert_eq!(names, Vec::from_iter(expected));
        }
    }
}
