//! The messages that control a thread or a child process of a load generator.

use serde::{Deserialize, Serialize};
use vumara_client::Micros;

use crate::{LoadResult, Progress};

/// Each command gets one [`Response`], as does the start of a member.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Command {
    GetProgress,
    BeginMeasurement {
        start_us: Micros,
    },
    Finish {
        end_us: Micros,
        drain_deadline_us: Micros,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Done,
    Progress(Box<Progress>),
    Finished(Box<LoadResult>),
    Failed(String),
}
