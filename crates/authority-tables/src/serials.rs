//! The creations of restrictions and removals, and the check that matches a command with one (rule 24).

use vumara_authority::{
    Command, CommandHeader, CommandRefusal, Creation, DispatcherSession, Serial,
};

use crate::Tables;

impl Tables {
    pub(crate) fn issue_serial(&mut self) -> Serial {
        let serial = self.next_serial;
        self.next_serial.number = serial.number.saturating_add(1);
        serial
    }

    /// Returns a creation with the next serial.
    pub(crate) fn issue_creation(
        &mut self,
        session: Option<DispatcherSession>,
        is_reused: bool,
    ) -> Creation {
        Creation {
            serial: self.issue_serial(),
            time_ms: self.batch_time_ms,
            session,
            is_reused,
        }
    }

    /// Checks that the object which `command` names has `serial`, or else is older than the command.
    pub(crate) fn check_serial(
        &self,
        header: &CommandHeader,
        command: &Command,
        serial: Option<Serial>,
    ) -> Result<(), CommandRefusal> {
        let find_creation = |id| Some(self.restrictions.get_record(id)?.creation);
        let (creation, refusal) = match *command {
            Command::Lift { id } => (find_creation(id), CommandRefusal::UnknownRestriction),
            Command::PermitPassage { closure, .. } => (
                closure.and_then(find_creation),
                CommandRefusal::UnknownClosure,
            ),
            Command::CompleteRemoval { train } | Command::ReinstateTrain { train } => {
                let creation = self.removals.get(train.0).map(|removal| removal.creation);
                (creation, CommandRefusal::NoRemoval)
            }
            _ => (None, CommandRefusal::UnknownRestriction),
        };
        let is_match = match serial {
            Some(serial) => creation.is_some_and(|creation| creation.serial == serial),
            None => creation.is_none_or(|creation| is_created_before(&creation, header)),
        };
        is_match.then_some(()).ok_or(refusal)
    }
}

fn is_created_before(creation: &Creation, header: &CommandHeader) -> bool {
    let mut latest_ms = creation.time_ms;
    let max_ignored_wait_s = if creation.is_reused { 0 } else { 2 };
    if header.wait_s > max_ignored_wait_s {
        latest_ms = latest_ms.saturating_add(1_000 * (u64::from(header.wait_s) + 2));
    }
    creation.session == Some(header.session) || latest_ms < header.timestamp_ms
}
