//! Which replicas may sign the ticks whose first batch extends the genesis without 5 sets.

use crate::LogRecord;
use crate::confirmation::TickReport;
use crate::message::Message;
use crate::test_support::{create_identities, deliver_reports, poll_challenge, start_node};
use crate::timing::{FIRST_TICK, LAST_PREDECESSOR_TICK};
use vumara_protocol::{BatchId, Certificate, Claim, Statement, TickStatement};

#[test]
fn replica_with_a_certificate_of_version_1_signs_no_tick_that_could_ignore_it() {
    let certificate = LogRecord::Certificate(Certificate {
        statement: Statement::Notarize(BatchId {
            view: 7,
            height: 3,
            ..BatchId::default()
        }),
        signatures: Vec::new(),
    });
    for (records, expected_tick) in [
        (vec![certificate], LAST_PREDECESSOR_TICK),
        (Vec::new(), LAST_PREDECESSOR_TICK + 2),
    ] {
        let identities = create_identities();
        let mut node = start_node(records);
        let challenge = poll_challenge(&mut node, 0);
        let report = TickReport {
            max_signed_tick: Some(FIRST_TICK + 2),
            ..TickReport::default()
        };
        deliver_reports(&mut node, 0, challenge, &[1, 2, 3, 4], report);
        for tick in FIRST_TICK..=FIRST_TICK + 2 {
            for peer in &identities[1..] {
                let echo = TickStatement::sign(peer, tick, Claim::Echo([None; _]));
                node.handle_message(0, peer.replica, Message::Statements(vec![echo.into()]));
            }
            let _ = node.poll(0);
        }
        assert_eq!(node.get_status(0).tick, FIRST_TICK + 2);
        assert_eq!(node.history.get_max_tick(), expected_tick);
    }
}
