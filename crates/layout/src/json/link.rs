//! A link in the JSON form: a pair of boundary names, or an object that also has optional data.

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::builder::convert_position;
use crate::details::convert_line_speed;
use crate::{LayoutError, LinkDetails, Point, Switch, SwitchPosition, normalize_name};

/// `remote` turns the derived code, which handles the object, into inherent functions.
#[derive(Default, Deserialize, Serialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub(super) struct LinkRecord {
    pub boundaries: [String; 2],
    #[serde(default, skip_serializing_if = "has_no_speed")]
    line_speeds_kmh: [Option<f64>; 2],
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    switch_positions: Vec<PositionRecord>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    curve: Vec<[f64; 2]>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields, expecting = "an object with switch and position")]
struct PositionRecord {
    switch: String,
    position: String,
}

fn has_no_speed(speeds_kmh: &[Option<f64>; 2]) -> bool {
    *speeds_kmh == [None; 2]
}

impl LinkRecord {
    pub fn new(boundaries: [String; 2], details: &LinkDetails, switches: &[Switch]) -> Self {
        let positions = details.switch_positions.iter().map(|position| {
            let switch = &switches[usize::from(position.switch_index)];
            PositionRecord {
                switch: switch.name.clone(),
                position: switch.positions[usize::from(position.position_index)].clone(),
            }
        });
        let points = details.curve_dm.iter().copied().map(Point::from_dm);
        Self {
            boundaries,
            line_speeds_kmh: details.line_speeds_kmh.map(|speed| speed.map(f64::from)),
            switch_positions: positions.collect(),
            curve: points.map(|Point { x_m, y_m }| [x_m, y_m]).collect(),
        }
    }

    /// The field of an error is relative to the link.
    pub fn to_details(&self, switches: &[Switch]) -> Result<LinkDetails, LayoutError> {
        let points = (self.curve.iter().enumerate()).map(|(index, &[x_m, y_m])| {
            convert_position(Point { x_m, y_m }, format_args!("curve[{index}]"))
        });
        let [forward, reverse] =
            (self.line_speeds_kmh).map(|speed| speed.map(convert_line_speed).transpose());
        let positions = (self.switch_positions.iter()).map(|record| record.find_indexes(switches));
        Ok(LinkDetails {
            curve_dm: points.collect::<Result<_, _>>()?,
            line_speeds_kmh: [forward?, reverse?],
            switch_positions: positions.collect::<Result<_, _>>()?,
        })
    }
}

impl PositionRecord {
    fn find_indexes(&self, switches: &[Switch]) -> Result<SwitchPosition, LayoutError> {
        let switch_index = find_name(switches.iter().map(|switch| &switch.name), &self.switch)
            .ok_or_else(|| {
                let reason = "no switch of the block has this name";
                LayoutError::new("switch_positions.switch", &self.switch, reason)
            })?;
        let positions = &switches[usize::from(switch_index)].positions;
        let position_index = find_name(positions.iter(), &self.position).ok_or_else(|| {
            let reason = "no position of the switch has this name";
            LayoutError::new("switch_positions.position", &self.position, reason)
        })?;
        Ok(SwitchPosition {
            switch_index,
            position_index,
        })
    }
}

fn find_name<'a>(names: impl Iterator<Item = &'a String>, name: &str) -> Option<u16> {
    let name = normalize_name(name);
    ((0..=u16::MAX).zip(names))
        .find_map(|(index, other)| (normalize_name(other) == name).then_some(index))
}

impl Serialize for LinkRecord {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if has_no_speed(&self.line_speeds_kmh)
            && self.switch_positions.is_empty()
            && self.curve.is_empty()
        {
            return self.boundaries.serialize(serializer);
        }
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for LinkRecord {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(LinkVisitor)
    }
}

/// Unlike an untagged enum, it keeps the field and the cause of an error.
struct LinkVisitor;

impl<'de> Visitor<'de> for LinkVisitor {
    type Value = LinkRecord;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a pair of boundary names, or a link object")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<LinkRecord, A::Error> {
        Ok(LinkRecord {
            boundaries: Deserialize::deserialize(SeqAccessDeserializer::new(list))?,
            ..LinkRecord::default()
        })
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<LinkRecord, A::Error> {
        LinkRecord::deserialize(MapAccessDeserializer::new(map))
    }
}
