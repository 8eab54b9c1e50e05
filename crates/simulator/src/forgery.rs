//! [`Fault::ForgedVotes`]: votes for a future that all its liars, at any time, forge alike.

use crate::world::{HostId, World};
use crate::{Effect, Fault};
use vumara_consensus::live_votes::compute_vote_id;
use vumara_consensus::message::Message;
use vumara_consensus::timing::{FIRST_TICK, PERIOD_TICKS};
use vumara_protocol::{BatchId, Checkpoint, CheckpointVote, ReplicaMask, Statement, Vote};

/// Results are forged for the next multiples of this height.
const RESULT_SPACING: u64 = 16;
const RESULT_COUNT: u64 = 60;

impl World {
    /// If `sender` forges votes and `message` is a heartbeat, sends those votes and states them in it.
    pub(crate) fn forge_votes(
        &mut self,
        sender: HostId,
        recipients: ReplicaMask,
        message: &mut Message,
    ) {
        let Message::Heartbeat(heartbeat) = message else {
            return;
        };
        let is_forging = |fault: &Fault| matches!(fault, Fault::ForgedVotes { replicas } if replicas.contains(sender.replica));
        // A key that is being replaced signs no valid vote for the future, and would rightly be blamed.
        if !self.faults.iter().any(is_forging) || self.operator.replacing.contains(sender.replica) {
            return;
        }
        self.count_effect(Effect::ForgedVotes);
        let batch = BatchId {
            tick: FIRST_TICK + (PERIOD_TICKS << 20),
            height: 1 << 20,
            ..BatchId::default()
        };
        let checkpoint = Checkpoint {
            batch,
            ..self.deployment.genesis.checkpoint
        };
        let statement = Statement::Finalize(batch);
        // Its genuine votes stay, as far as the limit of a heartbeat allows.
        heartbeat.vote_ids.truncate(4);
        (heartbeat.vote_ids).extend([compute_vote_id(&statement), compute_vote_id(&checkpoint)]);
        let first_index = self.safety.get_final_height() / RESULT_SPACING + 1;
        heartbeat.results = (first_index..first_index + RESULT_COUNT)
            .map(|index| (index * RESULT_SPACING, 1))
            .collect();
        let identity = self.deployment.get_identity(sender.replica);
        for vote in [
            Message::Finalize(Vote::sign(&identity, statement)),
            Message::Checkpoint(CheckpointVote::sign(&identity, checkpoint)),
        ] {
            self.send_message(sender, recipients, vote);
        }
    }
}
