//! Lists for a few of many dense indexes, with a lookup that needs no search.

#[derive(Clone)]
pub(crate) struct SparseLists<Item> {
    /// By index: one more than the position in `lists`, or 0. It ends with the last list.
    positions: Vec<u32>,
    lists: Vec<Box<[Item]>>,
}

impl<Item> Default for SparseLists<Item> {
    fn default() -> Self {
        Self {
            positions: Vec::new(),
            lists: Vec::new(),
        }
    }
}

impl<Item> SparseLists<Item> {
    pub(crate) fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    /// Returns an empty list for any `index` that has none.
    #[inline]
    pub(crate) fn get_list(&self, index: usize) -> &[Item] {
        match self.positions.get(index) {
            None | Some(0) => &[],
            Some(&position) => &self.lists[position as usize - 1],
        }
    }

    #[inline]
    pub(crate) fn prefetch_position(&self, index: usize) {
        self.positions
            .get(index)
            .into_iter()
            .for_each(crate::prefetch_value);
    }

    /// Follows [`Self::prefetch_position`].
    #[inline]
    pub(crate) fn prefetch_length(&self, index: usize) {
        if let Some(&position @ 1..) = self.positions.get(index) {
            crate::prefetch_value(&self.lists[position as usize - 1]);
        }
    }

    /// Stores `list` unless it is empty.
    pub(crate) fn insert_list(&mut self, index: usize, list: Vec<Item>) {
        if !list.is_empty() {
            self.lists.push(list.into());
            self.positions
                .resize(self.positions.len().max(index + 1), 0);
            self.positions[index] = self.lists.len() as u32;
        }
    }
}
