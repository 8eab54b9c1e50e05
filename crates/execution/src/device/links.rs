//! Serves the chain of configurations to devices.

use super::DeviceEndpoint;
use vumara_authority::Encoding;
use vumara_change::Chain;
use vumara_protocol::DeviceSecrets;
use vumara_protocol::frame::LinkFrame;

/// The most requested links in one response.
const MAX_RESPONSE_LINK_COUNT: usize = 8;

/// The frames of the published links, from number 1.
#[derive(Default)]
pub(super) struct LinkFrames(Vec<Vec<u8>>);

impl LinkFrames {
    pub(super) fn count_links(&self) -> u32 {
        self.0.len() as u32
    }

    /// Appends the newest link, from which a device sees how many it lacks.
    pub(super) fn write_newest(&self, output: &mut Vec<u8>) {
        output.extend(self.0.last().into_iter().flatten());
    }

    /// Appends some links from `first_number` on. The last one is the newest.
    pub(super) fn write_response(&self, first_number: u32, output: &mut Vec<u8>) {
        let frames = self.0.get((first_number as usize).wrapping_sub(1)..);
        if let Some((newest, earlier)) = frames.and_then(<[_]>::split_last) {
            let earlier = earlier.iter().take(MAX_RESPONSE_LINK_COUNT);
            output.extend(earlier.chain([newest]).flatten());
        }
    }
}

impl DeviceEndpoint {
    /// Accepts the devices of `chain`, and sends its newest link on every connection if that is new.
    pub(super) fn follow_chain(&mut self, chain: &Chain) {
        self.verifier.roster = chain.current().roster;
        let master_secret = self.verifier.secrets.master_secret;
        self.verifier.secrets = DeviceSecrets::new(master_secret, &chain.list_key_epochs());
        let frames = &mut self.link_frames.0;
        let known_count = frames.len();
        while let Some(signed_link) = chain.get_signed_link(frames.len() as u32 + 1) {
            let (number, encoding) = (frames.len() as u32 + 1, &signed_link.encode());
            let mut frame = Vec::new();
            LinkFrame { number, encoding }.write_frame(&mut frame);
            frames.push(frame);
        }
        if frames.len() == known_count {
            return;
        }
        let connections = self.connections.slots.iter().flatten();
        for id in connections
            .map(|connection| connection.id)
            .collect::<Vec<_>>()
        {
            if let Some(connection) = self.connections.mark_writable(id) {
                // An answer is requested again if it is dropped, but a link is not.
                self.link_frames.write_newest(&mut connection.output);
            }
        }
    }
}
