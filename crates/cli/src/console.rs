//! A dispatcher's session, for the subcommands that need one.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use vumara_authority::{CommandReply, DispatcherId, Recovery};
use vumara_change::PublishedChange;
use vumara_client::{ClientError, DispatcherClient, ServiceConfig};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};
use vumara_protocol::{DeviceClass, DeviceId, DeviceKeys, ReplicaId};
use vumara_service::fetch_links_from;

use crate::adoption::fetch_later_epoch;

const LINK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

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
    /// Only in a network: the dispatchers of another area must act.
    NotAuthorized,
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
            Self::NotAuthorized => 6,
        })
    }
}

pub fn describe_owner(owner: DispatcherId) -> String {
    match owner {
        Recovery::OWNER => "recovery".to_owned(),
        DispatcherId(index) => format!("dispatcher {index}"),
    }
}

#[derive(Clone, clap::Args)]
pub struct ConsoleArguments {
    /// Act as this dispatcher [default: the one in --keys, or else 0]
    #[arg(long, global = true, value_name = "INDEX")]
    pub dispatcher: Option<u32>,
    /// The dispatcher's key file [default: devices/dispatcher-INDEX.keys beside the cluster file]
    #[arg(
        long,
        global = true,
        value_name = "FILE",
        env = "VUMARA_DISPATCHER_KEYS"
    )]
    pub keys: Option<PathBuf>,
    /// How long to wait for each certified reply
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=3600))]
    pub timeout_s: u64,
}

/// Returns `None` for any other device, also for a controller, whose identifier is of the same class.
pub fn find_dispatcher(
    config: &ClusterConfig,
    device: vumara_protocol::DeviceId,
) -> Option<DispatcherId> {
    match config.roster.classify_device(device)? {
        DeviceClass::Dispatcher(index) if config.find_controller_block(device).is_none() => {
            Some(DispatcherId(index))
        }
        _ => None,
    }
}

impl ConsoleArguments {
    /// Returns the dispatcher's keys, and a configuration that has that dispatcher.
    fn load_keys(&self, config: &ClusterConfig) -> Result<(DeviceKeys, ClusterConfig)> {
        let path = self.keys.clone().unwrap_or_else(|| {
            ClusterDirectory(config.path.with_file_name(""))
                .get_dispatcher_key_file(self.dispatcher.unwrap_or(0))
        });
        let mut candidates = read_device_keys(&path, config.cluster_id)?;
        let (path, mut config) = (path.display(), config.clone());
        let is_selected = |config: &ClusterConfig, device| {
            find_dispatcher(config, device)
                .is_some_and(|it| self.dispatcher.is_none_or(|i| i == it.0))
        };
        let devices = Vec::from_iter(candidates.iter().map(|keys| keys.device));
        // A change that the console's files lack may have added the dispatcher.
        if !devices.iter().any(|&it| is_selected(&config, it)) && !has_devices(&config, &devices) {
            let timeout_s = self.timeout_s;
            config = wait_for_devices(&config, &devices, Duration::from_secs(timeout_s))
                .with_context(|| {
                    format!(
                        "{path} is for a device outside the roster, and no replica sent a change that \
                         adds it within timeout_s={timeout_s}, so no command was sent"
                    )
                })?;
        }
        let get_index = |device| Some(find_dispatcher(&config, device)?.0);
        let indexes = BTreeSet::from_iter(devices.iter().copied().filter_map(get_index));
        // Refusing such a file altogether would also refuse an emergency stop.
        if let Some(&first) = indexes.first()
            && indexes.len() > 1
            && self.dispatcher != Some(first)
        {
            bail!(
                "{path} has the keys of dispatchers {indexes:?}, so it works only with --dispatcher {first}: \
                 give each dispatcher a separate file from `vumara keys issue --dispatcher INDEX`"
            );
        }
        candidates.retain(|keys| is_selected(&config, keys.device));
        match (candidates.len(), self.dispatcher) {
            (1, _) => Ok((candidates.remove(0), config)),
            (0, Some(index)) => bail!("{path} has no keys for --dispatcher {index}"),
            (0, None) => bail!("{path} has no keys for a dispatcher"),
            (count, _) => bail!("{path} has {count} entries for one dispatcher, expected 1"),
        }
    }

    /// Opens a session, and replaces `config` if the session is in a later epoch.
    pub fn connect(&self, config: &mut ClusterConfig) -> Result<Console> {
        let mut console = self.connect_backdated(config, vumara_client::read_monotonic_us())?;
        if let Some(later) = console.later_config.take() {
            *config = later;
        }
        Ok(console)
    }

    /// Opens a session whose commands count as called at `started_us`. The caller must continue with
    /// [`Console::later_config`], if there is one.
    pub fn connect_backdated(
        &self,
        config: &ClusterConfig,
        started_us: vumara_client::Micros,
    ) -> Result<Console> {
        let error = match self.open_session(config, started_us) {
            // The client has asked for a later epoch itself.
            Err(error) if !matches!(error.downcast_ref(), Some(ClientError::Timeout { .. })) => {
                error
            }
            result => return result,
        };
        // A recovery may have lost the console's layout, or the dispatcher may be newer than one.
        let later = fetch_later_epoch(config).ok_or(error)?;
        let mut console = self.connect_backdated(&later, started_us)?;
        console.later_config.get_or_insert(later);
        Ok(console)
    }

    fn open_session(
        &self,
        config: &ClusterConfig,
        started_us: vumara_client::Micros,
    ) -> Result<Console> {
        let (keys, newest) = self.load_keys(config)?;
        let timeout = Duration::from_secs(self.timeout_s);
        let Some(DeviceClass::Dispatcher(index)) = newest.roster.classify_device(keys.device)
        else {
            unreachable!("load_keys() selects a dispatcher");
        };
        // No fault of the console's disk may prevent a stop order.
        let service = ServiceConfig {
            addresses: newest.get_device_addresses(),
            requires_link_directory: false,
            ..ServiceConfig::from(config)
        };
        let mut client = DispatcherClient::connect(&service, keys, timeout)
            .context("cannot open the dispatcher's session, so no command was sent")?;
        client.backdate_commands(Some(started_us));
        let later_config = (config.follow_statements(client.get_statements()))
            .filter(|it| it.epoch > config.epoch);
        Ok(Console {
            client,
            dispatcher: DispatcherId(index),
            timeout,
            started_us,
            is_session_overdue: vumara_client::read_monotonic_us()
                >= started_us + vumara_client::MAX_COMMAND_WAIT_US,
            saved_number: later_config.as_ref().unwrap_or(config).number(),
            later_config,
        })
    }
}

/// Returns whether `change` is more than a link, which is all that a replica's own file has.
pub fn is_complete(change: &PublishedChange) -> bool {
    change.layout.is_some() && change.roles.is_some()
}

fn has_devices(config: &ClusterConfig, devices: &[DeviceId]) -> bool {
    (devices.iter()).all(|&device| config.roster.classify_device(device).is_some())
}

/// Asks all replicas at once for links, until one has extended `config` to all `devices`.
fn wait_for_devices(
    config: &ClusterConfig,
    devices: &[DeviceId],
    timeout: Duration,
) -> Option<ClusterConfig> {
    let (sender, receiver) = mpsc::channel();
    let is_finished = Arc::new(AtomicBool::new(false));
    for replica in ReplicaId::all() {
        let (mut config, devices) = (config.clone(), devices.to_vec());
        let (sender, is_finished) = (sender.clone(), is_finished.clone());
        // It is not joined, so that a stalled replica delays no command.
        thread::spawn(move || {
            while !is_finished.load(Ordering::Relaxed) {
                fetch_links_from(replica, &mut config);
                if has_devices(&config, &devices) {
                    _ = sender.send(config);
                    return;
                }
                thread::sleep(LINK_RETRY_INTERVAL);
            }
        });
    }
    let config = receiver.recv_timeout(timeout).ok();
    is_finished.store(true, Ordering::Relaxed);
    config
}

pub struct Console {
    /// The configuration of the session's epoch, if a recovery has outdated the console's files.
    pub later_config: Option<ClusterConfig>,
    pub client: DispatcherClient,
    pub dispatcher: DispatcherId,
    pub timeout: Duration,
    /// The time to which commands are backdated.
    pub started_us: vumara_client::Micros,
    /// Whether the session opened too late for a backdated command to get a reference height.
    pub is_session_overdue: bool,
    /// The configuration that the files beside the cluster file have.
    saved_number: u32,
}

impl Console {
    /// Dates later commands as if they had been called `delay_us` ago, unless that would expire them.
    pub fn redate_commands(&mut self, delay_us: vumara_client::Micros) {
        if delay_us < vumara_client::MAX_COMMAND_WAIT_US {
            self.started_us = vumara_client::read_monotonic_us() - delay_us;
            self.client.backdate_commands(Some(self.started_us));
        }
    }

    /// Gives `config` the current devices and layout. It waits for a pending change that alters them.
    pub fn follow_changes(&mut self, config: &mut ClusterConfig) -> Result<()> {
        let (published_number, unpublished_link) = self.client.show_configuration(self.timeout)?;
        self.fetch_changes(config, published_number)?;
        if unpublished_link.is_some_and(|link| {
            link.amendment.device_counts != config.roster.counts()
                || link.amendment.layout_digest != config.layout_digest
        }) {
            let number = self.client.wait_for_change(self.timeout)?;
            self.fetch_changes(config, number)?;
        }
        Ok(())
    }

    /// Adds the changes up to `last_number` to `config`, and completes those of which it has only the link.
    pub fn fetch_changes(&mut self, config: &mut ClusterConfig, last_number: u32) -> Result<()> {
        let changes = config.published_changes().iter();
        let complete_count = changes.take_while(|it| is_complete(it)).count() as u32;
        self.saved_number = self.saved_number.min(complete_count);
        for number in complete_count + 1..=last_number {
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
