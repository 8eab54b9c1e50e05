use super::*;
use std::sync::atomic::{AtomicUsize, Ordering};
use vumara_protocol::{
    Answer, AnswerProof, ClusterId, DeviceRoster, Ed25519Verifier, Identity, Outcome, OwnerClocks,
    OwnerStatements, SignatureDomain, SignedMessage, SigningKey, SnapshotImage, Verifier, Vote,
};

const OWN: ReplicaId = ReplicaId::FIRST;
const START_HEIGHT: u64 = 100;

/// Batch `height` of the replica's own history has this time.
fn get_time_ms(height: u64) -> u64 {
    1_000 + height
}

fn create_key(seed: usize) -> SigningKey {
    SigningKey::from_seed([seed as u8; 32])
}

/// Replica `i` has the key of seed `i`, or of `i + 7` if it is below `replaced_count`.
fn create_cluster(epoch: u32, replaced_count: usize) -> Arc<Cluster> {
    let keys = std::array::from_fn(|it| {
        create_key(it + 7 * usize::from(it < replaced_count)).public_key()
    });
    Arc::new(Cluster {
        id: ClusterId([1; 16]),
        epoch,
        inheritance: None,
        recovery_keys: None,
        configuration_number: 0,
        roster: DeviceRoster {
            sensor_count: 1,
            ..DeviceRoster::EMPTY
        },
        genesis: SnapshotImage::new(BatchId::default(), vec![0]).checkpoint,
        verifier: Arc::new(Ed25519Verifier::new(&keys).unwrap()),
    })
}

fn list_identities(epoch: u32, indexes: &[usize]) -> Vec<Identity> {
    Vec::from_iter(indexes.iter().map(|&index| Identity {
        cluster: create_cluster(epoch, 0),
        replica: ReplicaId::new(index).unwrap(),
        signer: Arc::new(create_key(index)),
    }))
}

fn create_answer(height: u64, batch_time_ms: u64) -> Answer {
    Answer {
        device: DeviceId(1),
        input_digest: Digest([1; 32]),
        outcome: Outcome::Executed,
        session: 1,
        height,
        batch_time_ms,
        decision: Vec::new(),
    }
}

fn sign_answer(answer: Answer, epoch: u32, signers: &[usize]) -> AnswerCertificate {
    let proofs = Vec::from_iter(
        list_identities(epoch, signers)
            .iter()
            .map(|it| AnswerProof {
                replica: it.replica,
                signature: it.sign_payload(SignatureDomain::AnswerRoot, &answer.compute_leaf()),
                path: Vec::new(),
            }),
    );
    AnswerCertificate { answer, proofs }
}

fn certify_answer(height: u64, time_ms: u64) -> ShownCertificate {
    ShownCertificate::Answer(
        DeviceId(1),
        sign_answer(create_answer(height, time_ms), 0, &[0, 1, 2]),
    )
}

fn certify_batch(height: u64, time_ms: u64, signers: &[usize]) -> ShownCertificate {
    let statement = Statement::Finalize(BatchId {
        height,
        time_ms,
        ..BatchId::default()
    });
    let votes = list_identities(0, signers)
        .into_iter()
        .map(|it| Vote::sign(&it, statement));
    let signatures = votes.map(|it| (it.signer, it.signature)).collect();
    ShownCertificate::Finalization(
        0,
        Certificate {
            statement,
            signatures,
        },
    )
}

struct Replica {
    detector: ForkDetector,
    cluster: Arc<Cluster>,
    height: u64,
    /// It wraps around during each test.
    clock_ms: u64,
}

impl Replica {
    /// Returns one that has executed 10 batches since its start.
    fn start() -> Self {
        let mut replica = Self {
            detector: ForkDetector::new(START_HEIGHT),
            cluster: create_cluster(0, 0),
            height: START_HEIGHT,
            clock_ms: u64::MAX - 50,
        };
        (0..10).for_each(|_| replica.execute_batch(None));
        replica
    }

    /// The batch has this replica's `reading_ms`, and later readings of all others.
    fn execute_batch(&mut self, reading_ms: Option<u64>) {
        let parent = BatchId {
            height: self.height,
            ..BatchId::default()
        };
        self.height += 1;
        let mut clocks = OwnerClocks {
            readings_ms: [Some(self.clock_ms.wrapping_add(9)); _],
            ..Default::default()
        };
        clocks.readings_ms[OWN.index()] = reading_ms;
        let statements = OwnerStatements {
            clocks: Some(clocks.into()),
            ..Default::default()
        };
        let batch = Batch::new(
            parent,
            self.height,
            get_time_ms(self.height),
            Vec::new(),
            Default::default(),
        );
        (self.detector).check_batch(&batch.with_statements(statements), OWN, &self.cluster);
    }

    fn receive_certificate(&mut self, certificate: ShownCertificate) {
        self.detector.add_certificate(certificate);
        self.detector.date_certificates(self.clock_ms);
    }

    /// Executes a batch with a set that it creates 100 ms later, and returns whether it must stop.
    fn catch_up(&mut self) -> bool {
        self.clock_ms = self.clock_ms.wrapping_add(100);
        self.execute_batch(Some(self.clock_ms));
        self.detector.find_fork().is_some()
    }
}

fn is_stopped_by(certificate: ShownCertificate) -> bool {
    let mut replica = Replica::start();
    replica.receive_certificate(certificate);
    replica.catch_up()
}

#[test]
fn certificate_of_another_batch_or_a_later_height_stops_the_replica() {
    for (height, time_ms) in [(105, 1), (111, 1), (112, get_time_ms(112)), (u64::MAX, 1)] {
        assert!(
            is_stopped_by(certify_answer(height, time_ms)),
            "height={height}"
        );
        assert!(
            is_stopped_by(certify_batch(height, time_ms, &[0, 1, 2, 3, 4])),
            "height={height}"
        );
    }
}

#[test]
fn certificate_of_the_same_history_stops_no_replica_even_if_its_batch_is_pruned() {
    for height in [1, START_HEIGHT, 105, 110] {
        assert!(
            !is_stopped_by(certify_answer(height, get_time_ms(height))),
            "height={height}"
        );
    }
}

#[test]
fn lagging_replica_judges_only_after_a_batch_with_a_later_set_of_its_own() {
    for (time_ms, expected) in [(get_time_ms(150), false), (1, true)] {
        let mut replica = Replica::start();
        replica.receive_certificate(certify_answer(150, time_ms));
        let now_ms = replica.clock_ms;
        // The last is that of an earlier process.
        let readings_ms = [None, Some(now_ms - 1), Some(now_ms), Some(1 << 40)];
        for reading_ms in readings_ms.into_iter().cycle().take(60) {
            replica.execute_batch(reading_ms);
            assert_eq!(replica.detector.find_fork(), None);
        }
        assert_eq!(replica.catch_up(), expected);
    }
}

#[test]
fn replica_that_skips_the_height_by_a_snapshot_does_not_stop() {
    let mut replica = Replica::start();
    replica.receive_certificate(certify_answer(150, get_time_ms(150)));
    replica.height = 200;
    assert!(!replica.catch_up());
}

#[test]
fn two_signers_another_epoch_or_a_link_stop_no_replica() {
    let answer = create_answer(500, 1);
    let link_answer = Answer {
        input_digest: Digest::default(),
        ..create_answer(105, 0)
    };
    let mut altered = sign_answer(create_answer(105, get_time_ms(105)), 0, &[0, 1, 2]);
    altered.answer.height = 500;
    for certificate in [
        sign_answer(answer.clone(), 0, &[5, 6]),
        sign_answer(answer.clone(), 0, &[5, 6, 6]),
        sign_answer(answer, 1, &[0, 1, 2]),
        sign_answer(link_answer, 0, &[0, 1, 2]),
        altered,
    ] {
        assert!(!is_stopped_by(ShownCertificate::Answer(
            DeviceId(1),
            certificate
        )));
    }
    assert!(!is_stopped_by(certify_batch(500, 1, &[0, 1, 2, 3])));
}

#[test]
fn key_that_is_replaced_while_the_replica_lags_does_not_count() {
    for certificate in [
        certify_answer(500, 1),
        certify_batch(105, 1, &[0, 1, 2, 3, 4]),
    ] {
        let mut replica = Replica::start();
        replica.receive_certificate(certificate);
        replica.cluster = create_cluster(0, 1);
        assert!(!replica.catch_up());
    }
}

struct CountingVerifier(Arc<dyn Verifier>, Arc<AtomicUsize>);

impl Verifier for CountingVerifier {
    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.verify_signatures(items)
    }
}

#[test]
fn forgeries_cost_32_verifications_a_second_and_those_of_one_device_hide_no_fork() {
    let (mut replica, count) = (Replica::start(), Arc::<AtomicUsize>::default());
    let verifier = Arc::new(CountingVerifier(
        replica.cluster.verifier.clone(),
        count.clone(),
    ));
    replica.cluster = Arc::new(Cluster {
        verifier,
        ..Cluster::clone(&replica.cluster)
    });
    let forgery = sign_answer(create_answer(u64::MAX, 1), 1, &[0, 1, 2]);
    let forge = |device| ShownCertificate::Answer(DeviceId(device), forgery.clone());
    for _ in 0..10 {
        (0..1_000).for_each(|device| replica.detector.add_certificate(forge(device)));
        replica.detector.date_certificates(replica.clock_ms);
        assert!(!replica.catch_up());
    }
    assert_eq!(count.load(Ordering::Relaxed), 32);

    let mut replica = Replica::start();
    replica.detector.add_certificate(certify_answer(500, 1));
    (0..1_000).for_each(|_| replica.receive_certificate(forge(2)));
    assert!(replica.catch_up());
}
