//! A dispatcher that imposes measured stops and lifts them, one command at a time.

use std::collections::VecDeque;
use std::ops::Range;

use vumara_authority::{Command, CommandReply, DispatcherId, Restriction, RestrictionId};

/// Each dispatcher uses `ID_COUNT` identifiers in turn, from its part of the range at `FIRST_ID`.
const FIRST_ID: u32 = 0xE000_0000;
const ID_COUNT: u32 = 1 << 20;
const MAX_VIOLATION_COUNT: usize = 10;

pub(crate) struct StopDispatcher {
    dispatcher: DispatcherId,
    ids: Range<u32>,
    next_id: u32,
    /// Where the listing of an earlier run's stops continues, until it is complete.
    unlisted_id: Option<RestrictionId>,
    pub(crate) lifts: VecDeque<RestrictionId>,
    /// The stops before this one precede a recovery, which may have lost them or their lifts.
    first_certain_id: u32,
    outstanding: Option<Command>,
    pub(crate) violations: Vec<String>,
}

impl StopDispatcher {
    /// The index of `dispatcher` must be below 256.
    pub(crate) fn new(dispatcher: DispatcherId) -> Self {
        let first_id = FIRST_ID + dispatcher.0 * ID_COUNT;
        Self {
            dispatcher,
            ids: first_id..first_id + ID_COUNT,
            next_id: first_id,
            unlisted_id: Some(RestrictionId(first_id)),
            lifts: VecDeque::new(),
            first_certain_id: first_id,
            outstanding: None,
            violations: Vec::new(),
        }
    }

    pub(crate) fn can_impose(&self) -> bool {
        self.outstanding.is_none() && self.unlisted_id.is_none()
    }

    /// Requires [`Self::can_impose`].
    pub(crate) fn create_imposition(
        &mut self,
        restriction: Restriction,
    ) -> (RestrictionId, Command) {
        let id = RestrictionId(self.next_id);
        self.skip_past(id);
        let command = Command::Impose { id, restriction };
        (id, self.outstanding.insert(command).clone())
    }

    fn skip_past(&mut self, id: RestrictionId) {
        self.next_id = self.ids.start + (id.0 + 1) % ID_COUNT;
    }

    /// Returns the next listing, or with `may_lift` the next lift, unless a command is outstanding.
    pub(crate) fn create_cleanup(&mut self, may_lift: bool) -> Option<Command> {
        let command = match self.unlisted_id {
            _ if self.outstanding.is_some() => return None,
            Some(first_id) => Command::ListRestrictions { first_id },
            None => Command::Lift {
                id: self.lifts.pop_front_if(|_| may_lift)?,
            },
        };
        Some(self.outstanding.insert(command).clone())
    }

    /// The client repeats only a query. A new listing shows which stops the epoch has kept.
    pub(crate) fn handle_recovery(&mut self) {
        (self.outstanding).take_if(|it| !matches!(it, Command::ListRestrictions { .. }));
        self.unlisted_id = Some(RestrictionId(self.ids.start));
        self.first_certain_id = self.next_id;
    }

    pub(crate) fn handle_reply(&mut self, reply: Option<CommandReply>) {
        match (self.outstanding.take(), reply) {
            (
                Some(Command::ListRestrictions { .. }),
                Some(CommandReply::Restrictions { entries, next_id }),
            ) => {
                self.unlisted_id = next_id.filter(|id| self.ids.contains(&id.0));
                for entry in entries {
                    if entry.owner == self.dispatcher && self.ids.contains(&entry.id.0) {
                        self.lifts.push_back(entry.id);
                        if entry.id.0 >= self.first_certain_id {
                            self.skip_past(entry.id);
                        }
                    }
                }
            }
            (
                Some(Command::Impose { .. }),
                Some(CommandReply::Imposed(_) | CommandReply::PartlyImposed { .. }),
            )
            | (Some(Command::Lift { .. }), Some(CommandReply::Applied)) => {}
            (Some(Command::Lift { id }), Some(CommandReply::Refused(_)))
                if id.0 < self.first_certain_id => {}
            (command, reply) => {
                self.unlisted_id = None;
                if self.violations.len() < MAX_VIOLATION_COUNT {
                    (self.violations)
                        .push(format!("stop: command={command:?} got reply={reply:?}"));
                }
            }
        }
    }
}
