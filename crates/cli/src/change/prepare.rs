//! `vumara change prepare`

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use vumara_authority::Parameters;
use vumara_change::ReplicaChange;
use vumara_config::{ClusterConfig, Visibility, read_toml, write_change_file};
use vumara_layout::{FileError, Layout};
use vumara_protocol::{PublicKey, ReplicaId};

use crate::arguments::parse_replica;
use crate::init::{derive_addresses, resolve_address};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("replica_fields").multiple(true).requires("replica"))]
pub struct Arguments {
    /// The whole new track. Blocks are matched by name, so its own numbering is irrelevant
    #[arg(long, value_name = "FILE")]
    layout: Option<PathBuf>,
    /// If the cluster's layout records no origin: a new import of the unedited source of that layout
    #[arg(long, value_name = "FILE", requires = "layout")]
    origin_from: Option<PathBuf>,
    /// The number of train identifiers to add
    #[arg(long, value_name = "N", default_value_t = 0)]
    add_trains: u32,
    /// The number of dispatcher consoles to add
    #[arg(long, value_name = "N", default_value_t = 0)]
    add_dispatchers: u32,
    /// A TOML file with the time limits and quotas that change
    #[arg(long, value_name = "FILE")]
    parameters: Option<PathBuf>,
    /// The replica whose key, address or implementation changes
    #[arg(long, value_name = "INDEX", value_parser = parse_replica, requires = "replica_fields")]
    replica: Option<ReplicaId>,
    /// Its new public key, as `vumara keys renew-replica` prints it
    #[arg(long, value_name = "HEX", value_parser = parse_public_key, group = "replica_fields")]
    public_key: Option<PublicKey>,
    /// Its new address. It uses PORT for peers, +1 for devices, +2 for observers and +3 for HTTP
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address, group = "replica_fields")]
    address: Option<SocketAddr>,
    /// Serve its HTTP on the new address instead of on loopback
    #[arg(long, requires = "address")]
    expose_http: bool,
    /// Its new implementation
    #[arg(long, value_name = "NAME", group = "replica_fields")]
    implementation: Option<String>,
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

/// Compares `import` with each layout that the cluster has had, since changes may have moved most blocks.
fn matches_any_layout(config: &ClusterConfig, import: &Layout) -> Result<bool> {
    let mut layout = config.initial().load_layout()?;
    for difference in (config.published_changes().iter()).flat_map(|change| &change.layout) {
        if layout.matches_import(import) {
            return Ok(true);
        }
        layout = layout.apply_changes([difference])?.into();
    }
    Ok(layout.matches_import(import))
}

pub fn run(config: &ClusterConfig, arguments: Arguments) -> Result<()> {
    let layout = config.load_layout()?;
    let unchanged = config.prepare_change(&layout, &layout)?;
    let mut change = unchanged.clone();
    if let Some(path) = &arguments.layout {
        let target = Layout::load(path)?;
        let mut current = Layout::clone(&layout);
        if let Some(path) = (arguments.origin_from.as_ref()).filter(|_| !layout.has_origin()) {
            let original = Layout::load(path)?;
            let is_source = matches_any_layout(config, &original)?;
            let with_origin = layout.with_origin_of(&original).filter(|_| is_source);
            current = with_origin.with_context(|| {
                format!(
                    "--origin-from={} has no origin, or other positions than the cluster's layout: \
                     expected a new import of the unedited source",
                    path.display()
                )
            })?;
        }
        if !current.can_align_import(&target) {
            print_diagnostic!(
                "warning: the cluster's layout records no origin, so the change retires every block that \
                 has a geometry. To keep them, import the unedited source again and pass it as --origin-from"
            );
        }
        change = config.prepare_change(&layout, &current.align_import(&target)?)?;
        let added_blocks =
            (change.layout.added_blocks.iter()).filter_map(|block| target.find_block(&block.name));
        (target.check_new_blocks(added_blocks)).map_err(|error| FileError::new(path, error))?;
    }
    let amendment = &mut change.amendment;
    let [_, train_count, dispatcher_count] = &mut amendment.device_counts;
    *train_count = train_count.saturating_add(arguments.add_trains);
    *dispatcher_count = dispatcher_count.saturating_add(arguments.add_dispatchers);
    if let Some(path) = &arguments.parameters {
        amendment.parameters = override_parameters(config.parameters, path)?;
    }
    amendment.replica = arguments.replica.map(|index| ReplicaChange {
        index,
        public_key: arguments.public_key,
        implementation: arguments.implementation,
        addresses: (arguments.address).map(|base| derive_addresses(base, arguments.expose_http)),
    });
    ensure!(
        change != unchanged,
        "nothing differs from configuration_number={}",
        config.number()
    );
    let text = super::describe_change(config, &change)?;
    write_change_file(&arguments.output, &change)?;
    Ok(writeln!(
        io::stdout(),
        "{text}Wrote {}.",
        arguments.output.display()
    )?)
}
