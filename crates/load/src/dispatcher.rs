//! Dispatcher traffic: restrictions are imposed, listed and lifted, and each list is compared with
//! what the earlier certified replies imply. Lifts name serials, also stale ones, and one train gets
//! short-lived yield orders.

use std::collections::BTreeMap;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, DispatcherId, Recovery, Restriction,
    RestrictionId, RestrictionKind, Serial, TrainId,
};

/// The identifiers from here on are the generator's.
const FIRST_ID: RestrictionId = RestrictionId(0xF000_0000);
/// So many restrictions stay in force. They fit one page of a list.
const LIVE_RESTRICTION_COUNT: usize = 12;
/// Every so many commands, one is a list.
const LIST_INTERVAL: u64 = 3;
/// Each cycle of so many commands has one lift with a stale serial, and one yield order.
const CYCLE_LENGTH: u64 = 48;
const YIELD_INDEX: u64 = 1;
const STALE_LIFT_INDEX: u64 = 2;
const WITHDRAWAL_INDEX: u64 = 31;
const MAX_VIOLATION_COUNT: usize = 100;

pub(crate) struct DispatcherScript {
    dispatcher: DispatcherId,
    block_count: u32,
    train_count: u32,
    random: ChaCha8Rng,
    /// `None` until the first list has shown what an earlier run left in force.
    expected: Option<BTreeMap<RestrictionId, RestrictionKind>>,
    /// From the last list.
    serials: BTreeMap<RestrictionId, Serial>,
    last_lifted_serial: Option<Serial>,
    next_id: RestrictionId,
    command_count: u64,
    outstanding: Option<Command>,
    pub(crate) violations: Vec<String>,
}

impl DispatcherScript {
    pub(crate) fn new(
        dispatcher: DispatcherId,
        block_count: u32,
        train_count: u32,
        seed: u64,
    ) -> Self {
        Self {
            dispatcher,
            block_count,
            train_count,
            random: ChaCha8Rng::seed_from_u64(seed),
            expected: None,
            serials: BTreeMap::new(),
            last_lifted_serial: None,
            next_id: FIRST_ID,
            command_count: 0,
            outstanding: None,
            violations: Vec::new(),
        }
    }

    /// Returns the next command, or `None` while the previous one has no reply. `yield_target` is
    /// always the same train, with the front block of its path.
    pub(crate) fn create_command(
        &mut self,
        yield_target: Option<(TrainId, BlockId)>,
    ) -> Option<&Command> {
        if self.outstanding.is_some() {
            return None;
        }
        let index = self.command_count % CYCLE_LENGTH;
        self.command_count += 1;
        let count = self.expected.as_ref().map_or(0, BTreeMap::len);
        let oldest_id = self.expected.iter().flat_map(BTreeMap::keys).next();
        let command = match (index, yield_target, oldest_id, self.last_lifted_serial) {
            _ if index.is_multiple_of(LIST_INTERVAL) => {
                Command::ListRestrictionDetails { first_id: FIRST_ID }
            }
            (YIELD_INDEX, Some((train, block)), ..) => Command::Yield {
                train,
                block,
                leader: None,
            },
            (WITHDRAWAL_INDEX, Some((train, _)), ..) => Command::WithdrawYield { train },
            (STALE_LIFT_INDEX, _, Some(&id), Some(serial)) => {
                Command::Lift { id }.with_serial(serial)
            }
            (_, _, Some(&id), _) if count >= LIVE_RESTRICTION_COUNT => {
                match self.serials.get(&id) {
                    Some(&serial) => Command::Lift { id }.with_serial(serial),
                    _ => Command::Lift { id },
                }
            }
            _ => Command::Impose {
                id: self.next_id,
                restriction: self.draw_restriction(),
            },
        };
        Some(self.outstanding.insert(command))
    }

    /// The client repeats only a query, and the new epoch may lack any command, so a list comes next.
    pub(crate) fn handle_recovery(&mut self) {
        (self.outstanding).take_if(|it| !matches!(it, Command::ListRestrictionDetails { .. }));
        (self.expected, self.command_count) = (None, 0);
    }

    fn draw_restriction(&mut self) -> Restriction {
        let first_block = self.random.random_range(0..self.block_count);
        let end_block = self
            .block_count
            .min(first_block + self.random.random_range(1..=8));
        let blocks = (first_block..end_block).map(BlockId).collect();
        match self.next_id.0 % 4 {
            0 => Restriction::Closure { blocks },
            1 => Restriction::StopBlocks { blocks },
            2 if self.train_count > 0 => Restriction::StopTrain {
                train: TrainId(self.random.random_range(0..self.train_count)),
            },
            _ => Restriction::SpeedLimit {
                blocks,
                speed_kmh: self.random.random_range(20..=120),
            },
        }
    }

    pub(crate) fn handle_reply(&mut self, height: u64, reply: Option<CommandReply>) {
        let command = self.outstanding.take();
        let is_first_list = self.expected.is_none();
        let expected = self.expected.get_or_insert_default();
        let (command, serial) = command.as_ref().map(Command::split_serial).unzip();
        let serial = serial.flatten();
        let is_stale = serial.is_some() && serial == self.last_lifted_serial;
        let violation = match (command, &reply) {
            (Some(Command::ListRestrictionDetails { .. }), Some(CommandReply::RestrictionDetails { entries, .. })) => {
                self.serials = entries.iter().map(|it| (it.summary.id, it.serial)).collect();
                let entries = Vec::from_iter(entries.iter().map(|it| it.summary));
                let own_entries = entries.iter()
                    .filter(|entry| entry.owner == self.dispatcher);
                let listed = own_entries.map(|entry| (entry.id, entry.kind)).collect();
                let previous = std::mem::replace(expected, listed);
                if let Some(last) = entries.iter().rfind(|it| it.owner != Recovery::OWNER) {
                    self.next_id = self.next_id.max(RestrictionId(last.id.0.saturating_add(1)));
                }
                (!is_first_list && previous != *expected)
                    .then(|| format!("listed restrictions={expected:?}, expected {previous:?}"))
            }
            (Some(Command::Impose { id, .. }), Some(CommandReply::Imposed(summary))) => {
                expected.insert(*id, summary.kind);
                self.next_id.0 = id.0.saturating_add(1);
                None
            }
            (Some(Command::Lift { id }), Some(CommandReply::Applied)) if !is_stale => {
                expected.remove(id);
                self.last_lifted_serial = serial.or(self.last_lifted_serial);
                None
            }
            (_, Some(CommandReply::Refused(CommandRefusal::UnknownRestriction))) if is_stale => None,
            (Some(Command::Yield { .. } | Command::WithdrawYield { .. }), Some(CommandReply::Applied))
            // An incident may remove the train.
            | (Some(Command::Yield { .. }), Some(CommandReply::Refused(CommandRefusal::TrainRemoved))) => None,
            _ => Some(format!("command={command:?} serial={serial:?} got reply={reply:?}")),
        };
        if self.violations.len() < MAX_VIOLATION_COUNT {
            let describe = |text| format!("dispatcher at height={height}: {text}");
            self.violations.extend(violation.map(describe));
        }
    }
}

#[cfg(test)]
mod tests;
