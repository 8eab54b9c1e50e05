//! Draws clusters whose correct replicas are unequal, beside 2 liars that attack progress.

use super::Scheduler;
use crate::{Behaviour, Config, Fault, MILLISECOND, Micros, Random, SECOND, Topology};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use vumara_adversary::peer::{Obstruction, PeerFault};
use vumara_protocol::{MAX_FAULTY_COUNT, ReplicaId};

const DISTANT_SITE: usize = 3;

/// Returns the bound that `docs/design.md` states for liars beside unequal replicas.
fn compute_wait_limit(config: &Config) -> Micros {
    let sync_us = config.sync_us + config.extra_sync_us.iter().max().unwrap_or(&0);
    SECOND + 12 * (config.topology.compute_max_delay() + sync_us)
}

/// Gives 1 or 2 correct replicas each of some handicaps: a distant site, a slow disk, a slow processor.
pub(super) fn add_handicaps(config: &mut Config) {
    let mut random = Random::seed_from_u64(config.seed);
    random.set_stream(2);
    config.faulty = (ReplicaId::all()
        .sample(&mut random, MAX_FAULTY_COUNT)
        .into_iter())
    .collect();
    let (correct, kinds) = (config.faulty.complement(), random.random_range(1..8));
    let mut draw_handicap = |values: &[u64]| {
        let count = *[1, 1, 2]
            .choose(&mut random)
            .expect("the list is not empty");
        let value = *values.choose(&mut random).expect("the list is not empty");
        (correct.iter().sample(&mut random, count), value)
    };
    if kinds & 1 != 0 {
        let (replicas, delay_ms) = draw_handicap(&[15, 30, 50, 75]);
        let near_delay_us = config.topology.delays_us[0][1];
        config.topology = Topology {
            sites: [0, 0, 1, 1, 2, 2, 0],
            jitter_us: config.topology.jitter_us,
            ..Topology::with_delay(near_delay_us)
        };
        for site in 0..DISTANT_SITE {
            config.topology.delays_us[site][DISTANT_SITE] = delay_ms * MILLISECOND;
            config.topology.delays_us[DISTANT_SITE][site] = delay_ms * MILLISECOND;
        }
        for replica in replicas {
            config.topology.sites[replica.index()] = DISTANT_SITE;
        }
    }
    if kinds & 2 != 0 {
        let (replicas, sync_ms) = draw_handicap(&[10, 20, 50]);
        for replica in replicas {
            config.extra_sync_us[replica.index()] = sync_ms * MILLISECOND;
        }
    }
    if kinds & 4 != 0 {
        let (replicas, factor) = draw_handicap(&[2, 4, 8]);
        config.processor_percent = 100;
        for replica in replicas {
            config.processor_slowdowns[replica.index()] = factor;
        }
    }
    config.deadline_us = compute_wait_limit(config);
}

impl Scheduler {
    /// Lets both liars attack progress until the end.
    pub(super) fn begin_obstruction(&mut self) {
        let variant = self.draw_variant(Obstruction::VARIANTS);
        self.simulation.begin_fault(Fault::Byzantine {
            replicas: self.faulty,
            behaviour: Behaviour::Peer(PeerFault::Obstruction(variant)),
        });
    }
}
