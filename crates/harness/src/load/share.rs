//! The results that each load generator leaves beside its history streams.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vumara_config::FormatVersion;
use vumara_load::{LoadResult, Share};

use crate::report::OutputFile;
use crate::report::outage::Outage;

/// The content of `share-INDEX.json`. Its times are on the history's clock.
#[derive(Serialize, Deserialize)]
pub struct ShareResult<L = LoadResult> {
    pub format_version: FormatVersion,
    pub share: Share,
    pub outages: Vec<Outage>,
    pub load: L,
}

fn get_share_file(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("share-{index}.json"))
}

impl ShareResult<&LoadResult> {
    pub fn save(&self, directory: &Path) -> Result<()> {
        OutputFile::create(get_share_file(directory, self.share.index))?
            .write_with(|output| Ok(serde_json::to_writer(output, self)?))
    }
}

pub fn read_share(directory: &Path, index: usize) -> Result<ShareResult> {
    let path = get_share_file(directory, index);
    let read_file = || -> Result<ShareResult> { Ok(serde_json::from_slice(&fs::read(&path)?)?) };
    read_file().with_context(|| {
        format!(
            "cannot read the result of share={index} from {}",
            path.display()
        )
    })
}

/// Combines all shares. A missing one is an error, since the history would be incomplete.
pub fn merge_shares(directory: &Path) -> Result<(LoadResult, Vec<Outage>)> {
    let mut total = read_share(directory, 0)?;
    for index in 1..total.share.count {
        let part = read_share(directory, index)?;
        ensure!(
            part.share.count == total.share.count,
            "{}: share.count={} differs from share.count={} of share 0",
            get_share_file(directory, index).display(),
            part.share.count,
            total.share.count
        );
        total.load.merge(part.load);
    }
    Ok((total.load, total.outages))
}
