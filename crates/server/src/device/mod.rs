//! Device connections: one thread accepts them, and hands each to a device thread.

mod assignment;
mod burst;
mod flow;
mod poll_schedule;
mod read_queue;
mod superseded;
mod worker;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use parking_lot::{Condvar, Mutex};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use vumara_execution::Outbox;

pub(crate) use self::assignment::ThreadAssignment;
pub(crate) use self::flow::FlowBoard;
pub(crate) use self::worker::{DeviceShared, DeviceThread};
use crate::lifecycle::Shutdown;
use crate::metrics::Metrics;
use crate::socket::{accept_connection, wait_for_events};

/// Kept free for the log, snapshots, peers, followers and HTTP, so that devices cannot starve them.
const RESERVED_FILE_COUNT: u64 = 384;
/// A limit on open files that leaves fewer connections is refused.
const MIN_CONNECTION_COUNT: usize = 128;
const ACCEPT_INTERVAL: Duration = Duration::from_millis(100);
/// At the limit, connections wait until none has been admitted for this long. That covers the round
/// trip in which an admitted one supersedes its device's earlier one.
const SLOT_TIMEOUT: Duration = Duration::from_millis(500);
const SLOT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The most connections in one mailbox. Further ones stay in the listen backlog, and take no file.
const MAX_ACCEPTED_COUNT: usize = 256;

/// Raises the soft open-file limit, and returns how many of `configured_count` connections fit.
/// `train_count` is what a railway needs whose trains connect directly.
pub(crate) fn reserve_connections(
    configured_count: usize,
    train_count: usize,
) -> anyhow::Result<usize> {
    let limit = getrlimit(Resource::Nofile);
    let required_count = configured_count as u64 + RESERVED_FILE_COUNT;
    let raised_count = limit.maximum.unwrap_or(u64::MAX).min(required_count);
    let mut file_count = limit.current.unwrap_or(u64::MAX);
    if file_count < raised_count
        && setrlimit(
            Resource::Nofile,
            Rlimit {
                current: Some(raised_count),
                ..limit
            },
        )
        .is_ok()
    {
        file_count = raised_count;
    }
    let count = (file_count.min(required_count)).saturating_sub(RESERVED_FILE_COUNT) as usize;
    let description = format!(
        "the limit of {file_count} open files leaves max_connection_count={count}: raise it to \
         {required_count}, as LimitNOFILE does"
    );
    anyhow::ensure!(
        count >= MIN_CONNECTION_COUNT.min(configured_count),
        description
    );
    if count < train_count.min(configured_count) {
        tracing::warn!(train_count, "{description}");
    }
    Ok(count)
}

/// What other threads give to one device thread.
pub(crate) struct DeviceMailbox {
    answers: Mutex<Outbox>,
    /// Each with its process-wide serial number.
    accepted: Mutex<VecDeque<(u64, TcpStream)>>,
    /// Ends the pause between two polls.
    has_answers: Condvar,
    /// Whether the thread may be blocked in a poll, which only `waker` ends.
    is_polling: AtomicBool,
    waker: Waker,
    connection_count: AtomicUsize,
    /// Set while a new connection finds the limit reached.
    is_slot_needed: AtomicBool,
}

impl DeviceMailbox {
    pub fn post_answers(&self, answers: &mut Outbox) -> io::Result<()> {
        self.answers.lock().append(answers);
        if self.is_polling.load(Ordering::SeqCst) {
            return self.waker.wake();
        }
        self.has_answers.notify_one();
        Ok(())
    }

    /// Returns whether the acceptor waits for the thread.
    fn has_requests(&self) -> bool {
        self.is_slot_needed.load(Ordering::Relaxed) || !self.accepted.lock().is_empty()
    }

    fn post_connection(&self, serial: u64, stream: TcpStream) -> io::Result<()> {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        let mut accepted = self.accepted.lock();
        accepted.push_back((serial, stream));
        let is_first = accepted.len() == 1;
        drop(accepted);
        if is_first { self.wake_thread() } else { Ok(()) }
    }

    /// Ends a poll, or a pause. The lock orders this after a check of the mailbox that precedes a pause.
    fn wake_thread(&self) -> io::Result<()> {
        drop(self.answers.lock());
        self.has_answers.notify_one();
        self.waker.wake()
    }
}

pub(crate) struct Acceptor {
    pub listener: TcpListener,
    pub mailboxes: Vec<Arc<DeviceMailbox>>,
    pub assignment: ThreadAssignment,
    pub max_connection_count: usize,
    pub metrics: Arc<Metrics>,
}

impl Acceptor {
    pub fn run(mut self, shutdown: &Shutdown) -> io::Result<()> {
        let mut poll = Poll::new()?;
        poll.registry()
            .register(&mut self.listener, Token(0), Interest::READABLE)?;
        let mut events = Events::with_capacity(1);
        let (mut serial, mut admitted_at) = (0, Instant::now());
        while !shutdown.is_requested() {
            let Some((stream, _)) = accept_connection(&self.listener) else {
                wait_for_events(&mut poll, &mut events, Some(ACCEPT_INTERVAL))?;
                continue;
            };
            if !self.wait_for_slot(admitted_at + SLOT_TIMEOUT)? {
                self.metrics.device_refusal_count.inc();
                continue;
            }
            let counts =
                (self.mailboxes.iter()).map(|it| it.connection_count.load(Ordering::Relaxed));
            let mailbox = &self.mailboxes[self.assignment.choose_thread(counts)];
            self.metrics.device_connections.inc();
            (serial, admitted_at) = (serial + 1, Instant::now());
            mailbox.post_connection(serial, stream)?;
            while mailbox.accepted.lock().len() >= MAX_ACCEPTED_COUNT && !shutdown.is_requested() {
                std::thread::sleep(SLOT_POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Has the threads close superseded connections. Returns whether a slot is free by `deadline`.
    fn wait_for_slot(&self, deadline: Instant) -> io::Result<bool> {
        while self.metrics.device_connections.get() >= self.max_connection_count as i64 {
            for mailbox in &self.mailboxes {
                if !mailbox.is_slot_needed.swap(true, Ordering::Relaxed) {
                    mailbox.wake_thread()?;
                }
            }
            if Instant::now() >= deadline {
                return Ok(false);
            }
            std::thread::sleep(SLOT_POLL_INTERVAL);
        }
        Ok(true)
    }
}
