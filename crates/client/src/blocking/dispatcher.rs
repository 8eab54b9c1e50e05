//! The blocking client for one dispatcher.

use std::time::Duration;

use vumara_authority::{
    Command, CommandRefusal, CommandReply, Detection, Encoding, TrainDetails, TrainId,
};
use vumara_change::{ClusterCommand, ClusterReply, Link};
use vumara_protocol::{DeviceKeys, SignedStatement};

use crate::timing::SWEEP_INTERVAL_US;
use crate::{DeviceHandle, DispatcherHandle, Micros, SessionStatus, Ticket, read_monotonic_us};

use super::{Certified, ClientError, Driver, ServiceConfig, compute_deadline};

/// The time between the queries of a dispatcher whose client is warming up.
const QUERY_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// After this time without an answer, a recovery may have ended the connections unnoticed.
const MAX_IDLE_US: Micros = 1_000_000;

/// Returns whether a call sends `command` again if a recovery abandons it.
fn is_repeated_after_recovery(command: &Command) -> bool {
    command.is_query()
        || matches!(
            command,
            Command::Impose { .. } | Command::ImposeWithReason { .. }
        )
}

/// Returns whether `reply` answers a query, and might differ if more reports were provably fresh.
fn may_lack_reports(reply: &CommandReply) -> bool {
    match reply {
        CommandReply::Block { detection, .. } => *detection == Detection::Unknown,
        CommandReply::Restriction { summary, .. } => !summary.is_in_force,
        CommandReply::Restrictions { entries, .. } => entries.iter().any(|it| !it.is_in_force),
        CommandReply::Reasons { entries, .. } => entries.iter().any(|it| !it.summary.is_in_force),
        CommandReply::RestrictionDetails { entries, .. } => {
            entries.iter().any(|it| !it.summary.is_in_force)
        }
        _ => false,
    }
}

fn is_refusal_of_rule_24(reply: &CommandReply) -> bool {
    use CommandRefusal::{NoRemoval, UnknownClosure, UnknownRestriction};
    matches!(
        reply,
        CommandReply::Refused(UnknownRestriction | UnknownClosure | NoRemoval)
    )
}

/// One dispatcher on its own connections.
///
/// A new client's warm-up lasts `report_interval_ms` plus up to a quarter of `report_max_age_ms`, 4
/// s by default. Within a call's `timeout`, an outage restarts it. Revoked keys give `KeysRevoked`
/// after about 5 s.
pub struct DispatcherClient {
    driver: Driver,
    dispatcher: DispatcherHandle,
    /// The command whose call timed out.
    unanswered_ticket: Option<Ticket>,
    /// The newest command and the time of its first call, if it was sent before a working sensor
    /// had to report.
    early_query: Option<(Command, Micros)>,
}

impl DispatcherClient {
    /// Opens a session, which fences every earlier client of this dispatcher.
    pub fn connect(
        config: &ServiceConfig,
        keys: DeviceKeys,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let (mut driver, id) = (Driver::new(config, &config.layout_digest)?, keys.device);
        driver.wait_for_roster(id, timeout)?;
        let dispatcher = driver.client.add_dispatcher(driver.group, keys)?;
        driver.open_session(id, DeviceHandle::Dispatcher(dispatcher), timeout)?;
        Ok(Self {
            driver,
            dispatcher,
            unanswered_ticket: None,
            early_query: None,
        })
    }

    /// Calls [`Client::backdate_commands`](crate::Client::backdate_commands) with a value of [`read_monotonic_us`]. A program whose
    /// user decides before [`Self::connect`] must call this directly after it.
    pub fn backdate_commands(&mut self, decided_us: Option<Micros>) {
        (self.driver.client).backdate_commands(read_monotonic_us(), self.dispatcher, decided_us);
    }

    /// Sends `command` and waits for its reply. After a timeout the command may still take effect,
    /// and no other can be sent until [`Self::resume_command`] has returned its reply. After
    /// [`ClientError::Recovered`] there is none. A restriction that a recovery abandons during this
    /// call is imposed in the new epoch. A command without a serial that is refused for its wait
    /// (rule 24) is sent again with the height that the client had at the call.
    ///
    /// While the client [is warming up](crate::Client::is_warming_up), a query that shows a block as
    /// `Unknown`, or a closure as not in force, is repeated until the sensors have had time to report.
    /// `timeout` applies to each query.
    pub fn send_command(
        &mut self,
        command: &Command,
        timeout: Duration,
    ) -> Result<Certified<CommandReply>, ClientError> {
        self.execute_command(command, read_monotonic_us(), timeout)
    }

    /// Like [`Self::send_command`], but never repeats a query, so it waits for no sensor.
    pub fn send_command_once(
        &mut self,
        command: &Command,
        timeout: Duration,
    ) -> Result<Certified<CommandReply>, ClientError> {
        let (ticket, deadline) =
            self.queue_command(command, is_repeated_after_recovery(command), timeout)?;
        self.early_query = None;
        self.complete_command(command, ticket, deadline, timeout)
    }

    /// Reads the state of `train`, and whether its path is confirmed: a recovery that loses answers
    /// can restore one that the train has left. Returns `None` if the cluster has no such train.
    pub fn read_train_holding(
        &mut self,
        train: TrainId,
        timeout: Duration,
    ) -> Result<Option<(TrainDetails, bool)>, ClientError> {
        let query = Command::ShowTrainHolding { train };
        Ok(match self.send_command_once(&query, timeout)?.reply {
            CommandReply::TrainHolding {
                details,
                is_confirmed,
            } => Some((details, is_confirmed)),
            _ => None,
        })
    }

    /// Returns whether the session is open, and no answer has shown that another process has fenced it.
    pub(crate) fn has_session(&self) -> bool {
        self.get_session_status() == SessionStatus::Open
            && !self.driver.client.is_dispatcher_taken_over(self.dispatcher)
    }

    pub(crate) fn get_session_status(&self) -> SessionStatus {
        (self.driver.client).get_session_status(DeviceHandle::Dispatcher(self.dispatcher))
    }

    /// Abandons an unanswered command. It cannot execute once [`Self::wait_for_session`] has
    /// succeeded, which never happens if another process has taken over.
    pub(crate) fn abandon_command(&mut self) {
        (self.unanswered_ticket, self.early_query) = (None, None);
        (self.driver.client).abandon_command(read_monotonic_us(), self.dispatcher);
    }

    pub(crate) fn wait_for_session(&mut self, timeout: Duration) -> Result<(), ClientError> {
        if self.get_session_status() != SessionStatus::Open {
            (self.driver).wait_for_certificate(Ticket::OPEN, compute_deadline(timeout), timeout)?;
        }
        Ok(())
    }

    /// Waits for the reply to `ticket`. A client whose connections have ended unnoticed learns of a
    /// recovery only by `command`, so it repeats a restriction, which its identifier makes idempotent.
    fn complete_command(
        &mut self,
        command: &Command,
        ticket: Ticket,
        deadline: Micros,
        timeout: Duration,
    ) -> Result<Certified<CommandReply>, ClientError> {
        match (self.wait_for_reply(ticket, deadline, timeout), command) {
            (
                Err(error @ ClientError::Recovered { .. }),
                Command::Impose { .. } | Command::ImposeWithReason { .. },
            ) => {
                let answer = self.send_command_once(command, timeout)?;
                match answer.reply {
                    // The abandoned command may be the cause.
                    CommandReply::Refused(CommandRefusal::IdentifierInUse) => Err(error),
                    _ => Ok(answer),
                }
            }
            (Ok(answer), _) if is_refusal_of_rule_24(&answer.reply) => {
                let (now, client) = (read_monotonic_us(), &mut self.driver.client);
                match client.repeat_refused_command(now, self.dispatcher, command) {
                    Some(ticket) => self.wait_for_reply(ticket, compute_deadline(timeout), timeout),
                    None => Ok(answer),
                }
            }
            (result, _) => result,
        }
    }

    /// An idle client first replaces the connections that have ended, and unless `is_repeatable` those that are
    /// silent. It thereby adopts a recovery that preceded this call, which would otherwise abandon `command`.
    /// Returns the ticket, and the end of `timeout`.
    fn queue_command(
        &mut self,
        command: &impl Encoding,
        is_repeatable: bool,
        timeout: Duration,
    ) -> Result<(Ticket, Micros), ClientError> {
        let (called_us, driver) = (read_monotonic_us(), &mut self.driver);
        let deadline = compute_deadline(timeout);
        if !driver.client.has_pending_command(self.dispatcher) {
            // The first round reads a connection's last bytes, and the second its end.
            (0..2).try_for_each(|_| driver.run_once(0))?;
            let certified_us = driver.client.get_heights().get_newest_certified_time();
            let needs_receipt = !is_repeatable && called_us >= certified_us + MAX_IDLE_US;
            let is_connected = |driver: &mut Driver| match needs_receipt {
                true => {
                    (driver.client).verify_connections(read_monotonic_us(), driver.group, called_us)
                }
                false => driver.count_connected_replicas() > 0,
            };
            while !is_connected(driver) && read_monotonic_us() < deadline {
                // A request for a receipt can become due without an event.
                driver.run_once(deadline.min(read_monotonic_us() + SWEEP_INTERVAL_US))?;
            }
        }
        let now = read_monotonic_us();
        let ticket =
            (driver.client).send_dispatcher_input(now, called_us, self.dispatcher, command)?;
        Ok((ticket, deadline))
    }

    fn execute_command(
        &mut self,
        command: &Command,
        called_us: Micros,
        timeout: Duration,
    ) -> Result<Certified<CommandReply>, ClientError> {
        let send = |console: &mut Self| {
            let (ticket, deadline) =
                console.queue_command(command, is_repeated_after_recovery(command), timeout)?;
            let (now, client) = (read_monotonic_us(), &console.driver.client);
            let is_early_query =
                client.is_warming_up(now) && now < called_us + client.get_heights().span_us;
            console.early_query = is_early_query.then(|| (command.clone(), called_us));
            console.complete_command(command, ticket, deadline, timeout)
        };
        self.repeat_while_warming_up(timeout, send, may_lack_reports)
    }

    /// Repeats the query `send` while its reply `is_unknown` only because the client may be too new.
    /// With a `report_max_age_ms` close to the interval that never ends, so the repetitions stop
    /// after the longer of `timeout` and one warm-up.
    pub(crate) fn repeat_while_warming_up<T>(
        &mut self,
        timeout: Duration,
        mut send: impl FnMut(&mut Self) -> Result<Certified<T>, ClientError>,
        is_unknown: impl Fn(&T) -> bool,
    ) -> Result<Certified<T>, ClientError> {
        let (started_us, deadline) = (read_monotonic_us(), compute_deadline(timeout));
        loop {
            let (now, client) = (read_monotonic_us(), &self.driver.client);
            let is_last = !client.is_warming_up(now)
                || now >= deadline.max(started_us + client.get_heights().span_us);
            let answer = send(self)?;
            if is_last || !is_unknown(&answer.reply) {
                return Ok(answer);
            }
            std::thread::sleep(QUERY_RETRY_INTERVAL);
        }
    }

    /// Sends a command about the cluster itself, and waits for its reply. After a timeout, connect
    /// again: [`ClusterCommand::ShowConfiguration`] then tells whether a change was applied.
    pub fn send_cluster_command(
        &mut self,
        command: &ClusterCommand,
        timeout: Duration,
    ) -> Result<Certified<ClusterReply>, ClientError> {
        let (ticket, deadline) = self.queue_command(command, false, timeout)?;
        self.driver.wait_for_reply(ticket, deadline, timeout)
    }

    /// Returns the client's epoch, which rises when it adopts a recovery.
    pub fn get_epoch(&self) -> u32 {
        self.driver.client.get_cluster().epoch
    }

    /// Returns [`Client::get_statements`](crate::Client::get_statements).
    pub fn get_statements(&self) -> &[SignedStatement] {
        self.driver.client.get_statements()
    }

    /// Returns the number of the newest configuration whose link the client has verified.
    pub fn get_configuration_number(&self) -> u32 {
        self.driver.client.get_cluster().configuration_number
    }

    /// Returns the devices of that configuration.
    pub fn get_roster(&self) -> vumara_protocol::DeviceRoster {
        self.driver.client.get_cluster().roster
    }

    /// Returns the `permission_lifetime_ms` of configuration `number`, if the client has received its link.
    pub fn find_permission_lifetime_ms(&self, number: u32) -> Option<u64> {
        self.driver.client.find_permission_lifetime_ms(number)
    }

    /// Returns [`Client::get_link`](crate::Client::get_link).
    pub fn get_link(&self) -> Option<&Link> {
        self.driver.client.get_link()
    }

    /// Continues to wait for the command that timed out. Returns `None` if there is none. A query
    /// is repeated as by [`Self::send_command`].
    pub fn resume_command(
        &mut self,
        timeout: Duration,
    ) -> Result<Option<Certified<CommandReply>>, ClientError> {
        let Some(ticket) = self.unanswered_ticket else {
            return Ok(None);
        };
        let answer = self.wait_for_reply(ticket, compute_deadline(timeout), timeout)?;
        match self.early_query.take() {
            Some((query, called_us)) if may_lack_reports(&answer.reply) => {
                self.execute_command(&query, called_us, timeout)
            }
            _ => Ok(answer),
        }
        .map(Some)
    }

    fn wait_for_reply(
        &mut self,
        ticket: Ticket,
        deadline: Micros,
        timeout: Duration,
    ) -> Result<Certified<CommandReply>, ClientError> {
        let result = self.driver.wait_for_reply(ticket, deadline, timeout);
        let is_pending = self.driver.client.has_pending_command(self.dispatcher);
        self.unanswered_ticket = is_pending.then_some(ticket);
        result
    }
}
