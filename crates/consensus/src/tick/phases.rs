//! Which timing rules apply to a tick. It only ever moves to a later [`Phase`].

use super::{Context, Role, Tick};
use crate::Micros;
use crate::schedule::Schedule;
use vumara_protocol::{AGREEMENT_QUORUM, MAX_FAULTY_COUNT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    /// The rounds last the measured bound δ. That can decide early, and is harmless if δ is too low.
    Fast,
    /// The deadlines are those of [`Schedule`].
    Scheduled,
    /// Under 5 sets were accepted by T+2Δ, so hops exceed Δ. Whatever arrives is echoed and accepted.
    Untimely,
    /// Over 2 replicas are down or abstain, this one or a needed one abstains, or an outage has held up the echoes. No
    /// deadline would make the replicas vote alike, so all timeouts are measured.
    Degraded,
}

/// Returns the time from the last intent of the fast phase until its rejection arrives: 2 hops, each under
/// 3δ/4, and a sync that may queue behind another.
fn compute_rejection_duration(context: &Context<'_>) -> Micros {
    context.hop_bound * 3 / 2 + 2 * context.sync_duration
}

impl Tick {
    /// Returns T, or the arrival of the fifth echo if that is earlier.
    pub(super) fn get_start(&self) -> Option<Micros> {
        let start = self.sets.get_start().map(|(start, _)| start);
        start.into_iter().chain(self.echo_quorum_at).min()
    }

    /// Returns the schedule, once 5 echoes have arrived. If the fifth was late, all deadlines follow it.
    pub(super) fn get_schedule(&self, context: &Context<'_>) -> Option<Schedule> {
        let (deadline, max_hop) = (self.get_fast_acceptance_deadline(context)?, context.max_hop);
        let start = (self.get_start()?).max(deadline.saturating_sub(2 * max_hop));
        Some(Schedule { start, max_hop })
    }

    /// Returns T+2δ. Echoes that queue on their links arrive late together, so the fifth moves it.
    pub(super) fn get_fast_acceptance_deadline(&self, context: &Context<'_>) -> Option<Micros> {
        let hop_bound = context.hop_bound.min(context.max_hop);
        Some((self.get_start()? + 2 * hop_bound).max(self.echo_quorum_at? + hop_bound / 4))
    }

    pub(super) fn measure_scheduled_wait(&mut self, now: Micros) {
        if self.is_decided() {
            (self.scheduled_wait.iter_mut()).for_each(|wait| wait.end = wait.end.min(now));
        } else if self.phase > Phase::Fast && self.has_inclusion_quorum() {
            self.scheduled_wait.get_or_insert(now..Micros::MAX);
        }
    }

    /// Returns the time since the tick's start, without that for which faulty owners can make it wait.
    pub(crate) fn compute_working_time(&self, now: Micros) -> Micros {
        let wait = (self.scheduled_wait.as_ref()).map_or(0, |it| it.end.min(now) - it.start);
        (self.started_at).map_or(0, |time| now.saturating_sub(time + wait))
    }

    pub(crate) fn is_untimely(&self) -> bool {
        self.phase == Phase::Untimely
    }

    /// Returns whether late sets and notarizations count, because the schedule does not hold anyway.
    pub(super) fn ignores_deadlines(&self, context: &Context<'_>) -> bool {
        self.phase >= Phase::Untimely
            || (!self.has_stable_quorum && context.extended_timeout > 3 * context.max_hop)
    }

    /// Moves to a later phase if that is due, and returns whether it has.
    pub(super) fn advance_phase(&mut self, context: &mut Context<'_>) -> bool {
        let schedule = self.get_schedule(context);
        let phase = match (self.phase, schedule) {
            (_, Some(_)) if self.is_degraded(context) => Phase::Degraded,
            (Phase::Fast, _) if self.has_fast_phase_failed(context) => Phase::Scheduled,
            (Phase::Scheduled, Some(schedule))
                if self.accepted_owners.len() < AGREEMENT_QUORUM
                    && context.is_due(schedule.get_acceptance_deadline()) =>
            {
                Phase::Untimely
            }
            (phase, _) => phase,
        };
        std::mem::replace(&mut self.phase, phase) != phase
    }

    fn is_degraded(&self, context: &Context<'_>) -> bool {
        let max_hop = context.max_hop;
        let has_outlasted_schedule =
            (self.started_at.zip(self.echo_quorum_at)).is_some_and(|(start, time)| {
                time > Schedule { start, max_hop }.get_second_ballot_timeout()
            });
        has_outlasted_schedule
            || context.role == Role::Abstainer
            || (self.number <= context.degraded_tick && !self.abstainers.is_empty())
            || context.down_peers.union(self.abstainers).len() > MAX_FAULTY_COUNT
    }

    /// Returns the last time for an intent whose rejection arrives by T+W, if that of a vote at T+3δ does.
    pub(super) fn get_last_intent_time(&self, context: &Context<'_>) -> Option<Micros> {
        let (start, max_hop) = (self.get_start()?, context.max_hop);
        let end = Schedule { start, max_hop }.get_fast_phase_end();
        Some(end.saturating_sub(compute_rejection_duration(context)))
            .filter(|time| *time >= start + context.hop_bound * 9 / 4)
    }

    /// Returns whether this replica's intents may still lead to a rejection. Accepting a set meanwhile
    /// would split its ballot. That ends by T+W, and so before the schedule's acceptance deadline.
    pub(super) fn awaits_rejection(&self, context: &mut Context<'_>) -> bool {
        let (Some(time), Some(start)) = (self.no_intent_at, self.get_start()) else {
            return false;
        };
        let max_hop = context.max_hop;
        let end = Schedule { start, max_hop }.get_fast_phase_end();
        !context.is_due(end.min(time + context.hop_bound / 2 + compute_rejection_duration(context)))
    }

    /// While δ holds, the 5 correct sets are accepted in the second round, and an intent gets 4 more in a hop.
    fn has_fast_phase_failed(&self, context: &mut Context<'_>) -> bool {
        let stable_count = self
            .accepted_owners
            .intersection(context.stable_owners)
            .len();
        let has_failed_round = stable_count < AGREEMENT_QUORUM
            && (self.get_fast_acceptance_deadline(context))
                .is_some_and(|time| context.is_due(time));
        match self.no_intent_at {
            Some(_) => !self.awaits_rejection(context),
            None if self.get_start().is_none() => false,
            None => {
                has_failed_round
                    || (self.get_last_intent_time(context))
                        .is_none_or(|time| context.is_due(time + 1))
            }
        }
    }
}
