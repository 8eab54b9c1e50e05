//! Relation storage and query operators, independent of the railway rules.
//!
//! Tuples are stored in copy-on-write pages that are allocated on first insert. A clone copies one
//! pointer per page. A lookup of any key is valid, and an absent key selects nothing.

use std::{collections::BTreeMap, marker::PhantomData, sync::Arc};

/// A dense identifier that can be the leading column of a relation.
pub trait Key: Copy {
    fn to_index(self) -> usize;
}

/// A relation `(key, value)` with at most one tuple per key.
#[derive(Clone)]
pub struct UniqueRelation<K, V, const KEYS_PER_PAGE: usize = 512> {
    pages: Vec<Option<Arc<[Option<V>; KEYS_PER_PAGE]>>>,
    key_type: PhantomData<K>,
}

impl<K, V, const KEYS_PER_PAGE: usize> Default for UniqueRelation<K, V, KEYS_PER_PAGE> {
    fn default() -> Self {
        Self {
            pages: Vec::new(),
            key_type: PhantomData,
        }
    }
}

impl<K: Key, V: Clone, const KEYS_PER_PAGE: usize> UniqueRelation<K, V, KEYS_PER_PAGE> {
    /// Returns the page index of `key` and its offset in that page.
    fn locate_key(key: K) -> (usize, usize) {
        let index = key.to_index();
        (index / KEYS_PER_PAGE, index % KEYS_PER_PAGE)
    }

    pub fn get(&self, key: K) -> Option<&V> {
        let (page_index, offset) = Self::locate_key(key);
        self.pages.get(page_index)?.as_ref()?[offset].as_ref()
    }

    pub fn prefetch_key(&self, key: K) {
        let (page_index, offset) = Self::locate_key(key);
        if let Some(Some(page)) = self.pages.get(page_index) {
            vumara_authority::prefetch_value(&page[offset]);
        }
    }

    /// Like [`Self::prefetch_key`], before a write.
    pub fn prefetch_writable_key(&self, key: K) {
        if let Some(Some(page)) = self.pages.get(Self::locate_key(key).0) {
            vumara_authority::prefetch_counts(page);
        }
        self.prefetch_key(key);
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.get(key)?;
        self.get_writable_slot(key).as_mut()
    }

    pub fn upsert(&mut self, key: K, value: V) {
        *self.get_writable_slot(key) = Some(value);
    }

    /// Upserts `tuples`, with one copy-on-write check per run of keys in the same page.
    pub fn upsert_all(&mut self, tuples: impl Iterator<Item = (K, V)>) {
        let mut tuples = tuples.peekable();
        let mut group = Vec::new();
        while let Some((key, value)) = tuples.next() {
            let (page_index, offset) = Self::locate_key(key);
            let page = self.get_writable_page(page_index);
            group.push((offset, value));
            // The cache misses of one page overlap, which those of the writes alone would not.
            while let Some((key, value)) =
                tuples.next_if(|it| Self::locate_key(it.0).0 == page_index)
            {
                let offset = Self::locate_key(key).1;
                vumara_authority::prefetch_value(&page[offset]);
                group.push((offset, value));
            }
            (group.drain(..)).for_each(|(offset, value)| page[offset] = Some(value));
        }
    }

    /// Deletes the tuple with `key` and returns its value.
    pub fn delete(&mut self, key: K) -> Option<V> {
        self.get(key)?;
        self.get_writable_slot(key).take()
    }

    fn get_writable_slot(&mut self, key: K) -> &mut Option<V> {
        let (page_index, offset) = Self::locate_key(key);
        &mut self.get_writable_page(page_index)[offset]
    }

    fn get_writable_page(&mut self, page_index: usize) -> &mut [Option<V>; KEYS_PER_PAGE] {
        while self.pages.len() <= page_index {
            self.pages.push(None);
        }
        let create_page = || Arc::new([const { None }; KEYS_PER_PAGE]);
        Arc::make_mut(self.pages[page_index].get_or_insert_with(create_page))
    }
}

/// A relation `(key, value)` with any number of distinct tuples per key, ordered by value.
#[derive(Clone)]
pub struct GroupedRelation<K, V> {
    groups: UniqueRelation<K, Arc<Vec<V>>>,
}

impl<K, V> Default for GroupedRelation<K, V> {
    fn default() -> Self {
        Self {
            groups: UniqueRelation::default(),
        }
    }
}

impl<K: Key, V: Clone + Ord> GroupedRelation<K, V> {
    pub fn prefetch_key(&self, key: K) {
        self.groups.prefetch_writable_key(key);
    }

    /// Follows [`Self::prefetch_key`], and precedes a prefetch of [`Self::select`].
    pub fn prefetch_group(&self, key: K) {
        if let Some(group) = self.groups.get(key) {
            vumara_authority::prefetch_counts(group);
            vumara_authority::prefetch_value(&**group);
        }
    }

    /// Returns the values with `key` in ascending order.
    pub fn select(&self, key: K) -> &[V] {
        self.groups.get(key).map_or(&[], |group| group)
    }

    /// Returns the least value with `key` that is at least `lower_bound`.
    pub fn select_minimum_from(&self, key: K, lower_bound: &V) -> Option<&V> {
        let group = self.select(key);
        group.get(group.partition_point(|value| value < lower_bound))
    }

    pub fn contains(&self, key: K, value: &V) -> bool {
        self.select(key).binary_search(value).is_ok()
    }

    pub fn insert(&mut self, key: K, value: V) {
        if let Err(index) = self.select(key).binary_search(&value) {
            self.get_writable_group(key).insert(index, value);
        }
    }

    pub fn delete(&mut self, key: K, value: &V) {
        match self.select(key).binary_search(value) {
            Ok(_) if self.select(key).len() == 1 => self.delete_group(key),
            Ok(index) => drop(self.get_writable_group(key).remove(index)),
            Err(_) => {}
        }
    }

    pub fn delete_group(&mut self, key: K) {
        self.groups.delete(key);
    }

    /// Replaces all tuples with `key`. `values` must be in strictly ascending order.
    pub fn replace_group(&mut self, key: K, values: &[V]) {
        if values.is_empty() {
            self.delete_group(key);
        } else {
            values.clone_into(self.get_writable_group(key));
        }
    }

    fn get_writable_group(&mut self, key: K) -> &mut Vec<V> {
        Arc::make_mut(self.groups.get_writable_slot(key).get_or_insert_default())
    }
}

/// Groups the `(key, value)` `tuples` by key, with each group's distinct values in ascending order.
pub fn group_distinct<K: Ord, V: Ord>(tuples: impl Iterator<Item = (K, V)>) -> BTreeMap<K, Vec<V>> {
    let mut groups = BTreeMap::<K, Vec<V>>::new();
    tuples.for_each(|(key, value)| groups.entry(key).or_default().push(value));
    for group in groups.values_mut() {
        group.sort_unstable();
        group.dedup();
    }
    groups
}

/// Returns the refusal of the `(rank, refusal)` tuple with the least rank, if there is one.
pub fn refuse_minimum<Rank: Ord + Copy, Refusal>(
    violations: impl IntoIterator<Item = (Rank, Refusal)>,
) -> Result<(), Refusal> {
    let minimum = violations.into_iter().min_by_key(|(rank, _)| *rank);
    minimum.map_or(Ok(()), |(_, refusal)| Err(refusal))
}

/// Applies [`refuse_minimum`] to the violated `(is_violated, refusal)` checks, ranked by index.
pub fn refuse_first<Refusal>(
    checks: impl IntoIterator<Item = (bool, Refusal)>,
) -> Result<(), Refusal> {
    let violations = (checks.into_iter().enumerate())
        .filter_map(|(rank, (is_violated, refusal))| is_violated.then_some((rank, refusal)));
    refuse_minimum(violations)
}

#[cfg(test)]
mod tests;
