//! Loads a replica's files, connects its threads and runs them.

use std::os::fd::AsFd;
use std::panic::resume_unwind;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use mio::Waker;
use parking_lot::Mutex;
use vumara_change::KeySchedule;
use vumara_config::{ClusterConfig, ReplicaKeys};
use vumara_consensus::{Limits, LogRecord, Node, StartState};
use vumara_execution::{
    DeviceEndpoint, Executor, ForkDetector, Implementation, SharedUpgradeReport,
    read_snapshot_chain, read_snapshot_version,
};
use vumara_protocol::{Identity, ReplicaId, SnapshotImage};
use vumara_service::upgrade::Installation;
use vumara_storage::{DataDirectory, FileSystem, SnapshotStore, WriteAheadLog};

use crate::archive::Archive;
use crate::device::{Acceptor, DeviceShared, DeviceThread, reserve_connections};
use crate::epoch::EpochWatcher;
use crate::execution::{EventSender, ExecutionThread, SnapshotQueue};
use crate::follower::{FollowerService, GenesisSource, RevokedObservers, ServingBudget};
use crate::inbox::Inbox;
use crate::ledger::LedgerQueue;
use crate::lifecycle::{Shutdown, ThreadGroup};
use crate::log_writer::create_log_writer;
use crate::metrics::Metrics;
use crate::node_requester::NodeRequester;
use crate::ordering::OrderingThread;
use crate::peer::{PeerEndpoint, PeerLinks};
use crate::persistence::{
    get_storage_identity, load_start_snapshots, read_log, replace_lost_log, save_snapshot,
};
use crate::priority::lower_thread_priority;
use crate::reconfiguration::{ConfigurationThread, load_chain, load_cluster};
use crate::service::ServiceThread;
use crate::socket::bind_listener;
use crate::status::StatusBoard;
use crate::timer::{Clock, PrecisePoll, WAKER_TOKEN, WallClock};
use crate::upgrade::{
    LastUpgrade, TrialProcess, TrialThread, UnreadableData, Upgrader, create_channels,
    create_upgrade_start, import_pending_upgrade, take_inherited_listener,
};
use crate::{Hooks, ReplicaConfig};

/// About the memory that batches and checkpoints add to the state under load.
const RESERVED_BYTES_PER_DEVICE: usize = 512;

/// What 2 flooding peers can send for execution in 2 s.
const RELAY_QUEUE_BYTES: usize = 8 << 20;

/// Runs the replica in the epoch of its files, until `shutdown` is requested, a thread fails or
/// `watcher` stops it. After an upgrade, the selected program replaces the process instead.
pub(crate) fn run_epoch(
    config_path: &Path,
    config: &ReplicaConfig,
    installation: Installation,
    watcher: &Arc<EpochWatcher>,
    hooks: Hooks,
    shutdown: &Shutdown,
) -> Result<()> {
    let mut threads = ThreadGroup::new(shutdown.clone());
    let running_watcher = Arc::clone(watcher);
    threads.spawn_thread("epoch", move |shutdown| {
        running_watcher.run_until(shutdown, || running_watcher.find_stop_cause().is_some())
    })?;
    let result = match start_threads(
        &mut threads,
        config_path,
        config,
        shutdown,
        installation,
        watcher,
        hooks,
    ) {
        Ok(upgrader) => upgrader.run(shutdown),
        // A stop interrupts the start, whose files may already be replaced.
        Err(_) if watcher.find_stop_cause().is_some() => Ok(()),
        Err(error) => return Err(error),
    };
    shutdown.request();
    result.and(threads.join_threads())
}

struct RecoveredState {
    log: WriteAheadLog,
    snapshot_store: SnapshotStore,
    start: StartState,
    /// See [`LastUpgrade::take_state`].
    unsaved_snapshot: Option<Arc<SnapshotImage>>,
}

fn recover_state(
    config: &ReplicaConfig,
    cluster: &ClusterConfig,
    file_system: Arc<dyn FileSystem>,
    wall_clock: &WallClock,
    mut last_upgrade: Option<(&mut LastUpgrade, &Installation)>,
) -> Result<RecoveredState> {
    let identity = get_storage_identity(cluster, config.replica_index);
    let mut directory = DataDirectory::open(file_system, &config.data_directory, identity)?;
    cluster.pin_public_keys(&config.data_directory)?;
    let store = directory.get_snapshot_store();
    let (stored_log, snapshots) = thread::scope(|scope| {
        let take_state = || {
            let (upgrade, installation) = last_upgrade.as_mut()?;
            upgrade.take_state(installation)
        };
        let snapshots = scope.spawn(|| load_start_snapshots(&store, cluster, take_state));
        (read_log(&directory), snapshots.join())
    });
    let stored_log = stored_log?;
    let snapshots = snapshots.unwrap_or_else(|panic| resume_unwind(panic))?;
    let snapshot = snapshots.newest;
    let (log, records) = stored_log.or_else(|loss| {
        tracing::warn!(%loss, "the vote history is lost: recovering from peers");
        replace_lost_log(&mut directory)
    })?;
    tracing::info!(
        snapshot_height = snapshot.checkpoint.batch.height,
        record_count = records.len(),
        "data directory is open"
    );
    let start = StartState {
        has_version_1_genesis: !records.iter().any(LogRecord::follows_first_period)
            && read_snapshot_version(&cluster.load_genesis()?) == Some(1),
        older_snapshots: snapshots.older,
        upgrade: create_upgrade_start(last_upgrade.map(|it| &*it.0), &snapshot, cluster.epoch),
        snapshot: Some(snapshot),
        records,
        restart_nonce: rand::random(),
        wall_clock_ms: wall_clock.read_ms(),
    };
    Ok(RecoveredState {
        log,
        snapshot_store: store,
        start,
        unsaved_snapshot: snapshots.unsaved,
    })
}

fn start_threads(
    threads: &mut ThreadGroup,
    config_path: &Path,
    config: &ReplicaConfig,
    shutdown: &Shutdown,
    installation: Installation,
    watcher: &EpochWatcher,
    hooks: Hooks,
) -> Result<Upgrader> {
    let keys = ReplicaKeys::load(&config.key_file)?;
    let cluster = &load_cluster(config, &keys, shutdown)?;
    cluster.check_diversity()?;
    let replica = config.replica_index;
    let entry = cluster.get_replica(replica);
    let mut implementation = Implementation::find(&entry.implementation).with_context(|| {
        format!(
            "{}: replicas[{replica}].implementation",
            cluster.path.display()
        )
    })?;
    if let Some(wrap_implementation) = hooks.wrap_implementation {
        implementation = wrap_implementation(implementation);
    }
    let identity = Identity {
        cluster: cluster.initial().to_cluster(),
        replica,
        signer: Arc::new(keys.to_signing_key()),
    };
    let assignment = config.devices.plan_threads(&cluster.roster);
    let device_thread_count = assignment.thread_count;
    // Only execution needs the layout, so the links and the start-up rule do not wait for it.
    let (executor_cluster, executor_identity) = (cluster.clone(), identity.clone());
    let executor = thread::Builder::new()
        .name("layout".into())
        .spawn(move || {
            anyhow::Ok(Executor::new(
                executor_identity,
                executor_cluster.load_initial_configuration()?,
                implementation,
                device_thread_count.into(),
            ))
        })?;
    let max_connection_count = reserve_connections(
        config.devices.max_connection_count,
        cluster.roster.train_count as usize,
    )?;
    let public_key = keys.to_signing_key().public_key();
    let file_system = hooks.file_system.expect("run_replica() sets it");
    let mut last_upgrade = import_pending_upgrade(
        &installation,
        file_system.clone(),
        &config.data_directory,
        get_storage_identity(cluster, replica),
    )
    .map_err(UnreadableData::classify_error)?;
    // This reads the data directory, so it precedes the lock that `recover_state` keeps.
    let schedule = KeySchedule::new(load_chain(config, cluster, public_key));
    let wall_clock = WallClock(hooks.adjust_wall_clock);
    let RecoveredState {
        log,
        snapshot_store,
        start,
        unsaved_snapshot,
    } = recover_state(
        config,
        cluster,
        file_system,
        &wall_clock,
        last_upgrade.as_mut().map(|it| (it, &installation)),
    )
    .map_err(UnreadableData::classify_error)?;
    // `vumara recover collect` may have copied the log before this process locked it.
    if let Some(cause) = watcher.find_stop_cause() {
        bail!(cause);
    }

    let bind = |name: &str, configured: Option<_>, published| {
        let address = configured.unwrap_or(published);
        take_inherited_listener(address)
            .map_or_else(|| bind_listener(address), Ok)
            .with_context(|| format!("cannot listen on {name} address {address}"))
    };
    let device_listener = bind("device", config.listen.device, entry.addresses.device)?;
    let follower_listener = bind("follower", config.listen.follower, entry.addresses.follower)?;
    let http_listener = bind("http", config.listen.http, entry.addresses.http)?;
    tracing::info!(
        %replica, version = vumara_service::get_version(), cluster_id = %cluster.cluster_id, epoch = cluster.epoch, implementation = entry.implementation,
        device_thread_count, max_connection_count, http = %http_listener.local_addr()?, "replica is starting"
    );

    let clock = Clock::start();
    let metrics = Arc::new(Metrics::default());
    let snapshot_chain =
        (start.snapshot.as_ref()).and_then(|image| read_snapshot_chain(image, &identity.cluster));
    let start_height = (start.snapshot.as_ref()).map_or(0, |it| it.checkpoint.batch.height);
    let fork_detector = (watcher.fork_detector).get_or_init(|| ForkDetector::new(start_height));
    let start_time_s = (start.wall_clock_ms / 1000) as i64;
    let mut node = Node::new(
        Identity {
            cluster: schedule.create_ordering_cluster(snapshot_chain),
            ..identity.clone()
        },
        config.consensus,
        start,
        clock.read_micros(),
    );
    let node_status = node.get_status(clock.read_micros());
    if node_status.phase == vumara_consensus::Phase::HistoryLost {
        metrics.history_loss_time_s.set(start_time_s);
    }
    let status = Arc::new(StatusBoard::new(
        cluster.clone(),
        replica,
        max_connection_count,
        node_status,
        Arc::clone(&metrics),
    ));
    watcher.status.get_or_init(|| Arc::clone(&status));

    let certificate = last_upgrade.map(|it| it.certificate);
    let upgrade_number = certificate.as_ref().map_or(0, |it| it.statement.number);
    status.update_upgrade(|status| status.number = upgrade_number);
    let report = SharedUpgradeReport::default();
    report.update_report(|report| report.certificate = certificate);
    let (upgrade_channels, channels) = create_channels();
    let trial_process = TrialProcess::default();
    let trials = TrialThread {
        process: trial_process.clone(),
        config_path: config_path.to_owned(),
        cluster: cluster.clone(),
        identity: identity.clone(),
        programs: installation.programs.clone(),
        snapshots: snapshot_store.clone(),
        schedule: schedule.clone(),
        report: report.clone(),
        status: status.clone(),
    };
    threads.spawn_thread("trial", |shutdown| trials.run(shutdown))?;
    let upgrader = Upgrader {
        replica,
        installation,
        trial_process,
        create_successor: hooks.create_successor,
        channels,
        device_listener: device_listener.as_fd().try_clone_to_owned()?,
        report: report.clone(),
        snapshots: snapshot_store.clone(),
        status: status.clone(),
    };

    // Half of it holds about one input of every device, which is 2 s of traffic.
    let device_count = cluster.roster.device_count();
    let inbox_bytes = (device_count as usize * 48).clamp(4 << 20, 64 << 20);
    let shared = DeviceShared {
        clock,
        inputs: Arc::new(Inbox::new(inbox_bytes)),
        arrivals: Arc::new(Inbox::new(inbox_bytes)),
        flow: Arc::default(),
        statements: Arc::clone(&watcher.served),
        max_connection_count,
        connection_index: Arc::default(),
        poll_interval: Duration::from_micros(config.devices.poll_interval_us),
        metrics: Arc::clone(&metrics),
    };
    let key_table = Arc::new(keys.key_table);
    let mut mailboxes = Vec::new();
    for index in 0..device_thread_count {
        let endpoint = DeviceEndpoint::new(identity.clone(), keys.master_secret, index)
            .with_key_table(Arc::clone(&key_table))
            .with_fork_detector(fork_detector.clone())
            .with_upgrade_report(report.clone());
        let thread = DeviceThread::new(
            shared.clone(),
            endpoint,
            hooks
                .create_device_interceptor
                .as_ref()
                .map(|create| create()),
        )?;
        mailboxes.push(thread.get_mailbox());
        threads.spawn_thread(&format!("device-{index}"), move |shutdown| {
            lower_thread_priority(device_count);
            Ok(thread.run(shutdown)?)
        })?;
    }
    let acceptor = Acceptor {
        listener: device_listener,
        mailboxes: mailboxes.clone(),
        assignment,
        max_connection_count,
        metrics: Arc::clone(&metrics),
    };
    threads.spawn_thread("acceptor", |shutdown| Ok(acceptor.run(shutdown)?))?;

    let poll = PrecisePoll::new()?;
    let ordering_waker = Arc::new(Waker::new(poll.poll.registry(), WAKER_TOKEN)?);
    let get_dial_address = |index| {
        let peer = ReplicaId::new(index).expect("the array has one entry per replica");
        *config
            .dial_addresses
            .get(&peer)
            .unwrap_or(&cluster.get_replica(peer).addresses.peer)
    };
    let endpoint = PeerEndpoint {
        cluster,
        replica,
        upgrade_number,
        signing_seed: keys.signing_seed,
        listen_address: config.listen.peer.unwrap_or(entry.addresses.peer),
        dial_addresses: std::array::from_fn(get_dial_address),
        max_message_bytes: Limits::new(&identity.cluster.roster).max_message_bytes,
    };
    let links = PeerLinks::new(endpoint, poll.poll.registry(), Arc::clone(&metrics))?;
    let configuration = ConfigurationThread::new(
        config,
        cluster,
        public_key,
        schedule.clone(),
        links.get_update_sender(),
        status.clone(),
    );
    let is_key_retired = Arc::clone(&configuration.is_key_retired);
    threads.spawn_thread("configuration", |shutdown| configuration.run(shutdown))?;

    // The node bounds the outstanding commands, and thereby the events. Each follower has one request.
    let (command_sender, commands) = mpsc::channel();
    let (event_sender, execution_events) = mpsc::channel();
    let (request_sender, follower_requests) = mpsc::channel();
    let events = EventSender {
        sender: event_sender,
        waker: Arc::clone(&ordering_waker),
    };
    let snapshots = Arc::new(SnapshotQueue::new(snapshot_store.clone()));
    let (snapshot_queue, snapshot_events, snapshot_metrics) =
        (Arc::clone(&snapshots), events.clone(), Arc::clone(&metrics));
    let snapshot_status = Arc::clone(&status);
    threads.spawn_thread("snapshot", move |shutdown| {
        lower_thread_priority(device_count);
        if let Some(image) = unsaved_snapshot {
            save_snapshot(&snapshot_store, &image)?;
        }
        snapshot_queue.run(
            &snapshot_events,
            &snapshot_metrics,
            &snapshot_status,
            shutdown,
        )
    })?;

    let max_log_bytes = Limits::new(&cluster.roster).max_log_bytes;
    let (log, log_writer) = create_log_writer(
        log,
        max_log_bytes,
        Arc::clone(&ordering_waker),
        Arc::clone(&metrics),
    );
    threads.spawn_thread("log", |_| log_writer.run())?;

    let (ledger, run_ledger_jobs) = LedgerQueue::open(&mut node, Arc::clone(&ordering_waker));
    threads.spawn_thread("ledger", |_| run_ledger_jobs())?;

    let node_requester = NodeRequester {
        requests: request_sender,
        ordering_waker,
    };
    let archive = Arc::new(Archive::new(
        (config.archive.directory.clone()).unwrap_or_else(|| config.data_directory.join("archive")),
        &schedule,
        config.archive.choose_max_bytes(&cluster.roster),
    ));
    status.set_archive(Arc::clone(&archive));
    let revoked_observers = RevokedObservers::default();
    let followers = Arc::new(FollowerService {
        cluster: Arc::clone(&identity.cluster),
        master_secret: keys.master_secret,
        key_table,
        revoked_observers: revoked_observers.clone(),
        node: node_requester.clone(),
        archive: Arc::clone(&archive),
        genesis: (cluster.epoch > 0).then(|| GenesisSource::new(cluster.initial().clone())),
        followers: Mutex::default(),
        fork_detector: fork_detector.clone(),
        budget: ServingBudget::new(config.consensus.serving_bytes_per_s),
        metrics: Arc::clone(&metrics),
    });
    let (running_archive, archive_metrics) = (Arc::clone(&archive), Arc::clone(&metrics));
    threads.spawn_thread("archive", move |shutdown| {
        running_archive.run(&node_requester, &archive_metrics, shutdown);
        Ok(())
    })?;
    let retried_archive = Arc::clone(&archive);
    threads.spawn_thread("archive-retry", move |shutdown| {
        retried_archive.run_read_retries(shutdown);
        Ok(())
    })?;
    let service = ServiceThread {
        http_listener,
        follower_listener,
        followers,
        status: Arc::clone(&status),
    };
    threads.spawn_thread("service", |shutdown| service.run(shutdown))?;

    let relay_commands = Arc::new(Inbox::new(RELAY_QUEUE_BYTES));
    let ordering = OrderingThread {
        clock,
        wall_clock,
        poll,
        node,
        links,
        ledger,
        log,
        inputs: shared.inputs,
        flow: Arc::clone(&shared.flow),
        commands: command_sender,
        relay_commands: Arc::clone(&relay_commands),
        execution_events,
        snapshots: Arc::clone(&snapshots),
        follower_requests,
        status: Arc::clone(&status),
        archive,
        upgrade_channels,
        fork_detector: fork_detector.clone(),
        pending_prunes: Default::default(),
    };
    threads.spawn_thread("ordering", |shutdown| {
        ordering.run(hooks.peer_interceptor, shutdown)
    })?;

    let execution = ExecutionThread {
        clock,
        executor: executor
            .join()
            .unwrap_or_else(|panic| resume_unwind(panic))?
            .with_revoked_observers(config.revoked_observers.clone())
            .with_fork_detector(fork_detector.clone()),
        schedule,
        revoked_observers,
        is_key_retired,
        commands,
        arrivals: shared.arrivals,
        flow: shared.flow,
        relay_commands,
        events,
        mailboxes,
        snapshots,
        status,
        metrics: Arc::clone(&metrics),
    };
    let before_execution = hooks.before_execution.unwrap_or_else(|| Box::new(|_| {}));
    threads.spawn_thread("execution", move |shutdown| {
        lower_thread_priority(device_count);
        execution.run(before_execution, shutdown)
    })?;

    vumara_allocator::reserve_memory(
        cluster.roster.device_count() as usize * RESERVED_BYTES_PER_DEVICE,
    )?;
    Ok(upgrader)
}

#[cfg(test)]
mod tests {
    use vumara_storage::OsFileSystem;

    use super::*;
    use crate::test_cluster::TestCluster;

    /// Otherwise its first batch could extend the genesis, and so discard every batch of version 1.
    #[test]
    fn replica_without_data_knows_whether_its_epoch_began_under_version_1() {
        let released_file = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../cli/tests/fixtures/released/cluster.toml");
        let released = ClusterConfig::load(&released_file).unwrap();
        let current = TestCluster::create();
        for (cluster, expected) in [(&released, true), (&current.config, false)] {
            let directory = tempfile::tempdir().unwrap();
            let config = ReplicaConfig::new(cluster.replicas[0].index)
                .resolve_paths(&directory.path().join("replica.toml"));
            let wall_clock = WallClock(Hooks::default().adjust_wall_clock);
            let RecoveredState { start, .. } =
                recover_state(&config, cluster, Arc::new(OsFileSystem), &wall_clock, None).unwrap();
            assert_eq!(start.has_version_1_genesis, expected);
        }
    }
}
