//! One train, from what each area knows of it.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use vumara_authority::{BlockId, Detection, HeldBlock, SegmentId};

use super::health::AreaHealth;
use super::joined_layout::{BorderSide, JoinedLayout};
use crate::dashboard::interface::{
    AreaRailway, DEAD, OCCUPIED, Obstruction, TrainPart, TrainSummary, UNKNOWN,
};
use crate::dashboard::trains::{
    Dependency, Reason, TrainNode, TrainState, count_permitted_blocks, find_front, find_held_limit,
    may_be_at_end,
};

/// An area's index, and its part of a train.
pub type AreaPart<'a> = (usize, &'a TrainPart);

/// All identifiers are joined ones.
#[derive(Default)]
pub struct JoinedTrain {
    pub summary: TrainSummary,
    pub node: TrainNode,
    /// The connected held segments that have the train.
    pub path: Vec<SegmentId>,
    /// The other held segments: those beyond an area that is not live, kept for a stop, or being released.
    pub detached_path: Vec<SegmentId>,
    /// The areas that have removed the train, or begun to, without telling it.
    pub removing_areas: Vec<usize>,
    /// The areas in which it holds blocks or last did, and those beyond a border of its blocks.
    pub reachable_areas: BTreeSet<usize>,
    /// The areas that have removed it, or begun to.
    pub stopping_areas: Vec<usize>,
}

/// An area's health, and its last railway, however old that is.
pub struct AreaState<'a> {
    pub health: &'a AreaHealth,
    pub railway: Option<&'a AreaRailway>,
}

impl<'a> AreaState<'a> {
    pub fn get_live_railway(&self) -> Option<&'a AreaRailway> {
        self.railway.filter(|_| self.health.is_live())
    }

    /// Returns whether an area that is not live is known to permit nothing to a train that
    /// `has_held_blocks` in its last railway.
    fn permits_nothing(&self, has_held_blocks: bool) -> bool {
        let lifetime_ms = self.railway.and_then(|it| it.permission_lifetime_ms);
        let has_lapsed = lifetime_ms.is_some_and(|it| self.health.age_ms > Some(it));
        self.health.is_dead() && self.railway.is_some() && (!has_held_blocks || has_lapsed)
    }
}

pub struct TrainJoiner<'a> {
    pub layout: &'a JoinedLayout,
    /// By joined block.
    pub block_flags: &'a [u8],
    pub areas: &'a [AreaState<'a>],
    /// The indexes of those that are not live.
    pub failed_areas: &'a [usize],
}

fn get_reason_kind(part: &TrainPart) -> Option<&str> {
    part.summary.reason.as_ref()?["kind"].as_str()
}

fn is_removed(part: &TrainPart) -> bool {
    matches!(get_reason_kind(part), Some("removing" | "removed"))
}

/// A train that holds nothing in an area sends it no request, and keeps running until it is told.
fn has_untold_removal(part: &TrainPart) -> bool {
    is_removed(part) && part.path.is_empty() && !part.is_removal_told
}

impl TrainJoiner<'_> {
    /// `parts` are those of the live areas. `last_areas` are the others in which it last held blocks.
    pub fn join_train(&self, parts: &[AreaPart<'_>], last_areas: &[usize]) -> JoinedTrain {
        let (authority, connected_count) = self.join_authority(parts);
        let (authority, detached) = authority.split_at(connected_count);
        let entry = (authority.first()).and_then(|held| self.layout.find_entry(held.segment));
        let last_area = (last_areas.last().copied()).or_else(|| self.find_failed_neighbour(entry));
        // It may hold blocks in a live area before it has left the dead one.
        let is_undetected = authority.iter().all(|it| it.detection == Detection::Clear);
        let mut train = match authority.is_empty() || (is_undetected && last_area.is_some()) {
            true => self.describe_absent_train(parts, last_area),
            false => self.describe_present_train(parts, authority, last_areas),
        };
        let TrainSummary {
            state,
            since,
            front,
            ..
        } = train.summary;
        (train.node.state, train.node.since_ms, train.node.front) = (state, since.time_ms, front);
        [train.path, train.detached_path] =
            [authority, detached].map(|blocks| blocks.iter().map(|it| it.segment).collect());
        let untold = parts
            .iter()
            .filter(|it| front.is_some() && has_untold_removal(it.1));
        train.removing_areas = untold.map(|it| it.0).collect();
        train.stopping_areas =
            Vec::from_iter(parts.iter().filter(|it| is_removed(it.1)).map(|it| it.0));
        train.reachable_areas.extend(last_areas);
        for &segment in train.path.iter().chain(&train.detached_path) {
            let sides = [
                self.layout.find_entry(segment),
                self.layout.find_exit(segment),
            ];
            (train.reachable_areas).extend(sides.iter().flatten().map(|it| it.neighbour));
            train.reachable_areas.insert(self.layout.find_area(segment));
        }
        train.summary.unreceived_stop = parts.iter().find_map(|&(area, part)| {
            Some((self.layout).translate_value(area, part.summary.unreceived_stop.as_ref()?))
        });
        train
    }

    fn find_failed_neighbour(&self, side: Option<BorderSide>) -> Option<usize> {
        Some(side?.neighbour).filter(|&area| !self.areas[area].health.is_live())
    }

    fn describe_absent_train(
        &self,
        parts: &[AreaPart<'_>],
        last_area: Option<usize>,
    ) -> JoinedTrain {
        let mut train = JoinedTrain::default();
        (train.summary.state, train.summary.reason) = match (last_area, self.failed_areas) {
            (Some(area), _) => (
                TrainState::Unknown,
                Some(json!({ "kind": "in_dead_area", "area": area })),
            ),
            (None, [_, ..]) => (
                TrainState::Unknown,
                Some(json!({ "kind": "not_in_live_areas" })),
            ),
            (None, []) => (
                TrainState::Unregistered,
                parts.iter().find_map(|&part| self.translate_reason(part)),
            ),
        };
        train
    }

    fn translate_reason(&self, (area, part): AreaPart<'_>) -> Option<Value> {
        Some(
            self.layout
                .translate_value(area, part.summary.reason.as_ref()?),
        )
    }

    fn find_switch_reason(&self, parts: &[AreaPart<'_>], block: BlockId) -> Option<Value> {
        (parts.iter())
            .flat_map(|&(area, part)| part.switch_reasons.iter().map(move |it| (area, it)))
            .map(|(area, reason)| self.layout.translate_value(area, reason))
            .find(|reason| reason["block"] == block.0)
    }

    /// Returns all held blocks, and how many of them form the connected path that has the train.
    fn join_authority(&self, parts: &[AreaPart<'_>]) -> (Vec<HeldBlock>, usize) {
        let layout = self.layout;
        let mut runs: Vec<Vec<HeldBlock>> = Vec::new();
        for &(area, part) in parts {
            let blocks = Vec::from_iter(
                part.path
                    .iter()
                    .map(|it| self.describe_block(area, part, it)),
            );
            let is_connected =
                |held: &HeldBlock, _: &HeldBlock| layout.find_exit(held.segment).is_none();
            runs.extend(blocks.chunk_by(is_connected).map(<[_]>::to_vec));
        }
        let is_continued_by = |run: &[HeldBlock], next: &[HeldBlock]| {
            let exit = layout.find_exit(run[run.len() - 1].segment);
            (exit.zip(layout.find_entry(next[0].segment))).is_some_and(|(exit, entry)| {
                exit.border == entry.border && exit.neighbour != entry.neighbour
            })
        };
        let mut index = 0;
        while index < runs.len() {
            let is_next =
                |other: usize| other != index && is_continued_by(&runs[index], &runs[other]);
            let Some(next_index) = (0..runs.len()).find(|&other| is_next(other)) else {
                index += 1;
                continue;
            };
            let next = runs.remove(next_index);
            index -= usize::from(next_index < index);
            runs[index].extend(next);
        }
        runs.sort_by_key(|run| !run.iter().any(|held| held.detection == Detection::Occupied));
        (runs.concat(), runs.first().map_or(0, Vec::len))
    }

    /// Takes a joined segment.
    pub fn get_detection(&self, segment: SegmentId) -> Detection {
        match self.block_flags[self.layout.get_block(segment).index()] {
            flags if flags & (UNKNOWN | DEAD) != 0 => Detection::Unknown,
            flags if flags & OCCUPIED != 0 => Detection::Occupied,
            _ => Detection::Clear,
        }
    }

    fn describe_block(&self, area: usize, part: &TrainPart, segment: &SegmentId) -> HeldBlock {
        let joined_segment = self.layout.to_joined_segment(area, *segment);
        HeldBlock {
            segment: joined_segment,
            detection: self.get_detection(joined_segment),
            speed_limit_kmh: None,
            is_stopped: part.stopped_segments.contains(segment),
            is_on_sight: part.on_sight_segments.contains(segment),
        }
    }

    fn describe_present_train(
        &self,
        parts: &[AreaPart<'_>],
        authority: &[HeldBlock],
        last_areas: &[usize],
    ) -> JoinedTrain {
        let layout = self.layout;
        let get_part = |held: &HeldBlock| {
            let area = layout.find_area(held.segment);
            *(parts.iter().find(|part| part.0 == area)).expect("each held block is from a part")
        };
        let front = find_front(authority.iter().map(|held| held.detection));
        let front_part = get_part(&authority[front.index]);
        // Its permission ends where an area has no recent request of it.
        let is_silent = |held: &HeldBlock| get_part(held).1.summary.state == TrainState::Silent;
        let silent_index = (front.index..authority.len()).find(|&it| is_silent(&authority[it]));
        let dead_area =
            self.find_failed_neighbour(layout.find_exit(authority[authority.len() - 1].segment));
        // Its next mark needs the track of a live area, and of one that is not.
        let awaited_area = parts.iter().find_map(|&(area, part)| {
            let segment = layout.to_joined_segment(area, part.awaited_exit?);
            self.find_failed_neighbour(layout.find_exit(segment))
        });
        let front_blocks =
            [front.index, front.max_index].map(|it| Some(layout.get_block(authority[it].segment)));
        let authority_end = silent_index.unwrap_or(authority.len()).max(front.index + 1);
        let (position, authority) = (authority[front.index].segment, &authority[..authority_end]);
        let is_at_end = front.index + 1 == authority_end;
        // Of several obstructions, the one that can be part of a cycle matters most.
        let obstruction = (parts.iter())
            .filter_map(|&(area, part)| Some(((area, part), part.obstruction.as_ref()?)))
            .min_by_key(|(_, it)| (it.dependency.is_none(), it.reason["kind"] == "other_area"));
        let get_block = |segment| layout.get_block(segment);

        let mut summary = TrainSummary {
            front: Some(position),
            ..front_part.1.summary.clone()
        };
        let stop = parts.iter().copied().find(|(_, part)| {
            matches!(
                get_reason_kind(part),
                Some("stop_order" | "removing" | "removed")
            ) && !has_untold_removal(part)
        });
        let get_state = |is_next| {
            if is_next {
                TrainState::Waiting
            } else {
                TrainState::Running
            }
        };
        let mut cause_part = front_part;
        let is_alone = parts.len() == 1
            && dead_area.or(awaited_area).is_none()
            && authority_end == parts[0].1.path.len();
        if is_alone || (stop.is_none() && silent_index == Some(front.index)) {
            summary.reason = self.translate_reason(front_part);
        } else if let Some(part) = stop {
            (summary.state, summary.reason) = (TrainState::Stopped, self.translate_reason(part));
            (summary.permitted_count, cause_part) = (0, part);
        } else {
            summary.permitted_count = count_permitted_blocks(authority);
            (summary.state, summary.reason) = match find_held_limit(authority, get_block) {
                Some((Reason::BlockStopped { block, .. }, is_next))
                    if let Some(reason) = self.find_switch_reason(parts, block) =>
                {
                    (get_state(is_next), Some(reason))
                }
                Some((reason @ Reason::BlockStopped { .. }, true)) => {
                    (TrainState::Stopped, Some(json!(reason)))
                }
                Some((reason, is_next)) => (get_state(is_next), Some(json!(reason))),
                None if silent_index.is_some() => (
                    get_state(is_at_end),
                    Some(json!({ "kind": "silent_ahead" })),
                ),
                None if let Some(area) = dead_area => {
                    let is_known = self.areas[area].permits_nothing(last_areas.contains(&area));
                    let (state, kind) = match is_known {
                        true => (get_state(is_at_end), "before_dead_area"),
                        false if is_at_end => (TrainState::Unknown, "unknown_beyond_border"),
                        false => (TrainState::Running, "unknown_beyond_border"),
                    };
                    (state, Some(json!({ "kind": kind, "area": area })))
                }
                None if let Some(area) = awaited_area => (
                    get_state(is_at_end),
                    Some(json!({ "kind": "awaits_dead_area", "area": area })),
                ),
                None if let Some((part, obstruction)) = obstruction => {
                    cause_part = part;
                    summary.queue_position = part.1.summary.queue_position;
                    (
                        get_state(is_at_end),
                        Some(layout.translate_value(part.0, &obstruction.reason)),
                    )
                }
                None => (TrainState::Running, None),
            };
        }
        // The area of its front may not know that it stands. It does since both causes apply.
        if summary.state.is_standing() && !front_part.1.summary.state.is_standing() {
            let cause_since = cause_part.1.summary.since;
            summary.since = std::cmp::max_by_key(summary.since, cause_since, |it| it.time_ms);
        }

        let time_ms = (self.areas[front_part.0].railway).map_or(0, |it| it.time_ms);
        // It may have left for the dead area.
        summary.is_front_certain = !(dead_area.is_some() && is_at_end)
            && front.is_certain(summary.state, time_ms.saturating_sub(summary.since.time_ms));

        let mut node = TrainNode {
            front_blocks,
            ..TrainNode::default()
        };
        if let Some((
            (area, _),
            Obstruction {
                reason,
                awaited_train,
                dependency,
            },
        )) = obstruction
        {
            let is_named = (summary.reason.as_ref()).is_some_and(|it| it["kind"] == reason["kind"]);
            node.named_train = awaited_train.filter(|_| is_named);
            if may_be_at_end(authority) {
                node.awaited_train = awaited_train.filter(|_| awaited_area.is_none());
                node.dependency = dependency.map(|Dependency { train, block }| Dependency {
                    train,
                    block: block.map(|block| layout.to_joined_block(area, block)),
                });
            }
        }
        JoinedTrain {
            summary,
            node,
            ..JoinedTrain::default()
        }
    }
}
