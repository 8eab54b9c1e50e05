//! Extension points for fault injection. The `vumara` binary always passes `Hooks::default()`.

use std::sync::Arc;

use vumara_consensus::message::Message;
use vumara_consensus::{Micros, Node};
use vumara_execution::Implementation;
use vumara_protocol::frame::Sealer;
use vumara_protocol::{Batch, Challenge, Input, ReplicaId, ReplicaMask};
use vumara_service::upgrade::CreateSuccessor;
use vumara_storage::FileSystem;

use crate::peer::PeerLinks;

/// Optional replacements for, and interceptors around, the parts of a replica.
#[derive(Default)]
#[allow(clippy::type_complexity, reason = "each closure type is used once")]
pub struct Hooks {
    /// Replaces the operating system's file system for the data directory.
    pub file_system: Option<Arc<dyn FileSystem>>,
    /// Replaces or wraps the configured movement-authority implementation.
    pub wrap_implementation: Option<Box<dyn FnOnce(Implementation) -> Implementation + Send>>,
    /// Runs on the execution thread before each batch.
    pub before_execution: Option<Box<dyn FnMut(&Batch) + Send>>,
    /// Changes every reading of the wall clock, in Unix milliseconds.
    pub adjust_wall_clock: Option<Box<dyn Fn(u64) -> u64 + Send>>,
    /// Runs on the ordering thread.
    pub peer_interceptor: Option<Box<dyn PeerInterceptor>>,
    /// Replaces the command that runs a staged program in place of this process. That keeps
    /// its standard input, and so does not get the device listener.
    pub create_successor: Option<Box<CreateSuccessor>>,
    /// Called once per device thread.
    pub create_device_interceptor: Option<Box<dyn Fn() -> Box<dyn DeviceInterceptor> + Send>>,
}

/// What a [`PeerInterceptor`] can read and do. What it sends here is not intercepted again.
pub struct PeerContext<'a> {
    /// The clock of `node`.
    pub now: Micros,
    /// The replica's ordering logic.
    pub node: &'a mut Node,
    pub(crate) links: &'a mut PeerLinks,
}

impl PeerContext<'_> {
    /// Sends `message` to those of `recipients` that have a link.
    pub fn send_message(&mut self, recipients: ReplicaMask, message: &Message) {
        self.links.send_message(recipients, message);
    }

    /// Sends `bytes` in place of an encoded message.
    pub fn send_bytes(&mut self, recipients: ReplicaMask, bytes: &[u8]) {
        self.links.send_bytes(recipients, bytes);
    }
}

/// Sits between the peer links and the [`Node`]. The default methods pass everything on.
#[allow(
    unused_variables,
    reason = "the default methods ignore most parameters"
)]
pub trait PeerInterceptor: Send {
    /// Handles a message from `sender`.
    fn intercept_incoming(
        &mut self,
        context: &mut PeerContext<'_>,
        sender: ReplicaId,
        message: Message,
    ) {
        context.node.handle_message(context.now, sender, message);
    }

    /// Handles a message that the node sends.
    fn intercept_outgoing(
        &mut self,
        context: &mut PeerContext<'_>,
        recipients: ReplicaMask,
        message: Message,
    ) {
        context.send_message(recipients, &message);
    }

    /// Runs at the end of every loop iteration. Returns the time by which it must run again.
    fn handle_tick(&mut self, context: &mut PeerContext<'_>) -> Micros {
        Micros::MAX
    }
}

/// The connection that a [`DeviceInterceptor`] is called for.
pub struct DeviceContext<'a> {
    /// The connection's challenge, which also identifies it.
    pub challenge: Challenge,
    /// Whole frames that are appended here are sent to the device at once.
    pub output: &'a mut Vec<u8>,
}

/// Sits between one device thread's sockets and its endpoint. The default methods pass everything on.
#[allow(
    unused_variables,
    reason = "the default methods ignore most parameters"
)]
pub trait DeviceInterceptor: Send {
    /// Sees the authenticated inputs of one read.
    fn inspect_inputs(&mut self, context: &mut DeviceContext<'_>, inputs: &[Input]) {}

    /// Handles whole frames that the replica sends, including its `Hello` and pongs.
    fn intercept_frames(&mut self, context: &mut DeviceContext<'_>, frames: &[u8]) {
        context.output.extend_from_slice(frames);
    }

    /// Sees `output[start..]` after either of the above, once `sealing` has renewed its seals.
    fn intercept_seals(&mut self, sealing: (Sealer, u32), output: &mut Vec<u8>, start: usize) {}
}
