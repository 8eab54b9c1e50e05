//! Runs trains that each have their own client, for `scripts/radio_recovery.py`.
//!
//! `radio_trains CLUSTER_DIRECTORY FIRST_TRAIN TRAIN_COUNT DURATION_S`
//!
//! Each train sends a request every 2 s, and prints one line: the Unix times of its answers.

use std::error::Error;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use vumara_authority::Request;
use vumara_client::{Client, Event, ServiceConfig, Transport, read_monotonic_us};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};
use vumara_protocol::{DeviceKeys, ReplicaMask};

const REQUEST_PERIOD_US: u64 = 2_000_000;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

fn run_train(service: &ServiceConfig, keys: DeviceKeys, end: Instant) -> Result<Vec<f64>> {
    let mut client = Client::new(
        service.cluster.clone(),
        &service.parameters,
        &service.layout_digest,
        rand::random(),
    );
    let mut transport = Transport::new(service.addresses)?;
    let group = client.add_group(ReplicaMask::ALL);
    let train = client.add_train(group, keys)?;
    let (path, mut answer_times) = (Vec::new(), Vec::new());
    let request = Request::Move { path, marks: 0 };
    let mut due_us = read_monotonic_us() + rand::random_range(0..REQUEST_PERIOD_US);
    while Instant::now() < end {
        if read_monotonic_us() >= due_us {
            client.send_request(read_monotonic_us(), train, &request)?;
            due_us += REQUEST_PERIOD_US;
        }
        transport.run_once(&mut client, due_us)?;
        while let Some(event) = client.poll_event() {
            if matches!(event, Event::Answered { .. }) {
                answer_times.push(SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64());
            }
        }
    }
    Ok(answer_times)
}

fn main() -> Result<()> {
    let [_, path, first_train, train_count, duration_s] = &Vec::from_iter(std::env::args())[..]
    else {
        return Err(
            "usage: radio_trains CLUSTER_DIRECTORY FIRST_TRAIN TRAIN_COUNT DURATION_S".into(),
        );
    };
    let directory = ClusterDirectory(path.into());
    let cluster = ClusterConfig::load(&directory.get_cluster_file())?;
    let service = &ServiceConfig::from(&cluster);
    let keys = read_device_keys(&directory.get_train_key_file(), cluster.cluster_id)?;
    let keys = (keys.into_iter().skip(first_train.parse()?)).take(train_count.parse()?);
    let end = Instant::now() + Duration::from_secs(duration_s.parse()?);
    thread::scope(|scope| {
        let trains =
            Vec::from_iter(keys.map(|keys| scope.spawn(move || run_train(service, keys, end))));
        for train in trains {
            println!("{:?}", train.join().map_err(|_| "a train panicked")??);
        }
        Ok(())
    })
}
