//! Generates a national network with an exact block count.
//!
//! Hubs lie on a jittered grid. Each line runs from a terminus through one hub to another terminus
//! and has one route. The lines of a hub share junctions and crossings. Neighbouring hubs are
//! connected by track that no route uses, so the simulation can be split between hubs.
//!
//! One block joins the termini of neighbouring hubs. With `--through-lines`, a double track that
//! passes the termini joins about half of them instead. The block count is at least 32, and 3 times
//! the train count. Hub `k`, with blocks `Hk-1`, `Hk-2`, ..., has 2 to 48 lines, in proportion to
//! `k^-exponent`.
//!
//! Each block in which two tracks join has one switch. Only its legs have line speeds.

mod arm;
mod geometry;
mod hub;
mod track;

use rand::rngs::ChaCha8Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::builder::MAX_BLOCK_COUNT;
use crate::{Layout, LayoutBuilder, LayoutError, Point};
use hub::HUB_SPACING_M;
use hub::{Hub, build_hub};
use track::TrackWriter;

/// One hub with two lines and the shortest arms.
const MIN_SENSOR_COUNT: u32 = 32;
const MIN_BLOCKS_PER_TRAIN: u32 = 3;
const BLOCKS_PER_LINE: u32 = 180;
const MEAN_LINES_PER_HUB: u32 = 4;
const MIN_LINES_PER_HUB: f64 = 2.0;
const MAX_LINES_PER_HUB: f64 = 48.0;
/// With it, a fifth of the borders of a partition are on single track.
const DOUBLE_TRACK_PROBABILITY: f64 = 0.48;
/// By the number of tracks between two hubs: the blocks of each.
const CONNECTION_BLOCK_COUNTS: [u32; 3] = [0, 1, 3];
const MAX_ZIPF_EXPONENT: f64 = 10.0;

/// The parameters of a generated layout.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GeneratorConfig {
    /// The number of trains that must fit: at most a third of `sensor_count`.
    pub train_count: u32,
    /// The exact number of blocks, at least 32.
    pub sensor_count: u32,
    /// Equal parameters and seeds give equal layouts.
    pub seed: u64,
    /// The hub of rank `k` has a number of lines proportional to `k^-hub_zipf_exponent`, between 2
    /// and 48. At 0 all hubs are equal.
    pub hub_zipf_exponent: f64,
}

impl Default for GeneratorConfig {
    fn default() -> Self {
        Self {
            train_count: 4000,
            sensor_count: 60_000,
            seed: 1,
            hub_zipf_exponent: 1.0,
        }
    }
}

impl GeneratorConfig {
    fn validate(&self) -> Result<(), LayoutError> {
        if !(MIN_SENSOR_COUNT..=MAX_BLOCK_COUNT).contains(&self.sensor_count) {
            let reason = format!("must be between {MIN_SENSOR_COUNT} and {MAX_BLOCK_COUNT}");
            return Err(LayoutError::new("sensor_count", self.sensor_count, reason));
        }
        if self.train_count > self.sensor_count / MIN_BLOCKS_PER_TRAIN {
            let reason = format!(
                "must be at most sensor_count={} divided by {MIN_BLOCKS_PER_TRAIN}",
                self.sensor_count
            );
            return Err(LayoutError::new("train_count", self.train_count, reason));
        }
        if !(0.0..=MAX_ZIPF_EXPONENT).contains(&self.hub_zipf_exponent) {
            let reason = format!("must be between 0 and {MAX_ZIPF_EXPONENT}");
            return Err(LayoutError::new(
                "hub_zipf_exponent",
                self.hub_zipf_exponent,
                reason,
            ));
        }
        Ok(())
    }
}

/// Generates a layout with exactly `config.sensor_count` blocks, in linear time.
pub fn generate_layout(config: &GeneratorConfig) -> Result<Layout, LayoutError> {
    build_layout(config, 0.0)
}

/// Like [`generate_layout`], but half of the pairs of neighbouring hubs are joined by a double track that passes
/// their termini. It suits a network of areas.
pub fn generate_through_layout(config: &GeneratorConfig) -> Result<Layout, LayoutError> {
    build_layout(config, DOUBLE_TRACK_PROBABILITY)
}

fn build_layout(
    config: &GeneratorConfig,
    double_track_probability: f64,
) -> Result<Layout, LayoutError> {
    config.validate()?;
    let mut random = ChaCha8Rng::seed_from_u64(config.seed);
    let line_counts = distribute_lines(config);
    let mut remaining_line_count: u64 = line_counts.iter().map(|&count| count as u64).sum();
    let mut ranks: Vec<usize> = (0..line_counts.len()).collect();
    ranks.shuffle(&mut random);
    let column_count = ranks.len().isqrt();
    let centres: Vec<Point> = (0..ranks.len())
        .map(|index| {
            let mut jitter =
                |cell: usize| (cell as f64 + random.random_range(-0.2..0.2)) * HUB_SPACING_M;
            Point {
                x_m: jitter(index % column_count),
                y_m: jitter(index / column_count),
            }
        })
        .collect();

    let mut builder = LayoutBuilder::with_capacity(config.sensor_count.into());
    let mut end_boundaries: Vec<[Vec<u32>; 4]> = Vec::with_capacity(ranks.len());
    // A separate stream, so that the probability does not affect the other choices.
    let mut connection_random = ChaCha8Rng::seed_from_u64(!config.seed);
    for (index, &rank) in ranks.iter().enumerate() {
        // East, north, west and south. The last two are built already.
        let neighbours = [
            Some(index + 1).filter(|next| next % column_count != 0 && *next < ranks.len()),
            Some(index + column_count).filter(|next| *next < ranks.len()),
            index.checked_sub(1).filter(|_| index % column_count != 0),
            index.checked_sub(column_count),
        ];
        let opposite_ends = [2, 3].map(|direction: usize| {
            neighbours[direction].map_or(&[][..], |other| &end_boundaries[other][direction - 2])
        });
        let has_double_tracks = std::array::from_fn(|direction| match direction {
            0 | 1 => {
                neighbours[direction].is_some()
                    && connection_random.random_bool(double_track_probability)
            }
            _ => opposite_ends[direction - 2].len() == 2,
        });
        let connection_block_count: u32 = (opposite_ends.iter())
            .map(|ends| ends.len() as u32 * CONNECTION_BLOCK_COUNTS[ends.len()])
            .sum();
        let line_count = line_counts[rank];
        let remaining_block_count = u64::from(config.sensor_count - builder.block_count());
        let block_count = (remaining_block_count * line_count as u64 / remaining_line_count) as u32;
        remaining_line_count -= line_count as u64;
        let hub = Hub {
            centre: centres[index],
            line_count,
            block_count: block_count - connection_block_count,
            has_double_tracks,
            neighbour_centres: neighbours.map(|neighbour| neighbour.map(|other| centres[other])),
        };
        let mut writer = TrackWriter::new(&mut builder, format!("H{}", rank + 1));
        let ends = build_hub(&hub, &mut writer, &mut random)?;
        for (opposite_ends, own_ends) in opposite_ends.into_iter().zip(&ends[2..]) {
            // One hub's outbound track is the other's inbound one.
            for (&from, &to) in opposite_ends.iter().zip(own_ends.iter().rev()) {
                let block_count = CONNECTION_BLOCK_COUNTS[own_ends.len()];
                writer.join_boundaries((from, to), block_count, hub::CONNECTION_LENGTH_M)?;
            }
        }
        end_boundaries.push(ends);
    }
    builder.build()
}

/// Returns each hub's line count, by rank.
fn distribute_lines(config: &GeneratorConfig) -> Vec<usize> {
    let line_count = config.sensor_count / BLOCKS_PER_LINE;
    let hub_count = (line_count / MEAN_LINES_PER_HUB).max(1);
    let list_counts = |log_scale: f64| {
        (1..=hub_count).map(move |rank| {
            let count = (log_scale - config.hub_zipf_exponent * f64::from(rank).ln()).exp();
            count.clamp(MIN_LINES_PER_HUB, MAX_LINES_PER_HUB) as usize
        })
    };
    let (mut low, mut high) = (0.0, 200.0);
    for _ in 0..30 {
        let middle = f64::midpoint(low, high);
        if list_counts(middle).sum::<usize>() <= line_count as usize {
            low = middle;
        } else {
            high = middle;
        }
    }
    list_counts(low).collect()
}
