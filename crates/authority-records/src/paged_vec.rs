//! A vector with copy-on-write pages.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use vumara_authority::{prefetch_counts, prefetch_value};

/// A clone copies one pointer per `PAGE_LENGTH` elements. A write copies its page if it is shared.
#[derive(Clone)]
pub struct PagedVec<T, const PAGE_LENGTH: usize> {
    pages: Vec<Arc<[T; PAGE_LENGTH]>>,
    length: usize,
}

impl<T: Default, const PAGE_LENGTH: usize> PagedVec<T, PAGE_LENGTH> {
    /// Creates `length` default elements.
    pub fn new(length: usize) -> Self {
        let mut vector = Self {
            pages: Vec::new(),
            length: 0,
        };
        vector.grow_to(length);
        vector
    }

    /// Appends default elements up to `length`, which must not be below the current length.
    pub fn grow_to(&mut self, length: usize) {
        let default_page = Arc::new(std::array::from_fn(|_| T::default()));
        self.pages
            .resize(length.div_ceil(PAGE_LENGTH), default_page);
        self.length = length;
    }

    /// Prefetches what a write to `index` reads.
    pub fn prefetch_write(&self, index: usize) {
        prefetch_counts(&self.pages[index / PAGE_LENGTH]);
        prefetch_value(&self[index]);
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        (0..self.length).map(|index| &self[index])
    }
}

impl<T, const PAGE_LENGTH: usize> Index<usize> for PagedVec<T, PAGE_LENGTH> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.pages[index / PAGE_LENGTH][index % PAGE_LENGTH]
    }
}

impl<T: Clone, const PAGE_LENGTH: usize> IndexMut<usize> for PagedVec<T, PAGE_LENGTH> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut Arc::make_mut(&mut self.pages[index / PAGE_LENGTH])[index % PAGE_LENGTH]
    }
}
