//! Runs the `vumara` binary as operators and dispatchers do.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use vumara_config::{ClusterConfig, ClusterDirectory, ProvisioningKeys};
use vumara_launcher::supervise_command;
use vumara_protocol::{DeviceClass, DeviceKeys, ReplicaId, ReplicaMask};
use vumara_server::Shutdown;

/// The dispatchers that the operator uses, from index 0. Their inputs are not recorded.
pub const OPERATOR_DISPATCHER_COUNT: u32 = 3;

/// The limit for each step, outages included.
pub(super) const STEP_TIMEOUT: Duration = Duration::from_secs(120);

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub struct Commands {
    pub binary: PathBuf,
    pub directory: ClusterDirectory,
    stop: Shutdown,
}

impl Commands {
    pub fn new(binary: &Path, directory: &ClusterDirectory, stop: Shutdown) -> Self {
        Self {
            binary: binary.to_owned(),
            directory: directory.clone(),
            stop,
        }
    }

    pub fn load_config(&self) -> Result<ClusterConfig> {
        Ok(ClusterConfig::load(&self.directory.0)?)
    }

    pub fn derive_keys(&self, config: &ClusterConfig, class: DeviceClass) -> Result<DeviceKeys> {
        let keys =
            ProvisioningKeys::load(&self.directory.get_provisioning_file(), config.cluster_id)?;
        let device = config.roster.get_device_id(class);
        Ok(keys.create_issuer(config)(
            device.with_context(|| format!("{class:?} does not exist"))?,
            0,
        ))
    }

    /// Calls `is_done` until it returns true.
    pub fn wait_until(
        &self,
        description: &str,
        mut is_done: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        while !is_done()? {
            ensure!(
                Instant::now() < deadline,
                "timeout={STEP_TIMEOUT:?} expired before {description}"
            );
            self.pause_briefly()?;
        }
        Ok(())
    }

    /// Fails once the run has ended.
    pub fn pause_briefly(&self) -> Result<()> {
        ensure!(!self.stop.is_requested(), "the run has ended");
        std::thread::sleep(RETRY_INTERVAL);
        Ok(())
    }

    /// Runs `vumara` in the cluster's directory.
    fn run_command(&self, arguments: &[&str]) -> Result<Output> {
        let mut command = Command::new(std::path::absolute(&self.binary)?);
        command.current_dir(&self.directory.0).args(arguments);
        if !arguments.contains(&"--config") {
            command.args(["--cluster", "."]);
        }
        supervise_command(command.env_remove("VUMARA_DISPATCHER_KEYS"), &[]);
        Ok(command.output()?)
    }

    /// Runs a command that needs no cluster, and returns its output.
    pub fn run_offline(&self, arguments: &[&str]) -> Result<String> {
        let output = self.run_command(arguments)?;
        let error = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "vumara {arguments:?} failed: {error}"
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Runs `get_arguments(replica)` with each replica's `--config`, all at once, as on separate
    /// machines. Returns their outputs.
    pub fn run_on_machines<const COUNT: usize>(
        &self,
        replicas: ReplicaMask,
        get_arguments: impl Fn(ReplicaId) -> [String; COUNT] + Sync,
    ) -> Result<Vec<String>> {
        let run_for = |replica| {
            let (arguments, config) = (
                get_arguments(replica),
                format!("replica-{replica}/replica.toml"),
            );
            let arguments = arguments.iter().map(String::as_str);
            self.run_offline(&Vec::from_iter(arguments.chain(["--config", &config])))
        };
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter(replicas.iter().map(|it| scope.spawn(move || run_for(it))));
            threads
                .into_iter()
                .map(|it| it.join().expect("running a command does not panic"))
                .collect()
        })
    }

    /// Repeats a command, by default of dispatcher 0, until it gets a reply. If that is a refusal, an
    /// earlier attempt has taken effect. Returns whether it awaits a second dispatcher.
    pub fn dispatch(&self, arguments: &[&str]) -> Result<bool> {
        let mut is_proposal = false;
        self.wait_until(
            &format!("vumara dispatch {arguments:?} is answered"),
            || {
                let status = self
                    .run_command(&[&["dispatch"], arguments].concat())?
                    .status;
                ensure!(
                    status.code() != Some(2),
                    "vumara dispatch {arguments:?} has invalid arguments"
                );
                is_proposal = status.code() == Some(4);
                Ok(matches!(status.code(), Some(0 | 3 | 4)))
            },
        )?;
        Ok(is_proposal)
    }

    /// Returns the serial of the restriction `id`, once the cluster answers.
    pub fn fetch_serial(&self, id: &str) -> Result<String> {
        let mut serial = String::new();
        self.wait_until(&format!("restriction={id} is shown"), || {
            let output = self.run_command(&["dispatch", "--json", "show-restriction", id])?;
            let document: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            serial = (document["results"][0]["serial"]
                .as_str()
                .unwrap_or_default())
            .into();
            Ok(!serial.is_empty())
        })?;
        Ok(serial)
    }

    pub fn issue_dispatcher_keys(&self) -> Result<()> {
        std::fs::create_dir_all(self.directory.get_device_directory())?;
        for index in (0..2).filter(|&index| !self.directory.get_dispatcher_key_file(index).exists())
        {
            let (index, path) = (
                index.to_string(),
                format!("devices/dispatcher-{index}.keys"),
            );
            self.run_offline(&["keys", "issue", "--dispatcher", &index, "--output", &path])?;
        }
        Ok(())
    }

    /// Returns the new key file of `replica`, and its public key.
    pub fn renew_key(&self, replica: ReplicaId) -> Result<(PathBuf, String)> {
        let (index, name) = (replica.to_string(), "renewed.key");
        let output = self.run_offline(&[
            "keys",
            "renew-replica",
            "--replica",
            &index,
            "--output",
            name,
        ])?;
        let (_, public_key) = output
            .split_once("public_key=")
            .context("no public key was printed")?;
        Ok((self.directory.0.join(name), public_key.trim().into()))
    }

    /// Calls `attempt` until it succeeds. After the timeout, returns its last error.
    pub fn retry_step<T>(&self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        loop {
            match attempt() {
                Err(_) if Instant::now() < deadline => self.pause_briefly()?,
                result => return result,
            }
        }
    }

    /// Prepares a change with `options`, and has two dispatchers confirm it.
    pub fn apply_change(&self, options: &[&str]) -> Result<()> {
        let number = self.load_config()?.number() + 1;
        let file = format!("change-{number}");
        let arguments = [&["change", "prepare", "--output", &file], options].concat();
        // Preparing an upgrade asks every replica.
        self.retry_step(|| self.run_offline(&arguments))?;
        let mut dispatchers = ["0", "1"].into_iter().cycle();
        self.wait_until(
            &format!("configuration_number={number} is in force"),
            || {
                let dispatcher = dispatchers.next().unwrap_or_default();
                let output =
                    self.run_command(&["change", "confirm", &file, "--dispatcher", dispatcher])?;
                let is_applied = self.load_config()?.number() == number;
                let text = String::from_utf8_lossy(&output.stdout);
                // A confirmation whose reply was lost can make the next one outdated.
                let is_refused =
                    output.status.code() == Some(3) && !text.contains("prepare it again");
                ensure!(is_applied || !is_refused, "{file}: {text}");
                Ok(is_applied)
            },
        )
    }
}
