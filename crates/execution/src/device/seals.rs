//! Seals the answers of a connection whose device has sent a nonce.

use vumara_protocol::frame::{
    HistoryFrame, KeyName, NonceFrame, Sealer, compute_key_digest, write_key_proof_frame,
};
use vumara_protocol::{Challenge, Identity, SecretSource, Signature, SignatureDomain};

#[derive(Default)]
pub(super) struct SealState {
    sealer: Option<Sealer>,
    /// The device and generation of the sealer's key.
    key_name: Option<KeyName>,
    is_key_proof_due: bool,
    /// Kept, so that a connection costs at most one signature.
    key_proof: Option<Signature>,
    /// Precedes the next frames. By itself it would cost a packet, and look like a response to an input.
    pub(super) pending_history: Option<HistoryFrame>,
}

impl SealState {
    pub(super) fn get_sealer(&self) -> Option<Sealer> {
        self.sealer
    }

    pub(super) fn handle_nonce(
        &mut self,
        frame: &NonceFrame,
        challenge: Challenge,
        secrets: &impl SecretSource,
    ) {
        self.key_name
            .get_or_insert((frame.device, frame.generation));
        let sealer = self.sealer.get_or_insert_with(|| Sealer {
            key: (secrets.get_secret(frame.device)).derive_key(frame.device, frame.generation),
            challenge,
            nonce: frame.nonce,
        });
        sealer.nonce = frame.nonce;
        self.is_key_proof_due |= frame.needs_key_proof;
    }

    /// Derives the key again. That of an added device is wrong until the replica has the inherited links.
    pub(super) fn update_key(&mut self, secrets: &impl SecretSource) {
        if let (Some(sealer), Some((device, generation))) = (&mut self.sealer, self.key_name) {
            let key = secrets.get_secret(device).derive_key(device, generation);
            if std::mem::replace(&mut sealer.key, key) != key {
                self.is_key_proof_due |= self.key_proof.take().is_some();
            }
        }
    }

    /// Appends the requested key proof. Call it only for a connection that has had a valid input.
    pub(super) fn write_key_proof(&mut self, identity: &Identity, output: &mut Vec<u8>) {
        if let Some(sealer) = &self.sealer
            && std::mem::take(&mut self.is_key_proof_due)
        {
            let signature = self.key_proof.get_or_insert_with(|| {
                identity.sign_payload(SignatureDomain::DeviceKey, &compute_key_digest(&sealer.key))
            });
            write_key_proof_frame(output, signature);
        }
    }

    /// Appends `frames` to `output`, with seals if the device has asked for them.
    #[inline]
    pub(super) fn write_frames(&mut self, link_count: u32, frames: &[u8], output: &mut Vec<u8>) {
        if let Some(frame) = self.pending_history.take() {
            frame.write_frame(output);
        }
        match &self.sealer {
            Some(sealer) => sealer.write_frames(link_count, frames, output),
            None => output.extend_from_slice(frames),
        }
    }
}
