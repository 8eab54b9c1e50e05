use super::*;

const INITIAL_DELAY: Micros = 5 * MILLISECOND;
const TIMEOUT: Micros = 50 * MILLISECOND;

fn create_mask(indexes: &[usize]) -> ReplicaMask {
    (indexes.iter())
        .map(|index| ReplicaId::new(*index).unwrap())
        .collect()
}

/// A fetcher with its arguments.
struct Fixture {
    fetcher: Fetcher,
    missing: BTreeSet<BatchId>,
    live: ReplicaMask,
    suspected: ReplicaMask,
    timeout: Micros,
}

impl Fixture {
    /// The batches at `heights` go missing at time 0.
    fn new(heights: impl IntoIterator<Item = u64>, live_indexes: &[usize]) -> Self {
        let mut fixture = Self {
            fetcher: Fetcher::default(),
            missing: BTreeSet::new(),
            live: create_mask(live_indexes),
            suspected: ReplicaMask::default(),
            timeout: TIMEOUT,
        };
        fixture.set_missing(heights);
        assert_eq!(fixture.poll_peers(0), [0; 0]);
        fixture
    }

    fn set_missing(&mut self, heights: impl IntoIterator<Item = u64>) {
        let create_id = |height| BatchId {
            view: height,
            height,
            ..BatchId::default()
        };
        self.missing = heights.into_iter().map(create_id).collect();
    }

    /// Returns the indexes of the peers that are asked at `now`.
    fn poll_peers(&mut self, now: Micros) -> Vec<usize> {
        let requests = self.fetcher.poll_requests(
            now,
            &self.missing,
            (self.live, self.suspected),
            (INITIAL_DELAY, self.timeout),
        );
        requests.iter().map(|(peer, _)| peer.index()).collect()
    }

    /// Polls at the next deadline, and asserts that nothing is requested before it.
    fn poll_at_deadline(&mut self) -> (Micros, Vec<usize>) {
        let deadline = self.fetcher.next_deadline().unwrap();
        assert_eq!(self.poll_peers(deadline - 1), [0; 0]);
        (deadline, self.poll_peers(deadline))
    }
}

#[test]
fn a_batch_is_requested_after_the_initial_delay_and_from_the_next_peer_after_each_timeout() {
    let mut fixture = Fixture::new([1], &[1, 2, 3]);
    for (timeout_count, expected_peer) in (0..).zip([1, 2, 3, 1]) {
        let expected_time = INITIAL_DELAY + timeout_count * TIMEOUT;
        assert_eq!(
            fixture.poll_at_deadline(),
            (expected_time, vec![expected_peer])
        );
    }
}

#[test]
fn a_lower_timeout_applies_to_an_outstanding_request() {
    let mut fixture = Fixture::new([1], &[1, 2]);
    fixture.timeout = 100 * TIMEOUT;
    assert_eq!(fixture.poll_at_deadline(), (INITIAL_DELAY, vec![1]));
    fixture.timeout = TIMEOUT;
    assert_eq!(fixture.poll_peers(INITIAL_DELAY + TIMEOUT), [2]);
}

#[test]
fn a_peer_that_timed_out_is_avoided_for_other_batches_until_the_avoidance_ends() {
    let timed_out_at = INITIAL_DELAY + TIMEOUT;
    let avoidance_end = timed_out_at + AVOIDANCE_DURATION;
    for (now, expected_peer) in [(avoidance_end - 1, 2), (avoidance_end, 1)] {
        let mut fixture = Fixture::new([1], &[1, 2]);
        assert_eq!(fixture.poll_at_deadline(), (INITIAL_DELAY, vec![1]));
        assert_eq!(fixture.poll_at_deadline(), (timed_out_at, vec![2]));
        fixture.set_missing([2]);
        assert_eq!(fixture.poll_peers(now - INITIAL_DELAY), [0; 0]);
        assert_eq!(fixture.poll_peers(now), [expected_peer]);
    }
}

#[test]
fn a_suspected_peer_is_asked_only_from_the_fourth_attempt_on() {
    let mut fixture = Fixture::new([1], &[1, 2, 3, 4]);
    fixture.suspected = create_mask(&[1]);
    for expected_peer in [2, 3, 4, 1] {
        assert_eq!(fixture.poll_at_deadline().1, [expected_peer]);
    }
}

#[test]
fn refusals_are_retried_at_once_and_then_with_a_growing_bounded_delay() {
    let mut fixture = Fixture::new([1], &[1]);
    let (mut now, _) = fixture.poll_at_deadline();
    let mut delays_ms = Vec::new();
    for _ in 0..30 {
        (fixture.fetcher).record_refusal(now, ReplicaId::new(1).unwrap());
        let (deadline, peers) = fixture.poll_at_deadline();
        assert_eq!(peers, [1]);
        delays_ms.push((deadline - std::mem::replace(&mut now, deadline)) / MILLISECOND);
    }
    assert_eq!(delays_ms[..5], [0, 0, 1, 2, 3]);
    assert_eq!(delays_ms.last(), Some(&(MAX_RETRY_DELAY / MILLISECOND)));
}

#[test]
fn a_refusal_from_a_peer_that_was_not_asked_changes_nothing() {
    let mut fixture = Fixture::new([1], &[1, 2]);
    let (now, _) = fixture.poll_at_deadline();
    (fixture.fetcher).record_refusal(now, ReplicaId::new(2).unwrap());
    assert_eq!(fixture.fetcher.next_deadline(), Some(now + TIMEOUT));
}

#[test]
fn a_batch_is_unavailable_once_four_requests_have_timed_out() {
    const HEIGHT: u64 = 9;
    let mut fixture = Fixture::new([HEIGHT], &[1, 2, 3, 4, 5, 6]);
    for timeout_count in 0..=4 {
        fixture.poll_at_deadline();
        let fetcher = &fixture.fetcher;
        assert_eq!(fetcher.has_failed_twice(), timeout_count >= 2);
        assert_eq!(fetcher.is_unavailable_through(HEIGHT), timeout_count == 4);
        assert!(!fetcher.is_unavailable_through(HEIGHT - 1));
    }
}

#[test]
fn outstanding_requests_are_limited_and_go_to_different_peers() {
    let mut fixture = Fixture::new(1..=10, &[1, 2, 3, 4, 5, 6]);
    assert_eq!(fixture.poll_at_deadline().1, [1, 2, 3, 4]);
    fixture.set_missing([]);
    assert_eq!(fixture.poll_peers(TIMEOUT), [0; 0]);
    assert_eq!(fixture.fetcher.next_deadline(), None);
}
