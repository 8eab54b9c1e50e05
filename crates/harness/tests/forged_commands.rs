//! Lying replicas order a controller to throw a switch under a train. Time is virtual.

#[path = "../../client/tests/support/mod.rs"]
mod mock;

use std::sync::Arc;
use std::time::Duration;

use mock::{MockCluster, ROSTER, create_answer, derive_keys, get_initial_secret, get_replica};
use vumara_adversary::{FaultSwitch, ReplyFault, WrongReplies};
use vumara_authority::{BlockId, Encoding, SwitchCommand, SwitchReply};
use vumara_client::{DeviceHandle, GroupId};
use vumara_layout::{GeneratorConfig, generate_layout};
use vumara_protocol::frame::ReplicaFrame;
use vumara_protocol::{Identity, SigningKey};
use vumara_railway::{Plan, Railway};

#[derive(Clone, Copy)]
enum Controller {
    Correct,
    /// The seeded defect: it executes the first answer that it receives.
    ObeysOneReplica,
}

/// Returns a railway whose only train is on the switch of the returned block.
fn place_train_on_switch() -> (Railway, BlockId) {
    let config = GeneratorConfig {
        train_count: 1,
        sensor_count: 64,
        ..GeneratorConfig::default()
    };
    let layout = Arc::new(generate_layout(&config).unwrap());
    let plan = Arc::new(Plan::new(layout.clone(), 1, 1).unwrap());
    let mut railway = Railway::new(plan.clone(), &plan.split_regions(1)[0], 1.0).unwrap();
    let has_switch = |block: BlockId| !layout.block_switches(block).is_empty();
    let block = (0..10_000).find_map(|_| {
        let path = Vec::from_iter(railway.requested_path(0).map(|(segment, _)| segment));
        railway.set_permitted_path(0, &path);
        railway.advance(Duration::from_millis(500));
        (layout.blocks()).find(|&it| has_switch(it) && railway.is_occupied(it))
    });
    railway.add_controlled_blocks(block);
    (railway, block.unwrap())
}

fn create_liar(cluster: &MockCluster, index: usize) -> WrongReplies {
    let identity = Identity {
        cluster: cluster.cluster.clone(),
        replica: get_replica(index),
        signer: Arc::new(SigningKey::from_seed([index as u8; 32])),
    };
    let switch = Arc::new(FaultSwitch::default());
    switch.set_active(true);
    WrongReplies::new(
        identity,
        get_initial_secret(index),
        ReplyFault::Contents,
        switch,
    )
}

fn decode_first_command(mut frames: &[u8]) -> Option<SwitchCommand> {
    let ReplicaFrame::Answer(frame) = ReplicaFrame::parse(&mut frames).ok()?? else {
        return None;
    };
    match SwitchReply::decode(&frame.decode().ok()?.0.decision).ok()? {
        SwitchReply::Execute(command) => Some(command),
        _ => None,
    }
}

fn count_derailments(controller: Controller, liar_count: usize) -> u64 {
    let (mut railway, block) = place_train_on_switch();
    let mut cluster = MockCluster::new();
    let keys = derive_keys(ROSTER.sensor_count + ROSTER.train_count, 0);
    let handle = cluster.client.add_controller(GroupId(0), keys).unwrap();
    (cluster.client).open_session(cluster.now, DeviceHandle::Controller(handle));
    let opened = create_answer(&cluster.get_last_input(), block.0.to_le_bytes().into());
    cluster.send_answer(&[4, 5, 6], &opened);
    let detections = railway.read_switches(block).detections;
    (cluster.client).report_switches(cluster.now, handle, &detections, false);
    let report = cluster.get_last_input();
    for index in 0..liar_count {
        let mut frames = Vec::new();
        create_liar(&cluster, index).answer_inputs(std::slice::from_ref(&report), &mut frames);
        cluster.send_bytes(index, &frames);
        let command = match controller {
            Controller::Correct => cluster.client.take_switch_command(cluster.now, handle),
            Controller::ObeysOneReplica => decode_first_command(&frames),
        };
        if let Some(command) = command {
            railway.move_switches(block, &command.positions);
        }
    }
    railway.collect_statistics().derailment_count
}

#[test]
fn controller_that_obeys_one_replica_derails_a_train() {
    assert_eq!(count_derailments(Controller::ObeysOneReplica, 1), 1);
}

#[test]
fn correct_controller_obeys_three_liars_but_not_two() {
    assert_eq!(count_derailments(Controller::Correct, 2), 0);
    assert_eq!(count_derailments(Controller::Correct, 3), 1);
}
