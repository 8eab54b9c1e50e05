//! What each train's newest reply depends on, indexed by the events that outdate it.

use super::pacer::Priority;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use vumara_authority::{BlockId, Configuration, Detection, RestrictionId, SensorState, TrainId};
use vumara_protocol::prefetch::prefetch_item;

const NO_HOLDER: TrainId = TrainId(u32::MAX);
/// Set in a block's triggers if it may have watchers.
const WATCHED_FLAG: u8 = 1 << (2 * StateSet::BIT_COUNT);

/// A set of sensor states.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct StateSet(u8);

impl StateSet {
    const BIT_COUNT: u8 = 3;
    pub(super) const ALL: Self = Self((1 << Self::BIT_COUNT) - 1);

    /// Returns all states except `state`.
    pub(super) fn exclude_state(state: SensorState) -> Self {
        Self(Self::ALL.0 & !(1 << state as u8))
    }

    /// Returns the states whose report may end `detection`.
    pub(super) fn exclude_detection(detection: Detection) -> Self {
        Self::exclude_state(match detection {
            Detection::Clear => SensorState::Clear,
            Detection::Occupied => SensorState::Occupied,
            Detection::Unknown => SensorState::Disturbed,
        })
    }
}

/// Something outside a train's held blocks on which its reply depends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    /// The block's grant, its release, or a report of a watched state.
    Block(BlockId),
    /// The lifting of this restriction.
    Restriction(RestrictionId),
    /// The lifting of a stop or speed limit on a held block, if that restriction's blocks are unknown.
    BlockRestriction,
    /// A change of the blocks that this train waits for.
    Ticket(TrainId),
    /// Any command with an effect and any deregistration, since most can end a claim.
    Command,
    /// The first batch with a logical time above this one.
    Expiry(u64),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Status {
    /// The newest reply is not known to be outdated.
    #[default]
    Current,
    Pending(Priority),
    Notified,
}

#[derive(Clone, Default)]
pub(super) struct Watch {
    /// A hash of the newest request and reply, if an equal pair would need no work.
    pub(super) fingerprint: Option<u64>,
    /// The logical time of the newest accepted request.
    pub(super) renewed_at_ms: u64,
    /// The blocks of the train's ticket.
    pub(super) awaited_blocks: Vec<BlockId>,
    status: Status,
    held_blocks: Vec<BlockId>,
    subjects: Vec<Subject>,
}

#[derive(Default)]
pub(super) struct Watches {
    pub(super) trains: Vec<Watch>,
    holders: Vec<TrainId>,
    /// Per block, the [`StateSet`] that outdates its holder's reply, and above it the one that
    /// outdates those of its watchers. An unchanged report reads only this byte.
    triggers: Vec<u8>,
    watchers: BTreeSet<(Subject, TrainId)>,
    /// The trains that have become pending, or whose priority has risen.
    pub(super) outdated_trains: Vec<(TrainId, Priority)>,
    pub(super) released_blocks: Vec<BlockId>,
    /// Suppresses [`Priority::Refresh`], since a backlog itself makes many blocks `Unknown`.
    pub(super) has_backlog: bool,
}

impl Watches {
    /// Adds the blocks and trains of `configuration` that are missing.
    pub(super) fn grow_to(&mut self, configuration: &Configuration) {
        let block_count = configuration.layout.block_count() as usize;
        self.holders.resize(block_count, NO_HOLDER);
        self.triggers.resize(block_count, 0);
        (self.trains).resize_with(configuration.train_count as usize, Watch::default);
    }

    pub(super) fn get_holder(&self, block: BlockId) -> Option<TrainId> {
        (self.holders.get(block.index()).copied()).filter(|&holder| holder != NO_HOLDER)
    }

    #[inline]
    pub(super) fn prefetch_block(&self, block: BlockId) {
        prefetch_item(&self.triggers, block.index());
    }

    #[inline]
    pub(super) fn handle_report(&mut self, block: BlockId, state: SensorState) {
        let (triggers, state_bit) = (self.triggers[block.index()], 1 << state as u8);
        if triggers & (state_bit | state_bit << StateSet::BIT_COUNT) == 0 {
            return;
        }
        let holder_states = StateSet(triggers & StateSet::ALL.0);
        if let Some(priority) = self.rank_report(holder_states, state) {
            self.outdate_train(self.holders[block.index()], priority);
        }
        let watched_states = StateSet(triggers >> StateSet::BIT_COUNT & StateSet::ALL.0);
        if let Some(priority) = self.rank_report(watched_states, state) {
            self.outdate_block_watchers(block, priority);
        }
    }

    /// Returns the priority with which a report of `state` outdates those who watch `states`.
    fn rank_report(&self, states: StateSet, state: SensorState) -> Option<Priority> {
        if state == SensorState::Clear && states == StateSet::exclude_detection(Detection::Unknown)
        {
            return (!self.has_backlog).then_some(Priority::Refresh);
        }
        (states.0 >> state as u8 & 1 != 0).then_some(Priority::Urgent)
    }

    /// A notified train is not notified again before its next request, except by a command.
    pub(super) fn outdate_train(&mut self, train: TrainId, priority: Priority) {
        let Some(watch) = self.trains.get_mut(train.0 as usize) else {
            return;
        };
        let is_new = match watch.status {
            Status::Current => true,
            Status::Pending(pending_priority) => priority > pending_priority,
            Status::Notified => priority == Priority::Command,
        };
        if is_new {
            (watch.status, watch.fingerprint) = (Status::Pending(priority), None);
            self.outdated_trains.push((train, priority));
        }
    }

    pub(super) fn outdate_watchers(
        &mut self,
        subjects: RangeInclusive<Subject>,
        priority: Priority,
    ) {
        let range = (*subjects.start(), TrainId(0))..=(*subjects.end(), TrainId(u32::MAX));
        for (_, train) in Vec::from_iter(self.watchers.extract_if(range, |_| true)) {
            self.outdate_train(train, priority);
        }
    }

    pub(super) fn outdate_subject(&mut self, subject: Subject, priority: Priority) {
        self.outdate_watchers(subject..=subject, priority);
    }

    fn outdate_block_watchers(&mut self, block: BlockId, priority: Priority) {
        if self.triggers[block.index()] & WATCHED_FLAG != 0 {
            self.outdate_subject(Subject::Block(block), priority);
            self.triggers[block.index()] &= StateSet::ALL.0;
        }
    }

    pub(super) fn is_pending(&self, train: TrainId) -> bool {
        let watch = self.trains.get(train.0 as usize);
        watch.is_some_and(|watch| matches!(watch.status, Status::Pending(_)))
    }

    pub(super) fn mark_notified(&mut self, train: TrainId) {
        self.trains[train.0 as usize].status = Status::Notified;
    }

    /// Forgets the subjects and the pending notification of the previous reply to `train`.
    pub(super) fn reset_train(&mut self, train: TrainId) {
        let watch = &mut self.trains[train.0 as usize];
        watch.status = Status::Current;
        for subject in watch.subjects.drain(..) {
            self.watchers.remove(&(subject, train));
        }
    }

    pub(super) fn watch_subject(&mut self, train: TrainId, subject: Subject) {
        if self.watchers.insert((subject, train)) {
            self.trains[train.0 as usize].subjects.push(subject);
        }
    }

    pub(super) fn watch_block(&mut self, train: TrainId, block: BlockId, states: StateSet) {
        self.triggers[block.index()] |= WATCHED_FLAG | states.0 << StateSet::BIT_COUNT;
        self.watch_subject(train, Subject::Block(block));
    }

    /// Replaces the held blocks of `train`, and outdates the watchers of those granted or released.
    pub(super) fn set_held_blocks(&mut self, train: TrainId, held: &[(BlockId, Detection)]) {
        let mut blocks = std::mem::take(&mut self.trains[train.0 as usize].held_blocks);
        for block in blocks.drain(..) {
            if self.holders[block.index()] == train && held.iter().all(|it| it.0 != block) {
                self.outdate_block_watchers(block, Priority::Urgent);
                (self.holders[block.index()], self.triggers[block.index()]) = (NO_HOLDER, 0);
                self.released_blocks.push(block);
            }
        }
        for &(block, detection) in held {
            if std::mem::replace(&mut self.holders[block.index()], train) != train {
                self.outdate_block_watchers(block, Priority::Urgent);
            }
            let triggers = &mut self.triggers[block.index()];
            *triggers = *triggers & !StateSet::ALL.0 | StateSet::exclude_detection(detection).0;
            blocks.push(block);
        }
        self.trains[train.0 as usize].held_blocks = blocks;
    }
}
