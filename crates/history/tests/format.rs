//! Recording and reading back, in memory and in files.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use vumara_history::{Event, Header, History, Recorder};
use vumara_layout::Layout;
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::{
    Answer, AnswerCertificate, AnswerProof, ClusterId, DeviceId, DeviceRoster, HashDomain, Input,
    InputHeader, InputKind, Outcome, PublicKey, ReplicaId, Signature,
};

const ROUND_COUNT: u32 = 9_000;

fn create_header() -> Header {
    Header {
        cluster_id: ClusterId([7; 16]),
        epoch: 3,
        public_keys: [PublicKey([1; 32]); 7],
        roster: DeviceRoster {
            sensor_count: 4,
            train_count: 2,
            dispatcher_count: 2,
            ..DeviceRoster::EMPTY
        },
        parameters: Default::default(),
        layout: Arc::new(Layout::straight_line(4)),
        controllers: Vec::new(),
        first_controlled_height: None,
        guest_dispatchers: Vec::new(),
        starts_at_genesis: true,
        unrecorded_devices: vec![1..2, 5..6],
        changes: Vec::new(),
    }
}

/// Records varied events that fill several chunks, and returns their debug representations.
fn record_events(recorder: &mut Recorder) -> Vec<String> {
    let mut expected = Vec::new();
    for round in 0..ROUND_COUNT {
        let digest = |salt: u32| HashDomain::ANSWER.hash_bytes(&(round / 3 + salt).to_le_bytes());
        let time = u64::from(round).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (round % 64);
        let kind = [InputKind::Open, InputKind::Report, InputKind::Request][round as usize % 3];
        let header = InputHeader {
            device: DeviceId(time as u32),
            generation: (round % 5) as u16 * 9_000,
            kind,
            value: (round % 8) as u8,
            session: round / 7,
            sequence: round,
            reference_height: !time,
        };
        let payload = &digest(0).0[..kind.max_payload_bytes().min(round as usize % 32)];
        recorder.record_input(&Input::new(header, payload), time / 2, time);
        let input_event = Event::Input {
            header,
            payload,
            scheduled_us: time / 2,
            sent_us: time,
        };
        let acknowledgement = Acknowledgement {
            device: header.device,
            sequence: round,
            outcome: [Outcome::Executed, Outcome::KeysRevoked][round as usize % 2],
            session: round / 8,
            height: time,
            batch_time_ms: !time,
        };
        recorder.record_acknowledgement(&header, &acknowledgement, time / 3);
        let acknowledgement_event = Event::Acknowledgement(vumara_history::AcknowledgementEvent {
            device: header.device,
            version: header.version(),
            nonce: if kind == InputKind::Open { !time } else { 0 },
            outcome: acknowledgement.outcome,
            session: round / 8,
            height: time,
            batch_time_ms: !time,
            received_us: time / 3,
        });
        let create_proof = |replica: ReplicaId| AnswerProof {
            replica,
            signature: Signature([(round / 9) as u8 ^ replica.index() as u8; 64]),
            path: (0..round % 6 + replica.index() as u32 / 2)
                .map(digest)
                .collect(),
        };
        let certificate = &AnswerCertificate {
            answer: Answer {
                device: header.device,
                input_digest: digest(1),
                outcome: acknowledgement.outcome,
                session: round,
                height: !time,
                batch_time_ms: time,
                decision: payload.to_vec(),
            },
            proofs: (ReplicaId::all().take(round as usize % 5).map(create_proof)).collect(),
        };
        recorder.record_certificate(certificate, time);
        let certificate_event = Event::Certificate {
            certificate,
            received_us: time,
        };
        let events = [input_event, acknowledgement_event, certificate_event];
        expected.extend(events.map(|event| format!("{event:?}")));
    }
    expected
}

fn read_events(history: &History) -> Result<Vec<String>, String> {
    let mut events = Vec::new();
    let result = history.visit_events(|_, event| events.push(format!("{event:?}")));
    result.map(|()| events).map_err(|error| error.to_string())
}

fn write_directory(directory: &Path) -> Vec<String> {
    create_header().save(directory).unwrap();
    let mut recorder = Recorder::create(directory, "first").unwrap();
    let expected = record_events(&mut recorder);
    recorder.finish(0).unwrap();
    expected
}

fn read_directory(directory: &Path) -> Result<Vec<String>, String> {
    read_events(&History::load(directory).map_err(|error| error.to_string())?)
}

#[test]
fn memory_stream_returns_the_recorded_events() {
    let mut recorder = Recorder::in_memory();
    let expected = record_events(&mut recorder);
    let history = History::new(create_header(), vec![recorder.finish(0).unwrap()]).unwrap();
    assert!(read_events(&history).unwrap() == expected);
}

#[test]
fn directory_returns_the_header_and_the_recorded_events() {
    let directory = tempfile::tempdir().unwrap();
    let expected = write_directory(directory.path());
    assert!(read_directory(directory.path()).unwrap() == expected);
    let header = Header::load(directory.path()).unwrap();
    assert_eq!(format!("{header:?}"), format!("{:?}", create_header()));
    assert!(create_header().save(directory.path()).is_err());
    assert!(Recorder::create(directory.path(), "first").is_err());
}

#[test]
fn damaged_stream_is_an_error_that_names_the_file() {
    let directory = tempfile::tempdir().unwrap();
    write_directory(directory.path());
    let path = directory.path().join("first.stream");
    let contents = fs::read(&path).unwrap();
    let flip_bit = |offset: usize| {
        let mut contents = contents.clone();
        contents[offset] ^= 2;
        contents
    };
    for (damaged, expected) in [
        (flip_bit(0), "magic"),
        (flip_bit(8), "format_version=0"),
        (flip_bit(100), "checksum"),
        (contents[..contents.len() - 1].to_vec(), "truncated"),
        (contents[..contents.len() - 40].to_vec(), "no trailer"),
        (Vec::new(), "magic"),
    ] {
        fs::write(&path, damaged).unwrap();
        let error = read_directory(directory.path()).unwrap_err();
        assert!(error.contains("first.stream"), "{error}");
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn header_with_an_oversized_roster_is_an_error() {
    let (directory, mut header) = (tempfile::tempdir().unwrap(), create_header());
    header.roster.train_count = u32::MAX;
    header.save(directory.path()).unwrap();
    let error = Header::load(directory.path()).unwrap_err().to_string();
    assert!(error.contains("train_count: 4294967295"), "{error}");
}
