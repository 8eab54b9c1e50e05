//! Draws clusters with distant sites, and those whose correct replicas are unequal beside 2 liars.

use super::{FIRST_DISTANT_SEED, FIRST_UNEQUAL_SEED, Scheduler};
use crate::topology::SITE_COUNT;
use crate::{Behaviour, Config, Fault, MILLISECOND, Random, Topology};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use vumara_adversary::peer::{Obstruction, PeerFault};
use vumara_protocol::{MAX_FAULTY_COUNT, ReplicaId};

const DISTANT_SITE: usize = 3;

/// What a range of seeds changes in each drawn cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Conditions {
    Ordinary,
    /// See [`FIRST_UNEQUAL_SEED`].
    UnequalReplicas,
    /// See [`FIRST_DISTANT_SEED`].
    DistantSites,
}

impl Conditions {
    pub(crate) fn from_seed(seed: u64) -> Self {
        match seed {
            FIRST_DISTANT_SEED.. => Self::DistantSites,
            FIRST_UNEQUAL_SEED.. => Self::UnequalReplicas,
            _ => Self::Ordinary,
        }
    }

    pub(crate) fn adjust_config(self, config: &mut Config) {
        let mut random = Random::seed_from_u64(config.seed);
        random.set_stream(2);
        match self {
            Self::Ordinary => {}
            Self::UnequalReplicas => add_handicaps(config, random),
            Self::DistantSites => draw_site_delays(config, random),
        }
    }
}

/// Gives each pair of sites its own round trip of up to 150 ms, and half of the clusters 0.1% loss.
fn draw_site_delays(config: &mut Config, mut random: Random) {
    let mut topology = Topology {
        jitter_us: config.topology.jitter_us,
        loss_per_million: random.random_range(0..2) * 1_000,
        ..Topology::with_delay(0)
    };
    for first in 0..SITE_COUNT {
        for second in 0..first {
            let round_trip_ms = [5, 8, 12, 45, 50, 60, 100, 150].choose(&mut random);
            let delay_us = round_trip_ms.expect("the list is not empty") * MILLISECOND / 2;
            topology.delays_us[first][second] = delay_us;
            topology.delays_us[second][first] = delay_us;
        }
    }
    config.topology = topology;
}

/// Gives 1 or 2 correct replicas each of some handicaps: a distant site, a slow disk, a slow processor.
fn add_handicaps(config: &mut Config, mut random: Random) {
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
