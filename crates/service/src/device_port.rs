//! Checks that a device on this machine could use a replica's device port. It needs no keys.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use vumara_config::ClusterConfig;
use vumara_protocol::frame::{PING_FRAME, ReplicaFrame};
use vumara_protocol::{ClusterId, ReplicaId};

/// Fails unless the device address of `replica` sends that replica's Hello, and then a Pong, within
/// `timeout`. A connection alone proves nothing: a proxy or the kernel of a hung process accepts it.
pub fn probe_device_port(
    config: &ClusterConfig,
    replica: ReplicaId,
    timeout: Duration,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    let address = config.get_replica(replica).addresses.device;
    let mut stream = crate::dial::connect_stream(address, timeout)?;
    stream.write_all(&PING_FRAME)?;
    let (mut buffer, mut has_hello) = (Vec::new(), false);
    loop {
        receive_bytes(&mut stream, &mut buffer, deadline)?;
        let mut remainder = &buffer[..];
        while let Some(frame) = ReplicaFrame::parse(&mut remainder)? {
            match frame {
                ReplicaFrame::Hello(hello) => {
                    check_sender(
                        config,
                        replica,
                        hello.cluster_id,
                        hello.epoch,
                        hello.replica,
                    )?;
                    has_hello = true;
                }
                _ if !has_hello => bail!("the first frame is not a Hello"),
                ReplicaFrame::Pong => return Ok(()),
                // After a change, a replica also sends a link without a request.
                _ => {}
            }
        }
        buffer = remainder.to_vec();
    }
}

/// Fails unless a response from `sender` of `cluster_id` and `epoch` is from `expected` of `config`.
pub(crate) fn check_sender(
    config: &ClusterConfig,
    expected: ReplicaId,
    cluster_id: ClusterId,
    epoch: u32,
    sender: ReplicaId,
) -> Result<()> {
    ensure!(
        (cluster_id, epoch, sender) == (config.cluster_id, config.epoch, expected),
        "answered by cluster_id={cluster_id} epoch={epoch} replica={sender}"
    );
    Ok(())
}

/// Appends at least one byte from `stream` to `buffer`, or fails by `deadline`.
pub(crate) fn receive_bytes(
    stream: &mut TcpStream,
    buffer: &mut Vec<u8>,
    deadline: Instant,
) -> Result<()> {
    let create_timeout_error = || io::Error::from(io::ErrorKind::TimedOut);
    let remaining = deadline.checked_duration_since(Instant::now());
    stream.set_read_timeout(Some(remaining.ok_or_else(create_timeout_error)?))?;
    let mut bytes = [0; 16 << 10];
    let length = stream
        .read(&mut bytes)
        .map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => create_timeout_error(),
            _ => error,
        })?;
    ensure!(length > 0, "the replica closed the connection");
    buffer.extend_from_slice(&bytes[..length]);
    Ok(())
}
