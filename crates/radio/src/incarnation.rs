//! Which of a train's processes has its session.
//!
//! A process uses one session number, its incarnation, in every area. [`judge_start`] is an area's
//! rule, and [`Process`] the client's. `tests/incarnations.rs` model-checks them together.

use core::num::NonZeroU64;

/// 2020-01-01, from which the initial number counts seconds.
const NUMBER_ORIGIN_UNIX_S: u64 = 1_577_836_800;
/// A wrong clock leaves half of the numbers for raises.
const MAX_INITIAL_NUMBER: u32 = 1 << 31;
const MAX_NUMBER: u32 = u32::MAX - 1;

/// A session number, with the random tag of the process that has chosen it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Incarnation {
    /// The `session` of the process's inputs.
    pub number: u32,
    /// It is 0 for a session of an open, and if there is no session.
    pub tag: u64,
}

/// What an area does with a `Start`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartVerdict {
    /// It executes the input for the process that already has the session.
    Continues,
    /// It withholds the train's blocks, and executes the input.
    TakesOver,
    /// It answers with a [`Fence`].
    Fenced,
}

/// Decides a `Start` of `sender` that is no repetition, in an area whose session is `current`.
pub fn judge_start(current: Incarnation, sender: Incarnation) -> StartVerdict {
    if sender.tag == current.tag && sender.number >= current.number {
        StartVerdict::Continues
    } else if sender.number > current.number {
        StartVerdict::TakesOver
    } else {
        StartVerdict::Fenced
    }
}

/// A certified `Fenced` answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fence {
    /// The area's session.
    pub holder: Incarnation,
    /// The holder has shown that it received an answer of this area, which a replay cannot.
    pub is_confirmed: bool,
    /// The area has executed no input of the holder for `permission_lifetime_ms`.
    pub is_idle: bool,
}

/// What a process knows of its session in one area that it uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum AreaSession {
    /// The area has executed none of its inputs.
    #[default]
    New,
    /// The area has executed a `Start` with this number.
    Accepted(u32),
    /// Another process has taken the session from this one. The area permits nothing.
    Displaced,
}

/// The state of a process when it first sent an input, which it keeps until the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct InputStamp {
    /// The input's `session`.
    pub number: u32,
    /// The process was waiting to raise its number, so an executed input shows that it may.
    pub is_after_fence: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum State {
    /// No area has executed an input.
    Starting,
    Running,
    /// It takes a number above this one, once another area has shown that it has no successor.
    Raising(u32),
    /// A successor has taken over.
    Fenced,
}

/// The incarnation of one process. After each call, the caller sends a `Start` to every area in use
/// that is not [`Process::is_accepted_in`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    incarnation: Incarnation,
    state: State,
}

impl Process {
    /// `unix_time_s` may be wrong, which costs an ordering. `tag` must be random.
    pub fn new(unix_time_s: u64, tag: NonZeroU64) -> Self {
        let elapsed_s = unix_time_s.saturating_sub(NUMBER_ORIGIN_UNIX_S);
        let number = elapsed_s.clamp(1, MAX_INITIAL_NUMBER.into()) as u32;
        Self {
            incarnation: Incarnation {
                number,
                tag: tag.get(),
            },
            state: State::Starting,
        }
    }

    /// Returns what its next `Start` states.
    pub fn get_incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Returns whether it has lost its permission in all areas for good, and must send nothing.
    pub fn is_fenced(&self) -> bool {
        self.state == State::Fenced
    }

    /// Returns whether it may send the area other inputs than a `Start`.
    pub fn is_accepted_in(&self, area: AreaSession) -> bool {
        !self.is_fenced() && area == AreaSession::Accepted(self.incarnation.number)
    }

    /// Returns the stamp of an input that is first sent now.
    pub fn stamp_input(&self) -> InputStamp {
        InputStamp {
            number: self.incarnation.number,
            is_after_fence: matches!(self.state, State::Raising(_)),
        }
    }

    /// Handles a certified `Executed` for the newest input to `area`.
    pub fn handle_executed(&mut self, area: &mut AreaSession, stamp: InputStamp) {
        if self.is_fenced() || stamp.number != self.incarnation.number {
            return;
        }
        *area = AreaSession::Accepted(stamp.number);
        match self.state {
            State::Starting => self.state = State::Running,
            State::Raising(number) if stamp.is_after_fence => self.raise_above(number),
            _ => {}
        }
    }

    /// Handles a certified `Fenced` for the newest input to `area`. `has_other_holdings` says that
    /// the train holds a block in another area, whose session is [`AreaSession::Accepted`].
    pub fn handle_fence(
        &mut self,
        area: &mut AreaSession,
        stamp: InputStamp,
        fence: Fence,
        has_other_holdings: bool,
    ) {
        if self.is_fenced() || stamp.number != self.incarnation.number {
            return;
        }
        if *area != AreaSession::New {
            *area = AreaSession::Displaced;
        }
        // The winner of a tie must raise even if it is displaced, or both processes could end.
        if self.state == State::Starting || self.incarnation > fence.holder {
            self.raise_above(fence.holder.number);
        } else if *area == AreaSession::Displaced && fence.is_confirmed {
            self.state = State::Fenced;
        } else if fence.is_idle && has_other_holdings {
            self.state = match self.state {
                State::Raising(number) => State::Raising(number.max(fence.holder.number)),
                _ => State::Raising(fence.holder.number),
            };
        } else if fence.is_idle {
            self.raise_above(fence.holder.number);
        }
    }

    fn raise_above(&mut self, number: u32) {
        if number >= MAX_NUMBER {
            // Only a thief gets here. Revoking the keys resets the area's number.
            self.state = State::Fenced;
            return;
        }
        self.incarnation.number = number + 1;
        if self.state != State::Starting {
            self.state = State::Running;
        }
    }
}
