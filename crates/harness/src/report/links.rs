//! The report's part about each class of radios, and about the trackside links.

use serde::Serialize;
use vumara_link_model::Traffic;
use vumara_load::{Deadlines, LinkResult, WaitSummary};

use super::outage::Outage;
use super::{WaitReport, summarize_waits};

/// [`LinkResult`] describes the fields.
#[derive(Serialize)]
pub struct LinkReport {
    pub name: String,
    pub link_count: u64,
    pub deadlines: Option<Deadlines>,
    /// Whether every train has started, and every request was answered, within `deadlines`.
    pub deadline_met: bool,
    pub requests: WaitReport,
    pub first_permissions: WaitSummary,
    pub answer_count: u64,
    pub up: TrafficReport,
    pub down: TrafficReport,
    pub distance_m: u64,
    pub braking_count: u64,
    pub braking_train_count: u64,
}

#[derive(Serialize)]
pub struct TrafficReport {
    #[serde(flatten)]
    pub traffic: Traffic,
    /// `None` without an answer.
    pub bytes_per_answer: Option<f64>,
    pub packets_per_answer: Option<f64>,
    /// Before the measurement.
    pub start_up: Traffic,
}

impl LinkReport {
    pub fn new(result: &LinkResult, outages: &[Outage]) -> Self {
        let divide = |count: u64| {
            (result.answer_count > 0).then(|| count as f64 / result.answer_count as f64)
        };
        let [up, down] = [0, 1].map(|index| TrafficReport {
            traffic: result.traffic[index],
            bytes_per_answer: divide(result.traffic[index].byte_count),
            packets_per_answer: divide(result.traffic[index].packet_count),
            start_up: result.start_traffic[index],
        });
        let requests = summarize_waits(&result.waits, outages);
        let (waits, starts) = (
            requests.waits,
            result.first_permissions.summarize(|_, _| true),
        );
        let is_met = |limits: Deadlines| {
            [waits, starts].iter().all(|it| it.answered == it.offered)
                && waits.max_ms <= limits.max_ms as f64
                && waits.p99_ms <= limits.p99_ms as f64
                && starts.max_ms <= limits.start_ms as f64
        };
        Self {
            name: result.name.clone(),
            link_count: result.link_count,
            deadlines: result.deadlines,
            deadline_met: result.deadlines.is_none_or(is_met),
            requests,
            first_permissions: starts,
            answer_count: result.answer_count,
            up,
            down,
            distance_m: result.distance_m,
            braking_count: result.braking_count,
            braking_train_count: result.braking_train_count,
        }
    }
}
