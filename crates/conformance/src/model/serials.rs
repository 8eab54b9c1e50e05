//! Rule 24.

use vumara_authority::{
    Command, CommandHeader, CommandRefusal as Refusal, Creation, DispatcherSession, Serial,
    Snapshot,
};

use super::{Model, refuse_if};

/// The creation of the object that `command` names in `state`.
pub(crate) fn find_creation(state: &Snapshot, command: &Command) -> Option<Creation> {
    match *command {
        Command::Lift { id }
        | Command::PermitPassage {
            closure: Some(id), ..
        } => Some(state.restrictions.iter().find(|it| it.id == id)?.creation),
        Command::CompleteRemoval { train } | Command::ReinstateTrain { train } => {
            Some(state.find_removal(train)?.creation)
        }
        _ => None,
    }
}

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

    pub(super) fn check_object(
        &self,
        header: &CommandHeader,
        command: &Command,
        serial: Option<Serial>,
    ) -> Result<(), Refusal> {
        let creation = find_creation(&self.state, command);
        let is_newer = |creation: Creation| {
            let margin_ms = match header.wait_s > 2 || (creation.is_reused && header.wait_s > 0) {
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
