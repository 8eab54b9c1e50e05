//! Sends the traffic of ordering among 7 processes, and prints the one-way delay per priority.
//! Start it once per replica. Its keys are not secret.

mod links;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use clap::Parser;
use hdrhistogram::Histogram;
use mio::{Events, Poll};
use rand::Rng;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::time::{ClockId, clock_gettime};
use vumara_protocol::{Priority, REPLICA_COUNT, ReplicaId, ReplicaMask};

use self::links::Links;

/// Traffic runs for this long before and after the measurement.
const MARGIN: Duration = Duration::from_secs(3);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const PRIORITIES: [Priority; 3] = [Priority::Vote, Priority::Set, Priority::Bulk];

#[derive(Parser)]
struct Options {
    /// This process's position in `addresses`.
    #[arg(long)]
    index: usize,
    /// The IP address and port of each replica.
    #[arg(long, required = true, value_delimiter = ',')]
    addresses: Vec<SocketAddr>,
    /// Each tick has one set, 3 votes and a heartbeat for each peer, at 4 instants.
    #[arg(long, default_value_t = 8_000)]
    tick_us: u32,
    /// About 1,000 at 1x and 20,000 at 20x, with the default tick.
    #[arg(long, default_value_t = 1_000)]
    set_bytes: usize,
    /// Replica 0 sends this to replica 6 every 32 ticks.
    #[arg(long, default_value_t = 0)]
    bulk_bytes: usize,
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    priority_index: u8,
    is_measured: bool,
    sent_us: i64,
    /// The least apparent delay from each peer. The two of a pair give its clock offset.
    min_delays_us: [i64; REPLICA_COUNT],
}

struct Recorder {
    own_index: usize,
    min_delays_us: [i64; REPLICA_COUNT],
    reverse_min_delays_us: [i64; REPLICA_COUNT],
    /// By priority: the sender, and the delay including the clock offset.
    samples: [Vec<(usize, i64)>; 3],
}

fn read_clock_us(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1_000
}

impl Recorder {
    fn record_message(&mut self, peer: ReplicaId, mut bytes: &[u8]) {
        let header = Header::deserialize(&mut bytes).expect("the peer runs this benchmark");
        let (peer, delay_us) = (
            peer.index(),
            read_clock_us(ClockId::Monotonic) - header.sent_us,
        );
        self.min_delays_us[peer] = self.min_delays_us[peer].min(delay_us);
        self.reverse_min_delays_us[peer] = header.min_delays_us[self.own_index];
        if header.is_measured {
            self.samples[usize::from(header.priority_index)].push((peer, delay_us));
        }
    }

    fn print_delays(&self, expected_counts: [u64; 3]) -> Result<()> {
        for ((priority, samples), expected_count) in
            PRIORITIES.iter().zip(&self.samples).zip(expected_counts)
        {
            let mut delays = Histogram::<u64>::new(3)?;
            for &(peer, delay_us) in samples {
                let offset_us = (self.min_delays_us[peer] - self.reverse_min_delays_us[peer]) / 2;
                delays.record((delay_us - offset_us).max(0) as u64)?;
            }
            let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0]
                .map(|quantile| delays.value_at_quantile(quantile) as f64 / 1e3);
            if expected_count > 0 {
                println!(
                    "{priority:?} expected={expected_count} missing={} p50_ms={p50:.2} p99_ms={p99:.2} p99.9_ms={p999:.2} max_ms={max:.2}",
                    expected_count - delays.len()
                );
            }
        }
        Ok(())
    }
}

/// `Poll` rounds its own timeout up to a millisecond.
fn wait_until(poll: &mut Poll, events: &mut Events, deadline: Instant) -> Result<()> {
    let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now()))?;
    events.clear();
    if rustix::event::poll(
        &mut [PollFd::new(poll.registry(), PollFlags::IN)],
        Some(&timeout),
    )? > 0
    {
        poll.poll(events, Some(Duration::ZERO))?;
    }
    Ok(())
}

/// Returns the priority index, length and recipients of each message of a quarter tick.
fn list_messages(options: &Options, step: u32) -> Vec<(u8, usize, ReplicaMask)> {
    let all = ReplicaMask::ALL;
    let has_bulk = options.index == 0 && options.bulk_bytes > 0 && step % 128 == 2;
    match step % 4 {
        0 => vec![(1, options.set_bytes, all), (0, 0, all)],
        1 => vec![(0, 350, all)],
        2 if has_bulk => vec![(0, 200, all), (2, options.bulk_bytes, ReplicaMask(1 << 6))],
        2 => vec![(0, 200, all)],
        _ => vec![(0, 100, all)],
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    let replica = ReplicaId::new(options.index).context("--index must be below 7")?;
    let addresses = options.addresses[..]
        .try_into()
        .context("expected 7 addresses")?;
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(128));
    let mut links = Links::new(replica, addresses, poll.registry())?;
    let mut recorder = Recorder {
        own_index: options.index,
        min_delays_us: [i64::MAX; REPLICA_COUNT],
        reverse_min_delays_us: [0; REPLICA_COUNT],
        samples: Default::default(),
    };
    let mut filler = vec![0; options.set_bytes.max(options.bulk_bytes).max(350)];
    rand::rng().fill_bytes(&mut filler);

    let step_duration = Duration::from_micros(options.tick_us.into()) / 4;
    let count_steps = |duration: Duration| {
        (duration.div_duration_f64(step_duration) as u32).next_multiple_of(128)
    };
    let (margin_steps, measured_steps) = (
        count_steps(MARGIN),
        count_steps(Duration::from_secs(options.duration_s)),
    );
    let (created_at, mut started_at, mut step, mut sent_bytes) = (Instant::now(), None, 0, 0);
    let mut start_cpu_us = 0;
    while step < 2 * margin_steps + measured_steps {
        let step_time = started_at.map(|time| time + step_duration * step);
        let deadline = links.get_deadline();
        wait_until(
            &mut poll,
            &mut events,
            step_time.unwrap_or(deadline).min(deadline),
        )?;
        let link_count =
            links.receive_messages(&events, |peer, bytes| recorder.record_message(peer, bytes));
        if started_at.is_none() {
            ensure!(
                created_at.elapsed() < CONNECT_TIMEOUT,
                "only link_count={link_count} links are up"
            );
            started_at = (link_count == REPLICA_COUNT - 1).then(Instant::now);
            (start_cpu_us, sent_bytes) = (read_clock_us(ClockId::ProcessCPUTime), 0);
        }
        if let Some(lateness) =
            step_time.and_then(|time| Instant::now().checked_duration_since(time))
        {
            for (priority_index, byte_count, recipients) in list_messages(&options, step) {
                let mut bytes = borsh::to_vec(&Header {
                    priority_index,
                    is_measured: (margin_steps..margin_steps + measured_steps).contains(&step),
                    sent_us: read_clock_us(ClockId::Monotonic) - lateness.as_micros() as i64,
                    min_delays_us: recorder.min_delays_us,
                })?;
                bytes.extend_from_slice(&filler[..byte_count.saturating_sub(bytes.len())]);
                links.send_message(recipients, PRIORITIES[usize::from(priority_index)], bytes);
            }
            step += 1;
        }
        sent_bytes += links.flush_links();
    }
    let elapsed_us = (step_duration * step).as_micros() as f64;
    let core_count = (read_clock_us(ClockId::ProcessCPUTime) - start_cpu_us) as f64 / elapsed_us;
    let set_count = u64::from(measured_steps / 4) * 6;
    let bulk_count =
        u64::from(options.index == 6 && options.bulk_bytes > 0) * u64::from(measured_steps / 128);
    recorder.print_delays([4 * set_count, set_count, bulk_count])?;
    println!(
        "cores={core_count:.3} sent_mbit_s={:.1}",
        8.0 * sent_bytes as f64 / elapsed_us
    );
    Ok(())
}
