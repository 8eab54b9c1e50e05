//! A thread that forwards datagrams between dialers and one target, like a NAT router.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::rc::Rc;
use std::time::{Duration, Instant};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Bounds how long the thread takes to notice that its route has ended.
const MAX_POLL_TIMEOUT: Duration = Duration::from_millis(200);
/// Each dial comes from a new port. Beyond this many, the one that was used longest ago is dropped.
const MAX_FLOW_COUNT: usize = 16;
/// Datagrams that arrived in one system call leave in one if they are due within this time.
const BATCH_DURATION: Duration = Duration::from_micros(250);
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// Decides what happens to each datagram.
pub trait Route: Send + 'static {
    /// The thread ends when this turns true.
    fn is_ended(&self) -> bool;

    /// Returns where the dialers' datagrams go, or `None` to drop them and their replies.
    fn get_target(&self) -> Option<SocketAddr>;

    /// Returns when the datagram arrives, or `None` if it is lost.
    fn schedule_datagram(
        &mut self,
        now: Instant,
        is_reply: bool,
        byte_count: usize,
    ) -> Option<Instant>;
}

struct Socket(UdpSocket, UdpSocketState);

impl Socket {
    fn open() -> io::Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        Ok(Self(socket, state))
    }
}

/// Equally long datagrams, of which the last may be shorter.
struct Batch {
    delivery_time: Instant,
    socket: Rc<Socket>,
    destination: SocketAddr,
    segment_bytes: usize,
    bytes: Vec<u8>,
}

struct Forwarder<R> {
    route: R,
    listener: Rc<Socket>,
    /// Each dialer's address and the socket that stands for it, the last used at the end.
    flows: Vec<(SocketAddr, Rc<Socket>)>,
    /// To the target, and back. Neither reorders.
    queues: [VecDeque<Batch>; 2],
}

/// Starts the thread, and returns the address to dial.
pub fn start_forwarder(route: impl Route) -> io::Result<SocketAddr> {
    let listener = Socket::open()?;
    let address = listener.0.local_addr()?;
    std::thread::Builder::new()
        .name("proxy".into())
        .spawn(move || {
            let forwarder = Forwarder {
                route,
                listener: Rc::new(listener),
                flows: Vec::new(),
                queues: Default::default(),
            };
            if let Err(error) = forwarder.run() {
                tracing::error!(%address, %error, "a proxy thread has failed");
            }
        })?;
    Ok(address)
}

impl<R: Route> Forwarder<R> {
    fn run(mut self) -> io::Result<()> {
        // The default slack of 50 µs would be added to every delay.
        rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1_000))?;
        let mut buffer = vec![0; 64 << 10];
        while !self.route.is_ended() {
            for (dialer, socket) in self.wait_for_sockets()? {
                let mut metadata = [RecvMeta::default()];
                if let Ok(1) = (socket.1).recv(
                    (&socket.0).into(),
                    &mut [IoSliceMut::new(&mut buffer)],
                    &mut metadata,
                ) {
                    self.queue_datagrams(dialer, &metadata[0], &buffer)?;
                }
            }
            let now = Instant::now();
            for queue in &mut self.queues {
                while let Some(batch) = queue.pop_front_if(|batch| batch.delivery_time <= now) {
                    let transmit = Transmit {
                        destination: batch.destination,
                        ecn: None,
                        contents: &batch.bytes,
                        segment_size: Some(batch.segment_bytes),
                        src_ip: None,
                    };
                    // A failure is packet loss.
                    let _ = batch.socket.1.try_send((&batch.socket.0).into(), &transmit);
                }
            }
        }
        Ok(())
    }

    /// Returns the readable sockets, each with its dialer unless it is the listener.
    fn wait_for_sockets(&self) -> io::Result<Vec<(Option<SocketAddr>, Rc<Socket>)>> {
        let flows = self
            .flows
            .iter()
            .map(|(dialer, socket)| (Some(*dialer), socket));
        let sockets = flows.chain([(None, &self.listener)]);
        let mut descriptors: Vec<_> = (sockets.clone())
            .map(|(_, socket)| PollFd::new(&socket.0, PollFlags::IN))
            .collect();
        let timeout = (self.queues.iter().filter_map(VecDeque::front))
            .map(|batch| {
                batch
                    .delivery_time
                    .saturating_duration_since(Instant::now())
            })
            .fold(MAX_POLL_TIMEOUT, Duration::min);
        match poll(
            &mut descriptors,
            Some(&Timespec::try_from(timeout).map_err(io::Error::other)?),
        ) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        Ok((sockets.zip(&descriptors))
            .filter(|(_, descriptor)| !descriptor.revents().is_empty())
            .map(|((dialer, socket), _)| (dialer, Rc::clone(socket)))
            .collect())
    }

    fn find_flow(&mut self, dialer: SocketAddr) -> io::Result<Rc<Socket>> {
        let socket = match self.flows.iter().position(|flow| flow.0 == dialer) {
            Some(index) => self.flows.remove(index).1,
            None => Rc::new(Socket::open()?),
        };
        self.flows
            .drain(..self.flows.len().saturating_sub(MAX_FLOW_COUNT - 1));
        self.flows.push((dialer, Rc::clone(&socket)));
        Ok(socket)
    }

    fn queue_datagrams(
        &mut self,
        dialer: Option<SocketAddr>,
        metadata: &RecvMeta,
        buffer: &[u8],
    ) -> io::Result<()> {
        let (socket, destination) = match (self.route.get_target(), dialer) {
            (Some(target), None) => (self.find_flow(metadata.addr)?, target),
            (Some(target), Some(dialer)) if metadata.addr == target => {
                (Rc::clone(&self.listener), dialer)
            }
            _ => return Ok(()),
        };
        let (now, segment_bytes) = (Instant::now(), metadata.stride.max(1));
        let queue = &mut self.queues[usize::from(dialer.is_some())];
        let mut batch_end = None;
        for datagram in buffer[..metadata.len].chunks(segment_bytes) {
            let Some(delivery_time) =
                self.route
                    .schedule_datagram(now, dialer.is_some(), datagram.len())
            else {
                continue;
            };
            if let Some(batch) = queue
                .back_mut()
                .filter(|_| Some(delivery_time) <= batch_end)
            {
                batch.delivery_time = batch.delivery_time.max(delivery_time);
                batch.bytes.extend_from_slice(datagram);
                continue;
            }
            batch_end = Some(delivery_time + BATCH_DURATION);
            queue.push_back(Batch {
                delivery_time,
                socket: Rc::clone(&socket),
                destination,
                segment_bytes,
                bytes: datagram.to_vec(),
            });
        }
        Ok(())
    }
}
