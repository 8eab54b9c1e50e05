//! The inputs, replies and snapshot of the movement-authority rules.

mod claim;
mod encoding;
mod event;
mod input;
mod page;
mod reply;
mod serial;
mod snapshot;
mod switch;
mod texts;

use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

pub use super::change::ChangeRefusal;
pub use crate::authority::Encoding;
pub use claim::*;
pub use event::*;
pub use input::*;
pub use page::*;
pub use reply::*;
pub use serial::*;
pub use snapshot::*;
pub use switch::*;
pub use texts::*;
pub use vumara_authority::{Controllers, DispatcherId, Parameters, RestrictionId, Serial, TrainId};
pub use vumara_layout::{BlockId, Layout, SegmentId, Succession, SwitchPosition};

pub const MAX_PATH_LENGTH: usize = 64;
pub const MAX_RESTRICTION_BLOCK_COUNT: usize = 4096;
pub const MAX_STORED_RESTRICTION_BLOCK_COUNT: usize = 4992;
pub const MAX_INHERITED_BLOCK_COUNT: usize = 1 << 20;
pub const MAX_PASSAGE_SPEED_KMH: u16 = 40;
pub const MAX_NAME_BYTE_COUNT: usize = 32;
pub const MAX_REASON_BYTE_COUNT: usize = 200;
/// The owner of the restrictions that a recovery imposes.
pub const RECOVERY_OWNER: DispatcherId = DispatcherId(u32::MAX);
/// The holder in the obstacle that asks a train to give a block back.
pub const RECALL_HOLDER: TrainId = TrainId(u32::MAX);
/// The holder in the obstacle of a switch that is clamped in another position.
pub const CLAMP_HOLDER: TrainId = TrainId(u32::MAX - 1);

/// The version of the rules, and of the state's encoding.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Version {
    /// Release 0.4.0.
    V4 = 4,
    /// Release 0.5.0.
    V5 = 5,
}

#[derive(Clone)]
pub struct Configuration {
    pub version: Version,
    pub layout: Arc<Layout>,
    pub parameters: Parameters,
    pub train_count: u32,
    pub dispatcher_count: u32,
    pub guest_dispatchers: Vec<DispatcherId>,
    pub controls_switches: bool,
    pub controllers: Controllers,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Device {
    Sensor(BlockId),
    Train(TrainId),
    Dispatcher(DispatcherId),
    Controller(BlockId),
}
