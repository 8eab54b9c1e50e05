//! Lets ordering and its log go first when a replica is short of processor time.
//!
//! While 2 replicas have failed, every tick waits for the votes of each other one, but only 3 need to
//! read an input and answer it. See `journal/starved-replicas.md`.

/// Such a thread gets a third of the weight of the others. It also yields to other processes of its
/// control group, which a greater value would let starve it.
#[cfg(target_os = "linux")]
const NICE_INCREMENT: i32 = 5;

/// With more cores, ordering rarely waits for one, and the others would only yield to other processes.
const MAX_CONTENDED_CORE_COUNT: usize = 2;

/// Lowers the priority of the calling thread, and of the threads that it starts later, if there are few cores.
pub(crate) fn lower_thread_priority() {
    if std::thread::available_parallelism().is_ok_and(|it| it.get() > MAX_CONTENDED_CORE_COUNT) {
        return;
    }
    // Other systems have one such value per process.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
        tracing::debug!(%error, "cannot lower the priority of a thread");
    }
}
