//! What is fixed for one simulation.

use crate::{LinkProfile, MILLISECOND, Micros, Random, SECOND, SwitchConfig, Topology};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use vumara_consensus::Settings;
use vumara_protocol::{MAX_FAULTY_COUNT, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// The cluster, its hardware and its faulty replicas.
#[derive(Clone, Debug)]
pub struct Config {
    /// Determines the keys, and every delay and random choice.
    pub seed: u64,
    /// The replicas that may lie. Nothing is required of them. More than 2 are for schedules in
    /// which the faults move, or in which the checks must fail.
    pub faulty: ReplicaMask,
    /// Runs a second process with the key of each faulty replica.
    pub has_twins: bool,
    /// See [`vumara_consensus::StartState::has_version_1_genesis`]. Faulty replicas ignore it.
    pub has_version_1_genesis: bool,
    /// The time within which two dispatchers confirm each other.
    pub confirmation_window_ms: u64,
    /// How long a train may move on one request. A removal waits 1 s longer, which is the least.
    pub permission_lifetime_ms: u64,
    /// The settings of every replica.
    pub settings: Settings,
    /// The sites and their links.
    pub topology: Topology,
    /// The one-way delay between a client and a replica.
    pub device_delay_us: Micros,
    /// Puts each client behind its own link, which adds to that delay. Its silences do not count as waits.
    pub device_link: Option<LinkProfile>,
    /// The mean time between two requests of a train's application.
    pub request_interval_us: Micros,
    /// The processor time of messages, signatures and inputs, in percent of a current server's.
    pub processor_percent: u64,
    /// By replica, how many times longer that processor time is.
    pub processor_slowdowns: [u64; REPLICA_COUNT],
    /// A replica's threads share one processor, which also authenticates [`crate::Fault::Load`].
    pub has_single_core: bool,
    /// Whether the pace learns the processor time of a tick. Otherwise it is that of a slow machine.
    pub reports_busy_time: bool,
    /// The longest wait that [`crate::Check::Deadline`] accepts.
    pub deadline_us: Micros,
    /// Exempts reports from the deadline, for a load above the capacity.
    pub is_overloaded: bool,
    /// The mean duration of a log sync.
    pub sync_us: Micros,
    /// By replica, what each log sync takes in addition. That does not suspend the deadline.
    pub extra_sync_us: [Micros; REPLICA_COUNT],
    /// The mean duration of executing one batch.
    pub execution_us: Micros,
    /// The mean duration of writing and syncing one snapshot.
    pub snapshot_us: Micros,
    /// Whether an upgrade's record holds the state, as after a conversion or from 0.5.0. It then takes as long to write.
    pub copies_upgrade_state: bool,
    /// Blocks that no train reaches. Their sensors send [`crate::Fault::Load`].
    pub spare_block_count: u32,
    /// Makes them resend after this long and ignore receipts, like the gateways of earlier releases.
    pub load_resend_timeout_us: Option<Micros>,
    /// The share of those sensors whose reports count as changed, and so have priority like requests.
    pub load_priority_percent: u64,
    /// Gives the blocks at positions 2, 3 and 6 switches.
    pub switches: Option<SwitchConfig>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            seed: 0,
            faulty: ReplicaMask::default(),
            has_twins: false,
            confirmation_window_ms: 60_000,
            permission_lifetime_ms: 2_000,
            has_version_1_genesis: false,
            settings: Settings {
                checkpoint_interval_ms: 400,
                ..Settings::default()
            },
            topology: Topology::with_delay(MILLISECOND),
            device_delay_us: MILLISECOND,
            device_link: None,
            request_interval_us: 120 * MILLISECOND,
            processor_percent: 0,
            processor_slowdowns: [1; _],
            extra_sync_us: [0; _],
            has_single_core: false,
            reports_busy_time: false,
            deadline_us: SECOND,
            is_overloaded: false,
            sync_us: 500,
            execution_us: 200,
            snapshot_us: 5 * MILLISECOND,
            spare_block_count: 0,
            load_resend_timeout_us: None,
            load_priority_percent: 0,
            copies_upgrade_state: false,
            switches: None,
        }
    }
}

impl Config {
    pub(crate) fn draw(seed: u64, random: &mut Random) -> Self {
        let mut choose = |values: &[u64]| *values.choose(random).expect("the list is not empty");
        let faulty_count = choose(&[0, 1, 2, 2, 2]).min(MAX_FAULTY_COUNT as u64) as usize;
        Self {
            seed,
            has_twins: faulty_count > 0 && choose(&[0, 0, 1]) == 1,
            // Outages outlast the short window.
            confirmation_window_ms: [60_000, 60_000, 2_000, 2_000][seed as usize % 4],
            permission_lifetime_ms: 2_000,
            has_version_1_genesis: false,
            settings: Settings {
                min_tick_interval_us: choose(&[2_000, 4_000, 8_000, 16_000]),
                checkpoint_interval_ms: match choose(&[50, 200, 200, 500, 2_000]) {
                    _ if seed.is_multiple_of(10) => Settings::default().checkpoint_interval_ms,
                    interval_ms => interval_ms,
                },
                ..Settings::default()
            },
            topology: match choose(&[100, 2_000, 5_000, 10_000, 0]) {
                0 => Topology::NATIONAL,
                delay_us => Topology {
                    jitter_us: choose(&[20, 200, 1_000]),
                    ..Topology::with_delay(delay_us)
                },
            },
            device_delay_us: choose(&[100, 5_000]),
            device_link: None,
            // At the longer interval, most changes reach a train through a notification.
            request_interval_us: [120, 120, 120, 700][seed as usize / 4 % 4] * MILLISECOND,
            processor_percent: choose(&[0, 100]),
            processor_slowdowns: [1; _],
            extra_sync_us: [0; _],
            has_single_core: false,
            reports_busy_time: false,
            deadline_us: SECOND,
            is_overloaded: false,
            sync_us: choose(&[300, 1_000, 3_000]),
            execution_us: choose(&[50, 300, 2_000]),
            snapshot_us: choose(&[1_000, 20_000, 100_000]),
            spare_block_count: if random.random_ratio(1, 50) {
                30_000
            } else {
                0
            },
            load_resend_timeout_us: None,
            load_priority_percent: 0,
            copies_upgrade_state: false,
            switches: None,
            faulty: (ReplicaId::all().sample(random, faulty_count).into_iter()).collect(),
        }
    }
}
