//! Registers a train on one block of a running cluster, obtains the next block, and deregisters.
//!
//! `cargo run -p vumara-client --example move_train -- CLUSTER_DIRECTORY`
//!
//! It takes over the sessions of the first train and of two sensors, so nothing else may run them.

use std::error::Error;
use std::time::Duration;

use vumara_authority::{Request, SegmentId, SensorState};
use vumara_client::{SensorClient, ServiceConfig, TrainClient};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};

const TIMEOUT: Duration = Duration::from_secs(10);

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args_os()
        .nth(1)
        .ok_or("usage: move_train CLUSTER_DIRECTORY")?;
    let directory = ClusterDirectory(path.into());
    let cluster = ClusterConfig::load(&directory.get_cluster_file())?;
    let service = ServiceConfig::from(&cluster);
    let layout = cluster.load_layout()?;
    let path: Vec<SegmentId> = (0..layout.segment_count())
        .map(SegmentId)
        .find_map(|first| Some(vec![first, layout.successors(first).next()?]))
        .ok_or("the layout has no two connected blocks")?;

    let mut train_keys = read_device_keys(&directory.get_train_key_file(), cluster.cluster_id)?;
    let mut train = TrainClient::connect(&service, &layout, train_keys.swap_remove(0), TIMEOUT)?;

    // A train relies only on reports that follow its first answer.
    let sensor_keys = read_device_keys(&directory.get_sensor_key_file(), cluster.cluster_id)?;
    let mut sensors = SensorClient::new(&service, sensor_keys)?;
    // The first states open the sessions, and a `Clear` from before its session may count as expired.
    for _ in 0..2 {
        sensors.set_state(layout.segment_block(path[0]), SensorState::Occupied)?;
        sensors.set_state(layout.segment_block(path[1]), SensorState::Clear)?;
        sensors.wait_until_acknowledged(TIMEOUT)?;
    }

    for request in [
        Request::Register {
            path: path[..1].to_vec(),
        },
        Request::Move {
            path: path.clone(),
            marks: 0b10,
        },
        Request::Move {
            path: Vec::new(),
            marks: 0,
        },
    ] {
        let answer = train.send_request(&request, TIMEOUT)?;
        let signers: Vec<_> = answer
            .certificate
            .proofs
            .iter()
            .map(|proof| proof.replica.index())
            .collect();
        let permitted = train.get_permitted_path(&[path[0]]);
        println!(
            "{:?}, signed by replicas {signers:?}: may move on {} blocks",
            answer.reply.outcome,
            permitted.len()
        );
    }
    Ok(())
}
