//! The ticks that a replica holds, and the timer of each.

use crate::inclusion_window::InclusionHistory;
use crate::tick::Tick;
use crate::{LogRecord, Micros};
use hashbrown::HashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use vumara_protocol::{ReplicaId, ReplicaMask};

#[derive(Debug)]
pub(crate) struct TickTable {
    own: ReplicaId,
    ticks: HashMap<u64, Box<Tick>>,
    /// The keys of `ticks`, in order.
    numbers: BTreeSet<u64>,
    /// By tick, when it needs its next step. A tick that only a message can advance has no entry.
    timers: BTreeMap<u64, Micros>,
    /// The ticks up to this one hold only notarized sets, and this replica's.
    released_tick: u64,
}

impl TickTable {
    pub(crate) fn new(own: ReplicaId) -> Self {
        Self {
            own,
            ticks: HashMap::new(),
            numbers: BTreeSet::new(),
            timers: BTreeMap::new(),
            released_tick: 0,
        }
    }

    pub(crate) fn get_tick(&self, number: u64) -> Option<&Tick> {
        self.ticks.get(&number).map(|tick| &**tick)
    }

    pub(crate) fn get_tick_mut(&mut self, number: u64) -> Option<&mut Tick> {
        self.ticks.get_mut(&number).map(|tick| &mut **tick)
    }

    /// Returns whether the decisions and the included sets of the tick are here.
    pub(crate) fn is_decided(&self, number: u64) -> bool {
        (self.get_tick(number)).is_some_and(|tick| tick.list_included_sets().is_some())
    }

    /// Iterates over the held ticks, highest first.
    pub(crate) fn iter_descending(&self) -> impl Iterator<Item = &Tick> {
        self.numbers.iter().rev().map(|number| &*self.ticks[number])
    }

    /// Returns the tick for a change, creating it if needed, and schedules its next step at once.
    pub(crate) fn update_tick(&mut self, number: u64) -> &mut Tick {
        self.timers.insert(number, 0);
        self.open_tick(number)
    }

    /// Returns the tick, creating it if needed.
    pub(crate) fn open_tick(&mut self, number: u64) -> &mut Tick {
        (self.ticks.entry(number)).or_insert_with(|| {
            self.numbers.insert(number);
            Box::new(Tick::new(number, self.own))
        })
    }

    /// Schedules a step of each held tick in `numbers`, because this replica's role has changed.
    pub(crate) fn wake_ticks(&mut self, numbers: RangeInclusive<u64>) {
        if !numbers.is_empty() {
            (self.timers).extend(self.numbers.range(numbers).map(|number| (*number, 0)));
        }
    }

    /// Calls `step` for each tick that is due. It returns the time of the tick's next step.
    pub(crate) fn advance_due_ticks(
        &mut self,
        now: Micros,
        mut step: impl FnMut(u64, &mut Tick) -> Micros,
    ) {
        self.timers.retain(|number, due_at| {
            if *due_at <= now {
                let tick = self.ticks.get_mut(number);
                *due_at = tick.map_or(Micros::MAX, |tick| step(*number, tick));
            }
            *due_at != Micros::MAX
        });
    }

    /// Tells the consecutive ticks from `first_number` on whether 5 owners are stable. `history` ends before them.
    pub(crate) fn update_stable_quorums(
        &mut self,
        first_number: u64,
        mut history: InclusionHistory,
    ) {
        for number in first_number.. {
            let Some(tick) = self.ticks.get_mut(&number) else {
                return;
            };
            if tick.update_stable_quorum(&mut history) {
                self.timers.insert(number, 0);
            }
        }
    }

    pub(crate) fn get_deadline(&self) -> Micros {
        self.timers.values().copied().min().unwrap_or(Micros::MAX)
    }

    pub(crate) fn discard_unverified(&mut self, senders: ReplicaMask) {
        (self.ticks.values_mut()).for_each(|tick| tick.discard_unverified(senders));
    }

    pub(crate) fn get_released_tick(&self) -> u64 {
        self.released_tick
    }

    /// Drops the sets that no replica can need from the decided ticks up to `last_number`.
    pub(crate) fn release_sets_through(&mut self, last_number: u64) {
        if last_number > self.released_tick {
            for number in self.numbers.range(self.released_tick + 1..=last_number) {
                (self.ticks.get_mut(number).into_iter()).for_each(|tick| tick.release_sets());
            }
            self.released_tick = last_number;
        }
    }

    pub(crate) fn prune_through(&mut self, number: u64) {
        while let Some(first) = self
            .numbers
            .first()
            .copied()
            .filter(|first| *first <= number)
        {
            self.numbers.remove(&first);
            self.ticks.remove(&first);
        }
    }

    /// Restores what a trusted `record` holds about a tick above `base_tick`.
    pub(crate) fn restore_record(&mut self, base_tick: u64, record: &LogRecord) {
        match record {
            LogRecord::Set(set) if set.tick > base_tick => {
                self.update_tick(set.tick).add_logged_set(set.clone());
            }
            LogRecord::Statements(statements) => {
                for statement in statements.iter().filter(|held| held.tick > base_tick) {
                    (self.update_tick(statement.tick)).add_logged_statement(statement.clone());
                }
            }
            _ => {}
        }
    }
}
