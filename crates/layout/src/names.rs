//! Compact storage and lookup for millions of names.

use std::hash::{BuildHasher, RandomState};

use crate::LayoutError;

/// A list of names in one allocation.
#[derive(Clone, Debug, Default)]
pub(crate) struct NameList {
    text: String,
    /// Per name: its end offset in `text`.
    ends: Vec<usize>,
}

impl NameList {
    pub fn with_capacity(name_count: usize) -> Self {
        const TYPICAL_NAME_BYTES: usize = 12;
        Self {
            text: String::with_capacity(name_count * TYPICAL_NAME_BYTES),
            ends: Vec::with_capacity(name_count),
        }
    }

    pub fn push(&mut self, name: &str) {
        self.text.push_str(name);
        self.ends.push(self.text.len());
    }

    pub fn get(&self, index: u32) -> Option<&str> {
        let index = index as usize;
        let end = *self.ends.get(index)?;
        let start = index
            .checked_sub(1)
            .map_or(0, |previous| self.ends[previous]);
        Some(&self.text[start..end])
    }
}

impl std::ops::Index<u32> for NameList {
    type Output = str;

    fn index(&self, index: u32) -> &str {
        self.get(index).unwrap_or_else(|| {
            panic!(
                "index={index} must be less than name_count={}",
                self.ends.len()
            )
        })
    }
}

/// Maps the names of a [`NameList`] to their indexes.
///
/// It is built by sorting, which accesses memory sequentially. Inserting millions of names into a
/// hash table costs a cache miss each.
#[derive(Default)]
pub(crate) struct NameIndex {
    hasher: RandomState,
    /// Per name: 32 bits of its hash, then its index. In ascending order.
    entries: Vec<u64>,
    /// Per range of hashes: the position of its first entry, if it has any.
    bucket_starts: Vec<u32>,
}

impl NameIndex {
    /// Fails on the first name that repeats an earlier one. `list_name` is the field in that error.
    pub fn new(names: &NameList, list_name: &str) -> Result<Self, LayoutError> {
        const ENTRIES_PER_BUCKET: usize = 4;
        let mut index = Self::default();
        index.entries = (0..names.ends.len() as u32)
            .map(|name_index| index.hash_name(&names[name_index]) << 32 | u64::from(name_index))
            .collect();
        index.entries.sort_unstable();
        if let Some((later, earlier)) = index.find_first_duplicate(names) {
            let reason = format!("is also the name of {list_name}[{earlier}]");
            let field = format!("{list_name}[{later}].name");
            return Err(LayoutError::new(field, &names[later], reason));
        }
        index.bucket_starts = vec![u32::MAX; index.entries.len().div_ceil(ENTRIES_PER_BUCKET)];
        for position in (0..index.entries.len()).rev() {
            let bucket = index.compute_bucket(index.entries[position] >> 32);
            index.bucket_starts[bucket] = position as u32;
        }
        Ok(index)
    }

    /// `names` must be the list that was passed to [`Self::new`].
    pub fn find_index(&self, names: &NameList, name: &str) -> Option<u32> {
        let hash = self.hash_name(name);
        let start = *self.bucket_starts.get(self.compute_bucket(hash))?;
        (self.entries.get(start as usize..)?.iter())
            .skip_while(|&entry| entry >> 32 < hash)
            .take_while(|&entry| entry >> 32 == hash)
            .map(|&entry| entry as u32)
            .find(|&index| names[index] == *name)
    }

    fn hash_name(&self, name: &str) -> u64 {
        self.hasher.hash_one(name) >> 32
    }

    fn compute_bucket(&self, hash: u64) -> usize {
        ((hash * self.bucket_starts.len() as u64) >> 32) as usize
    }

    /// Returns the lowest index whose name occurs earlier, and the index of that occurrence.
    fn find_first_duplicate(&self, names: &NameList) -> Option<(u32, u32)> {
        let find_duplicate = |collisions: &[u64]| {
            (1..collisions.len()).find_map(|position| {
                let later = collisions[position] as u32;
                (collisions[..position].iter())
                    .map(|&entry| (later, entry as u32))
                    .find(|&(_, earlier)| names[earlier] == names[later])
            })
        };
        (self
            .entries
            .chunk_by(|left, right| left >> 32 == right >> 32))
        .filter_map(find_duplicate)
        .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This many names have about 30 collisions of their 32-bit hashes.
    #[test]
    fn hash_collisions_are_not_duplicates() {
        const NAME_COUNT: u32 = 500_000;
        let mut names = NameList::default();
        assert_eq!(
            NameIndex::new(&names, "list")
                .unwrap()
                .find_index(&names, "0"),
            None
        );
        (0..NAME_COUNT).for_each(|number| names.push(&number.to_string()));
        let index = NameIndex::new(&names, "list").unwrap();
        for number in 0..2 * NAME_COUNT {
            let expected = (number < NAME_COUNT).then_some(number);
            assert_eq!(index.find_index(&names, &number.to_string()), expected);
        }
        (7..100)
            .chain([7])
            .for_each(|number| names.push(&number.to_string()));
        assert_eq!(
            NameIndex::new(&names, "list").err().unwrap().to_string(),
            r#"list[500000].name="7": is also the name of list[7]"#
        );
    }
}
