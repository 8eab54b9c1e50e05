//! Staff who clamp switches, and the two dispatchers who state that or move a switch. Both
//! dispatchers send each task's command until one reply shows that it is done.

use super::Switches;
use super::controller::COMMAND_LIFETIME_US;
use super::layout::SWITCH_COUNT;
use crate::{Effect, Micros, NEVER, Report, SECOND};
use rand::RngExt;
use rand::seq::IteratorRandom;
use std::collections::VecDeque;
use vumara_authority::{BlockId, Command, CommandRefusal, CommandReply};

/// Counts the finished tasks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TaskId(u32);

#[derive(Clone, Copy, Debug)]
enum Task {
    Move {
        switch_index: u16,
        position_index: u16,
    },
    Clamp {
        switch_index: u16,
        position_index: Option<u16>,
    },
    Wait {
        duration_us: Micros,
    },
    RemoveClamps,
}

#[derive(Default)]
pub(super) struct Staff {
    position: u32,
    tasks: VecDeque<Task>,
    task_id: TaskId,
    task_started_at: Micros,
    are_clamps_kept: bool,
}

impl Staff {
    fn finish_task(&mut self, now: Micros) {
        tracing::info!(time_us = now, self.position, task = ?self.tasks.front(), "done");
        self.tasks.pop_front();
        (self.task_id, self.task_started_at) = (TaskId(self.task_id.0 + 1), now);
    }
}

impl Switches {
    /// Returns whether the staff has unfinished work.
    pub(crate) fn has_work(&self) -> bool {
        !self.staff.tasks.is_empty()
    }

    /// Lets the staff remove no clamp while `is_kept`, since an ended epoch may still rely on it.
    pub(crate) fn keep_clamps(&mut self, is_kept: bool) {
        self.staff.are_clamps_kept = is_kept;
    }

    /// Does the work that needs no command. Call it periodically.
    pub(crate) fn run_staff(&mut self, now: Micros) {
        match self.staff.tasks.front() {
            None if self.config.has_staff && now >= self.controlled_since => self.draw_work(now),
            Some(Task::Wait { duration_us }) if now >= self.staff.task_started_at + duration_us => {
                self.staff.finish_task(now)
            }
            Some(Task::RemoveClamps) if !self.staff.are_clamps_kept => {
                for machine in &mut self.get_site(self.staff.position).machines {
                    machine.unclamped_at = machine.unclamped_at.min(now);
                }
                self.staff.finish_task(now);
            }
            _ => {}
        }
    }

    fn draw_work(&mut self, now: Micros) {
        let (random, staff) = (&mut self.random, &mut self.staff);
        let (&position, site) = (self.sites.iter_mut().choose(random)).expect("there is a site");
        (staff.position, staff.task_started_at) = (position, now);
        let position_index = random.random_range(0..2);
        if random.random_ratio(2, 3) || site.machines.iter().any(|it| it.is_moving(now)) {
            staff.tasks.push_back(Task::Move {
                switch_index: random.random_range(0..SWITCH_COUNT as u16),
                position_index,
            });
            return;
        }
        let (clamp_count, mut releases) = (random.random_range(1..=SWITCH_COUNT), Vec::new());
        for (switch_index, machine) in (0..).zip(&mut site.machines).sample(random, clamp_count) {
            // Only a jammed switch is moved by hand.
            let position_index = machine.get_position(now).unwrap_or(position_index);
            machine.set_position(position_index);
            machine.unclamped_at = NEVER;
            let create_task = |position_index| Task::Clamp {
                switch_index,
                position_index,
            };
            staff.tasks.push_back(create_task(Some(position_index)));
            releases.push(create_task(None));
        }
        let duration_us = random.random_range(0..2 * SECOND);
        staff.tasks.push_back(Task::Wait { duration_us });
        staff.tasks.extend(releases);
        // A controller may still begin a command from before the clamp.
        let duration_us = COMMAND_LIFETIME_US;
        (staff.tasks).extend([Task::Wait { duration_us }, Task::RemoveClamps]);
    }

    /// Returns the position at which the staff works.
    pub(crate) fn get_work_position(&self) -> u32 {
        self.staff.position
    }

    /// Returns the command of the current task. `block` is at [`Self::get_work_position`].
    pub(crate) fn create_work_command(&self, block: BlockId) -> Option<(TaskId, Command)> {
        let command = match *self.staff.tasks.front()? {
            Task::Move {
                switch_index,
                position_index,
            } => Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            },
            Task::Clamp {
                switch_index,
                position_index,
            } => Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            },
            Task::Wait { .. } | Task::RemoveClamps => return None,
        };
        Some((self.staff.task_id, command))
    }

    /// Handles the `reply` to the command of task `task_id`.
    pub(crate) fn apply_work_reply(
        &mut self,
        now: Micros,
        task_id: TaskId,
        reply: &CommandReply,
        report: &mut Report,
    ) {
        use CommandReply::{Applied, Refused};
        match (self.staff.tasks.front(), reply) {
            _ if task_id != self.staff.task_id => return,
            (Some(Task::Move { .. }), Applied) => report.count_effects(Effect::ManualMovement, 1),
            (Some(Task::Move { .. }), Refused(_))
            | (_, Applied | Refused(CommandRefusal::UnknownBlock { .. })) => {}
            _ => return,
        }
        self.staff.finish_task(now);
    }
}
