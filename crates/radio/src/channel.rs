//! Noise's transport keys, with counters of which a datagram carries only 16 bits.

use crate::wire::Writer;
use crate::{Datagram, Error, Result};
use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit, Nonce};

pub(crate) const TAG_LENGTH: usize = 16;
const WINDOW_LENGTH: u64 = 64;

fn encode_nonce(counter: u64) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[4..].copy_from_slice(&counter.to_le_bytes());
    nonce
}

pub(crate) struct Channel {
    send_cipher: ChaCha20Poly1305,
    receive_cipher: ChaCha20Poly1305,
    pub(crate) next_sent: u64,
    /// One more than the highest counter that was accepted.
    pub(crate) next_received: u64,
    /// Bit `i` is set if `next_received - 1 - i` was accepted.
    received_mask: u64,
}

impl Channel {
    pub(crate) fn new(send_key: [u8; 32], receive_key: [u8; 32]) -> Self {
        Self {
            send_cipher: ChaCha20Poly1305::new(&send_key.into()),
            receive_cipher: ChaCha20Poly1305::new(&receive_key.into()),
            next_sent: 0,
            next_received: 0,
            received_mask: 0,
        }
    }

    /// Encrypts `messages` under the counter `next_sent`, whose low bits `header` must contain.
    pub(crate) fn seal_messages(
        &mut self,
        header: &[u8],
        associated_data: &[u8],
        messages: &[u8],
    ) -> Result<Datagram> {
        let mut datagram = Datagram::new();
        datagram.write_bytes(header)?;
        datagram.write_bytes(messages)?;
        let (nonce, body) = (encode_nonce(self.next_sent), &mut datagram[header.len()..]);
        let tag = (self.send_cipher)
            .encrypt_inout_detached(&nonce, associated_data, body.into())
            .expect("a datagram is within the cipher's limit");
        datagram.write_bytes(&tag)?;
        self.next_sent += 1;
        Ok(datagram)
    }

    /// Returns the full counter and the messages of `sealed`, at most once per counter.
    pub(crate) fn open_messages(
        &mut self,
        low_counter: u16,
        associated_data: &[u8],
        sealed: &[u8],
    ) -> Result<(u64, Datagram)> {
        let offset = low_counter.wrapping_sub(self.next_received as u16) as i16;
        let counter =
            (self.next_received.checked_add_signed(offset.into())).unwrap_or(low_counter.into());
        let age = self.next_received.checked_sub(counter + 1);
        if age.is_some_and(|age| age >= WINDOW_LENGTH || self.received_mask >> age & 1 == 1) {
            return Err(Error::Replayed(counter));
        }
        let (body, tag) = sealed
            .split_last_chunk::<TAG_LENGTH>()
            .ok_or(Error::Malformed)?;
        let mut messages = Datagram::new();
        messages.write_bytes(body)?;
        let (nonce, buffer) = (encode_nonce(counter), messages.as_mut_slice());
        (self.receive_cipher)
            .decrypt_inout_detached(&nonce, associated_data, buffer.into(), tag.into())
            .map_err(|_| Error::WrongTag)?;
        match age {
            Some(age) => self.received_mask |= 1 << age,
            None => {
                let shift = (counter + 1 - self.next_received) as u32;
                self.received_mask = self.received_mask.unbounded_shl(shift) | 1;
                self.next_received = counter + 1;
            }
        }
        Ok((counter, messages))
    }
}
