//! The layout that a client's devices state in their opens.

use vumara_protocol::{LayoutTag, get_layout_tag};

use crate::DeviceHandle;

/// A recovery can lose the change to the application's layout. Trains and dispatchers are then refused
/// until it is repeated. A sensor's block has the same number in every layout of its cluster, and that
/// repetition needs its reports. So it states the initial layout instead, and so does a controller, whose
/// block keeps its switches.
pub(crate) struct StatedLayout {
    tag: LayoutTag,
    /// `tag` is known to be that of a layout that the cluster has had, in some epoch.
    pub(crate) is_verified: bool,
    /// That of the adopted manifest.
    pub(crate) initial_tag: Option<LayoutTag>,
}

impl StatedLayout {
    pub(crate) fn new(digest: &[u8; 32]) -> Self {
        Self {
            tag: get_layout_tag(digest),
            is_verified: false,
            initial_tag: None,
        }
    }

    pub(crate) fn has_digest(&self, digest: &[u8; 32]) -> bool {
        self.tag == get_layout_tag(digest)
    }

    pub(crate) fn get_tag(&self, device: DeviceHandle) -> &LayoutTag {
        match (device, &self.initial_tag) {
            (DeviceHandle::Sensor(_) | DeviceHandle::Controller(_), Some(initial_tag))
                if self.is_verified =>
            {
                initial_tag
            }
            _ => &self.tag,
        }
    }
}
