//! Splits the group frames of a replica into votes.

use arrayvec::ArrayVec;
use vumara_protocol::frame::{
    Acknowledgement, AcknowledgementGroupFrame, AnswerGroupFrame, ExecutedReport, ReplicaFrame,
    write_answer_frame,
};
use vumara_protocol::prefetch::{prefetch_item, prefetch_value};
use vumara_protocol::{Answer, DeviceId, Digest, MacTag, ReplicaId, TAG_BATCH_LENGTH};

use super::Client;
use super::group_cache::{CachedGroup, GroupCache};
use crate::monitor::AnsweredBatch;
use crate::sensor::ReceivedAcknowledgement;
use crate::{ConnectionError, ConnectionId, DeviceHandle, Micros};

/// How many votes ahead the whole state of a device is prefetched.
const VOTE_PREFETCH_DISTANCE: usize = 4;
/// The decisions of a cached group take at most this much. A frame can state 8 times its length.
const MAX_CACHED_DECISION_BYTES: usize = 64 << 10;

struct DecodedReports {
    reports: Vec<ExecutedReport>,
    sensor_indexes: Vec<usize>,
    /// The newest batch of `reports`, once 3 replicas have acknowledged each of them.
    certified_batch: Option<AnsweredBatch>,
}

struct DecodedAnswers {
    answers: Vec<Answer>,
    /// Empty until one of `answers` is awaited.
    paths: Vec<Vec<Digest>>,
}

/// The group frames that some replicas have sent, and others may still send.
#[derive(Default)]
pub(super) struct RecentGroups {
    reports: GroupCache<DecodedReports>,
    answers: GroupCache<DecodedAnswers>,
}

impl Client {
    pub(super) fn handle_acknowledgement_group(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: &AcknowledgementGroupFrame<'_>,
    ) -> Result<(), ConnectionError> {
        let report_count = frame.get_report_count()?;
        if !(self.outbox.connections).admit_answers(connection, report_count) {
            return Ok(());
        }
        let parts = [&[], frame.encoding];
        let mut group = match self.recent_groups.reports.take_group(report_count, parts) {
            Some(group) => group,
            None => CachedGroup::new(parts, self.decode_reports(frame)?),
        };
        self.count_reports(now, connection, frame.tag_sum, &mut group.contents);
        (self.recent_groups.reports).store_group(report_count, self.sensors.len(), group);
        Ok(())
    }

    fn decode_reports(
        &self,
        frame: &AcknowledgementGroupFrame<'_>,
    ) -> Result<DecodedReports, ConnectionError> {
        let reports = frame.decode()?;
        (reports.iter()).for_each(|it| self.handles.prefetch_handle(it.header.device));
        let mut sensor_indexes = Vec::with_capacity(reports.len());
        for report in &reports {
            let index = self.find_sensor(report.header.device);
            sensor_indexes.push(index.ok_or(ConnectionError::UnexpectedFrame)?);
        }
        Ok(DecodedReports {
            reports,
            sensor_indexes,
            certified_batch: None,
        })
    }

    fn count_reports(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        tag_sum: MacTag,
        group: &mut DecodedReports,
    ) {
        let (replica, indexes) = (connection.replica, &group.sensor_indexes);
        let items = || group.reports.iter().zip(indexes.iter().copied());
        let find_certified_batch = |client: &Self| {
            items().try_fold((0, 0), |newest, (report, index)| {
                (client.sensors[index].is_repetition(&report.to_acknowledgement()))
                    .then(|| (report.height, report.batch_time_ms).max(newest))
            })
        };
        // A group that only repeats certified acknowledgements changes no vote, and needs no check.
        group.certified_batch = group.certified_batch.or_else(|| {
            (indexes.iter()).for_each(|&index| self.sensors[index].prefetch_state());
            find_certified_batch(self)
        });
        if let Some(batch) = group.certified_batch {
            let monitor = &mut self.outbox.connections.monitor;
            return monitor.record_late_vote(replica, true, batch, &mut self.outbox.events);
        }
        if self.sum_tags(replica, &group.reports, indexes) != tag_sum {
            // A correct replica fails this too, with a report under keys that have been replaced.
            return;
        }
        for (row_index, (report, sensor_index)) in items().enumerate() {
            if let Some(&later_index) = indexes.get(row_index + VOTE_PREFETCH_DISTANCE) {
                prefetch_item(&self.sensors, later_index);
            }
            let (sensor, contents) = (&mut self.sensors[sensor_index], report.to_acknowledgement());
            if sensor.is_repetition(&contents) {
                let batch = (contents.height, contents.batch_time_ms);
                let monitor = &mut self.outbox.connections.monitor;
                monitor.record_late_vote(replica, true, batch, &mut self.outbox.events);
                continue;
            }
            let received = ReceivedAcknowledgement {
                sensor_index,
                contents,
                tag: MacTag::default(),
                verified_input: Some(report.header),
            };
            let epoch = self.cluster.epoch;
            sensor.handle_acknowledgement(now, connection, epoch, &received, &mut self.outbox);
        }
        group.certified_batch = find_certified_batch(self);
    }

    fn sum_tags(
        &self,
        replica: ReplicaId,
        reports: &[ExecutedReport],
        indexes: &[usize],
    ) -> MacTag {
        for &index in indexes {
            prefetch_value(&self.sensors[index].session.keys.keys[replica.index()]);
        }
        let sum_chunk = |(reports, indexes): (&[ExecutedReport], &[usize])| -> MacTag {
            let contents: ArrayVec<_, TAG_BATCH_LENGTH> = reports
                .iter()
                .map(ExecutedReport::to_acknowledgement)
                .collect();
            let items =
                (contents.iter().zip(reports).zip(indexes)).map(|((contents, report), &index)| {
                    let key = &self.sensors[index].session.keys.keys[replica.index()];
                    (contents, key, &report.header)
                });
            let tags = Acknowledgement::compute_tags(self.cluster.epoch, items);
            tags.into_iter().sum()
        };
        let chunks = (reports.chunks(TAG_BATCH_LENGTH)).zip(indexes.chunks(TAG_BATCH_LENGTH));
        chunks.map(sum_chunk).sum()
    }

    /// Handles each answer as the single frame that it stands for, so one voter checks both forms.
    pub(super) fn handle_answer_group(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: &AnswerGroupFrame<'_>,
    ) -> Result<(), ConnectionError> {
        let answer_count = frame.get_answer_count()?;
        if !(self.outbox.connections).admit_answers(connection, answer_count) {
            return Ok(());
        }
        let (replica, signature, parts) = frame.split_signature()?;
        let mut decoded = None;
        let mut group = match self.recent_groups.answers.take_group(answer_count, parts) {
            Some(group) => group,
            None => {
                let answers = decoded.insert(frame.decode()?).answers.clone();
                let paths = Vec::new();
                CachedGroup::new(parts, DecodedAnswers { answers, paths })
            }
        };
        let DecodedAnswers { answers, paths } = &mut group.contents;
        answers
            .iter()
            .for_each(|it| self.prefetch_session(it.device));
        let mut is_awaited = false;
        for answer in answers.iter() {
            if let Some(session) = self.find_signed_session(answer.device)? {
                is_awaited |= session.is_awaiting(&answer.input_digest);
                session.prefetch_answers();
            }
        }
        // A late answer is only compared, so its path is not worth the hashes.
        if is_awaited && paths.is_empty() {
            *paths = decoded
                .map_or_else(|| frame.decode(), Ok)?
                .compute_paths()?;
        }
        let mut bytes = Vec::new();
        for (index, answer) in answers.iter().enumerate() {
            let later = answers.get(index + VOTE_PREFETCH_DISTANCE);
            if let Some(later) = later.filter(|_| is_awaited)
                && let Some(DeviceHandle::Train(train)) = self.find_device(later.device)
            {
                prefetch_item(&self.trains, train.0 as usize);
            }
            let path = paths
                .get(index)
                .filter(|_| is_awaited)
                .into_iter()
                .flatten();
            bytes.clear();
            write_answer_frame(&mut bytes, answer, replica, &signature, path);
            if let Some(ReplicaFrame::Answer(frame)) = ReplicaFrame::parse(&mut &bytes[..])? {
                self.handle_answer(now, connection, &frame)?;
            }
        }
        if answers.iter().map(|it| it.decision.len()).sum::<usize>() <= MAX_CACHED_DECISION_BYTES {
            (self.recent_groups.answers).store_group(answer_count, self.trains.len(), group);
        }
        Ok(())
    }

    /// Prefetches what any vote or notification for `device` reads.
    #[inline]
    pub(super) fn prefetch_session(&self, device: DeviceId) {
        match self.find_device(device) {
            Some(DeviceHandle::Train(it)) => self.trains[it.0 as usize].session.prefetch_state(),
            Some(DeviceHandle::Sensor(it)) => self.sensors[it.0 as usize].session.prefetch_state(),
            _ => {}
        }
    }
}
