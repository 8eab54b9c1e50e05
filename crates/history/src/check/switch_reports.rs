//! One controller's reports, in execution order.

use super::operations::Operation;
use super::position::{Position, Window};
use super::report::Subject;
use super::sessions::Chain;
use super::{Context, Promise};
use crate::Micros;
use vumara_authority::{
    BlockId, ControllerPayload, Encoding, Layout, SwitchDetection, SwitchPosition, SwitchReply,
    SwitchReport,
};
use vumara_protocol::InputKind;

/// A report, with its reply if it was answered.
pub(super) struct ControllerStep {
    pub window: Window,
    pub subject: Subject,
    /// Dates the detections.
    pub observation_height: u64,
    /// Makes a sensor's report fresh for it.
    pub reference_height: u64,
    pub earliest_sent_us: Micros,
    pub latest_sent_us: Micros,
    pub report: SwitchReport,
    /// Whether the detections fit the block's switches (step 1 of rule 31).
    pub is_match: bool,
    pub reply: Option<SwitchReply>,
}

impl ControllerStep {
    /// Returns what it shows of the switch of `position`.
    pub fn get_detection(&self, position: &SwitchPosition) -> SwitchDetection {
        let detection = (self.report.detections).get(usize::from(position.switch_index));
        (detection.filter(|_| self.is_match)).map_or(SwitchDetection::Undetected, |it| *it)
    }

    pub fn shows_position(&self, position: &SwitchPosition) -> bool {
        self.get_detection(position) == SwitchDetection::Position(position.position_index)
    }
}

pub(super) struct Controller {
    pub block: BlockId,
    pub steps: Vec<ControllerStep>,
}

/// Whether `block` has the switch with `switch_index`, and that has `position_index` if it is given.
pub(super) fn has_switch(
    layout: &Layout,
    block: BlockId,
    switch_index: usize,
    position_index: Option<u16>,
) -> bool {
    (layout.block_switches(block).get(switch_index)).is_some_and(|it| {
        position_index.is_none_or(|index| usize::from(index) < it.positions.len())
    })
}

fn matches_switches(layout: &Layout, block: BlockId, detections: &[SwitchDetection]) -> bool {
    let is_valid = |(index, detection): (usize, &SwitchDetection)| match *detection {
        SwitchDetection::Position(position) => has_switch(layout, block, index, Some(position)),
        SwitchDetection::Undetected | SwitchDetection::Trailed => true,
    };
    !detections.is_empty()
        && detections.len() == layout.block_switches(block).len()
        && detections.iter().enumerate().all(is_valid)
}

/// Checks that a successful open of the controller of `block` names that block.
fn check_open(context: &Context<'_>, block: BlockId, open: &Operation) {
    if (open.response.as_ref()).is_some_and(|it| it.decision[..] != block.0.to_le_bytes()) {
        let reason = "the answer does not name the controller's block";
        context.report_violation(Promise::Switches, &open.get_subject(), reason);
    }
}

impl Controller {
    /// Omits opens, and inputs that are not switch reports.
    pub fn decode_chain(context: &Context<'_>, block: BlockId, chain: Chain) -> Self {
        let steps = chain.into_iter().filter_map(|(window, operation)| {
            if operation.input.header.kind == InputKind::Open {
                check_open(context, block, &operation);
                return None;
            }
            let (header, subject) = (operation.input.header, operation.get_subject());
            let payload = ControllerPayload::decode(operation.input.payload());
            let reply = (operation.response.as_ref()).map(|it| SwitchReply::decode(&it.decision));
            let (
                InputKind::Request,
                Ok(ControllerPayload {
                    observation_height,
                    report,
                }),
                Ok(reply),
            ) = (header.kind, payload, reply.transpose())
            else {
                if operation.response.is_some() {
                    let reason = "the switch report or its reply is malformed";
                    context.report_violation(Promise::Rules, &subject, reason);
                }
                return None;
            };
            // A block keeps its switches until it is retired, and may not exist yet in the first layout.
            let mut configurations = context.header.iter_configurations(window.from.height);
            let is_match =
                configurations.any(|it| matches_switches(it.1, block, &report.detections));
            Some(ControllerStep {
                window,
                subject,
                observation_height,
                reference_height: header.reference_height,
                earliest_sent_us: operation.earliest_sent_us,
                latest_sent_us: operation.latest_sent_us,
                report,
                is_match: is_match && !context.header.is_retired(block, window.from.height),
                reply,
            })
        });
        Self {
            block,
            steps: steps.collect(),
        }
    }

    /// Returns the last answered report before `position`, and the unanswered ones that may have been
    /// executed since.
    pub fn find_candidates(&self, position: Position) -> Candidates<'_> {
        let steps = &self.steps[..self.steps.partition_point(|it| it.window.from < position)];
        let index = steps.iter().rposition(|it| it.reply.is_some());
        Candidates {
            answered: index.map(|index| &steps[index]),
            unanswered: &steps[index.map_or(0, |index| index + 1)..],
        }
    }
}

/// The reports that may be a block's newest at one position.
#[derive(Clone, Copy, Default)]
pub(super) struct Candidates<'a> {
    pub answered: Option<&'a ControllerStep>,
    pub unanswered: &'a [ControllerStep],
}

impl<'a> Candidates<'a> {
    pub fn iter(self) -> impl Iterator<Item = &'a ControllerStep> {
        self.answered.into_iter().chain(self.unanswered)
    }

    /// The position of the answered report, or the start.
    pub fn get_start(self) -> Position {
        (self.answered).map_or(Position::START, |it| it.window.from)
    }
}
