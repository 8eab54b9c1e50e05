//! The size limit of each type, and the inputs that each version knows.

use super::{
    Command, CommandReply, ControllerPayload, Encoding, Request, SwitchReply, TrainReply, Version,
};
use crate::replay::change::ClusterCommand;

impl Version {
    /// A release ignores the variants that it does not know.
    pub fn decode_request(self, payload: &[u8]) -> Option<Request> {
        let request = Request::decode(payload).ok()?;
        let is_new = matches!(request, Request::Release { .. } | Request::Deregister);
        (self >= Self::V5 || !is_new).then_some(request)
    }

    pub fn decode_command(self, payload: &[u8]) -> Option<Command> {
        let command = Command::decode(payload).ok()?;
        let is_new = matches!(
            command,
            Command::WithdrawPermit { .. }
                | Command::WithdrawPassages { .. }
                | Command::ShowTrainHolding { .. }
        );
        (self >= Self::V5 || !is_new).then_some(command)
    }

    pub fn decode_cluster_command(self, payload: &[u8]) -> Option<ClusterCommand> {
        let command = ClusterCommand::decode(payload).ok()?;
        let is_new = matches!(command, ClusterCommand::ProposeCheckedChange { .. });
        (self >= Self::V5 || !is_new).then_some(command)
    }
}

impl TrainReply {
    /// Appends a non-zero `unconfirmed_mask` as a trailer.
    pub fn encode(&self) -> Vec<u8> {
        match self.unconfirmed_mask {
            0 => borsh::to_vec(self),
            mask => borsh::to_vec(&(self, mask)),
        }
        .expect("writing to a Vec cannot fail")
    }
}

impl Encoding for Request {
    const MAX_BYTE_COUNT: usize = 512;
}

impl Encoding for Command {
    const MAX_BYTE_COUNT: usize = 20_000;
}

impl Encoding for CommandReply {
    const MAX_BYTE_COUNT: usize = 20_000;
}

impl Encoding for ControllerPayload {
    const MAX_BYTE_COUNT: usize = 512;
}

impl Encoding for SwitchReply {
    const MAX_BYTE_COUNT: usize = 8192;
}
