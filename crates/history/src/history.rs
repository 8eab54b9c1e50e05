//! A header with its streams.

use crate::format::{self, Contents, Decoder, Event, STREAM_MAGIC};
use crate::recorder::{STREAM_EXTENSION, StreamLocation};
use crate::{Header, HistoryError, Micros, Recovery, Stream};
use rayon::prelude::*;
use std::borrow::Cow;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use vumara_config::{ClusterDirectory, read_published_changes};

const TASK_COUNT: usize = 128;

enum StreamContents {
    Memory(Vec<u8>),
    /// With its length.
    File(File, usize),
}

impl Contents for StreamContents {
    fn get_length(&self) -> usize {
        match self {
            Self::Memory(bytes) => bytes.len(),
            Self::File(_, length) => *length,
        }
    }

    fn read_range(&self, range: Range<usize>) -> Result<Cow<'_, [u8]>, String> {
        match self {
            Self::Memory(bytes) => bytes.read_range(range),
            Self::File(file, _) => {
                let mut bytes = vec![0; range.len()];
                (file.read_exact_at(&mut bytes, range.start as u64))
                    .map_err(|error| error.to_string())?;
                Ok(bytes.into())
            }
        }
    }
}

/// The last batch of a stream's epoch that a later epoch has kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cutoff {
    pub height: u64,
    /// A time by which it had been decided.
    pub decided_us: Micros,
}

/// An open stream, whose chunks are read on demand.
#[derive(Clone)]
pub(crate) struct LoadedStream {
    pub name: String,
    pub clock_uncertainty_us: Micros,
    pub end_us: Micros,
    pub epoch: u32,
    /// Hides the later answers, and the inputs that were sent later.
    pub cutoff: Option<Cutoff>,
    pub chunks: Vec<Range<usize>>,
    contents: Arc<StreamContents>,
}

impl LoadedStream {
    fn load(index: usize, stream: Stream, default_epoch: u32) -> Result<Self, HistoryError> {
        let (name, contents) = match stream.0 {
            StreamLocation::Memory(bytes) => {
                (format!("stream {index}"), StreamContents::Memory(bytes))
            }
            StreamLocation::File(path) => {
                let file = File::open(&path).map_err(HistoryError::from_io(&path))?;
                let metadata = file.metadata().map_err(HistoryError::from_io(&path))?;
                let contents = StreamContents::File(file, metadata.len() as usize);
                (path.display().to_string(), contents)
            }
        };
        Self::parse(name.clone(), contents, default_epoch)
            .map_err(|reason| HistoryError::from_reason(name, reason))
    }

    fn parse(name: String, contents: StreamContents, default_epoch: u32) -> Result<Self, String> {
        let mut chunks = format::split_chunks(&contents, STREAM_MAGIC)?;
        let read_body =
            |range| format::verify_chunk(&contents.read_range(range)?).map(<[u8]>::to_vec);
        let mut pop_body = || chunks.pop().map(read_body).transpose();
        let (trailer, separator) = (pop_body()?, pop_body()?);
        let (clock_uncertainty_us, end_us, epoch) = trailer
            .filter(|_| separator.is_some_and(|it| it.is_empty()))
            .and_then(|trailer| match borsh::from_slice(&trailer) {
                Ok((uncertainty_us, end_us)) => Some((uncertainty_us, end_us, default_epoch)),
                Err(_) => borsh::from_slice(&trailer).ok(),
            })
            .ok_or("the stream has no trailer: its recorder did not finish")?;
        Ok(Self {
            name,
            clock_uncertainty_us,
            end_us,
            epoch,
            cutoff: None,
            chunks,
            contents: Arc::new(contents),
        })
    }

    fn is_kept(&self, event: &Event<'_>) -> bool {
        self.cutoff.is_none_or(|cutoff| match event {
            Event::Input { sent_us, .. } => {
                sent_us.saturating_sub(self.clock_uncertainty_us) < cutoff.decided_us
            }
            Event::Acknowledgement(event) => event.height <= cutoff.height,
            Event::Certificate { certificate, .. } => certificate.answer.height <= cutoff.height,
        })
    }

    /// Passes the events of `chunk`, an element of `self.chunks`, to `visit`.
    pub fn visit_chunk(
        &self,
        chunk: &Range<usize>,
        mut visit: impl FnMut(Event<'_>),
    ) -> Result<(), HistoryError> {
        let visit = |event: Event<'_>| {
            if self.is_kept(&event) {
                visit(event);
            }
        };
        (self.contents.read_range(chunk.clone()))
            .and_then(|bytes| Decoder::visit_events(format::verify_chunk(&bytes)?, visit))
            .map_err(|reason| HistoryError::from_reason(&self.name, reason))
    }
}

/// Everything that the clients of one run sent and received.
pub struct History {
    /// The cluster that they used.
    pub header: Header,
    pub(crate) streams: Vec<LoadedStream>,
}

impl History {
    /// Combines `header` with the results of [`crate::Recorder::finish`].
    pub fn new(header: Header, streams: Vec<Stream>) -> Result<Self, HistoryError> {
        let streams = (streams.into_par_iter().enumerate())
            .map(|(index, stream)| LoadedStream::load(index, stream, header.epoch))
            .collect::<Result<_, _>>()?;
        Ok(Self { header, streams })
    }

    /// Returns where `directory` has the changes of the first epoch, or of `recovered_epoch`. Each has
    /// its own file, because a recovery omits replaced keys from the changes that it keeps.
    pub fn get_changes_file(directory: &Path, recovered_epoch: Option<u32>) -> PathBuf {
        directory.join(match recovered_epoch {
            Some(epoch) => format!("changes-{epoch}.bin"),
            None => ClusterDirectory::CHANGES_FILE.into(),
        })
    }

    /// Reads the header and every `*.stream` file of `directory`.
    pub fn load(directory: &Path) -> Result<Self, HistoryError> {
        let mut header = Header::load(directory)?;
        let mut changes = Vec::new();
        let later_epochs = Recovery::load_all(directory)?
            .into_iter()
            .map(|it| it.epoch);
        for epoch in [None].into_iter().chain(later_epochs.map(Some)) {
            let published = read_published_changes(&Self::get_changes_file(directory, epoch))
                .map_err(|error| HistoryError::from_reason(error.path.display(), error.message))?;
            changes.extend(published.into_iter().skip(changes.len()));
        }
        header.add_published_changes(&changes)?;
        let mut paths: Vec<_> = fs::read_dir(directory)
            .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
            .map_err(HistoryError::from_io(directory))?;
        paths.retain(|path| path.extension() == Some(STREAM_EXTENSION.as_ref()));
        if paths.is_empty() {
            let reason = format!("the directory has no *.{STREAM_EXTENSION} file");
            return Err(HistoryError::from_reason(directory.display(), reason));
        }
        paths.sort();
        let streams = paths.into_iter().map(StreamLocation::File).map(Stream);
        Self::new(header, streams.collect())
    }

    /// Divides the chunks into about `TASK_COUNT` runs, each with its stream and that one's index.
    pub(crate) fn list_tasks(&self) -> Vec<(usize, &LoadedStream, &[Range<usize>])> {
        let chunk_count: usize = self.streams.iter().map(|it| it.chunks.len()).sum();
        let mut tasks = Vec::new();
        for (index, stream) in self.streams.iter().enumerate() {
            let runs = stream.chunks.chunks(chunk_count / TASK_COUNT + 1);
            tasks.extend(runs.map(|chunks| (index, stream, chunks)));
        }
        tasks
    }

    /// Returns the recorded size of all streams.
    pub(crate) fn count_bytes(&self) -> usize {
        self.streams.iter().map(|it| it.contents.get_length()).sum()
    }

    /// Returns the epoch of the stream at `index`.
    pub fn get_stream_epoch(&self, index: usize) -> u32 {
        self.streams[index].epoch
    }

    /// Passes every event to `visit` with the index of its stream, stream by stream.
    pub fn visit_events(
        &self,
        mut visit: impl FnMut(usize, Event<'_>),
    ) -> Result<(), HistoryError> {
        for (index, stream) in self.streams.iter().enumerate() {
            for chunk in &stream.chunks {
                stream.visit_chunk(chunk, |event| visit(index, event))?;
            }
        }
        Ok(())
    }
}
