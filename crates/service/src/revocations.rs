//! Asks the replicas which observers they have revoked. It needs no keys.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use vumara_config::ClusterConfig;
use vumara_protocol::MATCH_QUORUM;
use vumara_protocol::frame::{REVOCATION_REQUEST_FRAME, RevokedObservers};

use crate::device_port::receive_bytes;

/// For connecting to one replica, and for its response.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

/// The observers that the running replicas refuse.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterRevocations {
    /// Those that 3 replicas revoke, or that one revokes and fewer than 3 admit. So 2 liars can hide none
    /// while a correct replica responds, and add none while 3 do.
    pub observers: BTreeSet<u16>,
    /// How many replicas have sent their list. Those of version 0.4.0 send none.
    pub replica_count: usize,
}

impl ClusterRevocations {
    /// Asks all replicas of `cluster` at once.
    pub fn fetch(cluster: &ClusterConfig) -> Self {
        let lists = thread::scope(|scope| {
            let threads = (cluster.get_device_addresses())
                .map(|address| scope.spawn(move || fetch_list(address)));
            Vec::from_iter(threads.into_iter().filter_map(|it| it.join().ok()?.ok()))
        });
        Self::from_lists(&lists)
    }

    /// Combines the `lists` of distinct replicas.
    pub fn from_lists(lists: &[RevokedObservers]) -> Self {
        let is_revoked = |&observer: &u16| {
            let count = lists.iter().filter(|it| it.contains(observer)).count();
            count >= MATCH_QUORUM || (count > 0 && lists.len() - count < MATCH_QUORUM)
        };
        Self {
            observers: (0..=u16::MAX).filter(is_revoked).collect(),
            replica_count: lists.len(),
        }
    }
}

fn fetch_list(address: SocketAddr) -> Result<RevokedObservers> {
    let mut stream = crate::dial::connect_stream(address, RESPONSE_TIMEOUT)?;
    stream.write_all(&REVOCATION_REQUEST_FRAME)?;
    let (mut buffer, deadline) = (Vec::new(), Instant::now() + RESPONSE_TIMEOUT);
    loop {
        receive_bytes(&mut stream, &mut buffer, deadline)?;
        let mut remainder = &buffer[..];
        if let Some(list) = RevokedObservers::find_frame(&mut remainder)? {
            return Ok(list);
        }
        buffer = remainder.to_vec();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_liars_hide_no_revocation_and_add_none_beside_3_correct_replicas() {
        let [correct, false_list] = [1, 2].map(|it| RevokedObservers::from_set(&[it].into()));
        for correct_count in 1..=5 {
            let mut lists = vec![correct.clone(); correct_count];
            lists.extend([false_list.clone(), false_list.clone()]);
            let observers = ClusterRevocations::from_lists(&lists).observers;
            assert!(observers.contains(&1), "correct_count={correct_count}");
            assert_eq!(observers.contains(&2), correct_count < MATCH_QUORUM);
            assert!(!observers.contains(&0));
        }
    }
}
