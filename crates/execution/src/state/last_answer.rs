//! The stored answer to the last executed input of a train or a dispatcher.

use super::session::Session;
use std::sync::{Arc, LazyLock};
use vumara_authority::{Encoding, Outcome, TrainReply, prefetch_counts, prefetch_value};
use vumara_protocol::prefetch::PREFETCH_DISTANCE;
use vumara_protocol::{Answer, Digest, Input, InputKind, InputRef, LayoutTag};

/// The reply to the open of a train that holds no block, and is neither stopped nor removed.
static IDLE_DECISION: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let reply = TrainReply {
        outcome: Outcome::Described,
        is_removed: false,
        stop_order: None,
        authority: Vec::new(),
        unconfirmed_mask: 0,
    };
    reply.encode()
});

/// By device identifier minus the initial sensor count. An entry is present exactly if the device
/// is a train or a dispatcher with an open session.
pub(super) type LastAnswers = Vec<Option<LastAnswer>>;

#[derive(Clone)]
pub(super) enum LastAnswer {
    Complete(Arc<Answer>),
    /// The payload of an open that got [`IDLE_DECISION`]. The session has the rest of the answer.
    /// Every train of a network has such a session in each area that it has not entered.
    IdleOpen(LayoutTag),
}

impl LastAnswer {
    /// Returns [`Self::IdleOpen`] if that can represent the answer to `input` with `decision`.
    #[inline]
    pub(super) fn find_idle_open(input: InputRef<'_>, decision: &[u8]) -> Option<Self> {
        (input.header.kind == InputKind::Open && decision == *IDLE_DECISION)
            .then(|| input.payload.try_into().ok().map(Self::IdleOpen))?
    }

    #[inline]
    pub(super) fn as_complete(&self) -> Option<&Arc<Answer>> {
        match self {
            Self::Complete(answer) => Some(answer),
            Self::IdleOpen(_) => None,
        }
    }

    pub(super) fn get_decision(&self) -> &[u8] {
        (self.as_complete()).map_or(&IDLE_DECISION, |answer| &answer.decision)
    }

    /// `session` is the device's current one.
    pub(super) fn to_answer(&self, session: &Session) -> Arc<Answer> {
        match self {
            Self::Complete(answer) => answer.clone(),
            Self::IdleOpen(tag) => {
                let input_digest = Input::new(session.last_input, tag).compute_digest();
                create_answer(session, input_digest, &IDLE_DECISION)
            }
        }
    }
}

/// Prefetches the answer at `index`, if there is one.
#[inline]
fn prefetch_answer(answers: &LastAnswers, index: usize) {
    if let Some(Some(LastAnswer::Complete(answer))) = answers.get(index) {
        prefetch_counts(answer);
        prefetch_value(&**answer);
    }
}

/// Clones `answers`. Each count of references would otherwise wait for its own cache miss.
pub(super) fn copy_last_answers(answers: &LastAnswers) -> LastAnswers {
    Vec::from_iter(answers.iter().enumerate().map(|(index, answer)| {
        if let Some(Some(LastAnswer::Complete(later))) = answers.get(index + PREFETCH_DISTANCE) {
            prefetch_counts(later);
        }
        answer.clone()
    }))
}

/// Removes the answer at `index`, so that execution can overwrite it again, and prefetches later ones.
#[inline]
pub(super) fn take_answer(answers: &mut LastAnswers, index: usize) -> Option<LastAnswer> {
    prefetch_answer(answers, index + PREFETCH_DISTANCE);
    if let Some(Some(later)) = answers.get(index + PREFETCH_DISTANCE / 2) {
        prefetch_value(later.get_decision());
    }
    answers[index].take()
}

/// Returns the answer to the last input of `session`, which is open.
pub(super) fn create_answer(
    session: &Session,
    input_digest: Digest,
    decision: &[u8],
) -> Arc<Answer> {
    Arc::new(Answer {
        device: session.last_input.device,
        input_digest,
        outcome: session.last_outcome(),
        session: session.number(),
        height: session.height,
        batch_time_ms: session.batch_time_ms,
        decision: decision.to_vec(),
    })
}
