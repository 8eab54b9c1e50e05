//! Chooses the key generations that the genesis raises, so that no lost revocation is undone. No I/O.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use vumara_authority::DispatcherId;
use vumara_config::IssuedGenerations;
use vumara_execution::StateMachine;
use vumara_protocol::{DeviceClass, DeviceId};

/// A device as the operator names it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeviceName {
    /// The sensor of the block with this name.
    Sensor(String),
    /// The switch controller of the block with this name.
    Controller(String),
    /// The train with this index.
    Train(u32),
    /// The dispatcher with this index.
    Dispatcher(u32),
}

impl std::fmt::Display for DeviceName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Sensor(block) => write!(formatter, "sensor:{block}"),
            Self::Controller(block) => write!(formatter, "controller:{block}"),
            Self::Train(index) => write!(formatter, "train:{index}"),
            Self::Dispatcher(index) => write!(formatter, "dispatcher:{index}"),
        }
    }
}

/// Revokes the keys of `device` below `generation`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revocation {
    /// The device.
    pub device: DeviceName,
    /// By default, one more than any that the state or the key records show.
    pub generation: Option<u16>,
}

/// A generation of the genesis that is above the one in the last recovered batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RaisedGeneration {
    /// The device's identifier in frames.
    pub device: DeviceId,
    /// The device.
    pub name: DeviceName,
    /// Its lowest valid generation.
    pub generation: u16,
}

/// `state` has every revocation unless `may_have_lost_answers`. `revocations` override `issued`.
pub(super) fn list_raised_generations(
    state: &StateMachine,
    issued: &IssuedGenerations,
    revocations: &[Revocation],
    may_have_lost_answers: bool,
) -> Result<Vec<RaisedGeneration>> {
    let (roster, layout) = (
        state.chain().current().roster,
        &state.configuration().layout,
    );
    let controllers = &state.configuration().controllers;
    let get_generation = |device| state.get_session(device).map(|(generation, _)| generation);
    let mut generations = BTreeMap::from_iter(
        (issued.iter_ranges().filter(|_| may_have_lost_answers))
            .map(|(device, range)| (device, *range.start())),
    );
    for Revocation { device, generation } in revocations {
        let class = match device {
            DeviceName::Sensor(name) => layout.find_block(name).map(|it| DeviceClass::Sensor(it.0)),
            DeviceName::Controller(name) => (layout.find_block(name))
                .and_then(|block| controllers.find_controller(block))
                .map(|it| DeviceClass::Dispatcher(it.0)),
            DeviceName::Train(index) => Some(DeviceClass::Train(*index)),
            DeviceName::Dispatcher(index) => Some(DeviceClass::Dispatcher(*index)),
        };
        let id = (class.and_then(|class| roster.get_device_id(class))).with_context(|| {
            format!("--revoke {device}: the recovered state has no such device")
        })?;
        let newest = get_generation(id)
            .unwrap_or(0)
            .max(*issued.get_range(id).end());
        generations.insert(id, generation.unwrap_or(newest.saturating_add(1)));
    }
    let describe_raise = |(device, generation)| {
        let name = match roster.classify_device(device)? {
            DeviceClass::Sensor(index) => DeviceName::Sensor(
                layout
                    .block_name(vumara_authority::BlockId(index))
                    .to_string(),
            ),
            DeviceClass::Train(index) => DeviceName::Train(index),
            DeviceClass::Dispatcher(index) => match controllers.find_block(DispatcherId(index)) {
                Some(block) => DeviceName::Controller(layout.block_name(block).into()),
                None => DeviceName::Dispatcher(index),
            },
        };
        (generation > get_generation(device)?).then_some(RaisedGeneration {
            device,
            name,
            generation,
        })
    };
    Ok(generations.into_iter().filter_map(describe_raise).collect())
}
