//! `vumara keys`

mod list;
mod recovery;
mod renew;

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use vumara_authority::{Controllers, DispatcherId};
use vumara_config::{
    ClusterConfig, ObserverKeys, ProvisioningFile, Visibility, create_file, read_device_keys,
    replace_file, write_device_keys, write_toml,
};
use vumara_protocol::{DeviceClass, DeviceId, MacKey, MasterSecret};

use crate::arguments::ClusterArgument;
use crate::diagnostic::get_stdout;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write the key file of a device, or of several that one gateway serves
    Issue {
        #[command(flatten)]
        provisioning: ProvisioningArguments,
        #[command(flatten)]
        devices: Devices,
        /// The key generation: 0 at first, and one more after each revocation. A recovery that may have lost answers revokes the earlier ones
        #[arg(
            long,
            value_name = "N",
            default_value_t = 0,
            conflicts_with = "devices_of"
        )]
        generation: u16,
        /// Raise each generation of --devices-of by 1, for a rotation
        #[arg(long, requires = "devices_of")]
        next_generation: bool,
        /// The file to create, with mode 0600
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// List the devices with their key generation and their last input
    List(list::Arguments),
    /// Write a new key file for a replica, and print its public key for `vumara change prepare`
    RenewReplica(renew::Arguments),
    /// Give a cluster without recovery keys its first, and add them to its cluster file
    CreateRecovery(recovery::CreationArguments),
    /// Replace all 3 recovery keys, with the signatures of 2
    ReplaceRecovery(recovery::ReplacementArguments),
}

#[derive(clap::Args)]
pub struct ProvisioningArguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The master secrets [default: provisioning.key beside the cluster file]
    #[arg(long, value_name = "FILE")]
    provisioning: Option<PathBuf>,
}

impl ProvisioningArguments {
    fn get_path(&self, config: &ClusterConfig) -> PathBuf {
        (self.provisioning.clone()).unwrap_or_else(|| ProvisioningFile::get_default_path(config))
    }

    fn open_file(&self) -> Result<(ClusterConfig, ProvisioningFile)> {
        let config = self.cluster.load_config()?;
        let mut file = ProvisioningFile::open(&config, &self.get_path(&config))?;
        // Every output that depends on a new secret also adds a record, which saves it.
        (file.keys).ensure_wrapping_secret(&config, MasterSecret(MacKey(rand::random())));
        Ok((config, file))
    }
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Devices {
    /// A train's index. May be repeated
    #[arg(long, value_name = "INDEX")]
    train: Vec<u32>,
    /// The name of a sensor's block. May be repeated
    #[arg(long, value_name = "BLOCK")]
    sensor: Vec<String>,
    /// The name of a switch controller's block. May be repeated
    #[arg(long, value_name = "BLOCK")]
    controller: Vec<String>,
    /// The controllers of all blocks that are not retired
    #[arg(long, conflicts_with = "controller")]
    all_controllers: bool,
    /// A dispatcher's index. A file has at most one dispatcher
    #[arg(long, value_name = "INDEX")]
    dispatcher: Vec<u32>,
    /// The devices of this key file, each with its generation
    #[arg(long, value_name = "FILE", conflicts_with_all = ["train", "sensor", "controller", "all_controllers", "dispatcher"])]
    devices_of: Option<PathBuf>,
    /// An observer's index, from 0 to 65535. `init` issues 0
    #[arg(long, value_name = "INDEX", conflicts_with_all = ["train", "sensor", "controller", "all_controllers", "dispatcher", "devices_of", "generation"])]
    observer: Option<u16>,
}

impl Devices {
    /// Returns the devices that `--controller` or `--all-controllers` names.
    fn select_controllers(
        &self,
        config: &ClusterConfig,
        controllers: &Controllers,
    ) -> Result<Vec<DeviceId>> {
        if self.controller.is_empty() && !self.all_controllers {
            return Ok(Vec::new());
        }
        let layout = config.load_layout()?;
        let find_device = |block| {
            let controller = controllers.find_controller(block)?;
            config
                .roster
                .get_device_id(DeviceClass::Dispatcher(controller.0))
        };
        let advice = "`vumara change prepare --add-controllers` adds one to each block with switches, and `vumara change sync` fetches such a change";
        if self.all_controllers {
            let devices = Vec::from_iter(layout.iter_live_blocks().filter_map(find_device));
            ensure!(
                !devices.is_empty(),
                "the cluster has no controllers: {advice}"
            );
            return Ok(devices);
        }
        let find_named_device = |name: &String| {
            let block = (layout.find_block(name)).with_context(|| {
                format!("--controller {name:?} is not the name of a block in the layout")
            })?;
            ensure!(
                !layout.block_switches(block).is_empty(),
                "--controller {name:?}: the block has no switches"
            );
            find_device(block).with_context(|| {
                format!("--controller {name:?}: the block has no controller: {advice}")
            })
        };
        self.controller.iter().map(find_named_device).collect()
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Issue {
            provisioning,
            devices,
            generation,
            next_generation,
            output,
        } => issue_keys(
            &provisioning,
            devices,
            generation + u16::from(next_generation),
            output,
        ),
        Arguments::List(arguments) => list::run(arguments),
        Arguments::RenewReplica(arguments) => renew::run(arguments),
        Arguments::CreateRecovery(arguments) => recovery::create_keys(arguments),
        Arguments::ReplaceRecovery(arguments) => recovery::replace_keys(arguments),
    }
}

/// A device of `devices.devices_of` gets `generation` more than it has there.
fn issue_keys(
    provisioning: &ProvisioningArguments,
    devices: Devices,
    generation: u16,
    output: PathBuf,
) -> Result<()> {
    let (config, mut provisioning) = provisioning.open_file()?;
    if let Some(observer) = devices.observer {
        write_toml(
            &output,
            Visibility::Secret,
            &ObserverKeys::derive(&provisioning.keys, observer),
        )?;
        return Ok(writeln!(
            get_stdout(),
            "Wrote {}: observer={observer}",
            output.display()
        )?);
    }
    let roster = config.roster;
    let controllers = config.list_controllers();
    let is_controller = |index| controllers.find_block(DispatcherId(index)).is_some();
    if let Some(index) = devices.dispatcher.iter().find(|&&it| is_controller(it)) {
        bail!("--dispatcher {index} is a switch controller: name its block with --controller");
    }
    let mut device_ids = devices.select_controllers(&config, &controllers)?;
    let trains = (devices.train.iter()).map(|&index| {
        (
            DeviceClass::Train(index),
            index,
            "train",
            roster.train_count,
        )
    });
    let dispatchers = (devices.dispatcher.iter()).map(|&index| {
        (
            DeviceClass::Dispatcher(index),
            index,
            "dispatcher",
            roster.dispatcher_count,
        )
    });
    for (class, index, name, count) in trains.chain(dispatchers) {
        let device = roster.get_device_id(class);
        device_ids.push(
            device.with_context(|| {
                format!("--{name} {index} must be less than {name}_count={count}")
            })?,
        );
    }
    if !devices.sensor.is_empty() {
        let layout = config.load_layout()?;
        for name in devices.sensor {
            let device = layout
                .find_block(&name)
                .and_then(|block| roster.get_device_id(DeviceClass::Sensor(block.0)));
            device_ids.push(device.with_context(|| {
                format!("--sensor {name:?} is not the name of a block in the layout")
            })?);
        }
    }
    let mut generations: BTreeMap<_, _> = device_ids
        .into_iter()
        .map(|device| (device, generation))
        .collect();
    if let Some(path) = &devices.devices_of {
        let issue_keys = provisioning.keys.create_issuer(&config);
        for old in read_device_keys(path, config.cluster_id)? {
            let device = old.device;
            // A recovery may have lost the change that added it, and freed its identifier for another.
            if config.inheritance.is_some()
                && config.initial().roster.classify_device(device).is_none()
            {
                // An earlier version may have replaced some initial master secrets.
                let current = issue_keys(device, old.generation);
                ensure!(
                    (old.keys.iter().zip(&current.keys)).any(|(old, current)| old == current),
                    "{}: the keys of device={device} are invalid in epoch={}, where that identifier \
                     may be another device's: name it with --sensor, --controller, --train or --dispatcher",
                    path.display(),
                    config.epoch
                );
            }
            generations.insert(device, old.generation.saturating_add(generation));
        }
    }
    let dispatcher_count = (generations.keys())
        .filter(|&&it| matches!(roster.classify_device(it), Some(DeviceClass::Dispatcher(index)) if !is_controller(index)))
        .count();
    ensure!(
        dispatcher_count <= 1,
        "dispatcher_count={dispatcher_count} must be at most 1 in a key file, which could \
         otherwise confirm its own commands: issue one file per dispatcher"
    );
    let mut has_new_record = false;
    for (&device, &generation) in &generations {
        ensure!(
            generation < u16::MAX,
            "generation={generation} of device={device} must be less than {}",
            u16::MAX
        );
        // The keys of an added device depend on the epoch of the change that added it.
        if config.initial().roster.classify_device(device).is_none() {
            provisioning.check_epoch(&config)?;
        }
        has_new_record |= provisioning.keys.record_issue(&config, device, generation);
        // A device that rotates keeps using its keys until it gets these.
        let first_valid = if devices.devices_of.is_some() {
            0
        } else {
            generation
        };
        has_new_record |=
            (provisioning.keys.issued_generations).raise_range(device, first_valid..=generation);
    }
    // A recovery revokes the generations below a recorded one, so the output must be known to be
    // writable first. It gets its keys only after the record.
    create_file(&output, Visibility::Secret, |_| Ok(()))?;
    if has_new_record {
        (provisioning.save_keys()).inspect_err(|_| _ = fs::remove_file(&output))?;
    }
    let issue_keys = provisioning.keys.create_issuer(&config);
    let keys = (generations.iter()).map(|(&device, &generation)| issue_keys(device, generation));
    let generation = generations.values().copied().max().unwrap_or(generation);
    replace_file(&output, Visibility::Secret, |writer| {
        write_device_keys(writer, config.cluster_id, keys)
    })?;
    Ok(writeln!(
        get_stdout(),
        "Wrote {}: device_count={} generation={generation}",
        output.display(),
        generations.len()
    )?)
}
