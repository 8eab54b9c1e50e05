//! What keeps a request cheap: its state is prefetched between other requests, and its buffers are reused.

use crate::driver::Replica;
use crate::inputs::*;
use crate::keys::build_line;
use std::sync::{Arc, Mutex};
use vumara_authority::{
    Authority, ChangeConflict, Command, CommandHeader, CommandReply, Configuration, DispatcherId,
    HeldBlock, PREFETCH_LEVEL_COUNT, Recovery, Report, Request, SensorState, Snapshot, Succession,
    SwitchReply, SwitchReport, SwitchReportHeader, TrainId, TrainReply,
};
use vumara_execution::Implementation;
use vumara_protocol::{DeviceRoster, Input, get_layout_tag};

const TRAIN_COUNT: u32 = 300;
const LARGE_ROSTER: DeviceRoster = DeviceRoster {
    sensor_count: 2 * TRAIN_COUNT,
    train_count: TRAIN_COUNT,
    ..ROSTER
};

#[derive(Default)]
struct Calls {
    /// The trains that are announced and not yet executed, each with its number of levels.
    announced: Vec<(TrainId, usize)>,
    max_announced_count: usize,
    allocation_count: u32,
}

struct Observed(Box<dyn Authority>, Arc<Mutex<Calls>>);

impl Authority for Observed {
    fn prefetch_request(&self, level: usize, train: TrainId, _: &Request) {
        let calls = &mut *self.1.lock().unwrap();
        calls.announced.extend((level == 0).then_some((train, 0)));
        calls.max_announced_count = calls.max_announced_count.max(calls.announced.len());
        let (_, level_count) = (calls.announced.iter_mut().find(|it| it.0 == train)).unwrap();
        assert_eq!(std::mem::replace(level_count, level + 1), level);
    }

    fn apply_request_with_buffer(
        &mut self,
        train: TrainId,
        time: u64,
        request: &Request,
        buffer: Vec<HeldBlock>,
    ) -> TrainReply {
        let (calls, address) = (&mut *self.1.lock().unwrap(), buffer.as_ptr());
        assert_eq!(calls.announced.remove(0), (train, PREFETCH_LEVEL_COUNT));
        let reply = (self.0).apply_request_with_buffer(train, time, request, buffer);
        calls.allocation_count += u32::from(reply.authority.as_ptr() != address);
        reply
    }

    fn apply_request(&mut self, train: TrainId, time: u64, request: &Request) -> TrainReply {
        self.apply_request_with_buffer(train, time, request, Vec::new())
    }

    fn begin_batch(&mut self, batch_time_ms: u64) {
        self.0.begin_batch(batch_time_ms);
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        self.0.apply_reports(reports);
    }

    fn open_session(&mut self, train: TrainId) -> TrainReply {
        self.0.open_session(train)
    }

    fn expire_commands(&mut self, dated_before_ms: u64) {
        self.0.expire_commands(dated_before_ms);
    }

    fn export_snapshot(&self) -> Snapshot {
        self.0.export_snapshot()
    }

    fn clone_box(&self) -> Box<dyn Authority> {
        self.0.clone_box()
    }

    fn apply_command(&mut self, _: &CommandHeader, _: &Command) -> CommandReply {
        unreachable!()
    }

    fn withdraw_proposals(&mut self, _: DispatcherId) {
        unreachable!()
    }

    fn continue_session(&self, _: TrainId) -> TrainReply {
        unreachable!()
    }

    fn apply_change(&mut self, _: &Configuration, _: &[Succession]) -> Result<(), ChangeConflict> {
        unreachable!()
    }

    fn apply_switch_report(&mut self, _: &SwitchReportHeader, _: &SwitchReport) -> SwitchReply {
        unreachable!()
    }

    fn apply_recovery(&mut self, _: Recovery) {
        unreachable!()
    }
}

/// Registers all trains, and returns their next requests.
fn start_replica(implementation: Implementation) -> (Replica, Vec<Input>) {
    let mut replica = Replica::start_with(LARGE_ROSTER, implementation);
    let tag = get_layout_tag(&build_line(LARGE_ROSTER.sensor_count).digest());
    let opens = (0..LARGE_ROSTER.device_count()).map(|device| create_open(device, 0, 1).header);
    replica.execute_batch(opens.map(|header| Input::new(header, &tag)));
    let states = [SensorState::Occupied, SensorState::Clear];
    let reports = (0..LARGE_ROSTER.sensor_count)
        .map(|block| create_report(block, 1, states[block as usize % 2]));
    let trains = (LARGE_ROSTER.sensor_count..).zip((0..TRAIN_COUNT).map(|train| 2 * train));
    let registrations =
        (trains.clone()).map(|(device, block)| create_registration(device, 1, block));
    replica.execute_batch(reports.chain(registrations));
    let moves = trains.map(|(device, block)| create_move(device, 2, &[block, block + 1]));
    (replica, moves.collect())
}

#[test]
fn requests_are_prefetched_a_few_at_a_time_and_allocate_no_reply() {
    for implementation in Implementation::list_all() {
        let (name, calls) = (implementation.name(), Arc::<Mutex<Calls>>::default());
        let shared_calls = calls.clone();
        let wrapped =
            implementation.wrap(move |inner, _| Box::new(Observed(inner, shared_calls.clone())));
        let (mut replica, moves) = start_replica(wrapped);
        *calls.lock().unwrap() = Calls::default();
        replica.execute_batch(moves);
        assert_eq!(replica.executor.statistics().failure_count, 0, "{name}");
        let calls = calls.lock().unwrap();
        assert_eq!(
            calls.max_announced_count,
            PREFETCH_LEVEL_COUNT + 1,
            "{name}"
        );
        assert_eq!(calls.allocation_count, 0, "{name}");
    }
}
