//! Prints the time of a tick's signature operations, as the best of 200 rounds.

use std::hint::black_box;
use std::time::Instant;
use vumara_protocol::{Ed25519Verifier, ReplicaId, SignedMessage, Signer, SigningKey, Verifier};

const MESSAGE_COUNT: usize = 50;

fn print_cost(name: &str, mut run: impl FnMut(usize)) {
    let measure_round = |_| {
        let start = Instant::now();
        (0..MESSAGE_COUNT).for_each(&mut run);
        start.elapsed() / MESSAGE_COUNT as u32
    };
    let best = (0..200).map(measure_round).min().unwrap_or_default();
    println!("{name}: {best:.1?}");
}

fn main() {
    let keys = [1, 2, 3, 4, 5, 6, 7].map(|seed| SigningKey::from_seed([seed; 32]));
    let verifier = Ed25519Verifier::new(&keys.each_ref().map(SigningKey::public_key)).unwrap();
    let messages = Vec::from_iter((0..MESSAGE_COUNT).map(|index| [index as u8; 160]));
    let sign = |message: &[u8; _]| keys.each_ref().map(|key| key.sign_message(message));
    let signatures = Vec::from_iter(messages.iter().map(sign));
    print_cost("sign", |index| {
        black_box(keys[0].sign_message(&messages[index]));
    });
    for count in [1, 4] {
        print_cost(&format!("verify {count}"), |index| {
            let items = ReplicaId::all().take(count).map(|signer| SignedMessage {
                signer,
                message: &messages[index],
                signature: &signatures[index][signer.index()],
            });
            assert!(verifier.verify_signatures(&Vec::from_iter(items)));
        });
    }
}
