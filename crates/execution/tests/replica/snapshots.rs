//! The replica snapshot: canonical, validated, and isolated from later batches.

use crate::driver::{Replica, get_tables};
use crate::inputs::*;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use std::sync::Arc;
use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::{
    BlockId, Command, Device, Encoding, Restriction, RestrictionId, Snapshot, TrainId,
};
use vumara_consensus::ExecutionEvent;
use vumara_execution::{ExecutionError, Implementation, SnapshotWork, StateMachine};
use vumara_protocol::{BatchVersion, DeviceId, DeviceRoster, Input, SnapshotImage, get_layout_tag};

/// Draws one input for `device`, mostly of its current session.
fn draw_input(rng: &mut ChaCha8Rng, state: &StateMachine, device: u32) -> Input {
    let (generation, session) = state.get_session(DeviceId(device)).unwrap();
    let sequence = state.last_batch().height as u32 + rng.random_range(1..4);
    let block = rng.random_range(0..ROSTER.sensor_count);
    let input = if session == 0 || rng.random_ratio(1, 20) {
        create_open(device, 0, rng.random())
    } else if device < ROSTER.sensor_count {
        let states = [Clear, Clear, Clear, Occupied, Occupied, Disturbed];
        create_report(device, sequence, states[rng.random_range(0..6)])
    } else if TRAINS.contains(&device) {
        match rng.random_range(0..4) {
            0 => create_registration(device, sequence, block),
            length => create_move(device, sequence, &[block, block + 1, block + 2][..length]),
        }
    } else {
        let (id, blocks) = (RestrictionId(block), vec![BlockId(block)]);
        let restriction = Restriction::StopBlocks { blocks };
        let targets = [Device::Sensor(BlockId(1)), Device::Train(TrainId(1))];
        let command = match rng.random_range(0..8) {
            index @ 0..2 => Command::RevokeKeys {
                device: targets[index],
            },
            2..5 => Command::Impose { id, restriction },
            _ => Command::Lift { id },
        };
        create_command(device, sequence, &command)
    };
    edit_header(&input, |header| {
        header.generation = generation;
        header.session = session + u32::from(rng.random_ratio(1, 20));
        header.reference_height = state
            .last_batch()
            .height
            .wrapping_sub(rng.random_range(0..9));
    })
}

fn draw_batch(rng: &mut ChaCha8Rng, replica: &Replica) -> Vec<Input> {
    let state = replica.executor.state().unwrap();
    let mut devices: Vec<_> = (0..ROSTER.device_count()).collect();
    devices.retain(|_| rng.random_bool(0.5));
    let inputs = devices.iter().map(|&device| draw_input(rng, state, device));
    inputs.collect()
}

fn get_last_result(replica: &Replica) -> Option<u64> {
    match replica.events.last() {
        Some(ExecutionEvent::Executed { result, .. }) => *result,
        event => panic!("event={event:?}"),
    }
}

fn restore_bytes(replica: &Replica, bytes: &[u8]) -> Result<StateMachine, ExecutionError> {
    let image = SnapshotImage::new(replica.last_batch, bytes.to_vec());
    StateMachine::restore(
        &replica.deployment.cluster,
        &replica.deployment.configuration,
        &get_tables(),
        &image,
    )
}

#[test]
fn every_implementation_continues_from_the_snapshot_of_every_other() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut reference = Replica::start();
    let mut replicas: Vec<_> = (Implementation::list_all().into_iter())
        .map(|implementation| Replica::start_with(ROSTER, implementation))
        .collect();
    for round in 0..40 {
        for _ in 0..20 {
            let inputs = draw_batch(rng, &reference);
            reference.execute_batch(inputs.clone());
            for replica in &mut replicas {
                replica.execute_batch(inputs.clone());
                assert_eq!(get_last_result(replica), get_last_result(&reference));
            }
        }
        let expected = reference.take_snapshot();
        let images: Vec<_> = replicas.iter_mut().map(Replica::take_snapshot).collect();
        for (index, replica) in replicas.iter_mut().enumerate() {
            assert_eq!(images[index].bytes, expected.bytes, "index={index}");
            replica.restore_image(images[(index + round) % images.len()].clone());
            for device in (0..ROSTER.device_count()).map(DeviceId) {
                let [restored, original] =
                    [&*replica, &reference].map(|replica| replica.executor.state().unwrap());
                let answer = restored.get_last_answer(device);
                assert_eq!(answer, original.get_last_answer(device));
            }
        }
    }
    let state = reference.executor.state().unwrap();
    assert!(state.get_session(DeviceId(TRAINS[1])).unwrap().0 > 1);
}

#[test]
fn idle_session_of_a_train_is_small_and_keeps_its_answer() {
    let roster = DeviceRoster {
        train_count: 1_000,
        ..ROSTER
    };
    let mut replica = Replica::start_with(roster, get_tables());
    let tag = get_layout_tag(&replica.deployment.configuration.layout.digest());
    let opens = Vec::from_iter((0..roster.train_count).map(|train| {
        let header = create_open(TRAINS[0] + train, 0, u64::MAX / 3 + u64::from(train)).header;
        Input::new(header, &tag)
    }));
    let genesis = replica.deployment.genesis.clone();
    let mut state = restore_bytes(&replica, &genesis.bytes).unwrap();
    let executed = (state.execute_batch(&replica.create_batch(opens))).unwrap();
    let image = state.begin_checkpoint().unwrap().run().unwrap();
    let added_byte_count = image.bytes.len() - genesis.bytes.len();
    assert!(
        added_byte_count < 16_000,
        "added_byte_count={added_byte_count}"
    );

    replica.last_batch = image.checkpoint.batch;
    let restored = restore_bytes(&replica, &image.bytes).unwrap();
    assert_eq!(executed.iter_answers().count(), 1_000);
    for (_, expected) in executed.iter_answers() {
        for state in [&state, &restored] {
            assert_eq!(
                state.get_last_answer(expected.device).as_deref(),
                Some(expected)
            );
        }
    }
    assert_eq!(restored.begin_checkpoint().unwrap().run().unwrap(), image);
}

#[test]
fn genesis_is_reproduced_by_a_checkpoint() {
    let replica = Replica::start();
    let job = replica.executor.state().unwrap().begin_checkpoint();
    assert_eq!(job.unwrap().run().unwrap(), *replica.deployment.genesis);
}

#[test]
fn encoding_is_stable() {
    let create_image = |version| {
        Replica::start()
            .with_version(version)
            .populate()
            .take_snapshot()
    };
    let image = create_image(BatchVersion::V2);
    let header = "02 080000000300000002000000 0400000000000000 0668e5cf8b010000";
    let clock = "0000000000000000 0000000000000000 01000000 0000000000000000";
    // Occupied in session 1 with sequence 1, 2 batches and 4 ms earlier, referring to the batch before that.
    let first_sensor = "45 01 01 03 07 01";
    let expected = hex::decode([header, clock, first_sensor].concat().replace(' ', "")).unwrap();
    assert_eq!(image.bytes[..expected.len()], expected);
    assert_eq!(
        image.checkpoint.root.to_string(),
        "63ec35d97dd4ad2f8cecb9bb029f24241b03e4e931c173dc2b2b2d71727118a3"
    );
    let version_3_image = create_image(BatchVersion::V3);
    assert_eq!(version_3_image.bytes, [&[3], &image.bytes[1..]].concat());
}

#[test]
fn job_is_isolated_from_later_batches_and_restores() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let mut replica = Replica::start().populate();
    let mut jobs = Vec::new();
    for round in 0..12 {
        let state = replica.executor.state().unwrap();
        let [immediate, deferred, _dropped] = [(); 3].map(|()| state.begin_checkpoint().unwrap());
        jobs.push((deferred, immediate.run().unwrap()));
        if round == 6 {
            replica.restore_image(replica.deployment.genesis.clone());
        }
        for _ in 0..5 {
            let inputs = draw_batch(rng, &replica);
            replica.execute_batch(inputs);
        }
    }
    for (job, expected) in jobs {
        assert_eq!(job.batch(), expected.checkpoint.batch);
        assert_eq!(job.run().unwrap(), expected);
    }
}

#[test]
fn job_on_another_thread_is_isolated_from_concurrent_batches() {
    let roster = DeviceRoster {
        sensor_count: 150_000,
        ..ROSTER
    };
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let mut replica = Replica::start_with(roster, get_tables());
    let (header, layout) = (
        create_open(0, 0, 1).header,
        replica.deployment.configuration.layout.digest(),
    );
    let open = Input::new(header, &vumara_protocol::get_layout_tag(&layout));
    replica.execute_batch(
        (0..roster.sensor_count)
            .map(|device| edit_header(&open, |header| header.device.0 = device)),
    );
    for _ in 0..5 {
        let state = replica.executor.state().unwrap();
        let [immediate, concurrent] = [(); 2].map(|()| state.begin_checkpoint().unwrap());
        let expected = immediate.run();
        let thread = std::thread::spawn(|| concurrent.run());
        while !thread.is_finished() {
            let sequence = replica.last_batch.height as u32;
            let devices = (rng.random_range(0..500)..roster.sensor_count).step_by(500);
            replica.execute_batch(devices.map(|device| create_report(device, sequence, Clear)));
        }
        assert_eq!(thread.join().unwrap().unwrap(), expected.unwrap());
    }
}

#[test]
fn altered_snapshot_is_refused_or_is_canonical() {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    let mut replica = Replica::start().populate();
    for _ in 0..30 {
        let inputs = draw_batch(rng, &replica);
        replica.execute_batch(inputs);
    }
    let bytes = replica.take_snapshot().bytes.clone();
    for length in 0..bytes.len() {
        assert!(restore_bytes(&replica, &bytes[..length]).is_err());
    }
    assert!(restore_bytes(&replica, &[&bytes[..], &[0]].concat()).is_err());
    // A checkpoint takes the header's height and time from its batch, not from the restored header.
    let reference_bytes = 13..29;
    for bit_index in (0..8 * bytes.len()).filter(|bit| !reference_bytes.contains(&(bit / 8))) {
        let mut altered = bytes.clone();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        if let Ok(state) = restore_bytes(&replica, &altered) {
            let image = state.begin_checkpoint().unwrap().run().unwrap();
            assert_eq!(image.bytes, altered, "bit_index={bit_index}");
        }
    }
}

#[test]
fn snapshot_of_another_version_or_roster_stops_the_replica_with_the_cause() {
    let mut replica = Replica::start();
    for (byte_index, expected) in [(0, "version=7, expected 1"), (5, "train_count: 7")] {
        let mut bytes = replica.deployment.genesis.bytes.clone();
        bytes[byte_index] = 7;
        replica.restore_image(Arc::new(SnapshotImage::new(replica.last_batch, bytes)));
        let event = format!("{:?}", replica.events.last().unwrap());
        assert!(
            event.starts_with("Failed") && event.contains(expected),
            "{event}"
        );
        assert!(!replica.executor.is_replying());
    }
}

#[test]
fn last_key_generation_and_last_session_number_open_nothing() {
    let mut replica = Replica::start();
    let (connection, genesis) = (replica.connect(), replica.deployment.genesis.clone());
    let last_generation = "20 ffff03";
    let last_session = "40 feffffff0f 00 02 00 00";
    let entries = hex::decode([last_generation, last_session].concat().replace(' ', "")).unwrap();
    let snapshot = Snapshot::genesis(&replica.deployment.configuration).encode();
    let offset = genesis.bytes.len() - snapshot.len() - ROSTER.device_count() as usize;
    let bytes = [
        &genesis.bytes[..offset],
        &entries,
        &genesis.bytes[offset + 2..],
    ]
    .concat();
    replica.restore_image(Arc::new(SnapshotImage::new(replica.last_batch, bytes)));
    let opens = [
        edit_header(&create_open(0, 0, 1), |header| header.generation = u16::MAX),
        create_open(1, u32::MAX, 1),
    ];
    let outcomes = opens.map(|open| replica.exchange_input(connection, &open).unwrap().outcome);
    use vumara_protocol::Outcome::{KeysRevoked, SessionMismatch};
    assert_eq!(outcomes, [KeysRevoked, SessionMismatch]);
}

#[test]
fn fetched_snapshot_is_saved_first_and_replaces_the_jobs_up_to_its_height() {
    for has_later_job in [false, true] {
        let (mut replica, mut work) = (Replica::start(), SnapshotWork::default());
        work.add_job(replica.begin_checkpoint());
        let image = replica.take_snapshot();
        work.fetched_image = Some(image.clone());
        let mut expected = vec![image.checkpoint.batch];
        if has_later_job {
            work.add_job(replica.begin_checkpoint());
            expected.push(replica.last_batch);
        }
        let images = std::iter::from_fn(|| work.take_round().into_image());
        assert_eq!(
            Vec::from_iter(images.map(|it| it.checkpoint.batch)),
            expected
        );
    }
}

#[test]
fn revoked_observers_outlast_a_snapshot_and_a_recovery() {
    let mut replica = Replica::start().populate();
    let statements = vumara_protocol::OwnerStatements {
        revoked_observers: vec![3, 9],
        ..Default::default()
    };
    let batch =
        vumara_protocol::Batch::clone(&replica.create_batch([])).with_statements(statements);
    replica.last_batch = batch.id();
    replica.submit_batch(batch.into(), false);
    let image = replica.take_snapshot();
    let (cluster, configuration) = (
        &replica.deployment.cluster,
        &replica.deployment.configuration,
    );
    let restore_state = |image| {
        vumara_execution::StateMachine::restore(cluster, configuration, &get_tables(), image)
            .unwrap()
    };
    let recovery = vumara_authority::Recovery {
        epoch: 2,
        may_have_lost_answers: true,
        fence_duration_ms: 1,
    };
    let genesis = restore_state(&image)
        .create_epoch_genesis(recovery)
        .unwrap();
    assert_eq!(*restore_state(&genesis).revoked_observers(), [3, 9].into());
}
