//! One authenticated connection to a peer.

use std::io::{self, BufRead, Write};
use std::time::Instant;

use mio::net::TcpStream;
use rustls::Connection;

use crate::framing::{FrameBuffer, write_frame};
use crate::socket::ReadyStream;

/// The read size for a connection that is not a link yet. It holds at least one whole TLS record.
pub(super) const SHORT_READ_BYTES: usize = 32 << 10;
/// Capacity of the send buffer above this is released after a flush.
const RETAINED_BYTES: usize = 1 << 20;

pub(super) struct Link {
    pub socket: ReadyStream,
    tls: Connection,
    pub inbound: FrameBuffer,
    /// The frames of this loop iteration, encrypted together by `flush_frames`.
    outbound: Vec<u8>,
    pub last_received: Instant,
    pub last_sent: Option<Instant>,
}

impl Link {
    pub fn new(
        stream: TcpStream,
        mut tls: Connection,
        limits: super::LinkLimits,
        now: Instant,
    ) -> Self {
        tls.set_buffer_limit(Some(limits.max_queue_bytes));
        Self {
            socket: ReadyStream::new(stream),
            tls,
            inbound: FrameBuffer::new(limits.max_frame_bytes),
            outbound: Vec::new(),
            last_received: now,
            last_sent: None,
        }
    }

    pub fn set_limits(&mut self, limits: super::LinkLimits) {
        self.tls.set_buffer_limit(Some(limits.max_queue_bytes));
        self.inbound.set_max_frame_bytes(limits.max_frame_bytes);
    }

    pub fn is_heartbeat_due(&self, now: Instant) -> bool {
        (self.last_sent).is_none_or(|sent| now >= sent + super::HEARTBEAT_INTERVAL)
    }

    /// Makes at most one read, decrypts it into `inbound`, and returns the number of bytes read.
    pub fn read_socket(&mut self, scratch: &mut [u8], now: Instant) -> io::Result<usize> {
        // rustls would read 4 KiB per system call, so it reads from a larger buffer instead.
        let mut ciphertext = self.socket.read_bytes(scratch)?;
        let byte_count = ciphertext.len();
        if byte_count > 0 {
            self.last_received = now;
        }
        loop {
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            let mut remaining_bytes = state.plaintext_bytes_to_read();
            while remaining_bytes > 0 {
                let mut reader = self.tls.reader();
                let plaintext = reader.fill_buf()?;
                let length = plaintext.len();
                self.inbound.append_bytes(plaintext);
                reader.consume(length);
                remaining_bytes -= length;
            }
            if ciphertext.is_empty() {
                return Ok(byte_count);
            }
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }

    pub fn queue_frame(&mut self, payload: &[u8]) {
        write_frame(&mut self.outbound, payload);
    }

    pub fn queue_bytes(&mut self, bytes: &[u8]) {
        self.outbound.extend_from_slice(bytes);
    }

    /// Encrypts the queued frames, writes what the socket accepts, and returns that byte count.
    /// Fails if the unsent bytes exceed the queue limit.
    pub fn flush_frames(&mut self, now: Instant) -> io::Result<usize> {
        if !self.outbound.is_empty() {
            if self.tls.writer().write(&self.outbound)? < self.outbound.len() {
                return Err(io::Error::other("the send queue is full"));
            }
            self.outbound.clear();
            self.outbound.shrink_to(RETAINED_BYTES);
            self.last_sent = Some(now);
        }
        let mut byte_count = 0;
        while self.socket.is_writable && self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket.stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.socket.is_writable = false
                }
                result => byte_count += result?,
            }
        }
        Ok(byte_count)
    }
}
