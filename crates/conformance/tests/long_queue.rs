//! Rule 25 with more tickets per block than count, and the work that such a queue costs.

mod support;

use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use support::IMPLEMENTATIONS;
use vumara_authority::*;
use vumara_conformance::fixture::{Fixture, Subject, build_blocks, build_path};
use vumara_conformance::model;

const STOP_ID: RestrictionId = RestrictionId(1);

/// Train `i` stands in siding `i`, which block `train_count` joins to one line.
struct Yard {
    fixture: Fixture,
    train_count: u32,
    line_length: u32,
}

impl Yard {
    /// `line_length` includes the junction.
    fn start(restore: Constructor, train_count: u32, line_length: u32) -> Self {
        let mut blocks = Vec::from_iter((0..train_count).map(|it| vec![(2 * it, 2 * it + 1)]));
        let exit = 2 * train_count;
        blocks.push(Vec::from_iter(
            (0..train_count).map(|it| (2 * it + 1, exit)),
        ));
        blocks.extend((exit..exit + line_length - 1).map(|it| vec![(it, it + 1)]));
        let layout = Layout::from_links(&Vec::from_iter(blocks.iter().map(Vec::as_slice)));
        let subject = Subject {
            restore,
            restarts: false,
        };
        let fixture =
            subject.start_with_trains(layout.unwrap(), Parameters::default(), train_count);
        let mut yard = Self {
            fixture,
            train_count,
            line_length,
        };
        yard.advance_time(1_000);
        (0..train_count).for_each(|train| yard.fixture.register(train, &[2 * train]));
        yard
    }

    fn advance_time(&mut self, step_ms: u64) {
        self.fixture.advance_time(step_ms);
        let line = self.train_count..self.train_count + self.line_length;
        self.fixture.report(line, SensorState::Clear);
    }

    /// Returns the path from the siding of `train` over `block_count` blocks, and its only mark.
    fn build_route(&self, train: u32, block_count: u32) -> (Vec<SegmentId>, u64) {
        let line = (0..block_count).map(|index| match index {
            0 => self.train_count + train,
            _ => 2 * self.train_count + index - 1,
        });
        let segments = Vec::from_iter([train].into_iter().chain(line).map(|link| 2 * link));
        (build_path(&segments), 1 << block_count)
    }

    fn send_move(&mut self, train: u32, block_count: u32) -> TrainReply {
        let (path, marks) = self.build_route(train, block_count);
        (self.fixture).send_request(train, &Request::Move { path, marks })
    }

    fn close_block(&mut self, id: RestrictionId, line_index: u32) {
        let blocks = build_blocks([self.train_count + line_index]);
        let restriction = Restriction::Closure { blocks };
        self.send_command(&Command::Impose { id, restriction });
    }

    fn send_command(&mut self, command: &Command) -> CommandReply {
        (self.fixture).send_command_at(0, self.fixture.time_ms, command)
    }

    /// Gives each train a ticket for its count of blocks, while the junction is closed.
    fn queue_trains(&mut self, get_block_count: impl Fn(u32) -> u32) {
        self.close_block(STOP_ID, 0);
        (0..self.train_count).for_each(|train| _ = self.send_move(train, get_block_count(train)));
        self.advance_time(1);
        let reply = self.send_command(&Command::Lift { id: STOP_ID });
        assert_eq!(reply, CommandReply::Applied);
    }
}

fn find_obstacle(reply: &TrainReply) -> Option<Obstacle> {
    match reply.outcome {
        Outcome::Accepted(end) => Some(end.get_obstruction()?.1),
        outcome => panic!("outcome={outcome:?}"),
    }
}

#[test]
fn only_the_65_oldest_tickets_of_a_block_count() {
    let constructors = IMPLEMENTATIONS.iter().map(|it| it.restore);
    for restore in constructors.chain([model::restore as Constructor]) {
        for (undue_count, expected) in [(64, Some(TrainId(64))), (65, None)] {
            let mut yard = Yard::start(restore, undue_count + 2, 2);
            yard.close_block(RestrictionId(2), 1);
            yard.queue_trains(|train| if train < undue_count { 2 } else { 1 });
            let reply = yard.send_move(undue_count + 1, 1);
            let expected = expected.map(|holder| Obstacle::Held { holder });
            assert_eq!(find_obstacle(&reply), expected);
        }
    }
}

/// Returns all replies and snapshots of a drawn history around the limits of 64 and 65.
fn run_drawn_history(restore: Constructor, seed: u64) -> Vec<(TrainReply, Snapshot)> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (train_count, long_share) = (random.random_range(64..80), random.random::<f64>());
    let mut yard = Yard::start(restore, train_count, 3);
    let mut draw_count = |_| 1 + u32::from(random.random_bool(long_share)) * 2;
    let block_counts = Vec::from_iter((0..train_count).map(&mut draw_count));
    yard.queue_trains(|train| block_counts[train as usize]);
    let mut results = Vec::new();
    for _ in 0..60 {
        let (train, id) = (random.random_range(0..train_count), RestrictionId(2));
        match random.random_range(0..12) {
            0 => yard.close_block(id, 2),
            1 => _ = yard.send_command(&Command::Lift { id }),
            2 | 3 => yard.advance_time(random.random_range(0..1_500)),
            _ => {}
        }
        let (path, marks) = yard.build_route(train, block_counts[train as usize]);
        let request = match random.random_range(0..8) {
            0 => Request::Wait { path, marks },
            1 => Request::Claim { path, marks },
            _ => Request::Move { path, marks },
        };
        let reply = yard.fixture.send_request(train, &request);
        if reply.authority.len() > 1 {
            yard.send_move(train, 0);
        }
        results.push((reply, yard.fixture.export_snapshot()));
    }
    results
}

#[test]
fn implementations_agree_with_the_model_on_long_queues() {
    for seed in 0..12 {
        let expected = run_drawn_history(model::restore, seed);
        for implementation in IMPLEMENTATIONS {
            let is_equal = run_drawn_history(implementation.restore, seed) == expected;
            assert!(is_equal, "seed={seed}, name={}", implementation.name);
        }
    }
}

/// Processor time counts this thread's work, however busy the machine is.
fn measure_work(call: impl FnOnce()) -> Duration {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    call();
    read_clock() - start
}

/// The work of 100 requests of the youngest trains, of which the first `undue_count` wait for a
/// closed block. The unit is the work of taking the line and giving it back, without a queue.
fn measure_queue(restore: Constructor, train_count: u32, undue_count: u32) -> f64 {
    let mut yard = Yard::start(restore, train_count, 63);
    let unit = measure_work(|| {
        for _ in 0..100 {
            yard.advance_time(1);
            assert_eq!(yard.send_move(0, 62).authority.len(), 63);
            yard.send_move(0, 0);
        }
    });
    yard.close_block(RestrictionId(2), 62);
    yard.queue_trains(|train| if train < undue_count { 63 } else { 62 });
    let work = measure_work(|| {
        for train in train_count - 100..train_count {
            let (path, marks) = yard.build_route(train, 62);
            let reply = (yard.fixture).send_request(train, &Request::Claim { path, marks });
            assert_eq!(reply.authority.len(), 1);
        }
    });
    work.div_duration_f64(unit)
}

/// A search whose cost grows with the fourth power of the queue takes over 1,000 units.
#[test]
fn a_request_costs_bounded_work_however_many_trains_queue() {
    for implementation in IMPLEMENTATIONS {
        for (undue_count, max_unit_count) in [(0, 20.0), (64, 100.0), (900, 100.0)] {
            let unit_count = measure_queue(implementation.restore, 1_000, undue_count);
            let case = format!("name={}, undue_count={undue_count}", implementation.name);
            println!("{case}: unit_count={unit_count:.1}");
            assert!(
                unit_count < max_unit_count,
                "{case}: unit_count={unit_count}"
            );
        }
    }
}
