//! Byzantine behaviours without I/O, for the harness and the simulator. The `vumara` binary does
//! not link this crate. `docs/testing.md` describes each behaviour.

mod defect;
mod false_notifications;
mod false_seals;
mod false_statements;
mod faulty_device;
pub mod peer;
mod switch;
mod variant;
mod wrong_replies;

pub use defect::{Defect, DefectiveAuthority};
pub use false_statements::{FalseStatements, StatementFault};
pub use faulty_device::{DeviceFault, FaultyDevice};
pub use switch::FaultSwitch;
pub use variant::{UnknownVariant, parse_variant};
pub use wrong_replies::{ReplyFault, WrongReplies};
