//! Compares two ways for a replica to authenticate a report: the MAC that input voting needs, and
//! a batch-verified signature on every input, which would make input sets unnecessary.

use ed25519_zebra::{SigningKey, VerificationKeyBytes, batch};
use std::hint::black_box;
use std::time::Instant;
use vumara_protocol::frame::{DeviceFrame, write_input_frame};
use vumara_protocol::{Challenge, DeviceId, Input, InputHeader, InputKind, MacKey, MasterSecret};

const INPUT_COUNT: u32 = 16_384;
const CHALLENGE: Challenge = Challenge([1; 8]);
const SECRET: MasterSecret = MasterSecret(MacKey([2; 16]));

fn create_header(device: u32) -> InputHeader {
    InputHeader {
        device: DeviceId(device),
        kind: InputKind::Report,
        session: 1,
        sequence: 1,
        ..InputHeader::default()
    }
}

/// Runs `work`, which covers [`INPUT_COUNT`] inputs, 5 times, and prints the range of its cost.
fn print_cost(name: &str, mut work: impl FnMut()) {
    let mut costs_ns = [(); 5].map(|()| {
        let start = Instant::now();
        work();
        start.elapsed().as_nanos() / u128::from(INPUT_COUNT)
    });
    costs_ns.sort_unstable();
    println!("{name}: {} to {} ns per input", costs_ns[0], costs_ns[4]);
}

fn measure_macs() {
    let mut frames = Vec::new();
    for header in (0..INPUT_COUNT).map(create_header) {
        write_input_frame(
            &mut frames,
            &Input::new(header, &[]),
            &SECRET.derive_key(header.device, 0),
            CHALLENGE,
        );
    }
    print_cost("MAC, with parsing and key derivation", || {
        let mut unread = frames.as_slice();
        while let Ok(Some(DeviceFrame::Input(input))) = DeviceFrame::parse(&mut unread) {
            let key = SECRET.derive_key(input.header.device, input.header.generation);
            assert!(black_box(input.verify_tag(&key, CHALLENGE)).is_some());
        }
    });
}

fn measure_signatures() {
    let sign_report = |device: u32| {
        let key = SigningKey::from(*blake3::hash(&device.to_le_bytes()).as_bytes());
        let message = create_header(device).to_bytes();
        (
            VerificationKeyBytes::from(&key),
            key.sign(&message),
            message,
        )
    };
    let reports: Vec<_> = (0..INPUT_COUNT).map(sign_report).collect();
    for batch_size in [64, 1_024, 16_384] {
        print_cost(&format!("signature, in batches of {batch_size}"), || {
            for chunk in reports.chunks(batch_size) {
                let mut verifier = batch::Verifier::new();
                for (public_key, signature, message) in chunk {
                    verifier.queue((*public_key, *signature, message));
                }
                assert!(verifier.verify(rand::rng()).is_ok());
            }
        });
    }
}

fn main() {
    measure_macs();
    measure_signatures();
}
