//! Checks the lists of reasons, trains and passages.

use super::Promise;
use super::commands::CommandCheck;
use super::passage_candidates;
use super::position::Window;
use super::proposals::ProposalTracker;
use vumara_authority::{PAGE_LENGTH, Passage, ReasonEntry, RestrictionId, TrainEntry, TrainId};

impl CommandCheck<'_> {
    fn report_contradiction(&self, subject: std::fmt::Arguments<'_>) {
        self.report_violation(
            Promise::Durability,
            &format!("{subject} contradicts earlier answers"),
        );
    }

    /// Like the other checks here, returns false if the reply has the wrong form.
    pub fn check_reasons(
        &self,
        tracker: &ProposalTracker<'_>,
        first_id: RestrictionId,
        entries: &[ReasonEntry],
        next_id: Option<RestrictionId>,
    ) -> bool {
        let texts = &self.known_state.directives.texts;
        for ReasonEntry { summary, reason } in entries {
            if texts.has_reason(summary.id, reason, self.read_point.position) == Some(false) {
                self.report_contradiction(format_args!(
                    "the reason of restriction={}",
                    summary.id.0
                ));
            }
        }
        let summaries: Vec<_> = entries.iter().map(|entry| entry.summary).collect();
        self.check_page(tracker, first_id, &summaries, next_id)
    }

    pub fn check_trains(
        &self,
        first_train: TrainId,
        entries: &[TrainEntry],
        next_train: Option<TrainId>,
    ) -> bool {
        let mut expected = (first_train.0..self.trains.len() as u32).map(TrainId);
        let page = expected.by_ref().take(PAGE_LENGTH);
        if !page.eq(entries.iter().map(|entry| entry.train)) || expected.next() != next_train {
            return false;
        }
        let (known_state, position) = (self.known_state, self.read_point.position);
        for entry in entries {
            let train = entry.train;
            self.check_train_record(train, &entry.record, None);
            if (known_state.directives.texts).has_name(train, &entry.name, position) == Some(false)
            {
                self.report_contradiction(format_args!("the name of train={}", train.0));
            }
            let possible = || known_state.passages.iter_of_train(train, position);
            let count = usize::from(entry.passage_count);
            if count < possible().filter(|it| it.is_certain(position)).count()
                || count > possible().count() && !known_state.passages.is_unknown
            {
                self.report_contradiction(format_args!("the passage_count of train={}", train.0));
            }
        }
        true
    }

    pub fn check_passages(&self, train: TrainId, entries: &[Passage]) -> bool {
        let (passages, position) = (&self.known_state.passages, self.read_point.position);
        let possible: Vec<_> = passages.iter_of_train(train, position).collect();
        let is_omitted = |it: &&&passage_candidates::Passage| {
            it.is_certain(position) && !entries.iter().any(|entry| self.is_record_of(entry, it))
        };
        let is_invented = |entry: &&Passage| {
            !passages.is_unknown && !possible.iter().any(|it| self.is_record_of(entry, it))
        };
        let omitted = possible.iter().find(is_omitted).map(|it| it.block);
        if let Some(block) = omitted.or(entries.iter().find(is_invented).map(|it| it.block)) {
            self.report_contradiction(format_args!("the passage on block={}", block.0));
        }
        entries.iter().all(|entry| entry.train == train)
            && entries.is_sorted_by(|first, second| first.block < second.block)
    }

    /// Whether `entry` may be the stored form of `passage`.
    fn is_record_of(&self, entry: &Passage, passage: &passage_candidates::Passage) -> bool {
        let (holdings, position) = (&self.known_state.holdings, self.read_point.position);
        let is_closure_possible = match entry.closure {
            Some(id) => passage.names_closure(id, position) != Some(false),
            None => {
                (passage.closure).is_none_or(|id| passage.names_closure(id, position) != Some(true))
            }
        };
        let is_handover_possible = match passage.giver {
            Some(_) => {
                // A block that was given back unused keeps its passage, but no reservation (rule 29).
                let mut transitions =
                    holdings.iter_transitions(passage.block, Window::new(passage.since, position));
                holdings.is_held_by(passage.train, passage.block, position)
                    != Some(entry.is_handover)
                    || !entry.is_handover
                        && transitions
                            .any(|it| it.value.train == passage.train && !it.value.is_use_certain)
            }
            None => !entry.is_handover,
        };
        (entry.block, entry.speed_kmh) == (passage.block, passage.speed_kmh)
            && is_closure_possible
            && is_handover_possible
    }
}
