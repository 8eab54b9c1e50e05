//! Divides a large history into passes, so that only one is in memory at a time.
//!
//! An answer to a train depends only on the commands, on the blocks that the train names, and on the
//! other trains that name those. So each group of trains and sensors that are connected in this way
//! can be checked without the others. Everything that a command's own answer depends on is one group.
//!
//! A history above 128 MiB is checked in passes of whole groups, each of which takes about 1 GiB.
//! The largest group sets the peak, at about 8 times its recorded bytes. A history that does not
//! start at genesis, spans a change or has a `ListTrains` is one group. Each pass bounds the times
//! of batches by its own inputs and those of earlier passes.

use crate::{Event, Header};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use vumara_authority::{
    BlockId, Command, Encoding, Request, Restriction, SegmentId, TrainId, TrainReply,
};
use vumara_protocol::{DeviceClass, DeviceId, InputKind};

use super::paths;

/// How many events of a sensor take as much memory as one of a train or a controller.
const TRAIN_EVENT_WEIGHT: u64 = 8;

/// Streams share the bits of a mask, which can only add streams to a pass.
fn get_stream_bit(stream_index: usize) -> u64 {
    1 << (stream_index % u64::BITS as usize)
}

/// Assigns each sensor and train to a pass. The first pass has what the commands depend on.
pub(super) struct Passes {
    /// By device. Empty if there is only one pass.
    indexes: Vec<u32>,
    /// Per pass: the streams that have its events.
    stream_masks: Vec<u64>,
}

impl Passes {
    pub fn create_single() -> Self {
        Self {
            indexes: Vec::new(),
            stream_masks: vec![u64::MAX],
        }
    }

    pub fn count_passes(&self) -> usize {
        self.stream_masks.len()
    }

    pub fn has_device(&self, pass_index: usize, device: DeviceId) -> bool {
        (self.indexes.get(device.0 as usize)).is_none_or(|&it| it as usize == pass_index)
    }

    pub fn has_stream(&self, pass_index: usize, stream_index: usize) -> bool {
        self.stream_masks[pass_index] & get_stream_bit(stream_index) != 0
    }
}

struct Node {
    /// A lower device of the same group, or the device itself if it is the group's root.
    parent: AtomicU32,
    weight: AtomicU64,
    stream_mask: AtomicU64,
}

/// A disjoint-set forest over the devices, which many threads fill at once.
pub(super) struct DeviceGroups<'a> {
    header: &'a Header,
    nodes: Vec<Node>,
    /// Whether an answer to a command may depend on every device.
    is_indivisible: AtomicBool,
}

impl<'a> DeviceGroups<'a> {
    /// Returns `None` if state that the history does not show, or a change, may connect any devices.
    pub fn new(header: &'a Header) -> Option<Self> {
        let is_divisible = header.starts_at_genesis
            && header.changes.is_empty()
            && header.roster.dispatcher_count > 0;
        let create_node = |device| Node {
            parent: AtomicU32::new(device),
            weight: AtomicU64::new(0),
            stream_mask: AtomicU64::new(0),
        };
        is_divisible.then(|| Self {
            header,
            nodes: (0..header.roster.device_count()).map(create_node).collect(),
            is_indivisible: AtomicBool::new(false),
        })
    }

    /// The first dispatcher stands for all commands.
    fn get_command_device(&self) -> DeviceId {
        (self.header.roster.get_device_id(DeviceClass::Dispatcher(0))).expect("`new` requires one")
    }

    fn find_root(&self, mut device: u32) -> u32 {
        loop {
            let link = &self.nodes[device as usize].parent;
            let parent = link.load(Relaxed);
            let grandparent = self.nodes[parent as usize].parent.load(Relaxed);
            if parent == grandparent {
                return parent;
            }
            link.store(grandparent, Relaxed);
            device = grandparent;
        }
    }

    /// Does nothing if `other` does not exist.
    fn join_groups(&self, device: DeviceId, other: DeviceClass) {
        let Some(other) = self.header.roster.get_device_id(other) else {
            return;
        };
        loop {
            let roots = [device, other].map(|it| self.find_root(it.0));
            let (low, high) = (roots[0].min(roots[1]), roots[0].max(roots[1]));
            let link = &self.nodes[high as usize].parent;
            if low == high || link.compare_exchange(high, low, Relaxed, Relaxed).is_ok() {
                return;
            }
        }
    }

    fn join_segments(&self, train: DeviceId, segments: impl Iterator<Item = SegmentId>) {
        let layout = &self.header.layout;
        for segment in segments.filter(|it| layout.contains_segment(*it)) {
            self.join_groups(train, DeviceClass::Sensor(layout.segment_block(segment).0));
        }
    }

    /// Adds what `command` names to the commands' group, unless its answer and its effect on one
    /// train are both independent of every other device.
    fn add_command(&self, command: &Command) {
        let (trains, blocks): ([Option<TrainId>; 2], &[BlockId]) = match command {
            Command::WithSerial { command, .. } => return self.add_command(command),
            Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
                match restriction {
                    Restriction::Closure { blocks } => ([None; 2], blocks),
                    _ => return,
                }
            }
            Command::Lift { .. }
            | Command::RevokeKeys { .. }
            | Command::ListRestrictions { .. }
            | Command::ListRestrictionDetails { .. }
            | Command::ListReasons { .. }
            | Command::ListProposals { .. }
            | Command::ShowRestriction { .. } => return,
            Command::WithdrawOnSight { train }
            | Command::BeginRemoval { train }
            | Command::CompleteRemoval { train }
            | Command::ReinstateTrain { train }
            | Command::ShowTrain { train }
            | Command::ShowTrainDetails { train }
            | Command::ShowTrainHolding { train }
            | Command::WithdrawPermit { train }
            | Command::WithdrawPassages { train }
            | Command::NameTrain { train, .. }
            | Command::ListPassages { train }
            | Command::WithdrawYield { train } => ([Some(*train), None], &[]),
            Command::ShowBlock { block }
            | Command::ShowSwitches { block }
            | Command::MoveSwitch { block, .. }
            | Command::ClampSwitch { block, .. } => ([None; 2], std::slice::from_ref(block)),
            Command::PermitOnSight { train, blocks } => ([Some(*train), None], blocks),
            Command::PermitPassage {
                train,
                blocks,
                giver,
                ..
            } => ([Some(*train), *giver], blocks),
            Command::Yield {
                train,
                block,
                leader,
            } => ([Some(*train), *leader], std::slice::from_ref(block)),
            _ => return self.is_indivisible.store(true, Relaxed),
        };
        let trains = trains.iter().flatten().map(|it| DeviceClass::Train(it.0));
        for device in trains.chain(blocks.iter().map(|it| DeviceClass::Sensor(it.0))) {
            self.join_groups(self.get_command_device(), device);
        }
    }

    pub fn add_event(&self, stream_index: usize, event: &Event<'_>) {
        let device = event.get_device();
        let Some(class) = self.header.roster.classify_device(device) else {
            return;
        };
        let controlled_block = self.header.find_controlled_block(device);
        let is_large = controlled_block.is_some() || matches!(class, DeviceClass::Train(_));
        let node = &self.nodes[device.0 as usize];
        (node.weight).fetch_add(if is_large { TRAIN_EVENT_WEIGHT } else { 1 }, Relaxed);
        if node.stream_mask.load(Relaxed) & get_stream_bit(stream_index) == 0 {
            (node.stream_mask).fetch_or(get_stream_bit(stream_index), Relaxed);
        }
        if let Some(block) = controlled_block {
            return self.join_groups(device, DeviceClass::Sensor(block.0));
        }
        match (class, event) {
            (DeviceClass::Train(_), Event::Input { payload, .. }) => {
                if let Ok(request) = Request::decode(payload) {
                    self.join_segments(device, paths::get_path(&request).iter().copied());
                }
            }
            (DeviceClass::Train(_), Event::Certificate { certificate, .. }) => {
                if let Ok(reply) = TrainReply::decode(&certificate.answer.decision) {
                    self.join_segments(device, reply.authority.iter().map(|it| it.segment));
                }
            }
            (
                DeviceClass::Dispatcher(_),
                Event::Input {
                    header, payload, ..
                },
            ) => {
                self.join_groups(self.get_command_device(), class);
                if let (InputKind::Command, Ok(command)) = (header.kind, Command::decode(payload)) {
                    self.add_command(&command);
                }
            }
            (DeviceClass::Dispatcher(_), _) => self.join_groups(self.get_command_device(), class),
            _ => {}
        }
    }

    /// Fills about `pass_count` passes of equal weight with whole groups, if that is possible.
    pub fn plan_passes(self, pass_count: usize) -> Option<Passes> {
        if self.is_indivisible.load(Relaxed) {
            return None;
        }
        let roots = Vec::from_iter((0..self.nodes.len()).map(|it| self.find_root(it as u32)));
        let mut weights = vec![0; roots.len()];
        for (&root, node) in roots.iter().zip(&self.nodes) {
            weights[root as usize] += node.weight.load(Relaxed);
        }
        let max_weight = weights.iter().sum::<u64>() / pass_count as u64;
        let command_root = roots[self.get_command_device().0 as usize];
        let mut pass_weight = std::mem::take(&mut weights[command_root as usize]);
        let mut passes = Passes {
            indexes: vec![0; roots.len()],
            stream_masks: vec![0],
        };
        // A root precedes the other devices of its group.
        for (device, (&root, &weight)) in roots.iter().zip(&weights).enumerate() {
            if weight > 0 {
                if pass_weight > 0 && pass_weight + weight > max_weight {
                    passes.stream_masks.push(0);
                    pass_weight = 0;
                }
                pass_weight += weight;
                passes.indexes[device] = passes.count_passes() as u32 - 1;
            }
            let index = passes.indexes[root as usize];
            passes.indexes[device] = index;
            passes.stream_masks[index as usize] |= self.nodes[device].stream_mask.load(Relaxed);
        }
        Some(passes)
    }
}
