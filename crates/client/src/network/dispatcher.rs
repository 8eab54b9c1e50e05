//! The blocking client for one dispatcher of a network.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::Duration;

use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, DispatcherId, Restriction, RestrictionId,
    TrainDetails, TrainId, TrainStatus,
};
use vumara_layout::{AreaId, NetworkBlock};
use vumara_protocol::{DeviceClass, DeviceId};

use super::location::{Holding, is_train_confined};
use super::{NetworkKeys, NetworkServiceConfig};
use crate::{Certified, ClientError, DispatcherClient, read_monotonic_us};

/// What has become of an order in one area.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AreaStatus {
    /// The order has no object there.
    NotConcerned,
    /// It is in effect, possibly by an earlier attempt.
    Applied,
    /// This dispatcher is a guest there, or has no keys. The area's own dispatchers must act.
    NotAuthorized,
    /// A second dispatcher of that area must send the same command.
    AwaitingConfirmation,
    /// The area has refused it for another reason.
    Refused,
    /// No session could be opened, so it is not in effect.
    NotSent,
    /// No certified reply arrived. It may still take effect, until the next session opens there.
    Unknown,
}

impl AreaStatus {
    /// Classifies a certified reply.
    pub fn from_reply(reply: &CommandReply) -> Self {
        match reply {
            CommandReply::Refused(CommandRefusal::NotAuthorized) => Self::NotAuthorized,
            CommandReply::Refused(_) => Self::Refused,
            CommandReply::AwaitingConfirmation { .. } => Self::AwaitingConfirmation,
            _ => Self::Applied,
        }
    }
}

/// One area's part of a result.
#[derive(Debug)]
pub struct AreaResult {
    /// The classification of the other fields.
    pub status: AreaStatus,
    /// The reply that decided `status`.
    pub answer: Option<Certified<CommandReply>>,
    /// The cause of [`AreaStatus::NotSent`] or [`AreaStatus::Unknown`].
    pub error: Option<ClientError>,
    /// For an order about a train, its state afterwards, if the area has stated it.
    pub train: Option<TrainDetails>,
}

impl AreaResult {
    fn new(status: AreaStatus, error: Option<ClientError>) -> Self {
        Self {
            status,
            answer: None,
            error,
            train: None,
        }
    }

    fn with_status(self, status: AreaStatus) -> Self {
        Self { status, ..self }
    }

    fn get_reply(&self) -> Option<&CommandReply> {
        self.answer.as_ref().map(|answer| &answer.reply)
    }
}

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

/// An open session in one area.
struct AreaSession<'a> {
    client: &'a mut DispatcherClient,
    dispatcher: Option<DispatcherId>,
    timeout: Duration,
    /// Whether the session has an unanswered command, and must be replaced.
    has_failed: bool,
}

impl AreaSession<'_> {
    fn send_command(&mut self, command: &Command) -> Result<AreaResult, ClientError> {
        let answer = self.client.send_command(command, self.timeout);
        self.convert_answer(answer)
    }

    /// Like [`Self::send_command`], but waits for no sensor.
    fn send_query(&mut self, query: &Command) -> Result<AreaResult, ClientError> {
        let answer = self.client.send_command_once(query, self.timeout);
        self.convert_answer(answer)
    }

    fn convert_answer(
        &mut self,
        answer: Result<Certified<CommandReply>, ClientError>,
    ) -> Result<AreaResult, ClientError> {
        let answer = answer.inspect_err(|_| self.has_failed = true)?;
        let result = AreaResult::new(AreaStatus::from_reply(&answer.reply), None);
        Ok(AreaResult {
            answer: Some(answer),
            ..result
        })
    }

    fn impose(
        &mut self,
        id: RestrictionId,
        restriction: Restriction,
    ) -> Result<AreaResult, ClientError> {
        let result = self.send_command(&Command::Impose {
            id,
            restriction: restriction.clone(),
        })?;
        if result.get_reply() != Some(&CommandReply::Refused(CommandRefusal::IdentifierInUse)) {
            return Ok(result);
        }
        let stored = self.send_query(&Command::ShowRestriction { id })?;
        let is_repetition = matches!(stored.get_reply(), Some(CommandReply::Restriction { summary, restriction: other })
            if Some(summary.owner) == self.dispatcher && *other == restriction);
        Ok(if is_repetition { stored } else { result })
    }

    fn read_train(&mut self, train: TrainId) -> Result<Option<TrainDetails>, ClientError> {
        let result = self.send_query(&Command::ShowTrainDetails { train })?;
        Ok(match result.answer.map(|answer| answer.reply) {
            Some(CommandReply::TrainDetails(details)) => Some(details),
            _ => None,
        })
    }
}

/// One dispatcher, with a session in each area that an order has addressed.
///
/// A call serves each area on its own thread, so an unreachable one delays only the call's return.
/// `timeout` applies to each session opening and each reply. Every call can be repeated.
pub struct NetworkDispatcherClient {
    config: NetworkServiceConfig,
    keys: NetworkKeys,
    /// By area.
    clients: Vec<Option<DispatcherClient>>,
}

impl NetworkDispatcherClient {
    /// Connects to no area yet. `keys` is the result of [`NetworkServiceConfig::read_dispatcher_keys`].
    pub fn new(config: &NetworkServiceConfig, keys: NetworkKeys) -> Self {
        Self {
            clients: config.services.iter().map(|_| None).collect(),
            config: config.clone(),
            keys,
        }
    }

    /// Sends each area its command.
    pub fn send_commands(
        &mut self,
        commands: &BTreeMap<AreaId, Command>,
        timeout: Duration,
    ) -> AreaResults {
        self.run_in_areas(commands.keys().copied(), timeout, |area, session| {
            session.send_command(&commands[&area])
        })
    }

    /// Sends `command`, such as a query about a train, to every area.
    pub fn broadcast_command(&mut self, command: &Command, timeout: Duration) -> AreaResults {
        let areas = self.config.network.area_ids();
        self.run_in_areas(areas, timeout, |_, session| session.send_command(command))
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
        self.run_in_areas(parts.keys().copied(), timeout, |area, session| {
            session.impose(
                id,
                create_restriction(parts[&area].iter().copied().collect()),
            )
        })
    }

    /// Stops every train in every area.
    pub fn stop_all(&mut self, id: RestrictionId, timeout: Duration) -> AreaResults {
        self.run_in_areas(self.config.network.area_ids(), timeout, |_, session| {
            session.impose(id, Restriction::StopAll)
        })
    }

    /// Stops `train` in every area, and then reads what it holds there.
    pub fn stop_train(
        &mut self,
        id: RestrictionId,
        train: TrainId,
        timeout: Duration,
    ) -> TrainOrderResult {
        let areas = self.run_in_areas(self.config.network.area_ids(), timeout, |_, session| {
            let result = session.impose(id, Restriction::StopTrain { train })?;
            let train = session.read_train(train).ok().flatten();
            Ok(AreaResult { train, ..result })
        });
        self.summarize_train_order(areas)
    }

    /// Begins the removal of `train` wherever this dispatcher has full authority. As a guest it
    /// imposes the stop `stop_id` instead, if the train holds or awaits a block there.
    pub fn begin_removal(
        &mut self,
        stop_id: RestrictionId,
        train: TrainId,
        timeout: Duration,
    ) -> TrainOrderResult {
        let areas = self.run_in_areas(self.config.network.area_ids(), timeout, |_, session| {
            let result = session.send_command(&Command::BeginRemoval { train })?;
            let details = session.read_train(train).ok().flatten();
            let result = match (&details, result.status) {
                (Some(it), _) if it.record.status != TrainStatus::Active => {
                    result.with_status(AreaStatus::Applied)
                }
                (Some(it), AreaStatus::NotAuthorized)
                    if it.record.path.is_empty() && it.awaited_blocks.is_empty() =>
                {
                    result.with_status(AreaStatus::NotConcerned)
                }
                (Some(_), AreaStatus::NotAuthorized) => {
                    let stop = session.impose(stop_id, Restriction::StopTrain { train })?;
                    let status = stop.status.max(AreaStatus::NotAuthorized);
                    stop.with_status(status)
                }
                _ => result,
            };
            Ok(AreaResult {
                train: details,
                ..result
            })
        });
        self.summarize_train_order(areas)
    }

    /// Lifts the restriction `id` in every area for which this dispatcher has keys, and that has it.
    pub fn lift_restriction(&mut self, id: RestrictionId, timeout: Duration) -> AreaResults {
        let areas = Vec::from_iter(self.keys.keys().copied());
        self.run_in_areas(areas, timeout, |_, session| {
            let stored = session.send_query(&Command::ShowRestriction { id })?;
            match stored.status {
                AreaStatus::Refused => Ok(stored.with_status(AreaStatus::NotConcerned)),
                _ => session.send_command(&Command::Lift { id }),
            }
        })
    }

    fn summarize_train_order(&self, areas: AreaResults) -> TrainOrderResult {
        let applied = (areas.iter()).filter(|(_, result)| result.status == AreaStatus::Applied);
        let holdings = applied.filter_map(|(&area, result)| {
            let layout = self.config.network.area_layout(area);
            let link = self.clients[area.index()].as_ref()?.get_link();
            // A newer layout may have further borders.
            let is_current = link.is_none_or(|it| it.amendment.layout_digest.0 == layout.digest());
            is_current.then_some(Holding {
                cluster_id: self.config.services[area.index()].cluster.id,
                layout,
                path: &result.train.as_ref()?.record.path,
            })
        });
        let is_confined = is_train_confined(&Vec::from_iter(holdings));
        TrainOrderResult {
            is_train_covered: is_confined
                || areas.values().all(|it| it.status <= AreaStatus::Applied),
            areas,
        }
    }

    fn run_in_areas(
        &mut self,
        areas: impl IntoIterator<Item = AreaId>,
        timeout: Duration,
        execute: impl Fn(AreaId, &mut AreaSession<'_>) -> Result<AreaResult, ClientError> + Sync,
    ) -> AreaResults {
        let called_us = read_monotonic_us();
        let create_result = |area| (area, AreaResult::new(AreaStatus::NotAuthorized, None));
        let mut results = AreaResults::from_iter(areas.into_iter().map(create_result));
        let (services, all_keys) = (&self.config.services, &self.keys);
        let serve_area = |area: AreaId, slot: &mut Option<DispatcherClient>| {
            let (service, keys) = (&services[area.index()], &all_keys[&area]);
            let connect = || DispatcherClient::connect(service, keys.clone(), timeout);
            let mut client = match slot.take().map_or_else(connect, Ok) {
                Ok(client) => client,
                Err(error) => return AreaResult::new(AreaStatus::NotSent, Some(error)),
            };
            client.backdate_commands(Some(called_us));
            let mut session = AreaSession {
                dispatcher: find_dispatcher(&client, keys.device),
                client: &mut client,
                timeout,
                has_failed: false,
            };
            let result = execute(area, &mut session);
            *slot = (!session.has_failed).then_some(client);
            result.unwrap_or_else(|error| match error {
                ClientError::Usage(_) => AreaResult::new(AreaStatus::NotSent, Some(error)),
                _ => AreaResult::new(AreaStatus::Unknown, Some(error)),
            })
        };
        thread::scope(|scope| {
            let mut slots = BTreeMap::from_iter((0..).map(AreaId).zip(&mut self.clients));
            for (&area, result) in &mut results {
                if let Some(slot) = slots.remove(&area).filter(|_| all_keys.contains_key(&area)) {
                    scope.spawn(move || *result = serve_area(area, slot));
                }
            }
        });
        results
    }
}

fn find_dispatcher(client: &DispatcherClient, device: DeviceId) -> Option<DispatcherId> {
    match client.get_roster().classify_device(device)? {
        DeviceClass::Dispatcher(index) => Some(DispatcherId(index)),
        _ => None,
    }
}
