//! A Rust train for the scripts in `tests/cases`: `piped_train CLUSTER_FILE KEY_FILE`.
//!
//! A line of standard input is the segment on which the train stands, and then the path to request,
//! if any. The output has a line after the session's opening, and the permitted segments after each line.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use vumara_authority::{Request, SegmentId};
use vumara_client::{ServiceConfig, TrainClient};
use vumara_config::{ClusterConfig, read_device_keys};

const TIMEOUT: Duration = Duration::from_secs(30);

fn main() -> Result<()> {
    let [_, cluster_file, key_file] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: piped_train CLUSTER_FILE KEY_FILE");
    };
    let cluster = ClusterConfig::load(Path::new(cluster_file))?;
    let keys = read_device_keys(Path::new(key_file), cluster.cluster_id)?.remove(0);
    let (service, layout) = (ServiceConfig::from(&cluster), cluster.load_layout()?);
    let mut train = TrainClient::connect(&service, &layout, keys, TIMEOUT)?;
    println!("[]");
    for line in std::io::stdin().lines() {
        let segments = (line?
            .split_whitespace()
            .map(|word| Ok(SegmentId(word.parse()?))))
        .collect::<Result<Vec<_>>>()?;
        let (&occupied, path) = segments.split_first().context("the line is empty")?;
        if !path.is_empty() {
            let request = match train.get_reply().is_none_or(|it| it.authority.is_empty()) {
                true => Request::Register {
                    path: vec![occupied],
                },
                false => Request::Move {
                    path: path.into(),
                    marks: u64::MAX >> (64 - path.len()),
                },
            };
            train.send_request(&request, TIMEOUT)?;
        }
        let blocks = train.get_permitted_path(&[occupied]);
        println!("{:?}", Vec::from_iter(blocks.iter().map(|it| it.segment.0)));
    }
    Ok(())
}
