//! Derives a train's watch, and the sensors that it needs, from a request and its reply.

use super::pacer::Priority;
use super::watches::{StateSet, Subject};
use super::{Context, Notifier};
use arrayvec::ArrayVec;
use foldhash::fast::FixedState;
use std::hash::BuildHasher;
use vumara_authority::{
    AuthorityEnd, BlockId, Detection, Encoding, MAX_PATH_LENGTH, Obstacle, Outcome, Request,
    TICKET_LIFETIME_MS, TrainId, TrainReply,
};
use vumara_protocol::Input;

type BlockList<T = BlockId> = ArrayVec<T, MAX_PATH_LENGTH>;

impl Notifier {
    /// Handles the `decision` of `train`. `request` is absent for a session opening or a restore.
    #[inline]
    pub(super) fn handle_reply(
        &mut self,
        context: &Context<'_>,
        train: TrainId,
        request: Option<&Input>,
        decision: &[u8],
    ) {
        let fingerprint = FixedState::default().hash_one((request.map(Input::payload), decision));
        let watch = &mut self.watches.trains[train.0 as usize];
        if watch.fingerprint == Some(fingerprint) {
            watch.renewed_at_ms = context.time_ms;
        } else if let Ok(reply) = TrainReply::decode(decision) {
            watch.fingerprint = None;
            if self.replace_watch(context, train, request, &reply) {
                self.watches.trains[train.0 as usize].fingerprint = Some(fingerprint);
            }
        }
    }

    /// Returns whether an equal request and reply would need no work.
    fn replace_watch(
        &mut self,
        context: &Context<'_>,
        train: TrainId,
        request: Option<&Input>,
        reply: &TrainReply,
    ) -> bool {
        self.watches.reset_train(train);
        let held: BlockList<_> = (reply.authority.iter().take(MAX_PATH_LENGTH))
            .filter_map(|held| Some((context.find_block(held.segment)?, held.detection)))
            .collect();
        self.watches.set_held_blocks(train, &held);
        if let Some(id) = reply.stop_order {
            self.watches.watch_subject(train, Subject::Restriction(id));
        }
        if (reply.authority.iter()).any(|held| held.is_stopped || held.speed_limit_kmh.is_some()) {
            self.watches.watch_subject(train, Subject::BlockRestriction);
        }
        let unknown = held.iter().filter(|held| held.1 == Detection::Unknown);
        if let Some(request) = request {
            self.refresh_sensors(context, request, unknown.clone().map(|held| held.0));
        }
        let Outcome::Accepted(end) = reply.outcome else {
            return false;
        };
        let obstruction = (end.get_obstruction()).filter(|it| context.layout.contains_block(it.0));
        let is_waiting = obstruction.is_some() || end == AuthorityEnd::Ready;
        let path = request
            .filter(|_| is_waiting)
            .map(|it| decode_path(context, it));
        let path = path.unwrap_or_default();
        if request.is_some() {
            self.watches.trains[train.0 as usize].renewed_at_ms = context.time_ms;
            if held.is_empty() && !is_waiting {
                // A deregistration deletes the yield orders that name the train.
                (self.watches).outdate_subject(Subject::Command, Priority::Urgent);
            }
            let first_block = obstruction.map(|it| it.0);
            self.set_awaited_blocks(train, path.get_claimed_blocks(held.len(), first_block));
        }
        let is_repeatable = obstruction.is_none_or(|(block, obstacle)| {
            self.watch_obstacle(context, train, (request, &path.blocks), block, obstacle)
        });
        is_repeatable && unknown.count() == 0
    }

    /// Returns whether an equal request and reply would need no work.
    fn watch_obstacle(
        &mut self,
        context: &Context<'_>,
        train: TrainId,
        (request, path): (Option<&Input>, &[BlockId]),
        block: BlockId,
        obstacle: Obstacle,
    ) -> bool {
        let obstacle_index = path.iter().position(|&it| it == block);
        let (states, is_repeatable) = match obstacle {
            Obstacle::Held { holder } if self.watches.get_holder(block) == Some(holder) => {
                (StateSet::default(), true)
            }
            Obstacle::Held { holder } => {
                self.watch_claim(context, train, holder);
                (StateSet::default(), false)
            }
            Obstacle::Closed { id } => {
                self.watches.watch_subject(train, Subject::Restriction(id));
                (StateSet::default(), true)
            }
            Obstacle::Occupied => (StateSet::exclude_detection(Detection::Occupied), true),
            Obstacle::Unknown => {
                // The reply names only the first such block, and each would cost three rounds.
                if let (Some(request), Some(index)) = (request, obstacle_index) {
                    self.refresh_sensors(context, request, path[index..].iter().copied());
                }
                (StateSet::exclude_detection(Detection::Unknown), false)
            }
            Obstacle::AwaitingClear => {
                self.notify_sensor(context, block, Priority::Urgent);
                (StateSet::ALL, false)
            }
        };
        self.watches.watch_block(train, block, states);
        is_repeatable
    }

    /// Watches what can end a reservation, withholding, yield order or queue claim of `claimant`.
    fn watch_claim(&mut self, context: &Context<'_>, train: TrainId, claimant: TrainId) {
        self.watches.watch_subject(train, Subject::Command);
        let Some(watch) = (self.watches.trains.get(claimant.0 as usize))
            .filter(|watch| claimant != train && !watch.awaited_blocks.is_empty())
        else {
            return;
        };
        let expiry_ms = watch.renewed_at_ms + TICKET_LIFETIME_MS;
        if expiry_ms < context.time_ms {
            return;
        }
        for block in BlockList::from_iter(watch.awaited_blocks.iter().copied()) {
            let last_state = context.find_last_report(block).map(|report| report.0);
            let states = last_state.map_or(StateSet::ALL, StateSet::exclude_state);
            self.watches.watch_block(train, block, states);
        }
        self.watches.watch_subject(train, Subject::Ticket(claimant));
        (self.watches).watch_subject(train, Subject::Expiry(expiry_ms));
    }

    fn set_awaited_blocks(&mut self, train: TrainId, blocks: &[BlockId]) {
        let awaited_blocks = &mut self.watches.trains[train.0 as usize].awaited_blocks;
        if awaited_blocks != blocks {
            blocks.clone_into(awaited_blocks);
            (self.watches).outdate_subject(Subject::Ticket(train), Priority::Urgent);
        }
    }
}

/// The blocks of an accepted request.
#[derive(Default)]
struct RequestedPath {
    blocks: BlockList,
    /// 0 if the request can claim no block.
    claim_marks: u64,
}

impl RequestedPath {
    /// Returns the blocks from `held_count` to the first mark at or after `obstacle_block`.
    fn get_claimed_blocks(&self, held_count: usize, obstacle_block: Option<BlockId>) -> &[BlockId] {
        let obstacle_index = (self.blocks.iter()).position(|&it| Some(it) == obstacle_block);
        let mark_index = (obstacle_index.unwrap_or(held_count)..self.blocks.len())
            .find(|index| self.claim_marks >> index & 1 != 0);
        (mark_index.and_then(|index| self.blocks.get(held_count..=index))).unwrap_or_default()
    }
}

fn decode_path(context: &Context<'_>, request: &Input) -> RequestedPath {
    let Ok(request) = Request::decode(request.payload()) else {
        return RequestedPath::default();
    };
    let segments = request.get_path().iter().take(MAX_PATH_LENGTH);
    RequestedPath {
        blocks: segments.map_while(|&it| context.find_block(it)).collect(),
        claim_marks: match request {
            Request::Wait { .. } => 0,
            _ => request.get_marks().unwrap_or(0),
        },
    }
}
