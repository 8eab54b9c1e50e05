//! The distinct inputs of one period, each with the owners that have listed it.
//!
//! The table is far larger than a cache at high load. It is written here, instead of using
//! `hashbrown`, because that offers no prefetch: see `journal/ordering-cost.md`.

use std::hash::{BuildHasher, Hasher};
use vumara_protocol::prefetch::{PREFETCH_DISTANCE, prefetch_item};
use vumara_protocol::{
    HeaderWords, InputHeader, InputKind, InputList, InputRecord, InputRef, MATCH_QUORUM, ReplicaId,
    ReplicaMask,
};

const MIN_BUCKET_COUNT: usize = 1 << 10;
/// The low bits of a key in `Listings::matches`. A slot takes the other 33.
const INDEX_BITS: u32 = 31;

#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
struct Listing {
    header: HeaderWords,
    payload_offset: u32,
    payload_length: u16,
    owners: ReplicaMask,
}

impl Listing {
    #[inline]
    fn get_input<'a>(&self, payloads: &'a [u8]) -> InputRef<'a> {
        InputRef {
            header: InputHeader::from_words(self.header),
            payload: &payloads[self.payload_offset as usize..][..self.payload_length.into()],
        }
    }
}

/// Returns whether an input that follows `newest` in its slot needs no answer. Opens have no order
/// among themselves, and a higher session or key generation may be a wrong one.
fn is_superseded(header: &InputHeader, newest: &InputHeader) -> bool {
    header.kind != InputKind::Open
        && (header.generation, header.session) == (newest.generation, newest.session)
}

/// An input's hash, and one more than the index of its listing. An empty bucket is zero.
#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    hash: u32,
    number: u32,
}

#[derive(Debug)]
pub(super) struct Listings {
    /// In order of their first listing, so that those still in flight share cache lines.
    listings: Vec<Listing>,
    payloads: Vec<u8>,
    /// Linear probing, at most half full. No result depends on the order.
    buckets: Vec<Bucket>,
    hash_state: foldhash::fast::SeedableRandomState,
    /// The slot and the index of each listing that has got its third owner in this tick.
    matches: Vec<u64>,
    /// A buffer for the hashes of one set.
    hashes: Vec<u32>,
}

impl Listings {
    /// `seed` is secret, so that a faulty owner cannot list inputs whose hashes collide.
    pub(super) fn new(seed: u64) -> Self {
        let shared_seed = foldhash::SharedSeed::global_fixed();
        Self {
            matches: Vec::new(),
            hashes: Vec::new(),
            listings: Vec::new(),
            payloads: Vec::new(),
            buckets: vec![Bucket::default(); MIN_BUCKET_COUNT],
            hash_state: foldhash::fast::SeedableRandomState::with_seed(seed, shared_seed),
        }
    }

    /// Forgets all listings, and keeps room for as many.
    pub(super) fn clear(&mut self) {
        let bucket_count = (3 * self.listings.len()).next_power_of_two();
        self.listings.clear();
        self.matches.clear();
        self.payloads.clear();
        self.buckets.clear();
        self.buckets
            .resize(bucket_count.max(MIN_BUCKET_COUNT), Bucket::default());
    }

    /// Returns the inputs that `owner` has listed without 2 others.
    pub(super) fn list_unmatched(&self, owner: ReplicaId) -> Vec<InputHeader> {
        let is_unmatched = |listing: &&Listing| {
            listing.owners.len() < MATCH_QUORUM && listing.owners.contains(owner)
        };
        let unmatched = self.listings.iter().filter(is_unmatched);
        unmatched
            .map(|listing| InputHeader::from_words(listing.header))
            .collect()
    }

    /// Returns the owners that have listed `input`.
    pub(super) fn find_owners(&self, input: InputRecord<'_>) -> ReplicaMask {
        let (hash, mask) = (self.hash_input(input), self.buckets.len() - 1);
        let buckets = (hash as usize..).map(|position| self.buckets[position & mask]);
        let mut indexes =
            buckets.map_while(|bucket| Some((bucket.hash, bucket.number.checked_sub(1)?)));
        let entry = indexes.find(|(other, index)| *other == hash && self.is_equal(*index, input));
        entry.map_or_else(ReplicaMask::default, |(_, index)| {
            self.listings[index as usize].owners
        })
    }

    /// Returns the inputs that got their third listing since the last call: the newest per slot, in
    /// slot order. With `recounts_displaced`, the others of a slot that still need an answer lose
    /// their listings, so that they can match again, and are appended to `displaced`.
    pub(super) fn take_matches(
        &mut self,
        recounts_displaced: bool,
        displaced: &mut Vec<InputHeader>,
    ) -> Vec<InputRef<'_>> {
        // There is one ascending run per set, which the stable sort merges in linear time.
        self.matches.sort();
        let get_index = |key: &u64| (key % (1 << INDEX_BITS)) as usize;
        let mut inputs = Vec::with_capacity(self.matches.len());
        for keys in (self.matches).chunk_by_mut(|first, second| (first ^ second) >> INDEX_BITS == 0)
        {
            let get_input = |key: &u64| self.listings[get_index(key)].get_input(&self.payloads);
            if keys.len() > 1 {
                keys.sort_by(|first, second| {
                    get_input(first).compare_for_voting(&get_input(second))
                });
            }
            let newest = get_input(&keys[0]);
            inputs.push(newest);
            for key in &keys[1..] {
                let listing = &mut self.listings[get_index(key)];
                let header = InputHeader::from_words(listing.header);
                if recounts_displaced && !is_superseded(&header, &newest.header) {
                    listing.owners = ReplicaMask::default();
                    displaced.push(header);
                }
            }
        }
        self.matches.clear();
        inputs
    }

    /// Counts `inputs` for `owner`.
    pub(super) fn add_inputs(&mut self, owner: ReplicaId, inputs: &InputList) {
        self.reserve_buckets(inputs.len());
        let mask = self.buckets.len() - 1;
        let mut hashes = std::mem::take(&mut self.hashes);
        hashes.resize(inputs.len(), 0);
        for (hash, input) in hashes.iter_mut().zip(inputs.iter_records()) {
            *hash = self.hash_input(input);
        }
        for hash in hashes.iter().take(PREFETCH_DISTANCE) {
            prefetch_item(&self.buckets, *hash as usize & mask);
        }
        for (index, (input, hash)) in inputs.iter_records().zip(&hashes).enumerate() {
            if let Some(later_hash) = hashes.get(index + PREFETCH_DISTANCE) {
                prefetch_item(&self.buckets, *later_hash as usize & mask);
            }
            if let Some(later_hash) = hashes.get(index + PREFETCH_DISTANCE / 2) {
                let bucket = self.buckets[*later_hash as usize & mask];
                // Another input's listing would cost an address translation for nothing.
                let number = bucket.number * u32::from(bucket.hash == *later_hash);
                prefetch_item(&self.listings, number.saturating_sub(1) as usize);
            }
            let mut position = *hash as usize & mask;
            loop {
                let bucket = self.buckets[position];
                let Some(index) = bucket.number.checked_sub(1) else {
                    self.insert_listing(position, *hash, owner, input);
                    break;
                };
                if bucket.hash == *hash && self.is_equal(index, input) {
                    let owners = &mut self.listings[index as usize].owners;
                    if owners.insert(owner) && owners.len() == MATCH_QUORUM {
                        self.matches
                            .push(input.to_input().header.slot() << INDEX_BITS | u64::from(index));
                    }
                    break;
                }
                position = (position + 1) & mask;
            }
        }
        self.hashes = hashes;
    }

    #[inline]
    fn hash_input(&self, input: InputRecord<'_>) -> u32 {
        let mut hasher = self.hash_state.build_hasher();
        (input.get_header_words().into_iter()).for_each(|word| hasher.write_u64(word));
        let payload = input.to_input().payload;
        if !payload.is_empty() {
            hasher.write(payload);
        }
        (hasher.finish() >> 32) as u32
    }

    #[inline]
    fn is_equal(&self, index: u32, input: InputRecord<'_>) -> bool {
        let (listing, payload) = (&self.listings[index as usize], input.to_input().payload);
        let words = listing.header.into_iter().zip(input.get_header_words());
        words.fold(0, |bits, (first, second)| bits | first ^ second) == 0
            && usize::from(listing.payload_length) == payload.len()
            && (payload.is_empty() || listing.get_input(&self.payloads).payload == payload)
    }

    #[inline]
    fn insert_listing(
        &mut self,
        position: usize,
        hash: u32,
        owner: ReplicaId,
        record: InputRecord<'_>,
    ) {
        let input = record.to_input();
        // The set limits keep a period's payloads below 4 GiB.
        let Ok(payload_offset) = u32::try_from(self.payloads.len()) else {
            return;
        };
        self.listings.push(Listing {
            header: record.get_header_words(),
            payload_offset,
            payload_length: input.payload.len() as u16,
            owners: ReplicaMask::of(owner),
        });
        let number = self.listings.len() as u32;
        self.buckets[position] = Bucket { hash, number };
        if !input.payload.is_empty() {
            self.payloads.extend_from_slice(input.payload);
        }
    }

    fn reserve_buckets(&mut self, added_count: usize) {
        let bucket_count = (2 * (self.listings.len() + added_count)).next_power_of_two();
        if bucket_count > self.buckets.len() {
            let previous =
                std::mem::replace(&mut self.buckets, vec![Bucket::default(); bucket_count]);
            for bucket in previous.into_iter().filter(|bucket| bucket.number != 0) {
                let mut position = bucket.hash as usize & (bucket_count - 1);
                while self.buckets[position].number != 0 {
                    position = (position + 1) & (bucket_count - 1);
                }
                self.buckets[position] = bucket;
            }
        }
    }
}
