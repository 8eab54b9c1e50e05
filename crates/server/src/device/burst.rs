//! Spreads a burst of socket writes over temporary threads.
//!
//! A write costs about 9 µs, so a stop of 4,000 directly connected trains would take one thread twice
//! 36 ms. More device threads would cost CPU time in every tick (journal/input-cost.md).

use std::io;
use std::thread;

use crate::socket::ReadyStream;

/// A thread is worth its start from this many writes on.
pub(super) const MIN_WRITES_PER_THREAD: usize = 256;
const MAX_THREAD_COUNT: usize = 4;

pub(super) struct BurstWrite<'a> {
    pub socket: &'a mut ReadyStream,
    pub bytes: &'a [u8],
    /// Absent if its thread could not be started.
    pub result: Option<io::Result<usize>>,
}

/// Returns the most threads for one burst, including the caller.
pub(super) fn choose_writer_count() -> usize {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    (core_count / 2).clamp(1, MAX_THREAD_COUNT)
}

/// Performs `writes` on up to `writer_count` threads.
pub(super) fn write_burst(writes: &mut [BurstWrite<'_>], writer_count: usize) {
    let write_chunk = |chunk: &mut [BurstWrite<'_>]| {
        for write in chunk {
            write.result = Some(write.socket.write_bytes(write.bytes));
        }
    };
    let thread_count = (writes.len() / MIN_WRITES_PER_THREAD).clamp(1, writer_count);
    let mut chunks = writes.chunks_mut(writes.len().div_ceil(thread_count).max(1));
    thread::scope(|scope| {
        let own_chunk = chunks.next();
        for chunk in chunks {
            let builder = thread::Builder::new().name("device-burst".into());
            // The caller performs the writes that have no result.
            let _ = builder.spawn_scoped(scope, move || write_chunk(chunk));
        }
        own_chunk.map(write_chunk);
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn every_socket_gets_its_own_bytes_once() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut device = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (stream, _) = listener.accept().unwrap();
        let messages =
            Vec::from_iter((0..2 * MIN_WRITES_PER_THREAD as u16 + 1).map(u16::to_le_bytes));
        let clone_socket = |_| mio::net::TcpStream::from_std(stream.try_clone().unwrap());
        let mut sockets = Vec::from_iter(messages.iter().map(clone_socket).map(ReadyStream::new));
        let mut writes = Vec::from_iter(sockets.iter_mut().zip(&messages).map(
            |(socket, bytes)| BurstWrite {
                socket,
                bytes,
                result: None,
            },
        ));
        write_burst(&mut writes, 4);
        assert!(writes.iter().all(|it| matches!(it.result, Some(Ok(2)))));
        drop((sockets, stream));
        let mut received = Vec::new();
        device.read_to_end(&mut received).unwrap();
        let mut received = received.as_chunks::<2>().0.to_vec();
        received.sort_by_key(|&bytes| u16::from_le_bytes(bytes));
        assert_eq!(received, messages);
    }
}
