//! One area's replicas, before and after its recovery.

use crate::deployment::Deployment;
use crate::schedule::{Conditions, Scheduler};
use crate::{Config, Fault, MILLISECOND, Micros, Random, Simulation, Stop, SwitchConfig};
use rand::RngExt;
use rand::seq::IndexedRandom;
use std::net::SocketAddr;
use std::sync::Arc;
use vumara_adversary::{FalseStatements, FaultSwitch, StatementFault};
use vumara_authority::{Recovery, RestrictionId};
use vumara_change::{ReplicaAddresses, SignedLink};
use vumara_config::{ClusterConfig, ReplicaEntry};
use vumara_execution::{ServedStatements, replace_snapshot_changes};
use vumara_history::Stream;
use vumara_protocol::{
    Ancestor, ClusterId, Digest, Inheritance, PublicKey, RECOVERY_KEY_COUNT, RECOVERY_QUORUM,
    REPLICA_COUNT, RecoveryKeys, ReplicaId, SignedStatement, SigningKey,
};

/// Few ticks keep a run of several clusters short.
pub(super) const TICK_INTERVAL_US: Micros = 32 * MILLISECOND;
/// A recovery takes the highest unused identifier.
pub(super) const RECOVERY_STOP_ID: RestrictionId = RestrictionId(u32::MAX);
/// No recovery reaches it.
const STOLEN_KEY_EPOCH: u32 = 9;

/// The replicas of one epoch.
pub(super) struct Epoch {
    pub(super) scheduler: Scheduler,
    /// What its faulty replicas tell devices about recoveries.
    pub(super) lie: Option<FalseStatements>,
}

pub(super) struct Area {
    /// By number. A recovery leaves the earlier one running, without the recovery's survivors.
    pub(super) epochs: Vec<Epoch>,
    /// Whether a dispatcher has sent the lift of the recovery's stop.
    pub(super) is_lifting: bool,
    /// What its devices have recorded in the processes and epochs that have ended.
    pub(super) streams: Vec<Stream>,
    pub(super) recoveries: Vec<vumara_history::Recovery>,
    tick_interval_us: Micros,
    conditions: Conditions,
    recovery_keys: [SigningKey; RECOVERY_KEY_COUNT],
}

/// Connections are routed by replica, so the addresses only have to be distinct.
pub(super) fn list_addresses() -> [SocketAddr; REPLICA_COUNT] {
    std::array::from_fn(|index| ([127, 0, 0, 1], 1 + index as u16).into())
}

fn draw_config(tick_interval_us: Micros, conditions: Conditions, random: &mut Random) -> Config {
    let mut config = Config::draw(random.random::<u32>().into(), random);
    config.settings.min_tick_interval_us = tick_interval_us;
    config.settings.tick_interval_us = tick_interval_us;
    (config.spare_block_count, config.confirmation_window_ms) = (0, 60_000);
    conditions.adjust_config(&mut config);
    config
}

impl Epoch {
    fn start(
        config: Config,
        conditions: Conditions,
        deployment: Deployment,
        now: Micros,
        random: &mut Random,
    ) -> Self {
        let signers = Vec::from_iter(config.faulty.iter().map(|it| deployment.get_identity(it)));
        let variants = [
            StatementFault::ForgedManifest,
            StatementFault::WithheldManifest,
        ];
        let switch = Arc::<FaultSwitch>::default();
        switch.set_active(true);
        let lie = (variants.choose(random)).map(|&variant| FalseStatements {
            signers,
            active_colluders: Arc::new(config.faulty.0.into()),
            variant,
            switch,
        });
        Self {
            scheduler: Scheduler::start_area(
                Simulation::without_clients(config, deployment, now),
                conditions,
            ),
            lie: lie.filter(|_| random.random()),
        }
    }

    pub(super) fn get_deployment(&self) -> &Deployment {
        &self.scheduler.simulation.world.deployment
    }
}

impl Area {
    pub(super) fn start(
        area: &vumara_layout::Area,
        switches: Option<SwitchConfig>,
        tick_interval_us: Micros,
        conditions: Conditions,
        random: &mut Random,
    ) -> Self {
        let config = Config {
            switches,
            ..draw_config(tick_interval_us, conditions, random)
        };
        let mut deployment = Deployment::with_layout(&config, area.layout.clone(), random);
        let recovery_keys = std::array::from_fn(|_| SigningKey::from_seed(random.random()));
        let cluster = Arc::make_mut(&mut deployment.cluster);
        cluster.id = ClusterId(area.cluster_id);
        cluster.recovery_keys = Some(RecoveryKeys {
            key_set: 0,
            public_keys: recovery_keys.each_ref().map(SigningKey::public_key),
        });
        if random.random_ratio(1, 4) {
            // The faulty replicas have stolen one recovery key.
            let public_keys = deployment.clone().renew_signing_keys(random);
            let file = create_cluster_file(&deployment, STOLEN_KEY_EPOCH, public_keys, Vec::new());
            deployment.false_statements = sign_manifest(&file, [&recovery_keys[0]].into_iter());
        }
        Self {
            epochs: vec![Epoch::start(config, conditions, deployment, 0, random)],
            is_lifting: false,
            streams: Vec::new(),
            recoveries: Vec::new(),
            tick_interval_us,
            conditions,
            recovery_keys,
        }
    }

    pub(super) fn get_newest_scheduler(&mut self) -> &mut Scheduler {
        &mut self.epochs.last_mut().expect("there is an epoch").scheduler
    }

    pub(super) fn is_recovered(&self) -> bool {
        self.epochs.len() > 1
    }

    /// Stops `survivors` for good, and starts the next epoch from their disks.
    pub(super) fn recover_epoch(
        &mut self,
        survivors: &[ReplicaId],
        random: &mut Random,
    ) -> Result<(), String> {
        let epoch = self.epochs.len() as u32;
        let old = &mut self.get_newest_scheduler().simulation;
        old.begin_fault(Fault::Crash {
            replicas: survivors.iter().copied().collect(),
            stop: Stop::Kill,
            action_count: 0,
        });
        let (now, mut deployment) = (old.now(), old.world.deployment.clone());
        let parameters = &deployment.configuration.parameters;
        let state = old.recover_state(survivors)?;
        let (mut changes, last_kept_height) =
            (state.change_log().clone(), state.last_batch().height);
        if let Some(link) = state.chain().get_unpublished_link() {
            changes.publish_inherited(SignedLink::create_unsigned(
                link.clone(),
                link.epoch,
                last_kept_height,
            ));
        }
        changes.withdraw_proposals();
        let genesis = state
            .create_epoch_genesis(Recovery {
                epoch,
                may_have_lost_answers: true,
                fence_duration_ms: Recovery::compute_fence_duration_ms(parameters),
            })
            .and_then(|genesis| replace_snapshot_changes(&genesis, &changes));
        deployment.genesis = Arc::new(genesis.map_err(|it| it.to_string())?);
        let public_keys = deployment.renew_signing_keys(random);
        let link_digests = (changes.iter_published()).map(|it| it.signed_link.compute_digest());
        let file = create_cluster_file(&deployment, epoch, public_keys, link_digests.collect());
        self.recoveries.push(vumara_history::Recovery {
            epoch,
            public_keys,
            last_kept_height,
            may_have_lost_answers: true,
            stop_order: RECOVERY_STOP_ID,
            on_sight_stops: Vec::new(),
            unrecorded_lift_us: None,
        });
        let cluster = Arc::make_mut(&mut deployment.cluster);
        (cluster.epoch, cluster.genesis) = (epoch, file.genesis);
        cluster.inheritance.clone_from(&file.inheritance);
        deployment.statements =
            sign_manifest(&file, self.recovery_keys.sample(random, RECOVERY_QUORUM));
        (self.epochs).push(Epoch::start(
            draw_config(self.tick_interval_us, self.conditions, random),
            self.conditions,
            deployment,
            now,
            random,
        ));
        Ok(())
    }
}

fn sign_manifest<'a>(
    file: &ClusterConfig,
    keys: impl Iterator<Item = &'a SigningKey>,
) -> Arc<ServedStatements> {
    let statement = file.create_manifest().expect("there are recovery keys");
    let mut manifest = SignedStatement::from(statement);
    keys.for_each(|key| manifest.add_signature(key));
    Arc::new(ServedStatements::new([&manifest]))
}

/// `deployment` has the new genesis, and still the old epoch's cluster.
fn create_cluster_file(
    deployment: &Deployment,
    epoch: u32,
    public_keys: [PublicKey; REPLICA_COUNT],
    link_digests: Vec<Digest>,
) -> ClusterConfig {
    let (old, genesis) = (&deployment.cluster, deployment.genesis.checkpoint);
    let create_entry = |index: ReplicaId| {
        let address = list_addresses()[index.index()];
        ReplicaEntry {
            index,
            public_key: public_keys[index.index()],
            implementation: "tables".into(),
            addresses: ReplicaAddresses {
                peer: address,
                device: address,
                follower: address,
                http: address,
            },
        }
    };
    let mut file = ClusterConfig {
        path: Default::default(),
        history: None,
        format_version: Default::default(),
        cluster_id: old.id,
        epoch,
        layout_digest: Digest(deployment.configuration.layout.digest()),
        rules_digest: Digest::default(),
        controls_switches: deployment.configuration.controls_switches,
        controller_blocks: (deployment.configuration.controllers.iter())
            .map(|it| it.1)
            .collect(),
        guest_dispatchers: Vec::new(),
        moved_replicas: Vec::new(),
        recovery_keys: old.recovery_keys,
        roster: old.roster,
        parameters: deployment.configuration.parameters,
        genesis,
        inheritance: Some(Inheritance {
            first_epoch: epoch,
            link_digests,
            retired_keys: Vec::new(),
            ancestors: vec![Ancestor {
                epoch: old.epoch,
                height: genesis.batch.height,
                time_ms: genesis.batch.time_ms,
                digest: Some(genesis.batch.digest),
            }],
        }),
        replicas: ReplicaId::all().map(create_entry).collect(),
    };
    file.rules_digest = file.compute_rules_digest();
    file
}
