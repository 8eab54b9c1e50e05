use super::*;
use vumara_protocol::{Signature, Statement, Vote};

#[test]
fn a_failed_site_is_suspected_in_place_of_convicted_replicas() {
    let mut suspicion = Suspicion::default();
    let (convicted, site) = (ReplicaMask(0b0011), ReplicaMask(0b1100));
    for signer in convicted.iter() {
        let vote = Vote {
            statement: Statement::Nullify(1),
            signer,
            signature: Signature([0; 64]),
        };
        suspicion.record_conviction(EquivocationProof {
            first: vote,
            second: vote,
        });
    }
    let mut select_suspects = |silent| suspicion.select_suspects(0, ReplicaMask::ALL, silent);
    assert_eq!(select_suspects(site), site);
    assert_eq!(select_suspects(ReplicaMask::default()), convicted);
}

#[test]
fn a_returning_peer_stays_suspected_for_as_long_as_it_was_silent() {
    let empty = ReplicaMask::default();
    for (paused, silence, expected_duration) in [
        (ReplicaMask(0b0011), SECOND / 10, SECOND / 10),
        (ReplicaMask(0b0001), 60 * SECOND, SECOND),
    ] {
        let mut suspicion = Suspicion::default();
        let mut select_suspects =
            |now, silent| suspicion.select_suspects(now, ReplicaMask::ALL, silent);
        assert_eq!(select_suspects(0, paused), paused);
        assert_eq!(select_suspects(silence, paused), paused);
        let end = silence + expected_duration;
        assert_eq!(select_suspects(end - 2, empty), paused);
        let site = ReplicaMask(0b1100);
        assert_eq!(select_suspects(end - 1, site), site);
        assert_eq!(select_suspects(end, empty), empty);
    }
}

/// Returns for how many milliseconds replicas 0 and 1 stay suspected after a common `silence`.
fn measure_recoveries(silence: Micros, backlog_duration: Micros) -> [u64; 2] {
    let site = ReplicaMask(0b0011);
    let mut suspicion = Suspicion::default();
    for now in [0, silence] {
        suspicion.select_suspects(now, ReplicaMask::ALL, site);
    }
    let mut durations_ms = [0; 2];
    for elapsed in (0..20 * SECOND).step_by(1_000) {
        suspicion.set_backlog(elapsed <= backlog_duration);
        let suspects =
            suspicion.select_suspects(silence + elapsed, ReplicaMask::ALL, ReplicaMask::default());
        (suspects.iter()).for_each(|peer| durations_ms[peer.index()] += 1);
    }
    durations_ms
}

#[test]
fn a_returning_site_resumes_leading_one_replica_at_a_time_and_after_a_backlog() {
    assert_eq!(measure_recoveries(15 * SECOND, 0), [1_000, 1_999]);
    assert_eq!(measure_recoveries(15 * SECOND, 2 * SECOND), [3_000, 3_999]);
}

#[test]
fn a_lasting_backlog_postpones_a_recovery_by_at_most_the_silence_and_the_limit() {
    assert_eq!(measure_recoveries(2 * SECOND, Micros::MAX), [2_000; 2]);
    assert_eq!(measure_recoveries(60 * SECOND, Micros::MAX), [8_000; 2]);
}

#[test]
fn two_slow_leaders_are_retried_one_at_a_time() {
    let mut suspicion = Suspicion::default();
    suspicion.record_slow_view(100 * SECOND, 7);
    suspicion.record_slow_view(100 * SECOND + 1, 8);
    let mut select_suspects =
        |now| suspicion.select_suspects(now, ReplicaMask::ALL, ReplicaMask::default());
    assert_eq!(select_suspects(102 * SECOND - 1), ReplicaMask(0b11));
    assert_eq!(
        select_suspects(102 * SECOND + SECOND / 4),
        ReplicaMask(0b10)
    );
    assert_eq!(select_suspects(103 * SECOND), ReplicaMask::default());
}
