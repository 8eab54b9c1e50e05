//! `vumara keys`

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use vumara_config::{
    ClusterDirectory, ObserverKeys, ProvisioningKeys, Visibility, create_file, write_device_keys,
    write_toml,
};
use vumara_protocol::DeviceClass;

use crate::arguments::ClusterArgument;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write the key file of a device, or of several that one gateway serves
    Issue {
        #[command(flatten)]
        cluster: ClusterArgument,
        /// The master secrets [default: provisioning.key beside the cluster file]
        #[arg(long, value_name = "FILE")]
        provisioning: Option<PathBuf>,
        #[command(flatten)]
        devices: Devices,
        /// The key generation: 0 at first, and one more after each revocation
        #[arg(long, value_name = "N", default_value_t = 0)]
        generation: u16,
        /// The file to create, with mode 0600
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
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
    /// A dispatcher's index. May be repeated
    #[arg(long, value_name = "INDEX")]
    dispatcher: Vec<u32>,
    /// An observer's index, from 0 to 65535. `init` issues 0
    #[arg(long, value_name = "INDEX", conflicts_with_all = ["train", "sensor", "dispatcher", "generation"])]
    observer: Option<u16>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments::Issue {
        cluster,
        provisioning,
        devices,
        generation,
        output,
    } = arguments;
    let config = cluster.load_config()?;
    let provisioning_file = provisioning.unwrap_or_else(|| {
        ClusterDirectory(config.path.with_file_name("")).get_provisioning_file()
    });
    let provisioning = ProvisioningKeys::load(&provisioning_file, config.cluster_id)?;

    if let Some(observer) = devices.observer {
        write_toml(
            &output,
            Visibility::Secret,
            &ObserverKeys::derive(&provisioning, observer),
        )?;
        return Ok(writeln!(
            io::stdout(),
            "Wrote {}: observer={observer}",
            output.display()
        )?);
    }
    let roster = config.roster;
    let mut device_ids = Vec::new();
    for index in devices.train {
        let device = roster.get_device_id(DeviceClass::Train(index));
        device_ids.push(device.with_context(|| {
            format!(
                "--train {index} must be less than train_count={}",
                roster.train_count
            )
        })?);
    }
    for index in devices.dispatcher {
        let device = roster.get_device_id(DeviceClass::Dispatcher(index));
        device_ids.push(device.with_context(|| {
            format!(
                "--dispatcher {index} must be less than dispatcher_count={}",
                roster.dispatcher_count
            )
        })?);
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
    device_ids.sort_unstable();
    device_ids.dedup();
    let keys = device_ids
        .iter()
        .map(|&device| provisioning.derive_keys(device, generation));
    create_file(&output, Visibility::Secret, |writer| {
        write_device_keys(writer, config.cluster_id, keys)
    })?;
    Ok(writeln!(
        io::stdout(),
        "Wrote {}: device_count={} generation={generation}",
        output.display(),
        device_ids.len()
    )?)
}
