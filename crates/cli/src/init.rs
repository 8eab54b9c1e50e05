//! `vumara init`

use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use vumara_config::{ClusterDirectory, ReplicaAddresses, Visibility, read_toml};
use vumara_layout::{GeneratorConfig, Layout, generate_layout};
use vumara_protocol::{REPLICA_COUNT, ReplicaId};
use vumara_server::{InitOptions, initialize_cluster};

use crate::arguments::DEFAULT_CLUSTER_DIRECTORY;

const DEFAULT_FIRST_PORT: u16 = 7400;
const PORTS_PER_REPLICA: u16 = 4;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create. It must be missing or empty
    #[arg(long, value_name = "DIR", default_value = DEFAULT_CLUSTER_DIRECTORY)]
    output: PathBuf,
    /// The 7 replicas. Each uses PORT for peers, +1 for devices, +2 for observers and +3 for HTTP
    /// [default: 127.0.0.1:7400,127.0.0.1:7404,...]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = resolve_address)]
    addresses: Vec<SocketAddr>,
    /// Serve HTTP on each replica's address instead of on loopback, so that `vumara status` and
    /// Prometheus reach it from other machines
    #[arg(long)]
    expose_http: bool,
    /// The track. Without it, a layout is generated
    #[arg(long, value_name = "FILE")]
    layout: Option<PathBuf>,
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
    /// The number of dispatcher consoles
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u32).range(2..=1024))]
    dispatcher_count: u32,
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
    ensure!(
        !address.ip().is_unspecified(),
        "other replicas cannot dial {}",
        address.ip()
    );
    Ok(address)
}

fn assign_addresses(arguments: &Arguments) -> Result<[ReplicaAddresses; REPLICA_COUNT]> {
    let bases: [SocketAddr; REPLICA_COUNT] = match arguments.addresses.as_slice() {
        [] => std::array::from_fn(|index| {
            (
                Ipv4Addr::LOCALHOST,
                DEFAULT_FIRST_PORT + index as u16 * PORTS_PER_REPLICA,
            )
                .into()
        }),
        addresses => addresses.try_into().map_err(|_| {
            anyhow!(
                "--addresses has {} entries, expected {REPLICA_COUNT}",
                addresses.len()
            )
        })?,
    };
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
    Ok(bases.map(|base| derive_addresses(base, arguments.expose_http)))
}

/// Returns the addresses of a replica whose ports begin at `base`.
pub fn derive_addresses(base: SocketAddr, exposes_http: bool) -> ReplicaAddresses {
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

pub fn run(arguments: Arguments) -> Result<()> {
    let addresses = assign_addresses(&arguments)?;
    let parameters = arguments
        .parameters
        .as_deref()
        .map(|path| read_toml(path, Visibility::Public))
        .transpose()?;
    let choose_train_count =
        |block_count: u32| arguments.train_count.unwrap_or(block_count.div_ceil(15));
    let layout = match &arguments.layout {
        Some(path) => Layout::load(path)?,
        None => generate_layout(&GeneratorConfig {
            train_count: choose_train_count(arguments.sensor_count),
            sensor_count: arguments.sensor_count,
            seed: arguments.seed,
            ..GeneratorConfig::default()
        })?,
    };
    layout.check_new_layout_rules()?;
    let train_count = choose_train_count(layout.block_count());
    let spare_train_count = arguments
        .spare_train_count
        .unwrap_or((train_count / 4).max(16));
    let options = InitOptions {
        dispatcher_count: arguments.dispatcher_count,
        parameters: parameters.unwrap_or_default(),
        writes_device_keys: !arguments.no_device_keys,
        ..InitOptions::new(
            Arc::new(layout),
            train_count.saturating_add(spare_train_count),
            addresses,
        )
    };
    let cluster = initialize_cluster(&arguments.output, &options)?;

    let directory = ClusterDirectory(arguments.output);
    let mut output = io::stdout().lock();
    writeln!(
        output,
        "Created cluster {} in {}: {} sensors, {train_count} trains and {spare_train_count} spare, {} dispatchers.",
        cluster.cluster_id,
        directory.0.display(),
        cluster.roster.sensor_count,
        cluster.roster.dispatcher_count
    )?;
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
        "\nGive each dispatcher's key file to a different person, and keep no copy: \
         whoever holds two can confirm their own commands."
    )?;
    for index in 0..cluster.roster.dispatcher_count {
        if options.writes_device_keys {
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
    let provisioning_file = directory.get_provisioning_file();
    writeln!(
        output,
        "\nKeep {} offline: it derives the keys of every device.",
        provisioning_file.display()
    )?;
    Ok(())
}
