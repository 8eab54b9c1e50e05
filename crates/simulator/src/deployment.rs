//! What `vumara init` would create: keys, the track and the genesis snapshot.

use crate::host::processor::{SIGNING_NS, VERIFICATION_NS};
use crate::railway::{
    DISPATCHER_COUNT, LINE_BLOCK_COUNT, REPORT_INTERVAL_MS, SWITCH_POSITIONS, TRAIN_COUNT,
};
use crate::switches::{create_line, iter_switch_blocks};
use crate::{Config, Random};
use rand::RngExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use vumara_authority::{Configuration, Controllers, DispatcherId, Layout, Parameters};
use vumara_execution::{ServedStatements, create_genesis};
use vumara_history::Header;
use vumara_protocol::{
    Cluster, ClusterId, DeviceId, DeviceKeys, DeviceRoster, Identity, KeyRange, KeyTable, MacKey,
    MasterSecret, PublicKey, REPLICA_COUNT, ReplicaId, Signature, SignatureDomain, SignedMessage,
    Signer, SigningKey, SnapshotImage, Verifier,
};

/// Above the identifiers that the changes of one run add.
const MAX_ADDED_DEVICE_COUNT: u32 = 1024;
/// The signatures that a client verifies.
const DEVICE_DOMAINS: [SignatureDomain; 3] = [
    SignatureDomain::AnswerRoot,
    SignatureDomain::DeviceKey,
    SignatureDomain::SecretId,
];

/// Signs with keyed BLAKE3, at a hundredth of the cost of Ed25519. Faulty replicas get only their
/// own [`Signer`], so they cannot forge.
#[derive(Clone)]
struct HashKey {
    key: [u8; 32],
    /// Signs for devices in a recovered epoch, since a client takes Ed25519 keys from the manifest.
    ed25519_key: Option<SigningKey>,
    /// See [`Deployment::take_signature_cost`].
    cost_ns: Arc<AtomicU64>,
}

impl HashKey {
    fn compute_signature(&self, message: &[u8], cost_ns: u64) -> Signature {
        self.cost_ns.fetch_add(cost_ns, Ordering::Relaxed);
        if let Some(key) = &self.ed25519_key
            && DEVICE_DOMAINS
                .iter()
                .any(|it| message.first() == Some(&(*it as u8)))
        {
            return key.sign_message(message);
        }
        let mut bytes = [0; 64];
        bytes[..32].copy_from_slice(blake3::keyed_hash(&self.key, message).as_bytes());
        bytes.copy_within(..32, 32);
        Signature(bytes)
    }
}

impl Signer for HashKey {
    fn sign_message(&self, message: &[u8]) -> Signature {
        self.compute_signature(message, SIGNING_NS)
    }
}

struct HashVerifier([HashKey; REPLICA_COUNT]);

impl Verifier for HashVerifier {
    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool {
        (items.iter()).all(|item| {
            self.0[item.signer.index()].compute_signature(item.message, VERIFICATION_NS)
                == *item.signature
        })
    }

    /// The public key is the secret one.
    fn replace_key(&self, replica: ReplicaId, key: &PublicKey) -> Option<Arc<dyn Verifier>> {
        let mut keys = self.0.clone();
        keys[replica.index()].key = key.0;
        Some(Arc::new(Self(keys)))
    }
}

#[derive(Clone)]
pub(crate) struct Deployment {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) configuration: Configuration,
    pub(crate) genesis: Arc<SnapshotImage>,
    /// The secrets from which the devices' key files follow.
    initial_secrets: [MasterSecret; REPLICA_COUNT],
    /// The secrets in the replicas' present key files.
    pub(crate) master_secrets: [MasterSecret; REPLICA_COUNT],
    pub(crate) key_tables: [Arc<KeyTable>; REPLICA_COUNT],
    /// The manifest of a recovered epoch, which its replicas serve.
    pub(crate) statements: Arc<ServedStatements>,
    /// What its faulty replicas serve instead.
    pub(crate) false_statements: Arc<ServedStatements>,
    signing_keys: [HashKey; REPLICA_COUNT],
}

impl Deployment {
    pub(crate) fn new(config: &Config, random: &mut Random) -> Self {
        let switch_blocks = config.switches.map_or(&[][..], |_| &SWITCH_POSITIONS);
        let layout = create_line(LINE_BLOCK_COUNT + config.spare_block_count, switch_blocks);
        Self::with_layout(config, Arc::new(layout), random)
    }

    pub(crate) fn with_layout(config: &Config, layout: Arc<Layout>, random: &mut Random) -> Self {
        let block_count = layout.block_count();
        let controls_switches = config.switches.is_some_and(|it| it.is_controlled);
        let controlled_blocks = iter_switch_blocks(&layout).filter(|_| controls_switches);
        let controllers: Controllers = ((DISPATCHER_COUNT..).map(DispatcherId))
            .zip(controlled_blocks)
            .collect();
        let dispatcher_count = DISPATCHER_COUNT + controllers.len() as u32;
        let configuration = Configuration {
            layout,
            parameters: Parameters {
                report_interval_ms: REPORT_INTERVAL_MS,
                report_max_age_ms: 4 * REPORT_INTERVAL_MS,
                permission_lifetime_ms: config.permission_lifetime_ms,
                max_batch_step_ms: 1_000,
                // The shortest wait that is allowed, so that a removal has no margin.
                removal_wait_ms: config.permission_lifetime_ms + 1_000,
                confirmation_window_ms: config.confirmation_window_ms,
                ..Parameters::default()
            },
            train_count: TRAIN_COUNT,
            dispatcher_count,
            guest_dispatchers: Vec::new(),
            controls_switches,
            controllers,
        };
        let genesis = Arc::new(create_genesis(&configuration));
        let cost_ns = Arc::<AtomicU64>::default();
        let signing_keys = std::array::from_fn(|_| HashKey {
            key: random.random(),
            ed25519_key: None,
            cost_ns: cost_ns.clone(),
        });
        let id = ClusterId(random.random());
        let master_secrets = std::array::from_fn(|_| MasterSecret(MacKey(random.random())));
        Self {
            cluster: Arc::new(Cluster {
                id,
                epoch: 0,
                inheritance: None,
                recovery_keys: None,
                configuration_number: 0,
                roster: DeviceRoster {
                    sensor_count: block_count,
                    train_count: TRAIN_COUNT,
                    dispatcher_count,
                    ..DeviceRoster::EMPTY
                },
                genesis: genesis.checkpoint,
                verifier: Arc::new(HashVerifier(signing_keys.clone())),
            }),
            configuration,
            genesis,
            initial_secrets: master_secrets,
            master_secrets,
            key_tables: Default::default(),
            statements: Arc::default(),
            false_statements: Arc::default(),
            signing_keys,
        }
    }

    /// Gives every replica a new signing key, and returns the public keys that devices use.
    pub(crate) fn renew_signing_keys(&mut self, random: &mut Random) -> [PublicKey; REPLICA_COUNT] {
        let cost_ns = Arc::<AtomicU64>::default();
        let public_keys = self.signing_keys.each_mut().map(|it| {
            (it.key, it.cost_ns) = (random.random(), cost_ns.clone());
            it.ed25519_key
                .insert(SigningKey::from_seed(it.key))
                .public_key()
        });
        Arc::make_mut(&mut self.cluster).verifier =
            Arc::new(HashVerifier(self.signing_keys.clone()));
        public_keys
    }

    /// Returns the nanoseconds that Ed25519 would have taken for all keys since the last call.
    pub(crate) fn take_signature_cost(&self) -> u64 {
        self.signing_keys[0].cost_ns.swap(0, Ordering::Relaxed)
    }

    /// Returns the key file of `device`, which no replacement changes.
    pub(crate) fn derive_keys(&self, device: DeviceId) -> DeviceKeys {
        DeviceKeys::derive(&self.initial_secrets, device, 0)
    }

    /// Gives `replica` a key file with `key` and a new master secret.
    pub(crate) fn replace_key(&mut self, replica: ReplicaId, key: &PublicKey) {
        self.signing_keys[replica.index()].key = key.0;
        let digest = blake3::hash(&key.0);
        let secret = MasterSecret(MacKey(std::array::from_fn(|index| {
            digest.as_bytes()[index]
        })));
        let range = KeyRange {
            devices: 0..=self.cluster.roster.device_count() + MAX_ADDED_DEVICE_COUNT,
            generations: 0..=0,
        };
        let secret_id = secret.compute_id();
        let table = KeyTable::new([range], |device, generation| {
            let wrapping_key = self.derive_keys(device).get_wrapping_key();
            wrapping_key.wrap_key(replica, &secret_id, secret.derive_key(device, generation))
        });
        self.master_secrets[replica.index()] = secret;
        self.key_tables[replica.index()] = Arc::new(table);
    }

    pub(crate) fn get_key(&self, replica: ReplicaId) -> PublicKey {
        PublicKey(self.signing_keys[replica.index()].key)
    }

    pub(crate) fn get_identity(&self, replica: ReplicaId) -> Identity {
        Identity {
            cluster: self.cluster.clone(),
            replica,
            signer: Arc::new(self.signing_keys[replica.index()].clone()),
        }
    }

    pub(crate) fn create_history_header(&self) -> Header {
        Header {
            controllers: self.configuration.controllers.iter().collect(),
            first_controlled_height: self.configuration.controls_switches.then_some(0),
            cluster_id: self.cluster.id,
            epoch: self.cluster.epoch,
            // The checker is given the cluster's verifier instead.
            public_keys: [PublicKey([0; 32]); REPLICA_COUNT],
            roster: self.cluster.roster,
            parameters: self.configuration.parameters,
            layout: self.configuration.layout.clone(),
            guest_dispatchers: self.configuration.guest_dispatchers.clone(),
            starts_at_genesis: true,
            unrecorded_devices: Vec::new(),
            changes: Vec::new(),
        }
    }
}
