//! What the client reports to the application.

use vumara_authority::SegmentId;
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::{AnswerCertificate, Input, InputHeader, ReplicaId, ReplicaMask};

use crate::Micros;

/// A sensor of one client. Sensors are numbered from 0 in the order of addition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SensorHandle(pub u32);

/// A train of one client. Trains are numbered from 0 in the order of addition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TrainHandle(pub u32);

/// A dispatcher of one client. Dispatchers are numbered from 0 in the order of addition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DispatcherHandle(pub u32);

/// A switch controller of one client. Controllers are numbered from 0 in the order of addition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ControllerHandle(pub u32);

/// Any device of one client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum DeviceHandle {
    /// A sensor.
    Sensor(SensorHandle),
    /// A train.
    Train(TrainHandle),
    /// A dispatcher.
    Dispatcher(DispatcherHandle),
    /// The controller of a block's switches.
    Controller(ControllerHandle),
}

/// Counts the reports, requests or commands that the application gave one device, from 1.
///
/// The answer for a ticket also settles all lower tickets, which it superseded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

impl Ticket {
    /// The ticket in the events of a session opening. It settles nothing.
    pub const OPEN: Self = Self(0);

    pub(crate) fn advance(&mut self) -> Self {
        self.0 += 1;
        *self
    }
}

/// Something that happened in a client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// An input was queued for its first transmission. Resends are not reported. A repetition is a
    /// new input with the ticket of the previous one.
    Sent {
        /// The sender.
        device: DeviceHandle,
        /// The call that the input carries out.
        ticket: Ticket,
        /// The input.
        input: Input,
    },
    /// Three replicas acknowledged a sensor's input identically.
    Acknowledged {
        /// The sender.
        sensor: SensorHandle,
        /// The call that the input carried out.
        ticket: Ticket,
        /// The input.
        input: InputHeader,
        /// The matching contents.
        acknowledgement: Acknowledgement,
        /// The replicas that sent them.
        voters: ReplicaMask,
    },
    /// Three replicas signed an answer to a train, a dispatcher or a controller identically.
    Answered {
        /// The sender.
        device: DeviceHandle,
        /// The call that the input carried out.
        ticket: Ticket,
        /// The answer, with verified signatures.
        certificate: Box<AnswerCertificate>,
        /// A newer request has been sent, so this answer can only have shrunk the permission.
        is_superseded: bool,
    },
    /// Three replicas have stated that a block of the last reply is no longer clear. Unless the train
    /// is on it, its permission has shrunk. The reply itself is unchanged.
    BlockOccupied {
        /// The holder.
        train: TrainHandle,
        /// The held segment.
        segment: SegmentId,
    },
    /// A train is waiting for a newer report of `sensor`, whose last observation is too old to be
    /// repeated. Call [`crate::Client::report_state`] without waiting for the interval.
    ObservationRequested {
        /// The sensor.
        sensor: SensorHandle,
    },
    /// The cluster needs a new report of `controller`. Read its switches, and call
    /// [`crate::Client::report_switches`] without waiting for the interval.
    DetectionRequested {
        /// The controller.
        controller: ControllerHandle,
    },
    /// Call [`crate::Client::take_switch_command`] at once.
    SwitchCommandReady {
        /// The controller.
        controller: ControllerHandle,
    },
    /// The client has verified and adopted the next configuration. [`crate::LinkStore`] stores it.
    Reconfigured(Box<vumara_change::SignedLink>),
    /// The client has adopted the epoch that a disaster recovery began. Every later answer and link is of
    /// that epoch, whose state may lack earlier ones. [`crate::LinkStore`] stores its manifest.
    ///
    /// Permissions have ended, and sessions reopen. An unanswered report, request or query is sent
    /// again. Any other unanswered command is abandoned, and may have executed.
    Recovered {
        /// The new epoch.
        epoch: u32,
    },
    /// For the first time since a connection to `replica` failed, it sent an answer that is current
    /// and matches the certified one.
    ReplicaCurrent {
        /// The replica.
        replica: ReplicaId,
        /// When the first connection after the failure was established.
        connected_us: Micros,
    },
}
