//! Train, sensor, switch controller and dispatcher clients, and the output voter. `docs/clients.md` is the manual.
//!
//! [`Client`] holds all logic and does no I/O. [`Transport`] connects it to sockets.
//! [`TrainClient`], [`SensorClient`], [`ControllerClient`] and [`DispatcherClient`] combine the two
//! into blocking calls.
//! [`NetworkClient`] and [`NetworkTrainClient`] serve trains that cross borders, and
//! [`NetworkDispatcherClient`] a dispatcher whose orders do.

mod blocking;
mod client;
mod command_date;
mod connections;
mod console;
mod controller;
mod device_table;
mod distance;
mod endpoint;
mod event;
mod heights;
mod link_store;
mod monitor;
mod network;
mod owner_process;
mod permission;
mod position;
mod rate_limit;
mod resends;
mod sensor;
mod session;
mod signed_device;
mod signed_session;
mod stated_layout;
mod timing;
mod transport;
mod voter;

pub use blocking::{
    Certified, ClientError, ControllerClient, DispatcherClient, SensorClient, ServiceConfig,
    SwitchDriver, SwitchState, TrainClient,
};
pub use client::{Client, UsageError};
pub use command_date::MAX_WAIT_US as MAX_COMMAND_WAIT_US;
pub use console::ConsoleError;
pub use endpoint::{Action, ConnectionError, ConnectionId, Endpoint, GroupId, Micros};
pub use event::{
    ControllerHandle, DeviceHandle, DispatcherHandle, Event, SensorHandle, Ticket, TrainHandle,
};
pub use link_store::{LinkStore, SessionId};
pub use monitor::ReplicaStatus;
pub use network::{
    AreaResult, AreaResults, AreaStatus, Holding, NetworkClient, NetworkClientError,
    NetworkDispatcherClient, NetworkEvent, NetworkGroupId, NetworkKeys, NetworkReply,
    NetworkRequest, NetworkServiceConfig, NetworkTrainClient, NetworkTrainHandle, TrainOrderResult,
    is_train_confined,
};
pub use session::SessionStatus;
pub use transport::{Transport, read_monotonic_us};
pub use vumara_crossing::{PermittedBlock, Planner};
