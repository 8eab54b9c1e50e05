//! A dispatcher's session, for the subcommands that need one.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use vumara_authority::CommandReply;
use vumara_client::{DispatcherClient, ServiceConfig};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};
use vumara_protocol::{DeviceClass, DeviceKeys};
use vumara_service::fetch_links;

pub const EXIT_STATUS_HELP: &str = "\
Exit status:
  0  3 replicas certified that the command took effect
  1  Error: nothing was sent, or the output could not be written
  2  Invalid arguments
  3  Refused
  4  Not in effect until a second dispatcher sends the same command
  5  No certified reply: the command may or may not take effect";

/// The result of an invocation. With several commands, the last variant that occurs decides.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Applied,
    AwaitingConfirmation,
    Refused,
    Unknown,
}

impl Status {
    pub fn from_reply(reply: &CommandReply) -> Self {
        match reply {
            CommandReply::Refused(_) => Self::Refused,
            CommandReply::AwaitingConfirmation { .. } => Self::AwaitingConfirmation,
            _ => Self::Applied,
        }
    }

    pub fn to_exit_code(self) -> ExitCode {
        ExitCode::from(match self {
            Self::Applied => 0,
            Self::Refused => 3,
            Self::AwaitingConfirmation => 4,
            Self::Unknown => 5,
        })
    }
}

#[derive(clap::Args)]
pub struct ConsoleArguments {
    /// Act as this dispatcher [default: the one in --keys, or else 0]
    #[arg(long, global = true, value_name = "INDEX")]
    dispatcher: Option<u32>,
    /// The dispatcher's key file [default: devices/dispatcher-INDEX.keys beside the cluster file]
    #[arg(
        long,
        global = true,
        value_name = "FILE",
        env = "VUMARA_DISPATCHER_KEYS"
    )]
    keys: Option<PathBuf>,
    /// How long to wait for each certified reply
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=3600))]
    timeout_s: u64,
}

impl ConsoleArguments {
    fn load_keys(&self, config: &ClusterConfig) -> Result<DeviceKeys> {
        let path = self.keys.clone().unwrap_or_else(|| {
            ClusterDirectory(config.path.with_file_name(""))
                .get_dispatcher_key_file(self.dispatcher.unwrap_or(0))
        });
        let mut candidates = read_device_keys(&path, config.cluster_id)?;
        candidates.retain(|keys| match config.roster.classify_device(keys.device) {
            Some(DeviceClass::Dispatcher(index)) => self.dispatcher.is_none_or(|i| i == index),
            _ => false,
        });
        let path = path.display();
        match (candidates.len(), self.dispatcher) {
            (1, _) => Ok(candidates.remove(0)),
            (0, Some(index)) => bail!("{path} has no keys for --dispatcher {index}"),
            (0, None) => bail!("{path} has no keys for a dispatcher"),
            (count, _) => {
                bail!("{path} has keys for {count} dispatchers: choose with --dispatcher")
            }
        }
    }

    pub fn connect(&self, config: &ClusterConfig) -> Result<Console> {
        let mut newest = config.clone();
        let keys = match self.load_keys(config) {
            // A change that the console's files lack may have added the dispatcher.
            Err(_) if fetch_links(&mut newest) => self.load_keys(&newest)?,
            keys => keys?,
        };
        let timeout = Duration::from_secs(self.timeout_s);
        let client = DispatcherClient::connect(&ServiceConfig::from(&newest), keys, timeout)
            .context("cannot open the dispatcher's session, so no command was sent")?;
        Ok(Console {
            client,
            timeout,
            saved_number: config.number(),
        })
    }
}

pub struct Console {
    pub client: DispatcherClient,
    pub timeout: Duration,
    /// The configuration that the files beside the cluster file have.
    saved_number: u32,
}

impl Console {
    /// Adds the changes that the replicas have announced to `config`. Returns whether there were any.
    pub fn follow_changes(&mut self, config: &mut ClusterConfig) -> Result<bool> {
        let known_number = config.number();
        if self.client.get_configuration_number() > known_number {
            let number = self.client.publish_change(self.timeout)?;
            self.fetch_changes(config, number)?;
        }
        Ok(config.number() > known_number)
    }

    /// Adds the changes up to `last_number` to `config`.
    pub fn fetch_changes(&mut self, config: &mut ClusterConfig, last_number: u32) -> Result<()> {
        for number in config.number() + 1..=last_number {
            config.add_change(self.client.fetch_change(number, self.timeout)?)?;
        }
        Ok(())
    }

    /// Writes the changes of `config` beside its cluster file, if there are new ones.
    pub fn save_changes(&mut self, config: &ClusterConfig) -> Result<()> {
        if config.number() > self.saved_number {
            config.write_changes(&config.path.with_file_name(ClusterDirectory::CHANGES_FILE))?;
            self.saved_number = config.number();
        }
        Ok(())
    }
}
