//! Decodes the lists of an append so that they take about as much memory as their JSON, which is what
//! the sender is charged for.

use std::fmt;
use std::marker::PhantomData;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::http::JsonChange;

/// A list of objects, without spare room. Serde would also take an array for a struct, and so make
/// 32 bytes of `[1,[]]`. A list of one item would keep room for four.
pub(crate) fn objects<'de, D, T>(json: D) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    let objects = Box::<[Object<T>]>::deserialize(json)?;
    Ok(objects.into_vec().into_iter().map(|Object(item)| item).collect())
}

/// The changes of an entry. An empty entry is refused now, and not after millions more are decoded.
pub(crate) fn changes<'de, D: Deserializer<'de>>(json: D) -> Result<Vec<JsonChange>, D::Error> {
    let changes = objects(json)?;
    match changes.is_empty() {
        true => Err(D::Error::custom("an entry must have at least one change")),
        false => Ok(changes),
    }
}

/// A struct that must be written as an object.
pub(crate) struct Object<T>(pub(crate) T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(ObjectVisitor(PhantomData))
    }
}

struct ObjectVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<T> {
    type Value = Object<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<Object<T>, A::Error> {
        T::deserialize(MapAccessDeserializer::new(fields)).map(Object)
    }
}
