//! Changes of the layout, the roster, the parameters and a replica.

use crate::driver::*;
use crate::inputs::*;
use crate::keys::get_master_secret;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandRefusal, CommandReply, Device, DispatcherId, Encoding,
    Obstacle, Outcome, RequestRefusal, Restriction, RestrictionId, SensorState, TrainId,
    TrainReply,
};
use vumara_change::{
    Amendment, Change, ChangeChecks, ChangeRefusal, ClusterCommand, ClusterReply, ReplicaChange,
    StoredClusterCommand, TrackState,
};
use vumara_consensus::ExecutionEvent;
use vumara_execution::{DeviceEndpoint, Implementation, StateMachine};
use vumara_layout::{BlockDefinition, Border, LayoutChange, Succession};
use vumara_protocol::BatchVersion::{self, V2, V3, V4, V5, V6};
use vumara_protocol::{
    Answer, AnswerCertificate, AnswerProof, Batch, DeviceClass, DeviceId, DeviceSecrets, Digest,
    Inheritance, Input, InputKind, KEY_ACTIVATION_TICKS, LinkSignature, OwnerClocks,
    OwnerStatements, ReplicaId, SecretSource, SignatureDomain, SigningKey,
};

/// A populated replica: trains 0 and 1 hold blocks 0 and 4 of a line of 8.
pub struct Fixture {
    pub replica: Replica,
    sequences: BTreeMap<u32, u32>,
    /// Those of its proposals in batches of version 5.
    checks: ChangeChecks,
}

impl Fixture {
    pub fn start(implementation: Implementation) -> Self {
        Self::start_with_rules(implementation, V6)
    }

    pub fn start_with_rules(implementation: Implementation, version: BatchVersion) -> Self {
        let replica = Replica::start_with(ROSTER, implementation).with_version(version);
        Self {
            replica: replica.populate(),
            sequences: BTreeMap::new(),
            checks: ChangeChecks {
                has_fence_record: true,
                ..ChangeChecks::default()
            },
        }
    }

    fn get_state(&self) -> &StateMachine {
        self.replica.executor.state().unwrap()
    }

    pub fn take_sequence(&mut self, device: u32) -> u32 {
        let sequence = self.sequences.entry(device).or_insert(1);
        *sequence += 1;
        *sequence
    }

    pub fn execute_input<Reply: Encoding>(&mut self, input: Input) -> Reply {
        self.replica.execute_batch([input.clone()]);
        let answer = self
            .get_state()
            .get_last_answer(input.header.device)
            .unwrap();
        assert_eq!(answer.input_digest, input.compute_digest());
        Reply::decode(&answer.decision).unwrap()
    }

    pub fn send_command<Reply: Encoding>(
        &mut self,
        index: usize,
        command: &impl Encoding,
    ) -> Reply {
        let (device, payload) = (DISPATCHERS[index], command.encode());
        let sequence = self.take_sequence(device);
        self.execute_input(create_input(device, sequence, InputKind::Command, &payload))
    }

    pub fn request_blocks(&mut self, device: u32, blocks: &[u32]) -> TrainReply {
        let sequence = self.take_sequence(device);
        self.execute_input(create_move(device, sequence, blocks))
    }

    fn impose_restriction(&mut self, id: u32, restriction: Restriction) -> CommandReply {
        let id = RestrictionId(id);
        self.send_command(0, &Command::Impose { id, restriction })
    }

    pub fn close_block(&mut self, id: u32, block: u32) -> CommandReply {
        let blocks = vec![BlockId(block)];
        self.impose_restriction(id, Restriction::Closure { blocks })
    }

    pub fn prepare_change(
        &self,
        layout: LayoutChange,
        edit: impl FnOnce(&mut Amendment),
    ) -> Change {
        let (state, current) = (self.get_state(), self.get_state().configuration());
        let next = current.layout.apply_changes([&layout]).unwrap();
        let mut amendment = Amendment {
            cluster_id: state.chain().current().id,
            number: state.chain().number() + 1,
            layout_digest: Digest(next.digest()),
            device_counts: [
                next.block_count(),
                current.train_count,
                current.dispatcher_count,
            ],
            parameters: current.parameters,
            replica: None,
        };
        edit(&mut amendment);
        Change {
            amendment,
            layout,
            roles: Default::default(),
            upgrade: None,
        }
    }

    /// Returns the commands that propose `change` in the encoding of the fixture's version.
    fn split_change(&self, change: &Change) -> Vec<ClusterCommand> {
        if self.replica.batch_version >= V5 {
            let commands = ClusterCommand::split_change(change).into_iter();
            return commands.map(|it| it.with_checks(self.checks)).collect();
        } else if self.replica.batch_version == V4 {
            return ClusterCommand::split_change(change);
        }
        let layout = &change.layout;
        let blocks = Vec::from_iter(layout.added_blocks.iter().map(|it| {
            (
                &it.name,
                it.length_m,
                &it.links,
                it.labels.is_platform,
                &it.labels.station,
            )
        }));
        // No labels or routes change.
        let fields = (
            &change.amendment,
            &layout.retired_blocks,
            &layout.added_boundaries_dm,
            blocks,
            [0_u32; 3],
        );
        let bytes = borsh::to_vec(&fields).unwrap();
        vec![ClusterCommand::ProposeChange {
            byte_count: bytes.len() as u32,
            offset: 0,
            bytes,
        }]
    }

    fn propose_change(&mut self, index: usize, change: &Change) -> ClusterReply {
        let commands = self.split_change(change);
        let replies = commands.iter().map(|it| self.send_command(index, it));
        replies.collect::<Vec<_>>().pop().unwrap()
    }

    pub fn confirm_change(&mut self, change: &Change) -> ClusterReply {
        self.propose_change(0, change);
        self.propose_change(1, change)
    }

    /// Executes a batch without inputs that has `statements`.
    fn execute_statements(&mut self, statements: OwnerStatements) {
        let batch = Batch::clone(&self.replica.create_batch([])).with_statements(statements);
        let batch = batch.into_version(self.replica.batch_version);
        self.replica.last_batch = batch.id();
        self.replica.submit_batch(batch.into(), false);
    }

    /// Returns the signature that the replica's sets now repeat.
    fn get_link_signature(&self) -> Option<Arc<LinkSignature>> {
        self.replica
            .events
            .iter()
            .rev()
            .find_map(|event| match event {
                ExecutionEvent::LinkSigned(signed) => Some(signed.clone()),
                _ => None,
            })?
    }

    /// Signs `answer` with the initial keys of `signers`.
    fn sign_answer(&self, answer: Answer, signers: &[usize]) -> AnswerCertificate {
        let sign_answer = |&index: &usize| {
            let identity = (self.replica.deployment).get_identity(ReplicaId::new(index).unwrap());
            AnswerProof {
                replica: identity.replica,
                signature: identity
                    .sign_payload(SignatureDomain::AnswerRoot, &answer.compute_leaf()),
                path: Vec::new(),
            }
        };
        let proofs = signers.iter().map(sign_answer).collect();
        AnswerCertificate { answer, proofs }
    }

    /// Orders the signatures of `signers` for the newest link, and invalid ones of replicas 1 and 2.
    fn publish_link(&mut self, signers: &[usize]) -> ClusterReply {
        if self.replica.batch_version < V4 {
            return self.publish_link_by_command(signers);
        }
        let answer = self.get_link_signature().unwrap().answer.clone();
        let mut signatures = self.sign_answer(answer, &[&[1, 2], signers].concat());
        (signatures.proofs[..2].iter_mut()).for_each(|proof| proof.signature.0[0] ^= 1);
        self.execute_statements(OwnerStatements {
            link_signatures: Some(signatures.into()),
            ..OwnerStatements::default()
        });
        self.send_command(0, &ClusterCommand::ShowConfiguration)
    }

    /// Up to version 3, a console sent the certificate of the confirmation's answer.
    fn publish_link_by_command(&mut self, signers: &[usize]) -> ClusterReply {
        let answer = self.get_state().get_last_answer(DeviceId(DISPATCHERS[1]));
        let certificate = self.sign_answer((*answer.unwrap()).clone(), signers);
        self.send_command(0, &StoredClusterCommand::PublishLink { certificate })
    }

    pub fn apply_change(&mut self, change: &Change) {
        let reply = self.confirm_change(change);
        assert!(matches!(reply, ClusterReply::Current { .. }), "{reply:?}");
        let number = change.amendment.number;
        assert_eq!(
            self.publish_link(&[4, 5, 6]),
            ClusterReply::Published { number }
        );
    }

    /// Advances the logical time by a second per step.
    pub fn execute_steps(&mut self, step_count: u32) {
        for _ in 0..step_count {
            let parent = self.replica.last_batch;
            let batch = Batch::with_aged_height(
                parent,
                parent.tick + 1,
                0,
                parent.height,
                Vec::new(),
                Default::default(),
            );
            let batch = batch.into_version(self.replica.batch_version);
            self.replica.last_batch = batch.id();
            self.replica.submit_batch(batch.into(), false);
        }
    }

    /// Closes `block` and applies `layout`, which retires it.
    fn replace_block(&mut self, block: u32, layout: LayoutChange) {
        self.close_block(100 + block, block);
        self.apply_change(&self.prepare_change(layout, |_| {}));
        let id = RestrictionId(100 + block);
        self.send_command::<CommandReply>(0, &Command::Lift { id });
    }

    pub fn get_device(&self, class: DeviceClass) -> u32 {
        let roster = self.get_state().chain().current().roster;
        roster.get_device_id(class).unwrap().0
    }

    pub fn report_state(&mut self, block: u32, state: SensorState) {
        let device = self.get_device(DeviceClass::Sensor(block));
        self.replica.execute_batch([create_open(device, 0, 1)]);
        let sequence = self.take_sequence(device);
        (self.replica).execute_batch([create_report(device, sequence, state)]);
    }
}

/// Replaces `block` of the initial line by the blocks 8 and 9.
pub fn split_block(block: u32) -> LayoutChange {
    let define_block = |(name, link): (&str, _)| BlockDefinition {
        name: name.into(),
        length_m: 250,
        links: vec![link],
        labels: Default::default(),
    };
    LayoutChange {
        retired_blocks: [BlockId(block)].into(),
        successions: vec![Succession {
            retired: BlockId(block),
            successors: vec![BlockId(8), BlockId(9)],
            is_complete: true,
        }],
        added_boundaries_dm: vec![[10 * block as i32 + 5, 0]],
        added_blocks: [("a", (block, 9)), ("b", (9, block + 1))]
            .map(define_block)
            .into(),
        ..LayoutChange::default()
    }
}

fn create_obstruction(block: u32, obstacle: Obstacle) -> Outcome {
    let block = BlockId(block);
    Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle })
}

#[test]
fn a_closure_is_judged_by_its_live_blocks_in_one_state() {
    for implementation in Implementation::list_all() {
        let mut fixture = Fixture::start(implementation);
        let check_closure = |fixture: &mut Fixture, id| {
            let id = RestrictionId(id);
            fixture.send_command::<ClusterReply>(0, &ClusterCommand::CheckClosure { id })
        };
        let create_reply = |track, blocks: &[u32]| ClusterReply::Closure {
            track,
            blocks: blocks.iter().copied().map(BlockId).collect(),
        };
        fixture.close_block(1, 1);
        fixture.close_block(2, 4);
        let block = BlockId(4);
        let expected = create_reply(TrackState::Held { block }, &[4]);
        assert_eq!(check_closure(&mut fixture, 2), expected);
        let expected = ClusterReply::Refused(ChangeRefusal::UnknownClosure);
        assert_eq!(check_closure(&mut fixture, 3), expected);

        let change = fixture.prepare_change(split_block(1), |_| {});
        fixture.apply_change(&change);
        let block = BlockId(9);
        for (reporting_block, state, expected) in [
            (8, SensorState::Clear, TrackState::Unknown { block }),
            (9, SensorState::Occupied, TrackState::Occupied { block }),
            (9, SensorState::Clear, TrackState::Clear),
        ] {
            fixture.report_state(reporting_block, state);
            let expected = create_reply(expected, &[8, 9]);
            assert_eq!(check_closure(&mut fixture, 1), expected);
        }
    }
}

#[test]
fn a_split_keeps_grants_sessions_and_restrictions_in_every_implementation() {
    let mut roots = Vec::new();
    for implementation in Implementation::list_all() {
        let mut fixture = Fixture::start(implementation.clone());
        let (blocks, speed_kmh) = (vec![BlockId(1)], 40);
        fixture.impose_restriction(2, Restriction::SpeedLimit { blocks, speed_kmh });
        fixture.close_block(1, 1);
        let earlier_job = fixture.replica.begin_checkpoint();
        let change = fixture.prepare_change(split_block(1), |it| it.device_counts[1] += 1);
        fixture.apply_change(&change);

        let refusal = RequestRefusal::UnknownSegment { index: 1 };
        let reply = fixture.request_blocks(TRAINS[0], &[0, 1, 2]);
        assert_eq!(
            (reply.outcome, reply.authority.len()),
            (Outcome::Refused(refusal), 1)
        );
        let block = BlockId(1);
        let refusal = CommandRefusal::UnknownBlock { block };
        assert_eq!(fixture.close_block(3, 1), CommandReply::Refused(refusal));

        let (id, path) = (RestrictionId(1), [0, 8, 9, 2]);
        let outcome = fixture.request_blocks(TRAINS[0], &path).outcome;
        assert_eq!(outcome, create_obstruction(8, Obstacle::Closed { id }));
        fixture.send_command::<CommandReply>(0, &Command::Lift { id });
        let outcome = fixture.request_blocks(TRAINS[0], &path).outcome;
        assert_eq!(outcome, create_obstruction(8, Obstacle::Unknown));

        // A replica with a lost disk knows only the initial configuration.
        let image = fixture.replica.take_snapshot();
        fixture.replica = Replica::start_with(ROSTER, implementation);
        fixture.replica.restore_image(image);
        assert_eq!(
            fixture
                .replica
                .executor
                .poll(0)
                .chain
                .as_ref()
                .unwrap()
                .number(),
            1
        );
        for block in [8, 9] {
            fixture.report_state(block, SensorState::Clear);
        }
        let authority = fixture.request_blocks(TRAINS[0], &path).authority;
        let limits: Vec<_> = authority.iter().map(|held| held.speed_limit_kmh).collect();
        assert_eq!(limits, [None, Some(40), Some(40), None]);

        let added_train = fixture.get_device(DeviceClass::Train(3));
        fixture.report_state(6, SensorState::Occupied);
        fixture
            .replica
            .execute_batch([create_open(added_train, 0, 1)]);
        let reply: TrainReply = fixture.execute_input(create_registration(added_train, 1, 6));
        assert_eq!(reply.outcome, Outcome::Accepted(AuthorityEnd::PathEnd));
        roots.push(fixture.replica.take_snapshot().checkpoint.root);

        fixture
            .replica
            .restore_image(earlier_job.run().unwrap().into());
        assert_eq!(fixture.get_state().configuration().layout.block_count(), 8);
    }
    assert!(roots.iter().all(|root| *root == roots[0]));
}

#[test]
fn a_bad_change_is_refused_with_its_cause_and_changes_nothing() {
    use ChangeRefusal::*;
    let mut fixture = Fixture::start(get_tables());
    fixture.close_block(1, 4);
    fixture.close_block(2, 6);
    let change_replica = |public_key, implementation: Option<&str>| {
        Some(ReplicaChange {
            index: REPLICA,
            public_key,
            implementation: implementation.map(String::from),
            addresses: None,
        })
    };
    let used_key = Some(SigningKey::from_seed([2; 32]).public_key());
    let edit = |edit: &dyn Fn(&mut Amendment)| fixture.prepare_change(split_block(6), edit);
    let split = |block| fixture.prepare_change(split_block(block), |_| {});
    let (block, holder) = (BlockId(4), TrainId(1));
    let (mut unstated, mut misstated) = (split(6), split(6));
    unstated.layout.successions.clear();
    misstated.layout.successions[0].successors.pop();
    let cases = [
        (unstated, InvalidLayout),
        (misstated, InvalidLayout),
        (split(2), BlockNotClosed { block: BlockId(2) }),
        (split(4), BlockHeld { block, holder }),
        (edit(&|it| it.number = 2), Outdated { number: 0 }),
        (edit(&|it| it.cluster_id.0[0] = 0), WrongCluster),
        (edit(&|it| it.layout_digest.0[0] ^= 1), InvalidLayout),
        (edit(&|it| it.device_counts[0] += 1), InvalidRoster),
        (edit(&|it| it.device_counts[1] -= 1), InvalidRoster),
        (
            edit(&|it| it.parameters.report_max_age_ms = 0),
            InvalidParameters,
        ),
        (
            edit(&|it| it.parameters.max_restrictions_per_dispatcher = 1),
            QuotaExceeded,
        ),
        (
            edit(&|it| it.replica = change_replica(used_key, None)),
            InvalidReplica,
        ),
        (
            edit(&|it| it.replica = change_replica(None, Some("other"))),
            InvalidReplica,
        ),
        (
            edit(&|it| {
                it.parameters.permission_lifetime_ms = 1_000;
                it.parameters.removal_wait_ms = 5_000;
            }),
            RemovalWaitTooShort { minimum_ms: 21_000 },
        ),
    ];
    let restrictions = fixture.get_state().export_snapshot().unwrap().restrictions;
    for (change, refusal) in cases {
        assert_eq!(
            fixture.confirm_change(&change),
            ClusterReply::Refused(refusal)
        );
        let state = fixture.get_state();
        assert!(state.change_log().is_empty());
        assert_eq!(state.export_snapshot().unwrap().restrictions, restrictions);
    }
}

#[test]
fn a_change_removes_a_border_only_with_its_block_except_under_the_rules_of_version_4() {
    for version in [V4, V5, V6] {
        let mut fixture = Fixture::start_with_rules(Implementation::list_all()[0].clone(), version);
        let (name, cluster_id) = ("east".into(), [1; 16]);
        let [addition, removal] =
            [Some(Border { name, cluster_id }), None].map(|it| LayoutChange {
                borders: [(8, it)].into(),
                ..LayoutChange::default()
            });
        fixture.apply_change(&fixture.prepare_change(addition, |_| {}));
        let reply = fixture.confirm_change(&fixture.prepare_change(removal, |_| {}));
        let is_refused = reply == ClusterReply::Refused(ChangeRefusal::InvalidLayout);
        assert_eq!(is_refused, version >= V5, "reply={reply:?}");
    }
}

#[test]
fn only_added_dispatchers_become_guests_and_a_snapshot_keeps_them() {
    let mut fixture = Fixture::start(get_tables());
    let first_added = fixture.get_state().configuration().dispatcher_count;
    let mut change = fixture.prepare_change(LayoutChange::default(), |it| it.device_counts[2] += 2);
    change.roles.guest_count = 3;
    let refusal = ClusterReply::Refused(ChangeRefusal::InvalidRoster);
    assert_eq!(fixture.confirm_change(&change), refusal);
    change.roles.guest_count = 1;
    fixture.apply_change(&change);
    fixture.apply_change(
        &fixture.prepare_change(LayoutChange::default(), |it| it.device_counts[2] += 1),
    );
    let expected = [vumara_authority::DispatcherId(first_added + 1)];
    assert_eq!(
        fixture.get_state().configuration().guest_dispatchers,
        expected
    );
    let image = fixture.replica.take_snapshot();
    fixture.replica.restore_image(image);
    assert_eq!(
        fixture.get_state().configuration().guest_dispatchers,
        expected
    );
}

#[test]
fn a_change_needs_two_dispatchers_with_the_same_bytes() {
    let mut fixture = Fixture::start(get_tables());
    let layout = LayoutChange {
        added_boundaries_dm: vec![[0, 0]; 5_000],
        ..LayoutChange::default()
    };
    let change = fixture.prepare_change(layout.clone(), |_| {});
    let other = fixture.prepare_change(layout, |it| it.device_counts[2] += 1);
    let parts = ClusterCommand::split_change(&change);
    let reply: ClusterReply = fixture.send_command(0, &parts[1]);
    assert_eq!(reply, ClusterReply::Refused(ChangeRefusal::UnexpectedPart));
    let is_waiting = |reply| reply == ClusterReply::AwaitingConfirmation;
    for (index, change) in [(0, &change), (0, &change), (1, &other)] {
        assert!(is_waiting(fixture.propose_change(index, change)));
    }
    let image = fixture.replica.take_snapshot();

    let device = Device::Dispatcher(DispatcherId(0));
    for index in [0, 1] {
        fixture.send_command::<CommandReply>(index, &Command::RevokeKeys { device });
    }
    assert!(is_waiting(fixture.propose_change(1, &change)));
    let first_device = DeviceId(DISPATCHERS[0]);
    let reply = fixture.send_command(1, &ClusterCommand::ListDevices { first_device });
    let ClusterReply::Devices { entries, .. } = reply else {
        panic!("reply={reply:?}");
    };
    let generations: Vec<_> = entries
        .iter()
        .map(|it| (it.generation, it.session))
        .collect();
    assert_eq!(generations, [(1, 0), (0, 1)]);

    fixture.replica.restore_image(image);
    let reply = fixture.propose_change(1, &change);
    assert!(matches!(reply, ClusterReply::Current { .. }), "{reply:?}");
}

#[test]
fn a_key_counts_from_a_later_tick_and_its_link_needs_the_previous_keys() {
    let mut fixture = Fixture::start(get_tables());
    let change = fixture.prepare_change(LayoutChange::default(), |amendment| {
        amendment.replica = Some(ReplicaChange {
            index: REPLICA,
            public_key: Some(SigningKey::from_seed([99; 32]).public_key()),
            implementation: Some("bitsets".into()),
            addresses: None,
        });
    });
    let ClusterReply::Pending { link } = fixture.confirm_change(&change) else {
        panic!("a key change is pending at first");
    };
    let first_tick = fixture.replica.last_batch.tick + KEY_ACTIVATION_TICKS + 1;
    assert_eq!(link.first_tick, first_tick);
    assert_eq!(fixture.get_link_signature(), None);
    let next = fixture.prepare_change(LayoutChange::default(), |_| {});
    let refusal = ChangeRefusal::Unpublished { number: 1 };
    assert_eq!(
        fixture.confirm_change(&next),
        ClusterReply::Refused(refusal)
    );

    while fixture.replica.last_batch.tick + 1 < first_tick {
        fixture.replica.execute_batch([]);
    }
    assert!(fixture.replica.executor.is_replying());
    let reply: ClusterReply = fixture.send_command(1, &ClusterCommand::ShowConfiguration);
    assert_eq!(reply, ClusterReply::Current { link });
    fixture.replica.set_replying(true);
    assert!(!fixture.replica.executor.is_replying());
    let signed = fixture.get_link_signature().unwrap();
    assert_eq!(signed.answer.height, fixture.replica.last_batch.height);
    let expected = fixture.sign_answer(signed.answer.clone(), &[0]).proofs[0].signature;
    assert_eq!(signed.signature, expected);
    assert_eq!(fixture.publish_link(&[5, 6]), reply);
    // A replica that restores a later snapshot signs the same height.
    let mut restored = Fixture::start(get_tables());
    restored
        .replica
        .restore_image(fixture.replica.take_snapshot());
    assert_eq!(restored.get_link_signature(), Some(signed));
    assert_eq!(
        fixture.publish_link(&[4, 5, 6]),
        ClusterReply::Published { number: 1 }
    );
    let chain = fixture.get_state().chain();
    let numbers = [first_tick - 1, first_tick].map(|tick| chain.find_number_at_tick(tick));
    assert_eq!(numbers, [0, 1]);
    assert_eq!(fixture.get_link_signature(), None);
}

#[test]
fn a_change_that_a_release_left_unpublished_is_published_after_the_upgrade() {
    for version in [V2, V3] {
        let mut fixture = Fixture::start_with_rules(get_tables(), version);
        let change = fixture.prepare_change(LayoutChange::default(), |it| it.device_counts[1] += 1);
        let reply = fixture.confirm_change(&change);
        assert!(matches!(reply, ClusterReply::Current { .. }), "{reply:?}");
        let image = fixture.replica.take_snapshot();
        fixture.replica.restore_image(image);
        fixture.replica.batch_version = V6;
        let read = ClusterCommand::ReadChange {
            number: 1,
            offset: 0,
        };
        let reply = fixture.send_command(1, &read);
        assert!(
            matches!(reply, ClusterReply::AppliedChangePart { bytes, .. } if bytes == change.encode())
        );
        assert_eq!(
            fixture.publish_link(&[4, 5, 6]),
            ClusterReply::Published { number: 1 }
        );
        assert!(matches!(
            fixture.send_command(1, &read),
            ClusterReply::ChangePart { .. }
        ));
    }
}

#[test]
fn a_proposal_expires_by_the_owners_clocks_although_logical_time_stands_still() {
    for (outage_ms, expected) in [(55_000, 1), (80_000, 0)] {
        let mut fixture = Fixture::start(get_tables());
        let change = fixture.prepare_change(LayoutChange::default(), |it| it.device_counts[1] += 1);
        let payload = ClusterCommand::split_change(&change)[0].encode();
        let mut propose_at = |device, reading_ms| {
            let clocks = OwnerClocks {
                readings_ms: [Some(reading_ms); _],
                ..Default::default()
            };
            fixture.execute_statements(OwnerStatements {
                clocks: Some(clocks.into()),
                ..OwnerStatements::default()
            });
            let sequence = fixture.take_sequence(device);
            let mut input = create_input(device, sequence, InputKind::Command, &payload);
            input.header.reference_height = fixture.replica.last_batch.height;
            fixture.execute_input::<ClusterReply>(input);
            fixture.get_state().chain().number()
        };
        assert_eq!(propose_at(DISPATCHERS[0], 0), 0);
        assert_eq!(propose_at(DISPATCHERS[1], outage_ms), expected);
        assert_eq!(propose_at(DISPATCHERS[0], outage_ms), 1);
    }
}

#[test]
fn a_peer_that_has_not_executed_the_change_of_its_key_gets_no_results() {
    let mut fixture = Fixture::start(get_tables());
    let change = fixture.prepare_change(LayoutChange::default(), |amendment| {
        amendment.replica = Some(ReplicaChange {
            index: ReplicaId::new(1).unwrap(),
            public_key: Some(SigningKey::from_seed([99; 32]).public_key()),
            implementation: None,
            addresses: None,
        });
    });
    fixture.confirm_change(&change);
    for (configuration_number, expected_count) in [(0, 0), (1, 1)] {
        let request = vumara_consensus::message::RelayMessage::Request {
            configuration_number,
            inputs: vec![create_report(1, 1, SensorState::Clear).header],
        };
        crate::relay::deliver_message(&mut fixture.replica, 1, request);
        let messages = crate::relay::take_messages(&mut fixture.replica);
        assert_eq!(messages.len(), expected_count);
    }
}

#[test]
fn no_report_command_or_query_for_a_retired_block_is_confirmed() {
    use vumara_protocol::Outcome::{Executed, LayoutMismatch, SessionOpened};
    for version in [V2, V3, V4, V5, V6] {
        let mut fixture = Fixture::start_with_rules(get_tables(), version);
        fixture.report_state(1, SensorState::Disturbed);
        let (train, block) = (TrainId(0), BlockId(1));
        for index in [0, 1] {
            let blocks = vec![block];
            fixture.send_command::<CommandReply>(index, &Command::PermitOnSight { train, blocks });
        }
        fixture.replace_block(1, split_block(1));
        let CommandReply::Train { record, .. } =
            fixture.send_command(0, &Command::ShowTrain { train })
        else {
            panic!("train=0 must exist");
        };
        assert_eq!(record.permit.contains(&block), version == V2);
        let converted = fixture.get_state().export_snapshot().unwrap();
        assert_eq!(converted.trains[0].permit, []);
        let (blocks, device) = (vec![block], Device::Sensor(block));
        let unknown_block = CommandRefusal::UnknownBlock { block };
        let passage = Command::PermitPassage {
            train,
            blocks: blocks.clone(),
            speed_kmh: 20,
            closure: None,
            giver: None,
        };
        for (command, refusal) in [
            (Command::ShowBlock { block }, unknown_block),
            (Command::PermitOnSight { train, blocks }, unknown_block),
            (passage, unknown_block),
            (
                Command::RevokeKeys { device },
                CommandRefusal::UnknownDevice,
            ),
        ] {
            let reply: CommandReply = fixture.send_command(0, &command);
            assert_eq!(
                reply != CommandReply::Refused(refusal),
                version == V2,
                "reply={reply:?}"
            );
        }

        let image = fixture.replica.take_snapshot();
        let deployment = &fixture.replica.deployment;
        let mut state = StateMachine::restore(
            &deployment.cluster,
            &deployment.configuration,
            &get_tables(),
            &image,
        )
        .unwrap();
        let outcomes = [
            create_report(1, 100, SensorState::Occupied),
            create_open(1, 1, 2),
        ]
        .map(|input| {
            let executed = state
                .execute_batch(&fixture.replica.create_batch([input]))
                .unwrap();
            executed
                .iter_acknowledgements()
                .next()
                .map(|it| it.1.outcome)
        });
        let expected = match version == V2 {
            true => [Some(Executed), Some(SessionOpened)],
            false => [None, Some(LayoutMismatch)],
        };
        assert_eq!(outcomes, expected);
    }
}

#[test]
fn a_stop_order_covers_the_live_successors_of_its_retired_blocks() {
    let stop_blocks = |blocks: &[u32]| Restriction::StopBlocks {
        blocks: blocks.iter().copied().map(BlockId).collect(),
    };
    let refuse_block = |block| {
        CommandReply::Refused(CommandRefusal::UnknownBlock {
            block: BlockId(block),
        })
    };
    for (version, is_restored) in [
        (V2, false),
        (V3, false),
        (V3, true),
        (V4, false),
        (V4, true),
        (V5, false),
        (V6, false),
        (V5, true),
        (V6, true),
    ] {
        let mut fixture = Fixture::start_with_rules(get_tables(), version);
        fixture.replace_block(1, split_block(1));
        // Block 10 replaces block 9, and block 7 has no successor.
        let mut replacement = split_block(1);
        replacement.retired_blocks = [BlockId(9)].into();
        replacement.successions[0].retired = BlockId(9);
        replacement.successions[0].successors = vec![BlockId(10)];
        replacement.added_boundaries_dm.clear();
        replacement.added_blocks.remove(0);
        fixture.replace_block(9, replacement);
        let retired_blocks = [BlockId(7)].into();
        fixture.replace_block(
            7,
            LayoutChange {
                retired_blocks,
                successions: vec![Succession {
                    retired: BlockId(7),
                    successors: Vec::new(),
                    is_complete: false,
                }],
                ..LayoutChange::default()
            },
        );
        if is_restored {
            let image = fixture.replica.take_snapshot();
            fixture.replica.restore_image(image);
        }
        assert_eq!(
            fixture.impose_restriction(1, stop_blocks(&[7])),
            refuse_block(7)
        );
        let reply = fixture.impose_restriction(1, stop_blocks(&[0, 1, 7]));
        if version == V2 {
            assert_eq!(reply, refuse_block(1));
            continue;
        }
        assert!(
            matches!(&reply, CommandReply::PartlyImposed { removed_blocks, .. } if *removed_blocks == [BlockId(7)]),
            "reply={reply:?}"
        );
        let reply = fixture.impose_restriction(2, stop_blocks(&[0, 1]));
        assert!(matches!(reply, CommandReply::Imposed(_)), "reply={reply:?}");
        let reply = fixture.send_command(
            0,
            &Command::ShowRestriction {
                id: RestrictionId(1),
            },
        );
        let CommandReply::Restriction { restriction, .. } = reply else {
            panic!("reply={reply:?}");
        };
        assert_eq!(restriction, stop_blocks(&[0, 8, 10]));
    }
}

/// Adds an isolated block that is 1 km from the line.
fn prepare_addition(fixture: &Fixture, successions: Vec<Succession>) -> Change {
    let number = fixture.get_state().configuration().layout.boundary_count();
    let layout = LayoutChange {
        added_boundaries_dm: vec![[0, 10_000], [2_500, 10_000]],
        added_blocks: vec![BlockDefinition {
            name: "distant".into(),
            length_m: 250,
            links: vec![(number, number + 1)],
            labels: Default::default(),
        }],
        successions,
        ..LayoutChange::default()
    };
    fixture.prepare_change(layout, |_| {})
}

#[test]
fn an_addition_needs_a_succession_for_each_restricted_removed_block() {
    let (id, blocks) = (RestrictionId(1), [BlockId(6), BlockId(7)]);
    let removals = blocks.map(|retired| Succession {
        retired,
        successors: Vec::new(),
        is_complete: false,
    });
    for implementation in Implementation::list_all() {
        let mut fixture = Fixture::start(implementation);
        let speed_limit = Restriction::SpeedLimit {
            blocks: blocks.into(),
            speed_kmh: 30,
        };
        fixture.impose_restriction(id.0, speed_limit);
        for removal in &removals {
            let layout = LayoutChange {
                retired_blocks: [removal.retired].into(),
                successions: vec![removal.clone()],
                ..LayoutChange::default()
            };
            fixture.replace_block(removal.retired.0, layout);
        }
        for (stated_count, block) in blocks.into_iter().enumerate() {
            let change = prepare_addition(&fixture, removals[..stated_count].into());
            assert_eq!(
                fixture.confirm_change(&change),
                ClusterReply::Refused(ChangeRefusal::RemovedTrackRestricted { id, block })
            );
        }
        fixture.apply_change(&prepare_addition(&fixture, removals.to_vec()));
    }
}

#[test]
fn a_change_is_refused_if_it_ends_a_restriction_that_its_console_has_not_seen() {
    let mut fixture = Fixture::start(Implementation::find("tables").unwrap());
    let (retired, blocks) = (BlockId(7), vec![BlockId(7)]);
    fixture.impose_restriction(
        1,
        Restriction::Closure {
            blocks: blocks.clone(),
        },
    );
    fixture.impose_restriction(2, Restriction::StopBlocks { blocks });
    fixture.impose_restriction(
        3,
        Restriction::StopBlocks {
            blocks: vec![BlockId(2)],
        },
    );
    let mut layout = prepare_addition(&fixture, Vec::new()).layout;
    layout.retired_blocks.insert(retired);
    layout.successions.push(Succession {
        retired,
        successors: Vec::new(),
        is_complete: false,
    });
    let change = fixture.prepare_change(layout, |_| {});
    fixture.checks.next_serial_number = Some(1);
    let (id, block) = (RestrictionId(2), retired);
    assert_eq!(
        fixture.confirm_change(&change),
        ClusterReply::Refused(ChangeRefusal::UnseenRestriction { id, block })
    );
    fixture.checks.next_serial_number = Some(2);
    fixture.apply_change(&change);
}

#[test]
fn a_change_stops_its_added_blocks_or_is_refused() {
    for name in ["tables", "records", "bitsets", "relations"] {
        let mut fixture = Fixture::start(Implementation::find(name).unwrap());
        fixture.close_block(1, 1);
        let mut change = prepare_addition(&fixture, Vec::new());
        let refusal = ClusterReply::Refused(ChangeRefusal::StopUnavailable);
        fixture.checks.first_stop_id = Some(RestrictionId(1));
        assert_eq!(fixture.confirm_change(&change), refusal);

        fixture.checks.first_stop_id = Some(RestrictionId(3));
        let restriction = Restriction::StopAll;
        let id = RestrictionId(2);
        let _: CommandReply = fixture.send_command(1, &Command::Impose { id, restriction });
        change.amendment.parameters.max_restrictions_per_dispatcher = 1;
        assert_eq!(fixture.confirm_change(&change), refusal);

        change.amendment.parameters.max_restrictions_per_dispatcher = 2;
        fixture.apply_change(&change);
        let snapshot = fixture.get_state().export_snapshot().unwrap();
        let (stop, blocks) = (&snapshot.restrictions[2], vec![BlockId(8)]);
        assert_eq!((stop.id.0, stop.owner.0), (3, 1));
        assert_eq!(stop.restriction, Restriction::StopBlocks { blocks });
    }
}

#[test]
fn a_longer_fence_than_ever_before_needs_a_record() {
    let mut fixture = Fixture::start(Implementation::find("tables").unwrap());
    let prepare_wait = |fixture: &Fixture, removal_wait_ms| {
        fixture.prepare_change(LayoutChange::default(), |it| {
            it.parameters.removal_wait_ms = removal_wait_ms
        })
    };
    fixture.apply_change(&prepare_wait(&fixture, 200_000));
    fixture.checks = ChangeChecks::default();
    fixture.apply_change(&prepare_wait(&fixture, 150_000));
    fixture.apply_change(&prepare_wait(&fixture, 200_000));
    assert_eq!(
        fixture.confirm_change(&prepare_wait(&fixture, 200_001)),
        ClusterReply::Refused(ChangeRefusal::InvalidParameters)
    );
}

#[test]
fn an_addition_needs_no_succession_for_a_block_that_version_2_replaced_completely() {
    let mut fixture = Fixture::start_with_rules(get_tables(), V2);
    fixture.close_block(1, 1);
    fixture.replace_block(1, split_block(1));
    fixture.replica.batch_version = V6;
    fixture.execute_steps(2);
    fixture.apply_change(&prepare_addition(&fixture, Vec::new()));
    let snapshot = fixture.get_state().export_snapshot().unwrap();
    let blocks = [1, 8, 9].map(BlockId).into();
    assert_eq!(
        snapshot.restrictions[0].restriction,
        Restriction::Closure { blocks }
    );
}

#[test]
fn a_delayed_change_confirms_no_newer_proposal() {
    for version in [V2, V3, V4, V5, V6] {
        let mut fixture = Fixture::start_with_rules(get_tables(), version);
        let change = fixture.prepare_change(LayoutChange::default(), |_| {});
        let payload = fixture.split_change(&change)[0].encode();
        fixture.execute_steps(100);
        let [recent, delayed] =
            DISPATCHERS.map(|device| create_input(device, 2, InputKind::Command, &payload));
        let height = fixture.replica.last_batch.height;
        fixture.execute_input::<ClusterReply>(edit_header(&recent, |header| {
            header.reference_height = height
        }));
        let reply: ClusterReply = fixture.execute_input(delayed);
        assert_eq!(reply != ClusterReply::AwaitingConfirmation, version == V2);
    }
}

/// Sets a window of 1 ms. Both dispatchers then send the change that `edit` makes, `step_count`
/// steps apart. Returns whether it was applied.
fn confirm_after_shortest_window(
    version: BatchVersion,
    step_count: u32,
    edit: impl FnOnce(&mut Amendment),
) -> bool {
    let mut fixture = Fixture::start_with_rules(get_tables(), version);
    fixture.apply_change(
        &fixture.prepare_change(LayoutChange::default(), |amendment| {
            amendment.parameters.confirmation_window_ms = 1;
        }),
    );
    let change = fixture.prepare_change(LayoutChange::default(), edit);
    let payload = fixture.split_change(&change)[0].encode();
    let [_, reply] = DISPATCHERS.map(|device| {
        fixture.execute_steps(step_count);
        let input = create_input(device, 100, InputKind::Command, &payload);
        let height = fixture.replica.last_batch.height;
        fixture.execute_input(edit_header(&input, |it| it.reference_height = height))
    });
    matches!(reply, ClusterReply::Current { .. })
}

#[test]
fn a_change_that_only_raises_the_window_is_confirmed_within_the_new_one_up_to_the_default() {
    for (version, window_ms, step_count, expected) in [
        (V3, 60_000, 60, true),
        (V4, 60_000, 60, true),
        (V4, 10_000, 13, false),
        (V5, 60_000, 60, true),
        (V6, 60_000, 60, true),
        (V3, 10_000, 10, true),
        (V5, 10_000, 10, true),
        (V6, 10_000, 10, true),
        (V3, 10_000, 13, false),
        (V5, 10_000, 13, false),
        (V6, 10_000, 13, false),
        (V3, 3_600_000, 63, false),
        (V5, 3_600_000, 63, false),
        (V6, 3_600_000, 63, false),
        (V2, 60_000, 60, false),
    ] {
        let is_applied = confirm_after_shortest_window(version, step_count, |amendment| {
            amendment.parameters.confirmation_window_ms = window_ms;
        });
        assert_eq!(is_applied, expected, "{window_ms} ms, {step_count} steps");
    }
}

#[test]
fn a_raised_window_prolongs_no_proposal_that_changes_anything_else() {
    let edits: [fn(&mut Amendment); 3] = [
        |amendment| amendment.parameters.removal_wait_ms += 1,
        |amendment| amendment.device_counts[1] += 1,
        |amendment| {
            amendment.replica = Some(ReplicaChange {
                index: ReplicaId::FIRST,
                public_key: None,
                addresses: None,
                implementation: Some("records".into()),
            })
        },
    ];
    for (edit, step_count) in edits.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        let is_applied = confirm_after_shortest_window(V6, step_count, |amendment| {
            amendment.parameters.confirmation_window_ms = 60_000;
            edit(amendment);
        });
        assert_eq!(is_applied, step_count == 1);
    }
}

#[test]
fn one_change_adds_at_most_65536_trains_and_65536_dispatchers() {
    for class_index in [1, 2] {
        for (version, added_count, is_refused) in [
            (V3, 65_536, false),
            (V5, 65_536, false),
            (V6, 65_536, false),
            (V3, 65_537, true),
            (V5, 65_537, true),
            (V6, 65_537, true),
            (V2, 65_537, false),
        ] {
            let mut fixture = Fixture::start_with_rules(get_tables(), version);
            let change = fixture.prepare_change(LayoutChange::default(), |amendment| {
                amendment.device_counts[class_index] += added_count;
            });
            match fixture.confirm_change(&change) {
                ClusterReply::Refused(ChangeRefusal::InvalidRoster) if is_refused => {}
                ClusterReply::Current { .. } if !is_refused => {}
                reply => panic!("added_count={added_count} reply={reply:?}"),
            }
        }
    }
}

#[test]
fn rotating_a_dispatchers_keys_deletes_its_proposals() {
    for implementation in Implementation::list_all() {
        for (version, generation) in [
            (V2, 1),
            (V3, 0),
            (V3, 1),
            (V4, 0),
            (V4, 1),
            (V5, 0),
            (V6, 0),
            (V5, 1),
            (V6, 1),
        ] {
            let mut fixture = Fixture::start_with_rules(implementation.clone(), version);
            let change = fixture.prepare_change(LayoutChange::default(), |_| {});
            let removal = Command::BeginRemoval { train: TrainId(0) };
            fixture.propose_change(0, &change);
            fixture.send_command::<CommandReply>(0, &removal);
            let open = create_open(DISPATCHERS[0], 1 - u32::from(generation), 2);
            (fixture.replica)
                .execute_batch([edit_header(&open, |header| header.generation = generation)]);
            let is_kept = version == V2 || generation == 0;
            let reply: CommandReply = fixture.send_command(1, &removal);
            assert_eq!(reply == CommandReply::Applied, is_kept);
            let reply = fixture.propose_change(1, &change);
            assert_eq!(reply != ClusterReply::AwaitingConfirmation, is_kept);
        }
    }
}

#[test]
fn a_lagging_replica_keeps_serving_the_gateway_of_an_added_device() {
    let [mut current, mut lagging] = [(); 2].map(|()| Fixture::start(get_tables()));
    let change = current.prepare_change(LayoutChange::default(), |it| it.device_counts[1] += 1);
    current.apply_change(&change);
    let open = create_open(current.get_device(DeviceClass::Train(3)), 0, 1);
    let report = create_report(1, 2, SensorState::Occupied);
    let connection = lagging.replica.connect();
    let frames = [&open, &report].map(|input| connection.encode_frame(input));
    (lagging.replica.send_bytes(connection, &frames.concat())).unwrap();
    assert_eq!(lagging.replica.pool, std::slice::from_ref(&report));
    assert!(
        lagging
            .replica
            .exchange_input(connection, &report)
            .is_some()
    );
    lagging.apply_change(&change);
    lagging.replica.read_bytes(connection);
    assert!(lagging.replica.exchange_input(connection, &open).is_some());
}

#[test]
fn a_lagging_replica_of_a_recovered_epoch_derives_the_secret_of_an_added_device() {
    let mut replica = Replica::start();
    let mut identity = replica.deployment.get_identity(REPLICA);
    let cluster = Arc::make_mut(&mut identity.cluster);
    cluster.epoch = 1;
    cluster.inheritance = Some(Inheritance {
        first_epoch: 1,
        link_digests: Vec::new(),
        ancestors: Vec::new(),
        retired_keys: Vec::new(),
    });
    replica.endpoints =
        [0, 1].map(|it| DeviceEndpoint::new(identity.clone(), get_master_secret(REPLICA), it));
    let added_device = ROSTER.sensor_count + ROSTER.train_count + ROSTER.dispatcher_count;
    let (open, connection) = (create_open(added_device, 0, 1), replica.connect());
    let secrets = DeviceSecrets::new(get_master_secret(REPLICA), &[(ROSTER, 1)]);
    let key = (secrets.get_secret(open.header.device)).derive_key(open.header.device, 0);
    let mut frame = Vec::new();
    vumara_protocol::frame::write_input_frame(&mut frame, &open, &key, connection.challenge);
    replica.send_bytes(connection, &frame).unwrap();
    assert_eq!(replica.pool, []);
}

#[test]
fn a_replica_serves_no_key_before_it_has_the_inherited_links() {
    let mut fixture = Fixture::start(get_tables());
    let mut identity = fixture.replica.deployment.get_identity(REPLICA);
    Arc::make_mut(&mut identity.cluster).inheritance = Some(Inheritance {
        first_epoch: 1,
        link_digests: vec![Digest::default()],
        ancestors: Vec::new(),
        retired_keys: Vec::new(),
    });
    fixture.replica.endpoints =
        [0, 1].map(|it| DeviceEndpoint::new(identity.clone(), get_master_secret(REPLICA), it));
    let is_key_served = |replica: &mut Replica| {
        let (connection, mut frame) = (replica.connect(), Vec::new());
        vumara_protocol::frame::KeyRequestFrame::write_frame(&mut frame, &[(DeviceId(0), 0)]);
        replica.send_bytes(connection, &frame).unwrap();
        !replica.read_bytes(connection).is_empty()
    };
    assert!(!is_key_served(&mut fixture.replica));
    let change = fixture.prepare_change(LayoutChange::default(), |it| it.device_counts[1] += 1);
    fixture.apply_change(&change);
    assert!(is_key_served(&mut fixture.replica));
}

#[test]
fn a_host_without_a_key_that_never_reads_gets_few_links() {
    let mut fixture = Fixture::start(get_tables());
    let change = fixture.prepare_change(LayoutChange::default(), |it| it.device_counts[1] += 1);
    fixture.apply_change(&change);
    let (replica, mut request) = (&mut fixture.replica, Vec::new());
    vumara_protocol::frame::write_link_request_frame(&mut request, 1);
    let connection = replica.connect();
    for _ in 0..100 {
        replica.now += vumara_execution::RATE_WINDOW_US;
        replica.send_bytes(connection, &request.repeat(64)).unwrap();
    }
    let unsent_count = replica.read_bytes(connection).len();
    assert!((1..16 << 10).contains(&unsent_count), "{unsent_count}");
    replica.now += vumara_execution::RATE_WINDOW_US;
    replica.send_bytes(connection, &request).unwrap();
    assert!(!replica.read_bytes(connection).is_empty());
}

#[test]
fn a_change_does_not_build_the_indexes_of_the_restrictions_again() {
    for implementation in Implementation::list_all() {
        let restore_count = Arc::new(AtomicUsize::new(0));
        let counter = restore_count.clone();
        let mut fixture = Fixture::start(implementation.wrap(move |authority, _| {
            counter.fetch_add(1, Ordering::Relaxed);
            authority
        }));
        let earlier_count = restore_count.load(Ordering::Relaxed);
        fixture.replace_block(1, split_block(1));
        assert_eq!(restore_count.load(Ordering::Relaxed), earlier_count);
    }
}

#[test]
fn a_higher_report_age_makes_no_block_recently_released() {
    let mut fixture = Fixture::start(get_tables());
    fixture.execute_steps(20);
    fixture.apply_change(
        &fixture.prepare_change(LayoutChange::default(), |amendment| {
            amendment.parameters.report_max_age_ms = 60_000;
        }),
    );
    let state = fixture.get_state();
    let mut snapshot = state.export_snapshot().unwrap();
    assert_eq!(snapshot.releases.len(), 8);
    state.retain_recent_releases(&mut snapshot);
    assert_eq!(snapshot.releases, []);

    fixture.request_blocks(TRAINS[0], &[]);
    let mut snapshot = fixture.get_state().export_snapshot().unwrap();
    fixture.get_state().retain_recent_releases(&mut snapshot);
    assert_eq!(
        Vec::from_iter(snapshot.releases.iter().map(|it| it.block)),
        [BlockId(0)]
    );
}
