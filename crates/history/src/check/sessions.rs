//! Checks one device's sessions and key generations, and places its inputs in the total order.

use super::operations::{Operation, Response};
use super::position::{Position, Window};
use super::{Context, Promise, Statistics, deadline};
use crate::Header;
use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use vumara_authority::{BlockId, Command, CommandReply, Device, Encoding};
use vumara_protocol::{
    DeviceClass, DeviceId, InputKind, InputVersion, Outcome, get_layout_tag, is_continuation_nonce,
};

/// The inputs of one device that may have changed the state, in execution order. Each has its
/// position if it was answered, and otherwise the positions at which it may have been executed.
pub(super) type Chain = Vec<(Window, Operation)>;

/// Per device: the lowest possible height of each revocation, and whether it certainly took effect.
pub(super) struct Revocations(HashMap<DeviceId, Vec<(u64, bool)>>);

impl Revocations {
    pub fn collect(context: &Context<'_>, dispatchers: &[Vec<Operation>]) -> Self {
        let mut revocations = HashMap::<_, Vec<_>>::new();
        for operation in dispatchers.iter().flatten() {
            let Ok(Command::RevokeKeys { device }) = Command::decode(operation.input.payload())
            else {
                continue;
            };
            let Some(device) = classify_device(context.header, device)
                .and_then(|it| context.header.roster.get_device_id(it))
            else {
                continue;
            };
            let revocation = match &operation.response {
                None => (find_earliest_height(context, operation), false),
                Some(response) => match CommandReply::decode(&response.decision) {
                    Ok(CommandReply::KeysRevoked { .. }) => (response.reception.height, true),
                    Ok(CommandReply::AwaitingConfirmation { .. })
                        if context.header.has_unrecorded_dispatcher() =>
                    {
                        (response.reception.height, false)
                    }
                    _ => continue,
                },
            };
            revocations.entry(device).or_default().push(revocation);
        }
        Self(revocations)
    }

    /// The key generations that `device` may have in the batch at `height`.
    fn get_generations(
        &self,
        context: &Context<'_>,
        device: DeviceId,
        height: u64,
    ) -> RangeInclusive<usize> {
        let revocations = self.0.get(&device).into_iter().flatten();
        let certain = revocations.clone().filter(|it| it.1 && it.0 < height);
        certain.count()..=match context.header.starts_at_genesis {
            true => revocations.filter(|it| it.0 <= height).count(),
            false => usize::MAX,
        }
    }
}

/// The generations above 0 with which a device sent an open, any of which may have revoked the
/// previous one. Each has the first height at which an open succeeded, or `u64::MAX`.
type Rotations = BTreeMap<usize, u64>;

fn collect_rotations(operations: &[Operation]) -> Rotations {
    let mut rotations = Rotations::new();
    for Operation {
        input, response, ..
    } in operations
    {
        if input.header.kind == InputKind::Open && input.header.generation > 0 {
            let height = rotations
                .entry(input.header.generation.into())
                .or_insert(u64::MAX);
            if let Some(response) = response
                .as_ref()
                .filter(|it| it.outcome == Outcome::SessionOpened)
            {
                *height = response.reception.height.min(*height);
            }
        }
    }
    rotations
}

/// Returns the key generation and session of each open that may have succeeded without an answer
/// that says so. A resent one can get a refusal after its first copy has succeeded.
pub(super) fn list_unconfirmed_opens(operations: &[Operation]) -> Vec<(u16, u32)> {
    let is_unconfirmed = |operation: &&Operation| {
        operation.input.header.kind == InputKind::Open
            && (operation.response.as_ref()).is_none_or(|it| it.outcome != Outcome::SessionOpened)
    };
    (operations.iter().filter(is_unconfirmed))
        .map(|it| (it.input.header.generation, it.input.header.session))
        .collect()
}

pub(super) fn classify_device(header: &Header, device: Device) -> Option<DeviceClass> {
    match device {
        Device::Sensor(block) => Some(DeviceClass::Sensor(block.0)),
        Device::Train(train) => Some(DeviceClass::Train(train.0)),
        Device::Dispatcher(dispatcher) => Some(DeviceClass::Dispatcher(dispatcher.0)),
        Device::Controller(block) => header.find_controller(block),
    }
}

fn is_retired_sensor(context: &Context<'_>, device: DeviceId, height: u64) -> bool {
    let (roster, layout) = context.header.get_configuration(height);
    !context.header.changes.is_empty()
        && matches!(roster.classify_device(device), Some(DeviceClass::Sensor(block)) if layout.is_retired(BlockId(block)))
}

/// Returns the lowest height that was first seen after the deadline of `operation`, or `u64::MAX`.
fn find_late_height(context: &Context<'_>, operation: &Operation) -> u64 {
    let deadline_us = context.options.deadline_us.unwrap_or(u64::MAX);
    let last_seen =
        (context.batches).find_last_seen_before(operation.scheduled_us.saturating_add(deadline_us));
    let (batches, seen_height) = (
        &context.batches.batches,
        last_seen.map(|it| it.reception.height),
    );
    let index = batches.partition_point(|it| Some(it.reception.height) <= seen_height);
    batches
        .get(index)
        .map_or(u64::MAX, |it| it.reception.height)
}

fn find_earliest_height(context: &Context<'_>, operation: &Operation) -> u64 {
    let last_seen = context
        .batches
        .find_last_seen_before(operation.earliest_sent_us);
    last_seen.map_or(0, |batch| batch.reception.height.saturating_add(1))
}

/// A successful open precedes the inputs of the session that it opens.
fn get_chain_key(operation: &Operation) -> InputVersion {
    let (generation, session, sequence) = operation.input.header.version();
    let is_open = operation.input.header.kind == InputKind::Open;
    (generation, session.saturating_add(is_open.into()), sequence)
}

/// Checks an answer against real time, its own input and the key generation.
fn check_response(
    context: &Context<'_>,
    revocations: &Revocations,
    rotations: &Rotations,
    operation: &Operation,
    response: &Response,
) {
    let (header, height) = (&operation.input.header, response.reception.height);
    let report = |promise, reason: String| {
        context.report_violation(promise, &operation.get_subject(), reason)
    };
    let last_seen = context
        .batches
        .find_last_seen_before(operation.earliest_sent_us);
    if let Some(batch) = last_seen.filter(|batch| batch.reception.height >= height) {
        let reason = format!(
            "before the input was sent, device={} had an answer from height={} at received_us={}",
            batch.device, batch.reception.height, batch.reception.received_us
        );
        report(Promise::Order, reason);
    }
    context
        .batches
        .record_input(height, operation.earliest_sent_us);
    let (outcome, session) = (response.outcome, response.session);
    let is_retired = is_retired_sensor(context, header.device, height);
    let has_layout = || {
        if is_retired {
            return false;
        }
        let later_count = context.header.iter_configurations(height).count() - 1;
        (context
            .header
            .iter_configurations(0)
            .take(context.header.changes.len() + 1 - later_count))
        .any(|(_, layout)| operation.input.payload() == get_layout_tag(&layout.digest()))
    };
    let is_consistent = match (header.kind == InputKind::Open, outcome) {
        (false, Outcome::Executed) => !is_retired && session == header.session && session != 0,
        (true, Outcome::SessionOpened) => {
            has_layout() && Some(session) == header.session.checked_add(1)
        }
        (true, Outcome::SessionMismatch) => {
            let may_be_refused = session == 0 && is_continuation_nonce(header.reference_height);
            has_layout() && (session != header.session || may_be_refused)
        }
        (true, Outcome::LayoutMismatch) => !has_layout(),
        (true, Outcome::KeysRevoked) => true,
        _ => false,
    };
    if !is_consistent {
        let reason = format!(
            "kind={:?} cannot get outcome={outcome:?} with session={session}",
            header.kind
        );
        report(Promise::Rules, reason);
    }
    let generation = usize::from(header.generation);
    let (lowest, highest) =
        (revocations.get_generations(context, header.device, height)).into_inner();
    let opened = (rotations.iter()).filter(|(_, opened_height)| **opened_height < height);
    let lowest = opened.fold(lowest, |lowest, (&other, _)| lowest.max(other));
    let highest = (rotations.keys().filter(|&&other| other != generation))
        .fold(highest, |highest, &other| {
            highest.saturating_add(1).max(other)
        });
    // An open may also use any later generation but the last.
    let may_rotate = header.kind == InputKind::Open || rotations.contains_key(&generation);
    let last = if may_rotate {
        usize::from(u16::MAX - 1)
    } else {
        highest
    };
    let generations = lowest..=last;
    if outcome == Outcome::KeysRevoked {
        if (highest..=if may_rotate { last } else { lowest }).contains(&generation) {
            report(
                Promise::Justification,
                format!("generation={generation} was not revoked"),
            );
        }
    } else if !generations.contains(&generation) {
        report(
            Promise::Durability,
            format!("generation={generation} is not the current one"),
        );
    }
}

/// Checks the session that each answered open found, against the answers ordered before it.
fn check_opens(context: &Context<'_>, operations: &[Operation]) {
    let is_open = |operation: &&Operation| operation.input.header.kind == InputKind::Open;
    let mut sent_versions: Vec<_> = (operations.iter().filter(is_open))
        .map(|operation| operation.input.header.version())
        .collect();
    sent_versions.sort_unstable();
    let mut answered: Vec<_> = (operations.iter())
        .filter_map(|operation| Some((operation, operation.response.as_ref()?)))
        .filter(|(_, response)| response.outcome != Outcome::KeysRevoked)
        .collect();
    answered.sort_by_key(|(operation, response)| (response.reception.height, !is_open(operation)));
    let mut known = context.header.starts_at_genesis.then_some((0, 0));
    for (operation, response) in answered {
        let (generation, session, _) = operation.input.header.version();
        let found = match response.outcome {
            Outcome::SessionMismatch | Outcome::LayoutMismatch => response.session,
            _ => session,
        };
        if let Some((known_generation, known_session)) = known {
            let expected = if generation == known_generation {
                known_session
            } else {
                0
            };
            let was_open_sent = || {
                sent_versions
                    .binary_search(&(generation, found - 1, 0))
                    .is_ok()
            };
            if found < expected || found > expected && !was_open_sent() {
                let promise = if found < expected {
                    Promise::Durability
                } else {
                    Promise::Rules
                };
                let reason =
                    format!("it found session={found} after an answer with session={expected}");
                context.report_violation(promise, &operation.get_subject(), reason);
            }
        }
        known = Some((generation, response.session));
    }
}

/// Checks `operations`, which are in the order in which they were sent, and returns their chain.
pub(super) fn check_device(
    context: &Context<'_>,
    revocations: &Revocations,
    mut operations: Vec<Operation>,
    statistics: &mut Statistics,
) -> Chain {
    let rotations = collect_rotations(&operations);
    let may_be_revoked = |operation: &Operation| {
        let header = &operation.input.header;
        operation.response.is_none()
            && (rotations
                .keys()
                .any(|&generation| generation > header.generation.into())
                || is_retired_sensor(context, header.device, find_late_height(context, operation))
                || revocations.0.contains_key(&header.device)
                    && revocations
                        .get_generations(context, header.device, u64::MAX)
                        .end()
                        > &header.generation.into())
    };
    deadline::check_waits(context, &operations, may_be_revoked, statistics);
    for operation in &operations {
        if let Some(response) = &operation.response {
            check_response(context, revocations, &rotations, operation, response);
        }
    }
    check_opens(context, &operations);
    operations.retain(|operation| match &operation.response {
        Some(response) => response.is_effective(),
        None => operation.input.header.kind != InputKind::Open,
    });
    operations.sort_by_key(get_chain_key);
    build_chain(context, operations)
}

fn build_chain(context: &Context<'_>, operations: Vec<Operation>) -> Chain {
    let mut chain = Chain::with_capacity(operations.len());
    let mut last_answered: Option<(InputVersion, Position)> = None;
    let mut answered_length = 0;
    for operation in operations {
        let Some(response) = &operation.response else {
            let earliest = Position::before_batch(find_earliest_height(context, &operation));
            let from = chain
                .last()
                .map_or(earliest, |(window, _)| earliest.max(window.from));
            chain.push((Window::new(from, Position::END), operation));
            continue;
        };
        let (key, height) = (get_chain_key(&operation), response.reception.height);
        let position = Position::from_input(
            context.header.get_configuration(height).0,
            &operation.input.header,
            height,
        );
        if let Some((last_key, last)) = last_answered.filter(|it| it.0 == key || it.1 >= position) {
            let reason = format!(
                "the device's input with session={} sequence={} was executed at height={}",
                last_key.1, last_key.2, last.height
            );
            context.report_violation(Promise::Order, &operation.get_subject(), reason);
            continue;
        }
        // A batch has one input per device besides opens, and a newer input fences older ones.
        let to = Position::before_batch(height);
        let unanswered = &mut chain[answered_length..];
        unanswered.iter_mut().for_each(|(window, _)| window.to = to);
        let executable_count = unanswered.partition_point(|(window, _)| window.from < to);
        chain.truncate(answered_length + executable_count);
        chain.push((Window::at(position), operation));
        (last_answered, answered_length) = (Some((key, position)), chain.len());
    }
    chain
}
