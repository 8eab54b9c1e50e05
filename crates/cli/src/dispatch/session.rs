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
                reason,
            } => {
                for (index, restriction) in (0..).zip(restrictions) {
                    let id = first_id.map(|first_id| first_id + index);
                    if !self.impose_restriction(restriction, id, reason.as_deref())? {
                        break;
                    }
                }
            }
            Plan::Send(commands) => {
                for command in commands {
                    self.send_command(command.clone())?;
                }
            }
            Plan::List(first_query) => {
                let mut next_query = Some(first_query.clone());
                while let Some(query) = next_query {
                    next_query = create_next_query(self.send_command(query)?);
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
        reason: Option<&str>,
    ) -> Result<bool, ClientError> {
        let mut retry_count = 0;
        loop {
            let chosen_id = RestrictionId(id.unwrap_or_else(|| rand::random_range(RANDOM_IDS)));
            let restriction = restriction.clone();
            let reply = self.send_command(match reason {
                Some(reason) => Command::ImposeWithReason {
                    id: chosen_id,
                    restriction,
                    reason: reason.to_owned(),
                },
                None => Command::Impose {
                    id: chosen_id,
                    restriction,
                },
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

/// Returns the query for the page after `page`, if there is one.
fn create_next_query(page: &CommandReply) -> Option<Command> {
    Some(match *page {
        CommandReply::Restrictions { next_id, .. } => {
            Command::ListRestrictions { first_id: next_id? }
        }
        CommandReply::Reasons { next_id, .. } => Command::ListReasons { first_id: next_id? },
        CommandReply::Trains { next_train, .. } => Command::ListTrains {
            first_train: next_train?,
        },
        CommandReply::Proposals { next_index, .. } => Command::ListProposals {
            first_index: next_index?,
        },
        _ => return None,
    })
}
