//! One state machine that stands for a whole cluster, and the log of its clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_authority::{
    Configuration, Controllers, DispatcherId, Encoding, Layout, Parameters, RestrictionId,
};
use vumara_change::{Amendment, Change, ChangeChecks, ClusterCommand, Link};
use vumara_execution::{Implementation, StateMachine, create_genesis};
use vumara_history::{
    CheckOptions, CheckReport, Header, History, Recorder, Recovery, check_history,
};
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    AGED_HEIGHT_INTERVAL_MS, Answer, AnswerCertificate, AnswerProof, AnswerTree, Batch, ClusterId,
    DeviceClass, DeviceId, DeviceRoster, Digest, HashDomain, Input, InputHeader, InputKind,
    ReplicaId, Signature, SignatureDomain, SignedMessage, Signer, SigningKey, Verifier,
    get_layout_tag,
};

const CLUSTER_ID: ClusterId = ClusterId([9; 16]);
const START_TIME_MS: u64 = 1_000_000;
const STREAM_COUNT: usize = 3;

/// An event, before it is recorded.
#[derive(Clone, Debug)]
pub enum Entry {
    Input(Input),
    Acknowledgement(InputHeader, Acknowledgement),
    Certificate(AnswerCertificate),
}

impl Entry {
    pub fn record(&self, recorder: &mut Recorder, time_us: u64) {
        match self {
            Self::Input(input) => recorder.record_input(input, time_us, time_us),
            Self::Acknowledgement(input, it) => recorder.record_acknowledgement(input, it, time_us),
            Self::Certificate(it) => recorder.record_certificate(it, time_us),
        }
    }

    pub fn get_device(&self) -> DeviceId {
        match self {
            Self::Input(input) => input.header.device,
            Self::Acknowledgement(header, _) => header.device,
            Self::Certificate(certificate) => certificate.answer.device,
        }
    }
}

/// A signature scheme that is fast and offers no security.
struct HashScheme;

impl HashScheme {
    fn sign_message(replica: ReplicaId, message: &[u8]) -> Signature {
        let mut signature = [replica.index() as u8; 64];
        signature[..32].copy_from_slice(&HashDomain::new("test").hash_bytes(message).0);
        Signature(signature)
    }
}

impl Verifier for HashScheme {
    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool {
        (items.iter()).all(|item| *item.signature == Self::sign_message(item.signer, item.message))
    }
}

/// The replicas of an epoch that the clients do not use at present.
pub struct OtherEpoch {
    epoch: u32,
    machine: StateMachine,
    decision_times_us: Vec<u64>,
}

pub struct Service {
    pub header: Header,
    pub machine: StateMachine,
    /// The epoch that answers are signed for.
    pub epoch: u32,
    /// The clients' epoch for the entries after each time.
    epoch_changes: Vec<(u64, u32)>,
    pub now_us: u64,
    pub entries: Vec<(u64, Entry)>,
    pub uses_ed25519: bool,
    pub options: CheckOptions,
    /// The decision time of each height.
    decision_times_us: Vec<u64>,
    /// A correct service takes `AGED_HEIGHT_INTERVAL_MS`.
    pub aging_interval_us: u64,
    configuration: Configuration,
    implementation: Implementation,
    signing_keys: [SigningKey; 7],
}

impl Service {
    /// It controls the switches of `layout`, if that has any.
    pub fn new(layout: Layout, parameters: Parameters, train_count: u32, seed: u64) -> Self {
        let is_area = layout.borders().len() > 0;
        let switch_blocks = layout
            .blocks()
            .filter(|it| !layout.block_switches(*it).is_empty());
        let controllers = Controllers::from_iter((3..).map(DispatcherId).zip(switch_blocks));
        let configuration = Configuration {
            controls_switches: !controllers.is_empty(),
            // An area has a neighbour, whose dispatcher is the last.
            guest_dispatchers: Vec::from_iter(is_area.then_some(DispatcherId(2))),
            layout: Arc::new(layout),
            parameters,
            train_count,
            dispatcher_count: 3 + controllers.len() as u32,
            controllers,
        };
        let mut implementations = Implementation::list_all();
        let implementation = implementations.remove(seed as usize % implementations.len());
        let genesis = create_genesis(&configuration);
        let signing_keys = std::array::from_fn(|index| SigningKey::from_seed([index as u8; 32]));
        let header = Header {
            cluster_id: CLUSTER_ID,
            epoch: 2,
            public_keys: signing_keys.each_ref().map(SigningKey::public_key),
            roster: DeviceRoster {
                sensor_count: configuration.layout.block_count(),
                train_count,
                dispatcher_count: configuration.dispatcher_count,
                ..DeviceRoster::EMPTY
            },
            parameters,
            layout: configuration.layout.clone(),
            controllers: configuration.controllers.iter().collect(),
            first_controlled_height: configuration.controls_switches.then_some(0),
            guest_dispatchers: configuration.guest_dispatchers.clone(),
            starts_at_genesis: true,
            unrecorded_devices: Vec::new(),
            changes: Vec::new(),
        };
        let cluster = header.to_cluster(Arc::new(HashScheme));
        Self {
            epoch: header.epoch,
            epoch_changes: Vec::new(),
            header,
            machine: StateMachine::restore(&cluster, &configuration, &implementation, &genesis)
                .unwrap(),
            now_us: 0,
            entries: Vec::new(),
            uses_ed25519: false,
            options: CheckOptions::default(),
            decision_times_us: vec![0],
            aging_interval_us: AGED_HEIGHT_INTERVAL_MS * 1000,
            configuration,
            implementation,
            signing_keys,
        }
    }

    /// The highest height that was decided at least `age_us` ago, or 0.
    pub fn find_height(&self, age_us: u64) -> u64 {
        let count = self
            .decision_times_us
            .partition_point(|time_us| time_us + age_us <= self.now_us);
        count.saturating_sub(1) as u64
    }

    pub fn create_open(&self, header: InputHeader) -> Input {
        Input::new(header, &get_layout_tag(&self.header.layout.digest()))
    }

    fn get_clock_ms(&self) -> u64 {
        START_TIME_MS + self.now_us / 1000
    }

    /// Logs `entry` at a time of its own.
    pub fn log_entry(&mut self, entry: Entry) {
        self.now_us += 1;
        self.entries.push((self.now_us, entry));
    }

    pub fn clone_machine(&self) -> StateMachine {
        let image = self.machine.begin_checkpoint().unwrap().run().unwrap();
        let cluster = self.header.to_cluster(Arc::new(HashScheme));
        StateMachine::restore(&cluster, &self.configuration, &self.implementation, &image).unwrap()
    }

    /// Signs `answer` with 3 replicas, as one of 3 leaves.
    pub fn certify_answer(&self, answer: Answer) -> AnswerCertificate {
        let leaves = vec![Digest([1; 32]), answer.compute_leaf(), Digest([2; 32])];
        let tree = AnswerTree::new(leaves).unwrap();
        let fields = (
            SignatureDomain::AnswerRoot as u8,
            CLUSTER_ID,
            self.epoch,
            tree.root(),
        );
        let message = borsh::to_vec(&fields).unwrap();
        let signers = ReplicaId::all().skip(answer.height as usize % 5).take(3);
        let proofs = signers.map(|replica| AnswerProof {
            replica,
            signature: match self.uses_ed25519 {
                true => self.signing_keys[replica.index()].sign_message(&message),
                false => HashScheme::sign_message(replica, &message),
            },
            path: tree.iter_path(1).copied().collect(),
        });
        AnswerCertificate {
            proofs: proofs.collect(),
            answer,
        }
    }

    /// Executes `inputs` as the next batch, and returns the answers without logging them.
    pub fn execute_batch(&mut self, mut inputs: Vec<Input>) -> Vec<Entry> {
        inputs.sort_by_key(|input| input.header.slot());
        inputs.dedup_by_key(|input| input.header.slot());
        let parent = self.machine.last_batch();
        let inputs = EncodedInputs::encode(&inputs);
        self.decision_times_us.truncate(parent.height as usize + 1);
        let batch = Batch::with_aged_height(
            parent,
            parent.tick + 1,
            self.get_clock_ms(),
            self.find_height(self.aging_interval_us),
            Vec::new(),
            inputs,
        );
        self.decision_times_us.push(self.now_us);
        let executed = self.machine.execute_batch(&batch).unwrap();
        let answers = (executed.iter_answers())
            .map(|(_, answer)| Entry::Certificate(self.certify_answer(answer.clone())));
        (executed.iter_acknowledgements())
            .map(|(input, acknowledgement)| Entry::Acknowledgement(input.header, acknowledgement))
            .chain(answers)
            .collect()
    }

    /// Returns the link of a first change to `parameters`, at the end of the last batch.
    pub fn create_link(&self, parameters: Parameters) -> Link {
        let amendment = Amendment {
            cluster_id: CLUSTER_ID,
            number: 1,
            layout_digest: Digest(self.header.layout.digest()),
            device_counts: self.header.roster.counts(),
            parameters,
            replica: None,
        };
        Link {
            amendment,
            epoch: self.header.epoch,
            height: self.machine.last_batch().height,
            first_tick: 0,
        }
    }

    /// All dispatchers propose a first change to `parameters`, in inputs with `sequence` that are not
    /// logged. Returns whether it was applied.
    pub fn change_parameters(&mut self, parameters: Parameters, sequence: u32) -> bool {
        let change = Change {
            amendment: self.create_link(parameters).amendment,
            layout: Default::default(),
            roles: Default::default(),
            upgrade: None,
        };
        let checks = ChangeChecks {
            has_fence_record: true,
            ..ChangeChecks::default()
        };
        let payload = (ClusterCommand::split_change(&change)
            .remove(0)
            .with_checks(checks))
        .encode();
        let inputs = (0..self.header.roster.dispatcher_count).filter_map(|index| {
            let device = (self.header.roster).get_device_id(DeviceClass::Dispatcher(index))?;
            let (generation, session) = self.machine.get_session(device)?;
            let header = InputHeader {
                device,
                generation,
                kind: InputKind::Command,
                value: 0,
                session,
                sequence,
                reference_height: self.find_height(0),
            };
            Some(Input::new(header, &payload))
        });
        self.execute_batch(inputs.collect());
        let Some(link) = self.machine.chain().iter_links().next().cloned() else {
            return false;
        };
        self.header.add_change(link, &change.layout).unwrap();
        true
    }

    /// Begins the next epoch from `kept`, with fences of `fence_duration_ms`. Returns the old one.
    pub fn recover(
        &mut self,
        kept: StateMachine,
        may_have_lost_answers: bool,
        fence_duration_ms: u64,
    ) -> OtherEpoch {
        let epoch = self.epoch + 1;
        self.options.recoveries.push(Recovery {
            epoch,
            public_keys: self.header.public_keys,
            last_kept_height: kept.last_batch().height,
            may_have_lost_answers,
            stop_order: RestrictionId(u32::MAX),
            on_sight_stops: Vec::new(),
            unrecorded_lift_us: None,
        });
        let genesis = kept.create_epoch_genesis(vumara_authority::Recovery {
            epoch,
            may_have_lost_answers,
            fence_duration_ms,
        });
        let cluster = self.header.to_cluster(Arc::new(HashScheme));
        let machine = StateMachine::restore(
            &cluster,
            &self.configuration,
            &self.implementation,
            &genesis.unwrap(),
        );
        let mut other = OtherEpoch {
            epoch,
            machine: machine.unwrap(),
            decision_times_us: self.decision_times_us.clone(),
        };
        self.swap_epoch(&mut other);
        other
    }

    /// Lets the clients use `other`, which becomes the epoch that they have used so far.
    pub fn swap_epoch(&mut self, other: &mut OtherEpoch) {
        std::mem::swap(&mut self.epoch, &mut other.epoch);
        std::mem::swap(&mut self.machine, &mut other.machine);
        std::mem::swap(&mut self.decision_times_us, &mut other.decision_times_us);
        self.epoch_changes.push((self.now_us, self.epoch));
    }

    /// Records the log into one stream per epoch and group of devices.
    pub fn record_history(&self) -> History {
        let mut recorders = BTreeMap::new();
        for &(time_us, ref entry) in &self.entries {
            let change = self.epoch_changes.iter().rfind(|it| it.0 < time_us);
            let epoch = change.map_or(self.header.epoch, |it| it.1);
            let key = (epoch, entry.get_device().0 as usize % STREAM_COUNT);
            let recorder = recorders.entry(key).or_insert_with(Recorder::in_memory);
            recorder.set_epoch(epoch);
            entry.record(recorder, time_us);
        }
        let streams = recorders
            .into_values()
            .map(|it| it.finish(self.now_us).unwrap());
        History::new(self.header.clone(), streams.collect()).unwrap()
    }

    pub fn check_history(&self) -> CheckReport {
        let mut options = self.options.clone();
        if !self.uses_ed25519 {
            options.verifier = Some(Arc::new(HashScheme));
        }
        check_history(&self.record_history(), &options).unwrap()
    }
}
