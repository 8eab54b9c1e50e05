//! `vumara change prepare`

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use vumara_authority::Parameters;
use vumara_change::ReplicaChange;
use vumara_config::{ClusterConfig, ReplicaAddresses, Visibility, read_toml, write_change_file};
use vumara_layout::Layout;
use vumara_protocol::{PublicKey, ReplicaId};
use vumara_recovery::record_fence_duration;

use super::track::{Statements, prepare_difference};
use crate::arguments::parse_replica;
use crate::diagnostic::get_stdout;
use crate::init::{check_reachability, derive_new_addresses, resolve_address};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("replica_fields").multiple(true).requires("replica"))]
pub struct Arguments {
    /// The whole new track. Its numbering of blocks and boundaries is irrelevant
    #[arg(long, value_name = "FILE")]
    layout: Option<PathBuf>,
    /// If the cluster's layout records no origin: a new import of the unedited source of that layout
    #[arg(long, value_name = "FILE", requires = "layout")]
    origin_from: Option<PathBuf>,
    /// A TOML file that states which new blocks have the track of which retired ones, where the
    /// positions leave that unclear
    #[arg(long, value_name = "FILE", requires = "layout")]
    successors: Option<PathBuf>,
    #[command(flatten)]
    network: super::network::Arguments,
    /// The number of train identifiers to add
    #[arg(long, value_name = "N", default_value_t = 0)]
    add_trains: u32,
    /// The number of dispatcher consoles to add
    #[arg(long, value_name = "N", default_value_t = 0)]
    add_dispatchers: u32,
    /// The number of a neighbouring area's dispatchers to add after those, as guests
    #[arg(long, value_name = "N", default_value_t = 0)]
    add_guest_dispatchers: u32,
    /// Give each block with switches a controller, so that these can run before control begins
    #[arg(long)]
    add_controllers: bool,
    /// Begin to set and prove switches, and add the missing controllers. No change turns this off
    #[arg(long)]
    control_switches: bool,
    /// A TOML file with the time limits and quotas that change
    #[arg(long, value_name = "FILE")]
    parameters: Option<PathBuf>,
    /// Records a raise of report_max_age_ms + removal_wait_ms above every earlier value [default: provisioning.key beside the cluster file]
    #[arg(long, value_name = "FILE", requires = "parameters")]
    provisioning: Option<PathBuf>,
    /// The replica whose key, address or implementation changes
    #[arg(long, value_name = "INDEX", value_parser = parse_replica, requires = "replica_fields")]
    replica: Option<ReplicaId>,
    /// Its new public key, as `vumara keys renew-replica` prints it
    #[arg(long, value_name = "HEX", value_parser = parse_public_key, group = "replica_fields")]
    public_key: Option<PublicKey>,
    /// Its new address. It uses PORT for peers, +1 for devices, +2 for observers and +3 for HTTP
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address, group = "replica_fields")]
    address: Option<SocketAddr>,
    /// Serve its HTTP on the new address instead of on loopback [default: if it is exposed now]
    #[arg(long, requires = "address")]
    expose_http: bool,
    /// Its new implementation
    #[arg(long, value_name = "NAME", group = "replica_fields")]
    implementation: Option<String>,
    #[command(flatten)]
    upgrade: super::release::Arguments,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

fn parse_public_key(text: &str) -> Result<PublicKey> {
    let bytes = hex::decode(text.trim())?;
    let bytes = (bytes.try_into()).map_err(|_| anyhow!("expected 64 hexadecimal digits"))?;
    Ok(PublicKey(bytes))
}

/// Returns `current` with the fields that the file at `path` has.
fn override_parameters(current: Parameters, path: &Path) -> Result<Parameters> {
    let mut fields = toml::Table::try_from(current)?;
    fields.extend(read_toml::<toml::Table>(path, Visibility::Public)?);
    fields
        .try_into()
        .with_context(|| path.display().to_string())
}

fn derive_moved_addresses(
    config: &ClusterConfig,
    replica: ReplicaId,
    base: SocketAddr,
    exposes_http: bool,
) -> Result<ReplicaAddresses> {
    let current = config.get_replica(replica).addresses;
    // A cluster on loopback may move to other machines, one replica at a time.
    if base.ip().is_loopback() {
        let others = config.replicas.iter().filter(|it| it.index != replica);
        check_reachability(&Vec::from_iter(
            others.map(|it| it.addresses.peer).chain([base]),
        ))?;
    }
    Ok(derive_new_addresses(current, base, exposes_http))
}

pub fn run(config: &ClusterConfig, arguments: Arguments) -> Result<()> {
    let layout = config.load_layout()?;
    let unchanged = config.create_change(&layout, Default::default())?;
    let mut change = unchanged.clone();
    if let Some(path) = &arguments.layout {
        let target = arguments.network.load_layout(config, path)?;
        (target.check_whole_lengths()).with_context(|| path.display().to_string())?;
        let mut current = Layout::clone(&layout);
        if let Some(path) = (arguments.origin_from.as_ref()).filter(|_| !layout.has_origin()) {
            current = layout.with_origin_of(&Layout::load(path)?).with_context(|| {
                format!(
                    "--origin-from={}: expected a new import of the unedited source of the cluster's \
                     current layout",
                    path.display()
                )
            })?;
        }
        let statements = Statements::load(arguments.successors.as_deref())?;
        let (target, removed) = (current.align_import(&target)?, config.load_removed_track()?);
        let mut difference = prepare_difference(&current, &target, &removed, &statements)
            .with_context(|| path.display().to_string())?;
        difference.origin = target.origin().filter(|_| !layout.has_origin());
        change = config.create_change(&layout, difference)?;
    }
    change.upgrade = arguments.upgrade.prepare_upgrade(config)?;
    change.roles.guest_count = arguments.add_guest_dispatchers;
    let amendment = &mut change.amendment;
    let [_, train_count, dispatcher_count] = &mut amendment.device_counts;
    *train_count = train_count.saturating_add(arguments.add_trains);
    *dispatcher_count = dispatcher_count
        .saturating_add(arguments.add_dispatchers)
        .saturating_add(arguments.add_guest_dispatchers);
    if let Some(path) = &arguments.parameters {
        amendment.parameters = override_parameters(config.parameters, path)?;
    }
    let addresses = (arguments.replica.zip(arguments.address)).map(|(replica, base)| {
        derive_moved_addresses(config, replica, base, arguments.expose_http)
    });
    let addresses = addresses.transpose()?;
    amendment.replica = arguments.replica.map(|index| ReplicaChange {
        index,
        public_key: arguments.public_key,
        implementation: arguments.implementation,
        addresses,
    });
    change.roles.starts_switch_control = arguments.control_switches;
    if arguments.add_controllers
        || arguments.control_switches
        || (config.controls_switches && change.has_layout_change())
    {
        let remaining_count = config.add_missing_controllers(&layout, &mut change)?;
        if remaining_count > 0 {
            print_diagnostic!(
                "warning: {remaining_count} blocks exceed the limit of one change. Confirm this one, and \
                 repeat --add-controllers"
            );
        }
    }
    ensure!(
        change != unchanged,
        "nothing differs from configuration_number={}",
        config.number()
    );
    let text = super::describe_change(config, &change, &arguments.network)?;
    let parameters = &change.amendment.parameters;
    let fence_ms = record_fence_duration(config, parameters, arguments.provisioning.as_deref())?;
    write_change_file(&arguments.output, &change, fence_ms.is_some())?;
    if let Some(fence_ms) = fence_ms {
        print_diagnostic!(
            "warning: a recovery that may lose answers now keeps all track closed for {fence_ms} ms, even if \
             nobody confirms this change. Confirming any other change instead ends that"
        );
    }
    Ok(writeln!(
        get_stdout(),
        "{text}Wrote {}.",
        arguments.output.display()
    )?)
}
