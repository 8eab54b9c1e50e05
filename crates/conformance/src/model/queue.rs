//! Rule 25.

use std::collections::BTreeSet;

use vumara_authority::{
    BlockId, CLAIM_DURATION_MS, Detection, MAX_CLAIM_EXPIRY_COUNT, MAX_DEPENDENCY_COUNT, Obstacle,
    SegmentId, TICKET_LIFETIME_MS, Ticket, TicketEntry, TrainId, TrainStatus,
};

use super::Model;

/// What a request waits for.
pub(super) struct Wait<'a> {
    /// `path[e..=m]`.
    pub segments: &'a [SegmentId],
    /// The block of `path[b]`, and its obstacle.
    pub obstruction: Option<(BlockId, Obstacle)>,
    pub is_paused: bool,
    /// Whether the request is a `Claim`.
    pub starts_claim: bool,
}

impl Model {
    pub fn find_ticket(&self, train: TrainId) -> Option<&Ticket> {
        self.state
            .tickets
            .iter()
            .find(|ticket| ticket.train == train)
    }

    /// Returns the ticket of `train` if a request whose `path[k]` is `next` continues it.
    pub(super) fn find_continued_ticket(
        &self,
        train: TrainId,
        next: Option<&SegmentId>,
    ) -> Option<Ticket> {
        let block = self.get_block(*next?);
        (self.find_ticket(train).cloned()).filter(|it| self.list_awaited_blocks(it)[0] == block)
    }

    pub(super) fn replace_ticket(&mut self, train: TrainId, ticket: Option<Ticket>) {
        self.state.tickets.retain(|ticket| ticket.train != train);
        self.state.tickets.extend(ticket);
        self.state.tickets.sort_by_key(|ticket| ticket.train);
    }

    pub fn list_awaited_blocks(&self, ticket: &Ticket) -> Vec<BlockId> {
        Vec::from_iter(
            ticket
                .entries
                .iter()
                .map(|entry| self.get_block(entry.segment)),
        )
    }

    /// The older tickets that share a block with `ticket`.
    pub fn list_earlier_tickets(&self, ticket: &Ticket) -> Vec<&Ticket> {
        let blocks = self.list_awaited_blocks(ticket);
        let older_tickets = self
            .state
            .tickets
            .iter()
            .filter(|other| other.number < ticket.number);
        older_tickets
            .filter(|other| {
                self.list_awaited_blocks(other)
                    .iter()
                    .any(|it| blocks.contains(it))
            })
            .collect()
    }

    /// The tickets that count in `block`, oldest first.
    fn list_leading_tickets(&self, block: BlockId) -> Vec<&Ticket> {
        let mut tickets = Vec::from_iter(&self.state.tickets);
        tickets.retain(|it| (it.entries.iter()).any(|it| self.get_block(it.segment) == block));
        tickets.sort_by_key(|ticket| ticket.number);
        tickets.truncate(MAX_DEPENDENCY_COUNT + 1);
        tickets
    }

    pub fn is_available(&self, ticket: &Ticket, entry: &TicketEntry) -> bool {
        matches!(
            self.find_obstacle(ticket.train, entry.segment, 0),
            None | Some(Obstacle::AwaitingClear)
        )
    }

    fn is_passing(&self, ticket: &Ticket, entry: &TicketEntry) -> bool {
        let block = self.get_block(entry.segment);
        let is_running = |train| {
            self.get_train(train).status == TrainStatus::Active && self.find_stop(train).is_none()
        };
        entry.is_overtaken
            && matches!(
                self.find_obstacle(ticket.train, entry.segment, 0),
                Some(Obstacle::Held { .. } | Obstacle::Occupied)
            )
            && self
                .find_imposed_obstacle(ticket.train, entry.segment)
                .is_none()
            && self.find_holder(block).is_none_or(is_running)
    }

    pub fn is_due(&self, ticket: &Ticket) -> bool {
        !ticket.is_paused && self.is_due_if_active(ticket)
    }

    pub(super) fn is_due_if_active(&self, ticket: &Ticket) -> bool {
        ticket
            .entries
            .iter()
            .all(|it| self.is_available(ticket, it) || self.is_passing(ticket, it))
    }

    fn list_dependencies(&self, train: TrainId) -> BTreeSet<TrainId> {
        let (mut dependencies, mut pending_trains) = (BTreeSet::new(), vec![train]);
        while let Some(train) = pending_trains.pop() {
            let Some(ticket) = self.find_ticket(train) else {
                continue;
            };
            let holders = (self.list_awaited_blocks(ticket).into_iter())
                .filter_map(|it| self.find_holder(it));
            let due_tickets = (self.list_awaited_blocks(ticket).into_iter())
                .flat_map(|block| self.list_leading_tickets(block))
                .filter(|it| it.number < ticket.number && self.is_due(it));
            let leader = self
                .find_yield_order(train)
                .filter(|it| self.list_awaited_blocks(ticket).contains(&it.block))
                .and_then(|it| it.leader);
            let awaited_trains = holders.chain(leader).chain(due_tickets.map(|it| it.train));
            pending_trains.extend(awaited_trains.filter(|&it| dependencies.insert(it)));
        }
        dependencies
    }

    /// The trains that claim `block` against a request of `train` with `rank`, oldest first.
    pub(super) fn list_claimants(&self, train: TrainId, block: BlockId, rank: u64) -> Vec<TrainId> {
        (self.list_leading_tickets(block).into_iter())
            .filter(|ticket| ticket.train != train && ticket.number < rank)
            .filter(|ticket| {
                (ticket.entries.iter())
                    .any(|it| self.get_block(it.segment) == block && self.is_available(ticket, it))
                    && self.is_due(ticket)
            })
            .filter(|ticket| {
                let dependencies = self.list_dependencies(ticket.train);
                dependencies.len() <= MAX_DEPENDENCY_COUNT && !dependencies.contains(&train)
            })
            .map(|ticket| ticket.train)
            .collect()
    }

    pub(super) fn start_claim(&mut self, claimant: TrainId) {
        for ticket in self
            .state
            .tickets
            .iter_mut()
            .filter(|it| it.train == claimant)
        {
            ticket.claimed_at_ms.get_or_insert(self.state.batch_time_ms);
        }
    }

    /// Updates the other trains' tickets and yield orders, as `block` enters the path of `train`.
    pub(super) fn record_grant(&mut self, train: TrainId, block: BlockId, rank: u64) {
        let layout = &self.configuration.layout;
        for ticket in self.state.tickets.iter_mut().filter(|it| it.train != train) {
            for entry in &mut ticket.entries {
                if layout.segment_block(entry.segment) == block {
                    entry.is_overtaken = ticket.number < rank;
                }
            }
        }
        self.state
            .yield_orders
            .retain(|order| (order.leader, order.block) != (Some(train), block));
    }

    /// Returns the ticket after a request. `continued` is the one that it continued without an extension.
    pub(super) fn update_ticket(
        &mut self,
        train: TrainId,
        continued: Option<Ticket>,
        wait: Wait<'_>,
    ) -> Option<Ticket> {
        if let Some((block, Obstacle::Unknown)) = wait.obstruction
            && self.get_detection(block, 0) == Detection::Clear
        {
            return continued;
        }
        let is_widening = continued.is_some() && (wait.is_paused || wait.starts_claim);
        let previous = continued.unwrap_or_else(|| {
            self.state.ticket_count += 1;
            Ticket {
                train,
                number: self.state.ticket_count - 1,
                renewed_at_ms: 0,
                entries: Vec::new(),
                claimed_at_ms: None,
                expiry_count: 0,
                is_paused: false,
            }
        });
        let create_entry = |&segment: &SegmentId| TicketEntry {
            segment,
            is_overtaken: (previous.entries.iter())
                .find(|it| self.get_block(it.segment) == self.get_block(segment))
                .map_or(is_widening, |it| it.is_overtaken),
        };
        let mut ticket = Ticket {
            renewed_at_ms: self.state.batch_time_ms,
            entries: wait.segments.iter().map(create_entry).collect(),
            is_paused: wait.is_paused,
            ..previous
        };
        if wait.starts_claim && self.is_due(&ticket) {
            (ticket.claimed_at_ms).get_or_insert(self.state.batch_time_ms);
        }
        Some(ticket)
    }

    pub(super) fn expire_tickets(&mut self) {
        let time_ms = self.state.batch_time_ms;
        self.state
            .tickets
            .retain(|ticket| time_ms - ticket.renewed_at_ms <= TICKET_LIFETIME_MS);
        for ticket in &mut self.state.tickets {
            let duration_ms = CLAIM_DURATION_MS << ticket.expiry_count;
            if ticket
                .claimed_at_ms
                .take_if(|it| time_ms - *it > duration_ms)
                .is_some()
            {
                ticket
                    .entries
                    .iter_mut()
                    .for_each(|entry| entry.is_overtaken = false);
                ticket.expiry_count = MAX_CLAIM_EXPIRY_COUNT.min(ticket.expiry_count + 1);
            }
        }
    }
}
