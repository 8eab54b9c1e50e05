//! A header with its streams.

use crate::format::{self, Decoder, Event, STREAM_MAGIC};
use crate::recorder::{STREAM_EXTENSION, StreamLocation};
use crate::{Header, HistoryError, Micros, Stream};
use rayon::prelude::*;
use std::fs;
use std::ops::Range;
use std::path::Path;
use vumara_config::{ClusterDirectory, read_published_changes};

/// A stream in memory, still encoded.
pub(crate) struct LoadedStream {
    pub name: String,
    pub clock_uncertainty_us: Micros,
    pub end_us: Micros,
    pub chunks: Vec<Range<usize>>,
    contents: Vec<u8>,
}

impl LoadedStream {
    fn load(index: usize, stream: Stream) -> Result<Self, HistoryError> {
        let (name, contents) = match stream.0 {
            StreamLocation::Memory(contents) => (format!("stream {index}"), contents),
            StreamLocation::File(path) => (
                path.display().to_string(),
                fs::read(&path).map_err(HistoryError::from_io(&path))?,
            ),
        };
        Self::parse(name.clone(), contents)
            .map_err(|reason| HistoryError::from_reason(name, reason))
    }

    fn parse(name: String, contents: Vec<u8>) -> Result<Self, String> {
        let mut chunks = format::split_chunks(&contents, STREAM_MAGIC)?;
        let mut pop_body = || (chunks.pop()).map(|range| format::verify_chunk(&contents[range]));
        let (trailer, separator) = (pop_body().transpose()?, pop_body().transpose()?);
        let (clock_uncertainty_us, end_us) = trailer
            .filter(|_| separator == Some(&[]))
            .and_then(|trailer| borsh::from_slice(trailer).ok())
            .ok_or("the stream has no trailer: its recorder did not finish")?;
        Ok(Self {
            name,
            clock_uncertainty_us,
            end_us,
            chunks,
            contents,
        })
    }

    /// Passes the events of `chunk`, an element of `self.chunks`, to `visit`.
    pub fn visit_chunk(
        &self,
        chunk: &Range<usize>,
        visit: impl FnMut(Event<'_>),
    ) -> Result<(), HistoryError> {
        format::verify_chunk(&self.contents[chunk.clone()])
            .and_then(|body| Decoder::visit_events(body, visit))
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
            .map(|(index, stream)| LoadedStream::load(index, stream))
            .collect::<Result<_, _>>()?;
        Ok(Self { header, streams })
    }

    /// Reads the header and every `*.stream` file of `directory`.
    pub fn load(directory: &Path) -> Result<Self, HistoryError> {
        let mut header = Header::load(directory)?;
        let changes = read_published_changes(&directory.join(ClusterDirectory::CHANGES_FILE))
            .map_err(|error| HistoryError::from_reason(error.path.display(), error.message))?;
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
