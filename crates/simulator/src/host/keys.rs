//! The configuration thread: stores the published links, and fetches those that a replica missed.

use super::{Halt, Host};
use crate::deployment::Deployment;
use crate::mailbox::Mailbox;
use crate::world::World;
use crate::{Effect, MILLISECOND, Micros, Simulation, Stop};
use std::sync::Arc;
use vumara_change::{Chain, KeySchedule, Link};
use vumara_execution::read_snapshot_chain;
use vumara_protocol::{ReplicaId, ReplicaMask};

const FETCH_INTERVAL_US: Micros = 500 * MILLISECOND;
/// A connection, the request, and another one that shows that no more links follow.
const FETCH_HOP_COUNT: u64 = 6;
/// A replica that is this far behind has no quorum, and so is not ready.
const MAX_READY_LAG_HEIGHT: u64 = 20;

#[derive(Default)]
pub(super) struct LinkFetches {
    responses: Mailbox<Chain>,
    /// The peers that may have new keys.
    ahead_peers: ReplicaMask,
}

fn copy_published_links(chain: &Chain) -> Chain {
    let mut published = Chain::new(chain.get_cluster(0).clone());
    for link in (1..).map_while(|number| chain.get_signed_link(number)) {
        (published.publish_link(link.clone())).expect("the link has been verified");
    }
    published
}

impl Host {
    pub(super) fn load_schedule(&self, deployment: &Deployment) -> Arc<KeySchedule> {
        let schedule = KeySchedule::new(Chain::new(deployment.cluster.clone()));
        let own_key = Some((self.id.replica, deployment.get_key(self.id.replica)));
        let snapshot_chain = (self.disk.snapshots.values().next_back())
            .and_then(|image| read_snapshot_chain(image, &deployment.cluster));
        let pending = snapshot_chain.as_ref().filter(|chain| {
            (chain.iter_links().next_back())
                .is_some_and(|link| link.amendment.get_new_key() == own_key)
        });
        for chain in (self.installed_chain.iter().chain(&self.disk.chain)).chain(pending) {
            schedule.advance_to(chain);
        }
        schedule
    }

    /// Returns whether the installed key is current, and a process would find its link.
    pub(crate) fn has_usable_key(&self, world: &World) -> bool {
        let key_number = world.operator.key_numbers[self.id.replica.index()];
        !self.is_key_retired
            && self.load_schedule(&world.deployment).get_chain().number() >= key_number
    }

    /// Returns whether the key of the process has expired, and its disk has the link to the next one.
    fn may_retire_key(&self, world: &World) -> bool {
        let (Some(status), Some(process)) = (self.get_status(world), &self.process) else {
            return false;
        };
        let chain = process.schedule.get_chain();
        let is_own = |link: &&Link| {
            link.amendment
                .get_new_key()
                .is_some_and(|it| it.0 == self.id.replica)
        };
        (status.is_key_expired || process.execution.is_key_retired)
            && (chain.get_unpublished_link().filter(is_own))
                .is_none_or(|link| status.snapshot_height >= link.height)
    }

    /// Ends the process, whose key has no tick left.
    pub(crate) fn retire_key(&mut self, world: &mut World) {
        self.is_key_retired = true;
        world.operator.retired_at.get_or_insert(world.now);
        self.stop_process(world, Stop::Kill);
    }

    /// Stores the links that the process knows, and gives their keys to its peer links.
    pub(super) fn store_links(&mut self, world: &mut World) {
        if let Some(chain) = self.process.as_ref().map(|it| it.schedule.get_chain()) {
            let number = chain.published_number();
            world.operator.known_numbers[self.id.index()] = chain.number();
            if number > self.disk.chain.as_ref().map_or(0, Chain::number) {
                self.disk.chain = Some(copy_published_links(&chain));
            }
        }
    }

    /// Takes the responses that have arrived, and asks those of the peers with `chains` that are due.
    fn fetch_links(
        &mut self,
        world: &mut World,
        chains: &[(ReplicaId, Chain)],
        interval_us: Micros,
    ) {
        let final_height = world.safety.get_final_height();
        let is_ready = (self.get_replying_height())
            .is_some_and(|height| height + MAX_READY_LAG_HEIGHT > final_height);
        let (Some(status), Some(process)) = (self.get_status(world), &mut self.process) else {
            return;
        };
        while let Some(chain) = process.links.responses.pop_arrived(world.now) {
            if process.schedule.advance_to(&chain) {
                world.count_effect(Effect::FetchedLink);
            }
        }
        let clock = process.read_clock(world);
        let is_due =
            !is_ready && clock >= FETCH_INTERVAL_US && clock % FETCH_INTERVAL_US < interval_us;
        let ahead = status.peers.iter().filter(|peer| peer.may_have_new_keys);
        let ahead: ReplicaMask = ahead.map(|peer| peer.replica).collect();
        let prompted = ahead.difference(std::mem::replace(&mut process.links.ahead_peers, ahead));
        let own = self.id.replica;
        for (peer, chain) in chains {
            let is_served = world.is_correct(*peer) && !world.faults.disrupts_pair(*peer, own);
            if is_served && *peer != own && (is_due || prompted.contains(*peer)) {
                let arrival = world.now + FETCH_HOP_COUNT * world.draw_link_delay(*peer, own);
                process.links.responses.push_item(arrival, chain.clone());
            }
        }
    }

    /// Stops the process, so that the next one has the deployment's key.
    pub(crate) fn install_key(&mut self, world: &mut World) {
        self.stop_process(world, Stop::Kill);
        self.is_key_retired = false;
    }

    /// Gives the next process the published links of `chain`.
    pub(crate) fn install_links(&mut self, chain: &Chain) {
        self.installed_chain = Some(copy_published_links(chain));
    }
}

impl Simulation {
    /// Call it every `interval_us`.
    pub(crate) fn run_configuration_threads(&mut self, interval_us: Micros) {
        let world = &mut self.world;
        let chains: Vec<_> = (self.hosts.iter().filter(|host| host.is_running()))
            .filter_map(|host| Some((host.id.replica, host.disk.chain.clone()?)))
            .collect();
        for host in &mut self.hosts {
            if !host.is_paused {
                host.fetch_links(world, &chains, interval_us);
            }
            host.store_links(world);
        }
        for index in 0..self.hosts.len() {
            let host = &self.hosts[index];
            if !host.is_paused && host.may_retire_key(&self.world) {
                self.halt_host(index, Halt::KeyRetired);
            }
        }
    }
}
