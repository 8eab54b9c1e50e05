//! The blocking client for one dispatcher of a network.

mod area_session;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use vumara_authority::{
    BlockId, Command, Restriction, RestrictionId, Serial, TrainId, TrainStatus,
};
use vumara_config::OrderTag;
use vumara_layout::{AreaId, NetworkBlock};

use self::area_session::AreaSession;
pub use self::area_session::{AreaResult, AreaStatus};
use super::location::{Holding, is_train_confined};
use super::{NetworkKeys, NetworkServiceConfig};
use crate::SessionStatus::{KeysRevoked, LayoutMismatch};
use crate::owner_process::OwnerProcess;
use crate::{ClientError, DispatcherClient, Micros, read_monotonic_us};

/// Covers an area's 9 descriptors, and the application's share.
const FILES_PER_AREA: u64 = 16;

/// The result of each area that an order addressed.
pub type AreaResults = BTreeMap<AreaId, AreaResult>;

/// The result of an order about a train, which addresses every area.
#[derive(Debug)]
pub struct TrainOrderResult {
    /// Each area's result.
    pub areas: AreaResults,
    /// Whether the order is in effect wherever the train holds blocks.
    pub is_train_covered: bool,
}

/// What the areas of one call share.
#[derive(Clone, Copy)]
struct Call {
    /// The time at which its commands are dated.
    called_us: Micros,
    timeout: Duration,
    /// Whether it takes a session back from another process.
    is_stop: bool,
}

impl Call {
    fn start(timeout: Duration, is_stop: bool) -> Self {
        Self {
            called_us: read_monotonic_us(),
            timeout,
            is_stop,
        }
    }
}

/// One dispatcher, with a session in each area that an order has addressed.
///
/// A call serves each area on its own thread, so an unreachable one delays only the call's return.
/// `timeout` applies to each session opening and each reply. Every call can be repeated.
/// In an area where another process has taken the session, only a stop order takes it back.
///
/// With keys for more areas than a sixteenth of the soft limit on open files, it serves only that
/// many at once, and keeps no session.
pub struct NetworkDispatcherClient {
    config: NetworkServiceConfig,
    keys: NetworkKeys,
    owner: OwnerProcess,
    /// By area.
    clients: Vec<Option<DispatcherClient>>,
    /// Those of the restrictions that this client has imposed, until it has lifted them.
    serials: BTreeMap<(AreaId, RestrictionId), Serial>,
}

impl NetworkDispatcherClient {
    /// Connects to no area yet. `keys` is the result of [`NetworkServiceConfig::read_dispatcher_keys`].
    pub fn new(config: &NetworkServiceConfig, keys: NetworkKeys) -> Self {
        Self {
            clients: config.services.iter().map(|_| None).collect(),
            config: config.clone(),
            keys,
            owner: OwnerProcess::current(),
            serials: BTreeMap::new(),
        }
    }

    /// Sends each area its command.
    pub fn send_commands(
        &mut self,
        commands: &BTreeMap<AreaId, Command>,
        timeout: Duration,
    ) -> AreaResults {
        let call = Call::start(timeout, commands.values().all(is_stop_order));
        self.run_in_areas(commands.keys().copied(), call, |area, session| {
            session.send_command(&commands[&area])
        })
    }

    /// Sends `command`, such as a query about a train, to every area.
    pub fn broadcast_command(&mut self, command: &Command, timeout: Duration) -> AreaResults {
        let areas = self.config.network.area_ids();
        self.send_commands(&areas.map(|it| (it, command.clone())).collect(), timeout)
    }

    /// Imposes `create_restriction` of each area's part of `blocks`, of which an area takes up to 4,096.
    pub fn restrict_blocks(
        &mut self,
        id: RestrictionId,
        blocks: &[NetworkBlock],
        create_restriction: impl Fn(Vec<BlockId>) -> Restriction + Sync,
        timeout: Duration,
    ) -> AreaResults {
        let mut parts = BTreeMap::<_, BTreeSet<_>>::new();
        for it in blocks {
            parts.entry(it.area).or_default().insert(it.block);
        }
        let restrictions = (parts.into_iter())
            .map(|(area, blocks)| (area, create_restriction(Vec::from_iter(blocks))));
        self.impose_restrictions(id, &restrictions.collect(), timeout)
    }

    /// Stops every train in every area.
    pub fn stop_all(&mut self, id: RestrictionId, timeout: Duration) -> AreaResults {
        let areas = self.config.network.area_ids();
        let restrictions = areas.map(|it| (it, Restriction::StopAll)).collect();
        self.impose_restrictions(id, &restrictions, timeout)
    }

    /// Stops `train` in every area, and then reads what it holds there.
    pub fn stop_train(
        &mut self,
        id: RestrictionId,
        train: TrainId,
        timeout: Duration,
    ) -> TrainOrderResult {
        let call = Call::start(timeout, true);
        let reason = self.create_train_reason(id, train);
        let areas = self.run_in_areas(self.config.network.area_ids(), call, |_, session| {
            session.stop_train(id, train, &reason)
        });
        self.summarize_train_order(id, areas)
    }

    /// Begins the removal of `train` wherever this dispatcher has full authority. As a guest it
    /// imposes the stop `stop_id` instead, unless the train is proven to be elsewhere.
    pub fn begin_removal(
        &mut self,
        stop_id: RestrictionId,
        train: TrainId,
        timeout: Duration,
    ) -> TrainOrderResult {
        let reason = self.create_train_reason(stop_id, train);
        let stop_as_guest = |_, session: &mut AreaSession<'_>| {
            let mut stop = session.stop_train(stop_id, train, &reason)?;
            if (stop.train.as_ref()).is_none_or(|it| !it.record.path.is_empty()) {
                stop.status = stop.status.max(AreaStatus::NotAuthorized);
            }
            Ok(stop)
        };
        let call = Call::start(timeout, true);
        let mut areas = self.run_in_areas(self.config.network.area_ids(), call, |area, session| {
            let result = session.send_command(&Command::BeginRemoval { train })?;
            let result = session.add_train_state(result, train);
            Ok(match (&result.train, result.status) {
                (Some(it), _) if it.record.status != TrainStatus::Active => {
                    result.with_status(AreaStatus::Applied)
                }
                (Some(it), AreaStatus::NotAuthorized) if it.record.path.is_empty() => {
                    result.with_status(AreaStatus::NotConcerned)
                }
                (Some(_), AreaStatus::NotAuthorized) => stop_as_guest(area, session)?,
                _ => result,
            })
        });
        if !self.is_confined(areas.iter()) {
            let skipped = (areas.iter()).filter(|it| it.1.status == AreaStatus::NotConcerned);
            let skipped = Vec::from_iter(skipped.map(|it| *it.0));
            areas.extend(self.run_in_areas(skipped, call, stop_as_guest));
        }
        self.summarize_train_order(stop_id, areas)
    }

    /// Lifts the newest order with `id` that this client has imposed, by its serials.
    ///
    /// Any other restriction with `id` may be another order, or a later one. It is
    /// [`AreaStatus::Refused`], and is the first entry of its `answer`, with the serial for a
    /// [`Command::WithSerial`].
    pub fn lift_restriction(&mut self, id: RestrictionId, timeout: Duration) -> AreaResults {
        let call = Call::start(timeout, false);
        let (areas, serials) = (
            Vec::from_iter(self.keys.keys().copied()),
            self.serials.clone(),
        );
        let results = self.run_in_areas(areas, call, |area, session| {
            let stored = session.find_restriction(id)?;
            match stored.get_first_entry() {
                Some(entry) if serials.get(&(area, id)) == Some(&entry.serial) => {
                    session.send_command(&Command::Lift { id }.with_serial(entry.serial))
                }
                Some(_) => Ok(stored.with_status(AreaStatus::Refused)),
                None => Ok(stored),
            }
        });
        for (&area, _) in results
            .iter()
            .filter(|it| it.1.status <= AreaStatus::Applied)
        {
            self.serials.remove(&(area, id));
        }
        results
    }

    fn impose_restrictions(
        &mut self,
        id: RestrictionId,
        restrictions: &BTreeMap<AreaId, Restriction>,
        timeout: Duration,
    ) -> AreaResults {
        let call = Call::start(timeout, restrictions.values().all(is_stop));
        let reason = self.create_reason(id, restrictions);
        let results = self.run_in_areas(restrictions.keys().copied(), call, |area, session| {
            session.impose(id, &restrictions[&area], &reason)
        });
        self.record_serials(id, &results);
        results
    }

    /// Returns the tag of an order for several areas, and otherwise an empty reason.
    fn create_reason(
        &self,
        id: RestrictionId,
        restrictions: &BTreeMap<AreaId, Restriction>,
    ) -> String {
        let parts = restrictions
            .iter()
            .filter(|it| it.0.index() < self.config.services.len());
        let parts = Vec::from_iter(parts.map(|(area, restriction)| (area.0, restriction)));
        if parts.len() < 2 {
            return String::new();
        }
        let description = borsh::to_vec(&parts).expect("a vector accepts all bytes");
        let areas = parts.iter().map(|it| it.0 as usize).collect();
        OrderTag::new(id, &description, areas).format_reason("")
    }

    fn create_train_reason(&self, id: RestrictionId, train: TrainId) -> String {
        let areas = self.config.network.area_ids();
        let stops = areas.map(|it| (it, Restriction::StopTrain { train }));
        self.create_reason(id, &stops.collect())
    }

    /// Also forgets another order with `id`, in the areas that this one lacks.
    fn record_serials(&mut self, id: RestrictionId, results: &AreaResults) {
        (self.serials).retain(|(area, other), _| *other != id || results.contains_key(area));
        let serials = (results.iter()).filter_map(|(&area, it)| Some(((area, id), it.serial?)));
        self.serials.extend(serials);
    }

    /// A newer layout than the one in `config` may have further borders.
    fn has_current_layout(&self, area: AreaId, result: &AreaResult) -> bool {
        result.layout_digest == Some(self.config.network.area_layout(area).digest())
    }

    fn is_confined<'a>(&self, results: impl Iterator<Item = (&'a AreaId, &'a AreaResult)>) -> bool {
        let holdings = results
            .filter(|&(&area, it)| it.is_train_confirmed && self.has_current_layout(area, it))
            .filter_map(|(&area, result)| {
                Some(Holding {
                    cluster_id: self.config.services[area.index()].cluster.id,
                    layout: self.config.network.area_layout(area),
                    path: &result.train.as_ref()?.record.path,
                })
            });
        is_train_confined(&Vec::from_iter(holdings))
    }

    fn summarize_train_order(&mut self, id: RestrictionId, areas: AreaResults) -> TrainOrderResult {
        self.record_serials(id, &areas);
        let (network, is_applied) = (&self.config.network, |it: &AreaResult| {
            it.status == AreaStatus::Applied
        });
        let is_applied_everywhere = areas.iter().all(|(&area, result)| {
            let mut borders = network.area_layout(area).borders();
            is_applied(result)
                && self.has_current_layout(area, result)
                && borders.all(|(_, it)| network.find_cluster(it.cluster_id).is_some())
        });
        // The confining path may be that of an earlier journey.
        let is_held_without_order = (areas.values().filter(|it| !is_applied(it)))
            .any(|it| (it.train.as_ref()).is_some_and(|it| !it.record.path.is_empty()));
        TrainOrderResult {
            is_train_covered: is_applied_everywhere
                || (!is_held_without_order
                    && self.is_confined(areas.iter().filter(|it| is_applied(it.1)))),
            areas,
        }
    }

    fn run_in_areas(
        &mut self,
        areas: impl IntoIterator<Item = AreaId>,
        call: Call,
        execute: impl Fn(AreaId, &mut AreaSession<'_>) -> Result<AreaResult, ClientError> + Sync,
    ) -> AreaResults {
        let create_result = |area| (area, AreaResult::new(AreaStatus::NotAuthorized, None));
        let mut results = AreaResults::from_iter(areas.into_iter().map(create_result));
        let (services, all_keys, owner) = (&self.config.services, &self.keys, self.owner);
        let max_open_count = (getrlimit(Resource::Nofile).current)
            .map_or(usize::MAX, |it| (it / FILES_PER_AREA).max(1) as usize);
        let serve_area = |area: AreaId, slot: &mut Option<DispatcherClient>| {
            if let Err(error) = owner.check_current() {
                return AreaResult::new(AreaStatus::NotSent, Some(error.into()));
            }
            let (service, keys) = (&services[area.index()], &all_keys[&area]);
            slot.take_if(|it| matches!(it.get_session_status(), KeysRevoked | LayoutMismatch));
            slot.take_if(|it| call.is_stop && !it.has_session());
            let opened = match slot {
                Some(client) => client.wait_for_session(call.timeout).map(|()| client),
                None => DispatcherClient::connect(service, keys.clone(), call.timeout)
                    .map(|client| slot.insert(client)),
            };
            let client = match opened {
                Ok(client) => client,
                Err(error) => return AreaResult::new(AreaStatus::NotSent, Some(error)),
            };
            client.backdate_commands(Some(call.called_us));
            let mut session = AreaSession::new(client, keys.device, call.timeout);
            let mut result = execute(area, &mut session).unwrap_or_else(|error| match error {
                ClientError::Usage(_) => AreaResult::new(AreaStatus::NotSent, Some(error)),
                _ => AreaResult::new(AreaStatus::Unknown, Some(error)),
            });
            if session.has_failed {
                client.abandon_command();
            }
            result.layout_digest = Some(
                (client.get_link())
                    .map_or(service.layout_digest, |it| it.amendment.layout_digest.0),
            );
            slot.take_if(|_| all_keys.len() > max_open_count);
            result
        };
        let mut slots = BTreeMap::from_iter((0..).map(AreaId).zip(&mut self.clients));
        slots.retain(|area, _| all_keys.contains_key(area));
        let tasks = Vec::from_iter(
            (results.iter_mut()).filter_map(|(&area, it)| Some((area, slots.remove(&area)?, it))),
        );
        let (thread_count, tasks) = (
            tasks.len().min(max_open_count),
            Mutex::new(tasks.into_iter()),
        );
        let take_task = || tasks.lock().expect("no holder panics").next();
        thread::scope(|scope| {
            for _ in 0..thread_count {
                scope.spawn(|| {
                    while let Some((area, slot, result)) = take_task() {
                        *result = serve_area(area, slot);
                    }
                });
            }
        });
        results
    }
}

fn is_stop(restriction: &Restriction) -> bool {
    use Restriction::{StopAll, StopBlocks, StopTrain};
    matches!(restriction, StopAll | StopBlocks { .. } | StopTrain { .. })
}

fn is_stop_order(command: &Command) -> bool {
    matches!(command, Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } if is_stop(restriction))
}
