//! An array of optional values in copy-on-write pages.

use std::sync::Arc;

const PAGE_SLOT_COUNT: usize = 256;

type Page<T> = [Option<T>; PAGE_SLOT_COUNT];

/// A page is allocated by its first write, and a clone of the array copies only pointers.
#[derive(Clone)]
pub(crate) struct PagedArray<T> {
    pages: Vec<Option<Arc<Page<T>>>>,
}

impl<T> Default for PagedArray<T> {
    fn default() -> Self {
        Self { pages: Vec::new() }
    }
}

impl<T: Clone> PagedArray<T> {
    pub fn get(&self, index: u32) -> Option<&T> {
        let page = self.pages.get(index as usize / PAGE_SLOT_COUNT)?.as_ref()?;
        page[index as usize % PAGE_SLOT_COUNT].as_ref()
    }

    /// Returns whether no slot was ever written.
    pub fn is_unused(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn prefetch_slot(&self, index: u32) {
        if let Some(Some(page)) = self.pages.get(index as usize / PAGE_SLOT_COUNT) {
            vumara_authority::prefetch_value(&page[index as usize % PAGE_SLOT_COUNT]);
        }
    }

    /// Prefetches what a write to `index` checks.
    pub fn prefetch_page(&self, index: u32) {
        if let Some(Some(page)) = self.pages.get(index as usize / PAGE_SLOT_COUNT) {
            vumara_authority::prefetch_counts(page);
        }
    }

    /// Returns the slot at `index`. Its page is first allocated, or copied if it is shared.
    pub fn get_slot(&mut self, index: u32) -> &mut Option<T> {
        let page_index = index as usize / PAGE_SLOT_COUNT;
        if page_index >= self.pages.len() {
            self.pages.resize(page_index + 1, None);
        }
        let page = self.pages[page_index]
            .get_or_insert_with(|| Arc::new([const { None }; PAGE_SLOT_COUNT]));
        &mut Arc::make_mut(page)[index as usize % PAGE_SLOT_COUNT]
    }

    pub fn insert(&mut self, index: u32, value: T) {
        *self.get_slot(index) = Some(value);
    }

    pub fn remove(&mut self, index: u32) -> Option<T> {
        self.get(index)?;
        self.get_slot(index).take()
    }

    /// Iterates over the values by ascending index.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        let pages = self.pages.iter().flatten();
        pages.flat_map(|page| page.iter().flatten())
    }
}
