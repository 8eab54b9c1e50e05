//! Reads what a console has stored about each area. One area's damaged files affect no other.

use std::path::PathBuf;
use std::thread;

use anyhow::{Result, bail, ensure};
use vumara_authority::DispatcherId;
use vumara_config::{
    AreaEntry, ClusterConfig, ClusterDirectory, ConfigError, NetworkListing, read_device_keys,
};
use vumara_protocol::DeviceKeys;

use crate::console::{ConsoleArguments, find_dispatcher};
use crate::dispatch::action::Action;
use crate::dispatch::configuration::KnownConfiguration;

/// The dispatcher's identity in one area.
pub struct Credentials {
    pub console: ConsoleArguments,
    /// Absent if the console's files lack the change that added it.
    pub dispatcher: Option<DispatcherId>,
    /// Whether the console's files list it as a guest. The area's own refusal has precedence.
    pub is_guest: bool,
}

pub struct AreaFiles<'a> {
    /// The index in the network file.
    pub index: usize,
    pub entry: &'a AreaEntry,
    pub known: Result<KnownConfiguration>,
    /// Absent if the dispatcher has no keys for the area.
    pub credentials: Option<Credentials>,
}

/// Reads the files of all areas, each on its own thread.
pub fn load_areas<'a>(
    listing: &'a NetworkListing,
    console: &ConsoleArguments,
    action: &Action,
) -> Result<Vec<AreaFiles<'a>>> {
    let load_area = |index: usize| {
        let entry = &listing.areas[index];
        let known = (entry
            .load_initial_cluster(&listing.path)
            .map_err(Into::into))
        .and_then(|mut config| {
            config.adopt_stored_statements(&config.get_link_directory());
            KnownConfiguration::load(config, action)
        });
        let config = known.as_ref().ok().map(KnownConfiguration::get_config);
        let credentials = find_keys(listing, entry, console)
            .map(|(path, keys)| identify_dispatcher(console, config, path, &keys));
        (known, credentials)
    };
    let results = thread::scope(|scope| {
        let indexes = 0..listing.areas.len();
        let threads = Vec::from_iter(indexes.map(|index| scope.spawn(move || load_area(index))));
        Vec::from_iter((threads.into_iter()).map(|it| it.join().expect("load_area does not panic")))
    });
    let (mut areas, mut first_error) = (Vec::new(), None);
    for (index, (known, credentials)) in results.into_iter().enumerate() {
        areas.push(AreaFiles {
            index,
            entry: &listing.areas[index],
            known,
            credentials: (credentials.map_err(|error| _ = first_error.get_or_insert(error))).ok(),
        });
    }
    let mut credentials = areas.iter().flat_map(|it| &it.credentials).peekable();
    if let (None, Some(error)) = (credentials.peek(), first_error) {
        bail!("the dispatcher has keys for no area, so no command was sent: {error}");
    }
    if let Some((index, path)) = console.dispatcher.zip(console.keys.as_ref()) {
        ensure!(
            credentials.any(|it| it.dispatcher.is_none_or(|it| it.0 == index)),
            "{} has no keys for --dispatcher {index}",
            path.display()
        );
    }
    Ok(areas)
}

/// Without `--keys`, the area's own default key file precedes a guest's section in another area's.
fn find_keys(
    listing: &NetworkListing,
    area: &AreaEntry,
    console: &ConsoleArguments,
) -> Result<(PathBuf, Vec<DeviceKeys>), ConfigError> {
    let read_keys = |path: PathBuf| read_device_keys(&path, area.cluster_id).map(|it| (path, it));
    if let Some(path) = &console.keys {
        return read_keys(path.clone());
    }
    let read_default_keys = |home: &AreaEntry| {
        let directory = ClusterDirectory(home.locate_cluster(&listing.path).with_file_name(""));
        read_keys(directory.get_dispatcher_key_file(console.dispatcher.unwrap_or(0)))
    };
    read_default_keys(area).or_else(|error| {
        (listing
            .areas
            .iter()
            .find_map(|it| read_default_keys(it).ok()))
        .ok_or(error)
    })
}

fn identify_dispatcher(
    console: &ConsoleArguments,
    config: Option<&ClusterConfig>,
    path: PathBuf,
    keys: &[DeviceKeys],
) -> Credentials {
    // `--dispatcher` is an index in the home area, and a guest has another.
    let (selected_index, dispatcher) = match keys {
        [keys] => (None, config.and_then(|it| find_dispatcher(it, keys.device))),
        _ => (console.dispatcher, console.dispatcher.map(DispatcherId)),
    };
    Credentials {
        console: ConsoleArguments {
            keys: Some(path),
            dispatcher: selected_index,
            ..console.clone()
        },
        dispatcher,
        is_guest: (config.zip(dispatcher))
            .is_some_and(|(it, id)| it.guest_dispatchers.contains(&id)),
    }
}
