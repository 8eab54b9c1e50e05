//! Splits the group frames of a replica into votes.

use arrayvec::ArrayVec;
use vumara_protocol::frame::{
    Acknowledgement, AcknowledgementGroupFrame, AnswerGroupFrame, ExecutedReport, ReplicaFrame,
    write_answer_frame,
};
use vumara_protocol::prefetch::prefetch_value;
use vumara_protocol::{MacTag, ReplicaId, TAG_BATCH_LENGTH};

use super::Client;
use crate::sensor::ReceivedAcknowledgement;
use crate::{ConnectionError, ConnectionId, Micros};

impl Client {
    pub(super) fn handle_acknowledgement_group(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: &AcknowledgementGroupFrame<'_>,
    ) -> Result<(), ConnectionError> {
        let connections = &mut self.outbox.connections;
        if !connections.admit_answers(connection, frame.get_report_count()?) {
            return Ok(());
        }
        let (replica, reports) = (connection.replica, frame.decode()?);
        let mut sensor_indexes = Vec::with_capacity(reports.len());
        for report in &reports {
            let index = self.find_sensor(report.header.device);
            let index = index.ok_or(ConnectionError::UnexpectedFrame)?;
            self.sensors[index].prefetch_state();
            sensor_indexes.push(index);
        }
        let items = || reports.iter().zip(sensor_indexes.iter().copied());
        // A group that only repeats certified acknowledgements changes no vote, and needs no check.
        let is_late = items()
            .all(|(report, index)| self.sensors[index].is_repetition(&report.to_acknowledgement()));
        if !is_late && self.sum_tags(replica, &reports, &sensor_indexes) != frame.tag_sum {
            // A correct replica fails this too, with a report under keys that have been replaced.
            return Ok(());
        }
        for (report, sensor_index) in items() {
            let (sensor, contents) = (&mut self.sensors[sensor_index], report.to_acknowledgement());
            if sensor.is_repetition(&contents) {
                let (monitor, events) = (
                    &mut self.outbox.connections.monitor,
                    &mut self.outbox.events,
                );
                monitor.record_late_vote(
                    replica,
                    true,
                    (contents.height, contents.batch_time_ms),
                    events,
                );
                continue;
            }
            let received = ReceivedAcknowledgement {
                sensor_index,
                contents,
                tag: MacTag::default(),
                verified_input: Some(report.header),
            };
            sensor.handle_acknowledgement(
                now,
                connection,
                self.cluster.epoch,
                &received,
                &mut self.outbox,
            );
        }
        Ok(())
    }

    fn sum_tags(
        &self,
        replica: ReplicaId,
        reports: &[ExecutedReport],
        indexes: &[usize],
    ) -> MacTag {
        for &index in indexes {
            prefetch_value(&self.sensors[index]);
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
        let connections = &mut self.outbox.connections;
        if !connections.admit_answers(connection, frame.get_answer_count()?) {
            return Ok(());
        }
        let group = frame.decode()?;
        let mut is_awaited = false;
        for answer in &group.answers {
            let session = self.find_signed_session(answer.device)?;
            is_awaited |= session.is_some_and(|session| session.is_awaiting(&answer.input_digest));
        }
        // A late answer is only compared, so its path is not worth the hashes.
        let paths = match is_awaited {
            true => group.compute_paths()?,
            false => Vec::new(),
        };
        let mut bytes = Vec::new();
        for (index, answer) in group.answers.iter().enumerate() {
            let path = paths.get(index).into_iter().flatten();
            bytes.clear();
            write_answer_frame(&mut bytes, answer, group.replica, &group.signature, path);
            if let Some(ReplicaFrame::Answer(frame)) = ReplicaFrame::parse(&mut &bytes[..])? {
                self.handle_answer(now, connection, &frame)?;
            }
        }
        Ok(())
    }
}
