//! Selects blocks by name, name prefix or map rectangle.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use vumara_layout::{BlockId, Layout, Point, normalize_name};

/// The union of all selectors.
#[derive(clap::Args)]
#[group(id = "selection", required = true, multiple = true)]
pub struct Selection {
    /// Block names, as in the layout
    #[arg(value_name = "BLOCK")]
    names: Vec<String>,
    /// Every block whose name starts with this text. May be repeated
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    prefix: Vec<String>,
    /// Every block that touches this map rectangle: two corners, in metres. May be repeated
    #[arg(long, value_name = "X1,Y1,X2,Y2", allow_hyphen_values = true)]
    rectangle: Vec<Rectangle>,
}

impl Selection {
    /// Returns the live blocks in ascending order. A selector that matches nothing is an error.
    pub fn find_blocks(&self, layout: &Layout) -> Result<Vec<BlockId>> {
        let matches = self.match_selectors(layout).collect::<Result<Vec<_>>>()?;
        Ok(merge_matches(matches))
    }

    /// Like [`Self::find_blocks`], but skips a selector that matches nothing.
    pub fn list_matches(&self, layout: &Layout) -> Vec<BlockId> {
        merge_matches(self.match_selectors(layout).flatten())
    }

    /// For each selector that matches only in `previous`, returns those blocks and its error in `current`.
    pub fn list_lost_matches(
        &self,
        previous: &Layout,
        current: &Layout,
    ) -> Vec<(Vec<BlockId>, anyhow::Error)> {
        (self
            .match_selectors(previous)
            .zip(self.match_selectors(current)))
        .filter_map(|(previous, current)| previous.ok().zip(current.err()))
        .collect()
    }

    fn match_selectors(&self, layout: &Layout) -> impl Iterator<Item = Result<Vec<BlockId>>> {
        let names = (self.names.iter()).map(|name| Ok(vec![find_block(layout, name)?]));
        let prefixes = self.prefix.iter().map(|prefix| {
            let prefix = normalize_name(prefix);
            filter_blocks(layout, format!("--prefix {prefix:?}"), |block| {
                layout.block_name(block).starts_with(&*prefix)
            })
        });
        let rectangles = self.rectangle.iter().map(|rectangle| {
            let Rectangle { min, max } = rectangle;
            let selector = format!(
                "--rectangle {},{},{},{}",
                min.x_m, min.y_m, max.x_m, max.y_m
            );
            filter_blocks(layout, selector, |block| {
                layout.block_segments(block).step_by(2).any(|segment| {
                    (layout.segment_polyline(segment).windows(2))
                        .any(|pair| rectangle.intersects_line(pair[0], pair[1]))
                })
            })
        });
        names.chain(prefixes).chain(rectangles)
    }
}

fn filter_blocks(
    layout: &Layout,
    selector: String,
    is_match: impl Fn(BlockId) -> bool,
) -> Result<Vec<BlockId>> {
    let blocks: Vec<_> = (layout.blocks())
        .filter(|&block| is_match(block) && !layout.is_retired(block))
        .collect();
    ensure!(!blocks.is_empty(), "{selector} matches no block");
    Ok(blocks)
}

fn merge_matches(matches: impl IntoIterator<Item = Vec<BlockId>>) -> Vec<BlockId> {
    let mut blocks: Vec<_> = matches.into_iter().flatten().collect();
    blocks.sort_unstable();
    blocks.dedup();
    blocks
}

pub fn find_block(layout: &Layout, name: &str) -> Result<BlockId> {
    (layout.find_block(name))
        .filter(|&block| !layout.is_retired(block))
        .with_context(|| format!("{name:?} is not the name of a block in the layout"))
}

#[derive(Clone)]
struct Rectangle {
    min: Point,
    max: Point,
}

impl Rectangle {
    /// Whether any point of the line from `start` to `end` is in the rectangle or on its edge.
    fn intersects_line(&self, start: Point, end: Point) -> bool {
        let axes = [
            (start.x_m, end.x_m, self.min.x_m, self.max.x_m),
            (start.y_m, end.y_m, self.min.y_m, self.max.y_m),
        ];
        // Clips the line's parameter range, 0 to 1, against each axis (Liang-Barsky).
        let (mut entry, mut exit) = (0.0_f64, 1.0_f64);
        for (start, end, min, max) in axes {
            if start != end {
                let [a, b] = [min, max].map(|edge| (edge - start) / (end - start));
                (entry, exit) = (entry.max(a.min(b)), exit.min(a.max(b)));
            } else if !(min..=max).contains(&start) {
                return false;
            }
        }
        entry <= exit
    }
}

impl FromStr for Rectangle {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Option<Vec<f64>> = (text.split(','))
            .map(|part| part.trim().parse().ok().filter(|n: &f64| n.is_finite()))
            .collect();
        let Some(&[x1, y1, x2, y2]) = numbers.as_deref() else {
            return Err("expected 4 numbers, separated by commas");
        };
        let create_point = |x_m, y_m| Point { x_m, y_m };
        Ok(Self {
            min: create_point(x1.min(x2), y1.min(y2)),
            max: create_point(x1.max(x2), y1.max(y2)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rectangle_selects_a_block_by_its_curve() {
        let text = include_bytes!("../../../layout/tests/data/junction.json");
        let layout = Layout::from_bytes(text).unwrap();
        for (corners, expected) in [("190,5,210,15", &[BlockId(0)][..]), ("190,-2,210,2", &[])] {
            let selection = Selection {
                names: Vec::new(),
                prefix: Vec::new(),
                rectangle: vec![corners.parse().unwrap()],
            };
            assert_eq!(selection.list_matches(&layout), expected);
        }
    }

    #[test]
    fn a_line_is_selected_if_any_part_touches_the_rectangle() {
        let rectangle: Rectangle = "10,10,-10,-10".parse().unwrap();
        for (line, expected) in [
            ([-50.0, 0.0, 50.0, 0.0], true),
            ([0.0, 0.0, 0.0, 0.0], true),
            ([10.0, 50.0, 10.0, 10.0], true),
            ([-50.0, 11.0, 50.0, 11.0], false),
            ([0.0, 21.0, 21.0, 0.0], false),
            ([0.0, 19.0, 19.0, 0.0], true),
            ([11.0, 0.0, 50.0, 0.0], false),
        ] {
            let [start, end] = [0, 2].map(|i| Point {
                x_m: line[i],
                y_m: line[i + 1],
            });
            assert_eq!(rectangle.intersects_line(start, end), expected, "{line:?}");
        }
    }
}
