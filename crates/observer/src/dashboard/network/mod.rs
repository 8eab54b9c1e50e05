//! The control room of a network. It executes nothing, and joins what the areas' observers report.
//!
//! One thread per area polls its observer, so an area that hangs delays no other. Requests join the
//! newest reports. The page sees one railway, in which the areas' identifiers follow each other.

mod health;
mod joined_layout;
mod joined_state;
mod joined_train;
mod occupancies;
mod orders;
mod poller;
mod validation;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use vumara_config::{NetworkDirectory, NetworkFile, Visibility, read_toml};
use vumara_layout::check_area_names;
use vumara_service::Shutdown;

use super::http::serve_site;
use joined_layout::JoinedLayout;
use joined_state::JoinedState;
use poller::AreaPoller;

/// Requests within this time share one joined state.
const JOIN_INTERVAL: Duration = Duration::from_millis(200);

/// The settings of a [`ControlRoom`].
pub struct ControlRoomOptions {
    /// `network.toml`, or its directory.
    pub network_path: PathBuf,
    /// `HOST:PORT` of each area's observer, by the area's name.
    pub observer_addresses: BTreeMap<String, String>,
    /// The names that the `Host` header may have, besides `localhost` and IP addresses.
    pub allowed_hosts: Vec<String>,
}

/// One dashboard for all areas of a network.
pub struct ControlRoom {
    pollers: Vec<Arc<AreaPoller>>,
    allowed_hosts: Arc<[String]>,
    last_state: Mutex<Option<Arc<JoinedState>>>,
}

impl ControlRoom {
    /// Reads the network file. It contacts no observer, and needs no other file.
    pub fn open(options: ControlRoomOptions) -> Result<Self> {
        let path = match options.network_path.is_dir() {
            true => NetworkDirectory(options.network_path).get_network_file(),
            false => options.network_path,
        };
        let NetworkFile { areas, .. } = read_toml(&path, Visibility::Public)?;
        let names = Vec::from_iter(areas.iter().map(|area| &*area.name));
        check_area_names(names.iter().copied()).with_context(|| path.display().to_string())?;
        let addresses = options.observer_addresses;
        if let Some(name) = addresses.keys().find(|it| !names.contains(&it.as_str())) {
            bail!("--observer names area={name:?}, but the network has areas={names:?}");
        }
        let pollers = areas.iter().map(|area| {
            let name = &area.name;
            let address = (addresses.get(name))
                .with_context(|| format!("area={name:?} needs --observer {name}=HOST:PORT"))?;
            let cluster_file = path.with_file_name("").join(&area.cluster_file);
            Ok(Arc::new(AreaPoller::new(area, address, &cluster_file)))
        });
        Ok(Self {
            pollers: pollers.collect::<Result<_>>()?,
            allowed_hosts: options.allowed_hosts.into(),
            last_state: Mutex::default(),
        })
    }

    /// Serves the dashboard on `listener` until `shutdown`.
    pub fn run(self, listener: TcpListener, shutdown: &Shutdown) -> Result<()> {
        for poller in &self.pollers {
            let (poller, shutdown) = (poller.clone(), shutdown.clone());
            // It is not joined, because it may be in a request to an observer that hangs.
            (thread::Builder::new().name("poller".into())).spawn(move || poller.run(&shutdown))?;
        }
        let control_room = Arc::new(self);
        serve_site(move || control_room.join_areas(), listener, shutdown)
    }

    fn join_areas(&self) -> Arc<JoinedState> {
        let mut last_state = self.last_state.lock();
        if let Some(state) = last_state
            .as_ref()
            .filter(|it| it.get_age() < JOIN_INTERVAL)
        {
            return state.clone();
        }
        let areas = Vec::from_iter(self.pollers.iter().map(|poller| poller.get_view()));
        let layout = match last_state.as_ref().map(|state| &state.layout) {
            Some(layout) if layout.is_current(&areas) => layout.clone(),
            _ => Arc::new(JoinedLayout::new(&areas)),
        };
        let state = JoinedState::new(
            layout,
            areas,
            self.allowed_hosts.clone(),
            last_state.as_deref(),
        );
        last_state.insert(Arc::new(state)).clone()
    }
}
