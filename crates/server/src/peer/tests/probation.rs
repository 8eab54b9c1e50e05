//! Penalized peers, at the accepting and at the dialing end.

use super::*;

/// The indexes in `endpoints` of the correct replica and of the penalized one.
const ROLES: [(usize, usize); 2] = [(0, 1), (1, 0)];

/// Returns 2 endpoints, of which the one at `correct_index` has disconnected the other with a
/// penalty that outlasts the test.
fn create_penalized_pair(correct_index: usize) -> Vec<Endpoint> {
    let mut endpoints = connect_endpoints(&TestCluster::create(), 1, |address| address);
    let offender = endpoints[1 - correct_index].links.replica;
    let correct = &mut endpoints[correct_index];
    correct.links.is_steady = true;
    correct.links.penalize_peer(offender, "a test");
    let penalty = &mut correct.links.peers[offender.index()].penalty;
    penalty.impose(Instant::now() + 10 * TEST_TIMEOUT);
    penalty.delay_probation(Instant::now());
    correct.links.events.clear();
    endpoints
        .iter_mut()
        .for_each(|endpoint| endpoint.events.clear());
    endpoints
}

/// Sends at a starting replica's rate until the probation is passed, and then tests the link.
fn pass_probation(endpoints: &mut [Endpoint], correct_index: usize) {
    const SEND_INTERVAL: Duration = Duration::from_millis(5);
    let offender = endpoints[1 - correct_index].links.replica;
    run_until(endpoints, |endpoints| {
        thread::sleep(SEND_INTERVAL);
        endpoints[1 - correct_index].send_nonce(3);
        endpoints[correct_index].count_events(LinkEvent::Up(offender)) > 0
    });
    exchange_nonces(endpoints, 4);
}

#[test]
fn a_peer_that_has_stopped_flooding_gets_a_link_before_its_penalty_ends() {
    for (correct_index, _) in ROLES {
        pass_probation(&mut create_penalized_pair(correct_index), correct_index);
    }
}

#[test]
fn a_peer_that_keeps_flooding_exchanges_no_message_until_it_stops() {
    const ATTEMPT_COUNT: usize = 3;
    for (correct_index, offender_index) in ROLES {
        for (message, count) in [
            (Message::Start { nonce: 1 }, 1_000),
            (create_chunk(MAX_FRAME_BYTES / 8), 1),
        ] {
            let mut endpoints = create_penalized_pair(correct_index);
            let correct = endpoints[correct_index].links.replica;
            let offender = endpoints[offender_index].links.replica;
            let started_at = Instant::now();
            // The correct end's clock follows the iterations, so a stalled sender cannot pass.
            let mut now = started_at;
            while endpoints[offender_index].count_events(LinkEvent::Up(correct)) < ATTEMPT_COUNT {
                assert!(started_at.elapsed() < TEST_TIMEOUT, "timeout");
                endpoints[offender_index].run_iteration();
                let links = &mut endpoints[offender_index].links;
                (0..count).for_each(|_| links.send_message(ReplicaMask::ALL, &message));
                links.flush_links();
                now += Duration::from_millis(2);
                endpoints[correct_index].send_nonce(2);
                endpoints[correct_index].run_iteration_at(|| now);
            }
            assert_eq!(endpoints[correct_index].events, []);
            assert!(!endpoints[offender_index].has_nonce(correct.index(), 2));

            let penalty = &mut endpoints[correct_index].links.peers[offender.index()].penalty;
            penalty.delay_probation(Instant::now());
            pass_probation(&mut endpoints, correct_index);
        }
    }
}

#[test]
fn probations_are_spaced_and_passing_one_does_not_reset_the_growth_of_penalties() {
    let retry_delay = super::super::probation::RETRY_DELAY;
    let start = Instant::now();
    let mut penalty = Penalty::default();
    (0..2).for_each(|_| penalty.impose(start));
    assert!(!penalty.allows_connection(start, true));
    let now = start + retry_delay;
    assert!(penalty.allows_connection(now, true) && penalty.is_active(now, true));
    penalty.delay_probation(now);
    assert!(!penalty.allows_connection(now + retry_delay / 2, true));

    penalty.lift();
    assert!(!penalty.is_active(now, true));
    penalty.impose(now);
    assert!(penalty.is_active(now + penalty::MIN_DURATION, true));
}
