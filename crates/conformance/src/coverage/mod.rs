//! Counts the cases that generated histories reach.

mod areas;
mod claims;
mod passages;
mod switches;

use std::collections::BTreeMap;
use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use vumara_authority::{
    AuthorityEnd, Command, CommandRefusal, CommandReply, Detection, Device, MAX_PATH_LENGTH,
    Obstacle, Outcome, Report, Request, RequestRefusal, RestrictionKind, SegmentId, SensorState,
    SwitchReply, TrainReply,
};

/// Cases that no enum of the interface distinguishes, with the number of their rule.
const SITUATIONS: &[&str] = &[
    "2: clear report too far ahead",
    "2: delayed clear report",
    "2: request ahead of the batch time",
    "4: registration",
    "5: authority of 64 segments",
    "6: deregistration",
    "6: release",
    "6: reversal",
    "7: extension",
    "7: free blocks withheld for lack of a mark",
    "13: closure not in force",
    "14: block stop in a reply",
    "14: stop order in a reply",
    "15: speed limit in a reply",
    "16: on-sight grant",
    "19: proposal that is expired on arrival",
    "13 to 15: listing with a second page",
    "20: extension over an occupied block",
    "20: extension over an unknown block",
    "20: registration on a block that is not occupied",
    "20: entry into a closure",
    "20: passage obstructed by a holder",
    "20: passage obstructed by another closure",
    "20: passage awaiting a clear report",
    "20: speed limit below the ceiling",
    "20: ceiling below the speed limit",
    "20: passage that outlasts a withdrawal",
    "20: closure of a passage lifted",
    "20: proposal deleted with its closure",
    "21: reservation by a move",
    "21: reservation by a removal",
    "21: reservation that obstructs another train",
    "21: reservation withdrawn",
    "21: reserved block taken by an extension",
    "21: reserved block taken by a registration",
    "22: name in a listing",
    "22: reason in a listing",
    "22: listing of trains with a second page",
    "19: listing with a second page",
];

/// How often each variant of the interface's enums, and each notable situation, occurred.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// Reports executed.
    pub report_count: u64,
    /// Requests and session openings executed.
    pub request_count: u64,
    /// Commands executed.
    pub command_count: u64,
    /// How often the first implementation was restored from the second one's snapshot, by index.
    pub exchange_counts: BTreeMap<(usize, usize), u64>,
    /// By group and tag, or by situation and 0.
    counts: BTreeMap<(&'static str, u8), u64>,
}

/// Lists the variants of `T` by decoding each tag, so that a new variant is expected automatically.
fn list_variants<T: BorshDeserialize + Debug>(
    group: &'static str,
) -> Vec<((&'static str, u8), String)> {
    let describe_tag = |tag| {
        // A wrapped command cannot have the tag 0.
        let value = [0, 1].into_iter().find_map(|filler| {
            let mut bytes = [filler; 64];
            bytes[0] = tag;
            T::deserialize(&mut &bytes[..]).ok()
        })?;
        let text = format!("{value:?}");
        let name: String = text.chars().take_while(char::is_ascii_alphabetic).collect();
        Some(((group, tag), format!("{group}: {name}")))
    };
    (0..=u8::MAX).map_while(describe_tag).collect()
}

impl Coverage {
    /// The number of inputs of all kinds.
    pub fn input_count(&self) -> u64 {
        self.report_count + self.request_count + self.command_count
    }

    /// Returns every expected case with its count.
    pub fn list_counts(&self) -> Vec<(String, u64)> {
        let cases = [
            list_variants::<SensorState>("report"),
            list_variants::<Outcome>("outcome"),
            list_variants::<Detection>("held block"),
            list_variants::<AuthorityEnd>("authority end"),
            list_variants::<Obstacle>("obstacle"),
            list_variants::<RequestRefusal>("request refusal"),
            list_variants::<Command>("effective command"),
            list_variants::<CommandReply>("command reply"),
            list_variants::<CommandRefusal>("command refusal"),
            list_variants::<RestrictionKind>("imposed"),
            list_variants::<SwitchReply>("switch reply"),
            list_variants::<Device>("revoked"),
            (SITUATIONS
                .iter()
                .chain(claims::SITUATIONS)
                .chain(areas::SITUATIONS)
                .chain(switches::SITUATIONS))
            .map(|&name| ((name, 0), format!("rule {name}")))
            .collect(),
        ];
        cases
            .into_iter()
            .flatten()
            .map(|(key, name)| (name, self.counts.get(&key).copied().unwrap_or(0)))
            .collect()
    }

    /// Returns the names of the cases that never occurred.
    pub fn list_unreached(&self) -> Vec<String> {
        self.list_counts()
            .into_iter()
            .filter(|(_, count)| *count == 0)
            .map(|(name, _)| name)
            .collect()
    }

    /// Adds the counts of `other`.
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        self.report_count += other.report_count;
        self.request_count += other.request_count;
        self.command_count += other.command_count;
        for (key, count) in other.counts {
            *self.counts.entry(key).or_default() += count;
        }
        for (pair, count) in other.exchange_counts {
            *self.exchange_counts.entry(pair).or_default() += count;
        }
        self
    }

    fn count_variant(&mut self, group: &'static str, value: &impl BorshSerialize) {
        let tag = borsh::to_vec(value).expect("writing to a Vec cannot fail")[0];
        *self.counts.entry((group, tag)).or_default() += 1;
    }

    pub(crate) fn count_if(&mut self, condition: bool, situation: &'static str) {
        if condition {
            *self.counts.entry((situation, 0)).or_default() += 1;
        }
    }

    pub(crate) fn record_report(&mut self, report: &Report, time_ms: u64, max_lead_ms: u64) {
        self.report_count += 1;
        self.count_variant("report", &report.state);
        if report.state == SensorState::Clear {
            self.count_if(
                report.timestamp_ms.saturating_sub(time_ms) > max_lead_ms,
                "2: clear report too far ahead",
            );
            self.count_if(report.timestamp_ms < time_ms, "2: delayed clear report");
        }
    }

    pub(crate) fn record_train_reply(&mut self, reply: &TrainReply) {
        self.request_count += 1;
        self.count_variant("outcome", &reply.outcome);
        match &reply.outcome {
            Outcome::Accepted(end) => {
                self.count_variant("authority end", end);
                if let AuthorityEnd::Obstructed { obstacle, .. } = end {
                    self.count_variant("obstacle", obstacle);
                }
            }
            Outcome::Refused(reason) => self.count_variant("request refusal", reason),
            Outcome::Described => {}
        }
        let authority = &reply.authority;
        if let Some(front) = authority.last() {
            self.count_variant("held block", &front.detection);
        }
        self.count_if(
            authority.len() == MAX_PATH_LENGTH,
            "5: authority of 64 segments",
        );
        self.count_if(
            authority.iter().any(|held| held.is_stopped),
            "14: block stop in a reply",
        );
        self.count_if(reply.stop_order.is_some(), "14: stop order in a reply");
        self.count_if(
            authority.iter().any(|held| held.speed_limit_kmh.is_some()),
            "15: speed limit in a reply",
        );
    }

    /// Records how an accepted request changed `old_path`. `obstacle_index` is an index into the
    /// request's path.
    pub(crate) fn record_transition(
        &mut self,
        old_path: &[SegmentId],
        request: &Request,
        reply: &TrainReply,
        is_ahead: bool,
        obstacle_index: Option<usize>,
    ) {
        self.count_if(is_ahead, "2: request ahead of the batch time");
        if matches!(request, Request::Register { .. }) {
            return self.count_if(true, "4: registration");
        }
        let authority = &reply.authority;
        let was_held = |segment: SegmentId| old_path.iter().any(|old| old.0 / 2 == segment.0 / 2);
        let (retained, granted) = authority.split_at(
            authority
                .iter()
                .take_while(|held| was_held(held.segment))
                .count(),
        );
        self.count_if(request.get_path().is_empty(), "6: deregistration");
        self.count_if(retained.len() < old_path.len(), "6: release");
        self.count_if(
            retained
                .iter()
                .any(|held| !old_path.contains(&held.segment)),
            "6: reversal",
        );
        self.count_if(!granted.is_empty(), "7: extension");
        self.count_if(
            obstacle_index.is_some_and(|index| index > authority.len()),
            "7: free blocks withheld for lack of a mark",
        );
        self.count_if(
            granted
                .iter()
                .any(|held| held.is_on_sight && held.speed_limit_kmh.is_none()),
            "16: on-sight grant",
        );
    }

    pub(crate) fn record_command(&mut self, command: &Command, reply: &CommandReply, time_ms: u64) {
        self.command_count += 1;
        self.count_variant("command reply", reply);
        match reply {
            CommandReply::Refused(reason) => return self.count_variant("command refusal", reason),
            CommandReply::AwaitingConfirmation { expires_at_ms } => {
                return self.count_if(
                    *expires_at_ms < time_ms,
                    "19: proposal that is expired on arrival",
                );
            }
            CommandReply::Imposed(summary) => {
                self.count_variant("imposed", &summary.kind);
                self.count_if(!summary.is_in_force, "13: closure not in force");
                self.count_if(
                    summary.is_in_force && summary.kind == RestrictionKind::Closure,
                    "13: closure in force",
                );
            }
            CommandReply::KeysRevoked { device } => self.count_variant("revoked", device),
            CommandReply::Restrictions { next_id, .. } => {
                self.count_if(next_id.is_some(), "13 to 15: listing with a second page")
            }
            CommandReply::Reasons { entries, .. } => self.count_if(
                entries.iter().any(|entry| !entry.reason.is_empty()),
                "22: reason in a listing",
            ),
            CommandReply::Trains {
                entries,
                next_train,
            } => {
                self.count_if(
                    entries.iter().any(|entry| !entry.name.is_empty()),
                    "22: name in a listing",
                );
                self.count_if(
                    next_train.is_some(),
                    "22: listing of trains with a second page",
                );
            }
            CommandReply::TrainDetails(details) => {
                self.count_if(details.queue_position > 1, "25: second position in a queue")
            }
            CommandReply::Proposals { next_index, .. } => {
                self.count_if(next_index.is_some(), "19: listing with a second page")
            }
            _ => {}
        }
        self.count_variant("effective command", command);
    }
}
