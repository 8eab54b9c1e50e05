//! The positions of a change determine its successions, or the comparison says that they do not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::rngs::ChaCha8Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use vumara_layout::{
    Ambiguity, BlockDetails, BlockId, Layout, LayoutBuilder, LayoutChange, LinkDetails, Point,
    RemovedTrack, Succession, TrackComparison, list_removed_blocks, list_successors,
};

/// A block's name, its length in metres, and its links. A link is a list of `X,Y` in metres: a
/// boundary, the points of its curve, and a boundary. A third field distinguishes equal positions.
type Block<'a> = (&'a str, u32, &'a [&'a str]);

fn create_network(blocks: &[Block]) -> Layout {
    let (mut builder, mut numbers) = (LayoutBuilder::default(), BTreeMap::new());
    let parse_point = |text: &str| {
        let mut values = text.split(',').map(|it| it.parse().unwrap());
        let [x_m, y_m] = [(); 2].map(|()| values.next().unwrap());
        Point { x_m, y_m }
    };
    for &(name, length_m, links) in blocks {
        let (mut pairs, mut details) = (Vec::new(), BlockDetails::default());
        for link in links {
            let [first, curve @ .., last] = &Vec::from_iter(link.split(' '))[..] else {
                panic!("link={link} needs two boundaries");
            };
            let [from, to] = [*first, *last].map(|it| {
                *(numbers.entry(it))
                    .or_insert_with(|| builder.add_boundary(parse_point(it)).unwrap())
            });
            pairs.push((from, to));
            details.links.push(LinkDetails {
                curve_dm: curve.iter().map(|it| parse_point(it).to_dm()).collect(),
                ..LinkDetails::default()
            });
        }
        let block = builder.add_block(name, length_m, &pairs).unwrap();
        builder.set_details(block, details).unwrap();
    }
    builder.build().unwrap()
}

/// The real track is a row of sections of 100 m. Each block has a name and some of them.
fn create_line(
    blocks: impl IntoIterator<Item = (impl AsRef<str>, Range<u32>)>,
    y_m: u32,
) -> Layout {
    create_line_at(blocks, |index| [100 * index, y_m])
}

fn create_line_at(
    blocks: impl IntoIterator<Item = (impl AsRef<str>, Range<u32>)>,
    get_position: impl Fn(u32) -> [u32; 2],
) -> Layout {
    let (mut builder, mut numbers) = (LayoutBuilder::default(), BTreeMap::new());
    for (name, sections) in blocks {
        let [from, to] = [sections.start, sections.end].map(|index| {
            let [x_m, y_m] = get_position(index).map(f64::from);
            let point = Point { x_m, y_m };
            *(numbers.entry(index)).or_insert_with(|| builder.add_boundary(point).unwrap())
        });
        (builder.add_block(name.as_ref(), 100 * sections.len() as u32, &[(from, to)])).unwrap();
    }
    builder.build().unwrap()
}

/// A layout and its changes.
struct Network {
    initial: Layout,
    layout: Layout,
    changes: Vec<LayoutChange>,
}

impl Network {
    fn new(layout: Layout) -> Self {
        Self {
            initial: layout.clone(),
            layout,
            changes: Vec::new(),
        }
    }

    fn compare_track(&self, target: &Layout) -> (LayoutChange, TrackComparison) {
        let change = self.layout.compute_change(target);
        let removed = RemovedTrack::new(&self.initial, &self.changes).unwrap();
        let comparison = TrackComparison::new(&self.layout, &change, &removed).unwrap();
        (change, comparison)
    }

    fn apply_change(&mut self, change: LayoutChange) {
        self.layout = self.layout.apply_checked_change(&change).unwrap();
        self.changes.push(change);
    }

    /// Applies the proposal, unless it is ambiguous. It must find no duplicate.
    fn change_layout(&mut self, target: &Layout) -> Result<(), Ambiguity> {
        let (mut change, comparison) = self.compare_track(target);
        assert_eq!(comparison.duplicates, BTreeSet::new());
        change.successions = comparison
            .successions
            .into_values()
            .collect::<Result<_, _>>()?;
        self.apply_change(change);
        Ok(())
    }

    /// Returns the live blocks with the track of the initial block `name`, and whether they have all of it.
    fn follow_block(&self, name: &str) -> (Vec<&str>, bool) {
        let successions = Vec::from_iter(self.changes.iter().flat_map(|it| it.successions.clone()));
        let blocks = [self.initial.find_block(name).unwrap()];
        let is_retired = |block| self.layout.is_retired(block);
        let successors = list_successors(&blocks, &successions, is_retired).into_iter();
        (
            successors.map(|it| self.layout.block_name(it)).collect(),
            list_removed_blocks(&blocks, &successions, is_retired).is_empty(),
        )
    }
}

const WEST: Block = ("A", 100, &["0,0 100,0"]);
const MIDDLE: Block = ("B", 100, &["100,0 200,0"]);
const EAST: Block = ("C", 100, &["200,0 300,0"]);

#[test]
fn a_change_can_replace_5_000_connected_blocks() {
    let create_blocks = |prefix: &'static str, shift| {
        let get_start =
            move |index: u32| 2 * index + shift * u32::from(!index.is_multiple_of(5_000));
        (0..5_000).map(move |it| (format!("{prefix}{it}"), get_start(it)..get_start(it + 1)))
    };
    for (shift, expected) in [(0, vec!["B7"]), (1, vec!["B6", "B7"])] {
        let mut network = Network::new(create_line(create_blocks("A", 0), 0));
        network
            .change_layout(&create_line(create_blocks("B", shift), 0))
            .unwrap();
        assert_eq!(network.follow_block("A7"), (expected, true));
    }
}

#[test]
fn missing_track_may_have_moved_to_new_track_at_any_distance() {
    let line = [("A", 10..11), ("B", 11..12), ("C", 12..14)];
    let distant_block = ("X", 9..10);
    let mut network = Network::new(create_line(line.clone(), 0));
    let create_target = |blocks: &[_]| create_line([&line[..2], blocks].concat(), 0);
    assert_eq!(
        network.change_layout(&create_target(std::slice::from_ref(&distant_block))),
        Err(Ambiguity::Moved(vec![BlockId(3)]))
    );
    network.change_layout(&create_target(&[])).unwrap();
    assert_eq!(
        network.change_layout(&create_target(&[distant_block, ("Y", 12..13)])),
        Err(Ambiguity::Moved(vec![BlockId(3)]))
    );
}

#[test]
fn removed_track_gets_successors_when_it_returns_in_parts() {
    let ends = [("A", 0..1), ("C", 3..4)];
    let create_target = |blocks: &[_]| create_line([&ends, blocks].concat(), 0);
    let mut network = Network::new(create_target(&[("B", 1..3)]));
    for (blocks, expected) in [
        (vec![], (vec![], false)),
        (vec![("E", 4..5)], (vec![], false)),
        (vec![("E", 4..5), ("X", 1..2)], (vec!["X"], false)),
        (vec![("X", 1..2), ("Y", 2..3)], (vec!["X", "Y"], true)),
        (vec![("Y", 2..3)], (vec!["Y"], false)),
    ] {
        network.change_layout(&create_target(&blocks)).unwrap();
        assert_eq!(network.follow_block("B"), expected);
    }
}

#[test]
fn a_split_on_a_curve_is_complete_with_or_without_a_recorded_curve() {
    let straight_parts: [Block; 2] = [("B1", 60, &["100,0 150,30"]), ("B2", 60, &["150,30 200,0"])];
    let curved_parts: [Block; 2] = [
        ("B1", 60, &["100,0 120,20.4 150,30"]),
        ("B2", 60, &["150,30 180,20 200,0"]),
    ];
    for link in ["100,0 200,0", "100,0 120,20 150,30 180,20 200,0"] {
        for [first, second] in [straight_parts, curved_parts] {
            let mut network = Network::new(create_network(&[WEST, ("B", 120, &[link]), EAST]));
            network
                .change_layout(&create_network(&[WEST, first, second, EAST]))
                .unwrap();
            assert_eq!(network.follow_block("B"), (vec!["B1", "B2"], true));
        }
    }
}

#[test]
fn a_diversion_is_ambiguous() {
    let diversion: [Block; 2] = [("D1", 50, &["100,0 150,20"]), ("D2", 50, &["150,20 200,0"])];
    let [north, south]: [Block; 2] = [
        ("B", 108, &["100,0 150,20 200,0"]),
        ("D", 108, &["100,0 150,-20 200,0"]),
    ];
    for (old, new) in [(MIDDLE, &diversion[..]), (north, &[south])] {
        let mut network = Network::new(create_network(&[WEST, old, EAST]));
        let result = network.change_layout(&create_network(&[&[WEST, EAST], new].concat()));
        let expected = (3..).map(BlockId).take(new.len()).collect();
        assert_eq!(result, Err(Ambiguity::Moved(expected)));
    }
}

#[test]
fn a_line_that_is_drawn_elsewhere_under_new_names_is_ambiguous() {
    let mut network = Network::new(create_line([("A", 0..1)], 0));
    let result = network.change_layout(&create_line([("B", 0..1)], 5_000));
    assert_eq!(result, Err(Ambiguity::Moved(vec![BlockId(1)])));
}

#[test]
fn a_name_does_not_pass_to_other_track() {
    let mut network = Network::new(create_line([("A", 0..1), ("B", 1..2)], 0));
    let result = network.change_layout(&create_line([("B", 0..1), ("A", 1..2)], 0));
    assert_eq!(result, Err(Ambiguity::NameReused(BlockId(3))));
    network
        .change_layout(&create_line([("B", 1..2)], 0))
        .unwrap();
    let result = network.change_layout(&create_line([("B", 1..2), ("A", 2..3)], 0));
    assert_eq!(result, Err(Ambiguity::NameReused(BlockId(2))));

    network
        .change_layout(&create_line([("C", 1..2)], 0))
        .unwrap();
    let removed = RemovedTrack::new(&network.initial, &network.changes).unwrap();
    for (sections, expected) in [(1..2, false), (4..5, true)] {
        let layout = create_line([("B", sections)], 0);
        assert_eq!(removed.is_name_reused(&layout, BlockId(0)), expected);
    }
}

#[test]
fn a_boundary_that_moves_only_in_the_lengths_is_ambiguous() {
    for [first, second] in [["0,0 100,0", "100,0 200,0"], ["0,0 0,0,1", "0,0,1 0,0,2"]] {
        let create_pair = |length_m| {
            create_network(&[("A", length_m, &[first]), ("B", 200 - length_m, &[second])])
        };
        assert!(
            Network::new(create_pair(100))
                .change_layout(&create_pair(60))
                .is_err()
        );
    }
}

#[test]
fn track_that_passes_from_a_line_to_a_branch_is_followed() {
    let kept: [Block; 3] = [
        ("A", 400, &["-400,0 0,0"]),
        ("C", 400, &["400,0 800,0"]),
        ("S", 400, &["-800,400 -400,400"]),
    ];
    let detour: [Block; 3] = [
        ("P1", 400, &["0,0 0,400"]),
        ("P3", 400, &["400,400 400,0"]),
        ("P2", 400, &["0,400 400,400"]),
    ];
    let branch: [Block; 3] = [
        ("N", 400, &["0,0 400,0"]),
        ("L", 500, &["-400,400 100,400"]),
        ("X", 300, &["100,400 400,400"]),
    ];
    let [before, after] = [detour, branch].map(|it| create_network(&[kept, it].concat()));
    let successions = Network::new(before).compare_track(&after).1.successions;
    assert_eq!(
        successions[&BlockId(5)],
        Ok(create_succession(5, &[7, 8], true))
    );
    assert!(successions[&BlockId(3)].is_err() && successions[&BlockId(4)].is_err());
}

#[test]
fn a_connected_line_over_existing_track_is_a_duplicate() {
    let network = Network::new(create_network(&[WEST, MIDDLE, EAST]));
    for (link, expected) in [
        ("100,0,1 200,0,1", vec![(BlockId(5), BlockId(1))]),
        ("100,0,1 150,9 200,0,1", vec![]),
    ] {
        let target = create_network(&[
            MIDDLE,
            ("A", 100, &["0,0 100,0", "0,0 100,0,1"]),
            ("C", 100, &["200,0 300,0", "200,0,1 300,0"]),
            ("X", 100, &[link]),
        ]);
        assert_eq!(
            Vec::from_iter(network.compare_track(&target).1.duplicates),
            expected
        );
    }
}

#[test]
fn only_a_link_along_another_is_a_duplicate() {
    let block: Block = ("B", 566, &["0,0 400,400"]);
    let network = Network::new(create_network(&[block]));
    for (link, expected_count) in [
        ("0,0,1 410,410", 1),
        ("-900,-900 900,900", 1),
        ("900,900 390,390", 1),
        ("0,90 100,100 200,200 200,900", 1),
        ("400,400 900,900", 0),
        ("0,400 400,0", 0),
        ("0,0,1 400,404", 0),
        ("0,4 400,404", 0),
        ("0,2 400,402", 1),
        ("0,3.4 400,403.4", 1),
    ] {
        let (_, comparison) = network.compare_track(&create_network(&[block, ("X", 500, &[link])]));
        assert_eq!(comparison.duplicates.len(), expected_count, "link={link}");
    }
}

/// The input equals that for a second track, so no comparison can tell: see journal/duplicate-track.md.
#[test]
#[should_panic(expected = "the copy is accepted")]
fn a_copy_of_a_block_at_the_distance_of_a_second_track_is_a_duplicate() {
    let block: Block = ("B", 400, &["0,0 400,0"]);
    let target = create_network(&[block, ("Copy", 400, &["0,4 400,4"])]);
    let (_, comparison) = Network::new(create_network(&[block])).compare_track(&target);
    assert!(!comparison.duplicates.is_empty(), "the copy is accepted");
}

fn create_succession(retired: u32, successors: &[u32], is_complete: bool) -> Succession {
    Succession {
        retired: BlockId(retired),
        successors: successors.iter().copied().map(BlockId).collect(),
        is_complete,
    }
}

#[test]
fn successions_must_be_total_and_agree_with_the_topology() {
    let layout = create_line([("A", 0..1), ("B", 1..3), ("C", 3..4)], 0);
    let target = create_line([("A", 0..1), ("B1", 1..2), ("B2", 2..3), ("C", 3..4)], 0);
    let mut change = layout.compute_change(&target);
    let valid = create_succession(1, &[3, 4], true);
    for (successions, expected) in [
        (vec![], "is missing"),
        (vec![valid.clone(), valid.clone()], "ascending order"),
        (
            vec![valid.clone(), create_succession(2, &[], false)],
            "is not retired",
        ),
        (
            vec![valid.clone(), create_succession(9, &[], false)],
            "is not retired",
        ),
        (
            vec![create_succession(1, &[2], false)],
            "must be added blocks",
        ),
        (
            vec![create_succession(1, &[5], false)],
            "must be added blocks",
        ),
        (
            vec![create_succession(1, &[4, 3], false)],
            "must be added blocks",
        ),
        (vec![create_succession(1, &[], true)], "has no successor"),
        (
            vec![create_succession(1, &[3], true)],
            "must include \"B2\"",
        ),
    ] {
        change.successions = successions;
        let error = layout.apply_checked_change(&change).unwrap_err();
        assert!(error.reason.contains(expected), "{error}");
    }
    change.successions = vec![valid];
    layout.apply_checked_change(&change).unwrap();
}

/// The sections of each block, by its name.
type Track = BTreeMap<String, Range<u32>>;

/// Keeps a random share of the blocks of `track`, and divides or omits the other sections at random.
/// Names are reused for other sections.
fn draw_track(track: &Track, random: &mut ChaCha8Rng) -> Track {
    const SECTION_COUNT: u32 = 12;
    let mut track = track.clone();
    let kept_share = [0.0, 0.5, 0.9][random.random_range(0..3)];
    track.retain(|_, _| random.random_bool(kept_share));
    let mut names = Vec::from_iter((0..4 * SECTION_COUNT).map(|index| format!("B{index}")));
    names.retain(|name| !track.contains_key(name));
    names.shuffle(random);
    let mut start = 0;
    while start < SECTION_COUNT {
        let is_free = |index: &u32| !track.values().any(|it| it.contains(index));
        let free_count = (start..SECTION_COUNT).take_while(is_free).count() as u32;
        let end = start + random.random_range(1..=3).min(free_count.max(1));
        if free_count > 0 && (track.is_empty() || random.random_bool(0.8)) {
            track.insert(names.pop().unwrap(), start..end);
        }
        start = end;
    }
    track
}

/// `sections` has those of each block of `layout`, and then of each added block.
fn compute_true_succession(block: BlockId, sections: &[Range<u32>], layout: &Layout) -> Succession {
    let old = &sections[block.index()];
    let mut added = Vec::from_iter(layout.block_count()..sections.len() as u32);
    added.retain(|&it| is_overlapping(old, &sections[it as usize]));
    let is_covered = |index| {
        added
            .iter()
            .any(|&it| sections[it as usize].contains(&index))
    };
    create_succession(block.0, &added, old.clone().all(is_covered))
}

fn is_overlapping(first: &Range<u32>, second: &Range<u32>) -> bool {
    first.start < second.end && second.start < first.end
}

/// The user states the truth, but only about the blocks that the comparison calls ambiguous.
#[test]
fn successors_are_exactly_the_track_of_a_block_after_any_sequence_of_changes() {
    let (mut proposed_count, mut stated_count) = (0, 0);
    for seed in 0..3_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let first_track = draw_track(&Track::new(), &mut random);
        let mut network = Network::new(create_line(first_track.clone(), 0));
        let (mut track, mut y_m) = (first_track.clone(), 0);
        // By block.
        let mut sections = Vec::from_iter(track.values().cloned());
        for step in 0..6 {
            track = draw_track(&track, &mut random);
            y_m += u32::from(random.random_bool(0.1));
            let (mut change, comparison) = network.compare_track(&create_line(track.clone(), y_m));
            assert_eq!(comparison.duplicates, BTreeSet::new(), "seed={seed}");
            sections.extend(change.added_blocks.iter().map(|it| track[&it.name].clone()));
            for (block, result) in comparison.successions {
                proposed_count += usize::from(result.is_ok());
                change.successions.push(result.unwrap_or_else(|_| {
                    stated_count += 1;
                    compute_true_succession(block, &sections, &network.layout)
                }));
            }
            network.apply_change(change);
            for (first_name, old) in &first_track {
                let names = BTreeSet::from_iter(network.follow_block(first_name).0);
                let expected = track.iter().filter(|it| is_overlapping(old, it.1));
                let expected = BTreeSet::from_iter(expected.map(|it| it.0.as_str()));
                // A restriction covers a successor whole, so it can spread in the next change.
                let is_expected = if step == 0 {
                    names == expected
                } else {
                    names.is_superset(&expected)
                };
                assert!(
                    is_expected,
                    "seed={seed} step={step}: {names:?}, expected {expected:?}"
                );
            }
        }
    }
    assert!(
        proposed_count > 20_000,
        "proposed_count={proposed_count} stated_count={stated_count}"
    );
}

impl Network {
    /// Applies `target` with the proposed successions, and those of `statements`: a live block's
    /// name and its successors. Returns the former names of the removed blocks that are ambiguous.
    fn change_with_statements(
        &mut self,
        target: &Layout,
        statements: &[(&str, &[&str])],
    ) -> Vec<String> {
        let mut change = self.layout.compute_change(target);
        let next = self.layout.apply_changes([&change]).unwrap();
        let mut successions = BTreeMap::from_iter(statements.iter().map(|(name, names)| {
            let block = self.layout.find_block(name).unwrap();
            let added = Vec::from_iter(names.iter().map(|it| next.find_block(it).unwrap().0));
            (block, create_succession(block.0, &added, !added.is_empty()))
        }));
        change.successions = successions.values().cloned().collect();
        let removed = RemovedTrack::new(&self.initial, &self.changes).unwrap();
        let comparison = TrackComparison::new(&self.layout, &change, &removed).unwrap();
        let mut ambiguous_names = Vec::new();
        for (block, result) in comparison.successions {
            match result {
                Ok(proposal) => _ = successions.entry(block).or_insert(proposal),
                Err(_) => ambiguous_names.extend(removed.find_name(block).map(String::from)),
            }
        }
        change.successions = successions.into_values().collect();
        self.apply_change(change);
        ambiguous_names
    }
}

#[test]
fn track_that_returns_instead_of_its_diversion_is_followed_or_ambiguous() {
    let parts: &[Block] = &[("X1", 60, &["100,0 150,30"]), ("X2", 60, &["150,30 200,0"])];
    let whole: &[Block] = &[("X", 120, MIDDLE.2)];
    let removal: &[(&str, &[&str])] = &[("D", &[])];
    for (diversion, restored, statements, is_ambiguous) in [
        (("D", 150, MIDDLE.2), whole, removal, false),
        (("D", 120, MIDDLE.2), whole, removal, false),
        (("D", 150, MIDDLE.2), whole, &[], true),
        (("D", 120, &["100,0 150,-30 200,0"]), parts, removal, true),
    ] {
        let mut network = Network::new(create_network(&[WEST, ("B", 120, MIDDLE.2), EAST]));
        network.change_with_statements(&create_network(&[WEST, diversion, EAST]), &[("B", &[])]);
        let target = create_network(&[&[WEST, EAST], restored].concat());
        let names = network.change_with_statements(&target, statements);
        match is_ambiguous {
            true => assert_eq!(names, ["B"], "diversion={diversion:?}"),
            false => assert_eq!(network.follow_block("B"), (vec!["X"], true)),
        }
    }
}

/// Returns the blocks with `indexes` of a line, and a distant block. Those from 1 to 5 have `prefix`.
fn create_row(prefix: &str, indexes: &[u32], get_position: fn(u32) -> [u32; 2]) -> Layout {
    let blocks = indexes.iter().chain(&[90]).map(|&index| {
        let prefix = if (1..=5).contains(&index) {
            prefix
        } else {
            "K"
        };
        (format!("{prefix}{index}"), index..index + 1)
    });
    create_line_at(blocks, |index| {
        if index < 90 {
            get_position(index)
        } else {
            [100 * index, 0]
        }
    })
}

#[test]
fn all_blocks_of_a_line_that_returns_without_its_positions_are_ambiguous() {
    let [absent, straight, bent, shifted]: [fn(u32) -> [u32; 2]; 4] = [
        |_| [0, 0],
        |index| [100 * index, 0],
        |index| [100 * index, 30 * u32::from((2..=5).contains(&index))],
        |index| [100 * index, 50],
    ];
    for (context, kept_indexes, [first, second, third]) in [
        ("no coordinates", &[0, 6][..], [absent; 3]),
        ("other course", &[0, 6], [straight, straight, bent]),
        ("dead end", &[0], [straight, straight, bent]),
        ("isolated", &[], [straight, straight, shifted]),
        ("moved neighbours", &[0, 6], [straight, shifted, shifted]),
    ] {
        let indexes = [kept_indexes, &[1, 2, 3, 4, 5]].concat();
        let mut network = Network::new(create_row("B", &indexes, first));
        (network.change_layout(&create_row("B", kept_indexes, first))).unwrap();
        if first(0) != second(0) {
            let target = create_row("B", kept_indexes, second);
            network.change_with_statements(&target, &[("K0", &["K0"]), ("K6", &["K6"])]);
        }
        let names = network.change_with_statements(&create_row("X", &indexes, third), &[]);
        assert_eq!(names, ["B1", "B2", "B3", "B4", "B5"], "{context}");
    }
}

#[test]
fn a_line_over_a_renamed_or_split_block_is_a_duplicate() {
    let network = Network::new(create_network(&[WEST, MIDDLE, EAST]));
    let others: [Block; 3] = [WEST, EAST, ("X", 30, &["110,0 140,0"])];
    let parts: [Block; 2] = [("B1", 50, &["100,0 150,0"]), ("B2", 50, &["150,0 200,0"])];
    for blocks in [&[("R", 100, MIDDLE.2)][..], &parts] {
        let (_, comparison) = network.compare_track(&create_network(&[&others, blocks].concat()));
        assert_eq!(comparison.duplicates, [(BlockId(4), BlockId(3))].into());
    }
}

#[test]
fn a_line_on_the_former_curve_of_a_block_is_a_duplicate() {
    let [north, south, added]: [Block; 3] = [
        ("B", 483, &["0,0 100,100 300,100 400,0"]),
        ("B", 483, &["0,0 100,-100 300,-100 400,0"]),
        ("X", 200, &["100,100 300,100"]),
    ];
    let mut network = Network::new(create_network(&[north]));
    for block in [north, south] {
        network.change_layout(&create_network(&[block])).unwrap();
        let (_, comparison) = network.compare_track(&create_network(&[south, added]));
        assert_eq!(comparison.duplicates, [(BlockId(1), BlockId(0))].into());
    }
}

#[test]
fn a_boundary_that_moves_in_a_reduced_drawing_is_ambiguous() {
    let layout = create_network(&[("A", 1_000, &["0,0 10,0"]), ("B", 1_000, &["10,0 20,0"])]);
    let target = create_network(&[("A", 1_040, &["0,0 10.4,0"]), ("B", 960, &["10.4,0 20,0"])]);
    let successions = Network::new(layout).compare_track(&target).1.successions;
    assert!(successions[&BlockId(1)].is_err(), "{successions:?}");
}

#[test]
fn a_part_of_a_block_that_passes_to_or_from_a_branch_is_followed_or_ambiguous() {
    let kept: &[Block] = &[
        ("A", 400, &["-400,0 0,0"]),
        ("C", 400, &["2000,0 2400,0"]),
        ("S", 400, &["-600,-100 -200,-100"]),
    ];
    let straight: &[Block] = &[("P", 2_000, &["0,0 2000,0"])];
    let diverted: &[Block] = &[
        ("P1", 100, &["0,0 100,0"]),
        ("D1", 360, &["100,0 400,200"]),
        ("D2", 360, &["400,200 700,0"]),
        ("P2", 1_300, &["700,0 2000,0"]),
        ("Q", 412, &["-200,-100 200,0"]),
        ("X", 400, &["200,0 600,0"]),
    ];
    for (before, after, [old, new]) in [
        (straight, diverted, ["P", "X"]),
        (diverted, straight, ["X", "P"]),
    ] {
        let [before, after] = [before, after].map(|it| create_network(&[kept, it].concat()));
        let (change, comparison) = Network::new(before.clone()).compare_track(&after);
        let expected = before
            .apply_changes([&change])
            .unwrap()
            .find_block(new)
            .unwrap();
        let result = &comparison.successions[&before.find_block(old).unwrap()];
        assert!(
            result.iter().all(|it| it.successors.contains(&expected)),
            "{result:?}"
        );
    }
}

/// The user states the truth, but only about the blocks that the comparison calls ambiguous.
#[test]
fn no_sequence_of_changes_loses_track_whose_course_the_layout_does_not_record() {
    let drawings: [fn(u32) -> [u32; 2]; 3] = [
        |_| [0, 0],
        |index| [60 * index, 80 * (index % 6).abs_diff(3)],
        |index| [99 * index, index * index / 2],
    ];
    let mut checked_count = 0;
    for seed in 0..3_000 {
        let (mut random, get_position) = (
            ChaCha8Rng::seed_from_u64(seed),
            drawings[seed as usize % drawings.len()],
        );
        let first_track = draw_track(&Track::new(), &mut random);
        let mut network = Network::new(create_line_at(first_track.clone(), get_position));
        let (mut track, mut sections) = (
            first_track.clone(),
            Vec::from_iter(first_track.values().cloned()),
        );
        for step in 0..6 {
            let previous_track = track.clone();
            // Equal names and lengths at equal positions are one block by definition.
            track = Track::from_iter(draw_track(&track, &mut random).into_iter().map(
                |(name, range)| match previous_track.get(&name) == Some(&range) {
                    true => (name, range),
                    false => (format!("{name}-{step}"), range),
                },
            ));
            let (mut change, mut comparison) =
                network.compare_track(&create_line_at(track.clone(), get_position));
            sections.extend(change.added_blocks.iter().map(|it| track[&it.name].clone()));
            let removed = RemovedTrack::new(&network.initial, &network.changes).unwrap();
            let mut stated = BTreeMap::new();
            loop {
                for (&block, _) in comparison.successions.iter().filter(|it| it.1.is_err()) {
                    stated.insert(
                        block,
                        compute_true_succession(block, &sections, &network.layout),
                    );
                }
                if stated.len() == change.successions.len() {
                    break;
                }
                change.successions = stated.values().cloned().collect();
                comparison = TrackComparison::new(&network.layout, &change, &removed).unwrap();
            }
            for proposal in comparison.successions.into_values().flatten() {
                stated.entry(proposal.retired).or_insert(proposal);
            }
            change.successions = stated.into_values().collect();
            network.apply_change(change);
            for (first_name, old) in &first_track {
                let names = network.follow_block(first_name).0;
                for (name, _) in track.iter().filter(|it| is_overlapping(old, it.1)) {
                    assert!(
                        names.contains(&name.as_str()),
                        "seed={seed} step={step} name={name}"
                    );
                    checked_count += 1;
                }
            }
        }
    }
    assert!(checked_count > 100_000, "checked_count={checked_count}");
}
