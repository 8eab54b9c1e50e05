//! Decides from some areas' replies whether a train can also be in another area.

use vumara_layout::{Border, Layout, SegmentId};
use vumara_protocol::ClusterId;

/// What a train holds in one area.
#[derive(Clone, Copy)]
pub struct Holding<'a> {
    /// The area's cluster.
    pub cluster_id: ClusterId,
    /// The layout that the area executes.
    pub layout: &'a Layout,
    /// The held segments, rear first.
    pub path: &'a [SegmentId],
}

/// Consecutive held segments, and the borders at their ends.
struct Run<'a> {
    cluster_id: ClusterId,
    entry: Option<&'a Border>,
    exit: Option<&'a Border>,
    /// Whether it may be the block that a client keeps for a stop.
    is_only_block: bool,
}

/// Returns whether `holdings` have a whole path: one that is connected, and has a border at neither end.
///
/// A path that ends at a border proves nothing, even if the area beyond it shows no block: the train
/// may have passed through that area, with its release still undelivered. One that starts at a border
/// may be a provisional part, which the train gives back without stopping. Nor does an area's only
/// block prove where a path starts: a client keeps one for a stop wherever the train is, and its
/// release can be lost too. `holdings` must omit paths that a recovery may have restored.
pub fn is_train_confined(holdings: &[Holding<'_>]) -> bool {
    let mut runs = Vec::new();
    for holding in holdings {
        let Holding { layout, path, .. } = *holding;
        if !path.iter().all(|&it| layout.contains_segment(it)) {
            return false;
        }
        let find_exit = |segment| layout.boundary_border(layout.segment_exit(segment));
        let parts = path.split_inclusive(|&it| find_exit(it).is_some());
        runs.extend(parts.map(|part| Run {
            cluster_id: holding.cluster_id,
            entry: layout.boundary_border(layout.segment_entry(part[0])),
            exit: find_exit(part[part.len() - 1]),
            is_only_block: path.len() == 1,
        }));
    }
    let find_successor = |run: &&Run<'_>| {
        let exit = run.exit?;
        runs.iter().find(|next| {
            next.cluster_id.0 == exit.cluster_id
                && (next.entry)
                    .is_some_and(|it| it.name == exit.name && it.cluster_id == run.cluster_id.0)
        })
    };
    (runs
        .iter()
        .filter(|run| run.entry.is_none() && !run.is_only_block))
    .any(|rear| {
        (std::iter::successors(Some(rear), find_successor).take(runs.len()))
            .any(|run| run.exit.is_none())
    })
}

#[cfg(test)]
mod tests {
    use vumara_layout::{AreaBlocks, Assignment};

    use super::*;

    #[test]
    fn only_a_connected_path_without_a_border_at_its_ends_confines_a_train() {
        let line = Layout::straight_line(7);
        let areas =
            [&["B0", "B1"][..], &["B2", "B3", "B4"], &["B5", "B6"]].map(|names| AreaBlocks {
                name: names[0].into(),
                blocks: Vec::from_iter(names.iter().map(|it| it.to_string())),
            });
        let assignment = Assignment::from_lists(&line, &areas).unwrap();
        let network = line.partition(&assignment).unwrap().network;
        let cases: [([&[u32]; 3], bool); 12] = [
            ([&[], &[], &[]], false),
            ([&[0], &[], &[]], false),
            ([&[], &[2], &[]], false),
            ([&[0, 2], &[0], &[]], true),
            ([&[0, 2], &[], &[]], false),
            ([&[], &[0, 2], &[]], false),
            ([&[2], &[0, 2], &[]], false),
            ([&[0, 2], &[0, 2], &[]], true),
            ([&[3], &[3, 1], &[]], true),
            ([&[0, 2], &[0, 2, 4], &[0]], true),
            ([&[0, 2], &[], &[0]], false),
            ([&[0, 2], &[0, 100], &[]], false),
        ];
        for (segments, expected) in cases {
            let paths = segments.map(|it| Vec::from_iter(it.iter().copied().map(SegmentId)));
            let holdings = (network.areas().iter().zip(&paths)).map(|(area, path)| Holding {
                cluster_id: ClusterId(area.cluster_id),
                layout: &area.layout,
                path,
            });
            let is_confined = is_train_confined(&Vec::from_iter(holdings));
            assert_eq!(is_confined, expected, "segments={segments:?}");
        }
    }
}
