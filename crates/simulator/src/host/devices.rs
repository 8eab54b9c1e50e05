//! The device thread.

use super::processor::{AUTHENTICATED_INPUT_NS, SOCKET_READS_NS};
use super::throttled_core::Thread;
use super::{Byzantine, Process};
use crate::device_network::{Segment, Socket};
use crate::world::{HostId, World};
use crate::{MILLISECOND, Micros};
use rand::RngExt;
use std::collections::BTreeMap;
use vumara_execution::{ConnectionId, DeviceEndpoint, Outbox, Received};
use vumara_protocol::{Challenge, InputList};

/// The server reads its sockets about once per tick.
const READ_INTERVAL_US: Micros = 16 * MILLISECOND;
/// A throttled device thread stops reading the load after this many inputs, and passes them on.
const MAX_READ_INPUT_COUNT: usize = 4_096;

pub(super) struct DeviceThread {
    endpoint: DeviceEndpoint,
    connections: BTreeMap<Socket, ConnectionId>,
    sockets: BTreeMap<ConnectionId, Socket>,
    next_serial: u64,
    /// The load that it is authenticating on a throttled core.
    load_inputs: InputList,
    next_read_at: Micros,
}

impl DeviceThread {
    pub(super) fn new(endpoint: DeviceEndpoint) -> Self {
        Self {
            endpoint,
            connections: BTreeMap::new(),
            sockets: BTreeMap::new(),
            next_serial: 0,
            load_inputs: InputList::default(),
            next_read_at: 0,
        }
    }

    pub(super) fn reset_connections(&self, host: HostId, world: &mut World) {
        for socket in self.connections.keys() {
            world.send_to_client(host, *socket, Segment::Reset);
        }
    }

    pub(super) fn send_answers(
        &mut self,
        host: HostId,
        world: &mut World,
        outbox: &mut Outbox,
        byzantine: &mut Option<Byzantine>,
    ) {
        self.endpoint.write_answers(outbox);
        self.flush_connections(host, world, byzantine);
    }

    fn flush_connections(
        &mut self,
        host: HostId,
        world: &mut World,
        byzantine: &mut Option<Byzantine>,
    ) {
        while let Some(id) = self.endpoint.pop_writable() {
            let mut bytes = self.endpoint.get_output(id).to_vec();
            self.endpoint.consume_output(id, bytes.len());
            if byzantine.is_none() {
                world.repetitions.record_frames(&bytes);
            }
            for behaviour in byzantine
                .iter_mut()
                .flat_map(|byzantine| &mut byzantine.wrong_replies)
            {
                behaviour.rewrite_frames(&std::mem::take(&mut bytes), &mut bytes);
                if let Some(sealing) = self.endpoint.renew_seals(id, &mut bytes, 0) {
                    behaviour.rewrite_seals(sealing, &mut bytes, 0);
                }
            }
            if !bytes.is_empty() {
                world.send_to_client(host, self.sockets[&id], Segment::Bytes(bytes));
            }
        }
    }

    fn close_connection(&mut self, socket: &Socket) {
        if let Some(id) = self.connections.remove(socket) {
            self.sockets.remove(&id);
            self.endpoint.close_connection(id);
        }
    }
}

impl Process {
    /// Returns when [`Self::read_load`] is due.
    pub(super) fn compute_load_deadline(&self, host: HostId, world: &World) -> Micros {
        let arrival = world.load.mailboxes[host.index()].next_arrival();
        let idle_at = world.compute_work_end(host, Thread::Devices);
        match self.devices.load_inputs.is_empty() {
            true => idle_at.max(arrival).max(self.devices.next_read_at),
            false => idle_at,
        }
    }

    /// On a throttled core, passes the authenticated load to ordering, or begins to read more.
    pub(super) fn read_load(&mut self, host: HostId, world: &mut World) {
        let (inputs, ordering) = (&mut self.devices.load_inputs, &mut self.ordering);
        if !inputs.is_empty() {
            ordering.load_input_count += inputs.len() as u64;
            return ordering.inputs.append(inputs);
        }
        let mailbox = &mut world.load.mailboxes[host.index()];
        while inputs.len() < MAX_READ_INPUT_COUNT
            && let Some(arrived) = mailbox.pop_arrived(world.now)
        {
            arrived.iter().for_each(|input| inputs.push(input));
        }
        if mailbox.next_arrival() > world.now {
            self.devices.next_read_at = world.now + READ_INTERVAL_US;
        }
        if !inputs.is_empty() {
            let cost_ns = SOCKET_READS_NS + inputs.len() as u64 * AUTHENTICATED_INPUT_NS;
            world.reserve_processor(host, Thread::Devices, world.scale_cost(cost_ns));
        }
    }

    pub(super) fn receive_segments(&mut self, host: HostId, world: &mut World) {
        let now = self.read_clock(world);
        let thread = &mut self.devices;
        while let Some((socket, segment)) =
            world.device_network.host_mailboxes[host.index()].pop_arrived(world.now)
        {
            match segment {
                Segment::Connect => {
                    thread.next_serial += 1;
                    let challenge = Challenge(world.random.random());
                    let id = (thread
                        .endpoint
                        .open_connection(thread.next_serial, challenge))
                    .expect("a simulation has few connections");
                    thread.connections.insert(socket, id);
                    thread.sockets.insert(id, socket);
                }
                Segment::Reset => thread.close_connection(&socket),
                Segment::Bytes(bytes) => {
                    let mut received = Received::default();
                    (thread.endpoint).set_flow_status(self.ordering.node.get_flow_status(now));
                    let is_open = thread.connections.get(&socket).is_some_and(|id| {
                        thread
                            .endpoint
                            .handle_bytes(*id, now, &bytes, &mut received)
                            .is_ok()
                    });
                    if !is_open {
                        thread.close_connection(&socket);
                        world.send_to_client(host, socket, Segment::Reset);
                    }
                    let mut false_answers = Vec::new();
                    for behaviour in self
                        .byzantine
                        .iter_mut()
                        .flat_map(|byzantine| &mut byzantine.wrong_replies)
                    {
                        behaviour.answer_inputs(&received.inputs.to_vec(), &mut false_answers);
                    }
                    if !false_answers.is_empty() {
                        if let Some(&id) = thread.connections.get(&socket)
                            && let Some(sealing) =
                                thread.endpoint.renew_seals(id, &mut false_answers, 0)
                            && let Some(byzantine) = &mut self.byzantine
                        {
                            for behaviour in &mut byzantine.wrong_replies {
                                behaviour.rewrite_seals(sealing, &mut false_answers, 0);
                            }
                        }
                        world.send_to_client(host, socket, Segment::Bytes(false_answers));
                    }
                    if !world.config.faulty.contains(host.replica) {
                        world.time.record_arrivals(world.now, &received.inputs);
                        (world.safety.received_inputs).extend(received.inputs.to_vec());
                    }
                    for input in received.inputs.iter() {
                        tracing::trace!(target: "inputs", header = ?input.header, "arrived");
                    }
                    self.ordering.inputs.append(&mut received.inputs);
                    self.execution
                        .post_arrivals(world.now, &mut received.arrivals);
                }
            }
            thread.flush_connections(host, world, &mut self.byzantine);
        }
    }
}
