//! Compares what a network client permits with the inputs and certified answers of the history.
//!
//! It shares no logic with the client. The history checker shows that no two trains hold one block,
//! and this shows that a train is permitted only on what it certainly holds.
//!
//! The permitted blocks must be connected, held, unreleased, enterable, without a stop, and within
//! their lifetime.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use vumara_authority::{Detection, Encoding, Outcome, Request, SegmentId, TrainReply};
use vumara_client::Micros;
use vumara_layout::{AreaId, Network, NetworkSegment};
use vumara_protocol::{Answer, Digest, Input, InputKind};

/// The most unanswered inputs of one train in one area. A client adopts no answer to an older one.
const MAX_UNANSWERED_COUNT: usize = 64;
const MAX_VIOLATION_COUNT: usize = 10;

struct SentInput {
    digest: Digest,
    sent_us: Micros,
    /// `None` for a session opening, which releases nothing.
    request: Option<Request>,
}

/// What one train has exchanged with one area.
#[derive(Default)]
struct Exchange {
    /// The inputs after the newest answered one, from the oldest.
    unanswered: VecDeque<SentInput>,
    reply: Option<TrainReply>,
    /// When the newest accepted request was sent.
    accepted_us: Option<Micros>,
}

fn is_same_link(first: SegmentId, second: SegmentId) -> bool {
    first.0 | 1 == second.0 | 1
}

/// Where a permitted block is, relative to the train's front.
#[derive(Clone, Copy, PartialEq)]
enum Position {
    Occupied,
    Ahead,
}

impl Exchange {
    /// `earliest_us` is when the last accepted request must have been sent.
    fn check_block(
        &self,
        segment: SegmentId,
        position: Position,
        earliest_us: Micros,
    ) -> Result<(), &'static str> {
        let reply = self.reply.as_ref().ok_or("its area has not answered")?;
        let index = (reply.authority.iter())
            .position(|held| is_same_link(held.segment, segment))
            .ok_or("the newest reply does not list it")?;
        let held = reply.authority[index];
        let omits = |it: &Request| !it.get_path().iter().any(|&it| is_same_link(it, segment));
        let is_enterable = match held.detection {
            Detection::Clear => true,
            Detection::Unknown => {
                reply.is_unconfirmed(index) || reply.outcome == Outcome::Described
            }
            _ => false,
        };
        // Rule 33: an earlier permission outlasts this stop.
        let is_old_proof = held.detection == Detection::Occupied && reply.is_unconfirmed(index);
        if (self.unanswered.iter().flat_map(|it| &it.request)).any(omits) {
            Err("a later request has released it")
        } else if reply.stop_order.is_some() || (held.is_stopped && !is_old_proof) {
            Err("a stop applies")
        } else if self.accepted_us < Some(earliest_us) {
            Err("its permission lifetime has ended")
        } else if position == Position::Ahead && !is_enterable && !held.is_on_sight {
            Err("it is not clear")
        } else {
            Ok(())
        }
    }
}

#[derive(Default)]
struct TrainExchanges {
    /// Only the areas in which the train holds something, is removed, or has an unanswered input.
    areas: FxHashMap<AreaId, Exchange>,
}

pub(crate) struct PermissionMonitor {
    trains: Vec<TrainExchanges>,
    /// By area: the longest `permission_lifetime_ms` that it has had.
    lifetimes_ms: Vec<u64>,
}

impl PermissionMonitor {
    pub(crate) fn new(lifetimes_ms: impl IntoIterator<Item = u64>) -> Self {
        Self {
            trains: Vec::new(),
            lifetimes_ms: lifetimes_ms.into_iter().collect(),
        }
    }

    /// Records that a change has set the `permission_lifetime_ms` of `area`.
    pub(crate) fn allow_lifetime(&mut self, area: AreaId, lifetime_ms: u64) {
        let longest_ms = &mut self.lifetimes_ms[area.index()];
        *longest_ms = lifetime_ms.max(*longest_ms);
    }

    fn get_exchanges(&mut self, train: u32) -> &mut FxHashMap<AreaId, Exchange> {
        let length = self.trains.len().max(train as usize + 1);
        self.trains.resize_with(length, Default::default);
        &mut self.trains[train as usize].areas
    }

    /// `sent_us` is no earlier than the first transmission of `input`.
    pub(crate) fn record_input(
        &mut self,
        sent_us: Micros,
        train: u32,
        area: AreaId,
        input: &Input,
    ) {
        let exchange = self.get_exchanges(train).entry(area).or_default();
        if exchange.unanswered.len() == MAX_UNANSWERED_COUNT {
            exchange.unanswered.pop_front();
        }
        let is_request = input.header.kind == InputKind::Request;
        exchange.unanswered.push_back(SentInput {
            digest: input.compute_digest(),
            sent_us,
            request: is_request
                .then(|| Request::decode(input.payload()).ok())
                .flatten(),
        });
    }

    pub(crate) fn record_answer(&mut self, train: u32, area: AreaId, answer: &Answer) {
        let exchanges = self.get_exchanges(train);
        let (Some(exchange), Ok(reply)) = (
            exchanges.get_mut(&area),
            TrainReply::decode(&answer.decision),
        ) else {
            return;
        };
        let mut inputs = exchange.unanswered.iter();
        let Some(index) = inputs.position(|it| it.digest == answer.input_digest) else {
            return;
        };
        if matches!(reply.outcome, Outcome::Accepted(_)) {
            exchange.accepted_us = Some(exchange.unanswered[index].sent_us);
        }
        exchange.unanswered.drain(..=index);
        if exchange.unanswered.is_empty() && reply.authority.is_empty() && !reply.is_removed {
            exchanges.remove(&area);
        } else {
            exchange.reply = Some(reply);
        }
    }

    /// Returns why `train`, whose head is on `front`, may not move on `permitted` until
    /// `valid_until_us`.
    pub(crate) fn find_defect(
        &self,
        network: &Network,
        valid_until_us: Micros,
        train: u32,
        front: NetworkSegment,
        permitted: &[NetworkSegment],
    ) -> Option<String> {
        permitted.first()?;
        let (exchanges, unanswered) = (self.trains.get(train as usize), Exchange::default());
        let mut replies =
            (exchanges.iter().flat_map(|it| it.areas.values())).flat_map(|it| &it.reply);
        if replies.any(|reply| reply.is_removed) {
            return Some("it is permitted to move, but an area has removed it".to_owned());
        }
        let Some(front_index) = permitted.iter().position(|&it| it == front) else {
            return Some("it is permitted to move, but not on its front's segment".to_owned());
        };
        permitted.iter().enumerate().find_map(|(index, segment)| {
            let position = match index > front_index {
                true => Position::Ahead,
                false => Position::Occupied,
            };
            let lifetime_us = self.lifetimes_ms[segment.area.index()] * 1000;
            let exchange = exchanges.and_then(|it| it.areas.get(&segment.area));
            let reason = if position == Position::Ahead
                && !(network.successors(permitted[index - 1])).any(|it| it == *segment)
            {
                "it does not follow the previous block"
            } else {
                let earliest_us = valid_until_us.saturating_sub(lifetime_us);
                let exchange = exchange.unwrap_or(&unanswered);
                (exchange.check_block(segment.segment, position, earliest_us)).err()?
            };
            Some(format!(
                "segment={} of area={} is permitted, but {reason}",
                segment.segment.0, segment.area.0
            ))
        })
    }
}

/// The results of [`PermissionMonitor::find_defect`].
#[derive(Default)]
pub(crate) struct PermissionFindings {
    pub(crate) checked_count: u64,
    pub(crate) violations: Vec<String>,
}

impl PermissionFindings {
    pub(crate) fn record_check(&mut self, train: u32, defect: Option<String>) {
        self.checked_count += 1;
        if self.violations.len() < MAX_VIOLATION_COUNT {
            (self.violations).extend(defect.map(|it| format!("Permission: train={train}: {it}")));
        }
    }
}

#[cfg(test)]
mod tests;
