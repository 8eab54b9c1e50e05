//! What each train's newest reply depends on, indexed by the events that outdate it.

use super::index::WatcherIndex;
use super::{Context, Priority};
use smallvec::SmallVec;
use std::ops::RangeInclusive;
use vumara_authority::{
    BlockId, Configuration, Detection, RestrictionId, SegmentId, SensorState, TrainId,
};
use vumara_protocol::prefetch::{iter_prefetched, prefetch_item, prefetch_value};

/// Set in a block's triggers if it may have watchers.
const WATCHED_FLAG: u8 = 1 << (2 * StateSet::BIT_COUNT);

/// 55 bits of a hash, and a set bit. A collision would lose the notifications of one request.
pub(super) type Fingerprint = [u8; 7];
pub(super) const NO_FINGERPRINT: Fingerprint = [0; _];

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
    /// A change of the blocks that this train waits for, or its deregistration.
    Claimant(TrainId),
    /// Any command with an effect, since most can end a claim. Each train behind a claim watches it.
    Command,
    /// The first batch with a logical time above this one.
    Expiry(u64),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Status {
    /// The newest reply is not known to be outdated.
    #[default]
    Current,
    /// It lacks only the train's entries of [`Watches::occupations`], which are not sent yet.
    Occupied,
    Pending(Priority),
    Notified,
}

/// A held block that its holder's newest reply shows as `Clear`, and that is now `Occupied`.
#[derive(Clone, Copy)]
pub(crate) struct Occupation {
    pub(crate) train: TrainId,
    pub(crate) segment: SegmentId,
    block: BlockId,
}

#[derive(Clone, Default)]
#[repr(align(64))]
pub(super) struct Watch {
    /// A hash of the newest request and reply, if an equal pair would need no work.
    pub(super) fingerprint: Fingerprint,
    /// The logical time of the newest accepted request.
    pub(super) renewed_at_ms: u64,
    /// The blocks of the train's ticket.
    pub(super) awaited_blocks: SmallVec<[BlockId; 4]>,
    status: Status,
    /// Ascending.
    pub(super) subjects: SmallVec<[Subject; 1]>,
}

const _: () = assert!(size_of::<Watch>() == 64);

impl Watch {
    /// Returns whether the train has become pending, or its priority has risen. A notified train is
    /// not notified again before its next request, except by a command.
    fn outdate_reply(&mut self, priority: Priority) -> bool {
        let is_new = match self.status {
            Status::Current | Status::Occupied => true,
            Status::Pending(pending_priority) => priority > pending_priority,
            Status::Notified => priority == Priority::Command,
        };
        if is_new {
            (self.status, self.fingerprint) = (Status::Pending(priority), NO_FINGERPRINT);
        }
        is_new
    }
}

#[derive(Default)]
pub(crate) struct Watches {
    pub(super) trains: Vec<Watch>,
    /// Per block, the [`StateSet`] that outdates its holder's reply, and above it the one that
    /// outdates those of its watchers. An unchanged report reads only this byte.
    triggers: Vec<u8>,
    watchers: WatcherIndex,
    /// The trains that have become pending, or whose priority has risen.
    pub(super) outdated_trains: Vec<(TrainId, Priority)>,
    /// The held blocks that have changed from `Clear` to `Occupied`.
    occupations: Vec<Occupation>,
    /// See [`Self::replace_subjects`].
    new_subjects: Vec<Subject>,
    /// Suppresses [`Priority::Refresh`], since a backlog itself makes many blocks `Unknown`.
    pub(crate) has_backlog: bool,
}

impl Watches {
    /// Adds the blocks and trains of `configuration` that are missing.
    pub(super) fn grow_to(&mut self, configuration: &Configuration) {
        let block_count = configuration.layout.block_count() as usize;
        self.triggers.resize(block_count, 0);
        (self.trains).resize_with(configuration.train_count as usize, Watch::default);
        self.watchers.grow_to(block_count, self.trains.len());
    }

    #[inline]
    pub(super) fn prefetch_block(&self, block: BlockId) {
        prefetch_item(&self.triggers, block.index());
    }

    /// Prefetches what a change of `block` reads before the watch of its watcher.
    #[inline]
    pub(super) fn prefetch_watchers(&self, block: BlockId) {
        self.prefetch_block(block);
        self.watchers.prefetch_block(block);
    }

    /// Follows [`Self::prefetch_watchers`].
    #[inline]
    pub(super) fn prefetch_first_watch(&self, block: BlockId) {
        (self.watchers.find_first_watcher(block)).inspect(|&train| self.prefetch_watch(train));
    }

    #[inline]
    pub(crate) fn prefetch_watch(&self, train: TrainId) {
        prefetch_item(&self.trains, train.0 as usize);
    }

    /// Returns whether a report of `state` has an effect. No report of another block changes that.
    #[inline]
    pub(super) fn is_triggered(&self, block: BlockId, state: SensorState) -> bool {
        let state_bit = 1 << state as u8;
        self.triggers[block.index()] & (state_bit | state_bit << StateSet::BIT_COUNT) != 0
    }

    /// Handles `reports`, which are triggered. Each loop before the last prefetches one level of pointers.
    pub(super) fn handle_reports(
        &mut self,
        context: &Context<'_>,
        reports: &[(BlockId, SensorState)],
    ) {
        let blocks = reports.iter().map(|report| report.0);
        let holders = blocks
            .clone()
            .filter_map(|it| context.monitor.find_holder(it));
        for block in blocks.clone() {
            context.monitor.prefetch_block(block);
            context.layout.prefetch_block_segments(block);
            self.watchers.prefetch_block(block);
        }
        blocks.for_each(|block| self.prefetch_first_watch(block));
        for holder in holders.clone() {
            self.prefetch_watch(holder);
            context.monitor.prefetch_train(holder);
        }
        for holder in holders {
            prefetch_value(self.trains[holder.0 as usize].subjects.as_slice());
            prefetch_value(context.monitor.get_path(holder));
        }
        (reports.iter()).for_each(|&(block, state)| self.handle_report(context, block, state));
    }

    fn handle_report(&mut self, context: &Context<'_>, block: BlockId, state: SensorState) {
        self.handle_holder_report(context, block, state);
        let triggers = self.triggers[block.index()];
        let watched_states = StateSet(triggers >> StateSet::BIT_COUNT & StateSet::ALL.0);
        if let Some(priority) = self.rank_report(watched_states, state) {
            self.outdate_block_watchers(block, priority);
        }
    }

    /// Outdates the holder of `block`, if its reply does not show `state`.
    pub(super) fn handle_holder_report(
        &mut self,
        context: &Context<'_>,
        block: BlockId,
        state: SensorState,
    ) {
        let holder_states = match StateSet(self.triggers[block.index()] & StateSet::ALL.0) {
            // The block is unconfirmed.
            StateSet::ALL if state == SensorState::Clear => {
                StateSet::exclude_detection(Detection::Unknown)
            }
            states => states,
        };
        if let Some(priority) = self.rank_report(holder_states, state)
            && let Some(holder) = context.monitor.find_holder(block)
        {
            if state == SensorState::Occupied
                && holder_states == StateSet::exclude_detection(Detection::Clear)
            {
                self.record_occupation(context, holder, block);
            } else {
                self.outdate_train(holder, priority);
            }
        }
    }

    /// A train applies this change to its permission without a request. Most are its own entries.
    fn record_occupation(&mut self, context: &Context<'_>, train: TrainId, block: BlockId) {
        let watch = &mut self.trains[train.0 as usize];
        // An occupation can also end a yield order, and lowers the speed limit under a permit.
        let has_other_effect =
            watch.subjects.contains(&Subject::Command) || context.monitor.has_permit(train);
        let segments = context.layout.block_segments(block);
        let is_in_block = |it: &&SegmentId| segments.clone().any(|segment| segment == **it);
        match context.monitor.get_path(train).iter().find(is_in_block) {
            Some(&segment)
                if !has_other_effect
                    && matches!(watch.status, Status::Current | Status::Occupied) =>
            {
                (watch.status, watch.fingerprint) = (Status::Occupied, NO_FINGERPRINT);
                self.watch_held_block(block, StateSet::exclude_detection(Detection::Occupied));
                self.occupations.push(Occupation {
                    train,
                    segment,
                    block,
                });
            }
            _ => self.outdate_train(train, Priority::Urgent),
        }
    }

    /// Returns the occupations since the last call that neither a reply nor a notification covers.
    pub(crate) fn take_occupations(&mut self) -> Vec<Occupation> {
        let prefetch = |it: &Occupation| {
            self.prefetch_block(it.block);
            self.prefetch_watch(it.train);
        };
        let occupations = iter_prefetched(self.occupations.iter(), prefetch).filter(|it| {
            let holder_states = StateSet(self.triggers[it.block.index()] & StateSet::ALL.0);
            self.trains[it.train.0 as usize].status == Status::Occupied
                && holder_states == StateSet::exclude_detection(Detection::Occupied)
        });
        let occupations = Vec::from_iter(occupations.copied());
        self.occupations.clear();
        for occupation in &occupations {
            self.trains[occupation.train.0 as usize].status = Status::Current;
        }
        occupations
    }

    /// Returns the priority with which a report of `state` outdates those who watch `states`.
    fn rank_report(&self, states: StateSet, state: SensorState) -> Option<Priority> {
        if state == SensorState::Clear && states == StateSet::exclude_detection(Detection::Unknown)
        {
            return (!self.has_backlog).then_some(Priority::Refresh);
        }
        (states.0 >> state as u8 & 1 != 0).then_some(Priority::Urgent)
    }

    pub(crate) fn outdate_train(&mut self, train: TrainId, priority: Priority) {
        if (self.trains.get_mut(train.0 as usize)).is_some_and(|it| it.outdate_reply(priority)) {
            self.outdated_trains.push((train, priority));
        }
    }

    pub(super) fn outdate_watchers(
        &mut self,
        subjects: RangeInclusive<Subject>,
        priority: Priority,
    ) {
        let (watches, outdated_trains) = (&mut self.trains, &mut self.outdated_trains);
        (self.watchers).visit_watchers(subjects, |train| {
            if watches[train.0 as usize].outdate_reply(priority) {
                outdated_trains.push((train, priority));
            }
        });
    }

    pub(super) fn outdate_subject(&mut self, subject: Subject, priority: Priority) {
        self.outdate_watchers(subject..=subject, priority);
    }

    #[inline]
    pub(super) fn is_watched(&self, block: BlockId) -> bool {
        self.triggers[block.index()] & WATCHED_FLAG != 0
    }

    /// The block then triggers nothing until a watcher's next request.
    pub(super) fn outdate_block_watchers(&mut self, block: BlockId, priority: Priority) {
        if self.is_watched(block) {
            self.outdate_subject(Subject::Block(block), priority);
            self.triggers[block.index()] &= StateSet::ALL.0;
        }
    }

    pub(super) fn is_current(&self, train: TrainId) -> bool {
        matches!(
            self.trains[train.0 as usize].status,
            Status::Current | Status::Occupied
        )
    }

    pub(crate) fn is_pending(&self, train: TrainId) -> bool {
        let watch = self.trains.get(train.0 as usize);
        watch.is_some_and(|watch| matches!(watch.status, Status::Pending(_)))
    }

    pub(crate) fn mark_notified(&mut self, train: TrainId) {
        self.trains[train.0 as usize].status = Status::Notified;
    }

    pub(super) fn handle_release(&mut self, block: BlockId) {
        self.outdate_block_watchers(block, Priority::Urgent);
        self.triggers[block.index()] = 0;
    }

    #[inline]
    pub(super) fn watch_held_block(&mut self, block: BlockId, states: StateSet) {
        let triggers = &mut self.triggers[block.index()];
        *triggers = *triggers & !StateSet::ALL.0 | states.0;
    }

    #[inline]
    pub(super) fn is_held(&self, block: BlockId) -> bool {
        self.triggers[block.index()] & StateSet::ALL.0 != 0
    }

    pub(super) fn iter_held_blocks(&self) -> impl Iterator<Item = BlockId> {
        ((0..self.triggers.len() as u32).map(BlockId)).filter(|&block| self.is_held(block))
    }

    /// Returns up to `max_count` watchers of `subject`, from `first_train` on, and then from train 0.
    pub(super) fn list_watchers_from(
        &self,
        subject: Subject,
        first_train: TrainId,
        max_count: usize,
    ) -> Vec<TrainId> {
        Vec::from_iter((self.watchers.iter_watchers_from(subject, first_train)).take(max_count))
    }

    pub(super) fn add_subject(&mut self, subject: Subject) {
        self.new_subjects.push(subject);
    }

    pub(super) fn add_block_subject(&mut self, block: BlockId, states: StateSet) {
        self.triggers[block.index()] |= WATCHED_FLAG | states.0 << StateSet::BIT_COUNT;
        self.add_subject(Subject::Block(block));
    }

    /// Gives `train` the subjects that were added since the last call, and ends its notification.
    pub(super) fn replace_subjects(&mut self, train: TrainId) {
        let (watch, subjects) = (&mut self.trains[train.0 as usize], &mut self.new_subjects);
        (watch.status, watch.fingerprint) = (Status::Current, NO_FINGERPRINT);
        if watch.subjects[..] == subjects[..] {
            return subjects.clear();
        }
        subjects.sort_unstable();
        subjects.dedup();
        for &subject in (watch.subjects.iter()).filter(|it| subjects.binary_search(it).is_err()) {
            self.watchers.remove_watcher(subject, train);
        }
        for &subject in (subjects.iter()).filter(|it| watch.subjects.binary_search(it).is_err()) {
            self.watchers.insert_watcher(subject, train);
        }
        watch.subjects.clear();
        watch.subjects.extend(subjects.drain(..));
    }
}
