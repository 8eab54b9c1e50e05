//! The links between devices and replicas, without I/O or a clock. The load generator and the
//! simulator both use it, and `journal/real-links.md` compares it with packets of the Linux kernel.
//!
//! Each device has a link in a cell. In each direction, an IPv4 packet with all its headers passes:
//!
//! 1. Downwards only: the gateway, which drops it if its address is outdated or its source is over
//!    its limit
//! 2. The cell's tail-drop queue, at the cell's rate
//! 3. The air, which loses it at random, or during a gap, a lost call or a blackout
//! 4. Half of the round trip
//!
//! Nothing is reordered or duplicated. An [`Emulator`] carries datagrams as such packets, and streams
//! by a model of TCP. Equal seeds and calls give equal results.

mod coverage;
mod emulator;
mod links;
mod profile;
mod stream;

pub use emulator::{Emulator, Event};
pub use links::{Address, ClassId, Direction, LinkId, Source, Traffic};
pub use profile::{LinkProfile, ProfileError};

/// Microseconds on a monotonic clock with any origin.
pub type Micros = u64;

/// The longest IPv4 packet. Nothing is fragmented.
pub const MTU_BYTES: usize = 1_500;
/// The IPv4 and UDP headers.
pub const DATAGRAM_HEADER_BYTES: usize = 28;

const MILLISECOND: Micros = 1_000;
const SECOND: Micros = 1_000_000;
