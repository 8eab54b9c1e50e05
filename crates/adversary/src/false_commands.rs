//! The answers of `wrong_replies` to switch controllers.

use vumara_authority::{
    ControllerPayload, Encoding, Serial, SwitchCommand, SwitchDetection, SwitchPosition,
    SwitchReply,
};
use vumara_protocol::{DeviceClass, DeviceRoster, Input, InputKind};

/// If `input` is a switch report, returns a command that moves each switch out of its detected position.
/// Its serial is above all true ones, and rises with the input's sequence.
pub(crate) fn forge_switch_reply(roster: &DeviceRoster, input: &Input) -> Option<SwitchReply> {
    let class = roster.classify_device(input.header.device)?;
    if !matches!(
        (class, input.header.kind),
        (DeviceClass::Dispatcher(_), InputKind::Request)
    ) {
        return None;
    }
    let detections = ControllerPayload::decode(input.payload())
        .ok()?
        .report
        .detections;
    let positions = (0..)
        .zip(detections)
        .map(|(switch_index, detection)| SwitchPosition {
            switch_index,
            position_index: u16::from(detection == SwitchDetection::Position(0)),
        });
    Some(SwitchReply::Execute(SwitchCommand {
        serial: Serial {
            epoch: u32::MAX,
            number: input.header.sequence.into(),
        },
        positions: positions.collect(),
    }))
}
