//! Builds the layout of a network.

use vumara_layout::{LayoutBuilder, LayoutError, MAX_LINKS_PER_BLOCK};

use crate::buffer_stops::check_buffer_stops;
use crate::clearance::ASSUMED_DIVERGENCE_RATIO;
use crate::details::derive_details;
use crate::grouping::group_pieces;
use crate::limits::add_limit_warnings;
use crate::links::{LinkError, find_links, measure_walk_m};
use crate::names::NameAllocator;
use crate::network::{Network, add_warning};
use crate::pieces::PieceGraph;
use crate::{Import, ImportOptions, LimitCause, SourceFormat};

pub(crate) fn derive_layout(
    mut network: Network,
    source_format: SourceFormat,
    options: &ImportOptions,
) -> Result<Import, LayoutError> {
    for track in &mut network.tracks {
        track.sort_points();
    }
    check_buffer_stops(&mut network, source_format)?;
    let mut graph = PieceGraph::new(&network);
    let max_link_count = MAX_LINKS_PER_BLOCK.min(options.max_merged_link_count.into());
    let grouping = group_pieces(&mut graph, &network, max_link_count);
    for &index in &grouping.fouled_switches {
        graph.limit_switch(index, options.hazard_speed_kmh);
        network.report_limit(
            LimitCause::FoulingBoundary,
            network.switches[index].name.clone(),
        );
    }

    let mut builder = LayoutBuilder::default();
    if let Some(origin) = graph.origin {
        builder.set_origin(origin)?;
    }
    let mut boundary_names = Vec::new();
    let mut unprotected_ends = Vec::new();
    let mut boundary_numbers = vec![0; graph.ends.len()];
    for (end, details) in graph
        .ends
        .iter()
        .enumerate()
        .filter(|(_, details)| details.connections.is_empty())
    {
        if let Some(earlier_end) = details.opposite_end.filter(|&opposite| opposite < end) {
            boundary_numbers[end] = boundary_numbers[earlier_end];
            continue;
        }
        boundary_numbers[end] = builder.add_boundary(details.position)?;
        let track = &network.tracks[graph.pieces[end / 2].track_index];
        if track.geometry.is_empty() {
            builder.mark_schematic(boundary_numbers[end]);
        }
        if graph.pieces[end / 2].inner_points.is_none() {
            builder.mark_nominal(boundary_numbers[end]);
        }
        boundary_names.push(details.cut_name.clone().unwrap_or_else(|| {
            let name = format!("{} of {}", ["beginning", "end"][end % 2], track.name);
            unprotected_ends.push(name.clone());
            name
        }));
    }

    let mut names = NameAllocator::default();
    let mut link_lengths_m = Vec::new();
    for pieces in &grouping.blocks {
        let walks = find_links(&graph, pieces, MAX_LINKS_PER_BLOCK)
            .map_err(|error| convert_link_error(error, &graph, &network))?;
        let lengths_m = walks.iter().map(|walk| measure_walk_m(&graph, walk));
        link_lengths_m.extend(lengths_m.clone());
        let length_m = lengths_m.fold(1.0, f64::max);
        let links = Vec::from_iter(walks.iter().map(|walk| {
            let exit = walk[walk.len() - 1] ^ 1;
            (boundary_numbers[walk[0]], boundary_numbers[exit])
        }));
        // A block is named after its first switch or crossing, or else after its first track.
        let switch_index = (pieces.iter().flat_map(|&piece| graph.list_switches(piece)))
            .filter(|&index| network.switches[index].ports.len() > 2)
            .min();
        let track = &network.tracks[graph.pieces[pieces[0]].track_index];
        let name = match switch_index {
            Some(index) => names.allocate_name(&network.switches[index].name),
            None => names.allocate_numbered_name(&track.name),
        };
        let add_block_name = |mut error: LayoutError| {
            error.reason += &format!(" (in the derived block {name:?})");
            error
        };
        let block =
            (builder.add_block(&name, length_m.round() as u32, &links)).map_err(add_block_name)?;
        let details = derive_details(&graph, &network, &walks, options.unknown_speed_kmh);
        builder
            .set_details(block, details)
            .map_err(add_block_name)?;
        let points = pieces.iter().flat_map(|&index| {
            let piece = &graph.pieces[index];
            &network.tracks[piece.track_index].station_points[piece.station_points.clone()]
        });
        if points.clone().any(|point| point.is_platform) {
            builder.mark_platform(block);
        }
        let named_points = points.filter(|point| !point.name.is_empty());
        if let Some(point) = named_points.min_by_key(|point| !point.is_platform) {
            builder.set_station(block, &point.name)?;
        }
    }
    let mut warnings = network.warnings;
    add_warning(
        &mut warnings,
        "detectors that were ignored because they have the same block on both sides",
        &grouping.inner_detectors,
    );
    add_warning(
        &mut warnings,
        "track ends without a buffer stop, which became boundaries",
        &unprotected_ends,
    );
    let assumed_zones = network.fouling_zones.iter().filter(|zone| zone.is_assumed);
    add_warning(
        &mut warnings,
        &format!(
            "junctions without a geometry to scale, whose legs were assumed to diverge at 1:{ASSUMED_DIVERGENCE_RATIO}"
        ),
        &Vec::from_iter(assumed_zones.map(|zone| network.switches[zone.switch_index].name.clone())),
    );
    add_warning(
        &mut warnings,
        "detectors that were removed to merge the blocks within a junction's clearance",
        &grouping.merged_detectors,
    );
    add_limit_warnings(&mut warnings, &network.limited_elements, options);
    Ok(Import {
        layout: builder.build()?.with_link_lengths(&link_lengths_m),
        source_format,
        boundary_names,
        warnings,
        limited_elements: network.limited_elements,
    })
}

fn convert_link_error(error: LinkError, graph: &PieceGraph, network: &Network) -> LayoutError {
    let (piece, reason) = match error {
        LinkError::Cycle(piece) => (piece, "is on a cycle without a detector between two blocks; a ring or reversing loop needs at least 2 detectors".into()),
        LinkError::TooManyLinks(piece) => (piece, format!(
            "is in a block with more than {MAX_LINKS_PER_BLOCK} links; add detectors between its switches"
        )),
    };
    let track = &network.tracks[graph.pieces[piece].track_index];
    LayoutError::new("track", &track.name, reason)
}
