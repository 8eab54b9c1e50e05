//! How staff and dispatchers work trains over a failed switch (rule 34).
//!
//! Staff crank the switch to the position that the waiting train needs, and the dispatchers state the
//! clamp. Once a train is on the switch, staff repair it, and the dispatchers delete the clamp.
//!
//! A train that takes the block meanwhile gets no command for the switch. If it needs another position,
//! the procedure is repeated for it.

use vumara_authority::{BlockId, Command, SegmentId, SwitchPosition};
use vumara_client::Micros;
use vumara_railway::Railway;

/// From the failure until staff are at the switch, in real time like the others.
const ARRIVAL_DELAY_US: Micros = 2_000_000;
/// A clamp that no train has used for this long is removed.
const CLAMP_TIMEOUT_US: Micros = 30_000_000;
/// By then, a grant has reached its train, and a command its switch.
const SETTLING_DELAY_US: Micros = 3_000_000;

#[derive(Clone, Copy)]
enum Stage {
    Failed,
    Clamped,
    Repaired,
}

/// The next step of a [`SwitchRepair`].
pub(crate) enum RepairStep {
    Wait,
    /// Two dispatchers must send this before the repair continues.
    Send(Command),
    Complete,
}

pub(crate) struct SwitchRepair {
    pub(crate) block: BlockId,
    position: SwitchPosition,
    stage: Stage,
    /// When the stage's command had been applied.
    stage_start_us: Option<Micros>,
}

impl SwitchRepair {
    /// The switch has failed on its way to `position`.
    pub(crate) fn new(block: BlockId, position: SwitchPosition) -> Self {
        Self {
            block,
            position,
            stage: Stage::Failed,
            stage_start_us: None,
        }
    }

    fn begin_stage(&mut self, stage: Stage) -> RepairStep {
        (self.stage, self.stage_start_us) = (stage, None);
        RepairStep::Send(Command::ClampSwitch {
            block: self.block,
            switch_index: self.position.switch_index,
            position_index: matches!(stage, Stage::Clamped).then_some(self.position.position_index),
        })
    }

    /// `waiting_grant` is the segment that the block's holder cannot use yet, and since when.
    pub(crate) fn advance(
        &mut self,
        now: Micros,
        railway: &mut Railway,
        waiting_grant: impl FnOnce(BlockId) -> Option<(SegmentId, Micros)>,
    ) -> RepairStep {
        let elapsed_us = now - *self.stage_start_us.get_or_insert(now);
        let (block, switch_index) = (self.block, self.position.switch_index);
        let is_occupied = railway.is_occupied(block);
        match self.stage {
            Stage::Failed if elapsed_us >= ARRIVAL_DELAY_US && !is_occupied => {
                railway.secure_switch(block, self.position);
                self.begin_stage(Stage::Clamped)
            }
            Stage::Clamped if is_occupied || elapsed_us >= CLAMP_TIMEOUT_US => {
                railway.repair_switch(block, switch_index);
                self.begin_stage(Stage::Repaired)
            }
            Stage::Repaired if elapsed_us >= SETTLING_DELAY_US => {
                let Some((segment, granted_us)) = waiting_grant(block) else {
                    return RepairStep::Complete;
                };
                let positions = railway
                    .get_plan()
                    .layout()
                    .segment_switch_positions(segment);
                if let Some(&position) = positions.iter().find(|it| it.switch_index == switch_index)
                    && now >= granted_us + SETTLING_DELAY_US
                    && !railway.is_passable(segment)
                    && !railway.read_switches(block).is_moving
                {
                    *self = Self::new(block, position);
                }
                RepairStep::Wait
            }
            _ => RepairStep::Wait,
        }
    }
}
