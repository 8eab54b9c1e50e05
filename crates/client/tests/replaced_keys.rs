//! What `replace_keys` repeats.

mod support;

use support::*;
use vumara_authority::{Command, RestrictionId};
use vumara_client::{DeviceHandle, GroupId, SessionStatus};
use vumara_protocol::{Answer, InputKind, Outcome};

/// The command may have executed, and the next session would execute it again.
#[test]
fn unanswered_command_is_not_repeated_under_the_next_keys() {
    for is_revoked in [false, true] {
        let (mut mock, device) = (MockCluster::new(), ROSTER.device_count() - 1);
        let dispatcher = (mock
            .client
            .add_dispatcher(GroupId(0), derive_keys(device, 0)))
        .unwrap();
        let handle = DeviceHandle::Dispatcher(dispatcher);
        let command = Command::Lift {
            id: RestrictionId(7),
        };
        mock.client
            .send_command(mock.now, dispatcher, &command)
            .unwrap();
        let open = mock.get_last_input();
        mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
        let sent = mock.get_last_input();
        assert_eq!(sent.header.kind, InputKind::Command);
        if is_revoked {
            let outcome = Outcome::KeysRevoked;
            mock.send_answer(
                &[0, 1, 2],
                &Answer {
                    outcome,
                    ..create_answer(&sent, Vec::new())
                },
            );
            assert_eq!(
                mock.client.get_session_status(handle),
                SessionStatus::KeysRevoked
            );
        }

        mock.client
            .replace_keys(mock.now, handle, derive_keys(device, 1))
            .unwrap();
        let open = mock.get_last_input();
        mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
        assert_eq!(mock.client.get_session_status(handle), SessionStatus::Open);
        mock.run_for(3_000 * MS);
        let mut inputs = mock.inputs.iter().flatten();
        let repeated =
            inputs.find(|it| it.header.generation == 1 && it.payload() == sent.payload());
        assert_eq!(repeated, None);
    }
}
