//! Computes the state that the new epoch starts from. No I/O.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use vumara_authority::{BlockId, Configuration, Recovery, Restriction, RestrictionId, TrainId};
use vumara_change::ChangeLog;
use vumara_consensus::BatchChain;
use vumara_execution::{Implementation, StateMachine, replace_snapshot_changes};
use vumara_protocol::{Cluster, DeviceId, SnapshotImage};

/// Stops the held blocks on which a train keeps a permit or passage although batches may be lost.
///
/// A lost batch may have released such a block and granted it to another train, so the permit or
/// passage must not admit `train`. Deleting it would end on-sight movement if `train` is inside.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OnSightStop {
    /// The holder of the blocks.
    pub train: TrainId,
    /// The `StopBlocks` restriction.
    pub id: RestrictionId,
    /// Its blocks.
    pub blocks: Vec<BlockId>,
}

/// What stops the trains at the start of an epoch. Lifting each restriction needs two dispatchers.
#[derive(Clone, Debug)]
pub struct Stops {
    /// The `StopAll` restriction.
    pub stop_order: RestrictionId,
    /// The stops of held blocks with a permit or passage, by ascending train. Empty if no answer can be lost.
    pub on_sight_stops: Vec<OnSightStop>,
    /// The restrictions of earlier recoveries that nobody has lifted.
    pub earlier_stops: Vec<RestrictionId>,
}

/// The last state of the old epoch.
pub(super) struct RecoveredState<'a> {
    /// The track and parameters of the cluster file.
    pub initial: &'a Configuration,
    pub state: &'a StateMachine,
    /// The encoding of `state`.
    pub image: &'a SnapshotImage,
    /// The lowest valid key generation of some devices.
    pub generations: &'a [(DeviceId, u16)],
}

impl RecoveredState<'_> {
    /// Returns the genesis of `recovery.epoch`: this state with `changes`, and with all trains stopped.
    pub fn stop_trains(
        &self,
        changes: &mut ChangeLog,
        recovery: Recovery,
    ) -> Result<(SnapshotImage, Stops)> {
        let (cluster, implementations) = (
            self.state.chain().get_cluster(0),
            Implementation::list_all(),
        );
        let restore_state = |implementation: &_, image: &_| {
            StateMachine::restore(cluster, self.initial, implementation, image)
        };
        let height = self.state.last_batch().height;
        let (genesis, implementation) = find_majority_image(&implementations, height, |it| {
            let mut state = restore_state(it, self.image)?;
            state.raise_generations(self.generations)?;
            Ok(state.create_epoch_genesis(recovery)?)
        })?;
        let stops = list_stops(&restore_state(implementation, &genesis)?, recovery.epoch)?;
        if recovery.may_have_lost_answers {
            changes.withdraw_proposals();
        }
        Ok((replace_snapshot_changes(&genesis, changes)?, stops))
    }
}

/// Returns the restrictions of `genesis` that the recovery to `epoch` has imposed.
fn list_stops(genesis: &StateMachine, epoch: u32) -> Result<Stops> {
    let snapshot = genesis.export_snapshot()?;
    let holders = snapshot.list_holders(&genesis.configuration().layout);
    let (mut stop_order, mut on_sight_stops) = (None, Vec::new());
    // Their identifiers descend.
    let records = snapshot.restrictions.iter().rev();
    for record in records.filter(|record| record.creation.serial.epoch == epoch) {
        let id = record.id;
        if let Restriction::StopBlocks { blocks } = &record.restriction {
            let holder = holders[blocks[0].index()]
                .context("a block that is held on sight has no holder")?;
            on_sight_stops.push(OnSightStop {
                train: holder.train,
                id,
                blocks: blocks.clone(),
            });
        } else {
            stop_order = Some(id);
        }
    }
    Ok(Stops {
        stop_order: stop_order.context("the genesis has no stop order")?,
        on_sight_stops,
        earlier_stops: Vec::from_iter(
            (snapshot.restrictions.iter().rev())
                .filter(|it| it.owner == Recovery::OWNER && it.creation.serial.epoch != epoch)
                .map(|it| it.id),
        ),
    })
}

/// Executes `chain` on `base`. A state of an earlier release keeps its version, so that more batches
/// of that release can follow.
pub(super) fn execute_chain(
    cluster: &Arc<Cluster>,
    configuration: &Configuration,
    implementations: &[Implementation],
    base: &SnapshotImage,
    chain: &BatchChain,
) -> Result<SnapshotImage> {
    let (image, _) =
        find_majority_image(implementations, chain.get_tip().height, |implementation| {
            let mut state = StateMachine::restore(cluster, configuration, implementation, base)?;
            for batch in &chain.batches {
                state.execute_batch(batch)?;
            }
            encode_state(&state)
        })?;
    Ok(image)
}

/// Converts the last state of the old epoch to the current version.
pub(super) fn upgrade_image(
    cluster: &Arc<Cluster>,
    configuration: &Configuration,
    image: &SnapshotImage,
) -> Result<SnapshotImage> {
    let height = image.checkpoint.batch.height;
    let upgrade_with = |implementation: &Implementation| {
        let mut state = StateMachine::restore(cluster, configuration, implementation, image)?;
        state.upgrade_state()?;
        encode_state(&state)
    };
    Ok(find_majority_image(&Implementation::list_all(), height, upgrade_with)?.0)
}

fn encode_state(state: &StateMachine) -> Result<SnapshotImage> {
    (state.begin_checkpoint()?.run()).with_context(|| format!("{:?}", state.get_failure()))
}

/// Returns the state that a majority of `implementations` reach at `height`, and one of them, so
/// that a defect in one does not become the genesis.
fn find_majority_image(
    implementations: &[Implementation],
    height: u64,
    execute_with: impl Fn(&Implementation) -> Result<SnapshotImage>,
) -> Result<(SnapshotImage, &Implementation)> {
    let (mut checkpoints, mut outcomes) = (Vec::new(), Vec::new());
    for implementation in implementations {
        match execute_with(implementation) {
            Ok(image) => {
                checkpoints.push(image.checkpoint);
                let matching = checkpoints
                    .iter()
                    .filter(|other| **other == image.checkpoint);
                if 2 * matching.count() > implementations.len() {
                    return Ok((image, implementation));
                }
                outcomes.push(format!(
                    "{implementation:?}: root={}",
                    image.checkpoint.root
                ));
            }
            Err(error) => outcomes.push(format!("{implementation:?}: {error:#}")),
        }
    }
    bail!(
        "no majority of the implementations reaches one state at height={height} ({})",
        outcomes.join("; ")
    )
}
