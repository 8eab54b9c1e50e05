//! Valid messages by which a faulty peer must not set back the base, or spend a correct peer's budget.

use crate::LogRecord;
use crate::message::{InputSet, Message};
use crate::test_support::{create_identities, create_set, get_replica, start_node};
use crate::timing::{FINALITY_TICKS, FIRST_TICK, PERIOD_TICKS};
use std::sync::Arc;
use vumara_protocol::{
    BatchId, Certificate, Claim, Digest, PackedInputs, REPLICA_COUNT, Statement, TickStatement,
};

#[test]
fn logged_interim_certificate_does_not_hide_that_of_the_period() {
    let period_tick = FIRST_TICK + PERIOD_TICKS;
    let records = [(1, period_tick), (2, period_tick + FINALITY_TICKS)].map(|(height, tick)| {
        LogRecord::Certificate(Certificate {
            statement: Statement::Finalize(BatchId {
                height,
                tick,
                ..BatchId::default()
            }),
            signatures: Vec::new(),
        })
    });
    let node = start_node(records.into());
    assert_eq!(node.participation.get_base().tick, period_tick);
}

/// Another set of the same owner is notarized, so each copy that peer 1 passes on is useless.
#[test]
fn sets_that_a_peer_passes_on_do_not_displace_its_own() {
    let mut digests = [None; REPLICA_COUNT];
    digests[6] = Some(Digest::default());
    let echoes = (create_identities()[1..5].iter())
        .map(|signer| TickStatement::sign(signer, FIRST_TICK, Claim::from_digests(digests)).into())
        .collect();
    let mut node = start_node(vec![LogRecord::Statements(echoes)]);
    let [passed_set, own_set] = [6, 1].map(|owner| {
        Message::Set(Arc::new(InputSet {
            tick: FIRST_TICK,
            inputs: PackedInputs {
                bytes: vec![0; 32_000],
            },
            ..create_set(owner, &[])
        }))
    });
    for message in std::iter::repeat_n(passed_set, 400).chain([own_set]) {
        node.handle_message(0, get_replica(1), message);
    }
    let request = (node.ticks.get_tick(FIRST_TICK).unwrap()).create_repair_request();
    assert!(!request.unheard_owners.contains(get_replica(1)));
    assert!(request.unheard_owners.contains(get_replica(2)));
}
