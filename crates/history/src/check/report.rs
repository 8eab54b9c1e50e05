//! The checker's result, and the collector of violations.

use crate::{Header, Micros};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};
use std::sync::Mutex;
use vumara_protocol::{DeviceClass, DeviceId};

/// What a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Three distinct replicas signed each answer, and it names an input that was sent.
    Certificate,
    /// No two trains hold a block at once.
    Exclusion,
    /// No grant, session, restriction or removal is lost or contradicted.
    Durability,
    /// All answers fit one total order that agrees with real time.
    Order,
    /// Every answer reflects the sensor reports that are ordered before it.
    Freshness,
    /// No switch is commanded under a train or its permission, and no train is permitted over an unproven one.
    Switches,
    /// Nothing is granted or applied that the movement-authority rules forbid.
    Rules,
    /// Every refusal, restriction and short authority has its stated cause.
    Justification,
    /// Every input is answered in time.
    Deadline,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Violation {
    /// What is broken.
    pub promise: Promise,
    /// The height of the violating answer, if there is an answer.
    pub height: Option<u64>,
    /// The device that received the answer or waited for it.
    pub device: DeviceId,
    /// The devices, blocks, heights and times involved.
    pub message: String,
}

impl Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.message)
    }
}

/// How much was checked. Except for its inputs, what a recovery keeps counts again in the next epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// Distinct inputs of all kinds.
    pub input_count: u64,
    /// Inputs without an answer of their own.
    pub unanswered_input_count: u64,
    /// Recorded certificates.
    pub certificate_count: u64,
    /// Distinct signatures that were verified.
    pub signature_count: u64,
    /// Distinct heights in the answers.
    pub batch_count: u64,
    /// The parts in which the history was checked.
    pub pass_count: u64,
    /// Blocks that answered requests newly took.
    pub granted_block_count: u64,
    /// Refused requests, and authorities that ended at an obstacle.
    pub obstructed_request_count: u64,
    /// Authorities that only the queue can have ended.
    pub queued_block_count: u64,
    /// Replies that asked a train to give a block back.
    pub recall_count: u64,
    /// Commands whose serial was certainly not that of the newest object.
    pub stale_serial_count: u64,
    /// Answers that let a controller move a switch.
    #[serde(default)]
    pub switch_command_count: u64,
    /// The longest wait that overlaps no excluded interval.
    pub max_wait_us: Micros,
    /// The range of batch time minus receive time over all batches. It includes the longest delay.
    pub batch_time_drift_ms: u64,
}

impl Statistics {
    /// Combines the statistics of two parts of a history, or of two areas.
    pub fn merge(self, other: Self) -> Self {
        Self {
            input_count: self.input_count + other.input_count,
            unanswered_input_count: self.unanswered_input_count + other.unanswered_input_count,
            certificate_count: self.certificate_count + other.certificate_count,
            signature_count: self.signature_count + other.signature_count,
            batch_count: self.batch_count + other.batch_count,
            pass_count: self.pass_count + other.pass_count,
            granted_block_count: self.granted_block_count + other.granted_block_count,
            obstructed_request_count: self.obstructed_request_count
                + other.obstructed_request_count,
            queued_block_count: self.queued_block_count + other.queued_block_count,
            recall_count: self.recall_count + other.recall_count,
            stale_serial_count: self.stale_serial_count + other.stale_serial_count,
            switch_command_count: self.switch_command_count + other.switch_command_count,
            max_wait_us: self.max_wait_us.max(other.max_wait_us),
            batch_time_drift_ms: self.batch_time_drift_ms.max(other.batch_time_drift_ms),
        }
    }
}

/// The result of [`crate::check_history`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    /// The violations at the lowest heights, by promise.
    pub violations: Vec<Violation>,
    /// The number of violations, including those that are not listed.
    pub violation_count: u64,
    /// How much was checked.
    pub statistics: Statistics,
}

/// The batch that an answer names, and when the answer arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Reception {
    pub height: u64,
    pub batch_time_ms: u64,
    pub received_us: Micros,
}

/// The input or answer that a violation is about.
#[derive(Clone, Copy, Debug)]
pub(super) struct Subject {
    pub device: DeviceId,
    /// The input's session, sequence number and send time.
    pub input: Option<(u32, u32, Micros)>,
    pub reception: Option<Reception>,
}

impl Subject {
    pub fn from_reception(device: DeviceId, reception: Reception) -> Self {
        Self {
            device,
            input: None,
            reception: Some(reception),
        }
    }

    fn describe(&self, header: &Header) -> String {
        let controlled_block = header.find_controlled_block(self.device);
        let mut text = match header.roster.classify_device(self.device) {
            _ if let Some(block) = controlled_block => format!("controller={}", block.0),
            Some(DeviceClass::Sensor(index)) => format!("sensor={index}"),
            Some(DeviceClass::Train(index)) => format!("train={index}"),
            Some(DeviceClass::Dispatcher(index)) => format!("dispatcher={index}"),
            None => format!("device={}", self.device),
        };
        if let Some((session, sequence, sent_us)) = self.input {
            text += &format!(" session={session} sequence={sequence} sent_us={sent_us}");
        }
        if let Some(answer) = self.reception {
            text += &format!(
                " height={} batch_time_ms={} received_us={}",
                answer.height, answer.batch_time_ms, answer.received_us
            );
        }
        text
    }
}

/// Collects violations from many threads. The result does not depend on their timing.
pub(super) struct ViolationCollector {
    header: Header,
    max_violation_count: usize,
    /// The total count and the listed violations of each promise.
    promises: Mutex<BTreeMap<Promise, (u64, BTreeSet<Violation>)>>,
}

impl ViolationCollector {
    pub fn new(header: &Header, max_violation_count: usize) -> Self {
        Self {
            header: header.clone(),
            max_violation_count,
            promises: Mutex::default(),
        }
    }

    #[cold]
    pub fn report_violation(&self, promise: Promise, subject: &Subject, reason: impl Display) {
        let violation = Violation {
            promise,
            height: subject.reception.map(|reception| reception.height),
            device: subject.device,
            message: format!("{}: {reason}", subject.describe(&self.header)),
        };
        self.add_violation(violation, 1);
    }

    fn add_violation(&self, violation: Violation, count: u64) {
        let mut promises = self.promises.lock().expect("no holder of the lock panics");
        let (total_count, violations) = promises.entry(violation.promise).or_default();
        *total_count += count;
        violations.insert(violation);
        if violations.len() > self.max_violation_count {
            violations.pop_last();
        }
    }

    /// Takes over the violations of `report`, and returns its statistics.
    pub fn add_report(&self, mut report: CheckReport) -> Statistics {
        for violation in report.violations {
            self.add_violation(violation, std::mem::take(&mut report.violation_count));
        }
        report.statistics
    }

    pub fn into_report(self, statistics: Statistics) -> CheckReport {
        let promises = (self.promises.into_inner()).expect("no holder of the lock panics");
        CheckReport {
            violation_count: promises.values().map(|(count, _)| count).sum(),
            violations: promises
                .into_values()
                .flat_map(|(_, listed)| listed)
                .collect(),
            statistics,
        }
    }
}
