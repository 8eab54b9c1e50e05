//! The distinct inputs of one period, each with the owners that have listed it.
//!
//! The table is far larger than a cache at high load. Nearly every input is the newest of its slot, so
//! an array by slot finds it, and a tick reads that array in ascending order. Any other input is found
//! by its hash, so a faulty owner cannot lengthen a search. See `journal/serial-threads.md`.

use super::merge::MergedInput;
use hashbrown::HashTable;
use std::hash::BuildHasher;
use vumara_protocol::prefetch::{PREFETCH_DISTANCE, prefetch_item};
use vumara_protocol::{
    HeaderWords, InputHeader, InputKind, MATCH_QUORUM, PackedInput, ReplicaId, ReplicaMask,
};

/// The low bits of a key in `Listings::matches`. A slot takes the other 33.
const INDEX_BITS: u32 = 31;
/// Limits the array by slot to 128 MiB.
const MAX_DEVICE_COUNT: usize = 1 << 24;
/// The number of no listing.
const NO_NUMBER: u32 = 0;

#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
struct Listing {
    header: HeaderWords,
    /// Of the payload's length in 2 bytes, which its canonical encoding follows.
    payload_offset: u32,
    /// The listing that this one replaced as the newest of its slot, unless that is in `Listings::others`.
    previous_number: u32,
}

/// Returns whether an input that follows `newest` in its slot needs no answer. Opens have no order
/// among themselves, and a higher session or key generation may be a wrong one.
fn is_superseded(header: &InputHeader, newest: &InputHeader) -> bool {
    header.kind != InputKind::Open
        && (header.generation, header.session) == (newest.generation, newest.session)
}

#[inline]
fn get_index(key: &u64) -> usize {
    (key % (1 << INDEX_BITS)) as usize
}

/// Both ends of the result are random, as `hashbrown` requires.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

#[derive(Debug)]
pub(super) struct Listings {
    /// In order of their first listing, so that those still in flight share cache lines.
    listings: Vec<Listing>,
    /// Of each of `listings`.
    owners: Vec<ReplicaMask>,
    payloads: Vec<u8>,
    /// For opens and for other inputs, by device: the number of a listing with the slot's highest version.
    newest_numbers: [Vec<u32>; 2],
    /// The number of the first of `listings`. It rises, so that no period has to clear `newest_numbers`.
    first_number: u32,
    /// The length that `newest_numbers` get while there is no listing.
    device_count: usize,
    /// The hash and index of each listing to which no number leads. No result depends on the order.
    others: HashTable<(u32, u32)>,
    seed: u64,
    /// The slot and the index of each listing that has got its third owner in this tick, in slot order.
    matches: Vec<u64>,
}

impl Listings {
    /// `seed` is secret, so that a faulty owner cannot list inputs whose hashes collide.
    pub(super) fn new(seed: u64) -> Self {
        Self {
            listings: Vec::new(),
            owners: Vec::new(),
            payloads: Vec::new(),
            newest_numbers: Default::default(),
            first_number: NO_NUMBER + 1,
            device_count: 0,
            others: HashTable::new(),
            seed,
            matches: Vec::new(),
        }
    }

    /// Returns a table with the same secret.
    pub(super) fn create_empty(&self) -> Self {
        Self::new(self.seed)
    }

    /// Lets the first `device_count` devices do without hashes, at the latest from the next period on.
    pub(super) fn reserve_devices(&mut self, device_count: usize) {
        self.device_count = self.device_count.max(device_count.min(MAX_DEVICE_COUNT));
    }

    /// Forgets all listings, and keeps room for as many.
    pub(super) fn clear(&mut self) {
        self.first_number += self.listings.len() as u32;
        if self.first_number >> INDEX_BITS != 0 {
            self.first_number = NO_NUMBER + 1;
            self.newest_numbers.iter_mut().for_each(Vec::clear);
        }
        self.listings.clear();
        self.owners.clear();
        self.matches.clear();
        self.payloads.clear();
        self.others = HashTable::with_capacity(self.others.len());
    }

    /// Returns the inputs that `owner` has listed without 2 others.
    pub(super) fn list_unmatched(&self, owner: ReplicaId) -> Vec<InputHeader> {
        let is_unmatched: [bool; 1 << u8::BITS] = std::array::from_fn(|bits| {
            bits >> owner.index() & 1 == 1 && (bits.count_ones() as usize) < MATCH_QUORUM
        });
        let listings = self.listings.iter().zip(&self.owners);
        (listings.filter(|(_, owners)| is_unmatched[usize::from(owners.0)]))
            .map(|(listing, _)| InputHeader::from_words(listing.header))
            .collect()
    }

    /// Returns the owners that have listed `input`.
    pub(super) fn find_owners(&mut self, input: PackedInput<'_>) -> ReplicaMask {
        let repacked = input.repack_payload();
        let payload = repacked.as_deref().unwrap_or(input.payload);
        (self.find_listing(PackedInput { payload, ..input }))
            .map_or_else(|_| ReplicaMask::default(), |index| self.owners[index])
    }

    /// Returns the inputs that got their third listing since the last call: the newest per slot, in
    /// slot order. With `recounts_displaced`, the others of a slot that still need an answer lose
    /// their listings, so that they can match again, and are appended to `displaced`.
    pub(super) fn take_matches(
        &mut self,
        recounts_displaced: bool,
        displaced: &mut Vec<InputHeader>,
    ) -> impl ExactSizeIterator<Item = PackedInput<'_>> {
        let mut matches = std::mem::take(&mut self.matches);
        let is_same_slot = |first: &u64, second: &u64| (first ^ second) >> INDEX_BITS == 0;
        for keys in (matches.chunk_by_mut(is_same_slot)).filter(|keys| keys.len() > 1) {
            let unpack = |key: &u64| self.get_input(get_index(key)).unpack();
            keys.sort_by(|first, second| unpack(first).compare_for_voting(&unpack(second)));
            let newest = self.get_input(get_index(&keys[0])).get_header();
            for index in keys[1..].iter().map(get_index) {
                let header = self.get_input(index).get_header();
                if recounts_displaced && !is_superseded(&header, &newest) {
                    self.owners[index] = ReplicaMask::default();
                    displaced.push(header);
                }
            }
        }
        matches.dedup_by(|first, second| is_same_slot(first, second));
        // A correct replica has authenticated that device, so it exists.
        self.reserve_devices(
            matches
                .last()
                .map_or(0, |key| (key >> INDEX_BITS) as usize / 2 + 1),
        );
        let listings = &*self;
        (matches.into_iter()).map(move |key| listings.get_input(get_index(&key)))
    }

    /// Counts `inputs`, which are in slot order.
    pub(super) fn add_inputs(&mut self, inputs: &[MergedInput<'_>]) {
        if self.listings.is_empty() && !inputs.is_empty() {
            (self.newest_numbers.iter_mut()).for_each(|it| it.resize(self.device_count, NO_NUMBER));
        }
        self.matches.reserve(inputs.len());
        for (position, &MergedInput { input, owners }) in inputs.iter().enumerate() {
            if let Some(later) = inputs.get(position + PREFETCH_DISTANCE) {
                let slot = later.input.get_header().slot() as usize;
                prefetch_item(&self.newest_numbers[slot % 2], slot / 2);
            }
            if let Some(later) = inputs.get(position + PREFETCH_DISTANCE / 2) {
                let number = self.get_newest_number(&later.input.get_header());
                let index = number
                    .unwrap_or(NO_NUMBER)
                    .saturating_sub(self.first_number);
                prefetch_item(&self.listings, index as usize);
                prefetch_item(&self.owners, index as usize);
            }
            let repacked = input.repack_payload();
            let payload = repacked.as_deref().unwrap_or(input.payload);
            let input = PackedInput { payload, ..input };
            let Some(index) = (self.find_listing(input))
                .map_or_else(|vacancy| self.insert_listing(input, vacancy), Some)
            else {
                continue;
            };
            let previous = self.owners[index];
            self.owners[index] = previous.union(owners);
            if previous.len() < MATCH_QUORUM && self.owners[index].len() >= MATCH_QUORUM {
                (self.matches).push(input.get_header().slot() << INDEX_BITS | index as u64);
            }
        }
    }

    #[inline]
    fn get_input(&self, index: usize) -> PackedInput<'_> {
        let Listing {
            header,
            payload_offset,
            ..
        } = self.listings[index];
        let mut payload = &[][..];
        if InputHeader::from_words(header).kind.has_payload()
            && let Some((length, bytes)) =
                self.payloads[payload_offset as usize..].split_first_chunk()
        {
            payload = &bytes[..u16::from_le_bytes(*length).into()];
        }
        PackedInput { header, payload }
    }

    /// Returns `None` for a device beyond the array.
    #[inline]
    fn get_newest_number(&self, header: &InputHeader) -> Option<u32> {
        let slot = header.slot() as usize;
        self.newest_numbers[slot % 2].get(slot / 2).copied()
    }

    /// Returns the index of the listing of the canonical `input`, or where that belongs.
    #[inline(always)]
    fn find_listing(&mut self, input: PackedInput<'_>) -> Result<usize, Vacancy> {
        let header = input.get_header();
        let Some(number) = self.get_newest_number(&header) else {
            return self.find_other(input, None);
        };
        let Some(index) = number.checked_sub(self.first_number).map(|it| it as usize) else {
            return Err(Vacancy::Newest(NO_NUMBER));
        };
        if header.version() > InputHeader::from_words(self.listings[index].header).version() {
            Err(Vacancy::Newest(number))
        } else if self.get_input(index) == input {
            Ok(index)
        } else {
            self.find_other(input, Some(index))
        }
    }

    /// Searches `others`, after it has moved there the listings that precede the one at `newest_index`.
    #[inline(never)]
    fn find_other(
        &mut self,
        input: PackedInput<'_>,
        mut newest_index: Option<usize>,
    ) -> Result<usize, Vacancy> {
        while let Some(index) = newest_index {
            let number = std::mem::replace(&mut self.listings[index].previous_number, NO_NUMBER);
            newest_index = number.checked_sub(self.first_number).map(|it| it as usize);
            if let Some(index) = newest_index {
                self.insert_other(self.hash_input(self.get_input(index)), index);
            }
        }
        let hash = self.hash_input(input);
        let is_equal = |it: &(u32, u32)| it.0 == hash && self.get_input(it.1 as usize) == input;
        let entry = self.others.find(widen_hash(hash), is_equal);
        entry.map(|it| it.1 as usize).ok_or(Vacancy::Other(hash))
    }

    fn hash_input(&self, input: PackedInput<'_>) -> u32 {
        let state = foldhash::fast::FixedState::with_seed(self.seed);
        (state.hash_one((input.header, input.payload)) >> 32) as u32
    }

    fn insert_other(&mut self, hash: u32, index: usize) {
        (self.others).insert_unique(widen_hash(hash), (hash, index as u32), |it| {
            widen_hash(it.0)
        });
    }

    /// Returns the index of a new listing of `input`, which has no owners yet.
    #[inline(always)]
    fn insert_listing(&mut self, input: PackedInput<'_>, vacancy: Vacancy) -> Option<usize> {
        // The set limits keep a period's payloads below 4 GiB.
        let payload_offset = u32::try_from(self.payloads.len()).ok()?;
        let (index, slot) = (self.listings.len(), input.get_header().slot() as usize);
        let previous_number = match vacancy {
            Vacancy::Newest(previous_number) => {
                self.newest_numbers[slot % 2][slot / 2] = self.first_number + index as u32;
                previous_number
            }
            Vacancy::Other(hash) => {
                self.insert_other(hash, index);
                NO_NUMBER
            }
        };
        self.listings.push(Listing {
            header: input.header,
            payload_offset,
            previous_number,
        });
        self.owners.push(ReplicaMask::default());
        if !input.payload.is_empty() {
            (self.payloads).extend_from_slice(&(input.payload.len() as u16).to_le_bytes());
            self.payloads.extend_from_slice(input.payload);
        }
        Some(index)
    }
}

/// Where the listing of a new input belongs.
#[derive(Clone, Copy)]
enum Vacancy {
    /// In `Listings::newest_numbers`, in place of this number.
    Newest(u32),
    /// In `Listings::others`, with this hash.
    Other(u32),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_report, get_replica};

    fn list_reports(listings: &mut Listings, owner: usize, sequence: u32) -> usize {
        let create_input = |device| MergedInput {
            input: PackedInput {
                header: create_report(device, sequence).header.to_words(),
                payload: &[],
            },
            owners: ReplicaMask::of(get_replica(owner)),
        };
        listings.add_inputs(&Vec::from_iter((0..100).map(create_input)));
        listings.take_matches(true, &mut Vec::new()).len()
    }

    #[test]
    fn only_inputs_older_than_the_newest_of_their_slot_are_hashed_and_each_once() {
        let mut listings = Listings::new(1);
        listings.reserve_devices(100);
        for (sequence, owner) in (1..=10).flat_map(|it| (0..3).map(move |owner| (it, owner))) {
            assert_eq!(
                list_reports(&mut listings, owner, sequence),
                owner / 2 * 100
            );
        }
        assert_eq!(listings.others.len(), 0);
        for sequence in 1..10 {
            assert_eq!(list_reports(&mut listings, 6, sequence), 0);
            assert_eq!(
                (listings.others.len(), listings.listings.len()),
                (900, 1_000)
            );
        }
    }

    #[test]
    fn listings_stay_forgotten_when_their_numbers_restart() {
        let mut listings = Listings::new(1);
        listings.reserve_devices(100);
        listings.first_number = (1 << INDEX_BITS) - 150;
        for _ in 0..4 {
            let match_counts = [0, 1, 2].map(|owner| list_reports(&mut listings, owner, 1));
            assert_eq!(match_counts, [0, 0, 100]);
            listings.clear();
        }
    }
}
