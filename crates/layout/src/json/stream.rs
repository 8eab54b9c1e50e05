//! Reads the JSON form one record at a time.
//!
//! Blocks refer to boundaries, and routes to both. A list that precedes one that it refers to is
//! skipped and read in another pass, so a file in the documented order takes one pass.

use std::fmt;
use std::io::{BufReader, Read, Seek};
use std::marker::PhantomData;

use serde::de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::converter::Converter;
use super::{FORMAT_NAME, is_supported_version};
use crate::format::BUFFER_BYTES;
use crate::{FormatError, Layout, LayoutError};

/// Less than in a generated layout, so that a capacity derived from it suffices.
const TYPICAL_BYTES_PER_BLOCK: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Field {
    Format,
    Version,
    Origin,
    Boundaries,
    Blocks,
    Routes,
}

struct DocumentReader {
    converter: Converter,
    /// The list to convert next, until all are converted.
    next_list: Option<Field>,
    /// The converter's error, which a serde error cannot carry.
    layout_error: Option<LayoutError>,
}

/// Reads `byte_count` bytes of UTF-8. A [`FormatError::Malformed`] from here names no field.
pub(crate) fn stream_json(
    mut source: impl Read + Seek,
    byte_count: u64,
) -> Result<Layout, FormatError> {
    let mut reader = DocumentReader {
        converter: Converter::with_capacity(byte_count / TYPICAL_BYTES_PER_BLOCK),
        next_list: Some(Field::Boundaries),
        layout_error: None,
    };
    while reader.next_list.is_some() {
        source.rewind()?;
        let buffer = BufReader::with_capacity(BUFFER_BYTES, &mut source);
        let mut deserializer = serde_json::Deserializer::from_reader(buffer);
        let result = deserializer.deserialize_map(&mut reader);
        if let Some(error) = reader.layout_error {
            return Err(error.into());
        }
        (result.and_then(|()| deserializer.end())).map_err(super::create_syntax_error)?;
    }
    Ok(reader.converter.build_layout()?)
}

impl DocumentReader {
    fn store_error<E: Error>(&mut self, result: Result<(), LayoutError>) -> Result<(), E> {
        result.map_err(|error| E::custom(self.layout_error.insert(error)))
    }

    fn read_list<'de, A: MapAccess<'de>, T: Deserialize<'de>>(
        &mut self,
        map: &mut A,
        add_record: impl Fn(&mut Converter, T) -> Result<(), LayoutError>,
    ) -> Result<(), A::Error> {
        map.next_value_seed(ListReader {
            document: self,
            add_record,
            record_type: PhantomData,
        })
    }

    fn read_field<'de, A: MapAccess<'de>>(
        &mut self,
        map: &mut A,
        field: Field,
    ) -> Result<(), A::Error> {
        match field {
            Field::Format if map.next_value::<String>()? == FORMAT_NAME => {}
            Field::Version if is_supported_version(map.next_value()?) => {}
            Field::Format | Field::Version => {
                return Err(A::Error::custom("unsupported format or version"));
            }
            Field::Origin => {
                let result = self.converter.set_origin(map.next_value()?);
                self.store_error(result)?;
            }
            _ if self.next_list != Some(field) => {
                map.next_value::<IgnoredAny>()?;
            }
            Field::Boundaries => {
                self.read_list(map, Converter::add_boundary)?;
                let result = self.converter.index_boundaries();
                self.store_error(result)?;
                self.next_list = Some(Field::Blocks);
            }
            Field::Blocks => {
                self.read_list(map, Converter::add_block)?;
                self.next_list = Some(Field::Routes);
            }
            Field::Routes => {
                self.read_list(map, Converter::add_route)?;
                self.next_list = None;
            }
        }
        Ok(())
    }
}

/// One pass over the document, which converts at least one list or fails.
impl<'de> Visitor<'de> for &mut DocumentReader {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a layout object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let mut fields = Vec::new();
        while let Some(field) = map.next_key()? {
            if fields.contains(&field) {
                return Err(A::Error::custom(format_args!("duplicate field {field:?}")));
            }
            fields.push(field);
            self.read_field(&mut map, field)?;
        }
        for field in [
            Field::Format,
            Field::Version,
            Field::Boundaries,
            Field::Blocks,
        ] {
            if !fields.contains(&field) {
                return Err(A::Error::custom(format_args!("missing field {field:?}")));
            }
        }
        // Routes are optional.
        self.next_list = self.next_list.filter(|list| fields.contains(list));
        Ok(())
    }
}

/// Passes each element of a list to `add_record`.
struct ListReader<'a, T, F> {
    document: &'a mut DocumentReader,
    add_record: F,
    record_type: PhantomData<T>,
}

impl<'de, T, F> DeserializeSeed<'de> for ListReader<'_, T, F>
where
    Self: Visitor<'de, Value = ()>,
{
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de, T, F> Visitor<'de> for ListReader<'_, T, F>
where
    T: Deserialize<'de>,
    F: Fn(&mut Converter, T) -> Result<(), LayoutError>,
{
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list of records")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        while let Some(record) = list.next_element()? {
            let result = (self.add_record)(&mut self.document.converter, record);
            self.document.store_error(result)?;
        }
        Ok(())
    }
}
