//! Puts the generator's reports, requests and commands into the sessions of their devices.

use super::Recorder;
use vumara_authority::{
    ControllerPayload, DispatcherId, Encoding, Request, RestrictionId, TrainId,
};
use vumara_change::ClusterCommand;
use vumara_protocol::{DeviceClass, DeviceId, Input, InputHeader, InputKind, get_layout_tag};

/// The highest 16 bits of the nonce of an open that continues a session, from version 5 on.
const CONTINUATION_PREFIX: u64 = 0xc047;

impl Recorder {
    pub fn generate_inputs(&mut self) -> Vec<Input> {
        let configuration = self.model.configuration.clone();
        let mut inputs = Vec::new();
        if self.generator.draw_bool(self.opening_probability) {
            let train = DeviceClass::Train(self.generator.draw_below(configuration.train_count));
            inputs.push(self.create_open(self.get_device(train)));
        }
        if self.generator.draw_bool(self.fault_probability) {
            let dispatcher = self.generator.draw_below(configuration.dispatcher_count);
            let sensor = self
                .generator
                .draw_below(configuration.layout.block_count());
            let classes = [
                DeviceClass::Dispatcher(dispatcher),
                DeviceClass::Sensor(sensor),
                DeviceClass::Train(0),
            ];
            let class = self.generator.choose(&classes);
            inputs.push(self.create_open(self.get_device(class)));
        }
        for report in self.generator.generate_reports(&self.model) {
            let value = if self.draw_fault() {
                3
            } else {
                report.state as u8
            };
            let sensor = DeviceClass::Sensor(report.block.0);
            inputs.push(self.create_input(sensor, InputKind::Report, value, Vec::new()));
        }
        for _ in 0..self.generator.draw_switch_report_count() {
            let (header, report) = self.generator.generate_switch_report(&self.model);
            if let Some(controller) = configuration.controllers.find_controller(header.block) {
                let payload = ControllerPayload {
                    observation_height: self.draw_reference_height(),
                    report,
                };
                let controller = DeviceClass::Dispatcher(controller.0);
                inputs.push(self.create_input(controller, InputKind::Request, 0, payload.encode()));
            }
        }
        for index in 0..configuration.dispatcher_count {
            let is_controller = configuration
                .controllers
                .find_block(DispatcherId(index))
                .is_some();
            if self
                .generator
                .draw_bool(if is_controller { 0.001 } else { 0.6 })
            {
                let (dispatcher, payload) =
                    (DeviceClass::Dispatcher(index), self.draw_command(index));
                let wait_s = self.generator.choose(&[0, 0, 0, 0, 0, 0, 1, 2, 3, 7]);
                inputs.push(self.create_input(dispatcher, InputKind::Command, wait_s, payload));
            }
        }
        let offset = self.generator.draw_below(configuration.train_count);
        for index in 0..configuration.train_count.min(8) {
            if self.generator.draw_bool(0.8) {
                let train = (index + offset) % configuration.train_count;
                let payload =
                    (self.generator.generate_request(&self.model, TrainId(train))).encode();
                let (class, trailer_flag) = (DeviceClass::Train(train), u8::from(train != 1));
                inputs.push(self.create_input(class, InputKind::Request, trailer_flag, payload));
            }
        }
        if self.has_long_queue {
            inputs.extend(self.generate_queue_requests());
        }
        inputs
    }

    /// A rotating fifth of the trains asks for the first block behind one border, or for two blocks.
    fn generate_queue_requests(&mut self) -> Vec<Input> {
        let layout = self.model.configuration.layout.clone();
        let is_entering = |&it: &_| layout.boundary_border(layout.segment_entry(it)).is_some();
        let Some(first) = layout.segments().find(is_entering) else {
            return Vec::new();
        };
        let first_train = self.machine.last_batch().height as u32 % 5;
        let create_request = |train| {
            let second = layout.successors(first).next();
            let mut path = vec![first];
            path.extend(second.filter(|_| self.generator.draw_bool(0.1)));
            let marks = 1 << (path.len() - 1);
            let request = match self.generator.draw_below(20) {
                0 => Request::Enter { path, marks },
                _ if train % 8 == 0 => Request::Claim { path, marks },
                _ => Request::Wait { path, marks },
            };
            let class = DeviceClass::Train(train);
            self.create_input(class, InputKind::Request, 1, request.encode())
        };
        (first_train..100).step_by(5).map(create_request).collect()
    }

    fn draw_fault(&mut self) -> bool {
        self.generator.draw_bool(self.fault_probability)
    }

    fn get_device(&self, class: DeviceClass) -> DeviceId {
        (self.machine.chain().current().roster.get_device_id(class)).unwrap()
    }

    fn draw_reference_height(&mut self) -> u64 {
        let height = self.machine.last_batch().height;
        match self.draw_fault() {
            true => (height + 1).saturating_sub(self.generator.choose(&[0, 2, 3, 5, 9, 15, 70])),
            false => height,
        }
    }

    fn draw_command(&mut self, dispatcher: u32) -> Vec<u8> {
        let queue = self.queued_commands.entry(dispatcher).or_default();
        if let Some(payload) = queue.pop_front().filter(|it| !it.is_empty()) {
            return payload;
        } else if self.generator.draw_bool(0.96) {
            return self.generator.generate_command(&self.model).encode();
        }
        let (generator, records) = (&mut self.generator, &self.model.state.restrictions);
        let id =
            (records.get(generator.draw_below(3) as usize)).map_or(RestrictionId(0), |it| it.id);
        let queries = [
            ClusterCommand::ShowConfiguration,
            ClusterCommand::ReadChange {
                number: (self.machine.chain().number()).saturating_sub(generator.draw_below(2)),
                offset: generator.choose(&[0, 0, 9, 99_999]),
            },
            ClusterCommand::ListDevices {
                first_device: DeviceId(generator.draw_below(30)),
            },
            ClusterCommand::CheckClosure { id },
            ClusterCommand::CheckClosure { id },
        ];
        generator.choose(&queries).encode()
    }

    fn create_open(&mut self, device: DeviceId) -> Input {
        let (generation, session) = self.machine.get_session(device).unwrap();
        let continuation =
            CONTINUATION_PREFIX << 48 | u64::from(generation) << 32 | u64::from(session);
        let mut header = InputHeader {
            device,
            generation,
            session,
            ..InputHeader::default()
        };
        let mut tag = get_layout_tag(&self.model.configuration.layout.digest());
        if session != 0 || self.draw_fault() {
            let nonces = [0, 1, 2, continuation, continuation, continuation + 1];
            header.reference_height = self.generator.choose(&nonces);
            match self.generator.draw_below(12) {
                0 | 1 => (header.generation, header.session) = (generation + 1, 0),
                2 => (header.generation, header.session) = (generation + 2, 0),
                3 => header.generation = generation.saturating_sub(1),
                4 => header.session = self.generator.choose(&[0, session + 1, u32::MAX]),
                5 => {
                    tag = self
                        .generator
                        .choose(&[[0; 8], get_layout_tag(&self.initial.layout.digest())])
                }
                _ => {}
            }
        }
        Input::new(header, &tag)
    }

    /// Returns an open instead if the device has no session.
    fn create_input(
        &mut self,
        class: DeviceClass,
        kind: InputKind,
        value: u8,
        mut payload: Vec<u8>,
    ) -> Input {
        let device = self.get_device(class);
        let (generation, session) = self.machine.get_session(device).unwrap();
        if session == 0 {
            return self.create_open(device);
        }
        let mut header = InputHeader {
            device,
            generation,
            kind,
            value,
            session,
            sequence: self.machine.last_batch().height as u32 + 1,
            reference_height: self.draw_reference_height(),
        };
        if kind != InputKind::Report && self.draw_fault() {
            match self.generator.draw_below(8) {
                0 => header.sequence = header.sequence.saturating_sub(3).max(1),
                1 => header.session += 1,
                2 => header.generation += 1,
                // These include the tags that only later versions know.
                3 => payload = vec![self.generator.draw_below(9) as u8],
                4 => {
                    payload = vec![
                        self.generator.choose(&[27, 28, 29, 30, 31, 130, 136]),
                        0,
                        0,
                        0,
                        0,
                    ]
                }
                5 => payload[0] = self.generator.draw_below(9) as u8,
                6 => payload.push(0),
                _ => _ = payload.pop(),
            }
        }
        payload.truncate(kind.max_payload_bytes());
        Input::new(header, &payload)
    }
}
