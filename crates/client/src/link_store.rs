//! Stores the links that a client has verified, so that it trusts no replaced key after a restart.
//!
//! Each link has its own file, which is written atomically after its predecessor. So processes that
//! share a directory need no lock, and none can shorten the chain that another has stored.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{collections::VecDeque, fs};

use rustix::fs::{Access, access};
use vumara_authority::Encoding;
use vumara_change::SignedLink;
use vumara_config::{ConfigError, Visibility, replace_file, sync_parent_directory};

use crate::Client;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

struct LinkFile {
    path: PathBuf,
    encoding: Vec<u8>,
}

/// The directory of one [`Client`]'s links. Dropping it waits for the last write.
pub struct LinkStore {
    directory: PathBuf,
    /// The last link that the directory or the cluster's files have, or that the writer was given.
    saved_number: u32,
    /// Starts with the first new link.
    writer: Option<(Sender<LinkFile>, JoinHandle<()>)>,
}

impl LinkStore {
    /// Gives the new `client` the links in `directory`. Fails if one is damaged, or if no further
    /// one could be stored.
    pub fn open(directory: &Path, client: &mut Client) -> Result<Self, ConfigError> {
        let mut store = Self::new(directory, client);
        store.load_links(client)?;
        let existing = match directory.exists() {
            true => directory.join("."),
            false => directory.with_file_name("."),
        };
        access(existing, Access::WRITE_OK).map_err(|error| {
            let message = format!(
                "cannot store links, so a restart would trust replaced keys: {error}; set \
                 VUMARA_LINK_DIRECTORY to a writable directory"
            );
            ConfigError::new(directory, message)
        })?;
        Ok(store)
    }

    pub(crate) fn new(directory: &Path, client: &Client) -> Self {
        Self {
            directory: directory.to_owned(),
            saved_number: client.get_cluster().configuration_number,
            writer: None,
        }
    }

    fn get_next_path(&self, client: &Client) -> PathBuf {
        let (cluster, number) = (client.get_cluster(), self.saved_number + 1);
        (self.directory).join(format!("{}-{}-{number}.link", cluster.id, cluster.epoch))
    }

    pub(crate) fn load_links(&mut self, client: &mut Client) -> Result<(), ConfigError> {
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

    /// Passes the new links of `client` to a thread, which repeats a failed write and warns of it on
    /// stderr. Call this after each [`crate::Transport::run_once`]. It never waits for the disk.
    pub fn save_links(&mut self, client: &Client) -> io::Result<()> {
        while let Some(link) = client.get_signed_link(self.saved_number + 1) {
            let (path, encoding) = (self.get_next_path(client), link.encode());
            let (sender, _) = match &mut self.writer {
                Some(writer) => writer,
                None => {
                    let (sender, receiver) = mpsc::channel();
                    let builder = thread::Builder::new().name("link-store".into());
                    (self.writer).insert((sender, builder.spawn(move || write_files(&receiver))?))
                }
            };
            (sender.send(LinkFile { path, encoding })).map_err(io::Error::other)?;
            self.saved_number += 1;
        }
        Ok(())
    }
}

impl Drop for LinkStore {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}

fn write_files(receiver: &Receiver<LinkFile>) {
    let (mut files, mut is_open, mut has_warned) = (VecDeque::new(), true, false);
    while is_open {
        match receiver.recv_timeout(RETRY_INTERVAL) {
            Ok(file) => files.push_back(file),
            Err(error) => is_open = error == RecvTimeoutError::Timeout,
        }
        while let Some(file) = files.front() {
            if let Err(error) = write_file(file) {
                if !std::mem::replace(&mut has_warned, true) {
                    _ = writeln!(
                        io::stderr(),
                        "warning: a restart would trust replaced keys until this link is stored: {error}"
                    );
                }
                break;
            }
            files.pop_front();
            has_warned = false;
        }
    }
}

fn write_file(LinkFile { path, encoding }: &LinkFile) -> Result<(), ConfigError> {
    let directory = path.parent().expect("the path ends with a file name");
    (fs::create_dir_all(directory).and_then(|()| sync_parent_directory(directory)))
        .map_err(|error| ConfigError::new(path, error))?;
    replace_file(path, Visibility::Public, |file| file.write_all(encoding))
}
