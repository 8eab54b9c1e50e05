//! The creations of restrictions and removals, and the check of rule 24.

use vumara_authority::{
    Command, CommandHeader, CommandRefusal as Refusal, Creation, DispatcherSession, Serial,
};

use crate::{relation::refuse_first, schema::Database};

impl Database {
    /// Returns `next_serial`, and increments its `number`.
    pub fn allocate_serial(&mut self) -> Serial {
        let serial = self.next_serial;
        self.next_serial.number = serial.number.saturating_add(1);
        serial
    }

    /// Returns a creation with the next serial.
    pub fn allocate_creation(
        &mut self,
        session: Option<DispatcherSession>,
        is_reused: bool,
    ) -> Creation {
        Creation {
            serial: self.allocate_serial(),
            time_ms: self.time_ms,
            session,
            is_reused,
        }
    }

    /// Refuses `command` if the object that it names may not be the one that its sender saw.
    pub fn check_creation(
        &self,
        header: &CommandHeader,
        command: &Command,
        serial: Option<Serial>,
    ) -> Result<(), Refusal> {
        let select_creation = |id| self.restrictions.get(&id).map(|record| &record.creation);
        let (creation, refusal) = match *command {
            Command::Lift { id } => (select_creation(id), Refusal::UnknownRestriction),
            Command::PermitPassage { closure, .. } => {
                (closure.and_then(select_creation), Refusal::UnknownClosure)
            }
            Command::CompleteRemoval { train } | Command::ReinstateTrain { train } => {
                (self.removals.get(train), Refusal::NoRemoval)
            }
            // The decoder rejects a serial on any other command.
            _ => (None, Refusal::UnknownRestriction),
        };
        let is_matching = match serial {
            Some(serial) => creation.is_some_and(|creation| creation.serial == serial),
            None => creation.is_none_or(|creation| precedes_command(creation, header)),
        };
        refuse_first([(!is_matching, refusal)])
    }
}

fn precedes_command(creation: &Creation, header: &CommandHeader) -> bool {
    let margin_ms = match header.wait_s {
        wait_s @ 1.. if creation.is_reused || wait_s >= 3 => 1_000 * (u64::from(wait_s) + 2),
        _ => 0,
    };
    creation.session == Some(header.session)
        || creation.time_ms.saturating_add(margin_ms) < header.timestamp_ms
}
