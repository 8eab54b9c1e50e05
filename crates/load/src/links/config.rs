//! Which devices are behind which kind of link.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vumara_client::Micros;
use vumara_link_model::LinkProfile;
use vumara_protocol::ReplicaId;
use vumara_railway::Plan;

use crate::config::{MAX_TIME_S, check_range};
use crate::{LoadError, convert_to_us};

const MAX_DURATION_MS: u64 = 3_600_000;

/// Trains that each have their own connections, over a radio of one kind.
///
/// They start within 2 s once all other devices of their thread are served, so their first
/// permission is that of a new process in a running cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadioClass {
    /// Names it in the results.
    pub name: String,
    /// Neighbouring trains of one thread share a cell.
    pub link: LinkProfile,
    /// It is spread evenly over the trains that no earlier class has. The default is all of them.
    pub train_count: Option<u32>,
    /// Unless it is empty, only the trains that start in these areas qualify.
    #[serde(default)]
    pub areas: Vec<u32>,
    /// How often each train sends a request.
    pub request_period_ms: u64,
    /// A train asks for track so early that an answer within these does not slow it down.
    pub deadlines: Deadlines,
    /// Start-up ends this long after the trains' start, even if some have no permission.
    pub start_timeout_ms: u64,
    /// The intervals in which none of the radios carries anything.
    #[serde(default)]
    pub blackouts: Vec<Interval>,
}

/// The limits on the waits of a [`RadioClass`], without the time in which a radio carries nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deadlines {
    /// For every request.
    pub max_ms: u64,
    /// For 99% of them.
    pub p99_ms: u64,
    /// From a train's start to its first permission to move.
    pub start_ms: u64,
}

/// Counted from the start of the measurement.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the names state the units")]
pub struct Interval {
    pub at_s: f64,
    pub duration_s: f64,
}

impl Interval {
    pub(crate) fn to_range_us(self, start_us: Micros) -> Range<Micros> {
        start_us + convert_to_us(self.at_s)..start_us + convert_to_us(self.at_s + self.duration_s)
    }

    fn validate(self) -> Result<(), LoadError> {
        check_range("at_s", self.at_s, 0.0..=MAX_TIME_S)?;
        check_range("duration_s", self.duration_s, 0.0..=MAX_TIME_S)
    }
}

/// Useless packets from faulty replicas to the radio of each train that started in their area.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RadioFlood {
    /// The area of `replicas`.
    pub area: u32,
    /// The senders.
    pub replicas: Vec<ReplicaId>,
    /// When they send.
    pub interval: Interval,
    /// From each of them to each radio.
    pub bytes_per_s: u64,
}

impl RadioClass {
    /// Checks every range.
    pub fn validate(&self) -> Result<(), LoadError> {
        self.link.validate()?;
        for (field, value) in [
            ("request_period_ms", self.request_period_ms),
            ("start_timeout_ms", self.start_timeout_ms),
            ("deadlines.max_ms", self.deadlines.max_ms),
            ("deadlines.p99_ms", self.deadlines.p99_ms),
            ("deadlines.start_ms", self.deadlines.start_ms),
        ] {
            check_range(field, value, 1..=MAX_DURATION_MS)?;
        }
        self.blackouts.iter().try_for_each(|it| it.validate())
    }

    /// Returns the longest time from the need for track to its grant.
    pub(crate) fn compute_lead_time_s(&self) -> f64 {
        (self.request_period_ms + self.deadlines.max_ms) as f64 / 1e3
            + self.link.get_longest_silence_us() as f64 / 1e6
    }
}

impl RadioFlood {
    pub(crate) fn validate(&self) -> Result<(), LoadError> {
        check_range("bytes_per_s", self.bytes_per_s, 1..=1 << 30)?;
        self.interval.validate()
    }
}

/// Returns the index in `classes` of each train of `plan`.
pub(crate) fn assign_classes(
    classes: &[RadioClass],
    plan: &Plan,
) -> Result<Vec<Option<usize>>, LoadError> {
    let mut assignments = vec![None; plan.train_count() as usize];
    for (index, class) in classes.iter().enumerate() {
        let candidates = Vec::from_iter((0..plan.train_count()).filter(|&train| {
            assignments[train as usize].is_none()
                && (class.areas.is_empty() || class.areas.contains(&plan.get_start_area(train).0))
        }));
        let count = class.train_count.map_or(candidates.len(), |it| it as usize);
        if !(1..=candidates.len()).contains(&count) {
            return Err(LoadError::InvalidField {
                field: "radios.train_count",
                value: count.to_string(),
                requirement: format!(
                    "from 1 to the {} trains that are left for name={:?}",
                    candidates.len(),
                    class.name
                ),
            });
        }
        for rank in 0..count {
            assignments[candidates[rank * candidates.len() / count] as usize] = Some(index);
        }
    }
    Ok(assignments)
}
