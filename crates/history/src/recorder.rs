//! Records the events of one thread, into a file or into memory.

use crate::format::{self, AcknowledgementEvent, Encoder, STREAM_MAGIC};
use crate::{HistoryError, Micros};
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::{AnswerCertificate, Input, InputHeader, InputKind};

pub(crate) const STREAM_EXTENSION: &str = "stream";
/// A chunk is closed by the first event that makes it this long.
const CHUNK_BYTES: usize = 256 * 1024;
/// Recording blocks only while this many chunks wait for the disk.
const MAX_QUEUED_CHUNK_COUNT: usize = 1024;

/// The finished output of a [`Recorder`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stream(pub(crate) StreamLocation);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum StreamLocation {
    Memory(Vec<u8>),
    File(PathBuf),
}

enum Sink {
    Memory(Vec<u8>),
    File {
        path: PathBuf,
        chunks: SyncSender<Vec<u8>>,
        writer: JoinHandle<io::Result<()>>,
    },
}

/// Records one stream. The caller supplies every time, from a clock that all streams share.
///
/// Read the clock **before** sending an input and **after** receiving an answer. Record each input
/// once, however often it is resent, and its answers in the same stream.
pub struct Recorder {
    encoder: Encoder,
    sink: Sink,
    clock_uncertainty_us: Micros,
    clock_offset_us: Micros,
    epoch: Option<u32>,
}

impl Recorder {
    /// Records into memory, on an exact clock. Starts no thread.
    pub fn in_memory() -> Self {
        Self {
            encoder: Encoder::default(),
            sink: Sink::Memory(format::encode_preamble(STREAM_MAGIC)),
            clock_uncertainty_us: 0,
            clock_offset_us: 0,
            epoch: None,
        }
    }

    /// Records into the new file `directory/name.stream`, which a background thread writes.
    pub fn create(directory: &Path, name: &str) -> Result<Self, HistoryError> {
        let path = directory.join(format!("{name}.{STREAM_EXTENSION}"));
        let (chunks, receiver) = mpsc::sync_channel::<Vec<u8>>(MAX_QUEUED_CHUNK_COUNT);
        let start_writer = || {
            std::fs::create_dir_all(directory)?;
            let mut file = File::create_new(&path)?;
            file.write_all(&format::encode_preamble(STREAM_MAGIC))?;
            (thread::Builder::new().name("history".into()))
                .spawn(move || receiver.iter().try_for_each(|chunk| file.write_all(&chunk)))
        };
        let writer = start_writer().map_err(HistoryError::from_io(&path))?;
        Ok(Self {
            sink: Sink::File {
                path,
                chunks,
                writer,
            },
            ..Self::in_memory()
        })
    }

    /// States that this stream's times differ from the history's reference clock by at most
    /// `clock_uncertainty_us`. The default of 0 is right for one machine's monotonic clock.
    pub fn set_clock_uncertainty(&mut self, clock_uncertainty_us: Micros) {
        self.clock_uncertainty_us = clock_uncertainty_us;
    }

    /// Adds `clock_offset_us` to every later time, to move it to the history's reference clock.
    pub fn set_clock_offset(&mut self, clock_offset_us: Micros) {
        self.clock_offset_us = clock_offset_us;
    }

    /// States the epoch of all its events, which is by default that of the header. A client that
    /// adopts another epoch finishes its stream, and begins a new one.
    pub fn set_epoch(&mut self, epoch: u32) {
        self.epoch = Some(epoch);
    }

    /// Records that `input`, which was due at `scheduled_us`, was first sent at `sent_us` or later.
    #[inline]
    pub fn record_input(&mut self, input: &Input, scheduled_us: Micros, sent_us: Micros) {
        let [scheduled_us, sent_us] =
            [scheduled_us, sent_us].map(|time_us| time_us + self.clock_offset_us);
        self.encoder
            .write_input(&input.header, input.payload(), scheduled_us, sent_us);
        self.flush_full_chunk();
    }

    /// Records that a sensor had 3 matching acknowledgements of `input` at `received_us`.
    #[inline]
    pub fn record_acknowledgement(
        &mut self,
        input: &InputHeader,
        acknowledgement: &Acknowledgement,
        received_us: Micros,
    ) {
        let is_open = input.kind == InputKind::Open;
        self.encoder.write_acknowledgement(&AcknowledgementEvent {
            device: acknowledgement.device,
            version: (input.generation, input.session, acknowledgement.sequence),
            nonce: if is_open { input.reference_height } else { 0 },
            outcome: acknowledgement.outcome,
            session: acknowledgement.session,
            height: acknowledgement.height,
            batch_time_ms: acknowledgement.batch_time_ms,
            received_us: received_us + self.clock_offset_us,
        });
        self.flush_full_chunk();
    }

    /// Records that a train or dispatcher had `certificate` at `received_us`, even if the answered
    /// input was superseded by then.
    pub fn record_certificate(&mut self, certificate: &AnswerCertificate, received_us: Micros) {
        self.encoder.write_certificate(
            &certificate.answer,
            &certificate.proofs,
            received_us + self.clock_offset_us,
        );
        self.flush_full_chunk();
    }

    #[inline]
    fn flush_full_chunk(&mut self) {
        if self.encoder.body.len() >= CHUNK_BYTES {
            self.flush_chunk();
        }
    }

    #[cold]
    fn flush_chunk(&mut self) {
        let chunk = format::encode_chunk(&self.encoder.body);
        self.encoder.reset();
        match &mut self.sink {
            Sink::Memory(contents) => contents.extend(chunk),
            // Sending fails only after a failed write, which `finish` reports.
            Sink::File { chunks, .. } => drop(chunks.send(chunk)),
        }
    }

    /// Completes the stream. The clients stopped waiting for answers at `end_us`. A stream that
    /// was not finished cannot be checked, because it may lack inputs that were sent.
    pub fn finish(mut self, end_us: Micros) -> Result<Stream, HistoryError> {
        self.flush_chunk();
        // An empty chunk announces the trailer. The previous flush may have written one too.
        self.flush_chunk();
        let trailer =
            [self.clock_uncertainty_us, end_us + self.clock_offset_us].map(u64::to_le_bytes);
        self.encoder.body.extend(trailer.as_flattened());
        (self.encoder.body).extend(self.epoch.into_iter().flat_map(u32::to_le_bytes));
        self.flush_chunk();
        match self.sink {
            Sink::Memory(contents) => Ok(Stream(StreamLocation::Memory(contents))),
            Sink::File {
                path,
                chunks,
                writer,
            } => {
                drop(chunks);
                let result = writer.join().expect("the writer thread does not panic");
                result.map_err(HistoryError::from_io(&path))?;
                Ok(Stream(StreamLocation::File(path)))
            }
        }
    }
}
