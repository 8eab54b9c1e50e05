//! Byzantine behaviours without I/O, for the harness and the simulator. The `vumara` binary does
//! not link this crate.
//!
//! A scenario selects a behaviour by `kind` and `variant`. Faults combine, on one replica or
//! several. Faulty replicas share their keys and know the deadlines, except under
//! `lying_state_transfer` and `implementation_bug`.
//!
//! A "proposal" is a replica's own input set. Under the first four kinds, a replica also calls
//! every correct set absent, never votes to include one, and relays nothing. Without a `variant`, a
//! kind uses all of them in turn, unless it has a default.
//!
//! - `equivocate`: Conflicting sets, echoes and votes, which split the correct replicas 3 to 2
//! - `late_proposal`: Its sets arrive just before the echo deadline of 2 correct replicas
//!   (`maximum`), of all (`tolerated`), or never (`withheld`). The default withholds 3 in 4, and
//!   delays the fourth.
//! - `partial_proposal`: Its sets reach 3 correct replicas, and the partner's echo reaches one at
//!   the acceptance deadline.
//! - `false_input_sets`: Extreme clock readings, with reports that no sensor sent (`forge`, or
//!   late: `stall`), nothing (`omit`), old inputs (`replay`), or sizes around the padding limit
//!   (`pad`)
//! - `adaptive`: The combination of these moves and false heartbeats with the longest known wait (the
//!   default). Its variants attack progress beside a slow, distant or absent correct replica: `ballots`,
//!   `exclusions`, `abstentions`, `rotation`, `distance` and `returns` (see [`peer::Obstruction`]).
//!   The other variants each attack one timing rule of a tick: `censorship`, and the names of [`peer::SCRIPTS`],
//!   of which `split` causes the longest wait beside a distant replica.
//! - `wrong_replies`: Withholds its echoes and votes, and reports false results. It answers falsely
//!   at once, identically on all colluders (`contents`, the default), and so orders every controller
//!   to throw its switches. It answers truly with
//!   `invalid_signatures` or `unshared_roots`. It sends no true notification. With
//!   `withheld_notifications`, `forged_notifications` (false heights up to 2^64 - 1, foreign
//!   devices) and `flooded_notifications` (8 frames per read), its answers are true.
//! - `lying_state_transfer`: Serves `throttled`, `altered`, `stale` or `oversized` data. It gives
//!   starting replicas old certificates, false checkpoints and false progress, and hides their last
//!   vote.
//! - `false_statements`: For an upgrade, it forges votes and certificates (`forged_upgrade`, the
//!   default), informs one replica (`partial_upgrade`), or none and denies its trials
//!   (`withheld_upgrade`). It replaces manifests with forged ones (`withheld_manifest`), and also
//!   claims the next epoch (`forged_manifest`).
//! - `flood`: Offers each correct replica `bytes_per_s` (64 MiB/s), counting a small message as 1
//!   KiB: `far_future`, `requests`, `oversized`, `invalid_signatures` or `malformed`.
//! - `duplicate_identity`: A second process with the same key and an empty disk is connected to 3
//!   correct replicas, and the original to the rest.
//! - `implementation_bug`: `double_grant`, `wrong_refusal`, `panic` or `lost_reports` (by default
//!   `seed % 4` selects), or `skipped_position_check`, in every replica that runs a listed replica's
//!   implementation
//! - `faulty_devices`: `device_count` (100) unregistered trains with valid keys send every 10 ms:
//!   `conflicting`, `replayed`, `malformed`, `excessive`, `partial_reach`, `reopening` or
//!   `slow_reader`.

mod defect;
mod false_commands;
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
