//! Finds a device's state from the identifier in an answer.

use vumara_protocol::DeviceId;
use vumara_protocol::prefetch::prefetch_value;

use crate::DeviceHandle;

const PAGE_LENGTH: usize = 1024;

/// Maps identifiers to handles, in pages that are allocated on demand. It does not depend on the
/// roster, which a recovery can shrink.
///
/// Replicas answer in order of identifier, so a batch walks this table in order. A hash map costs
/// two cache misses per lookup instead.
#[derive(Default)]
pub(crate) struct DeviceTable {
    pages: Vec<Option<Box<[Option<DeviceHandle>; PAGE_LENGTH]>>>,
}

impl DeviceTable {
    #[inline]
    pub(crate) fn find_handle(&self, device: DeviceId) -> Option<DeviceHandle> {
        let page = self.pages.get(device.0 as usize / PAGE_LENGTH)?.as_ref()?;
        page[device.0 as usize % PAGE_LENGTH]
    }

    #[inline]
    pub(crate) fn prefetch_handle(&self, device: DeviceId) {
        if let Some(Some(page)) = self.pages.get(device.0 as usize / PAGE_LENGTH) {
            prefetch_value(&page[device.0 as usize % PAGE_LENGTH]);
        }
    }

    pub(crate) fn insert_handle(&mut self, device: DeviceId, handle: DeviceHandle) {
        let page_index = device.0 as usize / PAGE_LENGTH;
        if self.pages.len() <= page_index {
            self.pages.resize(page_index + 1, None);
        }
        let page = self.pages[page_index].get_or_insert_with(|| Box::new([None; PAGE_LENGTH]));
        page[device.0 as usize % PAGE_LENGTH] = Some(handle);
    }
}
