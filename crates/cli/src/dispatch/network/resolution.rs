//! Keeps an order from being sent until each of its selectors has matched in some area.

use std::sync::{Condvar, Mutex};

struct State {
    /// By selector.
    is_matched: Vec<bool>,
    /// The areas that may still add matches from a newer layout.
    pending_count: usize,
}

impl State {
    fn is_resolved(&self) -> bool {
        !self.is_matched.contains(&false)
    }
}

/// Usually the stored layouts match every selector, so that no area waits for another.
pub struct Resolution {
    state: Mutex<State>,
    has_changed: Condvar,
}

impl Resolution {
    /// `stored_matches` has each area's result for its stored layout, by selector.
    pub fn new<'a>(
        selector_count: usize,
        stored_matches: impl Iterator<Item = &'a [bool]> + Clone,
        addressed_area_count: usize,
    ) -> Self {
        let is_matched = |index: usize| stored_matches.clone().any(|it| it[index]);
        Self {
            state: Mutex::new(State {
                is_matched: (0..selector_count).map(is_matched).collect(),
                pending_count: addressed_area_count,
            }),
            has_changed: Condvar::new(),
        }
    }

    /// Returns the first selector that has matched in no area so far.
    pub fn find_unmatched_index(&self) -> Option<usize> {
        let state = self.state.lock().expect("no holder panics");
        state.is_matched.iter().position(|&it| !it)
    }

    /// Adds one area's final `matches`, and waits for the other areas if a selector still has none.
    /// Returns whether every selector has one. Each addressed area calls it once.
    pub fn submit_matches(&self, matches: &[bool]) -> bool {
        let mut state = self.state.lock().expect("no holder panics");
        (state.is_matched.iter_mut().zip(matches)).for_each(|(it, is_match)| *it |= is_match);
        state.pending_count -= 1;
        self.has_changed.notify_all();
        let is_waiting = |it: &mut State| !it.is_resolved() && it.pending_count > 0;
        let state = self.has_changed.wait_while(state, is_waiting);
        state.expect("no holder panics").is_resolved()
    }
}
