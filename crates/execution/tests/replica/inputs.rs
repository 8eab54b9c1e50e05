//! Inputs for a small cluster.

use vumara_authority::{Command, Encoding, Request, SegmentId, SensorState};
use vumara_protocol::{DeviceId, DeviceRoster, Input, InputHeader, InputKind, get_layout_tag};

pub const ROSTER: DeviceRoster = DeviceRoster {
    sensor_count: 8,
    train_count: 3,
    dispatcher_count: 2,
    ..DeviceRoster::EMPTY
};
pub const TRAINS: [u32; 3] = [8, 9, 10];
pub const DISPATCHERS: [u32; 2] = [11, 12];
/// The time of the first batch. A batch follows every 2 ms.
pub const START_TIME_MS: u64 = 1_700_000_000_000;

pub fn create_open(device: u32, session: u32, nonce: u64) -> Input {
    let header = InputHeader {
        device: DeviceId(device),
        session,
        reference_height: nonce,
        ..InputHeader::default()
    };
    let layout = crate::keys::build_line(ROSTER.sensor_count);
    Input::new(header, &get_layout_tag(&layout.digest()))
}

/// Creates an input of session 1.
pub fn create_input(device: u32, sequence: u32, kind: InputKind, payload: &[u8]) -> Input {
    let header = InputHeader {
        device: DeviceId(device),
        kind,
        session: 1,
        sequence,
        reference_height: 1,
        ..InputHeader::default()
    };
    Input::new(header, payload)
}

pub fn create_report(device: u32, sequence: u32, state: SensorState) -> Input {
    let input = create_input(device, sequence, InputKind::Report, &[]);
    edit_header(&input, |header| header.value = state as u8)
}

/// Registers on the forward segment of `block`.
pub fn create_registration(device: u32, sequence: u32, block: u32) -> Input {
    let path = vec![SegmentId(2 * block)];
    let request = Request::Register { path };
    create_input(device, sequence, InputKind::Request, &request.encode())
}

/// Asks for the forward segments of `blocks`.
pub fn create_move(device: u32, sequence: u32, blocks: &[u32]) -> Input {
    let path = blocks.iter().map(|block| SegmentId(2 * block)).collect();
    let marks = u64::MAX;
    let request = Request::Move { path, marks };
    create_input(device, sequence, InputKind::Request, &request.encode())
}

pub fn create_command(device: u32, sequence: u32, command: &Command) -> Input {
    create_input(device, sequence, InputKind::Command, &command.encode())
}

/// Both dispatchers send `command`, which then takes effect.
pub fn create_confirmed_command(sequence: u32, command: &Command) -> [Input; 2] {
    DISPATCHERS.map(|device| create_command(device, sequence, command))
}

pub fn edit_header(input: &Input, edit: impl FnOnce(&mut InputHeader)) -> Input {
    let mut input = input.clone();
    edit(&mut input.header);
    input
}
