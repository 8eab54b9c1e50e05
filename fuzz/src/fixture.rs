//! A small deterministic cluster, and valid data of it from which the seeds are made.

use std::sync::{Arc, LazyLock};

use vumara_authority::{
    BlockId, Command, Configuration, Encoding, Layout, Parameters, Request, Restriction,
    RestrictionId, SegmentId, TrainId,
};
use vumara_config::ReplicaAddresses;
use vumara_execution::{ExecutedBatch, Implementation, StateMachine, create_genesis};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchId, Cluster, ClusterId, DeviceId, DeviceKeys, DeviceRoster, Identity, Input,
    InputHeader, InputKind, MacKey, MasterSecret, ReplicaId, Signature, SignedMessage, Signer,
    SnapshotImage, Verifier,
};
use vumara_server::InitOptions;

pub const ROSTER: DeviceRoster = DeviceRoster {
    sensor_count: 4,
    train_count: 2,
    dispatcher_count: 2,
    ..DeviceRoster::EMPTY
};
pub const MASTER_SECRET: MasterSecret = MasterSecret(MacKey([7; 16]));
/// Every signature of these replicas verifies, so the fuzzer can sign anything as them.
pub const BYZANTINE_INDEXES: [usize; 2] = [2, 3];

pub static CONFIGURATION: LazyLock<Configuration> = LazyLock::new(|| Configuration {
    layout: Arc::new(Layout::straight_line(ROSTER.sensor_count)),
    parameters: Parameters::default(),
    train_count: ROSTER.train_count,
    dispatcher_count: ROSTER.dispatcher_count,
    guest_dispatchers: Vec::new(),
    controls_switches: false,
    controllers: Default::default(),
});
pub static GENESIS: LazyLock<Arc<SnapshotImage>> =
    LazyLock::new(|| create_genesis(&CONFIGURATION).into());
pub static CLUSTER: LazyLock<Arc<Cluster>> = LazyLock::new(|| {
    Arc::new(Cluster {
        id: ClusterId([1; 16]),
        epoch: 0,
        inheritance: None,
        recovery_keys: None,
        configuration_number: 0,
        roster: ROSTER,
        genesis: GENESIS.checkpoint,
        verifier: Arc::new(HashVerifier),
    })
});

/// A keyed hash in place of Ed25519, which would take most of the time.
struct HashSigner(ReplicaId);
struct HashVerifier;

impl Signer for HashSigner {
    fn sign_message(&self, message: &[u8]) -> Signature {
        let hash = xxhash_rust::xxh3::xxh3_128_with_seed(message, self.0.index() as u64);
        Signature([hash.to_le_bytes(); 4].as_flattened().try_into().unwrap())
    }
}

impl Verifier for HashVerifier {
    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool {
        // libFuzzer copies the operands of comparisons into its inputs, so only hashes are compared.
        let hash_signature = |signature: &Signature| xxhash_rust::xxh3::xxh3_64(&signature.0);
        items.iter().all(|item| {
            BYZANTINE_INDEXES.contains(&item.signer.index())
                || hash_signature(&HashSigner(item.signer).sign_message(item.message))
                    == hash_signature(item.signature)
        })
    }
}

pub fn create_identity(replica: ReplicaId) -> Identity {
    Identity {
        cluster: CLUSTER.clone(),
        replica,
        signer: Arc::new(HashSigner(replica)),
    }
}

pub fn derive_keys(device: u32) -> DeviceKeys {
    DeviceKeys::derive(&[MASTER_SECRET; 7], DeviceId(device), 0)
}

pub fn create_init_options() -> InitOptions {
    let addresses = std::array::from_fn(|index| {
        let unused = ([127, 0, 0, 1], index as u16).into();
        ReplicaAddresses {
            peer: unused,
            device: unused,
            follower: unused,
            http: unused,
        }
    });
    InitOptions {
        dispatcher_count: ROSTER.dispatcher_count,
        ..InitOptions::new(CONFIGURATION.layout.clone(), ROSTER.train_count, addresses)
    }
}

pub fn list_requests() -> [Request; 2] {
    [
        Request::Register {
            path: vec![SegmentId(0)],
        },
        Request::Move {
            path: [0, 2, 4].map(SegmentId).into(),
            marks: 0b111,
        },
    ]
}

pub fn list_commands() -> [Command; 4] {
    let (id, train, blocks) = (RestrictionId(1), TrainId(0), vec![BlockId(1), BlockId(3)]);
    [
        Command::Impose {
            id,
            restriction: Restriction::SpeedLimit {
                blocks,
                speed_kmh: 40,
            },
        },
        Command::BeginRemoval { train },
        Command::ListRestrictions { first_id: id },
        Command::ShowTrain { train },
    ]
}

/// Returns the inputs of 5 batches: every device opens its session, and then sends 4 inputs.
pub fn list_rounds() -> Vec<Vec<Input>> {
    let create_input = |sequence: u32, device: u32| {
        let index = sequence as usize;
        let (kind, payload) = match (sequence, device) {
            (0, _) => (
                InputKind::Open,
                vumara_protocol::get_layout_tag(&CONFIGURATION.layout.digest()).to_vec(),
            ),
            (_, 0..4) => (InputKind::Report, Vec::new()),
            (_, 4..6) => (
                InputKind::Request,
                list_requests()[usize::from(index > 1)].encode(),
            ),
            _ => (
                InputKind::Command,
                list_commands()[(index + device as usize + 1) % 4].encode(),
            ),
        };
        let header = InputHeader {
            device: DeviceId(device),
            generation: 0,
            kind,
            value: u8::from(kind == InputKind::Report && device == 0),
            session: sequence.min(1),
            sequence,
            reference_height: u64::from(sequence),
        };
        Input::new(header, &payload)
    };
    (0..5)
        .map(|sequence| {
            (0..ROSTER.device_count())
                .map(|device| create_input(sequence, device))
                .collect()
        })
        .collect()
}

/// Returns the child of `parent` that is 1 s later.
pub fn create_batch(parent: BatchId, inputs: EncodedInputs) -> Batch {
    Batch::new(
        parent,
        parent.tick + 1,
        parent.time_ms.saturating_add(1000),
        Vec::new(),
        inputs,
    )
}

/// Executes [`list_rounds`], and returns each batch with its answers and the state after it.
pub fn execute_rounds() -> Vec<(Batch, ExecutedBatch, SnapshotImage)> {
    let implementation = &Implementation::list_all()[0];
    let mut state =
        StateMachine::restore(&CLUSTER, &CONFIGURATION, implementation, &GENESIS).unwrap();
    let execute_round = |inputs: &Vec<Input>| {
        let batch = create_batch(state.last_batch(), EncodedInputs::encode(inputs));
        let executed = state.execute_batch(&batch).unwrap();
        (
            batch,
            executed,
            state.begin_checkpoint().unwrap().run().unwrap(),
        )
    };
    list_rounds().iter().map(execute_round).collect()
}

/// Executes `batches` on `image` with every implementation, which must all succeed and agree.
pub fn compare_implementations(image: &SnapshotImage, batches: &[EncodedInputs]) {
    let execute_with = |implementation: &Implementation| {
        let mut state =
            StateMachine::restore(&CLUSTER, &CONFIGURATION, implementation, image).unwrap();
        let mut answers = Vec::new();
        for inputs in batches {
            let executed = state
                .execute_batch(&create_batch(state.last_batch(), inputs.clone()))
                .unwrap();
            answers.extend(executed.iter_answers().map(|(_, answer)| answer.clone()));
        }
        let image = state.begin_checkpoint().unwrap().run();
        (
            answers,
            image.unwrap_or_else(|| panic!("{implementation:?}: {:?}", state.get_failure())),
        )
    };
    let results: Vec<_> = Implementation::list_all()
        .iter()
        .map(execute_with)
        .collect();
    results
        .iter()
        .for_each(|result| assert_eq!(*result, results[0]));
}
