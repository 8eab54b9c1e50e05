//! Trains whose connections to all areas share one radio each.

use super::Railway;
use super::process::{Route, Transmission};
use crate::device_links::DeviceLinks;
use crate::device_network::Segment;
use crate::{LinkProfile, Micros, SECOND};
use vumara_link_model::{Direction, Source};
use vumara_protocol::REPLICA_COUNT;

/// The radio of every train of a network.
#[derive(Clone, Copy, Debug)]
pub struct Radio {
    /// The trains share one cell, if that has room for them.
    pub link: LinkProfile,
    /// The time between two requests of a train's application.
    pub request_period_us: Micros,
    /// The longest wait of a train, without the time in which its radio carries nothing. At least 1 s.
    pub deadline_us: Micros,
}

impl Railway {
    /// Returns the links, if the process at `index` has one.
    pub(super) fn find_links(&mut self, index: usize) -> Option<&mut DeviceLinks<Route>> {
        let (_, links) = self.radios.as_mut().filter(|_| index < self.trains.len())?;
        Some(links)
    }

    /// Returns the part of a wait since `scheduled_at` that the process at `index` does not count against 1 s.
    pub(super) fn measure_radio_allowance(&self, index: usize, scheduled_at: Micros) -> Micros {
        let radios = self.radios.as_ref().filter(|_| index < self.trains.len());
        radios.map_or(0, |(radio, links)| {
            let allowance_us =
                radio.deadline_us - SECOND + links.measure_silence(index, scheduled_at..self.now);
            allowance_us.min(self.now - scheduled_at)
        })
    }

    pub(super) fn send_to_replica(&mut self, index: usize, (route, segment): Transmission) {
        let (now, replica) = (self.now, route.socket.connection.replica);
        let source = Source((route.area.index() * REPLICA_COUNT + replica.index()) as u64);
        match self.find_links(index) {
            Some(links) => links.send_up(now, index, source, route, segment),
            None => self.pass_to_cluster(route, segment),
        }
    }

    fn pass_to_cluster(&mut self, route: Route, segment: Segment) {
        let epoch = &mut self.areas[route.area.index()].epochs[route.epoch];
        (epoch.scheduler.simulation.world).send_to_replica(route.socket, segment);
    }

    /// Runs the radios, to which the clusters have `sent` segments. Returns those that reach their processes.
    pub(super) fn run_radios(&mut self, sent: Vec<Transmission>) -> Vec<Transmission> {
        let (now, mut arrived) = (self.now, Vec::new());
        for (route, segment) in sent {
            match (self.find_process(route.socket)).and_then(|index| self.find_links(index)) {
                Some(links) => links.send_down(now, route, segment),
                None => arrived.push((route, segment)),
            }
        }
        while let Some((direction, route, segment)) =
            self.find_links(0).and_then(|it| it.poll_segment(now))
        {
            match direction {
                Direction::Up => self.pass_to_cluster(route, segment),
                Direction::Down => arrived.push((route, segment)),
            }
        }
        arrived
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Effect, MILLISECOND, Random};
    use rand::SeedableRng;

    /// Runs new trains for 15 s, with a round trip of 300 ms.
    fn count_movements(request_period_ms: u64) -> u64 {
        let link = LinkProfile {
            rate_bit_s: 10_000_000,
            round_trip_ms: 300,
            loss_percent: 0.0,
            ..LinkProfile::METRO
        };
        let radio = Radio {
            link,
            request_period_us: request_period_ms * MILLISECOND,
            deadline_us: 8 * SECOND,
        };
        let mut railway = Railway::start(0, 2, None, None, Random::seed_from_u64(0));
        railway.radios = Some((radio, DeviceLinks::new(0, link, railway.trains.len())));
        railway.run_for(15 * SECOND);
        railway.report.get_effect_count(Effect::TrainMovement)
    }

    #[test]
    fn new_train_moves_if_its_period_is_longer_than_its_wait() {
        assert!(count_movements(1_000) > 0);
    }

    /// Each answer is to a superseded registration, and so is not adopted, although that was equal.
    #[test]
    #[should_panic(expected = "no train moves")]
    fn new_train_moves_if_its_period_is_shorter_than_its_wait() {
        assert!(count_movements(200) > 0, "no train moves");
    }
}
