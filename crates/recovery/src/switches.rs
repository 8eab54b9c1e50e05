//! What an operator must restore about switches if answers may be lost. No I/O.

use anyhow::Result;
use vumara_execution::StateMachine;

/// A clamp of the last recovered batch, by names. A lost batch may have deleted it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeletedClamp {
    /// The block.
    pub block: String,
    /// Its switch.
    pub switch: String,
    /// The position in which it was secured.
    pub position: String,
}

/// What the new epoch may lack.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SwitchLosses {
    /// By ascending block and switch.
    pub deleted_clamps: Vec<DeletedClamp>,
    /// Whether the layout has switches that the recovered state does not control.
    pub may_have_lost_control: bool,
}

impl SwitchLosses {
    /// `state` is the last one of the old epoch.
    pub(super) fn from_state(state: &StateMachine) -> Result<Self> {
        let configuration = state.configuration();
        let (layout, mut deleted_clamps) = (&configuration.layout, Vec::new());
        for record in state.export_snapshot()?.switches {
            for clamp in record.clamps {
                let switch = &layout.block_switches(record.block)[usize::from(clamp.switch_index)];
                deleted_clamps.push(DeletedClamp {
                    block: layout.block_name(record.block).into(),
                    switch: switch.name.clone(),
                    position: switch.positions[usize::from(clamp.position_index)].clone(),
                });
            }
        }
        let has_switches = (layout.blocks()).any(|block| !layout.block_switches(block).is_empty());
        Ok(Self {
            deleted_clamps,
            may_have_lost_control: has_switches && !configuration.controls_switches,
        })
    }
}
