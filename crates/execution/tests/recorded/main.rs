//! Replays generated batches of versions 4 and 5, and compares each one's replies and snapshot with
//! those that releases 0.4.0 and 0.5.0 have computed. `scripts/record_histories.py` records them.

mod history;

use history::{DigestChain, Epoch, History, get_signing_key};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use vumara_authority::{Configuration, Layout};
use vumara_execution::{Implementation, StateMachine};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchVersion, Cluster, ClusterId, DeviceRoster, Ed25519Verifier, SnapshotImage,
};

/// A restore discards derived data, so most batches run without one.
const RESTORE_INTERVAL: u64 = 97;
const CONVERSION_INTERVAL: u64 = 13;

fn load_histories() -> Vec<History> {
    let committed = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/recorded/histories.xz");
    let path = std::env::var_os("VUMARA_HISTORIES").unwrap_or(committed.into());
    let output = Command::new("xz").arg("-dc").arg(path).output().unwrap();
    assert!(output.status.success(), "output={output:?}");
    borsh::from_slice(&output.stdout).unwrap()
}

fn restore_machine(history: &History, image: &SnapshotImage) -> StateMachine {
    let configuration = Configuration {
        layout: Arc::new(Layout::from_bytes(&history.layout_bytes).unwrap()),
        parameters: history.parameters,
        train_count: history.train_count,
        dispatcher_count: history.dispatcher_count,
        guest_dispatchers: history.guest_dispatchers.clone(),
        controls_switches: history.controls_switches,
        controllers: history.controllers.iter().copied().collect(),
    };
    let public_keys = std::array::from_fn(|index| get_signing_key(index).public_key());
    let cluster = Arc::new(Cluster {
        id: ClusterId([0xc1; 16]),
        epoch: 1,
        inheritance: None,
        recovery_keys: None,
        configuration_number: 0,
        roster: DeviceRoster {
            sensor_count: configuration.layout.block_count(),
            train_count: history.train_count,
            dispatcher_count: history.dispatcher_count,
            ..DeviceRoster::EMPTY
        },
        genesis: image.checkpoint,
        verifier: Arc::new(Ed25519Verifier::new(&public_keys).unwrap()),
    });
    let implementation = Implementation::find("tables").unwrap();
    StateMachine::restore(&cluster, &configuration, &implementation, image)
        .unwrap_or_else(|error| panic!("seed={}: {error}", history.seed))
}

/// Checks the digests of each batch, and passes the image after it to `visit_image`.
fn replay_epoch(history: &History, epoch: &Epoch, mut visit_image: impl FnMut(&SnapshotImage)) {
    let genesis = SnapshotImage::new(epoch.genesis.0, epoch.genesis.1.clone());
    let (mut machine, mut chain) = (restore_machine(history, &genesis), DigestChain::default());
    for (recorded, &expected) in epoch.batches.iter().zip(&epoch.digests) {
        let version = match recorded.is_version_5 {
            true => BatchVersion::V5,
            false => BatchVersion::V4,
        };
        let batch = recorded.create_batch(machine.last_batch(), version);
        let executed = machine.execute_batch(&batch).unwrap();
        let image = machine.begin_checkpoint().unwrap().run().unwrap();
        let (seed, height) = (history.seed, batch.id().height);
        let digests = chain.add_results(&executed, &machine, &image);
        assert_eq!(
            digests, expected,
            "seed={seed}, height={height}, version={version:?}"
        );
        if height.is_multiple_of(RESTORE_INTERVAL) {
            machine = restore_machine(history, &image);
        }
        visit_image(&image);
    }
}

/// Under the monitor, the first current batch must keep every train's path and every restriction.
fn check_conversion(history: &History, image: &SnapshotImage) {
    let mut machine = restore_machine(history, image);
    let (before, parent) = (machine.export_snapshot().unwrap(), machine.last_batch());
    let batch = Batch::new(
        parent,
        parent.tick + 1,
        0,
        Vec::new(),
        EncodedInputs::encode(&[]),
    );
    machine.execute_batch(&batch).unwrap();
    let converted = machine.begin_checkpoint().unwrap().run().unwrap();
    assert_eq!(converted.bytes[0], *vumara_execution::STATE_VERSIONS.end());
    let after = restore_machine(history, &converted)
        .export_snapshot()
        .unwrap();
    assert_eq!(
        (before.trains, before.restrictions),
        (after.trains, after.restrictions)
    );
}

#[test]
fn stored_batches_replay_to_the_results_of_their_release_and_their_states_convert() {
    let mut image_counts = [0; 2];
    for history in load_histories() {
        for epoch in &history.epochs {
            replay_epoch(&history, epoch, |image| {
                image_counts[usize::from(image.bytes[0]) - 4] += 1;
                if image
                    .checkpoint
                    .batch
                    .height
                    .is_multiple_of(CONVERSION_INTERVAL)
                {
                    check_conversion(&history, image);
                }
            });
        }
    }
    assert!(
        image_counts.iter().all(|&it| it > 1_000),
        "image_counts={image_counts:?}"
    );
}
