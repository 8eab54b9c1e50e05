//! The storage and expiry of tickets (rule 25). `Plane::Awaited` is the union of their blocks.

use crate::mask::{build_mask, has_bit};
use crate::planes::{Plane, Planes};
use std::collections::BTreeSet;
use std::ops::Index;
use std::sync::Arc;
use vumara_authority::{
    BlockId, CLAIM_DURATION_MS, MAX_CLAIM_EXPIRY_COUNT, SegmentId, TICKET_LIFETIME_MS, Ticket,
    TicketEntry, TrainId, prefetch_value,
};

/// A ticket whose `is_overtaken` flags are one mask.
#[derive(Clone, Default)]
pub(crate) struct PackedTicket {
    pub(crate) number: u64,
    pub(crate) renewed_at_ms: u64,
    pub(crate) segments: Arc<[SegmentId]>,
    pub(crate) blocks: Arc<[BlockId]>,
    pub(crate) overtaken: u64,
    pub(crate) claimed_at_ms: Option<u64>,
    pub(crate) expiry_count: u8,
    pub(crate) is_paused: bool,
    /// Its key in `Tickets::deadlines`, which `Tickets::insert` sets.
    pub(crate) deadline_ms: u64,
}

impl PackedTicket {
    /// The mask of the entry in `block`, or 0.
    pub(crate) fn select_block(&self, block: BlockId) -> u64 {
        build_mask(self.blocks.iter(), |other| *other == block)
    }

    fn compute_lifetime_end(&self) -> u64 {
        self.renewed_at_ms.saturating_add(TICKET_LIFETIME_MS)
    }

    fn compute_claim_end(&self) -> u64 {
        (self.claimed_at_ms.unwrap_or(u64::MAX))
            .saturating_add(CLAIM_DURATION_MS << self.expiry_count)
    }

    fn update_deadline(&mut self) -> u64 {
        self.deadline_ms = self.compute_lifetime_end().min(self.compute_claim_end());
        self.deadline_ms
    }
}

// A new claim therefore ends after its ticket's stored deadline.
const _: () = assert!(CLAIM_DURATION_MS >= TICKET_LIFETIME_MS);

/// By train, up to the highest one that has had a ticket.
#[derive(Clone, Default)]
pub(crate) struct TicketSlots(Vec<Option<PackedTicket>>);

impl TicketSlots {
    pub(crate) fn get(&self, train: TrainId) -> Option<&PackedTicket> {
        self.0.get(train.0 as usize)?.as_ref()
    }

    pub(crate) fn get_mut(&mut self, train: TrainId) -> Option<&mut PackedTicket> {
        self.0.get_mut(train.0 as usize)?.as_mut()
    }

    pub(crate) fn prefetch_slot(&self, train: TrainId) {
        self.0
            .get(train.0 as usize)
            .into_iter()
            .for_each(prefetch_value);
    }

    fn insert(&mut self, train: TrainId, ticket: PackedTicket) {
        let index = train.0 as usize;
        self.0.resize(self.0.len().max(index + 1), None);
        self.0[index] = Some(ticket);
    }

    fn remove(&mut self, train: TrainId) -> Option<PackedTicket> {
        self.0.get_mut(train.0 as usize)?.take()
    }

    fn iter(&self) -> impl Iterator<Item = (TrainId, &PackedTicket)> {
        ((0..).zip(&self.0)).filter_map(|(index, slot)| Some((TrainId(index), slot.as_ref()?)))
    }
}

impl Index<TrainId> for TicketSlots {
    type Output = PackedTicket;

    fn index(&self, train: TrainId) -> &PackedTicket {
        self.get(train).expect("a train in `by_block` has a ticket")
    }
}

#[derive(Clone, Default)]
pub(crate) struct Tickets {
    pub(crate) issued_count: u64,
    pub(crate) by_train: TicketSlots,
    /// The block, ticket number and train of each entry.
    by_block: BTreeSet<(BlockId, u64, TrainId)>,
    /// A lower bound on each ticket's next expiry, which a renewal need not update.
    deadlines: BTreeSet<(u64, TrainId)>,
}

impl Tickets {
    /// The number and train of each ticket for `block`, ascending from `first_number`.
    pub(crate) fn iter_waiting(
        &self,
        block: BlockId,
        first_number: u64,
    ) -> impl Iterator<Item = (u64, TrainId)> {
        (self.by_block.range((block, first_number, TrainId(0))..))
            .map_while(move |&(other, number, train)| (other == block).then_some((number, train)))
    }

    /// `train` has no ticket.
    pub(crate) fn insert(&mut self, train: TrainId, mut ticket: PackedTicket, planes: &mut Planes) {
        for &block in ticket.blocks.iter() {
            self.by_block.insert((block, ticket.number, train));
            planes.set_bit(Plane::Awaited, block, true);
        }
        self.deadlines.insert((ticket.update_deadline(), train));
        self.by_train.insert(train, ticket);
    }

    pub(crate) fn remove(&mut self, train: TrainId, planes: &mut Planes) -> Option<PackedTicket> {
        let ticket = self.by_train.remove(train)?;
        self.deadlines.remove(&(ticket.deadline_ms, train));
        for &block in ticket.blocks.iter() {
            self.by_block.remove(&(block, ticket.number, train));
            let is_awaited = self.iter_waiting(block, 0).next().is_some();
            planes.set_bit(Plane::Awaited, block, is_awaited);
        }
        Some(ticket)
    }

    /// Records that `holder` has taken `block` with `rank`, in the tickets of the other trains.
    pub(crate) fn record_grant(&mut self, holder: TrainId, block: BlockId, rank: u64) {
        let keys = (block, 0, TrainId(0))..=(block, u64::MAX, TrainId(u32::MAX));
        for &(_, number, train) in self.by_block.range(keys).filter(|key| key.2 != holder) {
            if let Some(ticket) = self.by_train.get_mut(train) {
                let bit = ticket.select_block(block);
                ticket.overtaken = (ticket.overtaken & !bit) | (bit * u64::from(number < rank));
            }
        }
    }

    /// Sets `claimed_at_ms` in the ticket of `train`, unless it is set.
    pub(crate) fn record_claim(&mut self, train: TrainId, time_ms: u64) {
        if let Some(ticket) = self.by_train.get_mut(train) {
            ticket.claimed_at_ms.get_or_insert(time_ms);
        }
    }

    pub(crate) fn apply_expiry(&mut self, time_ms: u64, planes: &mut Planes) {
        while let Some(&(deadline_ms, train)) = self.deadlines.first()
            && deadline_ms < time_ms
        {
            self.deadlines.pop_first();
            let ticket = self.by_train.get_mut(train);
            let Some(ticket) = ticket.filter(|it| it.compute_lifetime_end() >= time_ms) else {
                self.remove(train, planes);
                continue;
            };
            if ticket.compute_claim_end() < time_ms {
                (ticket.overtaken, ticket.claimed_at_ms) = (0, None);
                ticket.expiry_count = MAX_CLAIM_EXPIRY_COUNT.min(ticket.expiry_count + 1);
            }
            self.deadlines.insert((ticket.update_deadline(), train));
        }
    }

    pub(crate) fn compute_position(&self, ticket: &PackedTicket) -> u32 {
        let older = ticket.blocks.iter().flat_map(|block| {
            (self.iter_waiting(*block, 0)).take_while(|(number, _)| *number < ticket.number)
        });
        BTreeSet::from_iter(older).len() as u32 + 1
    }

    pub(crate) fn export_tickets(&self) -> Vec<Ticket> {
        Vec::from_iter(self.by_train.iter().map(|(train, ticket)| {
            Ticket {
                train,
                number: ticket.number,
                renewed_at_ms: ticket.renewed_at_ms,
                entries: (ticket.segments.iter().enumerate())
                    .map(|(index, &segment)| TicketEntry {
                        segment,
                        is_overtaken: has_bit(ticket.overtaken, index),
                    })
                    .collect(),
                claimed_at_ms: ticket.claimed_at_ms,
                expiry_count: ticket.expiry_count,
                is_paused: ticket.is_paused,
            }
        }))
    }
}
