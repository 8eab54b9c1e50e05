//! The notifications of [`crate::ReplyFault::ForgedNotifications`] and
//! [`crate::ReplyFault::FloodedNotifications`].

use vumara_authority::{Encoding, Request};
use vumara_protocol::frame::{MAX_NOTIFIED_DEVICE_COUNT, NotificationFrame, OccupationFrame};
use vumara_protocol::{DeviceId, Input, InputKind};

/// Far above any real height, with room to keep rising.
const HUGE_HEIGHT: u64 = 1 << 48;
/// The consecutive forgeries that have one kind of height.
const FORGERIES_PER_KIND: u64 = 32;
/// The frames that a flood adds to each read.
const FLOOD_FRAME_COUNT: u64 = 8;
/// A flood adds a frame of the greatest size to one read in this many.
const READS_PER_LARGEST_FRAME: u64 = 64;

/// Appends a notification for the senders of `inputs`, and an occupation of each requested segment.
/// `inputs` is not empty, and `index` counts the calls. Returns the number of frames.
pub(crate) fn write_forgery(index: u64, inputs: &[Input], output: &mut Vec<u8>) -> u64 {
    let mut devices = Vec::from_iter(inputs.iter().map(|input| input.header.device));
    let (kind, step) = (index / FORGERIES_PER_KIND % 3, index % FORGERIES_PER_KIND);
    // A client keeps each replica's highest height, so the kinds ascend.
    let height = match kind {
        0 => inputs[0].header.reference_height.saturating_add(step),
        1 => HUGE_HEIGHT + index,
        _ => u64::MAX,
    };
    let requests = (inputs
        .iter()
        .filter(|it| it.header.kind == InputKind::Request))
    .filter_map(|input| Some((input.header.device, Request::decode(input.payload()).ok()?)));
    let mut occupations = Vec::new();
    for (device, request) in requests {
        occupations.extend(request.get_path().iter().map(|it| (device, it.0)));
    }
    OccupationFrame::write_frames(output, height, &occupations);
    // A client closes the connection after a foreign device, so only a cycle's last forgery has one.
    if (kind, step) == (2, FORGERIES_PER_KIND - 1) {
        devices.extend([devices[0].0.wrapping_add(1), u32::MAX].map(DeviceId));
    }
    NotificationFrame::write_frames(output, height, !index.is_multiple_of(4), &devices);
    devices.len().div_ceil(MAX_NOTIFIED_DEVICE_COUNT) as u64
}

/// Like [`write_forgery`], but with many frames, each of which is higher than all before it.
pub(crate) fn write_flood(index: u64, inputs: &[Input], output: &mut Vec<u8>) -> u64 {
    let mut devices = Vec::from_iter(inputs.iter().map(|input| input.header.device));
    let mut frame_count = 0;
    for frame_index in 1..=FLOOD_FRAME_COUNT {
        if frame_index == FLOOD_FRAME_COUNT && index.is_multiple_of(READS_PER_LARGEST_FRAME) {
            devices.resize(MAX_NOTIFIED_DEVICE_COUNT, devices[0]);
        }
        let height = HUGE_HEIGHT + index * FLOOD_FRAME_COUNT + frame_index;
        NotificationFrame::write_frames(output, height, true, &devices);
        frame_count += devices.len().div_ceil(MAX_NOTIFIED_DEVICE_COUNT) as u64;
    }
    frame_count
}
