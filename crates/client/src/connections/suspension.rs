//! Groups that need no connections for the time being.

use vumara_protocol::ReplicaId;

use super::Connections;
use crate::GroupId;

impl Connections {
    pub(crate) fn is_suspended(&self, group: GroupId) -> bool {
        self.groups[group.0 as usize].is_suspended
    }

    pub(crate) fn suspend_group(&mut self, group: GroupId) {
        self.groups[group.0 as usize].is_suspended = true;
        for replica in ReplicaId::all() {
            if self
                .get_channel((group, replica))
                .get_usable_stream()
                .is_some()
            {
                self.monitor.statuses[replica.index()].connected_count -= 1;
            }
            self.close_stream((group, replica));
            self.stop_dialing((group, replica));
        }
    }

    pub(crate) fn resume_group(&mut self, group: GroupId) {
        // This ends a check of the epoch.
        self.suspend_group(group);
        self.groups[group.0 as usize].is_suspended = false;
        for replica in ReplicaId::all() {
            self.schedule_attempt((group, replica), Some(0));
        }
    }
}
