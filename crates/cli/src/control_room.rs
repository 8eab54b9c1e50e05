//! `vumara control-room`

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use vumara_observer::{ControlRoom, ControlRoomOptions};
use vumara_server::Shutdown;

use crate::arguments::DEFAULT_CLUSTER_DIRECTORY;
use crate::observer::DashboardArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The network's network.toml, or its directory
    #[arg(long, value_name = "PATH", default_value = DEFAULT_CLUSTER_DIRECTORY)]
    network: PathBuf,
    /// The address at which an area's observer listens. Required once for each area
    #[arg(long, value_name = "AREA=HOST:PORT", value_parser = parse_observer)]
    observer: Vec<(String, String)>,
    #[command(flatten)]
    dashboard: DashboardArguments,
}

fn parse_observer(text: &str) -> Result<(String, String)> {
    let is_address = |address: &str| {
        address.rsplit_once(':').is_some_and(|(host, port)| {
            let is_allowed = |it: char| it.is_ascii_alphanumeric() || "-_.:[]".contains(it);
            !host.is_empty() && host.chars().all(is_allowed) && port.parse::<u16>().is_ok()
        })
    };
    let (area, address) = (text.split_once('=').filter(|it| is_address(it.1)))
        .context("expected AREA=HOST:PORT, such as west=10.0.0.5:7480")?;
    Ok((area.into(), address.into()))
}

pub fn run(arguments: Arguments) -> Result<()> {
    let _log_guard = arguments.dashboard.install_logger();
    let mut observer_addresses = BTreeMap::new();
    for (area, address) in arguments.observer {
        let previous = observer_addresses.insert(area.clone(), address);
        ensure!(previous.is_none(), "--observer names area={area:?} twice");
    }
    let listener = arguments.dashboard.bind_listener()?;
    let control_room = ControlRoom::open(ControlRoomOptions {
        network_path: arguments.network,
        observer_addresses,
        allowed_hosts: arguments.dashboard.allowed_host,
    })?;
    let shutdown = Shutdown::on_signals()?;
    DashboardArguments::print_address(&listener)?;
    control_room.run(listener, &shutdown)
}
