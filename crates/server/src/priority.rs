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

/// About what a quarter of a core can serve, so a starved replica with more devices lags at any priority.
/// At their lower weight, the device and execution threads would also queue an overload in the sockets
/// and before execution, where requests cannot pass reports.
const MAX_DEVICES_PER_CORE: usize = 262_144;

fn should_lower_priority(core_count: usize, device_count: u32) -> bool {
    core_count <= MAX_CONTENDED_CORE_COUNT
        && device_count as usize <= core_count * MAX_DEVICES_PER_CORE
}

/// Lowers the priority of the calling thread, and of the threads that it starts later, if there are
/// few cores, and `device_count` leaves them mostly idle.
pub(crate) fn lower_thread_priority(device_count: u32) {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    if !should_lower_priority(core_count, device_count) {
        return;
    }
    // Other systems have one such value per process.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
        tracing::debug!(%error, "cannot lower the priority of a thread");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn priority_is_lowered_only_on_few_and_lightly_loaded_cores() {
        assert!(should_lower_priority(1, 128_000));
        assert!(should_lower_priority(2, 320_000));
        assert!(!should_lower_priority(1, 640_000));
        assert!(!should_lower_priority(3, 128_000));
    }
}
