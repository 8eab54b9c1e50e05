//! Checks that a disaster recovery from 3 intact disks would reach every certified answer.

use crate::{Check, Random, Simulation};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use vumara_change::{Chain, KeySchedule};
use vumara_consensus::{BatchChain, Evidence, MissingHistory};
use vumara_execution::{ExecutionError, Implementation, StateMachine};
use vumara_protocol::{BatchId, MATCH_QUORUM, ReplicaId, ReplicaMask, SnapshotImage};

/// One periodic check in this many tries a recovery.
const MEAN_CHECK_COUNT: u32 = 8;

impl Simulation {
    /// Call it periodically. It has its own random numbers, so it changes no schedule.
    pub(crate) fn sample_recovery(&mut self) {
        let mut random = Random::seed_from_u64(self.world.config.seed);
        random.set_stream(self.world.now + 2);
        // Before the first batch there is nothing to recover, and no tick is pruned.
        if self.get_final_batch().height > 0 && random.random_ratio(1, MEAN_CHECK_COUNT) {
            let intact = ReplicaId::all().filter(|replica| self.is_disk_intact(*replica));
            let survivors = intact.sample(&mut random, MATCH_QUORUM);
            if survivors.len() == MATCH_QUORUM
                && let Err(cause) = self.check_recovery(&survivors)
            {
                let message = format!("survivors={survivors:?}: {cause}");
                self.world.add_violation(Check::Recovery, message);
            }
        }
    }

    fn is_disk_intact(&self, replica: ReplicaId) -> bool {
        let disk = &self.hosts[replica.index()].disk;
        self.world.is_correct(replica)
            && !(disk.pending_upgrade.as_ref()).is_some_and(|record| record.is_history_lost)
            && !self.world.safety.find_damaged().contains(replica)
            && !disk.has_lost_history()
    }

    fn check_recovery(&self, survivors: &[ReplicaId]) -> Result<(), String> {
        match self.recover_chain(survivors, self.world.safety.faulty)? {
            (_, chain, None) => self.check_certified_answers(&chain),
            (_, _, Some(missing)) => Err(missing.to_string()),
        }
    }

    /// Returns the last state that a recovery from `survivors` reaches, whatever it loses.
    pub(crate) fn recover_state(&self, survivors: &[ReplicaId]) -> Result<StateMachine, String> {
        let (base, chain, _) = self.recover_chain(survivors, ReplicaMask::default())?;
        (self.execute_chain(base, &chain)).map_err(|it| it.to_string())
    }

    /// Recovers from the disks of `survivors`, and those of the `faulty` replicas. Like
    /// `vumara recover`, it starts with the links that those disks store, and repeats while the
    /// recovered state knows a further one.
    fn recover_chain(
        &self,
        survivors: &[ReplicaId],
        faulty: ReplicaMask,
    ) -> Result<(&SnapshotImage, BatchChain, Option<MissingHistory>), String> {
        let deployment = &self.world.deployment;
        let disks: Vec<_> = (self.hosts.iter())
            .filter(|it| survivors.contains(&it.id.replica) || faulty.contains(it.id.replica))
            .map(|host| &host.disk)
            .collect();
        let schedule = KeySchedule::new(Chain::new(deployment.cluster.clone()));
        for chain in disks.iter().filter_map(|disk| disk.chain.as_ref()) {
            schedule.advance_to(chain);
        }
        loop {
            let cluster = schedule.create_ordering_cluster(None);
            let mut evidence = Evidence::new(&cluster);
            for disk in &disks {
                evidence.add_survivor(disk.select_records(|tick| tick.is_none()).cloned());
            }
            let records =
                (disks.iter()).flat_map(|it| it.upgrade.iter().chain(&it.pending_upgrade));
            let upgraded_images: Vec<_> = records
                .filter(|record| evidence.add_upgrade(&record.certificate).is_ok())
                .filter_map(|record| record.snapshot.as_ref())
                .collect();
            let snapshots: BTreeMap<_, _> = (disks.iter().flat_map(|disk| disk.snapshots.values()))
                .chain(upgraded_images)
                .filter(|image| evidence.is_certified(&image.checkpoint))
                .chain([&deployment.genesis])
                .map(|image| (image.checkpoint.batch, image))
                .collect();
            let chain = evidence.find_chain(&snapshots.keys().copied().collect());
            let mut chain = (chain.map_err(|it| it.to_string())?).ok_or("no batch is reachable")?;
            // A log holds thousands of ticks, and only those after the certified batches have an effect.
            let tip_tick = Some(chain.get_tip().tick);
            let records = disks
                .iter()
                .flat_map(|disk| disk.select_records(move |tick| tick > tip_tick));
            evidence.add_survivor(records.cloned());
            let missing = (evidence.extend_chain(&mut chain, &[], survivors.len()))
                .map_err(|it| it.to_string())?;
            // Execution is slow, and is needed only if a replica has executed a link that `schedule` lacks.
            let number = schedule.get_chain().number();
            if number < self.world.operator.chain.number() {
                let state = (self.execute_chain(snapshots[&chain.base], &chain))
                    .map_err(|it| it.to_string())?;
                if state.chain().number() > number && schedule.advance_to(state.chain()) {
                    continue;
                }
            }
            return Ok((snapshots[&chain.base], chain, missing));
        }
    }

    fn execute_chain(
        &self,
        base: &SnapshotImage,
        chain: &BatchChain,
    ) -> Result<StateMachine, ExecutionError> {
        let deployment = &self.world.deployment;
        let mut state = StateMachine::restore(
            &deployment.cluster,
            &deployment.configuration,
            &Implementation::list_all()[0],
            base,
        )?;
        for batch in &chain.batches {
            state.execute_batch(batch)?;
        }
        Ok(state)
    }

    fn check_certified_answers(&self, chain: &BatchChain) -> Result<(), String> {
        let height = self.answers().iter().map(|answer| answer.height).max();
        let Some(height) = height.filter(|height| *height > chain.base.height) else {
            return Ok(());
        };
        let mut batches = chain.batches.iter().map(|batch| batch.id());
        let actual = batches.find(|batch: &BatchId| batch.height == height);
        let expected = self.world.safety.get_batch(height);
        match actual == expected {
            true => Ok(()),
            false => Err(format!(
                "an answer of {expected:?} is certified, but the recovery has {actual:?}"
            )),
        }
    }
}
