//! Reference heights, counted time and the layout tag. Batch times must affect none of them.

use crate::driver::{create_released_genesis, get_tables};
use crate::inputs::*;
use crate::keys::Deployment;
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandRefusal, CommandReply, Detection, Encoding, Obstacle,
    Outcome, Recovery, Restriction, RestrictionId, SensorState, Serial, TrainId, TrainReply,
};
use vumara_execution::{ExecutedBatch, StateMachine, read_snapshot_version};
use vumara_protocol::BatchVersion::{self, V2, V3, V4, V5, V6};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{Batch, Input, InputKind};

/// Train 0 stands on block 0 after height 2. Block 1 has no report.
struct Machine {
    deployment: Deployment,
    state: StateMachine,
    sequence: u32,
    version: BatchVersion,
}

impl Machine {
    fn start() -> Self {
        Self::start_with(V6)
    }

    fn start_with(version: BatchVersion) -> Self {
        let deployment = Deployment::new(ROSTER);
        let genesis = match version {
            V6 => deployment.genesis.clone(),
            _ => create_released_genesis(&deployment),
        };
        let state = StateMachine::restore(
            &deployment.cluster,
            &deployment.configuration,
            &get_tables(),
            &genesis,
        );
        let mut machine = Self {
            deployment,
            state: state.unwrap(),
            sequence: 1,
            version,
        };
        machine.execute_batch(
            0,
            (0..ROSTER.device_count()).map(|device| create_open(device, 0, 1)),
        );
        machine.execute_batch(
            0,
            [
                create_report(0, 1, SensorState::Occupied),
                create_registration(TRAINS[0], 1, 0),
            ],
        );
        machine
    }

    fn get_height(&self) -> u64 {
        self.state.last_batch().height
    }

    /// Batch times alternate between the two extremes.
    fn execute_batch(
        &mut self,
        aged_height: u64,
        inputs: impl IntoIterator<Item = Input>,
    ) -> ExecutedBatch {
        let (parent, inputs) = (
            self.state.last_batch(),
            EncodedInputs::encode(&Vec::from_iter(inputs)),
        );
        let time_ms = if parent.height % 2 == 0 { 0 } else { u64::MAX };
        let batch = Batch::with_aged_height(
            parent,
            parent.tick + 1,
            time_ms,
            aged_height,
            Vec::new(),
            inputs,
        );
        let batch = batch.into_version(self.version);
        self.state.execute_batch(&batch).unwrap()
    }

    fn execute_steps(&mut self, step_count: u64) {
        for _ in 0..step_count {
            self.execute_batch(self.get_height(), []);
        }
    }

    fn restore_checkpoint(&mut self) {
        let image = self.state.begin_checkpoint().unwrap().run().unwrap();
        self.state = StateMachine::restore(
            &self.deployment.cluster,
            &self.deployment.configuration,
            &get_tables(),
            &image,
        )
        .unwrap();
    }

    fn number_input(&mut self, input: &Input, reference_height: u64) -> Input {
        self.sequence += 1;
        edit_header(input, |header| {
            (header.sequence, header.reference_height) = (self.sequence, reference_height)
        })
    }

    fn report_clear(&mut self, reference_height: u64) {
        let input = self.number_input(&create_report(1, 0, SensorState::Clear), reference_height);
        self.execute_batch(0, [input]);
    }

    fn exchange_input<T: Encoding>(&mut self, input: &Input, reference_height: u64) -> T {
        let input = self.number_input(input, reference_height);
        let executed = self.execute_batch(0, [input]);
        T::decode(&executed.iter_answers().next().unwrap().1.decision).unwrap()
    }

    fn request_blocks(&mut self, blocks: &[u32], reference_height: u64) -> Option<Obstacle> {
        find_obstacle(self.exchange_input(&create_move(TRAINS[0], 0, blocks), reference_height))
    }

    fn send_command(
        &mut self,
        index: usize,
        command: &Command,
        reference_height: u64,
    ) -> CommandReply {
        self.exchange_input(
            &create_command(DISPATCHERS[index], 0, command),
            reference_height,
        )
    }

    fn confirm_command(&mut self, command: &Command) -> bool {
        self.send_command(0, command, self.get_height());
        self.send_command(1, command, self.get_height()) == CommandReply::Applied
    }
}

fn find_obstacle(reply: TrainReply) -> Option<Obstacle> {
    match reply.outcome {
        Outcome::Accepted(AuthorityEnd::Obstructed { obstacle, .. }) => Some(obstacle),
        Outcome::Accepted(_) => None,
        outcome => panic!("outcome={outcome:?}"),
    }
}

#[test]
fn report_is_fresh_only_from_the_reference_height_of_the_request() {
    // With over 1,000 batches per step, several share one logical time.
    for (batch_count, step_count) in [(0, 0), (0, 70), (990, 0), (996, 0), (1_200, 1)] {
        let mut machine = Machine::start();
        (0..batch_count).for_each(|_| drop(machine.execute_batch(0, [])));
        machine.execute_steps(step_count);
        let height = machine.get_height();
        machine.report_clear(height);
        machine.restore_checkpoint();
        for reference_height in [height + 1, height + 2, u64::MAX] {
            assert_eq!(
                machine.request_blocks(&[0, 1], reference_height),
                Some(Obstacle::Unknown)
            );
        }
        assert_eq!(machine.request_blocks(&[0, 1], height), None);
    }
}

#[test]
fn batches_that_share_a_logical_time_make_no_older_report_fresh() {
    let mut machine = Machine::start();
    (0..1_200).for_each(|_| drop(machine.execute_batch(0, [])));
    machine.report_clear(1_100);
    assert_eq!(
        machine.request_blocks(&[0, 1], 1_101),
        Some(Obstacle::Unknown)
    );
}

#[test]
fn clear_report_expires_in_counted_time_and_cannot_refer_to_its_own_batch() {
    for (lead, step_count) in [(1, 0), (0, 9)] {
        let mut machine = Machine::start();
        machine.report_clear(machine.get_height() + lead);
        machine.execute_steps(step_count);
        assert_eq!(machine.request_blocks(&[0, 1], 1), Some(Obstacle::Unknown));
    }
}

#[test]
fn released_block_needs_a_report_that_refers_to_the_release() {
    let mut machine = Machine::start();
    machine.report_clear(2);
    machine.request_blocks(&[0, 1], 1);
    machine.request_blocks(&[0], 1);
    let release_height = machine.get_height();
    machine.report_clear(release_height - 1);
    assert_eq!(
        machine.request_blocks(&[0, 1], 1),
        Some(Obstacle::AwaitingClear)
    );
    machine.report_clear(release_height);
    assert_eq!(machine.request_blocks(&[0, 1], 1), None);
}

#[test]
fn open_and_query_show_no_block_as_clear_without_proof() {
    let mut machine = Machine::start();
    machine.report_clear(2);
    machine.request_blocks(&[0, 1], 1);
    let executed = machine.execute_batch(0, [create_open(TRAINS[0], 1, 2)]);
    let reply = TrainReply::decode(&executed.iter_answers().next().unwrap().1.decision).unwrap();
    assert_eq!(reply.authority[1].detection, Detection::Unknown);
    for (reference_height, expected) in [(2, Detection::Clear), (3, Detection::Unknown)] {
        let reply = machine.send_command(
            0,
            &Command::ShowBlock { block: BlockId(1) },
            reference_height,
        );
        assert!(matches!(reply, CommandReply::Block { detection, .. } if detection == expected));
    }
}

#[test]
fn clear_after_occupied_is_occupied_for_its_own_batch() {
    let mut machine = Machine::start();
    let report = edit_header(&create_report(1, 1, SensorState::Clear), |header| {
        header.value = 7
    });
    let request = machine.number_input(&create_move(TRAINS[0], 0, &[0, 1]), 1);
    let executed = machine.execute_batch(0, [report, request]);
    let reply = TrainReply::decode(&executed.iter_answers().next().unwrap().1.decision).unwrap();
    assert_eq!(find_obstacle(reply), Some(Obstacle::Occupied));
    assert_eq!(machine.request_blocks(&[0, 1], 1), None);
}

#[test]
fn removal_waits_for_steps_that_each_follow_an_aged_step() {
    let (mut machine, train) = (Machine::start(), TrainId(0));
    assert!(machine.confirm_command(&Command::BeginRemoval { train }));
    // The first step may follow the command at once, so 120 intervals need 121 steps.
    machine.execute_steps(120);
    machine.restore_checkpoint();
    let stale_height = machine.get_height() - 1;
    (0..1_500).for_each(|_| drop(machine.execute_batch(stale_height, [])));
    assert!(!machine.confirm_command(&Command::CompleteRemoval { train }));
    machine.execute_steps(3);
    assert!(machine.confirm_command(&Command::CompleteRemoval { train }));
}

#[test]
fn proposal_expires_in_counted_time_and_a_delayed_one_is_old_on_arrival() {
    let command = Command::BeginRemoval { train: TrainId(0) };
    for (delay_steps, waited_steps, is_applied) in [(0, 55, true), (0, 57, false), (40, 40, false)]
    {
        let mut machine = Machine::start();
        machine.execute_steps(delay_steps);
        machine.send_command(0, &command, 2);
        machine.execute_steps(waited_steps);
        assert_eq!(
            machine.send_command(1, &command, machine.get_height()) == CommandReply::Applied,
            is_applied
        );
    }
}

#[test]
fn dispatchers_get_expiries_in_batch_time() {
    let mut machine = Machine::start();
    machine.execute_steps(4);
    // Both batches have the time 0, and the second is 2 ms later in logical time.
    let reply = machine.send_command(
        0,
        &Command::BeginRemoval { train: TrainId(0) },
        machine.get_height(),
    );
    assert_eq!(
        reply,
        CommandReply::AwaitingConfirmation {
            expires_at_ms: 54_000
        }
    );
    machine.execute_batch(0, []);
    let reply = machine.send_command(1, &Command::ListProposals { first_index: 0 }, u64::MAX);
    assert!(
        matches!(reply, CommandReply::Proposals { entries, .. } if entries[0].expires_at_ms == 53_998)
    );
}

#[test]
fn open_with_another_layout_or_none_changes_nothing() {
    let mut machine = Machine::start();
    for tag in [&[][..], &[9; 8], &create_open(0, 0, 0).payload()[..7]] {
        let opens = [0, TRAINS[0]].map(|device| Input::new(create_open(device, 1, 5).header, tag));
        let executed = machine.execute_batch(0, opens);
        let acknowledgement = executed.iter_acknowledgements().next().unwrap().1;
        let answer = executed.iter_answers().next().unwrap().1;
        let expected = (vumara_protocol::Outcome::LayoutMismatch, 1);
        assert_eq!((acknowledgement.outcome, acknowledgement.session), expected);
        assert_eq!(
            ((answer.outcome, answer.session), answer.decision.len()),
            (expected, 0)
        );
    }
}

#[test]
fn first_batch_of_a_version_selects_its_rules_for_all_later_batches() {
    for versions in [
        &[V2, V3, V2, V4, V3, V2, V5, V4, V2, V6, V5, V4, V2][..],
        &[V2, V4, V2],
        &[V2, V5, V2],
        &[V2, V6, V2],
        &[V2, V4, V6],
    ] {
        let (mut machine, mut expected) = (Machine::start_with(V2), V2);
        for &version in versions {
            (machine.version, expected) = (version, expected.max(version));
            machine.execute_batch(0, []);
            machine.restore_checkpoint();
            let image = machine.state.begin_checkpoint().unwrap().run().unwrap();
            assert_eq!(read_snapshot_version(&image), Some(expected as u8 + 1));
        }
    }
}

#[test]
fn command_older_than_the_window_or_without_a_height_is_not_confirmed() {
    let command = Command::BeginRemoval { train: TrainId(0) };
    for version in [V2, V3, V4, V5, V6] {
        for (delay_steps, reference_height) in [(64, 2), (200, 2), (200, u64::MAX)] {
            for delayed_index in [0, 1] {
                let mut machine = Machine::start_with(version);
                machine.execute_steps(delay_steps);
                let replies = [0, 1].map(|index| {
                    let is_delayed = index == delayed_index;
                    let height = if is_delayed {
                        reference_height
                    } else {
                        machine.get_height()
                    };
                    machine.send_command(index, &command, height)
                });
                assert_eq!(
                    replies[1] == CommandReply::Applied,
                    version == V2,
                    "replies={replies:?}"
                );
            }
        }
    }
}

/// The reply of rule 24.
const FENCED: CommandReply = CommandReply::Refused(CommandRefusal::UnknownRestriction);

fn create_lift(id: u32) -> Command {
    Command::Lift {
        id: RestrictionId(id),
    }
}

/// Dispatcher 0 owns the closures. Its commands have no reference height.
impl Machine {
    fn impose_closure(&mut self, id: u32) {
        let command = Command::Impose {
            id: RestrictionId(id),
            restriction: Restriction::Closure {
                blocks: vec![BlockId(1)],
            },
        };
        let reply = self.send_command(0, &command, u64::MAX);
        assert!(matches!(reply, CommandReply::Imposed(_)), "reply={reply:?}");
    }

    /// Dispatcher 1 lifts `id` with the newest height, which it obtained `wait_s` after the call.
    fn lift_after_wait(&mut self, id: u32, wait_s: u8) -> CommandReply {
        let lift = create_command(DISPATCHERS[1], 0, &create_lift(id));
        let lift = edit_header(&lift, |header| header.value = wait_s);
        self.exchange_input(&lift, self.get_height())
    }

    fn impose_and_lift(&mut self, id: u32) {
        self.impose_closure(id);
        let reply = self.send_command(0, &create_lift(id), u64::MAX);
        assert_eq!(reply, CommandReply::Applied);
    }
}

#[test]
fn delayed_command_does_not_apply_to_a_later_restriction_with_its_identifier() {
    let passage = Command::PermitPassage {
        train: TrainId(0),
        blocks: vec![BlockId(1)],
        speed_kmh: 30,
        closure: Some(RestrictionId(40)),
        giver: None,
    };
    for version in [V2, V3, V4, V5, V6] {
        for command in [&create_lift(40), &passage] {
            let mut machine = Machine::start_with(version);
            machine.impose_and_lift(40);
            let sent_height = machine.get_height();
            machine.restore_checkpoint();
            machine.impose_closure(40);
            let imposed_height = machine.get_height();
            machine.restore_checkpoint();
            let has_fence = version >= V3;
            let refusal = match (version, command) {
                (V4 | V5 | V6, Command::Lift { .. }) => FENCED,
                (V4 | V5 | V6, _) => CommandReply::Refused(CommandRefusal::UnknownClosure),
                _ => CommandReply::AwaitingConfirmation { expires_at_ms: 0 },
            };
            for reference_height in [sent_height - 1, sent_height, u64::MAX] {
                let reply = machine.send_command(1, command, reference_height);
                let proposals = machine.state.export_snapshot().unwrap().proposals;
                assert_eq!(proposals.is_empty(), has_fence, "proposals={proposals:?}");
                assert_eq!(reply == refusal, has_fence);
            }
            assert_ne!(machine.send_command(1, command, imposed_height), refusal);
            assert_eq!(machine.send_command(0, command, 2), CommandReply::Applied);
        }
    }
}

#[test]
fn delayed_lift_of_the_owner_does_not_apply_to_its_later_restriction() {
    let mut machine = Machine::start();
    machine.impose_and_lift(40);
    let lift = create_command(DISPATCHERS[0], 0, &create_lift(40));
    let delayed = machine.number_input(&lift, machine.get_height());
    machine.impose_closure(40);
    let executed = machine.execute_batch(0, [delayed.clone()]);
    assert_eq!(executed.iter_answers().count(), 0);
    // The command has waited for a session.
    machine.execute_batch(0, [create_open(DISPATCHERS[0], 1, 2)]);
    let lift = edit_header(&lift, |header| header.session = 2);
    let reply: CommandReply = machine.exchange_input(&lift, delayed.header.reference_height);
    assert_eq!(reply, FENCED);
    let reply: CommandReply = machine.exchange_input(&lift, machine.get_height());
    assert_eq!(reply, CommandReply::Applied);
}

#[test]
fn old_date_suffices_only_in_the_imposing_session() {
    let mut machine = Machine::start();
    machine.impose_closure(41);
    assert_eq!(machine.send_command(1, &create_lift(41), 2), FENCED);
    assert_eq!(
        machine.send_command(0, &create_lift(41), 2),
        CommandReply::Applied
    );
}

#[test]
fn delayed_command_does_not_apply_to_a_later_removal_of_its_train() {
    let train = TrainId(0);
    for command in [
        Command::CompleteRemoval { train },
        Command::ReinstateTrain { train },
    ] {
        let mut machine = Machine::start();
        assert!(machine.confirm_command(&Command::BeginRemoval { train }));
        let sent_height = machine.get_height();
        assert!(machine.confirm_command(&Command::ReinstateTrain { train }));
        assert!(machine.confirm_command(&Command::BeginRemoval { train }));
        machine.execute_steps(123);
        machine.send_command(1, &command, machine.get_height());
        assert_eq!(
            machine.send_command(0, &command, sent_height),
            CommandReply::Refused(CommandRefusal::NoRemoval)
        );
        assert_eq!(
            machine.send_command(0, &command, machine.get_height()),
            CommandReply::Applied
        );
    }
}

#[test]
fn command_with_a_serial_applies_only_to_its_own_restriction() {
    let mut machine = Machine::start();
    machine.impose_and_lift(40);
    machine.impose_closure(40);
    machine.restore_checkpoint();
    for (number, expected) in [(0, FENCED), (1, CommandReply::Applied)] {
        let lift = create_lift(40).with_serial(Serial { epoch: 0, number });
        assert_eq!(
            machine.send_command(0, &lift, machine.get_height()),
            expected
        );
    }
}

#[test]
fn conversion_keeps_the_reused_identifiers_of_version_3() {
    let mut machine = Machine::start_with(V3);
    machine.impose_and_lift(40);
    machine.impose_and_lift(41);
    machine.impose_closure(41);
    machine.impose_closure(42);
    machine.version = V6;
    machine.impose_closure(40);
    machine.impose_closure(43);
    let replies = [40, 41, 42, 43].map(|id| machine.lift_after_wait(id, 1));
    assert_eq!(
        replies.map(|reply| reply == FENCED),
        [true, true, false, false]
    );
}

#[test]
fn conversion_deletes_proposals_and_continues_the_wait_of_a_removal() {
    for version in [V2, V3] {
        let (mut machine, train) = (Machine::start_with(version), TrainId(0));
        assert!(machine.confirm_command(&Command::BeginRemoval { train }));
        machine.execute_steps(100);
        let reinstatement = Command::ReinstateTrain { train };
        machine.send_command(0, &reinstatement, machine.get_height());
        machine.version = V6;
        assert_ne!(
            machine.send_command(1, &reinstatement, machine.get_height()),
            CommandReply::Applied
        );
        for (step_count, expected) in [(22, false), (1, true)] {
            machine.execute_steps(step_count);
            assert_eq!(
                machine.confirm_command(&Command::CompleteRemoval { train }),
                expected
            );
        }
    }
}

#[test]
fn command_passes_a_fence_only_if_the_reuse_provably_precedes_its_wait() {
    for (wait_s, step_count) in (0..8).flat_map(|wait_s| (0..12_u8).map(move |it| (wait_s, it))) {
        let mut machine = Machine::start();
        machine.impose_and_lift(40);
        machine.execute_steps(u64::from(wait_s % 2) * 70);
        machine.impose_closure(40);
        machine.execute_steps(step_count.into());
        // Logical time can outrun real time by 2 steps.
        assert_eq!(
            machine.lift_after_wait(40, wait_s) == FENCED,
            wait_s > 0 && step_count <= wait_s + 2,
            "wait_s={wait_s} step_count={step_count}"
        );
        machine.restore_checkpoint();
        machine.impose_closure(41);
        assert_eq!(machine.lift_after_wait(41, wait_s) == FENCED, wait_s > 2);
    }
}

#[test]
fn stated_wait_does_not_shorten_the_confirmation_window() {
    let proposals = [0, 7].map(|wait_s| {
        let mut machine = Machine::start();
        machine.impose_closure(40);
        machine.execute_steps(10);
        machine.lift_after_wait(40, wait_s);
        machine.state.export_snapshot().unwrap().proposals
    });
    assert_eq!((proposals[0].len(), &proposals[0]), (1, &proposals[1]));
}

#[test]
fn command_from_before_the_upgrade_applies_to_no_object_from_after_it() {
    let mut machine = Machine::start_with(V2);
    machine.impose_closure(41);
    machine.impose_and_lift(40);
    let sent_height = machine.get_height();
    machine.version = V6;
    machine.execute_batch(0, []);
    machine.restore_checkpoint();
    machine.impose_closure(40);
    machine.restore_checkpoint();
    assert_eq!(
        machine.send_command(1, &create_lift(40), sent_height),
        FENCED
    );
    assert_ne!(
        machine.send_command(1, &create_lift(41), sent_height),
        FENCED
    );
    assert_eq!(machine.lift_after_wait(40, 1), FENCED);
    machine.execute_steps(4);
    assert_eq!(machine.lift_after_wait(40, 7), FENCED);
    assert_ne!(machine.lift_after_wait(40, 1), FENCED);
    // A new console that has waited over 7 s for its session states height 0.
    assert_eq!(machine.send_command(1, &create_lift(40), 0), FENCED);
    // An idle client of version 2 has no height.
    assert_eq!(machine.send_command(1, &create_lift(40), u64::MAX), FENCED);
}

#[test]
fn lift_of_a_restriction_that_a_recovery_lost_applies_to_no_later_one() {
    for version in [V3, V4, V5, V6] {
        let mut machine = Machine::start_with(version);
        let Deployment {
            cluster,
            configuration,
            ..
        } = &machine.deployment;
        let recovery = Recovery {
            epoch: 1,
            may_have_lost_answers: true,
            fence_duration_ms: 0,
        };
        let genesis = machine.state.create_epoch_genesis(recovery).unwrap();
        machine.state =
            StateMachine::restore(cluster, configuration, &get_tables(), &genesis).unwrap();
        machine.execute_steps(10);
        let call_height = machine.get_height();
        machine.impose_closure(40);
        assert_eq!(
            machine.send_command(1, &create_lift(40), call_height),
            FENCED
        );
        // The lost batches may have given the same number to another restriction 40.
        for (epoch, expected) in [(0, FENCED), (1, CommandReply::Applied)] {
            let lift = create_lift(40).with_serial(Serial { epoch, number: 1 });
            assert_eq!(
                machine.send_command(0, &lift, machine.get_height()),
                expected
            );
        }
    }
}

/// Version 3 answers a fenced command as an expired proposal.
const RELEASED_FENCED: CommandReply = CommandReply::AwaitingConfirmation { expires_at_ms: 0 };

#[test]
fn version_3_bounds_its_deletions_and_an_evicted_one_fences_also_after_the_conversion() {
    let mut machine = Machine::start_with(V3);
    let image_lengths = [0..4_100, 4_100..4_200].map(|ids| {
        ids.for_each(|id| machine.impose_and_lift(id));
        let image = machine.state.begin_checkpoint().unwrap().run().unwrap();
        image.bytes.len()
    });
    assert_eq!(image_lengths[0], image_lengths[1]);
    machine.restore_checkpoint();
    machine.impose_closure(0);
    assert_eq!(machine.send_command(1, &create_lift(0), 3), RELEASED_FENCED);
    assert_ne!(
        machine.send_command(1, &create_lift(0), 1_000),
        RELEASED_FENCED
    );

    // The deletion of 1 is evicted too. Without an eviction, such a lift passes.
    machine.version = V6;
    machine.impose_closure(1);
    assert_eq!(machine.lift_after_wait(1, 1), FENCED);
    let snapshot = machine.state.export_snapshot().unwrap();
    assert_eq!(
        (snapshot.lifted_buckets.len(), snapshot.removals.len()),
        (1 << 16, snapshot.trains.len())
    );
}

#[test]
fn version_3_passes_a_fence_only_if_the_reuse_precedes_the_wait() {
    for (wait_s, step_count) in (0..8).flat_map(|wait_s| (0..10_u8).map(move |it| (wait_s, it))) {
        let mut machine = Machine::start_with(V3);
        machine.impose_and_lift(40);
        machine.execute_steps(u64::from(wait_s % 2) * 70);
        machine.impose_closure(40);
        machine.execute_steps(step_count.into());
        // The first step can follow the reuse at once, so it proves no elapsed time.
        assert_eq!(
            machine.lift_after_wait(40, wait_s) == RELEASED_FENCED,
            wait_s > step_count.max(1) - 1,
            "wait_s={wait_s} step_count={step_count}"
        );
        machine.restore_checkpoint();
        machine.impose_closure(41);
        assert_ne!(machine.lift_after_wait(41, wait_s), RELEASED_FENCED);
    }
}

#[test]
fn version_3_fences_a_command_from_before_its_upgrade() {
    let mut machine = Machine::start_with(V2);
    machine.impose_closure(41);
    machine.impose_and_lift(40);
    let sent_height = machine.get_height();
    machine.version = V3;
    machine.execute_batch(0, []);
    machine.restore_checkpoint();
    machine.impose_closure(40);
    machine.restore_checkpoint();
    assert_eq!(
        machine.send_command(1, &create_lift(40), sent_height),
        RELEASED_FENCED
    );
    assert_ne!(
        machine.send_command(1, &create_lift(41), sent_height),
        RELEASED_FENCED
    );
    assert_eq!(machine.lift_after_wait(40, 1), RELEASED_FENCED);
    machine.execute_steps(2);
    assert_eq!(machine.lift_after_wait(40, 7), RELEASED_FENCED);
    assert_ne!(machine.lift_after_wait(40, 1), RELEASED_FENCED);
    assert_eq!(
        machine.send_command(1, &create_lift(40), 0),
        RELEASED_FENCED
    );
    // An idle client of version 2 has no height.
    assert_ne!(
        machine.send_command(1, &create_lift(40), u64::MAX),
        RELEASED_FENCED
    );
}

#[test]
fn permit_of_version_2_limits_no_occupied_block_and_is_withdrawn_from_held_ones() {
    let (train, blocks) = (TrainId(0), vec![BlockId(1)]);
    let permit = Command::PermitOnSight { train, blocks };
    let other_permit = Command::PermitOnSight {
        train,
        blocks: vec![BlockId(2)],
    };
    for version in [V2, V3] {
        for withdrawal in [
            &Command::WithdrawOnSight { train },
            &other_permit,
            &Command::BeginRemoval { train },
        ] {
            let mut machine = Machine::start_with(version);
            assert!(machine.confirm_command(&permit));
            assert_eq!(machine.request_blocks(&[0, 1], 1), None);
            let report = machine.number_input(&create_report(1, 0, SensorState::Occupied), 2);
            machine.execute_batch(0, [report]);
            let reply: TrainReply = machine.exchange_input(&create_move(TRAINS[0], 0, &[0, 1]), 1);
            assert_eq!(
                reply.authority[1].speed_limit_kmh,
                (version == V3).then_some(40)
            );

            assert!(machine.confirm_command(withdrawal));
            let reply = machine.send_command(0, &Command::ShowTrain { train }, u64::MAX);
            let CommandReply::Train { record, .. } = reply else {
                panic!("reply={reply:?}");
            };
            assert_eq!(
                record.permit.contains(&BlockId(1)),
                version == V3,
                "{withdrawal:?}"
            );
        }
    }
}

/// Each step after the first proves at least 1 s of real time.
#[test]
fn confirmation_after_61_s_is_refused() {
    let mut machine = Machine::start();
    let command = Command::BeginRemoval { train: TrainId(0) };
    machine.execute_steps(1);
    machine.send_command(0, &command, machine.get_height());
    machine.execute_steps(61);
    let reply = machine.send_command(1, &command, machine.get_height());
    assert_ne!(
        reply,
        CommandReply::Applied,
        "the window of 60 s has passed"
    );
}

#[test]
fn version_4_ignores_later_inputs_until_it_converts() {
    let mut machine = Machine::start_with(V4);
    let deregistration = vumara_authority::Request::Deregister.encode();
    let withdrawal = Command::WithdrawPermit { train: TrainId(0) };
    let inputs = [
        create_input(TRAINS[0], 0, InputKind::Request, &deregistration),
        create_command(DISPATCHERS[0], 0, &withdrawal),
    ];
    let count_answers = |machine: &mut Machine| {
        let inputs = inputs.each_ref().map(|it| machine.number_input(it, 1));
        machine.execute_batch(0, inputs).iter_answers().count()
    };
    assert_eq!(count_answers(&mut machine), 0);
    machine.restore_checkpoint();
    let create_image = |machine: &Machine| machine.state.begin_checkpoint().unwrap().run().unwrap();
    let image = create_image(&machine);
    assert_eq!(read_snapshot_version(&image), Some(4));
    machine.state.upgrade_state().unwrap();
    assert_eq!(read_snapshot_version(&create_image(&machine)), Some(6));
    assert_eq!(count_answers(&mut machine), 2);
}

#[test]
fn registered_train_of_a_recovered_version_4_state_is_unconfirmed_until_its_next_request() {
    // Version 4 lacks the last two lists, which are empty here.
    let encode_snapshot = |snapshot: &vumara_authority::Snapshot, output: &mut Vec<u8>| {
        snapshot.encode_into(output);
        output.truncate(output.len() - 8);
    };
    for epoch in [0, 1] {
        let mut machine = Machine::start_with(V4);
        let image = machine.state.begin_checkpoint().unwrap().run().unwrap();
        let (mut snapshot, mut encoded) = (machine.state.export_snapshot().unwrap(), Vec::new());
        encode_snapshot(&snapshot, &mut encoded);
        let mut bytes = image.bytes.strip_suffix(&encoded[..]).unwrap().to_vec();
        snapshot.next_serial.epoch = epoch;
        encode_snapshot(&snapshot, &mut bytes);
        let image = vumara_protocol::SnapshotImage::new(image.checkpoint.batch, bytes);
        let (cluster, configuration) = (
            &machine.deployment.cluster,
            &machine.deployment.configuration,
        );
        machine.state =
            StateMachine::restore(cluster, configuration, &get_tables(), &image).unwrap();

        machine.version = V6;
        machine.execute_steps(1);
        let list_trains = |it: &Machine| it.state.export_snapshot().unwrap().unconfirmed_trains;
        assert_eq!(
            list_trains(&machine),
            Vec::from_iter((epoch > 0).then_some(TrainId(0)))
        );
        let _: TrainReply = machine.exchange_input(&create_move(TRAINS[0], 0, &[0]), 1);
        assert_eq!(list_trains(&machine), []);
    }
}

#[test]
fn a_state_is_exported_only_in_its_own_version() {
    for (version, state_version) in [(V5, 5), (V6, 6)] {
        let machine = Machine::start_with(version);
        let image = machine.state.begin_checkpoint().unwrap().run().unwrap();
        // This release may be started on the data of an upgrade that its predecessor has confirmed.
        assert!(vumara_execution::export_snapshot(&image, state_version).unwrap() == image);
        assert!(vumara_execution::export_snapshot(&image, 11 - state_version).is_err());
    }
}
