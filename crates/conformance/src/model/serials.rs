//! Rule 24.

use vumara_authority::{
    Command, CommandHeader, CommandRefusal as Refusal, Creation, DispatcherSession, Serial,
};

use super::{Model, refuse_if};

impl Model {
    pub(super) fn issue_creation(
        &mut self,
        session: Option<DispatcherSession>,
        is_reused: bool,
    ) -> Creation {
        let serial = self.state.next_serial;
        self.state.next_serial.number += 1;
        Creation {
            serial,
            time_ms: self.state.batch_time_ms,
            session,
            is_reused,
        }
    }

    /// The creation of the object that `command` names.
    pub fn find_creation(&self, command: &Command) -> Option<Creation> {
        match *command {
            Command::Lift { id }
            | Command::PermitPassage {
                closure: Some(id), ..
            } => Some(self.find_restriction(id).ok()?.creation),
            Command::CompleteRemoval { train } | Command::ReinstateTrain { train } => {
                Some(self.state.find_removal(train)?.creation)
            }
            _ => None,
        }
    }

    pub(super) fn check_object(
        &self,
        header: &CommandHeader,
        command: &Command,
        serial: Option<Serial>,
    ) -> Result<(), Refusal> {
        let creation = self.find_creation(command);
        let is_newer = |creation: Creation| {
            let margin_ms = match creation.is_reused && header.wait_s > 0 {
                true => 1000 * (u64::from(header.wait_s) + 2),
                false => 0,
            };
            creation.session != Some(header.session)
                && creation.time_ms.saturating_add(margin_ms) >= header.timestamp_ms
        };
        let is_other_object = match serial {
            Some(_) => serial != creation.map(|it| it.serial),
            None => creation.is_some_and(is_newer),
        };
        refuse_if(
            is_other_object,
            match command {
                Command::Lift { .. } => Refusal::UnknownRestriction,
                Command::PermitPassage { .. } => Refusal::UnknownClosure,
                _ => Refusal::NoRemoval,
            },
        )
    }
}
