//! Sends commands, and keeps their certified replies.

use vumara_authority::{BlockId, Command, CommandReply, RestrictionSummary, Serial};
use vumara_client::{Certified, ClientError};
use vumara_protocol::AnswerCertificate;

use super::serials::Serials;
use super::switches::SwitchDetails;
use super::yields::YieldParty;
use crate::console::Console;

pub struct Exchange {
    pub command: Command,
    pub reply: CommandReply,
    pub certificate: AnswerCertificate,
    /// The blocks that the replicas have stored, if a change may have made them differ from the command's.
    pub stored_blocks: Option<Vec<BlockId>>,
    /// The closure that refused the command, if it counts as that part of the order.
    pub earlier_closure: Option<RestrictionSummary>,
    /// Those of the queried block or train.
    pub switches: Vec<SwitchDetails>,
    pub yield_parties: Vec<YieldParty>,
}

pub struct Session {
    pub console: Console,
    /// The replies that were certified, also if a later command failed.
    pub exchanges: Vec<Exchange>,
    /// The serials of what the exchanges name, as far as they were read.
    pub serials: Serials,
}

impl Session {
    pub fn new(console: Console) -> Self {
        Self {
            console,
            exchanges: Vec::new(),
            serials: Serials::new(),
        }
    }

    /// Sends a command whose reply is not a result of the plan. It waits for no sensor.
    pub fn send_query(&mut self, command: &Command) -> Result<CommandReply, ClientError> {
        let console = &mut self.console;
        Ok(console
            .client
            .send_command_once(command, console.timeout)?
            .reply)
    }

    pub fn send_command(&mut self, command: Command) -> Result<(), ClientError> {
        let answer = (self.console.client).send_command(&command, self.console.timeout)?;
        self.add_exchange(command, answer);
        Ok(())
    }

    /// Sends `command` with `serial`. Its exchange has `command` as the dispatcher has given it.
    pub fn send_with_serial(
        &mut self,
        command: Command,
        serial: Serial,
    ) -> Result<(), ClientError> {
        let wrapped = command.clone().with_serial(serial);
        let answer = (self.console.client).send_command(&wrapped, self.console.timeout)?;
        self.add_exchange(command, answer);
        Ok(())
    }

    /// Like [`Self::send_command`], but waits for no sensor.
    pub fn send_command_once(&mut self, command: Command) -> Result<(), ClientError> {
        let answer = (self.console.client).send_command_once(&command, self.console.timeout)?;
        self.add_exchange(command, answer);
        Ok(())
    }

    fn add_exchange(&mut self, command: Command, answer: Certified<CommandReply>) {
        let Certified { reply, certificate } = answer;
        self.exchanges.push(Exchange {
            command,
            reply,
            certificate,
            stored_blocks: None,
            earlier_closure: None,
            switches: Vec::new(),
            yield_parties: Vec::new(),
        });
    }

    /// [`Self::send_command`] must have succeeded.
    pub fn get_last_reply(&self) -> &CommandReply {
        &self.exchanges[self.exchanges.len() - 1].reply
    }

    /// Sends the query for the first page of a list, and then for each following page.
    pub fn read_pages(&mut self, first_query: &Command) -> Result<(), ClientError> {
        let mut next_query = Some(first_query.clone());
        while let Some(query) = next_query {
            self.send_command(query)?;
            next_query = create_next_query(self.get_last_reply());
        }
        Ok(())
    }
}

/// Returns the query for the page after `page`, if there is one.
fn create_next_query(page: &CommandReply) -> Option<Command> {
    Some(match *page {
        CommandReply::RestrictionDetails { next_id, .. } => {
            Command::ListRestrictionDetails { first_id: next_id? }
        }
        CommandReply::Trains { next_train, .. } => Command::ListTrains {
            first_train: next_train?,
        },
        CommandReply::Proposals { next_index, .. } => Command::ListProposals {
            first_index: next_index?,
        },
        _ => return None,
    })
}
