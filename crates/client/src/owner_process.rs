//! Confines a client to the process that has created it.
//!
//! A forked copy has the same session, sequence numbers and sockets, and lacks the threads. The cluster
//! cannot fence it, so one copy could release a block that the other is still permitted.

use std::{io, process};

/// The process that has created a value.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OwnerProcess(u32);

impl OwnerProcess {
    pub(crate) fn current() -> Self {
        Self(process::id())
    }

    pub(crate) fn is_current(self) -> bool {
        self.0 == process::id()
    }

    /// Fails in a forked process.
    pub(crate) fn check_current(self) -> io::Result<()> {
        if self.is_current() {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "the client was created in pid={} and cannot be used in the forked pid={}: create it \
             after the fork",
            self.0,
            process::id()
        )))
    }
}
