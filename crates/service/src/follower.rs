//! The follower protocol, by which observers fetch final batches and checkpoints.
//!
//! The replica first sends a frame with the protocol version, cluster identifier and epoch. Then
//! each [`Request`] frame gets one [`Response`] frame. The connection is not authenticated, because
//! followers verify every response against the cluster's public keys.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use vumara_consensus::Limits;
use vumara_consensus::message::{PEER_PROTOCOL_VERSION, Request, Response};
use vumara_protocol::Cluster;

use crate::framing::{FrameBuffer, write_frame};

/// Returns the replica's first frame.
pub fn encode_greeting(cluster: &Cluster) -> Vec<u8> {
    borsh::to_vec(&(PEER_PROTOCOL_VERSION, cluster.id, cluster.epoch))
        .expect("writing to a Vec cannot fail")
}

/// A blocking connection to one replica's follower listener. After an error, reconnect.
pub struct FollowerClient {
    stream: std::net::TcpStream,
    inbound: FrameBuffer,
    timeout: Duration,
}

impl FollowerClient {
    /// Connects to a replica of `cluster`. `timeout` bounds connecting and each whole response.
    pub fn connect(address: SocketAddr, cluster: &Cluster, timeout: Duration) -> io::Result<Self> {
        let stream = std::net::TcpStream::connect_timeout(&address, timeout)?;
        stream.set_nodelay(true)?;
        stream.set_write_timeout(Some(timeout))?;
        let mut client = Self {
            stream,
            inbound: FrameBuffer::new(Limits::new(&cluster.roster).max_message_bytes),
            timeout,
        };
        if !client.read_frame(|greeting| Ok(greeting == encode_greeting(cluster)))? {
            return Err(io::Error::other(format!(
                "{address} is not a replica of {cluster:?} with protocol version {PEER_PROTOCOL_VERSION}"
            )));
        }
        Ok(client)
    }

    /// Sends `request` and waits for the response, which the caller must verify.
    pub fn fetch_response(&mut self, request: &Request) -> io::Result<Response> {
        let mut frame = Vec::new();
        write_frame(&mut frame, &borsh::to_vec(request)?);
        self.stream.write_all(&frame)?;
        self.read_frame(borsh::from_slice)
    }

    fn read_frame<T>(&mut self, decode: impl FnOnce(&[u8]) -> io::Result<T>) -> io::Result<T> {
        let deadline = Instant::now() + self.timeout;
        let mut buffer = [0; 64 << 10];
        loop {
            if let Some(frame) = self.inbound.take_frame()? {
                return decode(frame);
            }
            let remaining = deadline
                .checked_duration_since(Instant::now())
                .ok_or(io::ErrorKind::TimedOut)?;
            self.stream.set_read_timeout(Some(remaining))?;
            match self.stream.read(&mut buffer)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                length => self.inbound.append_bytes(&buffer[..length]),
            }
        }
    }
}
