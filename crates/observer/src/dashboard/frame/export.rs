//! A frame in the types of [`crate::dashboard::interface`].

use serde::de::DeserializeOwned;
use serde_json::json;
use vumara_authority::{BlockId, HeldBlock, SegmentId, Ticket, TrainId};

use super::{Frame, TrainView};
use crate::dashboard::interface::{
    AreaRailway, Obstruction, TrainDetails, TrainPart, TrainSummary,
};
use crate::dashboard::trains::{Reason, list_speed_limits};

impl Frame {
    pub fn export_railway(&self) -> AreaRailway {
        let names = self.list_train_names().into_iter();
        AreaRailway {
            height: self.batch.height,
            time_ms: self.batch.time_ms,
            train_count: self.trains.len() as u32,
            train_names: names.map(|(train, name)| (train, name.into())).collect(),
            trains: self
                .trains
                .iter()
                .filter_map(|it| self.export_train(it))
                .collect(),
            block_flags: self.map[4 * self.trains.len()..].to_vec(),
            link_flags: self.link_flags.to_vec(),
            fenced_count: self.read_overview("fenced_count"),
            alarm_count: self.read_overview("alarm_count"),
            alarms: self.read_overview("alarms"),
            restriction_count: self.read_overview("restriction_count"),
            unprotected_closure_count: self.read_overview("unprotected_closure_count"),
            held_closure_count: self.read_overview("held_closure_count"),
            restrictions: self.read_overview("restrictions"),
            stop_all: self.read_overview("stop_all"),
            permission_lifetime_ms: Some(self.permission_lifetime_ms),
            has_outdated_reports: self.occupancies.outage_end_ms.is_some(),
        }
    }

    fn read_overview<T: DeserializeOwned>(&self, key: &str) -> T {
        T::deserialize(&self.overview[key]).expect("build_overview writes the key with this type")
    }

    fn export_train(&self, view: &TrainView) -> Option<TrainPart> {
        let (condition, train) = (&view.condition, view.train);
        if view.front.is_none() && condition.reason.is_none() && condition.obstruction.is_none() {
            return None;
        }
        let list_segments = |is_included: fn(&&HeldBlock) -> bool| {
            let authority = view.reply.iter().flat_map(|reply| &reply.authority);
            authority.filter(is_included).map(|it| it.segment).collect()
        };
        let (awaited_train, dependency) = self.find_awaited_train(condition.obstruction.as_ref());
        let stopped_segments: Vec<_> = list_segments(|held| held.is_stopped);
        let switch_reasons = (stopped_segments.iter()).filter_map(|&it| {
            Some(json!(
                self.explain_switch_stop(self.layout.segment_block(it))?
            ))
        });
        let vacated = (self.occupancies.vacated_at_ms)
            .range((train, SegmentId(0))..=(train, SegmentId(u32::MAX)));
        let awaits_other_area =
            |ticket: &&Ticket| ticket.is_paused || condition.obstruction == Some(Reason::OtherArea);
        let last_entry =
            (self.find_ticket(train).filter(awaits_other_area)).and_then(|it| it.entries.last());
        Some(TrainPart {
            vacated_segments: vacated.map(|(&(_, segment), _)| segment).collect(),
            awaited_exit: last_entry.map(|entry| entry.segment),
            is_removal_told: view.is_removal_told,
            summary: self.summarize_train(train),
            details: self.collect_details(train),
            path: self.snapshot.trains[train.0 as usize].path.clone(),
            switch_reasons: switch_reasons.collect(),
            stopped_segments,
            on_sight_segments: list_segments(|held| held.is_on_sight),
            obstruction: condition.obstruction.as_ref().map(|reason| Obstruction {
                reason: json!(reason),
                awaited_train,
                dependency,
            }),
        })
    }

    pub(super) fn summarize_train(&self, train: TrainId) -> TrainSummary {
        let view = &self.trains[train.0 as usize];
        TrainSummary {
            train: train.0,
            name: view.name.clone(),
            state: view.condition.state,
            reason: view.condition.reason.as_ref().map(|reason| json!(reason)),
            permitted_count: view.condition.permitted_count,
            front: view.front,
            is_front_certain: view.is_front_certain,
            queue_position: view.queue_position,
            since: view.since,
            last_answer_ms: view.last_answer_ms,
            unreceived_stop: view.unreceived_stop.map(|id| json!({ "restriction": id })),
        }
    }

    pub(super) fn collect_details(&self, train: TrainId) -> TrainDetails {
        let to_indexes = |blocks: &[BlockId]| blocks.iter().map(|block| block.0).collect();
        let passages = &self.snapshot.passages;
        let passages = passages[passages.partition_point(|it| it.train < train)..].iter();
        let replies = self.trains[train.0 as usize].reply.iter();
        let speed_limits = replies.flat_map(|reply| list_speed_limits(&self.layout, reply));
        TrainDetails {
            awaited_blocks: to_indexes(self.queues.get_blocks(train)),
            permit: to_indexes(&self.snapshot.trains[train.0 as usize].permit),
            passages: passages
                .take_while(|it| it.train == train)
                .map(|it| json!(it))
                .collect(),
            speed_limits: speed_limits.map(|limit| json!(limit)).collect(),
            yield_order: self.find_yield_order(train).map(|order| json!(order)),
        }
    }
}
