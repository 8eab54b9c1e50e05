//! Finds a device's state from the identifier in an answer.

use vumara_protocol::DeviceId;

const PAGE_LENGTH: usize = 1024;
const ABSENT: u32 = u32::MAX;

/// Maps identifiers to indexes, in pages that are allocated on demand.
///
/// Replicas answer in order of identifier, so a batch walks this table in order. A hash map costs
/// two cache misses per lookup instead.
#[derive(Default)]
pub(crate) struct DeviceTable {
    pages: Vec<Option<Box<[u32; PAGE_LENGTH]>>>,
}

impl DeviceTable {
    #[inline]
    pub(crate) fn get_index(&self, device: DeviceId) -> Option<usize> {
        let page = self.pages.get(device.0 as usize / PAGE_LENGTH)?.as_ref()?;
        let index = page[device.0 as usize % PAGE_LENGTH];
        (index != ABSENT).then_some(index as usize)
    }

    /// `device` must be absent.
    pub(crate) fn insert_index(&mut self, device: DeviceId, index: u32) {
        let page_index = device.0 as usize / PAGE_LENGTH;
        if self.pages.len() <= page_index {
            self.pages.resize(page_index + 1, None);
        }
        let page = self.pages[page_index].get_or_insert_with(|| Box::new([ABSENT; PAGE_LENGTH]));
        page[device.0 as usize % PAGE_LENGTH] = index;
    }
}
