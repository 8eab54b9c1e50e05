//! Serves the wrapped keys of the replica's master secret.

use super::DeviceEndpoint;
use super::receive_context::Verifier;
use std::sync::Arc;
use vumara_protocol::frame::{KeyRequestFrame, KeyResponseFrame, SignedSecretId};
use vumara_protocol::{Identity, KeyEntry, KeyTable, SecretSource, SignatureDomain};

impl DeviceEndpoint {
    /// Adds the table of a master secret that has replaced the initial one.
    #[must_use]
    pub fn with_key_table(mut self, key_table: Arc<KeyTable>) -> Self {
        self.verifier.key_table = key_table;
        self
    }
}

impl Verifier {
    pub(super) fn write_key_response(
        &self,
        identity: &Identity,
        request: &KeyRequestFrame<'_>,
        output: &mut Vec<u8>,
    ) {
        let secret = self.signed_secret_id.get_or_init(|| {
            let id = (self.key_table).compute_secret_id(&self.secrets.master_secret);
            let signature = identity.sign_payload(SignatureDomain::SecretId, &id);
            SignedSecretId { id, signature }
        });
        let entries = request.iter_names().map(|name @ (device, generation)| {
            let key = (self.secrets.get_secret(device)).derive_key(device, generation);
            let wrapped_key = self.key_table.find_key(device, generation);
            (name, KeyEntry::new(&key, wrapped_key))
        });
        KeyResponseFrame::write_frame(output, secret, entries);
    }
}
