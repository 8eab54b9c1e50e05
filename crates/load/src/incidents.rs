//! Stuck sensors, failed trains and failed switches, and the commands with which two dispatchers resolve them.

use std::collections::VecDeque;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_authority::{BlockId, Command, CommandRefusal, CommandReply, TrainDetails, TrainId};
use vumara_client::Micros;
use vumara_layout::AreaId;
use vumara_railway::{Railway, Rescue, SwitchFailure};

use crate::LoadConfig;
use crate::reactions::SwitchGrantTracker;
use crate::switch_repair::{RepairStep, SwitchRepair};

const PASSAGE_SPEED_KMH: u16 = 15;
/// While so many incidents are open, no other begins.
const MAX_INCIDENT_COUNT: usize = 64;
/// A sensor that its train has not passed after this real time is repaired, for other trains' sake.
const PASSAGE_TIMEOUT_US: Micros = 120_000_000;

enum Failure {
    /// The sensor of `block` reports `Occupied`, ahead of `train`.
    StuckSensor {
        train: u32,
        block: BlockId,
        is_entered: bool,
        repair_at_us: Micros,
    },
    FailedTrain(Rescue),
    FailedSwitch(SwitchRepair),
    /// The incident ends with its last command.
    Resolved,
}

struct Incident {
    failure: Failure,
    /// No other incident may use these trains, because a passage replaces a train's earlier ones.
    trains: Vec<u32>,
    commands: VecDeque<Command>,
    /// Which of the two dispatchers sends next.
    sender_index: usize,
    due_us: Micros,
}

/// A periodic cause of incidents.
struct Timer {
    interval_us: Option<Micros>,
    due_us: Micros,
}

impl Timer {
    fn new(interval_ms: Option<u64>) -> Self {
        Self {
            interval_us: interval_ms.map(|ms| ms * 1000),
            due_us: 0,
        }
    }

    fn is_expired(&self, now: Micros) -> bool {
        self.interval_us.is_some() && self.due_us <= now
    }

    /// Returns whether the timer had expired, in which case it restarts.
    fn poll_expiry(&mut self, now: Micros) -> bool {
        let interval_us = self.interval_us.filter(|_| self.due_us <= now);
        interval_us
            .inspect(|interval_us| self.due_us = now + interval_us)
            .is_some()
    }
}

pub(crate) struct IncidentScript {
    random: ChaCha8Rng,
    first_area_block_count: u32,
    sensor_timer: Timer,
    rescue_timer: Timer,
    switch_timer: Timer,
    incidents: VecDeque<Incident>,
    /// The incident whose first command awaits its reply. It is not in `incidents` meanwhile.
    outstanding: Option<Incident>,
    pub(crate) passed_sensor_count: u64,
    pub(crate) rescued_train_count: u64,
    pub(crate) repaired_switch_count: u64,
    pub(crate) violations: Vec<String>,
}

impl IncidentScript {
    pub(crate) fn new(config: &LoadConfig, first_area_block_count: u32) -> Self {
        Self {
            first_area_block_count,
            random: ChaCha8Rng::seed_from_u64(config.seed),
            sensor_timer: Timer::new(config.stuck_sensor_interval_ms),
            rescue_timer: Timer::new(config.rescue_interval_ms),
            switch_timer: Timer::new(config.switch_failure_interval_ms),
            incidents: VecDeque::new(),
            outstanding: None,
            passed_sensor_count: 0,
            rescued_train_count: 0,
            repaired_switch_count: 0,
            violations: Vec::new(),
        }
    }

    /// Ends the incidents that the trains have resolved, and begins those that are due.
    pub(crate) fn advance_incidents(
        &mut self,
        now: Micros,
        railway: &mut Railway,
        grants: &SwitchGrantTracker,
    ) {
        for incident in &mut self.incidents {
            match &mut incident.failure {
                Failure::StuckSensor {
                    train,
                    block,
                    is_entered,
                    repair_at_us,
                } => {
                    let is_inside = railway.get_occupant(*block) == Some(*train);
                    let is_passed = *is_entered && !is_inside;
                    *is_entered |= is_inside;
                    if is_passed || *repair_at_us <= now {
                        self.passed_sensor_count += u64::from(is_passed);
                        railway.set_sensor_stuck(*block, false);
                        let train = TrainId(*train);
                        incident
                            .commands
                            .push_back(Command::WithdrawOnSight { train });
                        incident.failure = Failure::Resolved;
                    }
                }
                Failure::FailedTrain(rescue) if railway.is_rescue_complete(rescue) => {
                    self.rescued_train_count += 1;
                    incident.failure = Failure::Resolved;
                }
                Failure::FailedSwitch(repair) if incident.commands.is_empty() => {
                    match repair.advance(now, railway, |block| grants.find_waiting_grant(block)) {
                        RepairStep::Wait => {}
                        RepairStep::Send(command) => incident.commands.push_back(command),
                        RepairStep::Complete => {
                            self.repaired_switch_count += 1;
                            incident.failure = Failure::Resolved;
                        }
                    }
                }
                _ => {}
            }
        }
        (self.incidents)
            .retain(|it| !matches!(it.failure, Failure::Resolved) || !it.commands.is_empty());
        if self.incidents.len() < MAX_INCIDENT_COUNT {
            if self.rescue_timer.poll_expiry(now) {
                self.begin_rescue(railway);
            }
            if self.sensor_timer.poll_expiry(now) {
                self.begin_stuck_sensor(now, railway);
            }
            if self.switch_timer.is_expired(now) {
                self.begin_switch_failure(now, railway);
            }
        }
    }

    fn iter_incidents(&self) -> impl Iterator<Item = &Incident> {
        self.incidents.iter().chain(&self.outstanding)
    }

    pub(crate) fn has_failed_switch(&self, block: BlockId) -> bool {
        (self.iter_incidents())
            .any(|it| matches!(&it.failure, Failure::FailedSwitch(repair) if repair.block == block))
    }

    /// Jams a moving switch of the first area, or takes its detection, as soon as one moves.
    fn begin_switch_failure(&mut self, now: Micros, railway: &mut Railway) {
        let movement = (railway.iter_switch_movements()).find(|&(block, _)| {
            block.0 < self.first_area_block_count && !self.has_failed_switch(block)
        });
        if let Some((block, position)) = movement.filter(|_| self.switch_timer.poll_expiry(now)) {
            let failure = match self.random.random() {
                true => SwitchFailure::Jam,
                false => SwitchFailure::LostDetection,
            };
            railway.fail_switch(block, position.switch_index, failure);
            let repair = SwitchRepair::new(block, position);
            self.add_incident(Failure::FailedSwitch(repair), Vec::new(), Vec::new());
        }
    }

    fn is_involved(&self, train: u32) -> bool {
        self.iter_incidents().any(|it| it.trains.contains(&train))
    }

    /// Returns the region's trains that stay in the first area, starting at a random one. The
    /// plan's blocks have the same identifiers there.
    fn draw_train_order(&mut self, railway: &Railway) -> impl Iterator<Item = u32> + use<> {
        let trains = railway.get_train_indexes();
        let first = self.random.random_range(trains.start..=trains.end);
        let plan = railway.get_plan().clone();
        ((first..trains.end).chain(trains.start..first))
            .filter(move |&train| plan.find_local_area(train) == Some(AreaId(0)))
    }

    fn add_incident(&mut self, failure: Failure, trains: Vec<u32>, commands: Vec<Command>) {
        self.incidents.push_back(Incident {
            failure,
            trains,
            commands: commands.into(),
            sender_index: 0,
            due_us: 0,
        });
    }

    fn begin_stuck_sensor(&mut self, now: Micros, railway: &mut Railway) {
        let trains = self.draw_train_order(railway);
        let Some((train, block)) = (trains.filter(|&train| !self.is_involved(train)))
            .filter_map(|train| Some((train, railway.find_block_beyond_authority(train)?)))
            // No switch moves in a block that is reported as occupied.
            .find(|&(_, block)| {
                !railway.is_reported_occupied(block) && !railway.is_controlled(block)
            })
        else {
            return;
        };
        railway.set_sensor_stuck(block, true);
        let failure = Failure::StuckSensor {
            train,
            block,
            is_entered: false,
            repair_at_us: now + PASSAGE_TIMEOUT_US,
        };
        self.add_incident(
            failure,
            vec![train],
            vec![create_passage(train, block, None)],
        );
    }

    fn begin_rescue(&mut self, railway: &mut Railway) {
        let trains = self.draw_train_order(railway);
        let Some(rescue) = (trains.filter_map(|train| railway.plan_rescue(train)))
            .find(|it| !self.is_involved(it.failed_train) && !self.is_involved(it.rescuer))
        else {
            return;
        };
        railway.fail_train(rescue);
        let train = TrainId(rescue.failed_train);
        let commands = vec![
            Command::BeginRemoval { train },
            Command::ShowTrainDetails { train },
            create_passage(rescue.rescuer, rescue.block, Some(train)),
            Command::CompleteRemoval { train },
        ];
        self.add_incident(
            Failure::FailedTrain(rescue),
            vec![rescue.failed_train, rescue.rescuer],
            commands,
        );
    }

    /// Returns the next command with the index of its dispatcher, unless one awaits its reply.
    pub(crate) fn create_command(&mut self, now: Micros) -> Option<(usize, &Command)> {
        if self.outstanding.is_some() {
            return None;
        }
        let index =
            (self.incidents.iter()).position(|it| !it.commands.is_empty() && it.due_us <= now)?;
        let incident = self.outstanding.insert(self.incidents.remove(index)?);
        Some((incident.sender_index, incident.commands.front()?))
    }

    pub(crate) fn handle_reply(&mut self, now: Micros, reply: Option<CommandReply>) {
        let Some(mut incident) = self.outstanding.take() else {
            return;
        };
        match reply {
            // The dispatchers alternate, so a proposal that expired in an outage is made again.
            Some(CommandReply::AwaitingConfirmation { .. }) => incident.sender_index ^= 1,
            Some(CommandReply::Refused(CommandRefusal::RemovalTooEarly { remaining_wait_ms })) => {
                incident.due_us = now.saturating_add(remaining_wait_ms.saturating_mul(1000));
            }
            Some(CommandReply::TrainDetails(TrainDetails {
                removal_serial: Some(serial),
                ..
            })) => {
                incident.commands.pop_front();
                let completion = incident.commands.pop_back();
                incident
                    .commands
                    .extend(completion.map(|it| it.with_serial(serial)));
            }
            Some(CommandReply::Applied) => _ = incident.commands.pop_front(),
            _ => {
                let command = incident.commands.pop_front();
                self.violations
                    .push(format!("incident: command={command:?} got reply={reply:?}"));
            }
        }
        // First in the queue, so that a confirmation follows its proposal at once.
        self.incidents.push_front(incident);
    }
}

fn create_passage(train: u32, block: BlockId, giver: Option<TrainId>) -> Command {
    Command::PermitPassage {
        train: TrainId(train),
        blocks: vec![block],
        speed_kmh: PASSAGE_SPEED_KMH,
        closure: None,
        giver,
    }
}
