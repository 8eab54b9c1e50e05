//! Configuration changes, one at a time: dispatchers 1 and 2 both send each step's command until
//! one reply shows that the step is done.

use crate::deployment::Deployment;
use crate::railway::DISPATCHER_COUNT;
use crate::switches::iter_switch_blocks;
use crate::world::{HOST_COUNT, HostId, World};
use crate::{Effect, Micros, SECOND, Simulation};
use rand::RngExt;
use std::sync::Arc;
use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, Controllers, Encoding, Layout, Restriction,
    RestrictionId,
};
use vumara_change::{
    AddedRoles, Amendment, Chain, Change, ClusterCommand, ClusterReply, ReplicaChange,
    UpgradeChange,
};
use vumara_client::{Client, DispatcherHandle, Ticket};
use vumara_execution::STATE_VERSIONS;
use vumara_layout::{BlockDefinition, BlockLabels, LayoutChange, Succession};
use vumara_protocol::{
    AGREEMENT_QUORUM, AnswerCertificate, DeviceClass, Digest, Identity, PublicKey, REPLICA_COUNT,
    Release, ReplicaId, ReplicaMask, ScheduledUpgrade, TrialStatement,
};

/// Above the identifiers that dispatcher 0 uses.
const FIRST_CLOSURE_ID: u32 = 100;
/// How long the operator waits for a link's publication, after the old key's process has exited.
const PUBLICATION_TIMEOUT_US: Micros = SECOND;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Step {
    #[default]
    None,
    Close,
    Propose,
    Show,
    Lift,
}

/// A change's number and one of its steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ChangeStep(u32, Step);

pub(crate) struct Operator {
    step: Step,
    /// From number 1. Only the last can be unfinished.
    pub(crate) changes: Vec<Change>,
    /// After the last change.
    pub(crate) layout: Arc<Layout>,
    /// After the last change.
    pub(crate) controllers: Controllers,
    /// The longest chain that a reliable replica has executed.
    pub(crate) chain: Chain,
    /// The replica whose new key is prepared and not yet installed.
    pub(crate) replacing: ReplicaMask,
    /// By replica, the configuration that introduced its installed key.
    pub(crate) key_numbers: [u32; REPLICA_COUNT],
    /// The last replacement whose published link was copied to its replica.
    installed_number: u32,
    /// When the process of the replica in `replacing` exited.
    pub(crate) retired_at: Option<Micros>,
    /// See [`Simulation::delay_link_signatures`].
    pub(crate) are_signatures_delayed: bool,
    /// By host, the newest configuration that its process knows.
    pub(crate) known_numbers: [u32; HOST_COUNT],
}

impl Operator {
    pub(crate) fn new(deployment: &Deployment) -> Self {
        Self {
            step: Step::None,
            changes: Vec::new(),
            layout: deployment.configuration.layout.clone(),
            controllers: deployment.configuration.controllers.clone(),
            chain: Chain::new(deployment.cluster.clone()),
            replacing: ReplicaMask::default(),
            key_numbers: [0; REPLICA_COUNT],
            installed_number: 0,
            retired_at: None,
            are_signatures_delayed: false,
            known_numbers: [0; HOST_COUNT],
        }
    }

    /// Returns whether each host knows the other's key, without which they have no link.
    pub(crate) fn is_authenticated(&self, first: HostId, second: HostId) -> bool {
        [(first, second), (second, first)]
            .iter()
            .all(|(host, peer)| {
                self.known_numbers[host.index()] >= self.key_numbers[peer.replica.index()]
            })
    }

    /// Returns whether `class` is the sensor of a block that an executed change has retired. Replicas
    /// owe it no acknowledgement.
    pub(crate) fn is_retired(&self, class: DeviceClass) -> bool {
        let mut executed = self.changes.iter().take(self.chain.number() as usize);
        matches!(class, DeviceClass::Sensor(block) if executed.any(|change| change.layout.retired_blocks.contains(&BlockId(block))))
    }

    /// Returns whether an executed change has turned the control of switches on.
    pub(crate) fn has_started_control(&self) -> bool {
        let mut executed = self.changes.iter().take(self.chain.number() as usize);
        executed.any(|change| change.roles.starts_switch_control)
    }

    pub(crate) fn get_step(&self) -> ChangeStep {
        ChangeStep(self.changes.len() as u32, self.step)
    }

    pub(crate) fn has_command(&self) -> bool {
        self.step != Step::None
    }

    /// Sends the command of the current step, if there is one.
    pub(crate) fn send_command(
        &self,
        now: u64,
        client: &mut Client,
        handle: DispatcherHandle,
    ) -> Option<Ticket> {
        let change = self.changes.last()?;
        let id = RestrictionId(FIRST_CLOSURE_ID + change.amendment.number);
        let result = match self.step {
            Step::None => return None,
            Step::Close => {
                let blocks = change.layout.retired_blocks.iter().copied().collect();
                let restriction = Restriction::Closure { blocks };
                client.send_command(now, handle, &Command::Impose { id, restriction })
            }
            Step::Lift => client.send_command(now, handle, &Command::Lift { id }),
            Step::Propose => {
                client.send_cluster_command(now, handle, &ClusterCommand::split_change(change)[0])
            }
            Step::Show => {
                client.send_cluster_command(now, handle, &ClusterCommand::ShowConfiguration)
            }
        };
        Some(result.expect("no command is outstanding"))
    }

    /// Handles the answer to the command of step `answered`. Returns the change that it publishes.
    pub(crate) fn apply_answer(
        &mut self,
        answered: ChangeStep,
        certificate: &AnswerCertificate,
    ) -> Option<&Change> {
        use vumara_change::ChangeRefusal::Outdated;
        let change = self.changes.last()?;
        if answered != self.get_step() {
            return None;
        }
        let reply = ClusterReply::decode(&certificate.answer.decision);
        let is_published = matches!(reply, Ok(ClusterReply::Published { .. }));
        let is_lifted = matches!(
            CommandReply::decode(&certificate.answer.decision),
            Ok(CommandReply::Applied | CommandReply::Refused(CommandRefusal::UnknownRestriction))
        );
        self.step = match (self.step, reply) {
            (Step::Close, _) => Step::Propose,
            (Step::Lift, _) if is_lifted => Step::None,
            (Step::Lift, _) => Step::Lift,
            (
                _,
                Ok(
                    ClusterReply::Pending { .. }
                    | ClusterReply::Current { .. }
                    | ClusterReply::Refused(Outdated { .. }),
                ),
            ) => Step::Show,
            _ if is_published => Step::Lift,
            (step, _) => step,
        };
        is_published.then_some(change)
    }
}

impl World {
    /// Every change but an upgrade also adds a train.
    fn start_change(
        &mut self,
        layout: LayoutChange,
        replica: Option<ReplicaChange>,
        upgrade: Option<UpgradeChange>,
        roles: AddedRoles,
    ) {
        let (operator, deployment) = (&mut self.operator, &self.deployment);
        let next = operator.layout.apply_changes([&layout]);
        operator.layout = Arc::new(next.expect("the difference is valid"));
        let number = operator.changes.len() as u32 + 1;
        let [_, train_count, _] = deployment.cluster.roster.counts();
        let dispatcher_count =
            DISPATCHER_COUNT + operator.controllers.len() as u32 + roles.count_devices();
        let added_controllers = roles.iter_controllers(dispatcher_count);
        operator.controllers = operator
            .controllers
            .iter()
            .chain(added_controllers)
            .collect();
        let upgrade_count = operator
            .changes
            .iter()
            .flat_map(|it| &it.upgrade)
            .chain(&upgrade)
            .count();
        let amendment = Amendment {
            cluster_id: deployment.cluster.id,
            number,
            layout_digest: Digest(operator.layout.digest()),
            device_counts: [
                operator.layout.block_count(),
                train_count + number - upgrade_count as u32,
                dispatcher_count,
            ],
            parameters: deployment.configuration.parameters,
            replica,
        };
        tracing::info!(time_us = self.now, ?amendment, "change");
        operator.step = match layout.retired_blocks.is_empty() {
            true => Step::Propose,
            false => Step::Close,
        };
        operator.changes.push(Change {
            amendment,
            layout,
            roles,
            upgrade,
        });
    }

    /// Records the chain that `replica` has executed.
    pub(crate) fn record_chain(&mut self, replica: ReplicaId, chain: &Chain) {
        if self.is_correct(replica) && chain.is_ahead_of(&self.operator.chain) {
            self.operator.chain = chain.clone();
            let changes = chain.iter_links().zip(&self.operator.changes);
            let upgrades = changes.filter_map(|(link, change)| {
                Some(ScheduledUpgrade {
                    number: link.amendment.number,
                    release: change.upgrade.as_ref()?.release.clone(),
                    last_tick: link.first_tick - 1,
                })
            });
            self.upgrades.confirmed = upgrades.collect();
        }
    }
}

impl Simulation {
    /// Returns whether a change is unfinished.
    pub fn is_changing(&self) -> bool {
        let operator = &self.world.operator;
        operator.has_command() || !operator.replacing.is_empty()
    }

    /// Starts to replace the block at `position` of the line, and to add a train. The change waits
    /// until no train holds that block.
    pub fn start_layout_change(&mut self, position: u32) {
        assert!(!self.is_changing(), "a change is unfinished");
        let block: BlockId = self.fleet.railway.get_block(position);
        let layout = &self.world.operator.layout;
        let change = LayoutChange {
            retired_blocks: [block].into(),
            successions: vec![Succession {
                retired: block,
                successors: vec![BlockId(layout.block_count())],
                is_complete: true,
            }],
            added_blocks: vec![BlockDefinition {
                name: format!("added-{}", layout.block_count()),
                length_m: 400,
                links: layout.block_links(block).collect(),
                labels: BlockLabels {
                    details: layout.block_details(block),
                    ..BlockLabels::default()
                },
            }],
            ..LayoutChange::default()
        };
        let controller = self.world.operator.controllers.find_controller(block);
        let roles = AddedRoles {
            controller_blocks: Vec::from_iter(controller.map(|_| BlockId(layout.block_count()))),
            ..AddedRoles::default()
        };
        self.world.start_change(change, None, None, roles);
    }

    /// Starts to add the missing switch controllers and a train. If `starts_control`, the change also turns control on.
    pub fn start_control_change(&mut self, starts_control: bool) {
        assert!(!self.is_changing(), "a change is unfinished");
        let operator = &self.world.operator;
        let roles = AddedRoles {
            guest_count: 0,
            controller_blocks: iter_switch_blocks(&operator.layout)
                .filter(|block| operator.controllers.find_controller(*block).is_none())
                .collect(),
            starts_switch_control: starts_control,
        };
        (self.world).start_change(LayoutChange::default(), None, None, roles);
    }

    /// Starts to add a train.
    pub fn start_roster_change(&mut self) {
        assert!(!self.is_changing(), "a change is unfinished");
        self.world
            .start_change(LayoutChange::default(), None, None, AddedRoles::default());
    }

    /// Starts an upgrade, whose program has passed its trial on 5 replicas.
    pub fn start_upgrade(&mut self) {
        assert!(!self.is_changing(), "a change is unfinished");
        let configuration_number = self.world.operator.changes.len() as u32;
        let statement = TrialStatement {
            configuration_number,
            release: Release {
                program_digest: Digest(self.world.random.random()),
                version: format!("1.{configuration_number}.0"),
                state_version: *STATE_VERSIONS.end(),
            },
        };
        let sign = |replica| {
            (
                replica,
                statement.sign(&self.world.deployment.get_identity(replica)),
            )
        };
        let upgrade = UpgradeChange {
            trial_signatures: ReplicaId::all().take(AGREEMENT_QUORUM).map(sign).collect(),
            release: statement.release,
        };
        (self.world).start_change(
            LayoutChange::default(),
            None,
            Some(upgrade),
            AddedRoles::default(),
        );
    }

    /// Returns the outgoing release's last tick, if the last change is a confirmed upgrade.
    pub fn find_upgrade_tick(&self) -> Option<u64> {
        let number = self.world.operator.changes.len() as u32;
        let upgrade = self.world.upgrades.confirmed.last()?;
        (upgrade.number == number).then_some(upgrade.last_tick)
    }

    /// Keeps each replica's signature of a link from its ordering while `is_delayed`, as slow execution does.
    pub fn delay_link_signatures(&mut self, is_delayed: bool) {
        self.world.operator.are_signatures_delayed = is_delayed;
    }

    /// Starts to replace the key of `replica`, which is unreliable until it runs with the new one.
    /// Returns the old key.
    pub fn start_key_change(&mut self, replica: ReplicaId) -> Identity {
        assert!(!self.is_changing(), "a change is unfinished");
        let change = ReplicaChange {
            index: replica,
            public_key: Some(PublicKey(self.world.random.random())),
            implementation: None,
            addresses: None,
        };
        self.world.operator.replacing = ReplicaMask::of(replica);
        self.world.update_connectivity();
        self.world.start_change(
            LayoutChange::default(),
            Some(change),
            None,
            AddedRoles::default(),
        );
        self.world.deployment.get_identity(replica)
    }

    /// Restarts a replica with its new key once the link is published, or its process has exited
    /// [`PUBLICATION_TIMEOUT_US`] ago.
    pub(crate) fn install_key(&mut self) {
        let world = &mut self.world;
        let Some(amendment) = world.operator.changes.last().map(|it| &it.amendment) else {
            return;
        };
        let (number, Some((replica, key))) = (amendment.number, amendment.get_new_key()) else {
            return;
        };
        let is_published = world.operator.chain.published_number() == number;
        let is_overdue = (world.operator.retired_at)
            .is_some_and(|time| world.now >= time + PUBLICATION_TIMEOUT_US);
        let is_key_due = !world.operator.replacing.is_empty() && (is_published || is_overdue);
        let is_link_due = is_published && world.operator.installed_number < number;
        if is_key_due {
            world.deployment.replace_key(replica, &key);
            world.operator.key_numbers[replica.index()] = number;
            world.operator.replacing = ReplicaMask::default();
            world.operator.retired_at = None;
            world.count_effect(Effect::KeyChange);
        }
        for host in (self.hosts.iter_mut()).filter(|host| host.id.replica == replica) {
            if is_key_due {
                host.install_key(world);
            }
            if is_link_due {
                host.install_links(&world.operator.chain);
                world.operator.installed_number = number;
            }
        }
        if is_key_due || is_link_due {
            self.reconcile_hosts();
        }
    }
}
