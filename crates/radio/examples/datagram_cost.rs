//! Prints a replica's processor time per datagram, without sockets and signatures.

#[path = "../tests/datagrams/fixture.rs"]
mod fixture;

use fixture::*;
use std::hint::black_box;
use std::time::Instant;
use vumara_radio::Datagram;
use vumara_radio::connection::IndexedNonce;
use vumara_radio::handshake::Responder;
use vumara_radio::message::{AnsweredInput, Input};
use vumara_radio::request::parse_path;

const BATCH_COUNT: usize = 50;
const BATCH_LENGTH: usize = 200;

/// Takes the fastest batch, since other programs may share the machine.
fn print_cost(name: &str, mut run_once: impl FnMut()) {
    let time_batch = |_| {
        let start = Instant::now();
        (0..BATCH_LENGTH).for_each(|_| run_once());
        start.elapsed() / BATCH_LENGTH as u32
    };
    println!(
        "{name}: {:?}",
        (0..BATCH_COUNT).map(time_batch).min().unwrap()
    );
}

fn main() {
    let initial = create_initiator(&[0; 60]).get_initial().to_vec();
    let forgery = &initial[..initial.len() - 1];
    print_cost("forged Initial", || {
        assert!(Responder::accept_initial(&CREDENTIALS, forgery, [2; 32]).is_err())
    });
    print_cost("handshake", || {
        let responder = Responder::accept_initial(&CREDENTIALS, &initial, [2; 32]).unwrap();
        black_box(responder.respond(1, BASES.replica).unwrap());
    });

    let ((mut train, mut replica), answer, mut messages) =
        (connect(), create_answer(), Datagram::new());
    create_input().encode(&BASES, &mut messages).unwrap();
    let seal_request = |_| train.seal_messages(&messages, None).unwrap().to_vec();
    let requests: Vec<_> = (0..BATCH_COUNT * BATCH_LENGTH).map(seal_request).collect();
    let forgery = &requests[0][..requests[0].len() - 1];
    print_cost("forged Data", || {
        assert!(replica.open_datagram(forgery).is_err())
    });
    let (mut uplinks, mut answer_length) = (requests.iter(), 0);
    print_cost("request and answer", || {
        let data = replica.open_datagram(uplinks.next().unwrap()).unwrap();
        let input = Input::decode(&mut &data.messages[..], &BASES, false).unwrap();
        let (path, mut messages) = (parse_path(&input.payload).unwrap(), Datagram::new());
        answer
            .encode(
                AnsweredInput {
                    kind: input.kind,
                    path: &path,
                },
                &BASES,
                &mut messages,
            )
            .unwrap();
        let nonce = IndexedNonce {
            index: data.nonce_index,
            nonce: input.nonce.unwrap(),
        };
        answer_length = replica.seal_messages(&messages, nonce).unwrap().len();
    });
    let lengths = [requests[0].len(), answer_length].map(|it| it + IPV4_AND_UDP_LENGTH);
    println!("bytes up and down: {lengths:?}");
}
