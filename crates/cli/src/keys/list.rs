//! `vumara keys list`

use std::io::{BufWriter, Write};

use anyhow::Result;
use vumara_authority::DispatcherId;
use vumara_layout::{BlockId, escape_invisible};
use vumara_observer::format_time;
use vumara_protocol::DeviceClass;

use crate::arguments::ClusterArgument;
use crate::console::ConsoleArguments;
use crate::diagnostic::get_stdout;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    console: ConsoleArguments,
    /// Only this class of devices
    #[arg(long, value_parser = ["sensor", "controller", "train", "dispatcher"])]
    class: Option<String>,
    /// Only the devices whose generation is lower, and which therefore await a rotation
    #[arg(long, value_name = "N")]
    below_generation: Option<u16>,
    /// Print JSON Lines
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut config = arguments.cluster.load_config()?;
    let mut console = arguments.console.connect(&mut config)?;
    console.follow_changes(&mut config)?;
    let (roster, layout) = (config.roster, config.load_layout()?);
    let controllers = config.list_controllers();
    let devices = console.client.list_devices(console.timeout)?;
    let mut output = BufWriter::new(get_stdout());
    if !arguments.json {
        writeln!(
            output,
            "CLASS       GENERATION  SESSION  LAST INPUT                NAME"
        )?;
    }
    for device in devices {
        let (class, name) = match roster.classify_device(device.device) {
            Some(DeviceClass::Sensor(block)) if !layout.is_retired(BlockId(block)) => {
                ("sensor", layout.block_name(BlockId(block)).into())
            }
            Some(DeviceClass::Train(index)) => ("train", index.to_string()),
            Some(DeviceClass::Dispatcher(index)) => {
                match controllers.find_block(DispatcherId(index)) {
                    Some(block) if layout.is_retired(block) => continue,
                    Some(block) => ("controller", layout.block_name(block).into()),
                    None => ("dispatcher", index.to_string()),
                }
            }
            _ => continue,
        };
        let (generation, session) = (device.generation, device.session);
        if arguments
            .class
            .as_ref()
            .is_some_and(|expected| expected != class)
            || arguments
                .below_generation
                .is_some_and(|limit| generation >= limit)
        {
            continue;
        }
        let last_input = (session > 0).then(|| format_time(device.last_input_ms));
        if arguments.json {
            let record = serde_json::json!({
                "class": class, "name": name, "device": device.device, "generation": generation,
                "session": session, "last_input": last_input,
            });
            writeln!(output, "{record}")?;
        } else {
            let (last_input, name) = (last_input.unwrap_or("-".into()), escape_invisible(&name));
            writeln!(
                output,
                "{class:<10}  {generation:>10}  {session:>7}  {last_input:<24}  {name}"
            )?;
        }
    }
    Ok(output.flush()?)
}
