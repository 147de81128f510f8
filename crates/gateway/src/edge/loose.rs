//! Reads JSON of any shape, so that our own errors can name a field, without building a tree as `Value` does.

use std::{borrow::Cow, fmt, marker::PhantomData};

use serde::de::{
    Deserialize, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor, value::MapAccessDeserializer,
};

#[derive(Default)]
pub enum Loose<'a, Item = IgnoredAny, Object = IgnoredAny> {
    #[default]
    Null,
    Text(Cow<'a, str>),
    Number(serde_json::Number),
    List(Vec<Item>),
    Object(Object),
    Other,
}

impl<'de: 'a, 'a, I: Deserialize<'de>, O: Deserialize<'de>> Deserialize<'de> for Loose<'a, I, O> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Reader(PhantomData))
    }
}

struct Reader<T>(PhantomData<T>);

impl<'de: 'a, 'a, I: Deserialize<'de>, O: Deserialize<'de>> Visitor<'de> for Reader<Loose<'a, I, O>> {
    type Value = Loose<'a, I, O>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<Self::Value, A::Error> {
        O::deserialize(MapAccessDeserializer::new(entries)).map(Loose::Object)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let mut list = Vec::new();
        let placed = |at, error| Error::custom(format_args!("in item [{at}] of the list: {error}"));
        while let Some(item) = items.next_element().map_err(|error| placed(list.len(), error))? {
            list.push(item);
        }
        Ok(Loose::List(list))
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(Loose::Text(text.into()))
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(Loose::Text(text.to_owned().into()))
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(Loose::Null)
    }

    fn visit_bool<E>(self, _: bool) -> Result<Self::Value, E> {
        Ok(Loose::Other)
    }

    fn visit_i64<E>(self, number: i64) -> Result<Self::Value, E> {
        Ok(Loose::Number(number.into()))
    }

    fn visit_u64<E>(self, number: u64) -> Result<Self::Value, E> {
        Ok(Loose::Number(number.into()))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Self::Value, E> {
        Ok(serde_json::Number::from_f64(number).map_or(Loose::Other, Loose::Number))
    }
}
