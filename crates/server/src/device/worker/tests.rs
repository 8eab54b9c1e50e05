use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::ops::Range;

use vumara_protocol::frame::{PING_FRAME, ReplicaFrame, write_input_frame};
use vumara_protocol::{DeviceId, InputHeader, InputKind, ReplicaId};

use super::*;
use crate::test_cluster::TestCluster;

/// Three rounds of reads, within the usual limit of 1,024 open files.
const CONNECTION_COUNT: u32 = 300;

struct Fixture {
    thread: DeviceThread,
    listener: TcpListener,
    secret: vumara_protocol::MasterSecret,
    sensor_count: u32,
    serial: u64,
}

impl Fixture {
    fn new() -> Self {
        let cluster =
            TestCluster::create_with_options(|it| it.train_count = 2 * CONNECTION_COUNT + 1);
        let replica = ReplicaId::new(0).unwrap();
        let keys = cluster.load_keys(replica);
        let identity = vumara_protocol::Identity {
            cluster: cluster.config.to_cluster(),
            replica,
            signer: Arc::new(keys.to_signing_key()),
        };
        let shared = DeviceShared {
            clock: Clock::start(),
            inputs: Arc::new(Inbox::new(1 << 20)),
            arrivals: Arc::new(Inbox::new(1 << 20)),
            flow: Arc::default(),
            statements: Arc::default(),
            max_connection_count: 10_000,
            connection_index: Arc::default(),
            poll_interval: Duration::ZERO,
            metrics: Arc::default(),
        };
        let endpoint = DeviceEndpoint::new(identity, keys.master_secret, 0);
        Self {
            thread: DeviceThread::new(shared, endpoint, None).unwrap(),
            listener: TcpListener::bind("127.0.0.1:0").unwrap(),
            secret: keys.master_secret,
            sensor_count: cluster.config.roster.sensor_count,
            serial: 0,
        }
    }

    /// Returns the device's end of a connection that is in the thread's mailbox.
    fn accept_connection(&mut self) -> TcpStream {
        let device = TcpStream::connect(self.listener.local_addr().unwrap()).unwrap();
        let (stream, _) = self.listener.accept().unwrap();
        for end in [&device, &stream] {
            end.set_nonblocking(true).unwrap();
            end.set_nodelay(true).unwrap();
        }
        self.serial += 1;
        let stream = mio::net::TcpStream::from_std(stream);
        (self.thread.mailbox.post_connection(self.serial, stream)).unwrap();
        device
    }

    /// Runs rounds until `device` has received bytes, and returns those.
    fn wait_for_bytes(&mut self, mut device: &TcpStream) -> Vec<u8> {
        let mut buffer = [0; 256];
        loop {
            if let Ok(length) = device.read(&mut buffer) {
                return buffer[..length].to_vec();
            }
            self.thread.run_round().unwrap();
        }
    }

    /// Returns a connection on which the thread has read a valid input of each train in `indexes`.
    fn connect_trains(&mut self, indexes: Range<u32>) -> TcpStream {
        let mut stream = self.accept_connection();
        let bytes = self.wait_for_bytes(&stream);
        let Ok(Some(ReplicaFrame::Hello(hello))) = ReplicaFrame::parse(&mut &bytes[..]) else {
            panic!("bytes={bytes:?} are no Hello");
        };
        let mut frames = Vec::new();
        for index in indexes {
            let header = InputHeader {
                device: DeviceId(self.sensor_count + index),
                generation: 0,
                kind: InputKind::Open,
                value: 0,
                session: 0,
                sequence: 0,
                reference_height: 1,
            };
            let key = self.secret.derive_key(header.device, 0);
            write_input_frame(&mut frames, &Input::new(header, &[]), &key, hello.challenge);
        }
        frames.extend(PING_FRAME);
        stream.write_all(&frames).unwrap();
        self.wait_for_bytes(&stream);
        stream
    }

    /// Returns `CONNECTION_COUNT` connections with `train_count` trains each.
    fn connect_groups(&mut self, train_count: u32) -> Vec<TcpStream> {
        let starts = (0..CONNECTION_COUNT).map(|index| index * train_count);
        Vec::from_iter(starts.map(|start| self.connect_trains(start..start + train_count)))
    }

    /// Sends a ping on each of `devices`, which must be all open connections. Returns how many of
    /// them the thread has read when `get_receiver` has received bytes.
    fn count_read_pings(
        &mut self,
        devices: &[TcpStream],
        get_receiver: impl FnOnce(&mut Self) -> TcpStream,
    ) -> usize {
        // An earlier event would put its connection first.
        self.thread.run_round().unwrap();
        for mut device in devices {
            device.write_all(&PING_FRAME).unwrap();
        }
        // The kernel may deliver a packet after the write has returned.
        for connection in self.thread.connections.iter().flatten() {
            while connection.socket.stream.peek(&mut [0]).is_err() {}
        }
        let initial_bytes = self.thread.shared.metrics.device_received_bytes.get();
        let receiver = get_receiver(self);
        self.wait_for_bytes(&receiver);
        let final_bytes = self.thread.shared.metrics.device_received_bytes.get();
        (final_bytes - initial_bytes) as usize / PING_FRAME.len()
    }
}

#[test]
fn hello_does_not_overtake_earlier_bytes_of_established_connections() {
    for train_count in [1, 2] {
        let mut fixture = Fixture::new();
        let devices = fixture.connect_groups(train_count);
        let ping_count = fixture.count_read_pings(&devices, Fixture::accept_connection);
        assert_eq!(ping_count, devices.len(), "train_count={train_count}");
    }
}

#[test]
fn train_does_not_wait_for_all_gateways() {
    let mut fixture = Fixture::new();
    let train = fixture.connect_trains(2 * CONNECTION_COUNT..2 * CONNECTION_COUNT + 1);
    let mut devices = fixture.connect_groups(2);
    devices.push(train.try_clone().unwrap());
    let ping_count = fixture.count_read_pings(&devices, |_| train);
    let expected = 1..devices.len() / 2;
    assert!(expected.contains(&ping_count), "ping_count={ping_count}");
}

#[test]
fn connections_beyond_the_read_queue_are_opened_without_another_wake_up() {
    let mut fixture = Fixture::new();
    let devices = Vec::from_iter((0..MAX_OPENING_COUNT + 40).map(|_| fixture.accept_connection()));
    for _ in 0..4 {
        fixture.thread.run_round().unwrap();
    }
    let open_count = fixture.thread.connections.iter().flatten().count();
    assert_eq!(open_count, devices.len());
}
