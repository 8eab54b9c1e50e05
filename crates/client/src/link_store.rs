//! Stores the links and manifests that a client has verified, so that it trusts no replaced key and no
//! earlier epoch after a restart. It also stores which of a network's trains the area is stopping or
//! has yet to deregister, and their sessions.
//!
//! Each has its own file, which is written atomically after its predecessor. So processes that
//! share a directory need no lock, and none can shorten the chain that another has stored.
//!
//! A thread writes and syncs the files, and only closing the client waits for it. A
//! failed write is retried every second. A console continues with the links before a damaged file.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{collections::BTreeMap, collections::VecDeque, fs};

use borsh::{BorshDeserialize, BorshSerialize};
use vumara_authority::Encoding;
use vumara_change::SignedLink;
use vumara_config::{
    ConfigError, StatementFile, Visibility, create_missing_directory, probe_directory,
    replace_file, sync_parent_directory,
};
use vumara_protocol::{DeviceId, SignedStatement, StatementError};

use crate::Client;
use crate::owner_process::OwnerProcess;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Names one session of a device in one cluster. The default precedes the first one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SessionId {
    /// The cluster's epoch.
    pub epoch: u32,
    /// The generation of the device's keys.
    pub generation: u16,
    /// The session's number.
    pub number: u32,
}

impl SessionId {
    fn encode(self) -> Vec<u8> {
        borsh::to_vec(&self).expect("a vector accepts all bytes")
    }

    /// A damaged file names no session that a process has had.
    fn decode(bytes: &[u8]) -> Self {
        borsh::from_slice(bytes).unwrap_or_default()
    }
}

enum PendingWrite {
    Link {
        path: PathBuf,
        encoding: Vec<u8>,
    },
    Statement(SignedStatement),
    /// The file of a stop, a deregistration or a session. `None` deletes it.
    Marker {
        path: PathBuf,
        content: Option<Vec<u8>>,
    },
}

/// The directory of one [`Client`]'s links and manifests. Dropping it waits for the last write.
pub struct LinkStore {
    owner: OwnerProcess,
    directory: PathBuf,
    /// How many of the client's statements the directory has, or the writer was given.
    saved_statement_count: usize,
    /// The last link of the client's epoch that the directory or the cluster's files have, or that the
    /// writer was given.
    saved_number: u32,
    /// What the writer was last given for each train, and each extension of a marker's file.
    saved_markers: BTreeMap<(DeviceId, &'static str), Option<Vec<u8>>>,
    /// Starts with the first write.
    writer: Option<(Sender<PendingWrite>, JoinHandle<()>)>,
}

impl LinkStore {
    /// Gives the new `client` the manifests and links in `directory`. Fails if one is damaged, or if no
    /// further one could be stored.
    pub fn open(directory: &Path, client: &mut Client) -> Result<Self, ConfigError> {
        let (store, result) = Self::load(directory, client);
        result?;
        probe_directory(directory).map_err(|error| {
            let message = format!(
                "cannot store links, so a restart would trust replaced keys: {error}; set \
                 VUMARA_LINK_DIRECTORY to a writable directory"
            );
            ConfigError::new(directory, message)
        })?;
        Ok(store)
    }

    /// Like [`Self::open`], with the files before the first fault. Replicas send the others again,
    /// which replaces a damaged one.
    pub fn open_tolerantly(directory: &Path, client: &mut Client) -> Self {
        Self::load(directory, client).0
    }

    fn load(directory: &Path, client: &mut Client) -> (Self, Result<(), ConfigError>) {
        let result = load_statements(directory, client);
        let mut store = Self {
            owner: OwnerProcess::current(),
            directory: directory.to_owned(),
            saved_statement_count: client.get_statements().len(),
            saved_number: client.get_cluster().configuration_number,
            saved_markers: BTreeMap::new(),
            writer: None,
        };
        let result = result.and(store.load_links(client));
        (store, result)
    }

    fn get_next_path(&self, client: &Client) -> PathBuf {
        let (cluster, number) = (client.get_cluster(), self.saved_number + 1);
        (self.directory).join(format!("{}-{}-{number}.link", cluster.id, cluster.epoch))
    }

    fn load_links(&mut self, client: &mut Client) -> Result<(), ConfigError> {
        loop {
            let path = self.get_next_path(client);
            let encoding = match fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
                result => result.map_err(|error| ConfigError::new(&path, error))?,
            };
            (SignedLink::decode(&encoding).ok())
                .and_then(|link| client.adopt_link(0, link).ok())
                .ok_or_else(|| ConfigError::new(&path, "the link is invalid; delete the file"))?;
            self.saved_number += 1;
        }
    }

    /// Passes the new manifests and links of `client` to a thread, which repeats a failed write and warns
    /// of it on stderr. Call this after each [`crate::Transport::run_once`]. It never waits for the disk.
    pub fn save_links(&mut self, client: &Client) -> io::Result<()> {
        while let Some(signed) = client.get_statements().get(self.saved_statement_count) {
            self.queue_write(client, PendingWrite::Statement(signed.clone()))?;
            self.saved_statement_count += 1;
            if signed.statement.get_manifest().is_some() {
                self.saved_number = 0;
            }
        }
        while let Some(link) = client.get_signed_link(self.saved_number + 1) {
            let (path, encoding) = (self.get_next_path(client), link.encode());
            self.queue_write(client, PendingWrite::Link { path, encoding })?;
            self.saved_number += 1;
        }
        Ok(())
    }

    fn get_train_path(&self, client: &Client, train: DeviceId, extension: &str) -> PathBuf {
        (self.directory).join(format!("{}-{train}.{extension}", client.get_cluster().id))
    }

    /// A file that cannot be read counts as present and empty.
    fn load_marker(
        &mut self,
        client: &Client,
        train: DeviceId,
        extension: &'static str,
    ) -> Option<&[u8]> {
        let path = self.get_train_path(client, train, extension);
        let read_file = || match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result.unwrap_or_default()),
        };
        (self.saved_markers.entry((train, extension)))
            .or_insert_with(read_file)
            .as_deref()
    }

    fn save_marker(
        &mut self,
        client: &Client,
        train: DeviceId,
        extension: &'static str,
        content: Option<Vec<u8>>,
    ) -> io::Result<()> {
        if self.saved_markers.get(&(train, extension)) == Some(&content) {
            return Ok(());
        }
        self.saved_markers
            .insert((train, extension), content.clone());
        let path = self.get_train_path(client, train, extension);
        self.queue_write(client, PendingWrite::Marker { path, content })
    }

    /// Returns whether the area of `client` was stopping `train` when an earlier process ended, or
    /// may have been because the file cannot be examined.
    pub fn has_stop(&mut self, client: &Client, train: DeviceId) -> bool {
        self.load_marker(client, train, "stop").is_some()
    }

    /// Stores whether the area of `client` is stopping `train`, like a link.
    pub fn save_stop(
        &mut self,
        client: &Client,
        train: DeviceId,
        is_stopping: bool,
    ) -> io::Result<()> {
        self.save_marker(client, train, "stop", is_stopping.then(Vec::new))
    }

    /// Like [`Self::has_stop`], for a deregistration that the area had not answered.
    pub fn has_deregistration(&mut self, client: &Client, train: DeviceId) -> bool {
        self.load_marker(client, train, "deregistration").is_some()
    }

    /// Returns the session that the files of `train` belong to. A deregistration has its own, since a
    /// process that only this area has fenced can store one.
    pub fn load_session(&mut self, client: &Client, train: DeviceId) -> SessionId {
        let mut load = |it| self.load_marker(client, train, it).map(SessionId::decode);
        (load("deregistration").or_else(|| load("session"))).unwrap_or_default()
    }

    /// Stores the `session` that `train` has just opened in the area of `client`, like a link.
    pub fn save_session(
        &mut self,
        client: &Client,
        train: DeviceId,
        session: SessionId,
    ) -> io::Result<()> {
        self.save_marker(client, train, "session", Some(session.encode()))
    }

    /// Stores [`crate::Planner::is_deregistering`] and [`crate::NetworkClient::get_last_session`] for the
    /// area of `client`, like a link.
    pub fn save_deregistration(
        &mut self,
        client: &Client,
        train: DeviceId,
        is_pending: bool,
        session: SessionId,
    ) -> io::Result<()> {
        let content = is_pending.then(|| session.encode());
        self.save_marker(client, train, "deregistration", content)
    }

    fn queue_write(&mut self, client: &Client, write: PendingWrite) -> io::Result<()> {
        self.owner.check_current()?;
        let (sender, _) = match &mut self.writer {
            Some(writer) => writer,
            None => {
                let (sender, receiver) = mpsc::channel();
                let writer = Writer {
                    directory: self.directory.clone(),
                    stored_epoch: client.get_stored_epoch().clone(),
                };
                let builder = thread::Builder::new().name("link-store".into());
                (self.writer).insert((sender, builder.spawn(move || writer.run(&receiver))?))
            }
        };
        (sender.send(write)).map_err(|_| io::Error::other("the link-store thread has ended"))
    }

    /// Fails while the sensors of `client` may not report.
    pub(crate) fn check_epoch(&self, client: &Client) -> Result<(), ConfigError> {
        if client.is_epoch_stored() {
            return Ok(());
        }
        let (epoch, stored_epoch) = (
            client.get_cluster().epoch,
            client.get_stored_epoch().load(Ordering::Acquire),
        );
        let message = format!(
            "sensors do not report while epoch={epoch} differs from stored_epoch={stored_epoch}: \
             make the directory writable, or install the newest cluster file"
        );
        Err(ConfigError::new(&self.directory, message))
    }
}

fn load_statements(directory: &Path, client: &mut Client) -> Result<(), ConfigError> {
    let mut result = Ok(());
    for file in StatementFile::list_files(directory, client.get_cluster().id)? {
        client.confirm_stored_epoch(file.epoch);
        if !file.follows(client.get_cluster()) {
            continue;
        }
        let signed = file.read_statement().or(Err(StatementError::Malformed));
        match signed.and_then(|signed| client.adopt_statement(0, signed)) {
            Ok(()) | Err(StatementError::NotNext { .. }) => {}
            Err(error) => {
                let message = format!("{error}; install the cluster's newest cluster file");
                result = result.and(Err(ConfigError::new(&file.path, message)));
            }
        }
    }
    result
}

impl Drop for LinkStore {
    fn drop(&mut self) {
        if !self.owner.is_current() {
            // The thread does not exist in a forked process, and may have held the channel's lock.
            std::mem::forget(self.writer.take());
        } else if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}

struct Writer {
    directory: PathBuf,
    stored_epoch: Arc<AtomicU32>,
}

impl Writer {
    fn run(&self, receiver: &Receiver<PendingWrite>) {
        let (mut writes, mut is_open, mut last_warning) = (VecDeque::new(), true, None);
        while is_open {
            match receiver.recv_timeout(RETRY_INTERVAL) {
                Ok(write) => {
                    writes.retain(|earlier| !write.supersedes(earlier));
                    writes.push_back(write);
                }
                Err(error) => is_open = error == RecvTimeoutError::Timeout,
            }
            while let Some(write) = writes.front() {
                if let Err(error) = self.write_file(write) {
                    let warning = write.describe_failure();
                    if last_warning.replace(warning) != Some(warning) {
                        _ = writeln!(io::stderr(), "warning: {warning}: {error}");
                    }
                    break;
                }
                writes.pop_front();
                last_warning = None;
            }
        }
    }

    fn write_file(&self, write: &PendingWrite) -> Result<(), ConfigError> {
        let directory = &self.directory;
        let write_bytes = |path: &Path, bytes: &[u8]| {
            create_missing_directory(directory).map_err(|error| ConfigError::new(path, error))?;
            replace_file(path, Visibility::Public, |file| file.write_all(bytes))
        };
        match write {
            PendingWrite::Link { path, encoding } => write_bytes(path, encoding),
            PendingWrite::Marker {
                path,
                content: Some(content),
            } => write_bytes(path, content),
            PendingWrite::Marker { path, .. } => remove_stored_file(path),
            PendingWrite::Statement(signed) => {
                StatementFile::write_statement(directory, signed)?;
                (self.stored_epoch).fetch_max(signed.statement.epoch, Ordering::Release);
                Ok(())
            }
        }
    }
}

fn remove_stored_file(path: &Path) -> Result<(), ConfigError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => (result.and_then(|()| sync_parent_directory(path)))
            .map_err(|error| ConfigError::new(path, error)),
    }
}

impl PendingWrite {
    fn supersedes(&self, earlier: &Self) -> bool {
        match (self, earlier) {
            // No link of an earlier epoch is read again.
            (Self::Statement(it), Self::Link { .. }) => it.statement.get_manifest().is_some(),
            (Self::Marker { path, .. }, Self::Marker { path: other, .. }) => path == other,
            _ => false,
        }
    }

    fn describe_failure(&self) -> &'static str {
        match self {
            Self::Link { .. } => "a restart would trust replaced keys until this link is stored",
            Self::Marker { path, .. } if path.extension().is_some_and(|it| it == "session") => {
                "a restart would take the train's stored state to be of an earlier journey"
            }
            Self::Marker { .. } => {
                "a restart would not know whether the area is stopping the train, or lacks its \
                 deregistration"
            }
            Self::Statement(signed) if signed.statement.get_manifest().is_some() => {
                "sensors do not report, and a restart would trust the previous epoch, until this \
                 manifest is stored"
            }
            Self::Statement(_) => {
                "a restart would trust replaced recovery keys until this file is stored"
            }
        }
    }
}
