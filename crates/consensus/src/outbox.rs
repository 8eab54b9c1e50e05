//! Orders actions so that nothing leaves the replica before the log records that it depends on.

use crate::message::Message;
use crate::{Action, ExecutionCommand, LogRecord};
use vumara_protocol::{ReplicaMask, Statement};

/// A replica that does not vote still syncs this often, to bound its log buffer.
const MAX_UNSYNCED_BYTES: usize = 1 << 20;
const SMALL_RECORD_BYTES: usize = 512;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    before_sync: Vec<Action>,
    records: Vec<Action>,
    after_sync: Vec<Action>,
    commands: Vec<Action>,
    needs_sync: bool,
    /// Whether execution waits for the sync, because a finalization may count this replica's unsynced
    /// vote, or because a checkpoint follows.
    must_hold_commands: bool,
    unsynced_bytes: usize,
}

impl Outbox {
    /// Sends a message that contains no vote of this poll.
    pub(crate) fn send_before_sync(&mut self, recipients: ReplicaMask, message: Message) {
        self.before_sync.push(Action::Send {
            recipients,
            message,
        });
    }

    pub(crate) fn send_after_sync(&mut self, recipients: ReplicaMask, message: Message) {
        self.perform_after_sync(Action::Send {
            recipients,
            message,
        });
    }

    pub(crate) fn perform_after_sync(&mut self, action: Action) {
        self.after_sync.push(action);
    }

    pub(crate) fn has_messages_after_sync(&self) -> bool {
        !self.after_sync.is_empty()
    }

    pub(crate) fn needs_sync(&self) -> bool {
        self.needs_sync
    }

    /// A snapshot must not become durable before its finalization. After a restart, its replica
    /// could otherwise neither prove it to the peers nor sign their older checkpoint.
    pub(crate) fn push_command(&mut self, command: ExecutionCommand) {
        if matches!(
            command,
            ExecutionCommand::Execute {
                is_checkpoint: true,
                ..
            }
        ) && self.unsynced_bytes > 0
        {
            (self.needs_sync, self.must_hold_commands) = (true, true);
        }
        self.commands.push(Action::Execution(command));
    }

    /// Votes and horizons are synced in this poll, other records with the next vote.
    pub(crate) fn append_record(&mut self, view: u64, record: LogRecord) {
        self.unsynced_bytes += SMALL_RECORD_BYTES;
        match &record {
            LogRecord::Vote(vote) => {
                self.needs_sync = true;
                self.must_hold_commands |= matches!(vote.statement, Statement::Finalize(_));
            }
            LogRecord::Horizon(_) => self.needs_sync = true,
            LogRecord::Batch(batch) => self.unsynced_bytes += batch.byte_count(),
            LogRecord::Certificate(_) | LogRecord::CheckpointVotes(_) => {}
        }
        self.records.push(Action::Append { view, record });
    }

    pub(crate) fn take_actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        if !std::mem::take(&mut self.must_hold_commands) {
            actions.append(&mut self.commands);
        }
        actions.append(&mut self.before_sync);
        actions.append(&mut self.records);
        if std::mem::take(&mut self.needs_sync) || self.unsynced_bytes > MAX_UNSYNCED_BYTES {
            self.unsynced_bytes = 0;
            actions.push(Action::Sync);
        }
        actions.append(&mut self.commands);
        actions.append(&mut self.after_sync);
        actions
    }
}
