//! Decides what to ask each area.

use std::sync::Arc;

use vumara_authority::{Detection, MAX_PATH_LENGTH, Outcome, Request, SegmentId, TrainReply};
use vumara_layout::{Area, AreaId, Layout, NetworkSegment};

use crate::area::{AreaState, Deregistration, contains_link, is_same_link};
use crate::claims::PartState;
use crate::stretch::{Part, Stretch, find_stretch};

/// How long an area that keeps the deadline may leave requests unanswered before the train stops
/// claiming track for it.
pub const SILENCE_TIMEOUT_US: u64 = 1_000_000;

/// The state of one train's process in all areas.
///
/// Send every returned request at once, and in place of the area's previous one. Those that a reply
/// causes must renew no permission beyond that of the application's newest request.
#[derive(Clone, Debug)]
pub struct Planner {
    /// By [`AreaId`].
    pub(crate) areas: Vec<AreaState>,
    /// By [`AreaId`].
    pub(crate) layouts: Vec<Arc<Layout>>,
    /// The application's newest path.
    pub(crate) path: Vec<NetworkSegment>,
    /// Its marks, or `None` for a registration and before the first request.
    pub(crate) marks: Option<u64>,
    /// The parts to which the areas' states refer.
    pub(crate) parts: Vec<Part>,
    is_attempt_open: bool,
    /// When the first area answered its session opening.
    pub(crate) first_answer_us: Option<u64>,
}

impl Planner {
    /// Starts without any area's answer. `areas` are in the order of [`AreaId`].
    pub fn new(areas: &[Area]) -> Self {
        let get_rank =
            |own: &Area| (areas.iter().filter(|it| it.cluster_id < own.cluster_id)).count();
        Self {
            areas: (areas.iter().map(get_rank).map(AreaState::new)).collect(),
            layouts: areas.iter().map(|it| it.layout.clone()).collect(),
            path: Vec::new(),
            marks: None,
            parts: Vec::new(),
            is_attempt_open: false,
            first_answer_us: None,
        }
    }

    /// Returns the requests for the application's registration on `path`.
    ///
    /// # Panics
    /// If `path` has an unknown area, or over [`MAX_PATH_LENGTH`] segments.
    pub fn plan_registration(
        &mut self,
        now_us: u64,
        path: &[NetworkSegment],
    ) -> Vec<(AreaId, Request)> {
        self.replace_path(path, None);
        self.end_attempt();
        for (area, state) in (0..).map(AreaId).zip(&mut self.areas) {
            let segments = path.iter().filter(|it| it.area == area);
            let path = Vec::from_iter(segments.map(|it| it.segment));
            if !path.is_empty() {
                state.deferred_registration = Some(Request::Register { path });
                state.provisional_segments.clear();
                state.unused_segments.clear();
            }
        }
        self.plan_requests(now_us, true)
    }

    /// Returns the requests for the application's move on `path`, whose `marks` are as in
    /// [`Request::Move`]. An empty path deregisters in every area.
    ///
    /// # Panics
    /// If `path` has an unknown area, or over [`MAX_PATH_LENGTH`] segments.
    pub fn plan_move(
        &mut self,
        now_us: u64,
        path: &[NetworkSegment],
        marks: u64,
    ) -> Vec<(AreaId, Request)> {
        let is_repetition = self.path.is_empty() && self.marks.is_some();
        if path.is_empty() && !is_repetition {
            for state in &mut self.areas {
                state.deregistration = Some(match state.deregistration {
                    None | Some(Deregistration::Requested) => Deregistration::Requested,
                    Some(_) => Deregistration::Confirmed,
                });
            }
        }
        self.replace_path(path, Some(marks));
        for part in &self.parts {
            let state = &mut self.areas[part.area.index()];
            if (state.find_silence_deadline()).is_some_and(|time_us| now_us >= time_us) {
                state.part_state = PartState::Obstructed;
                self.is_attempt_open = false;
            }
        }
        self.plan_requests(now_us, true)
    }

    /// Records the certified `reply` of `area` to a session opening, or to the newest request or a
    /// repetition of it, and returns the requests that follow from it.
    pub fn handle_reply(
        &mut self,
        now_us: u64,
        area: AreaId,
        reply: &TrainReply,
    ) -> Vec<(AreaId, Request)> {
        if self.get_area(area).last_request == Some(Request::Deregister)
            && self.get_area(area).deregistration == Some(Deregistration::Requested)
            && reply.outcome != Outcome::Described
        {
            for it in self.areas.iter_mut().flat_map(|it| &mut it.deregistration) {
                *it = Deregistration::Confirmed;
            }
        }
        let state = &mut self.areas[area.index()];
        let known_segments = Vec::from_iter(
            state
                .held_blocks
                .iter()
                .filter(|_| state.is_request_lost)
                .map(|it| it.segment),
        );
        state.record_reply(now_us, reply);
        if state.is_request_lost && self.marks.is_some() {
            // The recovery's stop must not apply through a block whose release it has lost.
            state.held_blocks.retain(|held| {
                let is_named =
                    |it: &NetworkSegment| it.area == area && is_same_link(it.segment, held.segment);
                contains_link(&known_segments, held.segment) || self.path.iter().any(is_named)
            });
        }
        self.first_answer_us.get_or_insert(now_us);
        if let Some(part) = self.parts.iter().find(|part| part.area == area)
            && self.parts.len() > 1
            && state.is_queueing()
        {
            if matches!(state.part_state, PartState::Ready { .. })
                && !(state.last_request.iter()).any(|it| part.is_covered_by(it))
            {
                state.part_state = PartState::NearlyReady;
            }
            // An earlier `Enter`, or a repetition of it, may have obtained this part alone.
            for &segment in &part.segments {
                if state.find_usable_block(segment).is_some() {
                    state.provisional_segments.push(segment);
                }
            }
        }
        if reply.outcome != Outcome::Described {
            let granted_count = state.count_granted_provisional_segments();
            self.is_attempt_open &= granted_count == state.provisional_segments.len();
            if granted_count == 0 {
                state.provisional_segments.clear();
            }
        }
        let is_complete = |state: &AreaState| {
            state.count_granted_provisional_segments() == state.provisional_segments.len()
        };
        if self.is_attempt_open && (self.parts.iter()).all(|it| is_complete(self.get_area(it.area)))
        {
            for part in &self.parts {
                self.areas[part.area.index()].provisional_segments.clear();
            }
        }
        (self.areas.iter_mut()).for_each(AreaState::update_unused_segments);
        self.plan_requests(now_us, false)
    }

    /// Records the certified `reply` of `area` to an earlier request, which can only impose a stop.
    pub fn handle_superseded_reply(&mut self, area: AreaId, reply: &TrainReply) {
        self.areas[area.index()].record_stops(reply);
    }

    /// Records that `area` has begun a new epoch, which may have lost grants and releases. Its reply
    /// to the next session opening makes the planner repeat its request.
    pub fn handle_recovery(&mut self, area: AreaId) {
        if self.parts.iter().any(|part| part.area == area) {
            self.end_attempt();
        }
        self.areas[area.index()].record_recovery();
    }

    /// Returns whether the train needs its connections to `area`.
    pub fn needs_area(&self, area: AreaId) -> bool {
        !self.get_area(area).is_idle() || self.path.iter().any(|it| it.area == area)
    }

    /// Returns whether `area` has not answered the first session opening or the newest request.
    pub fn is_unanswered(&self, area: AreaId) -> bool {
        let state = self.get_area(area);
        !state.has_answered || state.unanswered_since_us.is_some()
    }

    /// Returns whether `area` has been sent a request that it has not answered.
    pub fn has_pending_request(&self, area: AreaId) -> bool {
        self.get_area(area).unanswered_since_us.is_some()
    }

    /// Returns whether the application's request will be sent to `area` after the next answer.
    pub fn has_deferred_request(&self, area: AreaId) -> bool {
        self.get_area(area).is_renewal_deferred
    }

    /// Returns whether the newest reply of `area` lists a block, whose release it has thus not answered.
    pub fn has_listed_blocks(&self, area: AreaId) -> bool {
        self.get_area(area).has_listed_blocks
    }

    /// Returns from when `area` counts as silent, unless it answers first.
    pub fn find_silence_deadline(&self, area: AreaId) -> Option<u64> {
        let state = self.get_area(area);
        match state.has_answered {
            true => state.find_silence_deadline(),
            false => Some(self.first_answer_us? + SILENCE_TIMEOUT_US),
        }
    }

    /// Makes a stop of `area`, which applied to an earlier process, apply until `area` answers.
    pub fn restore_stop(&mut self, area: AreaId) {
        let state = &mut self.areas[area.index()];
        state.has_restored_stop = !state.has_answered;
    }

    /// Returns whether a later process must restore a stop of `area`, or `None` to keep the last result,
    /// since an end of the stop would not be certified.
    pub fn find_stop_to_store(&self, area: AreaId) -> Option<bool> {
        let state = self.get_area(area);
        let is_answered =
            !self.is_unanswered(area) || (state.has_answered && state.is_renewal_of_answer);
        (state.is_stopping() || is_answered).then(|| state.is_stopping())
    }

    /// Makes `area` get a deregistration that an earlier process could not deliver, unless the train
    /// holds a block there. Call it before the first request.
    pub fn restore_deregistration(&mut self, area: AreaId) {
        let state = &mut self.areas[area.index()];
        state.deregistration = (!state.has_answered).then_some(Deregistration::Restored);
    }

    /// Records that no process has had a session in `area` since the one that stored its deregistration,
    /// so any block there is of the ended journey. Call it before [`Self::handle_reply`].
    pub fn confirm_deregistration(&mut self, area: AreaId) {
        if let Some(it @ Deregistration::Restored) = &mut self.areas[area.index()].deregistration {
            *it = Deregistration::Confirmed;
        }
    }

    /// Returns whether `area` has yet to answer a deregistration that another area has answered, which
    /// a later process must restore.
    pub fn is_deregistering(&self, area: AreaId) -> bool {
        (self.get_area(area).deregistration).is_some_and(|it| it != Deregistration::Requested)
    }

    /// Returns whether no area has answered the application's deregistration yet.
    pub fn is_deregistration_unanswered(&self) -> bool {
        (self.areas.iter()).any(|it| it.deregistration == Some(Deregistration::Requested))
    }

    /// Returns an area whose stop order or removal applies to the train.
    pub fn find_stopping_area(&self) -> Option<AreaId> {
        let index = self.areas.iter().position(AreaState::is_stopping)?;
        Some(AreaId(index as u32))
    }

    /// Returns the first area that the train is waiting for, if its path has a stretch.
    pub fn find_awaited_area(&self) -> Option<AreaId> {
        let is_ready =
            |part: &&Part| matches!(self.get_area(part.area).part_state, PartState::Ready { .. });
        let part = self.parts.iter().find(|part| !is_ready(part));
        Some(part.or(self.parts.first())?.area)
    }

    /// Returns the application's newest path.
    pub fn get_path(&self) -> &[NetworkSegment] {
        &self.path
    }

    /// Iterates over the segments that the train may rely on holding, by area.
    pub fn iter_held_segments(&self) -> impl Iterator<Item = NetworkSegment> {
        (0..)
            .map(AreaId)
            .zip(&self.areas)
            .flat_map(|(area, state)| {
                (state.held_blocks.iter())
                    .filter(|held| state.find_usable_block(held.segment).is_some())
                    .map(move |held| (area, held.segment).into())
            })
    }

    pub(crate) fn get_area(&self, area: AreaId) -> &AreaState {
        &self.areas[area.index()]
    }

    fn replace_path(&mut self, path: &[NetworkSegment], marks: Option<u64>) {
        assert!(path.len() <= MAX_PATH_LENGTH, "path_length={}", path.len());
        self.drop_abandoned_segments(path);
        path.clone_into(&mut self.path);
        self.marks = marks;
        (self.areas.iter_mut()).for_each(|state| state.deferred_registration = None);
        let borders = path.windows(2).filter(|pair| pair[0].area != pair[1].area);
        for it in borders.flatten().rev() {
            self.areas[it.area.index()].border_segment = Some(it.segment);
        }
    }

    /// The train cannot be braking in a segment that `path` omits, even if it keeps that for a stop, or
    /// in one that it has passed and that `path` names again after a gap, as on a ring.
    fn drop_abandoned_segments(&mut self, path: &[NetworkSegment]) {
        let is_usable =
            |it: &&NetworkSegment| (self.get_area(it.area).find_usable_block(it.segment)).is_some();
        if !path.iter().any(|it| is_usable(&it)) {
            return;
        }
        let passed_count = (self.path.iter().position(|it| *it == path[0])).unwrap_or(0);
        let beyond_gap = path.iter().skip_while(is_usable).filter(is_usable);
        for it in Vec::from_iter(beyond_gap.filter(|it| self.path[..passed_count].contains(it))) {
            let state = &mut self.areas[it.area.index()];
            if !state.is_stopping() {
                state.provisional_segments.push(it.segment);
            }
        }
        for (area, state) in (0..).map(AreaId).zip(&mut self.areas) {
            state.reached_segments.retain(|&segment| {
                (path.iter()).any(|it| it.area == area && is_same_link(it.segment, segment))
            });
        }
    }

    /// Blocks that are still provisional are then given back.
    fn end_attempt(&mut self) {
        self.is_attempt_open = false;
        self.parts.clear();
        (self.areas.iter_mut()).for_each(|state| state.part_state = PartState::Obstructed);
    }

    fn plan_requests(&mut self, now_us: u64, is_renewal: bool) -> Vec<(AreaId, Request)> {
        let mut requests = Vec::new();
        for (area, state) in (0..).map(AreaId).zip(&mut self.areas) {
            if let Some(request) = state.take_journey_request(is_renewal) {
                state.record_request(now_us, &request);
                requests.push((area, request));
            }
        }
        let Some(marks) = self.marks else {
            return requests;
        };
        self.mark_stale_segments(marks);
        if self.is_path_unheld() {
            self.end_attempt();
            requests.extend(self.plan_refused_move(now_us, is_renewal));
            return requests;
        }
        let stretch = Some(find_stretch(&self.areas, &self.path, marks))
            .filter(|stretch| !self.is_stretch_barred(stretch))
            .unwrap_or_default();
        let is_new_stretch = stretch.parts != self.parts;
        if is_new_stretch {
            self.end_attempt();
        }
        self.parts.clone_from(&stretch.parts);
        self.begin_attempt();
        for area in (0..self.areas.len() as u32).map(AreaId) {
            if !self.get_area(area).takes_requests() || !self.needs_area(area) {
                continue;
            }
            let request = self.build_request(area, &stretch, marks, is_renewal);
            let state = &mut self.areas[area.index()];
            let is_due = match &state.last_request {
                _ if state.is_renewal_deferred && state.unanswered_since_us.is_none() => true,
                _ if state.is_idle() => !request.get_path().is_empty(),
                _ if state.is_request_lost => true,
                _ if is_renewal => !state.is_awaiting(now_us, &request),
                None => true,
                Some(_) if state.is_settled_at(request.get_path()) => false,
                Some(Request::Wait { .. }) if is_new_stretch => true,
                Some(last_request) => *last_request != request,
            };
            if is_due {
                state.record_request(now_us, &request);
                requests.push((area, request));
            } else {
                state.is_renewal_deferred |= is_renewal && !request.get_path().is_empty();
            }
        }
        requests
    }

    fn is_stretch_barred(&self, stretch: &Stretch) -> bool {
        let is_queueing = stretch.parts == self.parts && !self.is_attempt_open;
        self.areas.iter().any(AreaState::bars_extension)
            || (self.is_stretch_paused(&stretch.parts) && !is_queueing)
    }

    /// Returns whether a held block has a stop or an unproven switch, of which the area of one of
    /// `parts` knows nothing. The train then takes none of them, and only keeps its tickets.
    fn is_stretch_paused(&self, parts: &[Part]) -> bool {
        (0..).map(AreaId).zip(&self.areas).any(|(area, state)| {
            parts.iter().any(|part| part.area != area) && state.has_stopped_block()
        })
    }

    /// Returns whether the path is not empty, and no area has shown a segment of it as held.
    fn is_path_unheld(&self) -> bool {
        let is_unheld = |it: &NetworkSegment| {
            self.get_area(it.area)
                .find_usable_block(it.segment)
                .is_none()
        };
        !self.path.is_empty() && self.path.iter().all(is_unheld)
    }

    /// Obtains a certified refusal of such a path, once its areas have answered. An `Enter` would
    /// release the train's blocks.
    fn plan_refused_move(&mut self, now_us: u64, is_renewal: bool) -> Option<(AreaId, Request)> {
        if (self.path.iter()).any(|it| !self.get_area(it.area).takes_requests()) {
            return None;
        }
        let area = self.path[0].area;
        let (path, marks) = self.select_segments(area, self.path.len(), 0);
        let (request, state) = (Request::Move { path, marks }, &mut self.areas[area.index()]);
        (is_renewal || state.last_request.as_ref() != Some(&request)).then(|| {
            state.record_request(now_us, &request);
            (area, request)
        })
    }

    /// Makes the blocks provisional that would obstruct the train or others without being of use: those
    /// that it failed to release, and those of an earlier process's attempt.
    fn mark_stale_segments(&mut self, marks: u64) {
        let (path, areas) = (&self.path, &mut self.areas);
        let find_detection = |areas: &[AreaState], it: &NetworkSegment| {
            Some(
                areas[it.area.index()]
                    .find_usable_block(it.segment)?
                    .detection,
            )
        };
        let is_reached = |areas: &[AreaState], it: &NetworkSegment| {
            contains_link(&areas[it.area.index()].reached_segments, it.segment)
        };
        let gap_index = (path.iter())
            .position(|it| find_detection(areas, it).is_none())
            .unwrap_or(path.len());
        if gap_index == 0 {
            // The gap may be behind the train.
            return;
        }
        let is_at_border =
            (path.get(gap_index)).is_some_and(|it| it.area != path[gap_index - 1].area);
        let reached_end = (0..gap_index)
            .rfind(|index| is_at_border && marks >> index & 1 == 1)
            .map_or(gap_index, |index| index + 1);
        for it in &path[..reached_end] {
            if !is_reached(areas, it) {
                areas[it.area.index()].reached_segments.push(it.segment);
            }
        }
        let is_near_part_stale = path[reached_end..gap_index].iter().all(|it| {
            !is_reached(areas, it) && find_detection(areas, it) == Some(Detection::Clear)
        });
        let answered_count = (path[gap_index..].iter())
            .take_while(|it| areas[it.area.index()].has_answered)
            .count();
        let start = match is_near_part_stale && answered_count > 0 {
            true => reached_end,
            false => gap_index,
        };
        for it in &path[start..gap_index + answered_count] {
            // A stop applies only while the train keeps a block in its area.
            if !is_reached(areas, it)
                && !areas[it.area.index()].is_stopping()
                && find_detection(areas, it).is_some_and(|it| it != Detection::Occupied)
            {
                areas[it.area.index()].provisional_segments.push(it.segment);
            }
        }
    }

    fn begin_attempt(&mut self) {
        let mut states = self.parts.iter().map(|part| self.get_area(part.area));
        let first_claim = (states.clone().filter(|it| it.is_claiming())).min_by_key(|it| it.rank);
        if self.parts.len() == 1
            || self.is_stretch_paused(&self.parts)
            || first_claim.is_none_or(|it| it.part_state != PartState::Ready { is_claimed: true })
            || !states.all(|state| matches!(state.part_state, PartState::Ready { .. }))
        {
            return;
        }
        self.is_attempt_open = true;
        for part in &self.parts {
            let state = &mut self.areas[part.area.index()];
            state.provisional_segments.clone_from(&part.segments);
            state.unused_segments.clone_from(&part.segments);
            state.part_state = PartState::Obstructed;
        }
    }

    fn build_request(
        &self,
        area: AreaId,
        stretch: &Stretch,
        path_marks: u64,
        is_renewal: bool,
    ) -> Request {
        let (state, is_own) = (self.get_area(area), |it: &NetworkSegment| it.area == area);
        let usable_end = (self.path.iter())
            .rposition(|it| is_own(it) && state.find_usable_block(it.segment).is_some())
            .map_or(0, |index| index + 1);
        let is_giving_back = (!self.is_attempt_open && !state.provisional_segments.is_empty())
            || state.has_failed_release;
        let part = (stretch.parts.iter()).find(|part| part.area == area);
        let Some(part) = part.filter(|_| !is_giving_back) else {
            let (mut path, _) = self.select_segments(area, usable_end, 0);
            if path.is_empty() && !self.path.is_empty() {
                path = state.list_stopped_segments();
            }
            return state.build_release(path);
        };
        let mark_index = (self.path[..=stretch.mark_index].iter().rposition(is_own))
            .expect("the area has a part");
        let (mut end, mut marks) = (mark_index + 1, 1 << mark_index);
        if stretch.parts.len() == 1 && mark_index == stretch.mark_index {
            end += self.path[end..].iter().take_while(|it| is_own(it)).count();
            marks = path_marks;
        }
        let select_segments = |marks| self.select_segments(area, end.max(usable_end), marks);
        let (path, marks) = select_segments(marks);
        if self.is_stretch_paused(&stretch.parts) {
            Request::Wait { path, marks }
        } else if stretch.parts.len() == 1 {
            self.build_only_request(part, is_renewal, (path, marks))
        } else if self.is_attempt_open {
            Request::Enter { path, marks }
        } else if let Some(index) = self.find_claim_end(part) {
            let marks = select_segments(1 << index).1;
            Request::Claim { path, marks }
        } else {
            Request::Wait { path, marks }
        }
    }

    /// Returns the segments of `area` before index `end` of the path, with their share of `marks`.
    fn select_segments(&self, area: AreaId, end: usize, marks: u64) -> (Vec<SegmentId>, u64) {
        let (mut segments, mut selected_marks) = (Vec::new(), 0);
        for (index, it) in self.path[..end].iter().enumerate() {
            if it.area == area {
                selected_marks |= (marks >> index & 1) << segments.len();
                segments.push(it.segment);
            }
        }
        (segments, selected_marks)
    }
}
