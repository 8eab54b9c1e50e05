//! How many device threads a replica has, and which of them gets a new connection.
//!
//! An input costs a thread 12 µs on a connection of its own, and 0.2 µs through a gateway. A thread
//! that has connections also wakes every millisecond. So a replica starts enough threads for direct
//! connections, and uses more than gateways need only once it has many connections.

/// The devices that keep a thread about 40% busy if they connect directly.
const DIRECT_DEVICES_PER_THREAD: usize = 65_536;
const GATEWAY_DEVICES_PER_THREAD: usize = 1_000_000;
const MAX_DEFAULT_THREAD_COUNT: usize = 16;
/// One more thread is used per this many open connections.
const CONNECTIONS_PER_ADDED_THREAD: usize = 256;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ThreadAssignment {
    pub thread_count: u8,
    /// The threads that get connections however few there are.
    min_used_count: u8,
}

impl ThreadAssignment {
    /// `configured_count` threads are all used from the first connection on.
    pub fn new(configured_count: Option<u8>, device_count: usize, core_count: usize) -> Self {
        let count_threads = |devices_per_thread| {
            let count = device_count.div_ceil(devices_per_thread);
            let default_count = count.min(core_count / 2).clamp(1, MAX_DEFAULT_THREAD_COUNT);
            configured_count.unwrap_or(default_count as u8)
        };
        Self {
            thread_count: count_threads(DIRECT_DEVICES_PER_THREAD),
            min_used_count: count_threads(GATEWAY_DEVICES_PER_THREAD),
        }
    }

    /// Returns the index of the thread for a new connection, given the open ones by thread.
    pub fn choose_thread(&self, connection_counts: impl Iterator<Item = usize> + Clone) -> usize {
        let total_count: usize = connection_counts.clone().sum();
        let used_count =
            (total_count / CONNECTIONS_PER_ADDED_THREAD + 1).max(self.min_used_count.into());
        let used = connection_counts.enumerate().take(used_count);
        used.min_by_key(|&(_, count)| count)
            .map_or(0, |(index, _)| index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the connections by thread.
    fn assign_connections(assignment: ThreadAssignment, connection_count: usize) -> Vec<usize> {
        let mut counts = vec![0; assignment.thread_count.into()];
        for _ in 0..connection_count {
            let index = assignment.choose_thread(counts.iter().copied());
            counts[index] += 1;
        }
        counts
    }

    #[test]
    fn direct_connections_get_one_thread_per_required_load() {
        for (load_factor, core_count, expected) in [
            (1, 32, vec![4_600]),
            (3, 32, vec![4_600; 3]),
            (4, 4, vec![9_200; 2]),
            (3, 1, vec![13_800]),
        ] {
            let assignment = ThreadAssignment::new(None, 64_016 * load_factor, core_count);
            assert_eq!(
                assign_connections(assignment, 4_600 * load_factor),
                expected
            );
        }
    }

    #[test]
    fn gateways_use_one_thread_per_million_devices() {
        let counts = assign_connections(ThreadAssignment::new(None, 1_280_000, 32), 80);
        assert_eq!(counts[..3], [40, 40, 0]);
    }

    #[test]
    fn configured_threads_are_all_used() {
        let counts = assign_connections(ThreadAssignment::new(Some(3), 10, 1), 6);
        assert_eq!(counts, [2, 2, 2]);
    }
}
