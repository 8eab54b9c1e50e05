//! One device on a virtual clock, which `python/tests/test_model.py` drives.
//!
//! Each line of standard input is a call and its numbers. Each line of output is a JSON list: the
//! result of the call, and the inputs that the device has first sent during it.

#[path = "../tests/support/mod.rs"]
mod support;

use std::io::BufRead;

use support::*;
use vumara_authority::{Command, Encoding, Parameters, Request, SegmentId, SensorState};
use vumara_change::{Amendment, ClusterReply, Link, SignedLink};
use vumara_client::{DeviceHandle, GroupId};
use vumara_protocol::frame::{Acknowledgement, LinkFrame};
use vumara_protocol::{Answer, AnswerCertificate, AnswerProof, Digest, Input, Outcome};

const QUORUM: [usize; 3] = [4, 5, 6];

struct Script {
    mock: MockCluster,
    handle: DeviceHandle,
    device: u32,
    /// Without resends.
    inputs: Vec<Input>,
}

fn convert_to_bytes(numbers: &[u64]) -> Vec<u8> {
    numbers.iter().map(|&number| number as u8).collect()
}

impl Script {
    /// `class_index` is 0 for a sensor, 1 for a train and 2 for a dispatcher.
    fn new(class_index: u64) -> Self {
        let mut mock = MockCluster::new();
        let device = ROSTER.counts()[..class_index as usize].iter().sum();
        let (client, group, keys) = (&mut mock.client, GroupId(0), derive_keys(device, 0));
        let handle = match class_index {
            0 => DeviceHandle::Sensor(client.add_sensor(group, keys).unwrap()),
            1 => DeviceHandle::Train(client.add_train(group, keys).unwrap()),
            _ => DeviceHandle::Dispatcher(client.add_dispatcher(group, keys).unwrap()),
        };
        client.open_session(mock.now, handle);
        Self {
            mock,
            handle,
            device,
            inputs: Vec::new(),
        }
    }

    fn certify_input(&mut self, input: &Input, result: [u64; 3], decision: Vec<u8>) {
        let outcome: Outcome = borsh::from_slice(&[result[0] as u8]).unwrap();
        let (session, height) = (result[1] as u32, result[2]);
        if let DeviceHandle::Sensor(_) = self.handle {
            let contents = Acknowledgement {
                outcome,
                session,
                height,
                ..create_acknowledgement(input)
            };
            self.mock.send_acknowledgement(&QUORUM, input, contents);
        } else {
            let answer = Answer {
                outcome,
                session,
                height,
                ..create_answer(input, decision)
            };
            self.mock.send_answer(&QUORUM, &answer);
        }
    }

    fn change_lifetime(&mut self, permission_lifetime_ms: u64) {
        let number = self.mock.client.get_cluster().configuration_number + 1;
        let amendment = Amendment {
            cluster_id: self.mock.cluster.id,
            number,
            layout_digest: Digest(LAYOUT_DIGEST),
            device_counts: ROSTER.counts(),
            parameters: Parameters {
                permission_lifetime_ms,
                ..Default::default()
            },
            replica: None,
        };
        let link = Link {
            amendment,
            epoch: EPOCH,
            height: 1,
            first_tick: 1,
        };
        let answer = create_answer(&Default::default(), ClusterReply::Current { link }.encode());
        let proofs = QUORUM.map(|index| AnswerProof {
            replica: get_replica(index),
            signature: self.mock.sign_root(index, answer.compute_leaf()),
            path: Vec::new(),
        });
        let signed_link = SignedLink {
            epoch: EPOCH,
            certificate: AnswerCertificate {
                answer,
                proofs: proofs.into(),
            },
        };
        let (mut frame, encoding) = (Vec::new(), &signed_link.encode());
        LinkFrame { number, encoding }.write_frame(&mut frame);
        self.mock.send_bytes(6, &frame);
        assert_eq!(self.mock.client.get_cluster().configuration_number, number);
    }

    /// Returns the result as JSON. A call that can be refused returns whether it was accepted.
    fn execute_call(&mut self, name: &str, numbers: &[u64]) -> String {
        let (now, client) = (self.mock.now, &mut self.mock.client);
        match (name, numbers, self.handle) {
            ("start", ..) => {}
            ("advance_clock", &[duration_ms], _) => self.mock.run_for(duration_ms * MS),
            ("change_lifetime", &[lifetime_ms], _) => self.change_lifetime(lifetime_ms),
            ("certify_input", &[index, outcome, session, height, ref decision @ ..], _) => {
                let input = self.inputs[index as usize].clone();
                self.certify_input(
                    &input,
                    [outcome, session, height],
                    convert_to_bytes(decision),
                );
            }
            ("replace_keys", &[device_offset, generation], handle) => {
                let keys = derive_keys(self.device + device_offset as u32, generation as u16);
                return client.replace_keys(now, handle, keys).is_ok().to_string();
            }
            ("report_state", state, DeviceHandle::Sensor(sensor)) => {
                let state: SensorState = borsh::from_slice(&convert_to_bytes(state)).unwrap();
                client.report_state(now, sensor, state);
            }
            ("send_move", path, DeviceHandle::Train(train)) => {
                let path = path
                    .iter()
                    .map(|&segment| SegmentId(segment as u32))
                    .collect();
                let request = Request::Move { path, marks: 0 };
                return client
                    .send_request(now, train, &request)
                    .is_ok()
                    .to_string();
            }
            ("get_reply", [], DeviceHandle::Train(train)) => {
                let encoding = client.get_train_reply(train).map(Encoding::encode);
                return format!("{:?}", encoding.unwrap_or_default());
            }
            ("list_permitted", &[link], DeviceHandle::Train(train)) => {
                let blocks = client.get_permitted_blocks(now, train, &[SegmentId(2 * link as u32)]);
                return format!("{:?}", borsh::to_vec(blocks).unwrap());
            }
            ("send_command", command, DeviceHandle::Dispatcher(dispatcher)) => {
                let command = Command::decode(&convert_to_bytes(command)).unwrap();
                return client
                    .send_command(now, dispatcher, &command)
                    .is_ok()
                    .to_string();
            }
            _ => panic!("unknown call name={name} numbers={numbers:?}"),
        }
        "null".into()
    }

    /// Returns the new inputs as JSON: each is its header's fields and then its payload's bytes.
    fn take_new_inputs(&mut self) -> String {
        self.mock.run_for(0);
        self.mock.take_events();
        let mut rows = Vec::new();
        for input in std::mem::take(&mut self.mock.inputs[6]) {
            if !self.inputs.contains(&input) {
                let header = input.header;
                let mut row = vec![
                    header.generation.into(),
                    header.kind as u64,
                    header.value.into(),
                    header.session.into(),
                    header.sequence.into(),
                    header.reference_height,
                ];
                row.extend(input.payload().iter().map(|&byte| u64::from(byte)));
                rows.push(row);
                self.inputs.push(input);
            }
        }
        format!("{rows:?}")
    }
}

fn main() {
    let mut script = Script::new(0);
    for line in std::io::stdin().lock().lines() {
        let line = line.unwrap();
        let mut words = line.split_whitespace();
        let name = words.next().unwrap();
        let numbers: Vec<u64> = words.map(|word| word.parse().unwrap()).collect();
        if name == "start" {
            script = Script::new(numbers[0]);
        }
        let result = script.execute_call(name, &numbers);
        println!("[{result}, {}]", script.take_new_inputs());
    }
}
