//! Closures, stops and speed limits (rules 13 to 15), with their combined effect per block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use vumara_authority::{
    BlockId, Configuration, DispatcherId, Passage, Recovery, Restriction, RestrictionId,
    RestrictionRecord, TrainId,
};

const PAGE_BLOCK_COUNT: usize = 256;
const LOWEST_ID: RestrictionId = RestrictionId(0);

/// The effect of a change on one restriction (rule 27). Both lists ascend.
#[derive(Default)]
pub(crate) struct Inheritance {
    /// New blocks of the layout, which are greater than all blocks of the restriction.
    pub added_blocks: Vec<BlockId>,
    pub removed_blocks: Vec<BlockId>,
}

/// The combined effect of all restrictions that cover one block.
#[derive(Clone, Copy, Default)]
pub(crate) struct BlockEffect {
    /// The lowest closure identifier.
    pub closure: Option<RestrictionId>,
    /// The lowest speed limit.
    pub speed_limit_kmh: Option<u16>,
    pub is_stopped: bool,
}

/// The restrictions on `PAGE_BLOCK_COUNT` consecutive blocks.
///
/// Pages are copied on write. Unrestricted track shares one page, and a clone of the table copies
/// only pointers, however many restrictions overlap.
#[derive(Clone)]
struct Page {
    effects: [BlockEffect; PAGE_BLOCK_COUNT],
    // The sources of `effects`. A block's first entry in each set is the one that applies.
    closures: BTreeSet<(BlockId, RestrictionId)>,
    stops: BTreeSet<(BlockId, RestrictionId)>,
    speed_limits: BTreeSet<(BlockId, (u16, RestrictionId))>,
}

/// A restriction, and those of its blocks that are in one page.
type Run<'a> = (&'a RestrictionRecord, &'a [BlockId]);

impl Page {
    /// Builds each set from ascending entries, which is linear. `runs` ascend by speed and identifier.
    fn from_runs(runs: &[Run<'_>]) -> Self {
        let mut page = Self {
            effects: [BlockEffect::default(); PAGE_BLOCK_COUNT],
            closures: collect_entries(runs, |record| {
                matches!(record.restriction, Restriction::Closure { .. }).then_some(record.id)
            }),
            stops: collect_entries(runs, |record| {
                matches!(record.restriction, Restriction::StopBlocks { .. }).then_some(record.id)
            }),
            speed_limits: collect_entries(runs, |record| Some((get_speed_kmh(record)?, record.id))),
        };
        let first_index = runs[0].1[0].index() / PAGE_BLOCK_COUNT * PAGE_BLOCK_COUNT;
        for (block, effect) in (first_index as u32..).map(BlockId).zip(&mut page.effects) {
            let lowest_limit = find_lowest_value(&page.speed_limits, block, (0, LOWEST_ID));
            *effect = BlockEffect {
                closure: find_lowest_value(&page.closures, block, LOWEST_ID),
                speed_limit_kmh: lowest_limit.map(|(speed_kmh, _)| speed_kmh),
                is_stopped: find_lowest_value(&page.stops, block, LOWEST_ID).is_some(),
            };
        }
        page
    }
}

/// Pairs each block of `runs` with the value that `get_value` gives its restriction, if any.
fn collect_entries<V: Ord + Copy>(
    runs: &[Run<'_>],
    get_value: impl Fn(&RestrictionRecord) -> Option<V>,
) -> BTreeSet<(BlockId, V)> {
    let mut rows = vec![Vec::new(); PAGE_BLOCK_COUNT];
    for &(record, blocks) in runs {
        if let Some(value) = get_value(record) {
            for &block in blocks {
                rows[block.index() % PAGE_BLOCK_COUNT].push((block, value));
            }
        }
    }
    BTreeSet::from_iter(rows.concat())
}

#[derive(Clone)]
pub(crate) struct RestrictionTable {
    records: BTreeMap<RestrictionId, Arc<RestrictionRecord>>,
    /// Indexed by dispatcher. `Recovery::OWNER` has no element.
    owned_counts: Vec<u32>,
    pages: Vec<Arc<Page>>,
    train_stops: BTreeSet<(TrainId, RestrictionId)>,
    global_stops: BTreeSet<RestrictionId>,
}

impl RestrictionTable {
    pub fn from_records(configuration: &Configuration, records: &[RestrictionRecord]) -> Self {
        let mut table = Self {
            records: BTreeMap::new(),
            owned_counts: Vec::new(),
            pages: Vec::new(),
            train_stops: BTreeSet::new(),
            global_stops: BTreeSet::new(),
        };
        table.grow_to(configuration);
        let mut ordered = Vec::from_iter(records);
        ordered.sort_by_key(|record| (get_speed_kmh(record), record.id));
        let mut runs_by_page = vec![Vec::new(); table.pages.len()];
        let get_page_index = |block: &BlockId| block.index() / PAGE_BLOCK_COUNT;
        for record in ordered {
            table.store_record(record.clone(), &[]);
            for run in get_blocks(record).chunk_by(|a, b| get_page_index(a) == get_page_index(b)) {
                runs_by_page[get_page_index(&run[0])].push((record, run));
            }
        }
        for (page, runs) in table.pages.iter_mut().zip(runs_by_page) {
            if !runs.is_empty() {
                *page = Arc::new(Page::from_runs(&runs));
            }
        }
        table
    }

    pub fn grow_to(&mut self, configuration: &Configuration) {
        let empty_page = Arc::new(Page {
            effects: [BlockEffect::default(); PAGE_BLOCK_COUNT],
            closures: BTreeSet::new(),
            stops: BTreeSet::new(),
            speed_limits: BTreeSet::new(),
        });
        let page_count = (configuration.layout.block_count() as usize).div_ceil(PAGE_BLOCK_COUNT);
        self.pages.resize(page_count, empty_page);
        self.owned_counts
            .resize(configuration.dispatcher_count as usize, 0);
    }

    /// Applies `inheritance` to restriction `id`, and updates the indexes of only those blocks.
    pub fn inherit_blocks(&mut self, id: RestrictionId, inheritance: &Inheritance) {
        let Some(mut record) = self.records.remove(&id) else {
            return;
        };
        self.update_indexes(&record, &inheritance.removed_blocks, false);
        self.update_indexes(&record, &inheritance.added_blocks, true);
        if let Restriction::Closure { blocks }
        | Restriction::StopBlocks { blocks }
        | Restriction::SpeedLimit { blocks, .. } = &mut Arc::make_mut(&mut record).restriction
        {
            let mut removed_blocks = inheritance.removed_blocks.iter().peekable();
            blocks.retain(|block| {
                removed_blocks
                    .next_if(|&removed| removed == block)
                    .is_none()
            });
            blocks.extend(&inheritance.added_blocks);
        }
        self.records.insert(id, record);
    }

    /// Returns the identifiers of all restrictions that cover `block`.
    pub fn list_covering_ids(&self, block: BlockId) -> impl Iterator<Item = RestrictionId> {
        let page = &self.pages[block.index() / PAGE_BLOCK_COUNT];
        list_values(&page.closures, block, LOWEST_ID)
            .chain(list_values(&page.stops, block, LOWEST_ID))
            .chain(list_values(&page.speed_limits, block, (0, LOWEST_ID)).map(|(_, id)| id))
    }

    pub fn count_blocks(&self, id: RestrictionId) -> usize {
        self.get_record(id)
            .map_or(0, |record| get_blocks(record).len())
    }

    /// Returns the lowest `StopBlocks` restriction that covers `block`.
    pub fn find_block_stop(&self, block: BlockId) -> Option<RestrictionId> {
        if !self.get_effect(block).is_stopped {
            return None;
        }
        let page = &self.pages[block.index() / PAGE_BLOCK_COUNT];
        find_lowest_value(&page.stops, block, LOWEST_ID)
    }

    pub fn get_effect(&self, block: BlockId) -> BlockEffect {
        self.pages[block.index() / PAGE_BLOCK_COUNT].effects[block.index() % PAGE_BLOCK_COUNT]
    }

    /// Returns the lowest closure that covers `block`, other than the `closure` of `passage`.
    pub fn find_closure(&self, block: BlockId, passage: Option<&Passage>) -> Option<RestrictionId> {
        let lowest_id = self.get_effect(block).closure?;
        if passage.is_none_or(|passage| passage.closure != Some(lowest_id)) {
            return Some(lowest_id);
        }
        let next_id = RestrictionId(lowest_id.0.checked_add(1)?);
        let page = &self.pages[block.index() / PAGE_BLOCK_COUNT];
        find_lowest_value(&page.closures, block, next_id)
    }

    /// Returns the lowest identifier among the stops of `train` and of all trains.
    pub fn get_stop_order(&self, train: TrainId) -> Option<RestrictionId> {
        let train_stop = find_lowest_value(&self.train_stops, train, RestrictionId(0));
        let global_stop = self.global_stops.first().copied();
        train_stop.into_iter().chain(global_stop).min()
    }

    /// Whether the `StopAll` of a recovery exists.
    pub fn has_recovery_stop(&self) -> bool {
        (self.global_stops.iter()).any(|id| self.records[id].owner == Recovery::OWNER)
    }

    pub fn get_record(&self, id: RestrictionId) -> Option<&RestrictionRecord> {
        self.records.get(&id).map(Arc::as_ref)
    }

    pub fn get_owned_count(&self, owner: DispatcherId) -> u32 {
        self.owned_counts[owner.0 as usize]
    }

    /// Returns the records whose identifiers are at least `first_id`, in ascending order.
    pub fn list_records(
        &self,
        first_id: RestrictionId,
    ) -> impl Iterator<Item = &RestrictionRecord> {
        self.records.range(first_id..).map(|(_, record)| &**record)
    }

    /// Stores `record`, which is valid and has an unused identifier.
    pub fn insert_record(&mut self, record: RestrictionRecord) {
        let blocks = get_blocks(&record).to_vec();
        self.store_record(record, &blocks);
    }

    /// Stores `record`, and adds it to the per-block indexes of `indexed_blocks` only.
    fn store_record(&mut self, record: RestrictionRecord, indexed_blocks: &[BlockId]) {
        if let Some(count) = self.owned_counts.get_mut(record.owner.0 as usize) {
            *count += 1;
        }
        self.update_indexes(&record, indexed_blocks, true);
        self.records.insert(record.id, Arc::new(record));
    }

    pub fn remove_record(&mut self, id: RestrictionId) {
        if let Some(record) = self.records.remove(&id) {
            if let Some(count) = self.owned_counts.get_mut(record.owner.0 as usize) {
                *count -= 1;
            }
            self.update_indexes(&record, get_blocks(&record), false);
        }
    }

    /// Adds `record` to the per-block and per-train indexes if `is_present`, or else removes it.
    /// The per-block indexes are updated only for `blocks`.
    fn update_indexes(&mut self, record: &RestrictionRecord, blocks: &[BlockId], is_present: bool) {
        let id = record.id;
        match &record.restriction {
            Restriction::StopAll => set_membership(&mut self.global_stops, id, is_present),
            Restriction::StopTrain { train } => {
                set_membership(&mut self.train_stops, (*train, id), is_present);
            }
            Restriction::Closure { .. } => {
                for &block in blocks {
                    let (page, offset) = self.get_writable_page(block);
                    set_membership(&mut page.closures, (block, id), is_present);
                    page.effects[offset].closure =
                        find_lowest_value(&page.closures, block, LOWEST_ID);
                }
            }
            Restriction::StopBlocks { .. } => {
                for &block in blocks {
                    let (page, offset) = self.get_writable_page(block);
                    set_membership(&mut page.stops, (block, id), is_present);
                    page.effects[offset].is_stopped =
                        find_lowest_value(&page.stops, block, LOWEST_ID).is_some();
                }
            }
            Restriction::SpeedLimit { speed_kmh, .. } => {
                for &block in blocks {
                    let (page, offset) = self.get_writable_page(block);
                    let entry = (block, (*speed_kmh, id));
                    set_membership(&mut page.speed_limits, entry, is_present);
                    let lowest = find_lowest_value(&page.speed_limits, block, (0, LOWEST_ID));
                    page.effects[offset].speed_limit_kmh = lowest.map(|(speed_kmh, _)| speed_kmh);
                }
            }
        }
    }

    /// Returns the page of `block`, copied first if it is shared, and the block's offset in it.
    fn get_writable_page(&mut self, block: BlockId) -> (&mut Page, usize) {
        let page = Arc::make_mut(&mut self.pages[block.index() / PAGE_BLOCK_COUNT]);
        (page, block.index() % PAGE_BLOCK_COUNT)
    }
}

fn get_blocks(record: &RestrictionRecord) -> &[BlockId] {
    match &record.restriction {
        Restriction::Closure { blocks }
        | Restriction::StopBlocks { blocks }
        | Restriction::SpeedLimit { blocks, .. } => blocks,
        Restriction::StopTrain { .. } | Restriction::StopAll => &[],
    }
}

fn get_speed_kmh(record: &RestrictionRecord) -> Option<u16> {
    match record.restriction {
        Restriction::SpeedLimit { speed_kmh, .. } => Some(speed_kmh),
        _ => None,
    }
}

fn set_membership<T: Ord>(set: &mut BTreeSet<T>, entry: T, is_present: bool) {
    if is_present {
        set.insert(entry);
    } else {
        set.remove(&entry);
    }
}

/// Returns the lowest value that is paired with `key`. Values below `minimum` are skipped.
fn find_lowest_value<K: Ord + Copy, V: Ord + Copy>(
    set: &BTreeSet<(K, V)>,
    key: K,
    minimum: V,
) -> Option<V> {
    list_values(set, key, minimum).next()
}

/// Returns the values that are paired with `key`, ascending from `minimum`.
fn list_values<K: Ord + Copy, V: Ord + Copy>(
    set: &BTreeSet<(K, V)>,
    key: K,
    minimum: V,
) -> impl Iterator<Item = V> {
    set.range((key, minimum)..)
        .map_while(move |&(found_key, value)| (found_key == key).then_some(value))
}
