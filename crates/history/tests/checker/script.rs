//! Scripted histories on a straight line, with a service that may be faulty.

use crate::service::{Entry, Service};
use vumara_authority::{Command, Encoding, Layout, Parameters, Request, SegmentId};
use vumara_protocol::{AnswerCertificate, DeviceId, Input, InputHeader, InputKind};

pub const BLOCK_COUNT: u32 = 8;
pub const EASTBOUND_TRAIN: u32 = BLOCK_COUNT;
pub const WESTBOUND_TRAIN: u32 = BLOCK_COUNT + 1;
pub const DISPATCHER: u32 = BLOCK_COUNT + 2;
pub const CLEAR: u8 = 0;
pub const OCCUPIED: u8 = 1;

/// A straight line of clear blocks, with a registered train in each end block.
pub struct Script {
    pub service: Service,
    pub is_faulty: bool,
    /// The reference height of requests and commands.
    pub min_reference_height: u64,
    sequence: u32,
}

impl Script {
    pub fn new(is_faulty: bool) -> Self {
        Self::with_layout(is_faulty, Layout::straight_line(BLOCK_COUNT))
    }

    /// `layout` has the blocks and segments of the straight line, and may have further segments.
    pub fn with_layout(is_faulty: bool, layout: Layout) -> Self {
        let mut service = Service::new(layout, Parameters::default(), 2, 0);
        service.uses_ed25519 = true;
        let mut script = Self {
            service,
            is_faulty,
            min_reference_height: 1,
            sequence: 0,
        };
        for device in (0..script.service.header.roster.device_count()).map(DeviceId) {
            let open = script.service.create_open(InputHeader {
                device,
                ..InputHeader::default()
            });
            script.service.log_entry(Entry::Input(open.clone()));
            script.execute_input(open);
        }
        for block in 0..BLOCK_COUNT {
            let input = script.send_report(block, if block % 7 == 0 { OCCUPIED } else { CLEAR });
            script.execute_input(input);
        }
        for (train, segment) in [(EASTBOUND_TRAIN, 0), (WESTBOUND_TRAIN, 15)] {
            let payload = Request::Register {
                path: vec![SegmentId(segment)],
            }
            .encode();
            let input = script.send_input(train, InputKind::Request, 0, &payload);
            script.execute_input(input);
        }
        script
    }

    pub fn send_input(&mut self, device: u32, kind: InputKind, value: u8, payload: &[u8]) -> Input {
        self.sequence += 1;
        let header = InputHeader {
            device: DeviceId(device),
            generation: 0,
            kind,
            value,
            session: 1,
            sequence: self.sequence,
            reference_height: match kind {
                InputKind::Report => self.service.find_height(0),
                _ => self.min_reference_height,
            },
        };
        let input = Input::new(header, payload);
        self.service.log_entry(Entry::Input(input.clone()));
        input
    }

    pub fn send_report(&mut self, block: u32, state: u8) -> Input {
        self.send_input(block, InputKind::Report, state, &[])
    }

    /// Asks for the first `length` blocks from the train's end of the line.
    pub fn send_move(&mut self, train: u32, length: u32) -> Input {
        let get_segment = |index| {
            if train == EASTBOUND_TRAIN {
                2 * index
            } else {
                15 - 2 * index
            }
        };
        let path = (0..length).map(get_segment).map(SegmentId).collect();
        let payload = Request::Move {
            path,
            marks: u64::MAX,
        }
        .encode();
        self.send_input(train, InputKind::Request, 0, &payload)
    }

    pub fn send_command(&mut self, dispatcher: u32, command: Command) -> Input {
        self.send_input(dispatcher, InputKind::Command, 0, &command.encode())
    }

    pub fn execute_unrecorded(&mut self, inputs: Vec<Input>) -> Vec<Entry> {
        self.service.now_us += 10_000;
        self.service.execute_batch(inputs)
    }

    pub fn execute_input(&mut self, input: Input) {
        let answer = self.execute_unrecorded(vec![input]).remove(0);
        self.service.log_entry(answer);
    }

    pub fn execute_move(&mut self, train: u32, length: u32) {
        let input = self.send_move(train, length);
        self.execute_input(input);
    }

    /// Has block 0 reported once a second, for `duration_s`.
    pub fn report_for(&mut self, duration_s: u32) {
        for _ in 0..duration_s {
            self.service.now_us += 1_000_000;
            let input = self.send_report(0, OCCUPIED);
            self.execute_input(input);
        }
    }

    /// Changes the default parameters by `edit`. A faulty service keeps executing with the old ones.
    pub fn change_parameters(&mut self, edit: impl FnOnce(&mut Parameters)) {
        let (service, mut parameters) = (&mut self.service, Parameters::default());
        edit(&mut parameters);
        self.sequence += 1;
        if self.is_faulty {
            let link = service.create_link(parameters);
            (service.header.add_change(link, &Default::default())).unwrap();
        } else {
            assert!(service.change_parameters(parameters, self.sequence));
        }
    }

    /// Answers `input`. A faulty service then continues as if the batch had been empty.
    pub fn execute_and_forget(&mut self, input: Input) {
        let old_machine = self.service.clone_machine();
        self.execute_input(input);
        if self.is_faulty {
            self.service.machine = old_machine;
            self.service.execute_batch(Vec::new());
        }
    }

    /// If the service is faulty, applies `alter` to the last certificate.
    pub fn alter_certificate(&mut self, alter: impl FnOnce(&Service, &mut AnswerCertificate)) {
        let Some((time_us, Entry::Certificate(mut certificate))) = self.service.entries.pop()
        else {
            panic!("the last entry must be a certificate");
        };
        if self.is_faulty {
            alter(&self.service, &mut certificate);
        }
        self.service
            .entries
            .push((time_us, Entry::Certificate(certificate)));
    }

    /// If the service is faulty, 3 replicas sign the last decision after `alter` has changed it.
    pub fn alter_decision<T: Encoding>(&mut self, alter: impl FnOnce(&mut T)) {
        self.alter_certificate(|service, certificate| {
            let mut answer = certificate.answer.clone();
            let mut decision = T::decode(&answer.decision).unwrap();
            alter(&mut decision);
            answer.decision = decision.encode();
            *certificate = service.certify_answer(answer);
        });
    }
}
