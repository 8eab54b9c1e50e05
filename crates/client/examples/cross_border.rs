//! Registers a train before a border of a running network, obtains the block beyond it, and deregisters.
//!
//! `cargo run -p vumara-client --example cross_border -- NETWORK_DIRECTORY`
//!
//! It takes over the sessions of the first train and of two sensors, so nothing else may run them.

use std::error::Error;
use std::time::Duration;

use vumara_authority::{SensorState, TrainId};
use vumara_client::{NetworkRequest, NetworkServiceConfig, NetworkTrainClient, SensorClient};
use vumara_config::{NetworkDirectory, read_device_keys};
use vumara_layout::NetworkSegment;

const TIMEOUT: Duration = Duration::from_secs(10);

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args_os().nth(1);
    let directory = NetworkDirectory(path.ok_or("usage: cross_border NETWORK_DIRECTORY")?.into());
    let config = NetworkServiceConfig::load(&directory.0)?;
    let network = &config.network;
    let border = (network.borders().first()).ok_or("the network has no border")?;
    let [first, second] = border.entries.map(|(area, entry)| {
        let segment = network.area_layout(area).entered_segments(entry).next();
        NetworkSegment::from((area, segment.expect("a border adjoins a block")))
    });
    let path = vec![network.segment_reverse(first), second];

    let keys = config.read_train_keys(&directory.get_train_key_file(), TrainId(0))?;
    let mut train = NetworkTrainClient::connect(&config, keys, TIMEOUT)?;

    for (&segment, state) in path.iter().zip([SensorState::Occupied, SensorState::Clear]) {
        // A train relies only on reports that follow its first answer from their area.
        train.wait_for_session(segment.area, TIMEOUT)?;
        let service = &config.services[segment.area.index()];
        let files = directory.get_area_directory(network.area_name(segment.area));
        let keys = read_device_keys(&files.get_sensor_key_file(), service.cluster.id)?;
        let mut sensors = SensorClient::new(service, keys)?;
        // The first state opens the session, and a `Clear` from before its session may count as expired.
        for _ in 0..2 {
            sensors.set_state(network.segment_block(segment).block, state)?;
            sensors.wait_until_acknowledged(TIMEOUT)?;
        }
    }

    for request in [
        NetworkRequest::Register {
            path: path[..1].to_vec(),
        },
        NetworkRequest::Move {
            path: path.clone(),
            marks: 0b11,
        },
        NetworkRequest::Move {
            path: Vec::new(),
            marks: 0,
        },
    ] {
        for (area, answer) in train.send_request(&request, TIMEOUT)?.replies {
            println!("{}: {:?}", network.area_name(area), answer.reply.outcome);
        }
        let permitted = train.get_permitted_path(&[path[0]]);
        println!("may move on {} blocks", permitted.len());
    }
    Ok(())
}
