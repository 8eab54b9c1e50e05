//! The frames of a peer link: from a faulty peer, and from a correct one over a lossy network.

#![no_main]

use std::time::{Duration, Instant};

use vumara_fuzz::{encode_step, iter_steps};
use vumara_protocol::Priority;
use vumara_transport::Budget;
use vumara_transport::link::{Link, MIN_FRAME_BYTES};

const MAX_MESSAGE_BYTES: usize = 1 << 16;
/// A step with at least this selector is a message, and any other is a frame.
const FIRST_MESSAGE_SELECTOR: u8 = 128;

fn create_link(now: Instant) -> Link {
    Link::new(now, Duration::ZERO, MAX_MESSAGE_BYTES)
}

fn create_frames(link: &mut Link, now: Instant, message: &[u8]) -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    link.queue_message(now, Priority::Set, message.to_vec().into());
    link.poll_frames(now, MIN_FRAME_BYTES, |frame| frames.push(frame.to_vec()));
    frames
}

/// A new link adds parity, so a long message must survive the loss of any frame.
fn check_recovery(now: Instant, message: &[u8], lost_index: usize) {
    let mut frames = create_frames(&mut create_link(now), now, message);
    frames.remove(lost_index % frames.len());
    let (mut receiver, mut messages) = (create_link(now), Vec::new());
    for frame in frames.iter().rev().chain(&frames) {
        receiver.handle_frame(now, now, frame, &mut Budget::new(now), |bytes| {
            messages.push(bytes.to_vec());
            Duration::ZERO
        });
    }
    assert_eq!(messages, [message]);
}

fn run_input(data: &[u8]) {
    let mut now = Instant::now();
    let mut link = create_link(now);
    for (selector, bytes) in iter_steps(data) {
        now += Duration::from_millis((selector % 32).into());
        if selector < FIRST_MESSAGE_SELECTOR {
            link.handle_frame(now, now, bytes, &mut Budget::new(now), |message| {
                assert!(message.len() <= MAX_MESSAGE_BYTES);
                Duration::ZERO
            });
            link.check_liveness(now);
            continue;
        }
        let message = bytes.repeat(16);
        let frames = create_frames(&mut link, now, &message);
        assert!(frames.iter().all(|frame| frame.len() <= MIN_FRAME_BYTES));
        if (MIN_FRAME_BYTES..MAX_MESSAGE_BYTES).contains(&message.len()) {
            check_recovery(now, &message, selector.into());
        }
    }
}

fn list_seeds() -> Vec<Vec<u8>> {
    let now = Instant::now();
    let create_seed = |message_bytes| {
        let frames = create_frames(&mut create_link(now), now, &vec![7; message_bytes]);
        (encode_step(FIRST_MESSAGE_SELECTOR, &[7; 100]).into_iter())
            .chain(
                frames
                    .iter()
                    .skip(1)
                    .flat_map(|frame| encode_step(1, frame)),
            )
            .collect()
    };
    [10, 1_200].map(create_seed).into()
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("peer_link", list_seeds()),
    |data: &[u8]| run_input(data)
);
