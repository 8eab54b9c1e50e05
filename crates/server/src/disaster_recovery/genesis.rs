//! Computes the state that the new epoch starts from. No I/O.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use vumara_authority::{
    BlockId, Configuration, DispatcherId, Restriction, RestrictionId, RestrictionRecord, SegmentId,
    Snapshot,
};
use vumara_consensus::BatchChain;
use vumara_execution::{Implementation, StateMachine, create_epoch_genesis};
use vumara_protocol::{Cluster, SnapshotImage};

/// The identifiers of the stop orders start here, plus twice the epoch. Dispatchers rarely choose
/// such numbers, so a delayed `Lift` of another restriction does not hit one.
const FIRST_STOP_ORDER_ID: u32 = 4_000_000_000;
/// An owner can lift its restriction alone, so lifting stop orders of 2 owners takes 2 dispatchers.
const STOP_ORDER_COUNT: usize = 2;
/// The quota that an owner needs: for its stop order, and for one that it imposes itself.
const REQUIRED_QUOTA: u32 = 2;

/// Executes `chain` on `base` with every implementation, and returns the state that a majority of
/// them reach, so that a defect in one does not become the genesis.
pub(super) fn execute_chain(
    (cluster, configuration): (&Arc<Cluster>, &Configuration),
    implementations: &[Implementation],
    base: &SnapshotImage,
    chain: &BatchChain,
) -> Result<SnapshotImage> {
    let execute_with = |implementation| -> Result<SnapshotImage> {
        let mut state = StateMachine::restore(cluster, configuration, implementation, base)?;
        for batch in &chain.batches {
            state.execute_batch(batch)?;
        }
        (state.begin_checkpoint()?.run()).with_context(|| format!("{:?}", state.get_failure()))
    };
    let (mut checkpoints, mut outcomes) = (Vec::new(), Vec::new());
    for implementation in implementations {
        match execute_with(implementation) {
            Ok(image) => {
                checkpoints.push(image.checkpoint);
                let matching = checkpoints
                    .iter()
                    .filter(|other| **other == image.checkpoint);
                if 2 * matching.count() > implementations.len() {
                    return Ok(image);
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
        "no majority of the implementations reaches one state at height={} ({})",
        chain.get_tip().height,
        outcomes.join("; ")
    )
}

/// Returns the genesis of `epoch`, which is `image` with all trains stopped, and its stop orders.
/// `configuration` is the one that the changes in `image` make of `initial`. `is_complete` states
/// that no batch after `image` can have been answered.
pub(super) fn create_genesis(
    (initial, configuration): (&Configuration, &Configuration),
    image: &SnapshotImage,
    epoch: u32,
    is_complete: bool,
) -> Result<(SnapshotImage, Vec<RestrictionRecord>)> {
    let mut stop_orders = Vec::new();
    let genesis = create_epoch_genesis(initial, image, |snapshot| {
        if !is_complete {
            withdraw_permits(configuration, snapshot);
        }
        stop_orders = choose_stop_orders(configuration, snapshot, epoch);
        snapshot.restrictions.extend_from_slice(&stop_orders);
        snapshot.restrictions.sort_by_key(|record| record.id);
    })?;
    ensure!(
        stop_orders.len() == STOP_ORDER_COUNT.min(configuration.dispatcher_count.max(1) as usize),
        "too few of dispatcher_count={} can own a stop order with max_restrictions_per_dispatcher={}",
        configuration.dispatcher_count,
        configuration.parameters.max_restrictions_per_dispatcher
    );
    Ok((genesis, stop_orders))
}

/// Returns a higher `max_restrictions_per_dispatcher`, if the stop orders need that. A halted cluster
/// can neither lift a restriction nor raise the quota itself.
pub(super) fn choose_raised_quota(
    configuration: &Configuration,
    snapshot: &Snapshot,
) -> Option<u32> {
    let mut counts = count_owned_restrictions(configuration, snapshot);
    counts.sort_unstable();
    let quota = counts.iter().take(STOP_ORDER_COUNT).max()? + REQUIRED_QUOTA;
    (quota > configuration.parameters.max_restrictions_per_dispatcher).then_some(quota)
}

/// The result is indexed by dispatcher.
fn count_owned_restrictions(configuration: &Configuration, snapshot: &Snapshot) -> Vec<u32> {
    let mut counts = vec![0; configuration.dispatcher_count as usize];
    (snapshot.restrictions.iter()).for_each(|record| counts[record.owner.0 as usize] += 1);
    counts
}

/// Withdraws every permit and passage as `WithdrawOnSight` does, and deletes every proposal. A lost
/// batch may have used or withdrawn them.
fn withdraw_permits(configuration: &Configuration, snapshot: &mut Snapshot) {
    let is_on_path = |path: &[SegmentId], block: BlockId| {
        (path.iter()).any(|segment| configuration.layout.segment_block(*segment) == block)
    };
    for train in &mut snapshot.trains {
        (train.permit).retain(|block| is_on_path(&train.path, *block));
    }
    (snapshot.passages)
        .retain(|it| is_on_path(&snapshot.trains[it.train.0 as usize].path, it.block));
    snapshot.proposals.clear();
}

/// Assigns unused identifiers to the first dispatchers that stay below their quota with them.
fn choose_stop_orders(
    configuration: &Configuration,
    snapshot: &Snapshot,
    epoch: u32,
) -> Vec<RestrictionRecord> {
    let restrictions = &snapshot.restrictions;
    let quota = configuration.parameters.max_restrictions_per_dispatcher;
    let owners = (0..)
        .zip(count_owned_restrictions(configuration, snapshot))
        .filter(|(_, count)| count + REQUIRED_QUOTA <= quota)
        .map(|(index, _)| DispatcherId(index));
    let first_id = FIRST_STOP_ORDER_ID.wrapping_add(epoch.wrapping_mul(2));
    let ids = (0..=u32::MAX)
        .map(|offset| RestrictionId(first_id.wrapping_add(offset)))
        .filter(|id| {
            restrictions
                .binary_search_by_key(id, |record| record.id)
                .is_err()
        });
    (owners.zip(ids).take(STOP_ORDER_COUNT))
        .map(|(owner, id)| RestrictionRecord {
            id,
            owner,
            restriction: Restriction::StopAll,
        })
        .collect()
}
