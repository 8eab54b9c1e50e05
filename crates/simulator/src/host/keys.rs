//! The configuration thread: stores the published links, and fetches those that a replica missed.

use super::Host;
use crate::deployment::Deployment;
use crate::world::World;
use crate::{Effect, MILLISECOND, Micros, Simulation, Stop};
use std::sync::Arc;
use vumara_change::{Chain, KeySchedule};

const FETCH_INTERVAL_US: Micros = 500 * MILLISECOND;
/// A replica that is this far behind has no quorum, and so is not ready.
const MAX_READY_LAG_HEIGHT: u64 = 20;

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
        for chain in self.installed_chain.iter().chain(&self.disk.chain) {
            schedule.advance_to(chain);
        }
        schedule
    }

    /// Stores the links that the process knows, and gives their keys to its peer links.
    pub(super) fn store_links(&mut self, world: &mut World) {
        if let Some(chain) = self.process.as_ref().map(|it| it.schedule.get_chain()) {
            let number = chain.published_number();
            world.operator.record_known_number(self.id, number);
            if number > self.disk.chain.as_ref().map_or(0, Chain::number) {
                self.disk.chain = Some(copy_published_links(&chain));
            }
        }
    }

    /// Stops the process, so that the next one has the deployment's key and the links of `chain`.
    pub(crate) fn install_key(&mut self, world: &mut World, chain: &Chain) {
        self.stop_process(world, Stop::Kill);
        (self.is_key_retired, self.installed_chain) = (false, Some(chain.clone()));
    }
}

impl Simulation {
    /// Call it every `interval_us`.
    pub(crate) fn run_configuration_threads(&mut self, interval_us: Micros) {
        let world = &mut self.world;
        for host in &mut self.hosts {
            host.store_links(world);
        }
        let final_height = world.safety.get_final_height();
        for host in self.hosts.iter().filter(|host| !host.is_paused) {
            let is_ready = (host.get_replying_height())
                .is_some_and(|height| height + MAX_READY_LAG_HEIGHT > final_height);
            let Some(process) = (host.process.as_ref()).filter(|process| {
                let clock = process.read_clock(world);
                !is_ready && clock >= FETCH_INTERVAL_US && clock % FETCH_INTERVAL_US < interval_us
            }) else {
                continue;
            };
            for peer in self.hosts.iter().filter(|peer| peer.is_running()) {
                let (own, other) = (host.id.replica, peer.id.replica);
                let is_served = world.is_correct(other)
                    && !(world.faults.iter()).any(|fault| fault.disrupts_link(other, own));
                if let Some(chain) = peer.disk.chain.as_ref().filter(|_| is_served)
                    && process.schedule.advance_to(chain)
                {
                    world.count_effect(Effect::FetchedLink);
                }
            }
        }
    }
}
