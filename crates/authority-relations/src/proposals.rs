//! The relation `proposes(command, dispatcher, expires_at_ms)` and rule 19.

use std::{collections::BTreeMap, sync::Arc};

use vumara_authority::{BlockId, Command, DispatcherId, Proposal, RestrictionId};

use crate::relation::GroupedRelation;

/// Proposals. A dispatcher's expired tuples are deleted when it next proposes a command.
#[derive(Clone, Default)]
pub struct Proposes {
    expiries: BTreeMap<(Arc<Command>, DispatcherId), u64>,
    pub by_dispatcher: GroupedRelation<DispatcherId, Arc<Command>>,
}

impl Proposes {
    pub fn upsert(&mut self, dispatcher: DispatcherId, command: &Command, expires_at_ms: u64) {
        let command = Arc::new(command.clone());
        self.by_dispatcher.insert(dispatcher, command.clone());
        self.expiries.insert((command, dispatcher), expires_at_ms);
    }

    /// Returns `(dispatcher, expires_at_ms)` for each proposal of `command`.
    pub fn select_command(&self, command: &Command) -> Vec<(DispatcherId, u64)> {
        let command = Arc::new(command.clone());
        let keys = (command.clone(), DispatcherId(0))..=(command, DispatcherId(u32::MAX));
        (self.expiries.range(keys))
            .map(|(&(_, dispatcher), &expires_at_ms)| (dispatcher, expires_at_ms))
            .collect()
    }

    /// Returns the proposals that are live at `time_ms`, by ascending dispatcher and command.
    pub fn select_live(&self, time_ms: u64) -> Vec<Proposal> {
        let mut proposals: Vec<_> = (self.expiries.iter())
            .filter(|&(_, &expires_at_ms)| expires_at_ms >= time_ms)
            .map(|((command, dispatcher), &expires_at_ms)| Proposal {
                dispatcher: *dispatcher,
                command: Command::clone(command),
                expires_at_ms,
            })
            .collect();
        // The sort is stable, so each dispatcher's commands stay in ascending order.
        proposals.sort_by_key(|proposal| proposal.dispatcher);
        proposals
    }

    /// Counts the proposals of `dispatcher` that are live at `time_ms`.
    pub fn count_live(&self, dispatcher: DispatcherId, time_ms: u64) -> usize {
        (self.by_dispatcher.select(dispatcher).iter())
            .filter_map(|command| self.expiries.get(&(command.clone(), dispatcher)))
            .filter(|&&expires_at_ms| expires_at_ms >= time_ms)
            .count()
    }

    /// Deletes the proposals with `expires_at_ms < min_expiry_ms`.
    pub fn delete_expired(&mut self, min_expiry_ms: u64) {
        self.expiries
            .retain(|(command, dispatcher), expires_at_ms| {
                let is_expired = *expires_at_ms < min_expiry_ms;
                if is_expired {
                    self.by_dispatcher.delete(*dispatcher, command);
                }
                !is_expired
            });
    }

    /// Deletes every dispatcher's proposal of `command`.
    pub fn delete_command(&mut self, command: &Command) {
        for (dispatcher, _) in self.select_command(command) {
            self.delete(&(Arc::new(command.clone()), dispatcher));
        }
    }

    /// Deletes every dispatcher's proposals of `PermitPassage` whose `closure` is `id`.
    pub fn delete_closure_references(&mut self, id: RestrictionId) {
        self.delete_matching_commands(|command| {
            matches!(*command, Command::PermitPassage { closure, .. } if closure == Some(id))
        });
    }

    /// Deletes every dispatcher's proposals of `ClampSwitch` for `switch`, which is `(block, switch_index)`.
    pub fn delete_clamp_references(&mut self, switch: (BlockId, u16)) {
        self.delete_matching_commands(|command| {
            matches!(*command, Command::ClampSwitch { block, switch_index, .. } if (block, switch_index) == switch)
        });
    }

    fn delete_matching_commands(&mut self, predicate: impl Fn(&Command) -> bool) {
        let keys: Vec<_> = (self.expiries.keys())
            .filter(|(command, _)| predicate(command))
            .cloned()
            .collect();
        for key in &keys {
            self.delete(key);
        }
    }

    /// Deletes the proposals of `dispatcher` whose `expires_at_ms` satisfies `predicate`.
    pub fn delete_where(&mut self, dispatcher: DispatcherId, predicate: impl Fn(u64) -> bool) {
        let keys: Vec<_> = (self.by_dispatcher.select(dispatcher).iter())
            .map(|command| (command.clone(), dispatcher))
            .filter(|key| self.expiries.get(key).copied().is_some_and(&predicate))
            .collect();
        for key in &keys {
            self.delete(key);
        }
    }

    fn delete(&mut self, key: &(Arc<Command>, DispatcherId)) {
        let (command, dispatcher) = key;
        self.by_dispatcher.delete(*dispatcher, command);
        self.expiries.remove(key);
    }
}
