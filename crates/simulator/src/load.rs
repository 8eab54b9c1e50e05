//! [`Fault::Load`]: unchanged reports of the spare blocks' sensors, which fill the sets.
//!
//! They enter the pools without clients or sessions, so that a national load fits into one
//! thread. A report counts as answered one device hop after 3 correct replicas have executed it.
//! The sensors resend and skip by the replicas' receipts, unless they have a resend timeout.

use crate::mailbox::Mailbox;
use crate::railway::LINE_BLOCK_COUNT;
use crate::world::{HOST_COUNT, World};
use crate::{Effect, Fault, MILLISECOND, Micros, NEVER, SECOND};
use rand::RngExt;
use std::collections::BTreeMap;
use std::rc::Rc;
use vumara_consensus::FlowStatus;
use vumara_protocol::{
    DeviceId, InputHeader, InputKind, InputList, InputRef, MATCH_QUORUM, MAX_FAULTY_COUNT,
    REPLICA_COUNT, REPORT_CHANGED_FLAG, ReplicaId, ReplicaMask,
};

/// Resends by a timeout add at most a fifth to a high load. This many per interval always pass.
const MIN_RESEND_COUNT: usize = 64;
/// The margin of a receipt's horizon, and half of the interval between two receipts.
const RECEIPT_MARGIN_US: Micros = 250 * MILLISECOND;
/// A skipped report counts as transmitted this much later.
const REPORT_INTERVAL_US: Micros = 2 * SECOND;
const SENDING_INTERVAL_US: Micros = MILLISECOND;
/// A prime, so that consecutive reports come from distant sensors, and all sensors in turn.
const SENSOR_STRIDE: usize = 1_299_709;

#[derive(Clone, Copy)]
struct Sensor {
    sequence: u32,
    sent_at: Micros,
    /// When its oldest report that no batch has superseded was sent.
    waiting_since: Micros,
    /// The shares that it has collected toward its next transmission.
    credit: u8,
}

impl Sensor {
    fn try_spend_credit(&mut self, report_share: u8) -> bool {
        let sum = u16::from(self.credit) + u16::from(report_share);
        self.credit = (sum % u16::from(u8::MAX)) as u8;
        sum >= u8::MAX.into()
    }
}

pub(crate) struct Load {
    pub(crate) mailboxes: [Mailbox<Rc<InputList>>; HOST_COUNT],
    pub(crate) due_at: Micros,
    sensors: Vec<Sensor>,
    sensor_index: usize,
    /// By replica, what its receipts state.
    pub(crate) flow_statuses: [FlowStatus; REPLICA_COUNT],
    /// What was sent or skipped, by the time of its transmission.
    resends: Mailbox<Rc<InputList>>,
    /// By height, when the batch's oldest report was sent, and the replicas that have executed it.
    unanswered: BTreeMap<u64, (Micros, ReplicaMask)>,
}

impl Load {
    pub(crate) fn new(sensor_count: u32) -> Self {
        let create_sensor = |index: u32| Sensor {
            sequence: 0,
            sent_at: 0,
            waiting_since: NEVER,
            credit: (index % u32::from(u8::MAX)) as u8,
        };
        Self {
            mailboxes: Default::default(),
            due_at: NEVER,
            sensors: (0..sensor_count).map(create_sensor).collect(),
            flow_statuses: Default::default(),
            sensor_index: 0,
            resends: Mailbox::default(),
            unanswered: BTreeMap::new(),
        }
    }

    /// Records an input of the final batch at `height`, and returns whether the load sent it.
    pub(crate) fn record_final(&mut self, height: u64, header: &InputHeader) -> bool {
        let index = header.device.0.wrapping_sub(LINE_BLOCK_COUNT) as usize;
        let is_sent = |sensor: &&mut Sensor| (1..=sensor.sequence).contains(&header.sequence);
        let Some(sensor) = self.sensors.get_mut(index).filter(is_sent) else {
            return false;
        };
        let (oldest, _) =
            (self.unanswered.entry(height)).or_insert((NEVER, ReplicaMask::default()));
        *oldest = sensor.waiting_since.min(*oldest);
        if header.sequence == sensor.sequence {
            sensor.waiting_since = NEVER;
        } else if sensor.waiting_since != NEVER {
            sensor.waiting_since = sensor.sent_at;
        }
        true
    }

    /// When the oldest unanswered report was sent.
    pub(crate) fn find_oldest_wait(&self) -> Micros {
        let waits = self.sensors.iter().map(|sensor| sensor.waiting_since);
        waits
            .chain(self.unanswered.values().map(|batch| batch.0))
            .min()
            .unwrap_or(NEVER)
    }
}

impl World {
    /// Returns the age from which a report is resent, and the share of the reports that is sent.
    fn read_receipts(&self) -> (Micros, u8) {
        if let Some(timeout_us) = self.config.load_resend_timeout_us {
            return (timeout_us, u8::MAX);
        }
        let responsive = ReplicaId::all()
            .filter(|id| self.is_running[id.index()] && !self.faults.is_paused(*id));
        let (mut delays_us, mut shares): (Vec<_>, Vec<_>) = responsive
            .map(|id| self.load.flow_statuses[id.index()])
            .map(|status| (status.delay, status.report_share))
            .unzip();
        delays_us.sort_unstable();
        shares.sort_unstable();
        (
            (delays_us.get(MAX_FAULTY_COUNT)).map_or(NEVER, |us| us + RECEIPT_MARGIN_US),
            shares.get(MAX_FAULTY_COUNT).copied().unwrap_or(u8::MAX),
        )
    }

    /// Sends the reports of one interval, with another delay to each replica.
    pub(crate) fn run_load(&mut self) {
        let (resend_age_us, report_share) = self.read_receipts();
        let load = &mut self.load;
        let rate = self.faults.find_newest(|fault| match fault {
            Fault::Load { reports_per_s } if !load.sensors.is_empty() => Some(*reports_per_s),
            _ => None,
        });
        load.due_at = rate.map_or(NEVER, |_| self.now + SENDING_INTERVAL_US);
        let report_count = rate.unwrap_or(0) * SENDING_INTERVAL_US / SECOND;
        let max_resend_count = match self.config.load_resend_timeout_us {
            Some(_) => MIN_RESEND_COUNT.max(report_count as usize / 5),
            None => usize::MAX,
        };
        let [mut inputs, mut skipped] = [(); 2].map(|()| InputList::default());
        while let Some(sent) = (load.resends).pop_arrived(self.now.saturating_sub(resend_age_us)) {
            for input in sent.iter() {
                let sensor = &mut load.sensors[(input.header.device.0 - LINE_BLOCK_COUNT) as usize];
                let is_open =
                    sensor.waiting_since != NEVER && sensor.sequence == input.header.sequence;
                if is_open && inputs.len() < max_resend_count {
                    match !input.header.is_unchanged_report()
                        || sensor.try_spend_credit(report_share)
                    {
                        true => inputs.push(input),
                        false => skipped.push(input),
                    }
                }
            }
        }
        for _ in 0..report_count {
            load.sensor_index = (load.sensor_index + SENSOR_STRIDE) % load.sensors.len();
            let sensor = &mut load.sensors[load.sensor_index];
            (sensor.sequence, sensor.sent_at) = (sensor.sequence + 1, self.now);
            sensor.waiting_since = sensor.waiting_since.min(self.now);
            let has_priority = (load.sensor_index as u64) % 100 < self.config.load_priority_percent;
            let header = InputHeader {
                device: DeviceId(LINE_BLOCK_COUNT + load.sensor_index as u32),
                kind: InputKind::Report,
                value: u8::from(has_priority) * REPORT_CHANGED_FLAG,
                // Unequal sessions make a listing take about 4 bytes, as a real one does.
                session: 1 + (load.sensor_index as u32).wrapping_mul(0x9e37_79b9) % 1_000,
                sequence: sensor.sequence,
                ..InputHeader::default()
            };
            let input = InputRef {
                header,
                payload: &[],
            };
            match has_priority || sensor.try_spend_credit(report_share) {
                true => inputs.push(input),
                false => skipped.push(input),
            }
        }
        self.report.count_effects(Effect::Load, report_count);
        let (inputs, delay_us) = (Rc::new(inputs), self.config.device_delay_us);
        load.resends.push_item(self.now, inputs.clone());
        if !skipped.is_empty() {
            (load.resends).push_item(self.now + REPORT_INTERVAL_US, Rc::new(skipped));
        }
        for host in self
            .hosts
            .iter()
            .filter(|host| self.is_running[host.index()])
        {
            let arrival = self.now + self.random.random_range(delay_us * 4 / 5..=delay_us);
            load.mailboxes[host.index()].push_item(arrival, inputs.clone());
        }
    }

    /// Records that `replica` has executed the batches through `height`.
    pub(crate) fn record_load_executed(&mut self, replica: ReplicaId, height: u64) {
        if self.faults.find_attackers().contains(replica) {
            return;
        }
        let is_answered = |_: &u64, (_, replicas): &mut (Micros, ReplicaMask)| {
            replicas.insert(replica);
            replicas.len() >= MATCH_QUORUM
        };
        for (_, (sent_at, _)) in self.load.unanswered.extract_if(..=height, is_answered) {
            let wait_us = (self.now + self.config.device_delay_us).saturating_sub(sent_at);
            tracing::debug!(sent_at, wait_us, height, "load answered");
            self.waits.report_us = self.waits.report_us.max(wait_us);
        }
    }
}
