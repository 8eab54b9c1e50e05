//! Computes the state that the new epoch starts from. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use vumara_authority::{
    BlockId, Configuration, DispatcherId, Restriction, RestrictionId, RestrictionRecord, SegmentId,
    Snapshot, TrainId,
};
use vumara_change::{Amendment, ChangeLog, Link, SignedLink};
use vumara_consensus::BatchChain;
use vumara_execution::{
    Implementation, StateMachine, create_epoch_genesis, replace_snapshot_changes,
};
use vumara_protocol::{Cluster, Digest, SnapshotImage};

/// The identifiers of the stop orders start here, plus twice the epoch. Dispatchers rarely choose
/// such numbers, so a delayed `Lift` of another restriction does not hit one.
const FIRST_STOP_ORDER_ID: u32 = 4_000_000_000;
/// The identifiers of the on-sight stops start here, plus the epoch times the stride.
const FIRST_ON_SIGHT_STOP_ID: u32 = 4_100_000_000;
const ON_SIGHT_STOP_ID_STRIDE: u32 = 100_000;
/// An owner can lift its restriction alone, so lifting stop orders of 2 owners takes 2 dispatchers.
const STOP_ORDER_COUNT: usize = 2;
/// The quota that an owner needs: for its stop order, and for one that it imposes itself.
const REQUIRED_QUOTA: u32 = 2;

/// Stops the held blocks on which a train keeps a permit or passage although batches may be lost.
///
/// A lost batch may have released such a block and granted it to another train, so the permit or
/// passage must not admit `train`. Deleting it would end on-sight movement if `train` is inside.
#[derive(Clone, Debug)]
pub struct OnSightStop {
    /// The holder of the blocks.
    pub train: TrainId,
    /// One `StopBlocks` per owner of a stop order, since a new permit needs 2 dispatchers too.
    pub restrictions: Vec<RestrictionRecord>,
}

/// What stops the trains at the start of an epoch.
#[derive(Clone, Debug)]
pub struct Stops {
    /// The restrictions that stop all trains until each of them is lifted.
    pub stop_orders: Vec<RestrictionRecord>,
    /// The stops of held blocks with a permit or passage, by ascending train. Empty if no answer can be lost.
    pub on_sight_stops: Vec<OnSightStop>,
    /// The new `max_restrictions_per_dispatcher`, if these restrictions need more than the old one.
    pub raised_quota: Option<u32>,
}

/// The last state of the old epoch.
pub(super) struct RecoveredState<'a> {
    /// The track and parameters of the cluster file.
    pub initial: &'a Configuration,
    pub state: &'a StateMachine,
    /// The encoding of `state`.
    pub image: &'a SnapshotImage,
}

impl RecoveredState<'_> {
    /// Returns the genesis of `epoch`: this state with `changes`, and with all trains stopped.
    pub fn stop_trains(
        &self,
        changes: &mut ChangeLog,
        epoch: u32,
        may_have_lost_answers: bool,
    ) -> Result<(SnapshotImage, Stops)> {
        let (mut current, is_complete) =
            (self.state.configuration().clone(), !may_have_lost_answers);
        if may_have_lost_answers {
            changes.withdraw_proposals();
        }
        let raised_quota =
            choose_raised_quota(&current, &self.state.export_snapshot()?, is_complete);
        if let Some(quota) = raised_quota {
            current.parameters.max_restrictions_per_dispatcher = quota;
            self.append_parameters(changes, &current);
        }
        let image = replace_snapshot_changes(self.image, changes)?;
        let (genesis, stop_orders, on_sight_stops) =
            create_genesis((self.initial, &current), &image, epoch, is_complete)?;
        let stops = Stops {
            stop_orders,
            on_sight_stops,
            raised_quota,
        };
        Ok((genesis, stops))
    }

    /// Appends the change to the parameters of `configuration`.
    fn append_parameters(&self, changes: &mut ChangeLog, configuration: &Configuration) {
        let (cluster, batch) = (self.state.chain().current(), self.state.last_batch());
        let link = Link {
            amendment: Amendment {
                cluster_id: cluster.id,
                number: cluster.configuration_number + 1,
                layout_digest: Digest(configuration.layout.digest()),
                device_counts: cluster.roster.counts(),
                parameters: configuration.parameters,
                replica: None,
            },
            epoch: cluster.epoch,
            height: batch.height,
            first_tick: batch.view,
        };
        let signed = SignedLink::create_unsigned(link.clone(), cluster.epoch, batch.height);
        changes.append_inherited(link, signed);
    }
}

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
        state.upgrade_state()?;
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

/// Returns the genesis of `epoch`, which is `image` with all trains stopped, its stop orders and its
/// on-sight stops. `configuration` is the one that the changes in `image` make of `initial`.
/// `is_complete` states that no batch after `image` can have been answered.
pub(super) fn create_genesis(
    (initial, configuration): (&Configuration, &Configuration),
    image: &SnapshotImage,
    epoch: u32,
    is_complete: bool,
) -> Result<(SnapshotImage, Vec<RestrictionRecord>, Vec<OnSightStop>)> {
    let (mut stop_orders, mut on_sight_stops) = (Vec::new(), Vec::new());
    let genesis = create_epoch_genesis(initial, image, |snapshot| {
        if !is_complete {
            withdraw_permits(configuration, snapshot);
        }
        let unconfirmed = find_unconfirmed_blocks(configuration, snapshot, is_complete);
        let required_quota = REQUIRED_QUOTA + unconfirmed.len() as u32;
        stop_orders = choose_stop_orders(configuration, snapshot, epoch, required_quota);
        snapshot.restrictions.extend_from_slice(&stop_orders);
        snapshot.restrictions.sort_by_key(|record| record.id);
        on_sight_stops = choose_on_sight_stops(snapshot, epoch, unconfirmed, &stop_orders);
        for stop in &on_sight_stops {
            snapshot.restrictions.extend_from_slice(&stop.restrictions);
        }
        snapshot.restrictions.sort_by_key(|record| record.id);
    })?;
    ensure!(
        stop_orders.len() == STOP_ORDER_COUNT.min(configuration.dispatcher_count.max(1) as usize),
        "too few of dispatcher_count={} can own a stop order with max_restrictions_per_dispatcher={}",
        configuration.dispatcher_count,
        configuration.parameters.max_restrictions_per_dispatcher
    );
    Ok((genesis, stop_orders, on_sight_stops))
}

/// Returns a higher `max_restrictions_per_dispatcher`, if the stop orders and on-sight stops need
/// that. A halted cluster can neither lift a restriction nor raise the quota itself.
pub(super) fn choose_raised_quota(
    configuration: &Configuration,
    snapshot: &Snapshot,
    is_complete: bool,
) -> Option<u32> {
    let train_count = find_unconfirmed_blocks(configuration, snapshot, is_complete).len() as u32;
    let mut counts = count_owned_restrictions(configuration, snapshot);
    counts.sort_unstable();
    let quota = counts.iter().take(STOP_ORDER_COUNT).max()? + REQUIRED_QUOTA + train_count;
    (quota > configuration.parameters.max_restrictions_per_dispatcher).then_some(quota)
}

/// The result is indexed by dispatcher.
fn count_owned_restrictions(configuration: &Configuration, snapshot: &Snapshot) -> Vec<u32> {
    let mut counts = vec![0; configuration.dispatcher_count as usize];
    (snapshot.restrictions.iter()).for_each(|record| counts[record.owner.0 as usize] += 1);
    counts
}

fn is_on_path(configuration: &Configuration, path: &[SegmentId], block: BlockId) -> bool {
    (path.iter()).any(|segment| configuration.layout.segment_block(*segment) == block)
}

/// Withdraws every permit and passage as `WithdrawOnSight` does, and deletes every proposal. A lost
/// batch may have used or withdrawn them.
fn withdraw_permits(configuration: &Configuration, snapshot: &mut Snapshot) {
    for train in &mut snapshot.trains {
        (train.permit).retain(|block| is_on_path(configuration, &train.path, *block));
    }
    snapshot.passages.retain(|passage| {
        let path = &snapshot.trains[passage.train.0 as usize].path;
        is_on_path(configuration, path, passage.block)
    });
    snapshot.proposals.clear();
}

/// Returns, by holder, the held blocks with a permit or passage that a lost batch may have ended.
fn find_unconfirmed_blocks(
    configuration: &Configuration,
    snapshot: &Snapshot,
    is_complete: bool,
) -> BTreeMap<TrainId, BTreeSet<BlockId>> {
    let mut blocks = BTreeMap::<_, BTreeSet<_>>::new();
    if is_complete {
        return blocks;
    }
    let permits = ((0..).map(TrainId).zip(&snapshot.trains))
        .flat_map(|(train, record)| record.permit.iter().map(move |block| (train, *block)));
    let passages = snapshot.passages.iter().map(|it| (it.train, it.block));
    for (train, block) in permits.chain(passages) {
        let path = &snapshot.trains[train.0 as usize].path;
        if is_on_path(configuration, path, block) {
            blocks.entry(train).or_default().insert(block);
        }
    }
    blocks
}

/// Yields the identifiers from `first_id` on, wrapping, that no restriction in `snapshot` has.
fn iter_unused_ids(snapshot: &Snapshot, first_id: u32) -> impl Iterator<Item = RestrictionId> {
    (0..=u32::MAX)
        .map(move |offset| RestrictionId(first_id.wrapping_add(offset)))
        .filter(|id| {
            (snapshot.restrictions)
                .binary_search_by_key(id, |record| record.id)
                .is_err()
        })
}

/// Assigns unused identifiers to the first dispatchers that have `required_quota` left.
fn choose_stop_orders(
    configuration: &Configuration,
    snapshot: &Snapshot,
    epoch: u32,
    required_quota: u32,
) -> Vec<RestrictionRecord> {
    let quota = configuration.parameters.max_restrictions_per_dispatcher;
    let owners = (0..)
        .zip(count_owned_restrictions(configuration, snapshot))
        .filter(|(_, count)| count + required_quota <= quota)
        .map(|(index, _)| DispatcherId(index));
    let first_id = FIRST_STOP_ORDER_ID.wrapping_add(epoch.wrapping_mul(2));
    let ids = iter_unused_ids(snapshot, first_id);
    (owners.zip(ids).take(STOP_ORDER_COUNT))
        .map(|(owner, id)| RestrictionRecord {
            id,
            owner,
            restriction: Restriction::StopAll,
        })
        .collect()
}

/// Gives each owner of `stop_orders` one `StopBlocks` per train in `unconfirmed`.
fn choose_on_sight_stops(
    snapshot: &Snapshot,
    epoch: u32,
    unconfirmed: BTreeMap<TrainId, BTreeSet<BlockId>>,
    stop_orders: &[RestrictionRecord],
) -> Vec<OnSightStop> {
    let first_id = FIRST_ON_SIGHT_STOP_ID.wrapping_add(epoch.wrapping_mul(ON_SIGHT_STOP_ID_STRIDE));
    let mut ids = iter_unused_ids(snapshot, first_id);
    (unconfirmed.into_iter())
        .map(|(train, blocks)| OnSightStop {
            train,
            restrictions: (stop_orders.iter().zip(&mut ids))
                .map(|(stop_order, id)| RestrictionRecord {
                    id,
                    owner: stop_order.owner,
                    restriction: Restriction::StopBlocks {
                        blocks: blocks.iter().copied().collect(),
                    },
                })
                .collect(),
        })
        .collect()
}
