//! Finds the controllers, holders and sensors that an event at a controlled block concerns.

use super::watches::Subject;
use super::{Context, Priority, Watcher};
use foldhash::HashSet;
use vumara_authority::{
    Authority, BlockId, Configuration, Controllers, Detection, Report, SensorState, SwitchReply,
    TrainId, TrainReply,
};
use vumara_protocol::{DeviceClass, InputRef};

/// What a block's holder knows, or has been notified of, about the proof of its segment.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Proof {
    #[default]
    Missing,
    Present,
    /// It is missing, and the block is recalled while it is clear (rule 32).
    Misaligned,
    /// The observation was too old for the holder's newest request.
    Stale,
}

#[derive(Default)]
struct SwitchWatch {
    proof: Proof,
    /// That of the controller's last report, or 0 if that preceded the watcher.
    observation_height: u64,
    /// Whether the reply to that report had no command.
    is_idle: bool,
}

/// Empty without control. No iteration order reaches a result.
#[derive(Default)]
pub(super) struct SwitchWatches {
    controllers: Controllers,
    /// By block, up to the last controlled one.
    blocks: Vec<Option<SwitchWatch>>,
    /// The blocks whose controller's newest answer is `Deferred`, until their next `Clear`.
    deferred_blocks: HashSet<BlockId>,
    outdated_blocks: Vec<(BlockId, Priority)>,
    /// See [`Watcher::record_clamps`].
    previous_clamp_count: usize,
}

impl SwitchWatches {
    /// Adds the controlled blocks of `configuration` that are missing.
    pub(super) fn grow_to(&mut self, configuration: &Configuration) {
        if configuration.controls_switches {
            self.controllers = configuration.controllers.clone();
            for (_, block) in self.controllers.iter() {
                self.blocks
                    .resize_with(self.blocks.len().max(block.index() + 1), || None);
                self.blocks[block.index()].get_or_insert_default();
            }
        }
    }

    #[inline]
    pub(super) fn has_control(&self) -> bool {
        !self.blocks.is_empty()
    }

    #[inline]
    pub(super) fn handle_reports(&mut self, reports: &[Report]) {
        if self.deferred_blocks.is_empty() {
            return;
        }
        for report in reports {
            if report.state == SensorState::Clear && self.deferred_blocks.remove(&report.block) {
                self.outdated_blocks.push((report.block, Priority::Urgent));
            }
        }
    }

    /// Records that a reply shows `block` without a stop.
    #[inline]
    pub(super) fn record_proof(&mut self, context: &Context<'_>, block: BlockId) {
        // The monitor has just read the layout's entry, and this table's is in no cache.
        if self.has_control()
            && !context.layout.block_switches(block).is_empty()
            && let Some(watch) = self.blocks.get_mut(block.index()).and_then(Option::as_mut)
        {
            watch.proof = Proof::Present;
        }
    }

    pub(super) fn drain_controllers(&mut self) -> impl Iterator<Item = (DeviceClass, Priority)> {
        (self.outdated_blocks.drain(..)).filter_map(|(block, priority)| {
            let controller = self.controllers.find_controller(block)?;
            Some((DeviceClass::Dispatcher(controller.0), priority))
        })
    }
}

impl Watcher {
    #[inline]
    pub(crate) fn prefetch_switch_report(&self, block: BlockId) {
        vumara_protocol::prefetch::prefetch_item(&self.switches.blocks, block.index());
    }

    /// Handles the held blocks in the `reply` to `input`, after [`Self::handle_description`]. Returns
    /// whether an equal reply would need no work.
    pub(super) fn handle_held_switches(
        &mut self,
        context: &Context<'_>,
        input: InputRef<'_>,
        reply: &TrainReply,
    ) -> bool {
        let mut is_repeatable = true;
        for held in (reply.authority.iter())
            .filter(|it| it.is_stopped || it.detection == Detection::Unknown)
        {
            let (block, is_granted) = (
                context.layout.segment_block(held.segment),
                self.is_granted(held.segment),
            );
            let Some(watch) = self
                .switches
                .blocks
                .get_mut(block.index())
                .and_then(Option::as_mut)
            else {
                continue;
            };
            is_repeatable = false;
            if held.is_stopped && reply.find_recalled_block() == Some(block) {
                watch.proof = Proof::Misaligned;
            } else if held.is_stopped && (is_granted || watch.proof != Proof::Misaligned) {
                watch.proof = Proof::Missing;
            }
            if held.is_stopped && is_granted {
                (self.switches.outdated_blocks).push((block, Priority::Urgent));
            } else if watch.observation_height < input.header.reference_height {
                watch.proof = Proof::Stale;
                if !self.watches.has_backlog {
                    (self.switches.outdated_blocks).push((block, Priority::Refresh));
                }
            }
        }
        is_repeatable
    }

    /// Records the clamps of `block` before a report of its controller, which can delete them.
    #[inline]
    pub(crate) fn record_clamps(&mut self, context: &Context<'_>, block: BlockId) {
        self.switches.previous_clamp_count = context.monitor.count_clamps(block);
    }

    /// Handles the `input` of the controller of `block`, whose `reply` has passed the monitor.
    pub(crate) fn handle_switch_report(
        &mut self,
        context: &Context<'_>,
        authority: &dyn Authority,
        input: InputRef<'_>,
        block: BlockId,
        observation_height: u64,
        reply: &SwitchReply,
    ) {
        let Some(watch) = self
            .switches
            .blocks
            .get_mut(block.index())
            .and_then(Option::as_mut)
        else {
            return;
        };
        (watch.observation_height, watch.is_idle) =
            (observation_height, *reply == SwitchReply::Idle);
        if context.monitor.find_holder(block).is_some() {
            self.update_proof(context, authority, block);
            self.expiries.add_block(context, block, true);
        }
        if context.monitor.count_clamps(block) != self.switches.previous_clamp_count {
            self.outdate_switch_users(context, block, Priority::Urgent);
        }
        if *reply == SwitchReply::Deferred {
            self.switches.deferred_blocks.insert(block);
            self.refresh_sensors(input, std::iter::once(block));
        } else {
            self.switches.deferred_blocks.remove(&block);
        }
    }

    /// Handles a `MoveSwitch` or `ClampSwitch` that has taken effect.
    pub(super) fn handle_switch_command(&mut self, context: &Context<'_>, block: BlockId) {
        (self.switches.outdated_blocks).push((block, Priority::Command));
        self.outdate_switch_users(context, block, Priority::Command);
    }

    /// Outdates the holder of `block`, and the trains that wait for it.
    fn outdate_switch_users(&mut self, context: &Context<'_>, block: BlockId, priority: Priority) {
        if let Some(holder) = context.monitor.find_holder(block) {
            self.watches.outdate_train(holder, priority);
        }
        (self.watches).outdate_subject(Subject::Block(block), priority);
    }

    /// Outdates the holder of `block`, if a report or its expiry has changed the proof.
    pub(super) fn update_proof(
        &mut self,
        context: &Context<'_>,
        authority: &dyn Authority,
        block: BlockId,
    ) {
        let (Some(Some(watch)), Some(holder)) = (
            self.switches.blocks.get_mut(block.index()),
            context.monitor.find_holder(block),
        ) else {
            return;
        };
        let proof = find_proof(context, authority, holder, block, watch.is_idle);
        match (std::mem::replace(&mut watch.proof, proof), proof) {
            (previous, _) if previous == proof => {}
            (Proof::Stale, Proof::Present) if self.watches.has_backlog => {}
            (Proof::Stale, Proof::Present) => self.watches.outdate_train(holder, Priority::Refresh),
            _ => self.watches.outdate_train(holder, Priority::Urgent),
        }
    }
}

/// Asks the rules whether `holder` is stopped in `block` at the batch time.
fn find_proof(
    context: &Context<'_>,
    authority: &dyn Authority,
    holder: TrainId,
    block: BlockId,
    is_idle: bool,
) -> Proof {
    let description = authority.continue_session(holder);
    match (description.authority.iter()).find(|it| context.find_block(it.segment) == Some(block)) {
        Some(held) if !held.is_stopped => Proof::Present,
        Some(held) if is_idle && context.monitor.shows_other_position(held.segment) => {
            Proof::Misaligned
        }
        _ => Proof::Missing,
    }
}
