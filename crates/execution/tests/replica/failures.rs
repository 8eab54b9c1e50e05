//! Panics and vetoes: a replica that detects a fault in itself signs nothing until it is restored.

use crate::driver::{Replica, get_tables};
use crate::inputs::*;
use crate::keys::build_line;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use vumara_authority::{
    Authority, BlockId, BlockRecord, ChangeConflict, Command, CommandHeader, CommandReply,
    Configuration, DispatcherId, Recovery, Report, Request, Restriction, RestrictionId,
    RestrictionKind, RestrictionSummary, SensorState, Snapshot, Succession, TrainId, TrainReply,
};
use vumara_consensus::ExecutionEvent;
use vumara_execution::{Implementation, StateMachine};
use vumara_protocol::{DeviceRoster, Input, get_layout_tag};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    PanicOnRestore,
    PanicOnRequest,
    PanicOnClone,
    PanicOnExport,
    /// Takes an occupied block for a clear one, and grants it.
    UnsafeGrant,
    /// Makes a grant in its state, and omits it from that reply only.
    WithheldGrant,
    WrongExport,
    OversizedReply,
    /// Exports a ticket of no train, on which the watcher panics.
    ForeignTicket,
}

#[derive(Clone)]
struct Trigger {
    defect: Defect,
    is_active: Arc<AtomicBool>,
}

impl Trigger {
    fn is_triggered(&self, defect: Defect) -> bool {
        self.defect == defect && self.is_active.load(Relaxed)
    }

    fn panic_on(&self, defect: Defect) {
        assert!(!self.is_triggered(defect), "seeded defect={defect:?}");
    }
}

struct Defective(Box<dyn Authority>, Trigger);

impl Authority for Defective {
    fn begin_batch(&mut self, batch_time_ms: u64) {
        self.0.begin_batch(batch_time_ms);
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        if !self.1.is_triggered(Defect::UnsafeGrant) {
            self.0.apply_reports(reports);
        }
    }

    fn apply_command(&mut self, header: &CommandHeader, command: &Command) -> CommandReply {
        if !self.1.is_triggered(Defect::OversizedReply) {
            return self.0.apply_command(header, command);
        }
        let blocks = vec![BlockId(0); 20_000];
        CommandReply::Restriction {
            summary: RestrictionSummary {
                id: RestrictionId(0),
                owner: header.session.dispatcher,
                kind: RestrictionKind::Closure,
                block_count: 0,
                is_in_force: true,
            },
            restriction: Restriction::Closure { blocks },
        }
    }

    fn withdraw_proposals(&mut self, dispatcher: DispatcherId) {
        self.0.withdraw_proposals(dispatcher);
    }

    fn apply_request(&mut self, train: TrainId, time: u64, request: &Request) -> TrainReply {
        self.1.panic_on(Defect::PanicOnRequest);
        let mut reply = self.0.apply_request(train, time, request);
        if self.1.is_triggered(Defect::WithheldGrant) {
            reply.authority.truncate(1);
        }
        reply
    }

    fn expire_commands(&mut self, dated_before_ms: u64) {
        self.0.expire_commands(dated_before_ms);
    }

    fn open_session(&mut self, train: TrainId) -> TrainReply {
        self.0.open_session(train)
    }

    fn continue_session(&self, train: TrainId) -> TrainReply {
        self.0.continue_session(train)
    }

    fn apply_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict> {
        self.0.apply_change(next, successions)
    }

    fn apply_switch_report(
        &mut self,
        header: &vumara_authority::SwitchReportHeader,
        report: &vumara_authority::SwitchReport,
    ) -> vumara_authority::SwitchReply {
        self.0.apply_switch_report(header, report)
    }

    fn apply_recovery(&mut self, recovery: Recovery) {
        self.0.apply_recovery(recovery);
    }

    fn export_snapshot(&self) -> Snapshot {
        self.1.panic_on(Defect::PanicOnExport);
        let mut snapshot = self.0.export_snapshot();
        if self.1.is_triggered(Defect::WrongExport) {
            snapshot.blocks[0] = BlockRecord::Clear { age_ms: 0 };
        }
        if self.1.is_triggered(Defect::ForeignTicket) {
            snapshot.tickets.push(vumara_authority::Ticket {
                train: TrainId(u32::MAX),
                number: 0,
                renewed_at_ms: 0,
                entries: Vec::new(),
                claimed_at_ms: None,
                expiry_count: 0,
                is_paused: false,
            });
        }
        snapshot
    }

    fn clone_box(&self) -> Box<dyn Authority> {
        self.1.panic_on(Defect::PanicOnClone);
        Box::new(Self(self.0.clone_box(), self.1.clone()))
    }
}

/// Returns an implementation with `defect`, and the switch that activates it.
fn seed_defect(defect: Defect) -> (Implementation, Arc<AtomicBool>) {
    let is_active = Arc::<AtomicBool>::default();
    let trigger = Trigger {
        defect,
        is_active: is_active.clone(),
    };
    let implementation = get_tables().wrap(move |inner, _| {
        trigger.panic_on(Defect::PanicOnRestore);
        Box::new(Defective(inner, trigger.clone()))
    });
    (implementation, is_active)
}

fn start_replica(defect: Defect) -> (Replica, Arc<AtomicBool>) {
    let (implementation, is_active) = seed_defect(defect);
    let replica = Replica::start_with(ROSTER, implementation).populate();
    (replica, is_active)
}

/// Requires the last event to be the only failure, and the replica to stay silent afterwards.
fn assert_failed(replica: &mut Replica, expected_height: u64, expected_reason: &str) {
    let connection = replica.connect();
    let stored_inputs = [
        create_registration(TRAINS[1], 1, 4),
        create_report(7, 1, SensorState::Clear),
    ];
    for input in stored_inputs.into_iter().chain([create_open(6, 1, 9)]) {
        assert_eq!(replica.exchange_input(connection, &input), None);
    }
    let Some(ExecutionEvent::Failed { height, reason }) = replica.events.last() else {
        panic!("events={:?}", replica.events);
    };
    assert_eq!(*height, expected_height);
    assert!(reason.contains(expected_reason), "{reason}");
    assert_eq!(replica.executor.statistics().failure_count, 1);
    assert!(!replica.executor.is_replying());
}

/// Block 2 becomes occupied, and train 0 asks for it. The other inputs are harmless.
fn list_critical_inputs() -> [Input; 4] {
    [
        create_report(2, 2, SensorState::Occupied),
        create_open(TRAINS[2], 1, 2),
        create_command(
            DISPATCHERS[0],
            1,
            &Command::WithdrawYield { train: TrainId(1) },
        ),
        create_move(TRAINS[0], 2, &[0, 1, 2]),
    ]
}

/// A batch of this many requests passes the rules and the monitor in many chunks.
#[test]
fn large_batch_is_answered_unless_one_request_fails() {
    const TRAIN_COUNT: u32 = 2_000;
    let roster = DeviceRoster {
        sensor_count: 2 * TRAIN_COUNT,
        train_count: TRAIN_COUNT,
        ..ROSTER
    };
    let tag = get_layout_tag(&build_line(roster.sensor_count).digest());
    let get_device = |train| roster.sensor_count + train;
    for (defect, expected_reason) in [
        (Defect::WrongExport, None),
        (Defect::PanicOnRequest, Some("seeded defect=PanicOnRequest")),
        (Defect::UnsafeGrant, Some("block=1 was granted to train=0")),
    ] {
        let (implementation, is_active) = seed_defect(defect);
        let mut replica = Replica::start_with(roster, implementation);
        let opens = (0..roster.device_count()).map(|device| create_open(device, 0, 1).header);
        replica.execute_batch(opens.map(|header| Input::new(header, &tag)));
        let states = [SensorState::Occupied, SensorState::Clear];
        let reports = (0..roster.sensor_count)
            .map(|block| create_report(block, 1, states[block as usize % 2]));
        let registrations =
            (0..TRAIN_COUNT).map(|train| create_registration(get_device(train), 1, 2 * train));
        replica.execute_batch(reports.chain(registrations));
        is_active.store(true, Relaxed);
        let mut inputs = Vec::from_iter(
            (0..TRAIN_COUNT).map(|it| create_move(get_device(it), 2, &[2 * it, 2 * it + 1])),
        );
        let connection = replica.connect();
        (inputs.iter().step_by(37)).for_each(|input| replica.send_input(connection, input));
        inputs.push(create_report(1, 2, SensorState::Occupied));
        replica.execute_batch(inputs);
        let replies = replica.read_replies(connection);
        match (expected_reason, replica.events.last()) {
            (Some(expected), Some(ExecutionEvent::Failed { reason, .. })) => {
                assert!(reason.contains(expected), "{reason}");
                assert_eq!(replies, []);
            }
            (None, _) => {
                assert_eq!(replies.len() as u32, TRAIN_COUNT.div_ceil(37));
                for reply in replies {
                    let block = 2 * (reply.input.header.device.0 - get_device(0));
                    let expected = [block, block + 1];
                    assert_eq!(
                        reply.list_held_blocks(),
                        expected[..if block == 0 { 1 } else { 2 }]
                    );
                }
            }
            (_, event) => panic!("defect={defect:?} event={event:?}"),
        }
    }
}

#[test]
fn failed_batch_releases_no_answer_and_is_answered_after_a_restore() {
    for (defect, expected_reason) in [
        (Defect::PanicOnRequest, "seeded defect=PanicOnRequest"),
        (Defect::PanicOnClone, "seeded defect=PanicOnClone"),
        (Defect::UnsafeGrant, "block=2 was granted to train=0"),
        (Defect::OversizedReply, "exceeds max_byte_count=20000"),
    ] {
        let (mut replica, is_active) = start_replica(defect);
        let (image, connection) = (replica.take_snapshot(), replica.connect());
        for input in list_critical_inputs() {
            replica.send_input(connection, &input);
        }
        is_active.store(true, Relaxed);
        let batch = replica.create_batch(list_critical_inputs());
        replica.submit_batch(batch, true);
        assert_eq!(replica.read_replies(connection), []);
        assert!(replica.executor.poll(0).checkpoint_jobs.is_empty());
        assert_failed(&mut replica, 5, expected_reason);

        is_active.store(false, Relaxed);
        replica.restore_image(image);
        replica.execute_batch(list_critical_inputs());
        let replies = replica.read_replies(connection);
        assert_eq!(replies.len(), 4);
        assert_eq!(replies[2].list_held_blocks(), [0, 1]);
    }
}

#[test]
fn an_oversized_reply_to_a_query_becomes_a_refusal() {
    let (mut replica, is_active) = start_replica(Defect::OversizedReply);
    let connection = replica.connect();
    is_active.store(true, Relaxed);
    let query = create_command(DISPATCHERS[0], 1, &Command::ShowBlock { block: BlockId(0) });
    let reply = replica.exchange_input(connection, &query).unwrap();
    let expected = CommandReply::Refused(vumara_authority::CommandRefusal::TooManyBlocks);
    assert_eq!(
        reply.decision,
        vumara_authority::Encoding::encode(&expected)
    );
    assert!(replica.executor.is_replying());
}

#[test]
fn a_panic_of_the_watcher_stops_no_answer() {
    let (implementation, is_active) = seed_defect(Defect::ForeignTicket);
    is_active.store(true, Relaxed);
    let mut replica = Replica::start_with(ROSTER, implementation).populate();
    let connection = replica.connect();
    let reply = replica.exchange_input(connection, &create_move(TRAINS[0], 2, &[0, 1, 2]));
    assert_eq!(reply.unwrap().list_held_blocks(), [0, 1, 2]);
    assert_eq!(replica.executor.statistics().failure_count, 0);
}

#[test]
fn withheld_grant_is_not_signed_later_as_an_old_one() {
    let later_inputs = [
        create_move(TRAINS[0], 3, &[0, 1, 2]),
        create_open(TRAINS[0], 1, 9),
    ];
    for later_input in later_inputs {
        let (mut replica, is_active) = start_replica(Defect::WithheldGrant);
        let connection = replica.connect();
        is_active.store(true, Relaxed);
        let reply = replica.exchange_input(connection, &create_move(TRAINS[0], 2, &[0, 1, 2]));
        assert_eq!(reply.unwrap().list_held_blocks(), [0]);
        is_active.store(false, Relaxed);
        replica.execute_batch([create_report(2, 2, SensorState::Occupied)]);
        assert_eq!(replica.exchange_input(connection, &later_input), None);
        assert_failed(&mut replica, 6, "vetoed");
    }
}

#[test]
fn failed_export_yields_no_image_and_stops_the_replica() {
    for (defect, expected_reason) in [
        (Defect::WrongExport, "tables in block=0"),
        (Defect::PanicOnExport, "seeded defect=PanicOnExport"),
    ] {
        let (mut replica, is_active) = start_replica(defect);
        let [first_job, second_job] = [(); 2].map(|()| replica.begin_checkpoint());
        is_active.store(true, Relaxed);
        assert!(first_job.run().is_none());
        is_active.store(false, Relaxed);
        assert!(second_job.run().is_none());
        assert_failed(&mut replica, 4, expected_reason);
    }
}

#[test]
fn failed_job_from_before_a_restore_does_not_stop_the_replica() {
    let (mut replica, is_active) = start_replica(Defect::WrongExport);
    let (image, job) = (replica.take_snapshot(), replica.begin_checkpoint());
    replica.restore_image(image);
    is_active.store(true, Relaxed);
    assert!(job.run().is_none());
    replica.poll_executor();
    assert!(replica.executor.is_replying());
}

#[test]
fn panic_during_a_restore_is_reported() {
    let (mut replica, is_active) = start_replica(Defect::PanicOnRestore);
    let image = replica.take_snapshot();
    is_active.store(true, Relaxed);
    replica.restore_image(image);
    assert_failed(&mut replica, 4, "seeded defect=PanicOnRestore");
}

#[test]
fn batch_that_skips_its_parent_is_refused() {
    let mut replica = Replica::start().populate();
    replica.create_batch([]);
    replica.execute_batch([]);
    assert_failed(&mut replica, 5, "the batch has parent=");
}

#[test]
fn state_machine_refuses_all_work_after_a_failure() {
    let mut source = Replica::start().populate();
    let (implementation, is_active) = seed_defect(Defect::UnsafeGrant);
    let image = source.take_snapshot();
    let configuration = &source.deployment.configuration;
    let mut state = StateMachine::restore(
        &source.deployment.cluster,
        configuration,
        &implementation,
        &image,
    )
    .unwrap();
    is_active.store(true, Relaxed);
    let batch = source.create_batch(list_critical_inputs());
    assert!(state.execute_batch(&batch).is_err());
    assert!(state.execute_batch(&source.create_batch([])).is_err());
    assert!(state.export_snapshot().is_err() && state.begin_checkpoint().is_err());
    assert_eq!(state.get_failure().map(|(height, _)| height), Some(5));
}

#[test]
fn unknown_implementation_error_lists_the_known_names() {
    let message = Implementation::find("tabels").unwrap_err().to_string();
    assert!(message.starts_with("implementation=\"tabels\" must be one of [tables"));
}
