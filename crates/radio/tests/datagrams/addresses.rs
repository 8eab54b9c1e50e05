use std::net::SocketAddr;
use vumara_radio::address::PeerAddress;

const CHALLENGE: [u8; 4] = *b"echo";

fn create_address(port: u16) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], port))
}

#[test]
fn the_source_of_an_initial_gets_no_more_bytes_than_it_sent_until_its_data_arrives() {
    let train = create_address(1);
    let mut peer = PeerAddress::new(train, 100);
    assert_eq!(peer.reserve_bytes(101), None);
    assert_eq!(peer.reserve_bytes(70), Some(train));
    assert_eq!(peer.reserve_bytes(3), None, "each packet's headers count");
    assert_eq!(peer.record_data(train, 30, true, || CHALLENGE), None);
    assert_eq!(peer.reserve_bytes(1_200), Some(train));
}

#[test]
fn a_new_address_gets_no_more_bytes_than_it_sent_until_its_echo_arrives() {
    let [old, new] = [1, 2].map(create_address);
    let mut peer = PeerAddress::new(old, 1_200);
    assert_eq!(
        peer.record_data(new, 50, true, || CHALLENGE),
        Some(CHALLENGE)
    );
    assert_eq!(peer.reserve_bytes(51), None);
    // A lost challenge is repeated, and a delayed datagram does not move the train back.
    assert_eq!(
        peer.record_data(new, 50, true, || *b"next"),
        Some(CHALLENGE)
    );
    assert_eq!(peer.record_data(old, 50, false, || *b"next"), None);
    peer.record_echo(*b"next");
    assert_eq!(peer.reserve_bytes(1_200), None);
    peer.record_echo(CHALLENGE);
    assert_eq!(peer.reserve_bytes(1_200), Some(new));
}

#[test]
fn the_challenge_of_one_address_validates_no_other() {
    let [thief, victim] = [1, 2].map(create_address);
    let mut peer = PeerAddress::new(victim, 100);
    peer.record_data(thief, 50, true, || CHALLENGE);
    peer.record_data(victim, 50, true, || *b"next");
    peer.record_echo(CHALLENGE);
    assert_eq!(peer.reserve_bytes(51), None);
}
