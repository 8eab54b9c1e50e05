//! A vote counts only while the process that cast it is known to be running.

mod support;

use support::*;
use vumara_authority::SensorState;
use vumara_client::{ConnectionError, DeviceHandle, Endpoint, GroupId};
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::{Answer, Outcome};

fn start_request() -> (MockCluster, Answer) {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let answer = mock.request_path(train, &[0, 2]);
    (mock, answer)
}

/// Returns the sealed frames of `answer` from replicas 4, 5 and 6.
fn seal_answers(mock: &mut MockCluster, answer: &Answer) -> [(usize, Vec<u8>); 3] {
    [4, 5, 6].map(|index| {
        let frame = mock.encode_answer(index, answer, &[]);
        (index, mock.seal_for_replica(index, &frame))
    })
}

#[test]
fn votes_expire_although_their_connections_stay_open() {
    for (pause_us, expected_count) in [(2_900 * MS, 1), (3_000 * MS, 0)] {
        let (mut mock, answer) = start_request();
        mock.send_answer(&[4, 5], &answer);
        mock.now += pause_us;
        mock.client.handle_timeout(mock.now);
        mock.send_answer(&[6], &answer);
        assert_eq!(mock.connect_counts, [1; 7]);
        assert_eq!(mock.take_certificates().len(), expected_count);
    }
}

#[test]
fn acknowledgements_expire_although_their_connections_stay_open() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    (mock.client).report_state(mock.now, sensor, SensorState::Occupied);
    let input = mock.get_last_input();
    mock.send_acknowledgement(&[4, 5], &input, create_acknowledgement(&input));
    mock.now += 3_000 * MS;
    mock.send_acknowledgement(&[6], &input, create_acknowledgement(&input));
    assert!(mock.take_events().is_empty());
    mock.send_acknowledgement(&[4, 5], &input, create_acknowledgement(&input));
    assert_eq!(mock.take_events().len(), 1);
}

#[test]
fn delayed_votes_count_only_if_their_processes_still_respond() {
    for (behaviour, expected_count) in [(Behaviour::Backlogged, 0), (Behaviour::Responsive, 1)] {
        let (mut mock, answer) = start_request();
        let frames = seal_answers(&mut mock, &answer);
        mock.behaviours[4] = behaviour;
        mock.now += 60_000 * MS;
        for (index, frame) in frames {
            mock.send_raw_bytes(index, &frame);
        }
        assert_eq!(mock.take_certificates().len(), expected_count);
    }
}

#[test]
fn votes_of_an_earlier_connection_and_unsealed_ones_do_not_count() {
    let (mut mock, answer) = start_request();
    for (index, frame) in seal_answers(&mut mock, &answer) {
        let error = ConnectionError::Io(std::io::ErrorKind::ConnectionReset);
        (mock.client).handle_disconnect(mock.now, mock.connections[&(GroupId(0), index)], error);
        mock.run_for(200 * MS);
        mock.send_raw_bytes(index, &frame);
        mock.send_raw_bytes(index, &mock.encode_answer(index, &answer, &[]));
    }
    assert_eq!(mock.take_certificates(), []);
    mock.send_answer(&[4, 5, 6], &answer);
    assert_eq!(mock.take_certificates().len(), 1);
}

#[test]
fn a_retired_key_seals_nothing_for_the_other_devices_of_its_connections() {
    for is_revoked in [false, true] {
        let mut mock = MockCluster::new();
        let first = mock.add_sensor(0);
        let second = mock.add_sensor(1);
        let keys = derive_keys(0, u16::from(!is_revoked));
        (mock
            .client
            .replace_keys(mock.now, DeviceHandle::Sensor(first), keys))
        .unwrap();
        if is_revoked {
            let open = mock.get_last_input();
            assert_eq!(mock.connect_counts, [1; 7]);
            let refusal = Acknowledgement {
                outcome: Outcome::KeysRevoked,
                ..create_acknowledgement(&open)
            };
            mock.send_acknowledgement(&[0, 1, 2], &open, refusal);
        }
        mock.run_for(0);
        (mock.client).report_state(mock.now, second, SensorState::Occupied);
        mock.acknowledge_last_input();
        assert!(
            !mock
                .client
                .has_outstanding_input(DeviceHandle::Sensor(second))
        );
        for connection in mock.connections.values() {
            let [nonce, _] = &mock.nonces[connection];
            assert_ne!((nonce.device.0, nonce.generation), (0, 0));
        }
    }
}
