use super::*;
use crate::test_cluster::TestCluster;
use vumara_consensus::{Node, Settings, StartState};
use vumara_protocol::Identity;

/// A voting replica whose ordering thread publishes its status in virtual time.
struct Fixture {
    board: StatusBoard,
    node: NodeStatus,
    log: Progress,
    are_sets_included: bool,
    running_threads: Vec<MonitoredThread>,
    now: Instant,
}

impl Fixture {
    fn start() -> Self {
        let (cluster, replica) = (TestCluster::create(), ReplicaId::FIRST);
        let identity = Identity {
            cluster: cluster.config.to_cluster(),
            replica,
            signer: Arc::new(cluster.load_keys(replica).to_signing_key()),
        };
        let start = StartState {
            upgrade: Default::default(),
            has_version_1_genesis: false,
            snapshot: None,
            records: Vec::new(),
            older_snapshots: Vec::new(),
            restart_nonce: 1,
            wall_clock_ms: 0,
        };
        let mut node = Node::new(identity, Settings::default(), start, 0).get_status(0);
        node.phase = Phase::Voting;
        let board = StatusBoard::new(cluster.config, replica, 1, node.clone(), Arc::default());
        board.set_replying(true);
        Self {
            board,
            node,
            log: Progress::default(),
            are_sets_included: true,
            running_threads: vec![MonitoredThread::Execution, MonitoredThread::Snapshot],
            // No real time passes before this one, so the published status is never old.
            now: Instant::now() + Duration::from_secs(3_600),
        }
    }

    /// Every 20 ms makes one batch final and requests one sync. Execution and the log complete all
    /// but as many as `lags` gives, or nothing for `None`.
    fn run_for(&mut self, duration_ms: u64, lags: [Option<u64>; 2]) -> Result<bool> {
        for _ in 0..duration_ms / 20 {
            self.now += Duration::from_millis(20);
            self.node.final_height += 1;
            self.log.requested += 1;
            self.node.tick += 1;
            if self.are_sets_included {
                self.node.included_tick = self.node.tick;
            }
            (self.running_threads.iter()).for_each(|thread| self.board.record_iteration(*thread));
            if let Some(lag) = lags[0] {
                self.node.executed_height = self.node.final_height.saturating_sub(lag);
            }
            if let Some(lag) = lags[1] {
                self.log.completed = self.log.requested.saturating_sub(lag);
            }
            (self.board).publish_node_status(self.now, self.node.clone(), self.log)?;
        }
        Ok(self.board.get_status().is_ready)
    }
}

#[test]
fn a_replica_whose_log_or_execution_is_over_1_s_behind_is_not_ready() {
    for lags in [
        [Some(0), None],
        [Some(0), Some(60)],
        [None, Some(0)],
        [Some(60), Some(0)],
    ] {
        let mut fixture = Fixture::start();
        assert!(fixture.run_for(5_000, [Some(40); 2]).unwrap());
        assert!(!fixture.run_for(1_500, lags).unwrap(), "lags={lags:?}");
        assert!(!fixture.run_for(1_500, lags).unwrap(), "lags={lags:?}");
        assert!(fixture.run_for(20, [Some(0); 2]).unwrap());
    }
}

#[test]
fn a_replica_that_fetches_a_snapshot_is_not_ready() {
    let mut fixture = Fixture::start();
    fixture.node.is_transferring = true;
    assert!(!fixture.run_for(20, [Some(0); 2]).unwrap());
}

#[test]
fn a_sync_that_hangs_fails_the_replica_and_a_pause_of_the_process_does_not() {
    let mut fixture = Fixture::start();
    fixture.run_for(100, [Some(0), None]).unwrap();
    fixture.now += Duration::from_secs(600);
    fixture.run_for(28_000, [Some(0), None]).unwrap();
    let error = fixture.run_for(2_000, [Some(0), None]).unwrap_err();
    assert!(error.to_string().contains("has not synced"), "{error}");
}

#[test]
fn a_replica_whose_sets_are_not_included_for_1_s_is_not_ready() {
    let mut fixture = Fixture::start();
    fixture.are_sets_included = false;
    assert!(fixture.run_for(900, [Some(0); 2]).unwrap());
    assert!(!fixture.run_for(200, [Some(0); 2]).unwrap());
    fixture.are_sets_included = true;
    assert!(fixture.run_for(20, [Some(0); 2]).unwrap());
}

#[test]
fn a_snapshot_or_a_batch_that_hangs_fails_the_replica() {
    for index in 0..2 {
        let mut fixture = Fixture::start();
        fixture.run_for(150_000, [Some(0); 2]).unwrap();
        let thread = fixture.running_threads.remove(index);
        fixture.run_for(119_000, [Some(0); 2]).unwrap();
        let error = fixture.run_for(2_000, [Some(0); 2]).unwrap_err();
        assert!(
            error.to_string().contains(&format!("thread={thread:?}")),
            "{error}"
        );
    }
}

#[test]
fn an_archive_thread_without_progress_for_30_s_raises_an_alarm() {
    let mut fixture = Fixture::start();
    let schedule = vumara_change::KeySchedule::new(fixture.board.cluster.lock().to_chain());
    let before = Instant::now();
    (fixture.board).set_archive(Arc::new(Archive::new(Default::default(), &schedule, 0)));
    for (start, age_s, expected) in [(before, 29, false), (Instant::now(), 30, true)] {
        fixture.now = start + Duration::from_secs(age_s);
        fixture.run_for(20, [Some(0); 2]).unwrap();
        let alarms = fixture.board.get_status().alarms;
        assert_eq!(alarms.contains(&Alarm::ArchiveFailed), expected);
    }
}
