//! `vumara init`

use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use vumara_config::{
    ClusterConfig, ClusterDirectory, NetworkDirectory, ReplicaAddresses, Visibility,
    is_area_listing, read_toml,
};
use vumara_layout::{GeneratorConfig, Layout, Partition};
use vumara_protocol::{REPLICA_COUNT, ReplicaId};
use vumara_server::{InitOptions, initialize_cluster, initialize_network};

use crate::arguments::DEFAULT_CLUSTER_DIRECTORY;
use crate::diagnostic::get_stdout;
use crate::layout::{DivisionArguments, import_with_warnings, select_generator};

const DEFAULT_FIRST_PORT: u16 = 7400;
const PORTS_PER_REPLICA: u16 = 4;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create. It must be missing or empty
    #[arg(long, value_name = "DIR", default_value = DEFAULT_CLUSTER_DIRECTORY)]
    output: PathBuf,
    /// The 7 replicas, of one area after another. Each uses PORT for peers, +1 for devices, +2 for observers and +3 for HTTP
    /// [default: 127.0.0.1:7400,127.0.0.1:7404,...]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = resolve_address)]
    addresses: Vec<SocketAddr>,
    /// Serve HTTP on each replica's address instead of on loopback, so that `vumara status` and
    /// Prometheus reach it from other machines
    #[arg(long)]
    expose_http: bool,
    /// The track: any file that `vumara layout import` accepts, or the output of `vumara layout partition`. Without it, a layout is generated
    #[arg(long, value_name = "PATH")]
    layout: Option<PathBuf>,
    #[command(flatten)]
    division: DivisionArguments,
    /// The number of blocks in the generated layout
    #[arg(
        long,
        value_name = "N",
        default_value_t = 60_000,
        conflicts_with = "layout"
    )]
    sensor_count: u32,
    /// The seed of the generated layout
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with = "layout")]
    seed: u64,
    /// The number of trains [default: one per 15 blocks]
    #[arg(long, value_name = "N")]
    train_count: Option<u32>,
    /// Further train identifiers, which need no change to be used [default: a quarter of the trains, at least 16]
    #[arg(long, value_name = "N")]
    spare_train_count: Option<u32>,
    /// The number of dispatcher consoles of each area
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u32).range(2..=1024))]
    dispatcher_count: u32,
    /// Set and prove switches, through one controller per block with switches. No change turns this off
    #[arg(long)]
    control_switches: bool,
    /// A TOML file that overrides time limits and quotas of the movement-authority rules
    #[arg(long, value_name = "FILE")]
    parameters: Option<PathBuf>,
    /// Write no device key files. `vumara keys issue` derives them later
    #[arg(long)]
    no_device_keys: bool,
}

pub fn resolve_address(text: &str) -> Result<SocketAddr> {
    let address = text
        .trim()
        .to_socket_addrs()?
        .next()
        .context("the host has no address")?;
    let maximum_port = u16::MAX - (PORTS_PER_REPLICA - 1);
    ensure!(
        (1..=maximum_port).contains(&address.port()),
        "port={} must be from 1 to {maximum_port}",
        address.port()
    );
    let is_unreachable = match address.ip() {
        IpAddr::V4(ip) => ip.is_broadcast(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    ensure!(
        !is_unreachable && !address.ip().is_multicast() && !address.ip().is_unspecified(),
        "other replicas cannot dial {}",
        address.ip()
    );
    Ok(address)
}

/// Refuses a loopback address beside another one, as a host's own name often resolves to.
pub fn check_reachability(addresses: &[SocketAddr]) -> Result<()> {
    let find_address = |is_loopback| {
        addresses
            .iter()
            .find(|it| it.ip().is_loopback() == is_loopback)
    };
    if let (Some(local), Some(remote)) = (find_address(true), find_address(false)) {
        bail!(
            "the replica at {remote} cannot reach the loopback address {local}: give every replica an address of its network interface"
        );
    }
    Ok(())
}

/// Returns the addresses by area.
fn assign_addresses(
    arguments: &Arguments,
    area_count: usize,
) -> Result<Vec<[ReplicaAddresses; REPLICA_COUNT]>> {
    let replica_count = area_count * REPLICA_COUNT;
    let bases: Vec<SocketAddr> = match arguments.addresses.as_slice() {
        [] => (0..replica_count as u16)
            .map(|index| {
                (
                    Ipv4Addr::LOCALHOST,
                    DEFAULT_FIRST_PORT + index * PORTS_PER_REPLICA,
                )
                    .into()
            })
            .collect(),
        addresses => addresses.to_vec(),
    };
    ensure!(
        bases.len() == replica_count,
        "--addresses has {} entries, expected {replica_count}",
        bases.len()
    );
    check_reachability(&bases)?;
    for (index, base) in bases.iter().enumerate() {
        let overlaps = |other: &&SocketAddr| {
            other.ip() == base.ip() && other.port().abs_diff(base.port()) < PORTS_PER_REPLICA
        };
        if let Some(other) = bases[..index].iter().find(overlaps) {
            bail!(
                "--addresses {other} and {base} overlap: each replica uses {PORTS_PER_REPLICA} consecutive ports"
            );
        }
    }
    let derive_cluster = |bases: &[SocketAddr; REPLICA_COUNT]| {
        bases.map(|base| derive_addresses(base, arguments.expose_http))
    };
    Ok(bases.as_chunks().0.iter().map(derive_cluster).collect())
}

/// Returns the addresses of a replica whose ports begin at `base`.
fn derive_addresses(base: SocketAddr, exposes_http: bool) -> ReplicaAddresses {
    let http_ip = if exposes_http || base.ip().is_loopback() {
        base.ip()
    } else {
        Ipv4Addr::LOCALHOST.into()
    };
    ReplicaAddresses {
        peer: base,
        device: (base.ip(), base.port() + 1).into(),
        follower: (base.ip(), base.port() + 2).into(),
        http: (http_ip, base.port() + 3).into(),
    }
}

/// Returns the addresses of a replica that moves from `current` to `base`. Exposed HTTP stays exposed.
pub fn derive_new_addresses(
    current: ReplicaAddresses,
    base: SocketAddr,
    exposes_http: bool,
) -> ReplicaAddresses {
    derive_addresses(base, exposes_http || !current.http.ip().is_loopback())
}

impl Arguments {
    /// Returns the numbers of trains and of spare identifiers.
    fn count_trains(&self, block_count: u32) -> (u32, u32) {
        let train_count = self.train_count.unwrap_or(block_count.div_ceil(15));
        let spare_count = self.spare_train_count.unwrap_or((train_count / 4).max(16));
        (train_count, spare_count)
    }

    fn create_layout(&self) -> Result<Layout> {
        let layout = match &self.layout {
            Some(path) => import_with_warnings(path)?,
            None => select_generator(self.division.is_network())(&GeneratorConfig {
                train_count: self.count_trains(self.sensor_count).0,
                sensor_count: self.sensor_count,
                seed: self.seed,
                ..GeneratorConfig::default()
            })?,
        };
        layout.check_new_layout_rules()?;
        Ok(layout)
    }

    fn create_options(
        &self,
        layout: Arc<Layout>,
        (train_count, spare_count): (u32, u32),
        addresses: [ReplicaAddresses; REPLICA_COUNT],
    ) -> Result<InitOptions> {
        let parameters =
            (self.parameters.as_deref()).map(|path| read_toml(path, Visibility::Public));
        Ok(InitOptions {
            dispatcher_count: self.dispatcher_count,
            controls_switches: self.control_switches,
            parameters: parameters.transpose()?.unwrap_or_default(),
            writes_device_keys: !self.no_device_keys,
            ..InitOptions::new(layout, train_count.saturating_add(spare_count), addresses)
        })
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let division = &arguments.division;
    if let Some(path) = arguments.layout.as_deref().filter(|it| is_area_listing(it)) {
        return create_network(&arguments, &division.read_partition(path)?);
    } else if division.is_network() {
        return create_network(
            &arguments,
            &division.divide_layout(&arguments.create_layout()?)?,
        );
    }
    let addresses = assign_addresses(&arguments, 1)?[0];
    let layout = arguments.create_layout()?;
    let train_counts = arguments.count_trains(layout.block_count());
    let options = arguments.create_options(Arc::new(layout), train_counts, addresses)?;
    let cluster = initialize_cluster(&arguments.output, &options)?;
    let directory = ClusterDirectory(arguments.output.clone());
    print_instructions(&arguments, &directory, &cluster, train_counts)
}

fn create_network(arguments: &Arguments, partition: &Partition) -> Result<()> {
    let areas = partition.network.areas();
    let addresses = assign_addresses(arguments, areas.len())?;
    let block_count = (areas.iter()).fold(0, |sum: u32, it| {
        sum.saturating_add(it.layout.block_count())
    });
    let train_counts = arguments.count_trains(block_count);
    let network = initialize_network(&arguments.output, partition, |area, layout| {
        arguments.create_options(layout, train_counts, addresses[area.index()])
    })?;
    let mut output = get_stdout();
    for (directory, cluster) in network.list_directories().iter().zip(&network.clusters) {
        print_instructions(arguments, directory, cluster, train_counts)?;
        writeln!(output)?;
    }
    writeln!(
        output,
        "Created the network {}: {} areas with {} borders.",
        network.path.display(),
        areas.len(),
        partition.network.borders().len()
    )?;
    if arguments.no_device_keys {
        writeln!(
            output,
            "Issue each train's keys in every area, and each dispatcher's also where that file lists it under `guests`. Join a device's files with cat."
        )?;
    } else {
        writeln!(
            output,
            "{} has the trains' keys for all areas. A dispatcher's file also has its keys as a guest of the neighbouring areas.",
            NetworkDirectory(arguments.output.clone())
                .get_train_key_file()
                .display()
        )?;
    }
    Ok(())
}

fn print_instructions(
    arguments: &Arguments,
    directory: &ClusterDirectory,
    cluster: &ClusterConfig,
    (train_count, spare_train_count): (u32, u32),
) -> Result<()> {
    let mut output = get_stdout();
    writeln!(
        output,
        "Created cluster {} in {}: {} sensors, {train_count} trains and {spare_train_count} spare, {} dispatchers.",
        cluster.cluster_id,
        directory.0.display(),
        cluster.roster.sensor_count,
        arguments.dispatcher_count
    )?;
    if cluster.controls_switches {
        writeln!(
            output,
            "It controls the switches of {} blocks. No train may move in one until its controller runs.",
            cluster.controller_blocks.len()
        )?;
    }
    writeln!(
        output,
        "\nMove each replica's directory to its machine, keep no copy of its data/, and run:"
    )?;
    for replica in ReplicaId::all() {
        let entry = cluster.get_replica(replica);
        let file = directory.get_replica_file(replica);
        writeln!(
            output,
            "  vumara replica --config {}   # {}, {}",
            file.display(),
            entry.addresses.peer,
            entry.implementation
        )?;
    }
    writeln!(
        output,
        "Save each with `vumara backup`, which leaves data/ out."
    )?;
    let addresses = cluster.replicas[0].addresses;
    if addresses.http.ip() != addresses.peer.ip() {
        writeln!(
            output,
            "Without --expose-http, `vumara status` and Prometheus see a replica only from its own machine."
        )?;
    }
    writeln!(
        output,
        "\nGive each dispatcher's key file to a different person, and keep no copy: \
         whoever holds two can confirm their own commands."
    )?;
    for index in 0..arguments.dispatcher_count {
        if !arguments.no_device_keys {
            let file = directory.get_dispatcher_key_file(index);
            writeln!(output, "  Move {} to console {index}", file.display())?;
        } else {
            writeln!(
                output,
                "  vumara keys issue --cluster {} --dispatcher {index} --output dispatcher-{index}.keys",
                directory.0.display()
            )?;
        }
    }
    writeln!(
        output,
        "On each console, set VUMARA_DISPATCHER_KEYS to the path of its file."
    )?;
    writeln!(
        output,
        "\nGive each recovery key to a different person, to keep offline: any 2 can replace the cluster's history."
    )?;
    for index in 0..vumara_protocol::RECOVERY_KEY_COUNT {
        let file = directory.get_recovery_key_file(index);
        writeln!(output, "  Move {} to holder {index}", file.display())?;
    }
    let provisioning_file = directory.get_provisioning_file();
    writeln!(
        output,
        "\nKeep {} offline: it derives the keys of every device.",
        provisioning_file.display()
    )?;
    Ok(())
}
