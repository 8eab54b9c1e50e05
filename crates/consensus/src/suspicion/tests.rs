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
    let (paused, empty) = (ReplicaMask(0b0011), ReplicaMask::default());
    for (silence, expected_duration) in [(SECOND / 10, SECOND / 10), (60 * SECOND, SECOND)] {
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
