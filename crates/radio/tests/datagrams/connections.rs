use crate::fixture::*;
use proptest::prelude::*;
use vumara_radio::connection::{IndexedNonce, parse_connection_id};
use vumara_radio::handshake::{Credentials, Responder};
use vumara_radio::message::{Answer, AnsweredInput, Input};
use vumara_radio::request::parse_path;
use vumara_radio::{Datagram, Error, MAX_DATAGRAM_LENGTH};

fn flip_each_bit(datagram: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..8 * datagram.len()).map(|bit_index| {
        let mut changed = datagram.to_vec();
        changed[bit_index / 8] ^= 1 << (bit_index % 8);
        changed
    })
}

#[test]
fn a_decision_with_5_replicas_takes_400_bytes_up_and_650_down() {
    let (mut train, mut replica) = connect();
    let (input, answer, mut messages) = (create_input(), create_answer(), Datagram::new());
    input.encode(train.get_bases(), &mut messages).unwrap();
    let uplink = train.seal_messages(&messages, input.nonce).unwrap();
    assert_eq!(parse_connection_id(&uplink), Some(77));

    let data = replica.open_datagram(&uplink).unwrap();
    let received = Input::decode(&mut &data.messages[..], replica.get_bases(), false).unwrap();
    assert_eq!(received, input);
    let path = parse_path(&received.payload).unwrap();
    let answered = AnsweredInput {
        kind: received.kind,
        path: &path,
    };
    let nonce = IndexedNonce {
        index: data.nonce_index,
        nonce: received.nonce.unwrap(),
    };
    messages.clear();
    answer
        .encode(answered, replica.get_bases(), &mut messages)
        .unwrap();
    let downlink = replica.seal_messages(&messages, nonce).unwrap();

    let (nonce, messages) = train.open_datagram(&downlink).unwrap();
    assert_eq!(Some(nonce), input.nonce);
    assert_eq!(
        Answer::decode(&mut &messages[..], answered, train.get_bases()),
        Ok(answer)
    );
    let [up, down] = [uplink, downlink].map(|it| 5 * (IPV4_AND_UDP_LENGTH + it.len()));
    assert!(up <= 400 && down <= 650, "up={up} down={down}");
}

#[test]
fn an_initial_carries_an_input_whose_answer_needs_no_further_datagram() {
    let mut initiator = create_initiator(b"first request");
    assert!(
        !initiator
            .get_initial()
            .windows(7)
            .any(|it| it == b"request")
    );
    let responder =
        Responder::accept_initial(&CREDENTIALS, initiator.get_initial(), [2; 32]).unwrap();
    assert_eq!(
        (&responder.messages[..], responder.options),
        (&b"first request"[..], BASES.train)
    );
    let nonce = responder.nonce;
    let (mut replica, response) = responder.respond(1, BASES.replica).unwrap();
    let answer = replica.seal_messages(b"answer", nonce).unwrap();
    assert!(!replica.is_confirmed());

    for forgery in flip_each_bit(&response) {
        assert!(initiator.accept_response(&forgery).is_err());
    }
    let mut train = initiator.accept_response(&response).unwrap();
    assert_eq!(train.get_bases(), &BASES);
    assert_eq!(&train.open_datagram(&answer).unwrap().1[..], b"answer");
}

#[test]
fn an_initial_counts_only_unchanged_and_for_its_key_replica_and_area() {
    let initiator = create_initiator(b"input");
    for forgery in flip_each_bit(initiator.get_initial()) {
        assert!(Responder::accept_initial(&CREDENTIALS, &forgery, [2; 32]).is_err());
    }
    for credentials in [
        Credentials {
            device_key: [0x12; 16],
            ..CREDENTIALS
        },
        Credentials {
            replica_index: 4,
            ..CREDENTIALS
        },
        Credentials {
            cluster_id: [0xc2; 16],
            ..CREDENTIALS
        },
    ] {
        let result = Responder::accept_initial(&credentials, initiator.get_initial(), [2; 32]);
        assert_eq!(result.err(), Some(Error::WrongTag));
    }
}

#[test]
fn a_replayed_initial_opens_no_connection_for_recorded_data() {
    let (mut train, _) = connect();
    let recorded = train.seal_messages(b"input", None).unwrap();
    let responder =
        Responder::accept_initial(&CREDENTIALS, create_initiator(&[]).get_initial(), [3; 32]);
    let (mut replica, _) = responder.unwrap().respond(77, BASES.replica).unwrap();
    assert_eq!(
        replica.open_datagram(&recorded).err(),
        Some(Error::WrongTag)
    );
    assert!(!replica.is_confirmed());
}

#[test]
fn data_counts_once_in_any_order_within_the_window() {
    let (mut train, mut replica) = connect();
    let datagrams: Vec<_> = (0..70)
        .map(|_| train.seal_messages(b"input", None).unwrap())
        .collect();
    for forgery in flip_each_bit(&datagrams[69]) {
        assert!(replica.open_datagram(&forgery).is_err());
    }
    assert!(replica.open_datagram(&datagrams[69]).unwrap().is_newest);
    for (counter, datagram) in datagrams[..69].iter().enumerate() {
        let result = replica.open_datagram(datagram).map(|data| data.is_newest);
        let expected = if counter < 6 {
            Err(Error::Replayed(counter as u64))
        } else {
            Ok(false)
        };
        assert_eq!(result, expected);
    }
    assert!(
        datagrams
            .iter()
            .all(|it| replica.open_datagram(it).is_err())
    );
}

#[test]
fn counters_survive_their_wrap_and_long_outages() {
    let (mut train, mut replica) = connect();
    let first = train.seal_messages(&[], None).unwrap();
    replica.open_datagram(&first).unwrap();
    for round in 0..6u64 {
        while !train.needs_handshake() {
            train.seal_messages(&[], None).unwrap();
        }
        let nonce = round.to_le_bytes();
        let data = replica.open_datagram(&train.seal_messages(&[], Some(nonce)).unwrap());
        let index = data.unwrap().nonce_index;
        let answer = replica
            .seal_messages(&[], IndexedNonce { index, nonce })
            .unwrap();
        train.open_datagram(&answer).unwrap();
        assert!(!train.needs_handshake());
        assert!(replica.open_datagram(&first).is_err());
    }
}

#[test]
fn an_answer_that_was_sealed_before_its_nonce_was_drawn_does_not_count() {
    let (mut train, mut replica) = connect();
    let guess = IndexedNonce {
        index: 0,
        nonce: [0; 8],
    };
    let stored_lie = replica.seal_messages(b"grant", guess).unwrap();
    assert_eq!(
        train.open_datagram(&stored_lie).err(),
        Some(Error::UnknownNonce(0))
    );
    train.seal_messages(&[], Some([9; 8])).unwrap();
    assert_eq!(
        train.open_datagram(&stored_lie).err(),
        Some(Error::WrongTag)
    );
}

#[test]
fn messages_that_exceed_a_datagram_are_refused() {
    let result = connect()
        .0
        .seal_messages(&[0; MAX_DATAGRAM_LENGTH - 21], None);
    assert_eq!(result.err(), Some(Error::TooLong(MAX_DATAGRAM_LENGTH)));
}

proptest! {
    #[test]
    fn arbitrary_datagrams_are_dropped(
        first_byte in prop::sample::select(vec![0, 0x40, 0x80, HEADER.slot]),
        remainder in prop::collection::vec(any::<u8>(), 0..1_500),
    ) {
        let datagram = [&[first_byte], &remainder[..]].concat();
        let (mut train, mut replica) = connect();
        prop_assert!(Responder::accept_initial(&CREDENTIALS, &datagram, [2; 32]).is_err());
        prop_assert!(create_initiator(&[]).accept_response(&datagram).is_err());
        prop_assert!(train.open_datagram(&datagram).is_err());
        prop_assert!(replica.open_datagram(&datagram).is_err());
    }
}
