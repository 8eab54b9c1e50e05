//! The optional data of a link in the JSON form.

use serde::{Deserialize, Serialize};

use crate::builder::convert_position;
use crate::details::convert_line_speed;
use crate::{LayoutError, LinkDetails, Point, Switch, SwitchPosition, normalize_name};

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields, expecting = "an object with a link's details")]
pub(super) struct LinkRecord {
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
    pub fn new(details: &LinkDetails, switches: &[Switch]) -> Self {
        let positions = details.switch_positions.iter().map(|position| {
            let switch = &switches[usize::from(position.switch_index)];
            PositionRecord {
                switch: switch.name.clone(),
                position: switch.positions[usize::from(position.position_index)].clone(),
            }
        });
        let points = details.curve_dm.iter().copied().map(Point::from_dm);
        Self {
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
