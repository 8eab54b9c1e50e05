//! One area's part of a network dispatcher's order.

use std::time::Duration;

use vumara_authority::{
    Command, CommandRefusal, CommandReply, DispatcherId, Restriction, RestrictionDetails,
    RestrictionId, Serial, TrainDetails, TrainId,
};
use vumara_protocol::{DeviceClass, DeviceId};

use crate::{Certified, ClientError, DispatcherClient};

/// What has become of an order in one area.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AreaStatus {
    /// The order has no object there.
    NotConcerned,
    /// It is in effect, possibly by an earlier attempt.
    Applied,
    /// This dispatcher is a guest there, or has no keys. The area's own dispatchers must act.
    NotAuthorized,
    /// A second dispatcher of that area must send the same command.
    AwaitingConfirmation,
    /// The area has refused it for another reason, or has imposed a stop on only some of its track.
    Refused,
    /// No session could be opened, so it is not in effect.
    NotSent,
    /// No certified reply arrived. It may still take effect, until the next session opens there.
    Unknown,
}

impl AreaStatus {
    /// Classifies a certified reply.
    pub fn from_reply(reply: &CommandReply) -> Self {
        match reply {
            CommandReply::Refused(CommandRefusal::NotAuthorized) => Self::NotAuthorized,
            CommandReply::Refused(_) | CommandReply::PartlyImposed { .. } => Self::Refused,
            CommandReply::AwaitingConfirmation { .. } => Self::AwaitingConfirmation,
            _ => Self::Applied,
        }
    }
}

/// One area's part of a result.
#[derive(Debug)]
pub struct AreaResult {
    /// The classification of the other fields.
    pub status: AreaStatus,
    /// The reply that decided `status`.
    pub answer: Option<Certified<CommandReply>>,
    /// The cause of [`AreaStatus::NotSent`] or [`AreaStatus::Unknown`].
    pub error: Option<ClientError>,
    /// For an order about a train, its state afterwards, if the area has stated it.
    pub train: Option<TrainDetails>,
    /// Whether `train` is present, and no recovery may have restored a path that it has left.
    pub is_train_confirmed: bool,
    /// For a restriction that is imposed, its serial, if the area has stated it.
    pub serial: Option<Serial>,
    /// That of the area's newest known configuration, if it had a session.
    pub(super) layout_digest: Option<[u8; 32]>,
}

impl AreaResult {
    pub(super) fn new(status: AreaStatus, error: Option<ClientError>) -> Self {
        Self {
            status,
            answer: None,
            error,
            train: None,
            is_train_confirmed: false,
            serial: None,
            layout_digest: None,
        }
    }

    pub(super) fn with_status(self, status: AreaStatus) -> Self {
        Self { status, ..self }
    }

    pub(super) fn get_first_entry(&self) -> Option<&RestrictionDetails> {
        match self.get_reply()? {
            CommandReply::RestrictionDetails { entries, .. } => entries.first(),
            _ => None,
        }
    }

    pub(super) fn get_reply(&self) -> Option<&CommandReply> {
        self.answer.as_ref().map(|answer| &answer.reply)
    }
}

/// An open session in one area.
pub(super) struct AreaSession<'a> {
    client: &'a mut DispatcherClient,
    dispatcher: Option<DispatcherId>,
    timeout: Duration,
    /// Whether the session has an unanswered command, and must be replaced.
    pub(super) has_failed: bool,
}

impl<'a> AreaSession<'a> {
    pub(super) fn new(
        client: &'a mut DispatcherClient,
        device: DeviceId,
        timeout: Duration,
    ) -> Self {
        Self {
            dispatcher: match client.get_roster().classify_device(device) {
                Some(DeviceClass::Dispatcher(index)) => Some(DispatcherId(index)),
                _ => None,
            },
            client,
            timeout,
            has_failed: false,
        }
    }

    pub(super) fn send_command(&mut self, command: &Command) -> Result<AreaResult, ClientError> {
        let answer = self.client.send_command(command, self.timeout);
        self.convert_answer(answer)
    }

    /// Like [`Self::send_command`], but waits for no sensor.
    fn send_query(&mut self, query: &Command) -> Result<AreaResult, ClientError> {
        let answer = self.client.send_command_once(query, self.timeout);
        self.convert_answer(answer)
    }

    fn convert_answer(
        &mut self,
        answer: Result<Certified<CommandReply>, ClientError>,
    ) -> Result<AreaResult, ClientError> {
        let answer = answer.inspect_err(|_| self.has_failed = true)?;
        let result = AreaResult::new(AreaStatus::from_reply(&answer.reply), None);
        Ok(AreaResult {
            answer: Some(answer),
            ..result
        })
    }

    pub(super) fn impose(
        &mut self,
        id: RestrictionId,
        restriction: &Restriction,
        reason: &str,
    ) -> Result<AreaResult, ClientError> {
        let result = self.send_command(&Command::ImposeWithReason {
            id,
            restriction: restriction.clone(),
            reason: reason.to_owned(),
        })?;
        Ok(match result.get_reply() {
            Some(CommandReply::Imposed(_) | CommandReply::PartlyImposed { .. }) => AreaResult {
                serial: self.read_own_serial(id, reason).unwrap_or_default(),
                ..result
            },
            Some(CommandReply::Refused(CommandRefusal::IdentifierInUse)) => {
                let serial = self.read_own_serial(id, reason)?;
                let stored = self.send_query(&Command::ShowRestriction { id })?;
                let is_repetition = serial.is_some()
                    && matches!(stored.get_reply(), Some(CommandReply::Restriction { summary, restriction: other })
                        if Some(summary.owner) == self.dispatcher && other == restriction);
                match is_repetition {
                    true => AreaResult { serial, ..stored },
                    false => result,
                }
            }
            _ => result,
        })
    }

    /// Returns the serial of the restriction `id`, if this dispatcher has imposed it for `reason`.
    /// It is no later restriction's, since only this session can give `id` this owner again.
    fn read_own_serial(
        &mut self,
        id: RestrictionId,
        reason: &str,
    ) -> Result<Option<Serial>, ClientError> {
        let stored = self.find_restriction(id)?;
        let is_own = |it: &&RestrictionDetails| {
            Some(it.summary.owner) == self.dispatcher && it.reason == reason
        };
        Ok(stored.get_first_entry().filter(is_own).map(|it| it.serial))
    }

    /// The query follows the stop, from which on the train gets no further block here.
    pub(super) fn stop_train(
        &mut self,
        id: RestrictionId,
        train: TrainId,
        reason: &str,
    ) -> Result<AreaResult, ClientError> {
        let result = self.impose(id, &Restriction::StopTrain { train }, reason)?;
        Ok(self.add_train_state(result, train))
    }

    /// Returns `result` with the state of `train`, if the area states it.
    pub(super) fn add_train_state(&mut self, result: AreaResult, train: TrainId) -> AreaResult {
        if self.has_failed {
            return result;
        }
        let holding = self.client.read_train_holding(train, self.timeout);
        self.has_failed |= holding.is_err();
        let (train, is_confirmed) = holding.ok().flatten().unzip();
        AreaResult {
            train,
            is_train_confirmed: is_confirmed == Some(true),
            ..result
        }
    }

    /// Returns a page that starts with the restriction `id`, or [`AreaStatus::NotConcerned`].
    pub(super) fn find_restriction(
        &mut self,
        id: RestrictionId,
    ) -> Result<AreaResult, ClientError> {
        let result = self.send_query(&Command::ListRestrictionDetails { first_id: id })?;
        Ok(match result.get_first_entry() {
            Some(entry) if entry.summary.id == id => result,
            _ => AreaResult::new(AreaStatus::NotConcerned, None),
        })
    }
}
