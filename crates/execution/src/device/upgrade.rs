//! Serves the [`UpgradeReport`] on device connections.

use super::DeviceEndpoint;
use parking_lot::Mutex;
use std::sync::Arc;
use vumara_protocol::UpgradeReport;

/// The report that all endpoints of a replica serve. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct SharedUpgradeReport(Arc<Mutex<UpgradeReport>>);

impl SharedUpgradeReport {
    /// Changes the report of later responses.
    pub fn update_report(&self, update: impl FnOnce(&mut UpgradeReport)) {
        update(&mut self.0.lock());
    }

    pub(super) fn write_frame(&self, output: &mut Vec<u8>) {
        self.0.lock().write_frame(output);
    }
}

impl DeviceEndpoint {
    /// Serves `report` instead of an empty one.
    pub fn with_upgrade_report(mut self, report: SharedUpgradeReport) -> Self {
        self.upgrade_report = report;
        self
    }
}
