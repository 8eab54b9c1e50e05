//! Rule 24: a delayed command must not apply to a later object with the identifier that it names.
//!
//! A command's header gives only a lower bound on the height at its call, which may be seconds too
//! low. So that height is compared with an object's creation only if the identifier was used before.

use crate::authority::{Command, CommandReply};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, VecDeque};
use vumara_protocol::InputHeader;

/// Bounds [`ReusedIdentifiers::deletions`] to 52 KiB in a snapshot.
const MAX_DELETION_COUNT: usize = 4096;

/// The identifier of a restriction, or the train of a removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ObjectId {
    Restriction(u32),
    Removal(u32),
}

/// The commands that may apply to one object.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Fence {
    min_call_height: u64,
    /// The session that created the object. Its sequence numbers already fence its earlier commands.
    exempt_session: (u32, u16, u32),
}

/// Part of the replicated state. The movement-authority implementations know no heights or sessions.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ReusedIdentifiers {
    /// Only for objects that exist.
    pub fences: BTreeMap<ObjectId, Fence>,
    /// The newest deleted objects whose identifiers are free, by ascending height of deletion.
    pub deletions: VecDeque<(ObjectId, u64)>,
    /// The height of the last entry that was evicted from `deletions`, or 0.
    pub evicted_height: u64,
    /// The last height before the rules of version 3, up to which no deletion was recorded.
    pub upgrade_height: u64,
}

fn get_session_id(header: &InputHeader) -> (u32, u16, u32) {
    (header.device.0, header.generation, header.session)
}

impl ReusedIdentifiers {
    pub fn is_empty(&self) -> bool {
        self.fences.is_empty()
            && self.deletions.is_empty()
            && self.evicted_height == 0
            && self.upgrade_height == 0
    }

    /// Records that earlier rules executed the batches up to `upgrade_height`.
    pub fn record_upgrade(&mut self, upgrade_height: u64) {
        self.upgrade_height = upgrade_height;
    }

    /// Returns whether `command`, which was called after `call_height`, may be meant for an earlier object.
    pub fn is_fenced(&self, header: &InputHeader, command: &Command, call_height: u64) -> bool {
        let object = match command {
            Command::Lift { id }
            | Command::PermitPassage {
                closure: Some(id), ..
            } => ObjectId::Restriction(id.0),
            Command::CompleteRemoval { train } | Command::ReinstateTrain { train } => {
                ObjectId::Removal(train.0)
            }
            _ => return false,
        };
        self.fences.get(&object).is_some_and(|fence| {
            // A command without a height is exempt, or an earlier client could be fenced for good.
            let has_height = header.reference_height != u64::MAX;
            let is_before_upgrade = has_height && call_height <= self.upgrade_height;
            fence.exempt_session != get_session_id(header)
                && (call_height < fence.min_call_height || is_before_upgrade)
        })
    }

    /// Records the object that `command` has created or deleted at `height`, if any.
    pub fn record_effect(
        &mut self,
        header: &InputHeader,
        (command, reply): (&Command, &CommandReply),
        height: u64,
    ) {
        match (command, reply) {
            (_, CommandReply::Imposed(summary) | CommandReply::PartlyImposed { summary, .. }) => {
                self.record_creation(ObjectId::Restriction(summary.id.0), header, height);
            }
            (Command::BeginRemoval { train }, CommandReply::Applied) => {
                self.record_creation(ObjectId::Removal(train.0), header, height);
            }
            (Command::Lift { id }, CommandReply::Applied) => {
                self.record_deletion(ObjectId::Restriction(id.0), height);
            }
            (Command::ReinstateTrain { train }, CommandReply::Applied) => {
                self.record_deletion(ObjectId::Removal(train.0), height);
            }
            _ => {}
        }
    }

    fn record_creation(&mut self, object: ObjectId, header: &InputHeader, height: u64) {
        let index = self.deletions.iter().rposition(|entry| entry.0 == object);
        let min_call_height = match index.and_then(|index| self.deletions.remove(index)) {
            Some(_) => height,
            // Any earlier object with this identifier was deleted by then.
            None => self.evicted_height,
        };
        if min_call_height > 0 || self.upgrade_height > 0 {
            let fence = Fence {
                min_call_height,
                exempt_session: get_session_id(header),
            };
            self.fences.insert(object, fence);
        }
    }

    fn record_deletion(&mut self, object: ObjectId, height: u64) {
        self.fences.remove(&object);
        self.deletions.push_back((object, height));
        if self.deletions.len() > MAX_DELETION_COUNT
            && let Some((_, evicted_height)) = self.deletions.pop_front()
        {
            self.evicted_height = evicted_height;
        }
    }
}
