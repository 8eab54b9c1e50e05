//! History files with valid checksums, through the checker and the export.

#![no_main]

use std::sync::Arc;

use vumara_fuzz::fixture::{self, CLUSTER, CONFIGURATION};
use vumara_fuzz::{create_directory, encode_step, iter_steps, write_file};
use vumara_history::{CheckOptions, Header, History, Recorder, check_history, export_history};
use vumara_protocol::{
    AnswerCertificate, AnswerProof, DeviceRoster, ReplicaId, Signature, SignedMessage, SigningKey,
    Verifier,
};

const FILES: [(&str, &[u8; 12]); 2] = [
    ("header", b"VUMHISTH\x02\0\0\0"),
    ("fuzz.stream", b"VUMHISTS\x02\0\0\0"),
];

/// Lets every answer reach the checks that follow the signatures'.
struct AcceptingVerifier;

impl Verifier for AcceptingVerifier {
    fn verify_signatures(&self, _: &[SignedMessage<'_>]) -> bool {
        true
    }
}

/// Each step is one chunk, of the file that its selector chooses.
fn check_steps(data: &[u8]) -> Option<()> {
    let mut contents = FILES.map(|(_, preamble)| preamble.to_vec());
    for (selector, body) in iter_steps(data) {
        let (length, checksum) = ((body.len() as u32).to_le_bytes(), blake3::hash(body));
        contents[usize::from(selector & 1)]
            .extend([&length[..], &checksum.as_bytes()[..8], body].concat());
    }
    let directory = create_directory();
    for ((name, _), bytes) in FILES.iter().zip(contents) {
        write_file(directory.path(), name, &bytes);
    }
    let history = History::load(directory.path()).ok()?;
    // A large roster within the limit may take memory.
    if (10_000..=DeviceRoster::MAX_DEVICE_COUNT).contains(&history.header.roster.device_count()) {
        return None;
    }
    let options = CheckOptions {
        verifier: Some(Arc::new(AcceptingVerifier)),
        ..CheckOptions::default()
    };
    let _ = export_history(&history, &options, std::io::sink());
    check_history(&history, &options).ok().map(drop)
}

fn run_input(data: &[u8]) {
    check_steps(data);
}

fn list_seeds() -> Vec<Vec<u8>> {
    let directory = create_directory();
    let header = Header {
        cluster_id: CLUSTER.id,
        epoch: 0,
        public_keys: [SigningKey::from_seed([0; 32]).public_key(); 7],
        roster: CLUSTER.roster,
        parameters: CONFIGURATION.parameters,
        layout: CONFIGURATION.layout.clone(),
        starts_at_genesis: true,
        unrecorded_devices: Vec::new(),
        changes: Vec::new(),
        controllers: Vec::new(),
        first_controlled_height: None,
        guest_dispatchers: Vec::new(),
    };
    header.save(directory.path()).unwrap();
    let mut recorder = Recorder::create(directory.path(), "fuzz").unwrap();
    for (batch, executed, _) in fixture::execute_rounds() {
        let now = batch.id().time_ms * 1000;
        (executed.inputs.iter()).for_each(|input| recorder.record_input(&input.into(), now, now));
        for (input, acknowledgement) in executed.iter_acknowledgements() {
            recorder.record_acknowledgement(&input.header, &acknowledgement, now + 500);
        }
        for (_, answer) in executed.iter_answers() {
            let create_proof = |replica| AnswerProof {
                replica,
                signature: Signature([0; 64]),
                path: Vec::new(),
            };
            let proofs = ReplicaId::all().take(3).map(create_proof).collect();
            recorder.record_certificate(
                &AnswerCertificate {
                    answer: answer.clone(),
                    proofs,
                },
                now + 500,
            );
        }
    }
    recorder.finish(6_000_000).unwrap();
    let mut seed = Vec::new();
    for (selector, (name, preamble)) in (0..).zip(FILES) {
        let contents = std::fs::read(directory.path().join(name)).unwrap();
        let mut rest = contents.strip_prefix(preamble).unwrap();
        while let Some((length, chunk)) = rest.split_first_chunk() {
            let body;
            (body, rest) = chunk[8..].split_at(u32::from_le_bytes(*length) as usize);
            seed.extend(encode_step(selector, body));
        }
    }
    check_steps(&seed).unwrap();
    vec![seed]
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("history", list_seeds()),
    |data: &[u8]| run_input(data)
);
