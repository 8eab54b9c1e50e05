//! Train 0 of a network, for the scripts in `tests/cases`: `piped_network_train NETWORK_DIRECTORY`.
//!
//! A line of standard input is a path, as a JSON list of pairs of area and segment. The first is
//! registered, a later one is requested up to its end, and an empty one sends nothing. The train stands
//! on the path's first segment. After each line it serves its connections, and prints the permitted pairs.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use vumara_authority::{SegmentId, TrainId};
use vumara_client::{NetworkRequest, NetworkServiceConfig, NetworkTrainClient};
use vumara_layout::{AreaId, NetworkSegment};

const TIMEOUT: Duration = Duration::from_secs(30);

fn main() -> Result<()> {
    let argument = std::env::args().nth(1);
    let directory =
        PathBuf::from(argument.context("usage: piped_network_train NETWORK_DIRECTORY")?);
    let config = NetworkServiceConfig::load(&directory)?;
    let keys = config.read_train_keys(&directory.join("trains.keys"), TrainId(0))?;
    let mut train = NetworkTrainClient::connect(&config, keys, TIMEOUT)?;
    let mut occupied = None;
    for line in std::io::stdin().lines() {
        let pairs: Vec<(u32, u32)> = serde_json::from_str(&line?)?;
        let path = Vec::from_iter(pairs.iter().map(|&(area, segment)| NetworkSegment {
            area: AreaId(area),
            segment: SegmentId(segment),
        }));
        if let Some(&rear) = path.first() {
            let marks = 1 << (path.len() - 1);
            let request = match occupied.replace(rear) {
                None => NetworkRequest::Register { path },
                Some(_) => NetworkRequest::Move { path, marks },
            };
            train.send_request(&request, TIMEOUT)?;
        }
        train.run_for(Duration::from_millis(50))?;
        let blocks = train.get_permitted_path(occupied.as_slice());
        let pairs = blocks.iter().map(|it| [it.area.0, it.held.segment.0]);
        println!("{:?}", Vec::from_iter(pairs));
    }
    Ok(())
}
