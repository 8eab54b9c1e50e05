//! Writes the JSON form.

use std::io::{self, Write};

use serde::Serialize;

use super::{BlockRecord, BoundaryRecord, FORMAT_NAME, LinkRecord, RouteRecord};
use crate::{BoundaryId, Layout, Point};

/// Writes one record per line, so that files can be searched and compared.
pub(crate) fn write_json(layout: &Layout, mut writer: impl Write) -> io::Result<()> {
    let format_name = |number: u32| format!("n{number}");
    write!(
        writer,
        "{{\n  \"format\": \"{FORMAT_NAME}\",\n  \"version\": {}",
        layout.format_version()
    )?;
    if let Some(origin) = layout.origin {
        write!(writer, ",\n  \"origin\": ")?;
        serde_json::to_writer(&mut writer, &origin.to_coordinate())?;
    }
    let boundaries = (0..layout.boundary_count()).map(|number| {
        let Point { x_m, y_m } = layout.boundary_position(BoundaryId(2 * number));
        BoundaryRecord {
            name: format_name(number),
            x_m,
            y_m,
            schematic: layout.schematic_boundaries.contains(&number),
            nominal: layout.nominal_boundaries.contains(&number),
            border: layout.borders.get(&number).cloned(),
        }
    });
    write_array(&mut writer, "boundaries", boundaries)?;
    let blocks = layout.blocks().map(|block| {
        let details = layout.block_details(block);
        let links = (details.links.iter()).map(|link| LinkRecord::new(link, &details.switches));
        BlockRecord {
            name: layout.block_name(block).to_owned(),
            length_m: layout.block_length_m(block).into(),
            platform: layout.is_platform(block),
            station: layout.block_station(block).map(str::to_owned),
            links: layout
                .block_links(block)
                .map(|(from, to)| [from, to].map(format_name))
                .collect(),
            link_details: links.collect(),
            switches: details.switches,
        }
    });
    write_array(&mut writer, "blocks", blocks)?;
    let routes = layout.routes().iter().map(|route| RouteRecord {
        name: route.name.clone(),
        boundaries: route
            .segments
            .iter()
            .map(|&id| format_name(layout.segment_entry(id).number()))
            .collect(),
    });
    write_array(&mut writer, "routes", routes)?;
    writeln!(writer, "\n}}")?;
    writer.flush()
}

fn write_array(
    writer: &mut impl Write,
    key: &str,
    records: impl Iterator<Item = impl Serialize>,
) -> io::Result<()> {
    write!(writer, ",\n  \"{key}\": [")?;
    for (index, record) in records.enumerate() {
        write!(writer, "{}\n    ", if index == 0 { "" } else { "," })?;
        serde_json::to_writer(&mut *writer, &record)?;
    }
    write!(writer, "\n  ]")
}
