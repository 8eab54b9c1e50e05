//! The checks that concern only real time: waits, and the pace of batch time.

use super::operations::Operation;
use super::report::Subject;
use super::{Context, Promise, Statistics};
use crate::Micros;

/// A wait ends with the answer to its input or to a later input of the device. `operations` are in
/// the order in which they were sent. Replicas owe no answer if `is_exempt` holds for the input.
pub(super) fn check_waits(
    context: &Context<'_>,
    operations: &[Operation],
    is_exempt: impl Fn(&Operation) -> bool,
    statistics: &mut Statistics,
) {
    let mut next_answer_us = Micros::MAX;
    for operation in operations.iter().rev().filter(|it| !it.is_inherited) {
        statistics.input_count += 1;
        let ended_us = if let Some(response) = &operation.response {
            next_answer_us = next_answer_us.min(response.reception.received_us);
            next_answer_us
        } else {
            statistics.unanswered_input_count += 1;
            next_answer_us.min(operation.stream_end_us)
        };
        let scheduled_us = operation.scheduled_us;
        let wait_us = ended_us.saturating_sub(scheduled_us);
        let deadline_us = context.options.deadline_us.unwrap_or(Micros::MAX);
        if wait_us <= statistics.max_wait_us.min(deadline_us)
            || (context.options.excluded_intervals.iter())
                .any(|interval| scheduled_us < interval.end && interval.start <= ended_us)
            || is_exempt(operation)
        {
            continue;
        }
        statistics.max_wait_us = statistics.max_wait_us.max(wait_us);
        if wait_us > deadline_us {
            let reason = format!(
                "wait_us={wait_us} from scheduled_us={scheduled_us} exceeds deadline_us={deadline_us}"
            );
            context.report_violation(Promise::Deadline, &operation.get_subject(), reason);
        }
    }
}

/// Compares batch time with the recording clock, at the earliest answer of each batch.
pub(super) fn check_drift(context: &Context<'_>, statistics: &mut Statistics) {
    let batches = &context.batches.batches;
    statistics.batch_count = batches.len() as u64;
    let offsets_ms = batches.iter().enumerate().map(|(index, batch)| {
        let received_ms = batch.reception.received_us / 1000;
        (
            i128::from(batch.reception.batch_time_ms) - i128::from(received_ms),
            index,
        )
    });
    let (Some(min), Some(max)) = (offsets_ms.clone().min(), offsets_ms.max()) else {
        return;
    };
    let drift_ms = u64::try_from(max.0 - min.0).unwrap_or(u64::MAX);
    statistics.batch_time_drift_ms = drift_ms;
    if let Some(limit_ms) = (context.options.max_batch_time_drift_ms).filter(|it| drift_ms > *it) {
        let (earlier, later) = (batches[min.1.min(max.1)], batches[min.1.max(max.1)]);
        let reason = format!(
            "batch time drifted by {drift_ms} ms since height={}, over max_batch_time_drift_ms={limit_ms}",
            earlier.reception.height
        );
        let subject = Subject::from_reception(later.device, later.reception);
        context.report_violation(Promise::Order, &subject, reason);
    }
}
