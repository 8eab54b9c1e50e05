//! The values that a replica's receipts give to devices.

use crate::lister::Lister;
use crate::{MILLISECOND, Micros};

/// The lowest [`FlowStatus::report_share`], so that no sensor falls silent.
const MIN_REPORT_SHARE: u8 = 16;
/// Under overload, the share falls linearly between these ages of the oldest waiting report. At the
/// second, the pool sets reports aside.
const FULL_SHARE_AGE: Micros = 150 * MILLISECOND;
const MIN_SHARE_AGE: Micros = 650 * MILLISECOND;

/// How long inputs now take, and how many unchanged reports the cluster accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowStatus {
    /// An unchanged report that arrived longer ago has been listed and executed, or is lost.
    pub delay: Micros,
    /// How many of 255 unchanged reports devices should send.
    pub report_share: u8,
    /// Whether reports have waited to be listed for 150 ms, or some for the whole of the last second.
    pub has_backlog: bool,
}

impl Default for FlowStatus {
    /// That of a replica without load.
    fn default() -> Self {
        Self {
            delay: 0,
            report_share: u8::MAX,
            has_backlog: false,
        }
    }
}

impl Lister {
    pub(crate) fn compute_flow_status(&self, now: Micros) -> FlowStatus {
        let get_age = |time: Option<Micros>| time.map_or(0, |time| now.saturating_sub(time));
        let queue_age = get_age(self.pool.find_admission_end(0));
        let shed_age = get_age(self.pool.find_oldest_shed_time());
        FlowStatus {
            delay: queue_age.max(shed_age) + get_age(self.window.find_oldest_listing_time()),
            report_share: match self.is_overloaded() {
                true => compute_report_share(queue_age),
                false => u8::MAX,
            },
            has_backlog: queue_age > FULL_SHARE_AGE || self.is_overloaded(),
        }
    }
}

/// It has no memory, so the replicas' shares cannot drift apart.
fn compute_report_share(queue_age: Micros) -> u8 {
    let excess = queue_age.clamp(FULL_SHARE_AGE, MIN_SHARE_AGE) - FULL_SHARE_AGE;
    let range = Micros::from(u8::MAX - MIN_REPORT_SHARE);
    u8::MAX - (excess * range / (MIN_SHARE_AGE - FULL_SHARE_AGE)) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_falls_with_the_age_of_the_queue() {
        let shares = [0, 150, 400, 650, 60_000].map(|ms| compute_report_share(ms * MILLISECOND));
        assert_eq!(shares, [255, 255, 136, 16, 16]);
    }
}
