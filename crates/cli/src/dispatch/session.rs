//! Sends the commands of a plan, and keeps their certified replies.

use std::ops::Range;
use std::time::Duration;

use vumara_authority::{Command, CommandRefusal, CommandReply, Restriction, RestrictionId};
use vumara_client::{Certified, ClientError, DispatcherClient};
use vumara_protocol::AnswerCertificate;

use super::action::Plan;

/// Random identifiers need no query before a stop, and a repeated `lift` is unlikely to find a
/// newer restriction under the same one. Six digits can be read aloud.
const RANDOM_IDS: Range<u32> = 100_000..1_000_000;
const MAX_ID_RETRY_COUNT: usize = 32;

pub struct Exchange {
    pub command: Command,
    pub reply: CommandReply,
    pub certificate: AnswerCertificate,
}

pub struct Session {
    client: DispatcherClient,
    timeout: Duration,
    exchanges: Vec<Exchange>,
}

impl Session {
    pub fn new(client: DispatcherClient, timeout: Duration) -> Self {
        Self {
            client,
            timeout,
            exchanges: Vec::new(),
        }
    }

    /// The replies that were certified, also if a later command failed.
    pub fn take_exchanges(&mut self) -> Vec<Exchange> {
        std::mem::take(&mut self.exchanges)
    }

    /// Sends a command whose reply is not a result of the plan.
    pub fn send_query(&mut self, command: &Command) -> Result<CommandReply, ClientError> {
        Ok(self.client.send_command(command, self.timeout)?.reply)
    }

    pub fn execute_plan(&mut self, plan: &Plan) -> Result<(), ClientError> {
        match plan {
            Plan::Impose {
                restrictions,
                first_id,
            } => {
                for (index, restriction) in (0..).zip(restrictions) {
                    let id = first_id.map(|first_id| first_id + index);
                    if !self.impose_restriction(restriction, id)? {
                        break;
                    }
                }
            }
            Plan::Send(commands) => {
                for command in commands {
                    self.send_command(command.clone())?;
                }
            }
            Plan::List => {
                let mut first_id = RestrictionId(0);
                while let CommandReply::Restrictions {
                    next_id: Some(next_id),
                    ..
                } = self.send_command(Command::ListRestrictions { first_id })?
                {
                    first_id = *next_id;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the restriction was imposed.
    fn impose_restriction(
        &mut self,
        restriction: &Restriction,
        id: Option<u32>,
    ) -> Result<bool, ClientError> {
        let mut retry_count = 0;
        loop {
            let reply = self.send_command(Command::Impose {
                id: RestrictionId(id.unwrap_or_else(|| rand::random_range(RANDOM_IDS))),
                restriction: restriction.clone(),
            })?;
            let is_in_use = *reply == CommandReply::Refused(CommandRefusal::IdentifierInUse);
            if !is_in_use || id.is_some() || retry_count == MAX_ID_RETRY_COUNT {
                return Ok(matches!(reply, CommandReply::Imposed(_)));
            }
            self.exchanges.pop();
            retry_count += 1;
        }
    }

    fn send_command(&mut self, command: Command) -> Result<&CommandReply, ClientError> {
        let Certified { reply, certificate } = self.client.send_command(&command, self.timeout)?;
        let index = self.exchanges.len();
        self.exchanges.push(Exchange {
            command,
            reply,
            certificate,
        });
        Ok(&self.exchanges[index].reply)
    }
}
