//! What the trains' clients may permit, and what they must.

use super::Railway;
use super::line::get_area;
use super::train::{HANDLE, Intention};
use crate::{Check, MILLISECOND, Micros};
use rand::RngExt;
use vumara_layout::AreaId;

/// A `StopTrain` whose lift has not been sent.
pub(super) struct TrainStop {
    pub(super) train_index: usize,
    pub(super) area: AreaId,
    /// When a dispatcher got its certificate.
    pub(super) imposed_at: Micros,
    /// Whether it has applied to any of the train's processes.
    pub(super) has_applied: bool,
}

impl Railway {
    /// Call it after every step.
    pub(super) fn check_permissions(&mut self) {
        let mut permitted_trains = vec![None; self.sensors.len()];
        for index in 0..self.trains.len() {
            let positions =
                self.trains[index].list_permitted_positions(self.now, &self.processes[index]);
            self.check_stops(index, &positions);
            for position in positions {
                let mut others = (0..self.trains.len()).filter(|other| *other != index);
                let occupant = others.find(|it| self.trains[*it].positions.contains(&position));
                let sharer = permitted_trains[position as usize].replace(index);
                for (check, other) in [
                    (Check::Collision, occupant),
                    (Check::SharedPermission, sharer),
                ] {
                    if let Some(other) = other {
                        let message = format!(
                            "train={index} is permitted position={position} of train={other}"
                        );
                        self.report.add_violation(self.now, check, message);
                    }
                }
            }
        }
    }

    fn check_stops(&mut self, index: usize, positions: &[u32]) {
        let process = &self.processes[index];
        let mut stopped = positions.iter().find(|position| {
            let area = get_area(**position);
            process.get_epoch(area) > 0 && !self.areas[area.index()].is_lifting
        });
        if let Some(stop) = self.stop.as_mut().filter(|it| it.train_index == index) {
            stop.has_applied |= process
                .client
                .get_planner(HANDLE)
                .find_stopping_area()
                .is_some();
            let parameters = process.client.get_area_client(stop.area).get_parameters();
            let has_lapsed =
                self.now > stop.imposed_at + parameters.permission_lifetime_ms * MILLISECOND;
            stopped = (stopped.or(positions.first().filter(|_| stop.has_applied))).or(positions
                .iter()
                .find(|it| has_lapsed && get_area(**it) == stop.area));
        }
        if let Some(position) = stopped {
            let message = format!("train={index} is permitted position={position} under a stop");
            self.report.add_violation(self.now, Check::Stop, message);
        }
    }

    /// Has each standing train ask for all track up to the next train in one direction, and
    /// requires it to be permitted within `timeout_us`, as far as it is before `dead_area`.
    pub(super) fn check_availability(
        &mut self,
        is_upward: bool,
        dead_area: Option<AreaId>,
        timeout_us: Micros,
    ) {
        let fronts: Vec<_> = self.trains.iter().map(|it| it.get_front()).collect();
        for (index, train) in self.trains.iter_mut().enumerate() {
            let destination = match is_upward {
                true => {
                    fronts
                        .get(index + 1)
                        .map_or(self.sensors.len() as u32, |it| *it)
                        - 1
                }
                false => fronts.get(index.wrapping_sub(1)).map_or(0, |it| it + 1),
            };
            // Before a dead area, a train stops at its last mark.
            let marks = dead_area.map_or(self.random.random(), |_| u64::MAX);
            train.intention = Intention {
                is_upward,
                destination,
                marks: marks | 1 << destination,
            };
        }
        let find_shortfall = |railway: &Self| {
            railway.trains.iter().enumerate().find_map(|(index, train)| {
                let mut expected = train.list_path_positions();
                let length = expected.iter().position(|it| Some(get_area(*it)) == dead_area);
                expected.truncate(length.unwrap_or(usize::MAX));
                let actual = train.list_permitted_positions(railway.now, &railway.processes[index]);
                (!actual.starts_with(&expected)).then(|| {
                    format!("train={index} is permitted {actual:?}, expected {expected:?} with dead_area={dead_area:?}")
                })
            })
        };
        if !self.run_until(timeout_us, |it| find_shortfall(it).is_none())
            && self.report.violations.is_empty()
            && let Some(message) = find_shortfall(self)
        {
            self.report
                .add_violation(self.now, Check::Availability, message);
        }
    }
}
