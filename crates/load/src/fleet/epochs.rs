//! What the generator does when a client adopts a recovered epoch.

use std::path::{Path, PathBuf};

use vumara_client::Micros;
use vumara_history::Recorder;
use vumara_layout::AreaId;

use super::Fleet;
use crate::{LoadConfig, LoadError};

/// Begins a stream in `directory`. The random part of its name keeps a resumed run from colliding
/// with an earlier one.
pub(super) fn create_stream(
    config: &LoadConfig,
    directory: &Path,
    epoch: u32,
) -> Result<(Recorder, PathBuf), LoadError> {
    let name = format!("load-{:016x}", rand::random::<u64>());
    let mut recorder = Recorder::create(directory, &name)?;
    recorder.set_epoch(epoch);
    recorder.set_clock_uncertainty(config.clock_uncertainty_us);
    recorder.set_clock_offset(config.history_clock_offset_us);
    Ok((recorder, directory.join(name + ".stream")))
}

impl Fleet {
    fn replace_stream(&mut self, now: Micros, area: AreaId, epoch: u32) -> Result<(), LoadError> {
        if let Some(stream) = self.histories.get_mut(area.index()) {
            let next = create_stream(&self.setup.config, &stream.1.with_file_name(""), epoch)?;
            let (recorder, path) = std::mem::replace(stream, next);
            recorder.finish(now)?;
            self.result.history_files.push(path);
        }
        Ok(())
    }

    pub(super) fn handle_recovery(&mut self, now: Micros, area: AreaId, epoch: u32) {
        if let Err(error) = self.replace_stream(now, area, epoch) {
            (self.result.violations).push(format!("cannot record epoch={epoch}: {error}"));
        }
        for dispatcher in self.dispatchers.iter_mut().filter(|it| it.area == area) {
            dispatcher.script.handle_recovery();
        }
        for dispatcher in (self.stop_sources.dispatchers.iter_mut()).filter(|it| it.area == area) {
            dispatcher.script.handle_recovery();
        }
        for index in 0..self.trains.len() {
            self.apply_permission(now, vumara_client::TrainHandle(index as u32));
        }
    }
}
