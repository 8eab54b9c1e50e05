//! Selects blocks by name, name prefix, route or map rectangle.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use vumara_layout::{
    BlockId, Layout, Origin, Point, Route, Succession, list_removed_blocks, list_successors,
    normalize_name,
};

/// The union of all selectors.
#[derive(Clone, Default, clap::Args)]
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
    /// Every block of this declared route. May be repeated
    #[arg(long, value_name = "NAME")]
    route: Vec<String>,
    #[arg(skip)]
    scope: Option<AreaScope>,
}

/// What applies a selection of a network to one area.
#[derive(Clone, Default)]
pub struct AreaScope {
    /// This area's segments of the routes that pass through several.
    pub crossing_routes: Vec<Route>,
    /// Those of the area's changes, since no change updates `crossing_routes`.
    pub successions: Vec<Succession>,
    /// The origin to which rectangles refer.
    pub map_origin: Option<Origin>,
}

impl Selection {
    pub fn from_name(name: &str) -> Self {
        Self {
            names: vec![name.to_owned()],
            ..Self::default()
        }
    }

    pub fn with_scope(&self, scope: AreaScope) -> Self {
        Self {
            scope: Some(scope),
            ..self.clone()
        }
    }

    /// Replaces the successions through which the routes of a network are followed, if it has any.
    pub fn update_successions(&mut self, list: impl Fn() -> Result<Vec<Succession>>) -> Result<()> {
        if let Some(scope) = (self.scope.as_mut()).filter(|it| !it.crossing_routes.is_empty()) {
            scope.successions = list()?;
        }
        Ok(())
    }

    /// Returns a text that differs between selections with different sets of selectors.
    pub fn format_selectors(&self) -> String {
        let rectangles = Vec::from_iter(self.rectangle.iter().map(|it| format!("{it:?}")));
        let lists = [&self.names, &self.prefix, &rectangles, &self.route];
        format!(
            "{:?}",
            lists.map(|it| BTreeSet::from_iter(it.iter().map(|it| normalize_name(it))))
        )
    }

    pub fn get_names(&self) -> &[String] {
        &self.names
    }

    pub fn has_routes(&self) -> bool {
        !self.route.is_empty()
    }

    pub fn has_rectangles(&self) -> bool {
        !self.rectangle.is_empty()
    }

    /// Whether a change can add blocks to the selection in any area.
    pub fn has_patterns(&self) -> bool {
        !self.prefix.is_empty() || !self.rectangle.is_empty()
    }

    /// Returns for each selector whether it concerns the area of `layout`.
    pub fn list_concerns(&self, layout: &Layout) -> Vec<bool> {
        let mut concerns = Vec::from_iter(self.match_selectors(layout).map(|it| it.is_ok()));
        for (is_concerned, name) in concerns[self.names.len()..].iter_mut().zip(&self.route) {
            let is_removed = self.match_route(layout, name).is_ok_and(|it| it.is_empty());
            *is_concerned = self.find_route(layout, name).is_some() && !is_removed;
        }
        concerns
    }

    /// Returns each selector's error for the case that it matches nothing.
    pub fn list_errors(&self) -> Vec<anyhow::Error> {
        Vec::from_iter((self.match_selectors(&Layout::default())).filter_map(Result::err))
    }

    /// Drops the names and routes of other areas. `concerns` is as from [`Self::list_concerns`].
    pub fn retain_selectors(&mut self, concerns: &[bool]) {
        let mut concerns = concerns.iter();
        self.names.retain(|_| concerns.next() == Some(&true));
        self.route.retain(|_| concerns.next() == Some(&true));
    }

    /// Returns the live blocks in ascending order. A selector that matches nothing is an error,
    /// except for a prefix or rectangle in an area of a network, since it may match in another.
    pub fn find_blocks(&self, layout: &Layout) -> Result<Vec<BlockId>> {
        let first_pattern_index = self.names.len() + self.route.len();
        let matches = (self.match_selectors(layout).enumerate())
            .filter(|(index, it)| {
                it.is_ok() || *index < first_pattern_index || self.scope.is_none()
            })
            .map(|(_, blocks)| blocks);
        let blocks = merge_matches(matches.collect::<Result<Vec<_>>>()?);
        ensure!(!blocks.is_empty(), "the selection matches no block");
        Ok(blocks)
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

    /// Returns the names of the selected routes that have track in no live block of `layout`.
    pub fn list_interrupted_routes(&self, layout: &Layout) -> Vec<&str> {
        let successions = self.scope.as_ref().map_or(&[][..], |it| &it.successions);
        let is_interrupted = |route: &&Route| {
            let segments = (route.segments.iter()).filter(|&&it| layout.contains_segment(it));
            let blocks = Vec::from_iter(segments.map(|&it| layout.segment_block(it)));
            !list_removed_blocks(&blocks, successions, |it| layout.is_retired(it)).is_empty()
        };
        let is_selected = |name: &&String| {
            self.find_route(layout, name)
                .filter(is_interrupted)
                .is_some()
        };
        Vec::from_iter(self.route.iter().filter(is_selected).map(String::as_str))
    }

    fn find_route<'a>(&'a self, layout: &'a Layout, name: &str) -> Option<&'a Route> {
        let crossing_routes = self.scope.iter().flat_map(|it| &it.crossing_routes);
        let name = normalize_name(name);
        (layout.routes().iter().chain(crossing_routes)).find(|route| route.name == name)
    }

    fn match_route(&self, layout: &Layout, name: &str) -> Result<Vec<BlockId>> {
        let route = (self.find_route(layout, name))
            .with_context(|| format!("--route {name:?} is not the name of a declared route"))?;
        let find_block = |&segment| {
            (layout.contains_segment(segment))
                .then(|| layout.segment_block(segment))
                .with_context(|| format!("--route {name:?} has track that the layout lacks"))
        };
        let blocks = (route.segments.iter().map(find_block)).collect::<Result<Vec<_>>>()?;
        let successions = self.scope.as_ref().map_or(&[][..], |it| &it.successions);
        Ok(list_successors(&blocks, successions, |it| {
            layout.is_retired(it)
        }))
    }

    /// Converts a position in `layout` to the coordinates of the rectangles.
    fn convert_point(&self, layout: &Layout, point: Point) -> Point {
        let map_origin = self.scope.as_ref().and_then(|scope| scope.map_origin);
        match layout.origin().zip(map_origin) {
            Some((origin, map_origin)) if origin != map_origin => {
                (origin.to_coordinate().locate_position(point)).project(map_origin.to_coordinate())
            }
            _ => point,
        }
    }

    fn match_selectors(&self, layout: &Layout) -> impl Iterator<Item = Result<Vec<BlockId>>> {
        let names = (self.names.iter()).map(|name| Ok(vec![find_block(layout, name)?]));
        let routes = self.route.iter().map(|name| self.match_route(layout, name));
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
                    layout.segment_polyline(segment).windows(2).any(|pair| {
                        let [start, end] = [0, 1].map(|it| self.convert_point(layout, pair[it]));
                        rectangle.intersects_line(start, end)
                    })
                })
            })
        });
        names.chain(routes).chain(prefixes).chain(rectangles)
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

#[derive(Clone, Debug)]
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
                rectangle: vec![corners.parse().unwrap()],
                ..Selection::default()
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
