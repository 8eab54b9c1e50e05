//! Port reservations and child processes.

use std::net::{TcpListener, UdpSocket};
use std::process::Command;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use vumara_launcher::{ChildProcess, PortReservations, Signal};

#[test]
fn reserved_port_is_refused_to_others_but_free_for_a_listener() {
    let mut first = PortReservations::default();
    let address = first.reserve_address().unwrap();
    assert!(!PortReservations::default().try_reserve(address));
    let _listener = TcpListener::bind(address).unwrap();
    drop(first);
    assert!(!PortReservations::default().try_reserve(address));
}

#[test]
fn reserved_peer_port_is_refused_to_others_but_free_for_udp() {
    let mut first = PortReservations::default();
    let address = first.reserve_peer_address().unwrap();
    assert!(!PortReservations::default().try_reserve(address));
    assert!(!PortReservations::default().try_reserve_peer(address));
    // A child of another test can hold the released UDP lock until its `exec`.
    let deadline = Instant::now() + Duration::from_secs(30);
    while let Err(error) = UdpSocket::bind(address) {
        assert!(Instant::now() < deadline, "{error}");
    }
}

#[test]
fn child_is_killed_on_drop() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("sleep");
    command.arg("600");
    let mut child = ChildProcess::spawn(command, &directory.path().join("log"), &[]).unwrap();
    assert!(child.send_signal(Signal::STOP));
    let id = rustix::process::Pid::from_raw(child.get_id() as i32).unwrap();
    drop(child);
    assert!(rustix::process::test_kill_process(id).is_err());
}

#[test]
fn reserved_port_is_free_while_another_thread_starts_processes() {
    let spawner = std::thread::spawn(|| {
        for _ in 0..200 {
            Command::new("true").status().unwrap();
        }
    });
    while !spawner.is_finished() {
        let mut ports = PortReservations::default();
        TcpListener::bind(ports.reserve_address().unwrap()).unwrap();
    }
    spawner.join().unwrap();
}

#[test]
fn concurrent_reservations_for_both_protocols_do_not_share_a_port() {
    for _ in 0..2_000 {
        let address = PortReservations::default().reserve_address().unwrap();
        let (mut tcp_ports, mut udp_ports) = <(PortReservations, PortReservations)>::default();
        let barrier = Barrier::new(2);
        let results = std::thread::scope(|scope| {
            let udp_thread = scope.spawn(|| {
                barrier.wait();
                udp_ports.try_reserve_peer(address)
            });
            barrier.wait();
            (tcp_ports.try_reserve(address), udp_thread.join().unwrap())
        });
        assert_ne!(results, (true, true), "address={address} is reserved twice");
    }
}
