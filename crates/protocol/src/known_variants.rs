//! Lists of enum values, of which a later release may send variants that this one does not know.
//!
//! An untagged enum would do the same, but it buffers each element first, which takes several
//! times as long as decoding it (journal/block-index.md).

use std::cell::Cell;

use serde::de::{
    DeserializeSeed, EnumAccess, Error, IgnoredAny, IntoDeserializer, VariantAccess, Visitor,
};
use serde::{Deserialize, Deserializer};

/// Deserializes a list of enum values without those that this build does not know. An unknown
/// variant must carry data.
pub(crate) fn skip_unknown_variants<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let elements = Vec::<Element<T>>::deserialize(deserializer)?.into_iter();
    Ok(elements.filter_map(|element| element.0).collect())
}

/// `None` for an unknown variant.
struct Element<T>(Option<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Element<T> {
    fn deserialize<D: Deserializer<'de>>(inner: D) -> Result<Self, D::Error> {
        let is_skipped = &Cell::new(false);
        match T::deserialize(EnumDeserializer { inner, is_skipped }) {
            Err(_) if is_skipped.get() => Ok(Self(None)),
            result => result.map(Some).map(Self),
        }
    }
}

/// For an unknown variant, it consumes the whole value, sets `is_skipped` and returns an error.
struct EnumDeserializer<'a, D> {
    inner: D,
    is_skipped: &'a Cell<bool>,
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for EnumDeserializer<'_, D> {
    type Error = D::Error;

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        inner: V,
    ) -> Result<V::Value, D::Error> {
        let visitor = EnumVisitor {
            inner,
            names: VariantNames(variants),
            is_skipped: self.is_skipped,
        };
        self.inner.deserialize_enum(name, variants, visitor)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, D::Error> {
        Err(Error::custom("the list's element type is not an enum"))
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option
        unit unit_struct newtype_struct seq tuple tuple_struct map struct identifier ignored_any
    }
}

struct EnumVisitor<'a, V> {
    inner: V,
    names: VariantNames,
    is_skipped: &'a Cell<bool>,
}

impl<'de, V: Visitor<'de>> Visitor<'de> for EnumVisitor<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.inner.expecting(formatter)
    }

    fn visit_enum<A: EnumAccess<'de>>(self, access: A) -> Result<V::Value, A::Error> {
        match access.variant_seed(self.names)? {
            (Some(name), data) => self.inner.visit_enum(KnownVariant { name, data }),
            (None, data) => {
                data.newtype_variant::<IgnoredAny>()?;
                self.is_skipped.set(true);
                Err(Error::custom("skipped an unknown variant"))
            }
        }
    }
}

/// Reads a variant's name, and returns it if it is one of these.
struct VariantNames(&'static [&'static str]);

impl<'de> DeserializeSeed<'de> for VariantNames {
    type Value = Option<&'static str>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_identifier(self)
    }
}

impl Visitor<'_> for VariantNames {
    type Value = Option<&'static str>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a variant's name")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<Self::Value, E> {
        Ok(self.0.iter().copied().find(|&known| known == name))
    }
}

/// A variant whose name has been read.
struct KnownVariant<A> {
    name: &'static str,
    data: A,
}

impl<'de, A: VariantAccess<'de>> EnumAccess<'de> for KnownVariant<A> {
    type Error = A::Error;
    type Variant = A;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, A), A::Error> {
        Ok((seed.deserialize(self.name.into_deserializer())?, self.data))
    }
}
