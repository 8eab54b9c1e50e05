//! Replies that leave permitted blocks unconfirmed, as after a radio outage, and superseded ones.

mod support;

use support::*;
use vumara_authority::{Detection, Encoding, HeldBlock, Outcome, RestrictionId, TrainReply};
use vumara_client::{DeviceHandle, Micros, TrainHandle};
use vumara_protocol::REQUEST_TRAILER_FLAG;

const PATH: [u32; 4] = [0, 2, 4, 6];
const LIFETIME_US: Micros = 20_000 * MS;

/// Returns a grant of [`PATH`] with one letter per block: clear, occupied, unknown, unconfirmed
/// (`?`), stopped, occupied with a passage, or occupied with a proof that is too old (`!`).
fn create_reply(letters: &str) -> TrainReply {
    let mut reply = create_grant(&PATH[..letters.len()]);
    for (index, (held, letter)) in reply.authority.iter_mut().zip(letters.chars()).enumerate() {
        held.detection = match letter {
            'o' | 'p' | '!' => Detection::Occupied,
            'u' | '?' => Detection::Unknown,
            _ => Detection::Clear,
        };
        (held.is_stopped, held.is_on_sight) = ("s!".contains(letter), letter == 'p');
        held.speed_limit_kmh = (letter == 'p').then_some(20);
        reply.unconfirmed_mask |= u64::from("?!".contains(letter)) << index;
    }
    reply
}

struct Train {
    mock: MockCluster,
    handle: TrainHandle,
}

impl Train {
    /// Returns a train that has had `replies`, one per 5 s.
    fn start(replies: &[&str]) -> Self {
        let mut mock = MockCluster::new();
        let handle = mock.add_train(0);
        let mut train = Self { mock, handle };
        for letters in replies {
            train.receive_reply(&create_reply(letters));
        }
        train
    }

    fn receive_reply(&mut self, reply: &TrainReply) {
        self.mock.now += 5_000 * MS;
        self.mock.request_path(self.handle, &PATH);
        let header = self.mock.get_last_input().header;
        assert_eq!(header.value, REQUEST_TRAILER_FLAG);
        self.mock.answer_last_input(reply);
    }

    fn receive_superseded_reply(&mut self, reply: &TrainReply) {
        self.mock.now += 1_000 * MS;
        self.mock.request_path(self.handle, &PATH);
        let answer = create_answer(&self.mock.get_last_input(), reply.encode());
        self.mock.request_path(self.handle, &PATH);
        self.mock.send_answer(&[0, 1, 2], &answer);
    }

    /// Returns the permitted blocks `delay_us` from now, for a train on the first `entered_count`.
    fn list_permitted(&self, delay_us: Micros, entered_count: usize) -> &[HeldBlock] {
        let occupied = create_path(&PATH[..entered_count]);
        (self.mock.client).get_permitted_blocks(self.mock.now + delay_us, self.handle, &occupied)
    }
}

#[test]
fn unconfirmed_block_is_permitted_only_if_it_was_before() {
    for (replies, entered_count, expected_count) in [
        (&["occc", "o???"][..], 1, 4),
        (&["occc", "o???", "oc??"], 1, 4),
        (&["o???"], 1, 1),
        (&["oc", "o???"], 1, 2),
        (&["occc", "o?u?"], 1, 2),
        (&["occc", "o?o?"], 1, 2),
        (&["occc", "o?s?"], 1, 2),
        (&["occc", "ouuu", "o???"], 1, 1),
        (&["oscc", "oc??"], 1, 2),
        (&["oocc", "oc??"], 1, 2),
        (&["oocc", "oc??", "occ?"], 1, 3),
        (&["oocc", "oo??"], 2, 4),
        (&["occc", "o?cc"], 2, 4),
        (&["occc", "o!cc"], 2, 4),
        (&["occc", "o!cc"], 1, 1),
        (&["o?cc"], 2, 0),
        (&["o!cc"], 2, 0),
        (&["oscc", "o!cc"], 2, 0),
        (&["occc", "o?cc", "o?cc", "o?cc", "o?cc"], 2, 0),
        (&["occc", "o!cc", "o!cc", "o!cc", "o!cc"], 2, 0),
    ] {
        let train = Train::start(replies);
        let count = train.list_permitted(0, entered_count).len();
        assert_eq!(count, expected_count, "replies={replies:?}");
    }
}

#[test]
fn unconfirmed_block_lapses_at_its_earlier_time_unless_it_is_confirmed() {
    let mut train = Train::start(&["occc", "oc??", "oc??"]);
    let remaining_us = LIFETIME_US - 10_000 * MS;
    assert_eq!(train.list_permitted(remaining_us - 1, 1).len(), 4);
    assert_eq!(train.list_permitted(remaining_us, 1).len(), 2);
    train.receive_reply(&create_reply("occc"));
    assert_eq!(train.list_permitted(LIFETIME_US - 1, 1).len(), 4);
}

#[test]
fn outage_beyond_the_lifetime_leaves_nothing_to_keep() {
    let mut train = Train::start(&["occc"]);
    train.mock.now += LIFETIME_US;
    train.receive_reply(&create_reply("o???"));
    assert_eq!(train.list_permitted(0, 1).len(), 1);
}

#[test]
fn stop_order_applies_at_once_and_its_end_restores_no_unconfirmed_block() {
    let mut train = Train::start(&["occc"]);
    train.receive_reply(&TrainReply {
        stop_order: Some(RestrictionId(1)),
        ..create_reply("o???")
    });
    assert_eq!(train.list_permitted(0, 1), []);
    train.receive_reply(&create_reply("o???"));
    assert_eq!(train.list_permitted(0, 1).len(), 1);
}

#[test]
fn unconfirmed_block_stays_on_sight_and_takes_a_new_speed_limit() {
    let mut train = Train::start(&["opcc"]);
    let mut reply = create_reply("o???");
    reply.authority[2].speed_limit_kmh = Some(80);
    train.receive_reply(&reply);
    let terms = (train.list_permitted(0, 1).iter()).map(|it| (it.is_on_sight, it.speed_limit_kmh));
    let expected = [
        (false, None),
        (true, Some(20)),
        (false, Some(80)),
        (false, None),
    ];
    assert_eq!(Vec::from_iter(terms), expected);
}

#[test]
fn new_session_keeps_the_earlier_expiry_and_a_takeover_ends_it() {
    for (current_session, expected_count) in [(1, 4), (2, 1)] {
        let mut train = Train::start(&["occc", "o???"]);
        let (mock, keys) = (&mut train.mock, derive_keys(ROSTER.sensor_count, 0));
        (mock
            .client
            .replace_keys(mock.now, DeviceHandle::Train(train.handle), keys))
        .unwrap();
        mock.state_session(current_session);
        mock.answer_last_input(&TrainReply {
            outcome: Outcome::Described,
            ..create_reply("ouuu")
        });
        train.receive_reply(&create_reply("o???"));
        assert_eq!(train.list_permitted(0, 1).len(), expected_count);
        assert_eq!(train.list_permitted(LIFETIME_US - 10_000 * MS, 1).len(), 1);
    }
}

#[test]
fn superseded_reply_only_shrinks_the_permission() {
    let stop = TrainReply {
        stop_order: Some(RestrictionId(1)),
        ..create_reply("occc")
    };
    for (letters, superseded, expected_count) in [
        ("occc", stop, 0),
        ("occc", create_reply("ococ"), 2),
        ("occc", create_reply("ocuc"), 2),
        ("occc", create_reply("ocsc"), 2),
        ("occc", create_reply("o???"), 4),
        ("ocpc", create_reply("ocpc"), 4),
        ("ocpc", create_reply("ococ"), 2),
        ("ococ", create_reply("occc"), 2),
        ("ococ", create_reply("ocpc"), 2),
        ("ocsc", create_reply("occc"), 2),
        ("oc", create_reply("occc"), 2),
    ] {
        let mut train = Train::start(&[letters]);
        train.receive_superseded_reply(&superseded);
        let count = train.list_permitted(0, 1).len();
        assert_eq!(count, expected_count, "letters={letters} {superseded:?}");
        assert_eq!(train.list_permitted(LIFETIME_US - 1_000 * MS, 1), []);
        train.mock.answer_last_input(&create_reply("occc"));
        assert_eq!(train.list_permitted(0, 1).len(), 4);
    }
}

#[test]
fn superseded_reply_lowers_a_speed_limit_and_raises_none() {
    let mut train = Train::start(&["occc"]);
    for (limit_kmh, expected_kmh) in [(Some(80), 80), (Some(120), 80), (None, 80), (Some(60), 60)] {
        let mut reply = create_reply("occc");
        reply.authority[1].speed_limit_kmh = limit_kmh;
        train.receive_superseded_reply(&reply);
        assert_eq!(
            train.list_permitted(0, 1)[1].speed_limit_kmh,
            Some(expected_kmh)
        );
    }
}
